//! Checks on the disks themselves that a shard with a stand-in would survive its next two losses.
//!
//! Elsewhere that follows from three copies, and the check that a new leader has every committed
//! entry is enough. A stand-in's log is of use only beside rows that it can be joined to.

use std::collections::BTreeSet;

use roost_core::ids::{ClusterId, Incarnation, LogIndex, NodeId, ShardId, SiteId};
use roost_core::shard::{Holding, ShardStatus};
use roost_core::{Node, Start};

use crate::Sim;

/// What each node would find of its shards after a power cut.
type Disks = Vec<(NodeId, Vec<ShardStatus>)>;

impl Sim {
    /// Whether the node is a member of some shard of which it holds only the log.
    pub fn stands_in(&self, id: NodeId) -> bool {
        self.core(id).is_some_and(|node| node.shards().log_only().next().is_some())
    }

    /// A disk that is bad already counts as one of the two losses.
    pub(crate) fn assert_stand_ins_are_backed(&mut self) {
        let running = self.nodes().filter_map(|id| self.core(id));
        let shards: BTreeSet<_> = running.flat_map(|node| node.shards().log_only()).collect();
        if shards.is_empty() {
            return;
        }
        let disks = self.read_disks(self.nodes().filter(|&id| !self.invariants.is_behind(id)));
        for shard in shards {
            self.assert_survives(&disks, shard, self.invariants.bad_disks_left());
            self.assert_backed(&disks, shard);
            self.tally.note("checks of a shard with a stand-in");
        }
    }

    /// Asserts that all that the shard has committed would survive two losses more, however many
    /// disks are gone already.
    pub fn assert_survives_two_more_losses(&self, shard: ShardId) {
        self.assert_survives(&self.read_disks(self.nodes()), shard, 2);
    }

    fn assert_backed(&self, disks: &Disks, shard: ShardId) {
        let claims = self.nodes().flat_map(|id| self.statuses(id)).filter(|it| it.shard == shard);
        // A tombstone's indexes are all one entry, which was only known to be committed.
        let claims = claims.filter(|status| status.holding != Holding::Tombstone);
        let backed = claims.map(|status| status.backed).max().unwrap_or_default();
        let holds = |it: &ShardStatus| {
            it.shard == shard && it.holding == Holding::Whole && it.last >= backed
        };
        let holders = disks.iter().filter(|(_, statuses)| statuses.iter().any(holds));
        let sites: BTreeSet<_> = holders.map(|(id, _)| self.site_of(*id)).collect();
        assert!(
            sites.len() > self.invariants.bad_disks_left(),
            "too few whole members hold entry {backed} of shard {shard}: only in sites {sites:?}"
        );
    }

    fn assert_survives(&self, disks: &Disks, shard: ShardId, losses: usize) {
        let Some(commit) = self.invariants.known_commit(shard) else { return };
        let held = disks.iter().filter_map(|(id, statuses)| {
            Some((self.site_of(*id), statuses.iter().find(|status| status.shard == shard)?))
        });
        let held: Vec<_> = held.collect();
        let sites = || held.iter().map(|(site, _)| *site);
        for pair in sites().flat_map(|first| sites().map(move |second| [first, second])) {
            let lost = &pair[..losses];
            let is_rebuilt = rebuilt_through(&held, lost) >= Some(commit);
            assert!(is_rebuilt, "losing sites {lost:?} would lose entry {commit} of shard {shard}");
        }
    }

    fn read_disks(&self, ids: impl Iterator<Item = NodeId>) -> Disks {
        let read = |id: NodeId| {
            let machine = &self.machines[id.0 as usize];
            let node = Node::start(Start {
                cluster: ClusterId(self.seed.0),
                me: id,
                incarnation: Incarnation(0),
                map: machine.map.clone(),
                classes: self.classes.clone(),
                disk: machine.disk.open(),
                now: machine.clock.read(self.now),
            });
            node.ok().map(|node| (id, node.shards().status(node.context()).shards))
        };
        ids.filter_map(read).collect()
    }
}

/// How far the best whole member reaches, with any stand-in's log that joins on to it.
fn rebuilt_through(held: &[(SiteId, &ShardStatus)], lost: &[SiteId]) -> Option<LogIndex> {
    let left = || held.iter().filter(|(site, _)| !lost.contains(site)).map(|(_, status)| status);
    let whole = left().filter(|it| it.holding == Holding::Whole).map(|it| it.last).max()?;
    let logs = left().filter(|it| it.holding == Holding::LogOnly && it.base <= whole);
    logs.map(|it| it.last).chain([whole]).max()
}
