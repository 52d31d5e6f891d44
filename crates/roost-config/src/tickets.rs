//! Lets a client resume TLS at any node that shows the same certificate, even after a restart.
//!
//! A TLS 1.3 ticket is sealed under the certificate's private key, so nodes have no other secret to
//! share. That gives a thief of the key nothing new: it could pose as the node already, and a resumed
//! session agrees fresh keys, so recorded traffic stays secret. Nodes take no early data, and a
//! session proves nothing about its client.
//!
//! A TLS 1.2 ticket holds the secret of its session. So its key is random, is replaced every six
//! hours, and never leaves the process.

use std::fmt;
use std::sync::Arc;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Prk, Salt};
use ring::rand::{SystemRandom, generate};
use rustls::ProtocolVersion;
use rustls::crypto::ring::Ticketer;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::ProducesTickets;

const LIFETIME_SECONDS: u32 = 12 * 60 * 60;
/// Each ticket has a key of its own, made with this many random bytes, so no nonce can repeat.
const SEED_BYTES: usize = 24;
/// What a ticket holds is up to rustls, which another release may have in another version.
const PURPOSE: &str = concat!("roost TLS 1.3 tickets ", env!("CARGO_PKG_VERSION"));

pub struct Tickets {
    secret: Prk,
    for_tls_12: Arc<dyn ProducesTickets>,
}

impl Tickets {
    /// A new certificate ends all tickets, so a client checks each certificate at least once.
    pub fn new(
        chain: &[CertificateDer<'_>],
        key: &PrivateKeyDer<'_>,
    ) -> Result<Self, rustls::Error> {
        let certificate = chain.first().map_or(&[][..], |it| it);
        let salt = Salt::new(HKDF_SHA256, &[PURPOSE.as_bytes(), certificate].concat());
        Ok(Self { secret: salt.extract(key.secret_der()), for_tls_12: Ticketer::new()? })
    }

    fn key(&self, seed: &[u8; SEED_BYTES]) -> Option<(LessSafeKey, Nonce)> {
        let key = UnboundKey::from(self.secret.expand(&[seed], &CHACHA20_POLY1305).ok()?);
        Some((LessSafeKey::new(key), Nonce::assume_unique_for_key([0; NONCE_LEN])))
    }

    fn seal(&self, session: &[u8], now_seconds: u64) -> Option<Vec<u8>> {
        let seed = generate::<[u8; SEED_BYTES]>(&SystemRandom::new()).ok()?.expose();
        let ((key, nonce), mut sealed) =
            (self.key(&seed)?, [&now_seconds.to_be_bytes(), session].concat());
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut sealed).ok()?;
        Some([&seed[..], &sealed].concat())
    }

    fn open(&self, ticket: &[u8], now_seconds: u64) -> Option<Vec<u8>> {
        let (seed, sealed) = ticket.split_first_chunk()?;
        let ((key, nonce), mut sealed) = (self.key(seed)?, sealed.to_vec());
        let plain = key.open_in_place(nonce, Aad::empty(), &mut sealed).ok()?;
        let (issued, session) = plain.split_first_chunk()?;
        // The clock of the node that issued it may be ahead.
        let age = now_seconds.abs_diff(u64::from_be_bytes(*issued));
        (age <= LIFETIME_SECONDS.into()).then(|| session.to_vec())
    }
}

impl ProducesTickets for Tickets {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_SECONDS
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        match version_of(session) {
            Some(ProtocolVersion::TLSv1_3) => self.seal(session, UnixTime::now().as_secs()),
            _ => self.for_tls_12.encrypt(session),
        }
    }

    fn decrypt(&self, ticket: &[u8]) -> Option<Vec<u8>> {
        self.open(ticket, UnixTime::now().as_secs()).or_else(|| self.for_tls_12.decrypt(ticket))
    }
}

impl fmt::Debug for Tickets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Tickets").finish_non_exhaustive()
    }
}

/// rustls tells it in no other way. It writes the server's name, if the client gave one, and then the
/// version. The tests of resumption fail if that changes.
fn version_of(session: &[u8]) -> Option<ProtocolVersion> {
    let rest = match session {
        [0, rest @ ..] => rest,
        [1, length, rest @ ..] => rest.get(usize::from(*length)..)?,
        _ => return None,
    };
    Some(u16::from_be_bytes(*rest.first_chunk()?).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tickets(certificate: u8, key: u8) -> Tickets {
        Tickets::new(&[vec![certificate].into()], &PrivateKeyDer::Pkcs8(vec![key].into())).unwrap()
    }

    #[test]
    fn a_ticket_opens_only_whole_in_time_and_under_its_own_certificate_and_key() {
        let ticket = tickets(1, 1).seal(b"session", 1000).unwrap();
        let last = 1000 + u64::from(LIFETIME_SECONDS);
        assert_eq!(tickets(1, 1).open(&ticket, last).unwrap(), b"session");
        assert_eq!(tickets(1, 1).open(&ticket, last + 1), None);
        assert_eq!([tickets(2, 1), tickets(1, 2)].map(|it| it.open(&ticket, last)), [None, None]);
        for position in 0..ticket.len() {
            let mut changed = ticket.clone();
            changed[position] ^= 1;
            assert_eq!(tickets(1, 1).open(&changed, last), None);
            assert_eq!(tickets(1, 1).open(&ticket[..position], last), None);
        }
    }
}
