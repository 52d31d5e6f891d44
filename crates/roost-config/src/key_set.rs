//! Sign-in services whose published keys a tenant trusts, as they rotate.
//!
//! The configuration has only where the keys are, since every node keeps every change for good.

use anyhow::{Context, Result, ensure};
use http::Uri;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::token_key::{is_for_signatures, well_formed};
use super::{ClusterConfig, TokenKey, TokenSource, check_new_key};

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

/// What a service has published.
pub struct PublishedKeys {
    pub usable: Vec<Value>,
    /// What the operator should know: that none is usable, or that a key for signatures is not.
    pub flaw: Option<String>,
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

    /// A set may have keys for other uses too, as for encryption.
    pub fn read_keys(&self, published: &[u8]) -> Result<PublishedKeys> {
        #[derive(Deserialize)]
        struct Published {
            keys: Vec<Value>,
        }

        let published = published.strip_prefix("\u{feff}".as_bytes()).unwrap_or(published);
        let Published { keys } = serde_json::from_slice(published)
            .ok()
            .context("its answer is not a key set, which looks like {\"keys\": [...]}")?;
        let (mut usable, mut flaws) = (Vec::new(), Vec::new());
        for jwk in keys.into_iter().filter(|it| it.is_object() && is_for_signatures(it)) {
            let key = self.key(jwk);
            match kept_part_of(&key) {
                Ok(jwk) => usable.push(jwk),
                Err(why) => flaws.push(format!("the key {:?} is left out, since {why}", key.id)),
            }
        }
        ensure!(usable.len() <= MAX_KEYS, "it has more than {MAX_KEYS} keys");
        if usable.is_empty() {
            flaws.insert(0, "it has no key for EdDSA, ES256 or RS256, so it admits nobody".into());
        }
        Ok(PublishedKeys { usable, flaw: (!flaws.is_empty()).then(|| flaws.join("; ")) })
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
}

fn kept_part_of(key: &TokenKey) -> Result<Value> {
    // Whoever has read a private key can sign with it.
    ensure!(key.jwk["d"].is_null(), "its private half is published");
    check_new_key(key)?;
    let (mut jwk, _) = well_formed(key.jwk.clone())?;
    jwk.as_object_mut().into_iter().for_each(|it| it.retain(|it, _| USED_MEMBERS.contains(&&**it)));
    ensure!(jwk.to_string().len() <= MAX_KEY_BYTES, "it is too large");
    Ok(jwk)
}

impl ClusterConfig {
    pub(super) fn add_key_set(&mut self, set: &KeySet) -> Result<()> {
        self.require_tenant(&set.tenant)?;
        self.key_sets.push(set.clone());
        Ok(())
    }

    pub(super) fn check_new_key_set(&self, set: &KeySet) -> Result<()> {
        set.check()?;
        self.check_new_source(&TokenSource::of_set(set))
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
    use base64::Engine;
    use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
    use serde_json::json;

    use super::*;

    fn read(published: impl ToString) -> Result<PublishedKeys> {
        let [tenant, url, audience] = ["default", "https://login.test", "roost"].map(String::from);
        KeySet { tenant, url, audience, issuer: None }.read_keys(published.to_string().as_bytes())
    }

    fn number(bytes: &[u8]) -> String {
        BASE64_URL_SAFE_NO_PAD.encode(bytes)
    }

    #[test]
    fn only_public_keys_for_signatures_are_taken_and_an_odd_one_spoils_no_other() {
        let (x, n) = (number(&[7; 32]), number(&[0xff; 256]));
        let published = json!({"keys": [
            {"kid": "secret", "kty": "oct", "k": "AAAA"},
            {"kid": "private", "kty": "OKP", "crv": "Ed25519", "x": x, "d": x},
            {"kid": "seals", "kty": "RSA", "use": "enc", "n": n, "e": "AQAB"},
            {"kid": "future", "kty": "AKP", "pub": "AAAA"},
            {"kid": "weak", "kty": "RSA", "n": number(&[0xff; 128]), "e": "AQAB"},
            7,
            {"kid": "good", "kty": "RSA", "alg": "RS256", "n": n, "e": "AQAB", "x5c": ["AAAA"]},
        ]});
        let PublishedKeys { usable, flaw } = read(published).unwrap();
        assert_eq!(usable, [json!({"kid": "good", "kty": "RSA", "n": n, "e": "AQAB"})]);
        let is_named = |id| flaw.as_ref().unwrap().contains(&format!("{id:?}"));
        assert!(["secret", "private", "future", "weak"].into_iter().all(is_named), "{flaw:?}");
        assert!(!is_named("seals"));
        for page in ["<html>", "{}", "{\"keys\": null}"] {
            assert!(read(page).is_err(), "{page}");
        }
        assert!(read("\u{feff}{\"keys\": []}").unwrap().flaw.is_some());
    }

    #[test]
    fn numbers_are_taken_with_any_padding() {
        let (whole, modulus) = ([&[0][..], &[7; 31]].concat(), [0xff; 256]);
        let ec = |x: &[u8], y: &[u8]| json!({"kty": "EC", "crv": "P-256", "x": number(x), "y": number(y)});
        let rsa = |n: String| json!({"kty": "RSA", "n": n, "e": "AQAB"});
        let odd =
            [ec(&whole[1..], &[&[0], &whole[..]].concat()), rsa(BASE64_STANDARD.encode(modulus))];
        let PublishedKeys { usable, flaw } = read(json!({"keys": odd})).unwrap();
        assert_eq!((usable, flaw), (vec![ec(&whole, &whole), rsa(number(&modulus))], None));
    }
}
