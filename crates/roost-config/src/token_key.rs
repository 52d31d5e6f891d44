//! The public keys that tokens are signed with.

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{Algorithm, DecodingKey};
use serde::Deserialize;
use serde_json::Value;

use super::{ClusterConfig, ConfigChange, TokenKey};

impl TokenKey {
    /// Whether it verifies the same tokens, whatever it lets them do.
    pub fn is_same_key_as(&self, other: &Self) -> bool {
        let Self { id, tenant, jwk, audience, issuer, users_only: _ } = self;
        (id, tenant, jwk, audience, issuer)
            == (&other.id, &other.tenant, &other.jwk, &other.audience, &other.issuer)
    }
}

impl ClusterConfig {
    /// Before 0.5.0 every tenant's key signed for servers, so any user with the claim `role: server` was
    /// one. After a skip, nobody knows whom such a token names until an operator has said so.
    pub fn awaits_review(&self, key: &TokenKey) -> bool {
        let reviews = |it: &ConfigChange| matches!(it, ConfigChange::LimitTokenKey { id, .. } if *id == key.id);
        self.map.has_skipped_0_5()
            && key.tenant.is_some()
            && !key.users_only
            && !self.changes_after(0).iter().any(reviews)
    }

    pub(super) fn limit_token_key(&mut self, id: &str, users_only: bool) -> anyhow::Result<()> {
        let key = self.token_keys.iter_mut().find(|key| key.id == id && key.tenant.is_some());
        key.with_context(|| format!("no tenant has a key with the id {id:?}"))?.users_only =
            users_only;
        Ok(())
    }
}

/// Refuses a key whose owner has marked it for anything but the signatures that it would verify here.
pub fn check_new_key(key: &TokenKey) -> anyhow::Result<()> {
    let (algorithms, named) = (names_of(public_key(key)?.1), &key.jwk["alg"]);
    ensure!(is_for_signatures(&key.jwk), "it is marked for another use");
    ensure!(named.is_null() || algorithms.iter().any(|it| named == it), "it is for {named}");
    Ok(())
}

pub(super) fn is_for_signatures(jwk: &Value) -> bool {
    (jwk["use"].is_null() || jwk["use"] == "sig")
        && jwk["key_ops"].as_array().is_none_or(|all| all.iter().any(|it| it == "verify"))
}

/// What a key or a token may call the algorithm of [`public_key`].
pub fn names_of(algorithm: Algorithm) -> &'static [&'static str] {
    match algorithm {
        Algorithm::EdDSA => &["EdDSA", "Ed25519"],
        Algorithm::ES256 => &["ES256"],
        _ => &["RS256"],
    }
}

/// The key decides the algorithm. A token's own header never does.
pub fn public_key(key: &TokenKey) -> anyhow::Result<(DecodingKey, Algorithm)> {
    let (jwk, algorithm) = well_formed(key.jwk.clone())?;
    Ok((DecodingKey::from_jwk(&Jwk::deserialize(jwk)?)?, algorithm))
}

/// Writes the key's numbers as RFC 7518 has them, which not every library does. Fails if no signature
/// could be checked with them.
pub(super) fn well_formed(mut jwk: Value) -> anyhow::Result<(Value, Algorithm)> {
    // Each number, with the bytes that it may have and those that it is padded to.
    let (algorithm, numbers): (_, &[_]) = match (jwk["kty"].as_str(), jwk["crv"].as_str()) {
        (Some("OKP"), Some("Ed25519")) => (Algorithm::EdDSA, &[("x", 1..=32, 32)]),
        (Some("EC"), Some("P-256")) => (Algorithm::ES256, &[("x", 1..=32, 32), ("y", 1..=32, 32)]),
        (Some("RSA"), _) => (Algorithm::RS256, &[("n", 256..=1024, 0), ("e", 1..=4, 0)]),
        _ => anyhow::bail!("its key is not for EdDSA, ES256 or RS256"),
    };
    for (name, sizes, width) in numbers {
        let text = jwk[name].as_str().with_context(|| format!("it has no `{name}`"))?;
        let text = text.trim_end_matches('=').replace('+', "-").replace('/', "_");
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text);
        let bytes = bytes.ok().with_context(|| format!("its `{name}` is not in base 64"))?;
        let digits = &bytes[bytes.iter().take_while(|&&byte| byte == 0).count()..];
        ensure!(sizes.contains(&digits.len()), "its `{name}` has {} bits", digits.len() * 8);
        let zeros = vec![0; usize::saturating_sub(*width, digits.len())];
        jwk[name] = BASE64_URL_SAFE_NO_PAD.encode([&zeros, digits].concat()).into();
    }
    Ok((jwk, algorithm))
}
