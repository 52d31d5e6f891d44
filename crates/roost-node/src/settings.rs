//! What a node is told at its start.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use roost_core::cluster::ClusterMap;
use roost_core::ids::NodeId;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};

pub struct Settings {
    pub me: NodeId,
    pub data_dir: PathBuf,
    pub http_listen: SocketAddr,
    pub peer_listen: SocketAddr,
    /// Links are emulated, faults may be injected, and calls need no token.
    pub test_bed: bool,
    pub map: Arc<ClusterMap>,
    /// Each node's `host:port` for links, by [`NodeId`].
    pub peer_addresses: Vec<String>,
    /// Our certificate must bear the name [`certificate_name`].
    pub certificate: Certificate,
    /// A peer's certificate must come from one of these.
    pub authorities: Vec<CertificateDer<'static>>,
    /// With one, clients are served HTTPS only.
    pub https: Option<Certificate>,
    pub token_keys: Vec<TokenKey>,
    pub clients: ClientPolicy,
}

pub struct Certificate {
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
}

/// The DNS name by which a certificate names a node.
pub fn certificate_name(node: NodeId) -> String {
    format!("node-{node}.roost.internal")
}

/// A key that tokens may be signed with. A token names it by `kid`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenKey {
    pub id: String,
    /// `HS256`, `ES256`, `EdDSA` or `RS256`.
    pub algorithm: String,
    /// The secret for `HS256`, and otherwise a public key in PEM.
    pub material: String,
    /// Set on a tenant's own key, which vouches only for that tenant's users.
    #[serde(default)]
    pub tenant: Option<String>,
}

/// What clients may ask of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientPolicy {
    /// The web origins that may call, such as `https://shop.example`, or `*` for all.
    pub cors_origins: Vec<String>,
    pub max_connections: usize,
    pub user_requests_per_second: u32,
    pub server_requests_per_second: u32,
    pub tenant_requests_per_second: u32,
    pub user_watches: usize,
    pub tenant_watches: usize,
}

impl Default for ClientPolicy {
    fn default() -> Self {
        Self {
            cors_origins: Vec::new(),
            max_connections: 100_000,
            user_requests_per_second: 100,
            server_requests_per_second: 200_000,
            tenant_requests_per_second: 200_000,
            user_watches: 100,
            tenant_watches: 100_000,
        }
    }
}
