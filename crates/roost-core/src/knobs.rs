//! Settings that only the simulator changes, to reach rare cases often. No server uses them.

use std::time::Duration;

use roost_raft::Shards;
use roost_types::background::Limits;

pub struct Knobs<'a> {
    /// Scaled down, they are reached with little data.
    pub copy_limits: &'a mut Limits,
    pub longest_chain: &'a mut u32,
    pub(crate) shards: &'a mut Shards,
}

impl Knobs<'_> {
    /// Leaders ask for promises of about this length, whatever their demand.
    // Off by default, since demand picks better lengths. It gains no speed, and only lets the
    // simulator reach short leases with little load. See journal/short-promises.md.
    pub fn force_promises(self, length: Option<Duration>) {
        self.shards.force_promises(length);
    }
}
