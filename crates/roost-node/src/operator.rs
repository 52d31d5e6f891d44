//! Where a node meets the code that administers its cluster.

use bytes::Bytes;
use futures_util::future::BoxFuture;
use roost_core::ids::NodeId;

use crate::Handle;
use crate::http::{Problem, Response};

/// Every method is called on the node's one runtime, so none may block.
pub trait Operator: Send + Sync + 'static {
    /// Called once, before any other. Background tasks start here, with `tokio::spawn`.
    fn start(&self, node: &Handle);

    /// Serves `/v1/cluster`, `/console`, `/v1/join` and all under `/v1/admin/` but `faults` and
    /// `objects/`. The caller has shown a token for the first and an admin token for the last.
    fn serve(
        &self,
        node: &Handle,
        request: http::Request<Bytes>,
    ) -> BoxFuture<'static, Result<Response, Problem>>;

    /// A link to `peer` has opened. The peer may be one that our map does not list yet.
    fn on_link_up(&self, node: &Handle, peer: NodeId);

    /// What `peer` passed to [`Handle::send_note`].
    fn on_note(&self, node: &Handle, peer: NodeId, note: Bytes);
}
