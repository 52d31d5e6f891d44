//! Sign-in services whose published keys a tenant trusts, as they rotate.
//!
//! The configuration has only where the keys are, since every node keeps every change for good.

use anyhow::{Context, Result, ensure};
use http::Uri;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{ClusterConfig, TokenKey, check_new_key};

const MAX_TEXT_BYTES: usize = 1024;
const MAX_KEYS: usize = 100;
/// Of one key, without its certificates. The largest RSA key that can be used takes 1.4 KiB.
const MAX_KEY_BYTES: usize = 4 << 10;
const USED_MEMBERS: [&str; 7] = ["kid", "kty", "crv", "x", "y", "n", "e"];

/// A JSON Web Key Set. Its keys sign for users only.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeySet {
    pub tenant: String,
    pub url: String,
    /// What its tokens must have in `aud`.
    pub audience: String,
    /// What its tokens must have as `iss`.
    pub issuer: Option<String>,
}

impl KeySet {
    /// One of its keys. A token that has no `kid` names the key that has none.
    pub fn key(&self, jwk: Value) -> TokenKey {
        TokenKey {
            id: jwk["kid"].as_str().unwrap_or_default().to_owned(),
            tenant: Some(self.tenant.clone()),
            jwk,
            audience: Some(self.audience.clone()),
            issuer: self.issuer.clone(),
            users_only: true,
        }
    }

    /// The keys in a published set that can check tokens. A set may have others too, as for encryption.
    pub fn usable_keys(&self, published: &[u8]) -> Result<Vec<Value>> {
        #[derive(Deserialize)]
        struct Published {
            keys: Vec<Value>,
        }

        let Published { mut keys } = serde_json::from_slice(published)
            .ok()
            .context("its answer is not a key set, which looks like {\"keys\": [...]}")?;
        // Whoever has read a private key can sign with it.
        keys.retain(|jwk| jwk["d"].is_null() && check_new_key(&self.key(jwk.clone())).is_ok());
        ensure!(keys.len() <= MAX_KEYS, "it has more than {MAX_KEYS} keys");
        for jwk in keys.iter_mut().filter_map(Value::as_object_mut) {
            jwk.retain(|name, _| USED_MEMBERS.contains(&&**name));
        }
        keys.retain(|jwk| jwk.to_string().len() <= MAX_KEY_BYTES);
        Ok(keys)
    }

    fn check(&self) -> Result<()> {
        let Self { url, audience, issuer, .. } = self;
        let is_url = |it: Uri| matches!(it.scheme_str(), Some("https" | "http"));
        ensure!(
            url.parse().is_ok_and(is_url),
            "a key set's URL looks like https://login.example/.well-known/jwks.json"
        );
        ensure!(
            [url, audience]
                .into_iter()
                .chain(issuer)
                .all(|it| (1..=MAX_TEXT_BYTES).contains(&it.len())),
            "a URL, an audience and an issuer each have 1 to {MAX_TEXT_BYTES} bytes"
        );
        Ok(())
    }

    fn takes_same_tokens_as(&self, other: &Self) -> bool {
        let issuers_differ =
            self.issuer.as_ref().zip(other.issuer.as_ref()).is_some_and(|(a, b)| a != b);
        (&self.url, &self.audience) == (&other.url, &other.audience) && !issuers_differ
    }
}

impl ClusterConfig {
    pub(super) fn add_key_set(&mut self, set: &KeySet) -> Result<()> {
        self.require_tenant(&set.tenant)?;
        self.key_sets.push(set.clone());
        Ok(())
    }

    pub(super) fn check_new_key_set(&self, set: &KeySet) -> Result<()> {
        set.check()?;
        match self.key_sets.iter().find(|it| it.takes_same_tokens_as(set)) {
            Some(KeySet { tenant, audience, .. }) => anyhow::bail!(
                "the tenant `{tenant}` already takes that set's tokens for the audience {audience:?}: \
                 give another --audience, or remove the set first"
            ),
            None => Ok(()),
        }
    }

    pub(super) fn remove_key_set(&mut self, tenant: &str, url: &str) -> Result<()> {
        let is_named = |it: &KeySet| it.tenant == tenant && it.url == url;
        ensure!(self.key_sets.iter().any(is_named), "`{tenant}` has no key set at {url}");
        self.key_sets.retain(|it| !is_named(it));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_public_keys_for_signatures_are_taken_and_an_odd_one_spoils_no_other() {
        let [tenant, url, audience] = ["default", "https://login.test", "roost"].map(String::from);
        let set = KeySet { tenant, url, audience, issuer: None };
        let published = json!({"keys": [
            {"kid": "secret", "kty": "oct", "k": "AAAA"},
            {"kid": "private", "kty": "OKP", "crv": "Ed25519", "x": "AAAA", "d": "AAAA"},
            {"kid": "seals", "kty": "RSA", "use": "enc", "n": "AAAA", "e": "AQAB"},
            {"kid": "future", "kty": "AKP", "pub": "AAAA"},
            7,
            {"kid": "good", "kty": "RSA", "alg": "RS256", "n": "AAAA", "e": "AQAB", "x5c": ["AAAA"]},
        ]});
        let keys = set.usable_keys(published.to_string().as_bytes()).unwrap();
        assert_eq!(keys, [json!({"kid": "good", "kty": "RSA", "n": "AAAA", "e": "AQAB"})]);
        for page in ["<html>", "{}", "{\"keys\": null}"] {
            assert!(set.usable_keys(page.as_bytes()).is_err(), "{page}");
        }
    }
}
