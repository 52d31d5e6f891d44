//! Compresses and encrypts a file. Its tag also covers its name, so a file that is damaged, cut short,
//! renamed or taken from another backup does not open.

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};
use serde::{Deserialize, Serialize};

const SALT_BYTES: usize = 24;
/// Level 3 makes logs under 2% smaller.
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Key([u8; 32]);

impl Key {
    pub fn generate() -> Result<Self> {
        random().map(Self)
    }

    /// Names something without giving it away.
    pub(crate) fn fingerprint(&self, of: &[u8]) -> String {
        let digest = self.derive(b'f', of);
        digest.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect()
    }

    pub(crate) fn seal(&self, name: &str, contents: &[u8]) -> Result<Vec<u8>> {
        let salt = random::<SALT_BYTES>()?;
        let (key, nonce) = self.for_file(&salt);
        let mut file = zstd::bulk::compress(contents, COMPRESSION_LEVEL)?;
        let sealed = key.seal_in_place_append_tag(nonce, Aad::from(name), &mut file);
        sealed.ok().context("the file is too large")?;
        file.extend(salt);
        Ok(file)
    }

    pub(crate) fn open(&self, name: &str, mut file: Vec<u8>) -> Option<Vec<u8>> {
        let (sealed, salt) = file.split_last_chunk_mut()?;
        let (key, nonce) = self.for_file(salt);
        zstd::decode_all(&*key.open_in_place(nonce, Aad::from(name), sealed).ok()?).ok()
    }

    /// Each file has a key of its own, so the nonce can be fixed, however many files there are.
    fn for_file(&self, salt: &[u8; SALT_BYTES]) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, self.derive(b'k', salt).as_ref());
        let key = LessSafeKey::new(key.expect("SHA-256 gives 32 bytes"));
        (key, Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }

    fn derive(&self, purpose: u8, input: &[u8]) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), &[&[purpose], input].concat())
    }
}

impl From<Key> for String {
    fn from(key: Key) -> Self {
        STANDARD.encode(key.0)
    }
}

impl TryFrom<String> for Key {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let bytes = STANDARD.decode(text.trim()).ok().and_then(|it| it.try_into().ok());
        bytes.map(Self).context("that is not a backup's key")
    }
}

pub(crate) fn random<const N: usize>() -> Result<[u8; N]> {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).ok().context("the system gave no random numbers")?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_opens_only_whole_under_its_name_and_with_its_key() {
        let (key, other) = (Key::generate().unwrap(), Key::generate().unwrap());
        let file = key.seal("a", b"card 4242").unwrap();
        assert_eq!(key.open("a", file.clone()).unwrap(), b"card 4242");
        assert!(!file.windows(4).any(|it| it == b"4242"));
        assert_eq!(key.open("b", file.clone()), None);
        assert_eq!(other.open("a", file.clone()), None);
        for at in 0..file.len() {
            let mut flipped = file.clone();
            flipped[at] ^= 1;
            assert_eq!(key.open("a", flipped), None);
            assert_eq!(key.open("a", file[..at].to_vec()), None);
        }
    }
}
