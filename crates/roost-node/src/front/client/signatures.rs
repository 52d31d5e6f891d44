//! Has `jsonwebtoken` check signatures with `ring`, which TLS uses already.
//!
//! Its own two providers would each bring a second library of cryptography into every node.

use jsonwebtoken::crypto::{CryptoProvider, JwtVerifier, KeyUtils};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::signature::{Error, Verifier};
use jsonwebtoken::{Algorithm, DecodingKey, DecodingKeyKind};
use ring::signature::{
    ECDSA_P256_SHA256_FIXED, ED25519, RSA_PKCS1_2048_8192_SHA256, RsaPublicKeyComponents,
    UnparsedPublicKey,
};

static RING: CryptoProvider = CryptoProvider {
    signer_factory: |_, _| Err(ErrorKind::InvalidAlgorithm.into()),
    verifier_factory: |&algorithm, key| Ok(Box::new(PublicKey(algorithm, key.clone()))),
    key_utils: KeyUtils::new_unimplemented(),
};

/// A process has one provider, so an app that has chosen its own keeps that.
pub fn install_provider() {
    if CryptoProvider::try_get_default().is_none() {
        let _ = RING.install_default();
    }
}

struct PublicKey(Algorithm, DecodingKey);

impl Verifier<Vec<u8>> for PublicKey {
    fn verify(&self, message: &[u8], signature: &Vec<u8>) -> Result<(), Error> {
        let verdict = match (self.0, self.1.kind()) {
            (Algorithm::EdDSA, DecodingKeyKind::SecretOrDer(key)) => {
                UnparsedPublicKey::new(&ED25519, key).verify(message, signature)
            }
            (Algorithm::ES256, DecodingKeyKind::SecretOrDer(key)) => {
                UnparsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, key).verify(message, signature)
            }
            (Algorithm::RS256, DecodingKeyKind::RsaModulusExponent { n, e }) => {
                RsaPublicKeyComponents { n: unpadded(n), e: unpadded(e) }.verify(
                    &RSA_PKCS1_2048_8192_SHA256,
                    message,
                    signature,
                )
            }
            _ => return Err(Error::new()),
        };
        verdict.map_err(|_| Error::new())
    }
}

impl JwtVerifier for PublicKey {
    fn algorithm(&self) -> Algorithm {
        self.0
    }
}

/// Some libraries write a JWK's integers with a sign byte, which ring refuses.
fn unpadded(integer: &[u8]) -> &[u8] {
    &integer[integer.iter().take_while(|&&byte| byte == 0).count()..]
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use base64::prelude::BASE64_URL_SAFE_NO_PAD;

    use super::*;

    const MODULUS: &str = "\
        34Ju73Micw4WV7ixZ52xjaBaDnk8LXbrYPHamnc4odeQDK7U_FgzXcPOC5BWiUJFnG4319giS0Drqm_VWxL9-d8u\
        UMLfjwrEAOfC-59Trqh_Xf2kr4MmOq7afWLlW8W0uvVajc0Surz9UWqFrL1JGFYsLo1kZD7gxXryn4rI13RdYRwX\
        4q4XXR1gLMKwU84UMmPBuwJl5mDLiIx4rhlYK7HR2qolvhthlSlaJkyFrTefAjXcSmmYMRYXIlx1UtGL_h3kN2Na\
        OA1879a48X9DELYs68Jfced3FvO6FQekYkfNLUkv51O5AjPhyogtK2M1X95DEmvuD2NdEIr35Y-Dww";
    /// Of "seat".
    const SIGNATURE: &str = "\
        DyLqFcSfUOBWObh5Of5XmCtx8lEgBpDjoxt-YQdZSfBUa7caCCDbvAqVM4-5vMR4nJhp2RWYEYuazUNqiphFc4a7\
        SKTcEWRLZKZ6ARyb7SV5ffuxhcpjyFjCdRoNuNv4h8oqsjgBXPmsm0T2QlXPkER7zYu6hd_74ucLPtNHeOqJHyqa\
        _zi4YCcG-zM1NQPa3y6gSQYkqjzgk5qCSYPy_KAWDWSnHIXQyJk7dTLo3vfKQTi6DO1oUK0MjJjV7YF4lgfq57qT\
        7kNtlLQuEpSKDpwZUvWcSWBASwrVIgerpU7yyHn3bsKHuP1KrnaqYWBNElyCSW1eX4z6TKobTgtY5Q";

    #[test]
    fn an_rsa_modulus_may_begin_with_a_zero_byte() {
        let [n, signature] =
            [MODULUS, SIGNATURE].map(|it| BASE64_URL_SAFE_NO_PAD.decode(it).unwrap());
        for n in [n.clone(), [vec![0], n].concat()] {
            let key =
                PublicKey(Algorithm::RS256, DecodingKey::from_rsa_raw_components(&n, &[1, 0, 1]));
            assert!(key.verify(b"seat", &signature).is_ok(), "{} bytes", n.len());
            assert!(key.verify(b"hall", &signature).is_err());
        }
    }
}
