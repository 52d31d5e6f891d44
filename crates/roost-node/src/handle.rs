//! A running node, as the tasks around it see it.

use std::time::Duration;

use roost_core::Node;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::{Request, Response};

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
    /// Calls an object with this node as the gateway. No token or access level is checked.
    pub async fn request(&self, request: Request) -> Response {
        todo!()
    }
    /// Hands the core an input in its next batch.
    pub fn input(&self, input: Input) {
        todo!()
    }
    /// Reads or changes the core between batches. Be quick: the node waits.
    pub fn with_node<T>(&self, work: impl FnOnce(&mut Node) -> T) -> T {
        todo!()
    }
    pub fn links(&self) -> Vec<LinkReport> {
        todo!()
    }
}
