//! When the node's busy links next send. The links' pacer decides, and other parts plan by it.

use crate::collections::Map;
use crate::ids::NodeId;
use crate::time::Instant;

#[derive(Default)]
pub struct Departure {
    pub at: Instant,
    /// Each link counts as busy until then, even if it sends nothing more.
    pub busy_until: Map<NodeId, Instant>,
}

impl Departure {
    /// `None` if a packet to the peer need not wait for it.
    pub fn awaited_by(&self, now: Instant, peer: NodeId) -> Option<Instant> {
        let is_busy = || self.busy_until.get(&peer).is_some_and(|&until| now < until);
        (now < self.at && is_busy()).then_some(self.at)
    }
}
