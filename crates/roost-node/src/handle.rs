//! A running node, as the tasks around it see it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use roost_core::Node;
use roost_core::cluster::ClusterMap;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::{Request, Response};
use rustls::pki_types::CertificateDer;

use crate::{Certificate, TokenKey};

/// Cheap to clone, and usable from any thread.
#[derive(Clone)]
pub struct Handle;

/// An open link.
#[derive(Clone, Debug)]
pub struct LinkReport {
    pub peer: NodeId,
    /// As measured, without emulated delay.
    pub rtt: Duration,
}

#[expect(clippy::todo, unused_variables, reason = "interface only")]
impl Handle {
    pub fn me(&self) -> NodeId {
        todo!()
    }
    pub fn is_test_bed(&self) -> bool {
        todo!()
    }
    pub fn map(&self) -> Arc<ClusterMap> {
        todo!()
    }
    /// Calls an object with this node as the gateway. No token or access level is checked.
    pub async fn call(&self, request: Request) -> Response {
        todo!()
    }
    /// Hands the core an input, such as a newer map, in its next batch.
    pub fn send(&self, input: Input) {
        todo!()
    }
    /// Looks at the core between batches. Be quick: the node waits.
    pub fn read<T>(&self, look: impl FnOnce(&Node) -> T) -> T {
        todo!()
    }
    /// Changes the core between batches. Its outputs leave with the next one.
    pub fn update<T>(&self, change: impl FnOnce(&mut Node) -> T) -> T {
        todo!()
    }
    pub fn links(&self) -> Vec<LinkReport> {
        todo!()
    }
    /// Sends to the peer's [`Operator`](crate::Operator), at best effort, opening a link if need be.
    pub fn send_note(&self, peer: NodeId, note: Bytes) {
        todo!()
    }
    pub fn set_peer_addresses(&self, addresses: Vec<String>) {
        todo!()
    }
    /// Links that the new authorities do not vouch for are closed.
    pub fn set_certificate(
        &self,
        certificate: Certificate,
        authorities: Vec<CertificateDer<'static>>,
    ) -> anyhow::Result<()> {
        todo!()
    }
    pub fn set_https(&self, certificate: Certificate) -> anyhow::Result<()> {
        todo!()
    }
    pub fn set_token_keys(&self, keys: &[TokenKey]) -> anyhow::Result<()> {
        todo!()
    }
}
