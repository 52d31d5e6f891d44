//! Signatures, by `ring`. One can take a millisecond, so each looks at the run's budget first.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use ring::signature::{self, Ed25519KeyPair, KeyPair, RsaPublicKeyComponents, UnparsedPublicKey};
use serde::Deserialize;
use wasmtime::{Result, format_err};

use crate::vm::{Arguments, Js, Value};

/// The first byte of a point that has both of its coordinates.
const UNCOMPRESSED: &[u8] = &[4];

/// The public members of a JSON web key. Those that its kind lacks are empty.
#[derive(Default, Deserialize)]
#[serde(default)]
struct PublicKey {
    crv: String,
    x: String,
    y: String,
    n: String,
    e: String,
}

/// Undefined if `ring` lacks the scheme, or takes no key of that size.
pub fn verify(js: &mut Js, [scheme, key, data, signed, ..]: Arguments) -> Result<Value> {
    js.enforce_budget()?;
    let (scheme, key) = (js.lossy_text(scheme)?, serde_json::from_str(&js.lossy_text(key)?)?);
    let is_valid = check(&scheme, &key, &js.contents(data)?, &js.contents(signed)?);
    Ok(is_valid.map_or(Value::UNDEFINED, Value::bool))
}

fn check(scheme: &str, key: &PublicKey, data: &[u8], signed: &[u8]) -> Option<bool> {
    let bytes = |member| URL_SAFE_NO_PAD.decode(member).ok();
    let plain = |algorithm: &'static dyn signature::VerificationAlgorithm, key: Vec<u8>| {
        Some(UnparsedPublicKey::new(algorithm, key).verify(data, signed).is_ok())
    };
    let point = || Some([UNCOMPRESSED, &bytes(&key.x)?, &bytes(&key.y)?].concat());
    let rsa = |padding| {
        let (n, e) = (bytes(&key.n)?, bytes(&key.e)?);
        let is_usual = (256..=1024).contains(&n.len()) && e.len() <= 4;
        is_usual.then(|| RsaPublicKeyComponents { n, e }.verify(padding, data, signed).is_ok())
    };
    match (scheme, &*key.crv) {
        ("Ed25519", _) => plain(&signature::ED25519, bytes(&key.x)?),
        ("ECDSA SHA-256", "P-256") => plain(&signature::ECDSA_P256_SHA256_FIXED, point()?),
        ("ECDSA SHA-384", "P-384") => plain(&signature::ECDSA_P384_SHA384_FIXED, point()?),
        ("RSASSA-PKCS1-v1_5 SHA-256", _) => rsa(&signature::RSA_PKCS1_2048_8192_SHA256),
        ("RSASSA-PKCS1-v1_5 SHA-384", _) => rsa(&signature::RSA_PKCS1_2048_8192_SHA384),
        ("RSASSA-PKCS1-v1_5 SHA-512", _) => rsa(&signature::RSA_PKCS1_2048_8192_SHA512),
        _ => None,
    }
}

pub fn sign_ed25519(js: &mut Js, [seed, data, ..]: Arguments) -> Result<Value> {
    let signed = pair_of(js, seed)?.sign(&js.contents(data)?);
    js.bytes(signed.as_ref())
}

pub fn public_ed25519(js: &mut Js, [seed, ..]: Arguments) -> Result<Value> {
    let pair = pair_of(js, seed)?;
    js.bytes(pair.public_key().as_ref())
}

fn pair_of(js: &mut Js, seed: Value) -> Result<Ed25519KeyPair> {
    js.enforce_budget()?;
    let pair = Ed25519KeyPair::from_seed_unchecked(&js.contents(seed)?);
    pair.map_err(|_| format_err!("an Ed25519 key has 32 bytes"))
}
