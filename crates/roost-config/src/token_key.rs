//! The public keys that tokens are signed with.

use anyhow::Context;
use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk};
use jsonwebtoken::{Algorithm, DecodingKey};
use serde::Deserialize;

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
    /// one. After a skip, a key keeps that right only if an operator has said so.
    pub(super) fn limit_unreviewed_keys(&mut self) {
        if self.map.skipped_from.is_none() || !self.map.has_skipped_0_5() {
            return;
        }
        let reviewed = Vec::from_iter(self.changes_after(0).iter().filter_map(|it| match it {
            ConfigChange::LimitTokenKey { id, .. } => Some(id.clone()),
            _ => None,
        }));
        for key in self.token_keys.iter_mut().filter(|key| key.tenant.is_some()) {
            key.users_only |= !reviewed.contains(&key.id);
        }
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
    let algorithms: &[&str] = match public_key(key)?.1 {
        Algorithm::EdDSA => &["EdDSA", "Ed25519"],
        Algorithm::ES256 => &["ES256"],
        _ => &["RS256"],
    };
    let (purpose, algorithm, operations) = (&key.jwk["use"], &key.jwk["alg"], &key.jwk["key_ops"]);
    let is_for_tokens = (purpose.is_null() || purpose == "sig")
        && (algorithm.is_null() || algorithms.iter().any(|name| algorithm == name))
        && operations.as_array().is_none_or(|all| all.iter().any(|it| it == "verify"));
    anyhow::ensure!(is_for_tokens, "it is marked for another use");
    Ok(())
}

/// The key decides the algorithm. A token's own header never does.
pub fn public_key(key: &TokenKey) -> anyhow::Result<(DecodingKey, Algorithm)> {
    let jwk = Jwk::deserialize(&key.jwk)?;
    let algorithm = match &jwk.algorithm {
        AlgorithmParameters::OctetKeyPair(_) => Algorithm::EdDSA,
        AlgorithmParameters::EllipticCurve(key) if key.curve == EllipticCurve::P256 => {
            Algorithm::ES256
        }
        AlgorithmParameters::RSA(_) => Algorithm::RS256,
        _ => anyhow::bail!("its key is not for EdDSA, ES256 or RS256"),
    };
    Ok((DecodingKey::from_jwk(&jwk)?, algorithm))
}
