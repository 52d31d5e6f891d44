//! The cryptography that Roost's nodes and its Rust client use for TLS.

use std::sync::Arc;

use rustls::crypto::CryptoProvider;

/// Agrees keys by X25519, or by P-256, which every TLS 1.3 peer has.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds anywhere")]
pub fn provider() -> Arc<CryptoProvider> {
    use rustls::crypto::ring::{default_provider, kx_group};
    // P-384 holds a node's thread for most of a millisecond. Putting it last is not enough: a rustls
    // server picks it whenever both ends have it, even at the cost of another round trip.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..default_provider() }.into()
}

/// For a client of servers that need not be nodes. Under TLS 1.2, OpenSSL uses a P-384 certificate only
/// if the client offers that group too.
#[allow(deprecated, reason = "as above")]
pub fn provider_for_any_server() -> Arc<CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}
