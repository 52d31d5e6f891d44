//! Reads the public keys that tokens are signed with.

use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk};
use jsonwebtoken::{Algorithm, DecodingKey};
use serde::Deserialize;

use super::TokenKey;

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
