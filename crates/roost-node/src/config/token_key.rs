//! Reads the public keys that tokens are signed with.

use jsonwebtoken::jwk::{AlgorithmParameters, EllipticCurve, Jwk};
use jsonwebtoken::{Algorithm, DecodingKey};
use serde::Deserialize;

use super::TokenKey;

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
