//! What every part of a node may see and add to.

use std::collections::VecDeque;
use std::sync::Arc;

use roost_sdk::runtime::Classes;
use serde::Serialize;

use crate::cluster::ClusterMap;
use crate::ids::{Incarnation, NodeId, SiteId};
use crate::io::{Address, Letter, Output, PeerMessage};
use crate::request::{ReplyTo, Verdict};
use crate::time::Now;

pub struct Context {
    pub me: NodeId,
    pub incarnation: Incarnation,
    pub now: Now,
    pub map: Arc<ClusterMap>,
    pub classes: Arc<dyn Classes>,
    pub random: fastrand::Rng,
    pub counters: Counters,
    /// For the driver.
    pub outputs: Vec<Output>,
    /// For the router.
    pub letters: VecDeque<(Address, Letter)>,
}

impl Context {
    pub fn new(
        me: NodeId,
        incarnation: Incarnation,
        now: Now,
        map: Arc<ClusterMap>,
        classes: Arc<dyn Classes>,
    ) -> Self {
        Self {
            me,
            incarnation,
            now,
            map,
            classes,
            random: fastrand::Rng::with_seed(incarnation.0 as u64),
            counters: Counters::default(),
            outputs: Vec::new(),
            letters: VecDeque::new(),
        }
    }

    pub fn site(&self) -> SiteId {
        self.map.node(self.me).site
    }

    /// Sends on the direct link.
    pub fn send(&mut self, to: NodeId, message: PeerMessage) {
        self.outputs.push(Output::Send(to, message));
    }

    /// Sends by way of the router, which also delivers within this node.
    pub fn post(&mut self, to: Address, letter: Letter) {
        self.letters.push_back((to, letter));
    }

    /// Tells a gateway what became of one copy of its request.
    pub(crate) fn post_verdict(&mut self, to: ReplyTo, verdict: Verdict) {
        self.post(Address::Node(to.gateway), Letter::verdict(to.copy, verdict));
    }
}

/// Totals since the node started. Each becomes the metric `roost_<name>_total`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counters {
    pub turns: u64,
    /// Turns that changed an object.
    pub writes: u64,
    pub handler_panics: u64,
    pub timer_failures: u64,
    pub effect_failures: u64,
    pub births: u64,
    pub moves: u64,
    pub moves_aborted: u64,
    /// Directory slots sent or received.
    pub slot_moves: u64,
    /// Requests declined for overload.
    pub shed: u64,
    pub elections: u64,
    /// Log entries made as a leader.
    pub entries: u64,
    /// Commits that were late enough for all four followers to be asked.
    pub late_commits: u64,
    /// Messages to other members of shards. Each covers every shard that the two share.
    pub shard_messages: u64,
    /// Copies of requests that this gateway sent after their first.
    pub retries: u64,
    /// Overdue parcels sent again through a third site.
    pub hedges: u64,
    /// Probes of links that are slow or silent.
    pub probes: u64,
    /// Packets carried for two other sites.
    pub relayed: u64,
    /// Snapshot reads that this node answered itself, and those that it sent on to the owner.
    pub snapshot_reads_local: u64,
    pub snapshot_reads_forwarded: u64,
}
