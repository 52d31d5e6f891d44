//! What must hold inside the cluster at every moment, even where no client happens to look.

use std::collections::BTreeSet;
use std::ops::Bound;

use bytes::Bytes;
use roost_core::cluster::NodeState;
use roost_core::collections::Map;
use roost_core::ids::{LogIndex, MoveNumber, NodeId, ObjectKey, ShardId, Term, Version};
use roost_core::owner::backup::imported_prefixes;
use roost_sdk::runtime::{Direction, Rows};

use crate::{PATROL_PERIOD, Sim};

/// Following an object costs a read in every shard, so large stories follow only their first few.
const MAX_FOLLOWED: usize = 10;

/// Validating reads every object in memory, so a node with more than this is validated less often.
const VALIDATED_PER_PATROL: usize = 200;

/// The promises hold with this many old, empty or damaged disks in a shard.
const MAX_BAD_DISKS: usize = 2;

#[derive(Default)]
pub struct Invariants {
    /// Who last held each shard's lease, and what it had committed.
    leaders: Map<ShardId, (NodeId, Option<LogIndex>)>,
    /// The term of each committed entry at which some member has been seen to stand.
    committed: Map<(ShardId, Option<LogIndex>), Option<Term>>,
    followed: Vec<Followed>,
    /// The one shard that had each followed object, by its place in `followed`, after each move.
    holders: Map<(usize, MoveNumber), ShardId>,
    /// Nodes that have had a bad disk, and those of them not yet known to have caught up.
    spoiled: BTreeSet<NodeId>,
    behind: BTreeSet<NodeId>,
    may_go_back: bool,
    may_have_two_owners: bool,
}

struct Followed {
    object: ObjectKey,
    /// The highest that a leaseholder has had committed.
    version: Version,
}

impl Invariants {
    pub fn follow(&mut self, object: &ObjectKey) {
        let is_new = self.followed.iter().all(|followed| followed.object != *object);
        if is_new && self.followed.len() < MAX_FOLLOWED {
            self.followed.push(Followed { object: object.clone(), version: Version(0) });
        }
    }

    pub fn doubt(&mut self, id: NodeId) {
        self.spoiled.insert(id);
        self.behind.insert(id);
    }

    pub fn bad_disks_left(&self) -> usize {
        MAX_BAD_DISKS.saturating_sub(self.behind.len())
    }

    pub fn doubts(&self, id: NodeId) -> bool {
        self.spoiled.contains(&id)
    }
}

impl Sim {
    /// For a story with more bad disks than a shard can stand: logs and versions may go back, once.
    pub fn expect_lost_entries(&mut self) {
        let Invariants { leaders, committed, holders, followed, may_go_back, .. } =
            &mut self.invariants;
        (*leaders, *committed, *holders) = Default::default();
        followed.iter_mut().for_each(|it| it.version = Version(0));
        *may_go_back = true;
    }

    pub fn expect_two_owners(&mut self) {
        self.invariants.may_have_two_owners = true;
    }

    pub(crate) fn assert_invariants(&mut self) {
        self.assert_gateways_answer_in_time();
        let patrol = self.now.div_duration_f64(PATROL_PERIOD) as usize;
        for node in self.nodes().filter_map(|id| self.core(id)) {
            node.shards().validate();
            assert_eq!(node.shards().forked(), None, "node {} has forked", node.context().me);
            if !self.invariants.may_go_back {
                assert_eq!(node.shards().gone_back(), [], "these shards have stopped for good");
                assert_eq!(node.context().counters.arrivals_refused, 0, "an object was refused");
            }
            if patrol.is_multiple_of(1 + node.owners().live_objects() / VALIDATED_PER_PATROL) {
                node.validate_owners();
                node.router().validate();
                node.snapshots().validate();
            }
        }
        self.validate_watches();
        self.assert_logs_agree();
        if self.invariants.may_have_two_owners {
            return;
        }
        let leases: Vec<_> = self.leases().collect();
        (0..self.invariants.followed.len()).for_each(|at| self.assert_one_holder(at, &leases));
    }

    /// A node can gain a lease only in a step, so checking after each step misses no overlap.
    pub(crate) fn assert_leases_of(&mut self, id: NodeId) {
        let mut leaders = std::mem::take(&mut self.invariants.leaders);
        for shard in self.leases_of(id) {
            let commit = self.core(id).and_then(|node| node.shards().applied(shard));
            let Some((former, known)) = leaders.insert(shard, (id, commit)) else { continue };
            if former != id {
                let overlaps = self.leases_of(former).any(|leased| leased == shard);
                assert!(!overlaps, "nodes {former} and {id} both hold the lease of shard {shard}");
            }
            // A new leader commits an entry of its own, after all that it inherits.
            let is_complete = commit > known || (former == id && commit == known);
            assert!(is_complete, "node {id} leads shard {shard} without its committed entries");
        }
        self.invariants.leaders = leaders;
    }

    fn assert_logs_agree(&mut self) {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        for shards in processes.map(|process| process.node.shards()) {
            for shard in shards.readable() {
                let (index, term) = (shards.applied(shard), shards.applied_term(shard));
                let first = *self.invariants.committed.entry((shard, index)).or_insert(term);
                assert_eq!(first, term, "shard {shard} committed two entries at {index:?}");
            }
        }
    }

    /// The condition that every member has applied what its leader had committed by now.
    pub(crate) fn members_catch_up(&self) -> impl Fn(&mut Self) -> Result<(), String> + use<> {
        let leaders = self.invariants.leaders.clone();
        move |sim| {
            let running = sim.nodes().filter_map(|id| Some((id, sim.core(id)?.shards())));
            for (id, shards) in running {
                let lags =
                    |shard: &_| leaders.get(shard).is_some_and(|it| shards.applied(*shard) < it.1);
                if let Some(shard) = shards.readable().find(lags) {
                    return Err(format!("node {id} lags in shard {shard}"));
                }
            }
            Ok(())
        }
    }

    fn assert_one_holder(&mut self, at: usize, leases: &[(ShardId, NodeId)]) {
        let object = self.invariants.followed[at].object.clone();
        let held = |&(shard, id): &_| Some((shard, id, self.header(id, shard, &object)?));
        let mut holders = leases.iter().filter_map(held);
        let Some((shard, id, header)) = holders.next() else { return };
        if let Some((rival, ..)) = holders.next() {
            panic!("{object:?} is in shards {shard} and {rival} at once");
        }
        // An import's claim waits in its shard for the members to change, and holds nothing till then.
        let is_bare_claim = header.importing && {
            let storage = self.core(id).expect("it holds a lease").shards().storage();
            let rows = storage.latest(shard, &(&object).into());
            imported_prefixes().all(|prefix| {
                let from = (Bound::Included(prefix), Bound::Unbounded);
                let first = rows.scan(from, Direction::Ascending, 1).pop();
                first.is_none_or(|(row, _)| !row.starts_with(prefix))
            })
        };
        if !header.confined_to.is_empty() && !is_bare_claim {
            let sites: Vec<_> = self.members(&object).iter().map(|id| self.site_of(*id)).collect();
            let is_within = sites.iter().all(|site| header.confined_to.contains(site));
            assert!(is_within, "{object:?} is in {sites:?}, outside {:?}", header.confined_to);
        }
        let first = *self.invariants.holders.entry((at, header.move_number)).or_insert(shard);
        assert_eq!(first, shard, "move {} took {object:?} to two shards", header.move_number);
        let before = std::mem::replace(&mut self.invariants.followed[at].version, header.version);
        assert!(
            before <= header.version,
            "{object:?} fell from version {before} to {}",
            header.version
        );
    }

    /// Whether members that have applied the same entries have the same rows.
    pub(crate) fn assert_replicas_agree(&self) {
        let mut first_seen = Map::default();
        for (id, node) in self.nodes().filter_map(|id| Some((id, self.core(id)?))) {
            // Not `applied`, which for a lent shard is as of its runner's last report.
            let statuses = self.statuses(id).into_iter();
            for status in statuses.filter(|it| node.shards().applied(it.shard).is_some()) {
                let (rows, place) = (digest(node, status.shard), (status.shard, status.commit));
                let (other, theirs) = *first_seen.entry(place).or_insert((id, rows));
                assert_eq!(rows, theirs, "nodes {id} and {other} differ at {place:?}");
            }
        }
    }

    /// Whether one more bad disk keeps within what Roost promises to survive.
    pub fn may_spoil_disk(&mut self, id: NodeId) -> bool {
        if !self.invariants.behind.is_empty() && self.every_member_counts() {
            self.invariants.behind.clear();
        }
        self.invariants.behind.iter().filter(|other| **other != id).count() < MAX_BAD_DISKS
    }

    /// A node with an old disk may not know all its shards, so their leaders are asked.
    fn every_member_counts(&self) -> bool {
        let counts = |shard, id| {
            let is_confirmed = self.core(id).is_some_and(|it| it.shards().applied(shard).is_some());
            is_confirmed && self.map.node(id).state != NodeState::Gone
        };
        let is_whole = |leader| {
            let mut led = self.statuses(leader).into_iter().filter(|it| it.leader == Some(leader));
            led.all(|status| status.members.iter().all(|id| counts(status.shard, *id)))
        };
        self.health().is_ok() && self.nodes().all(is_whole)
    }
}

fn digest(node: &roost_core::Node, shard: ShardId) -> u64 {
    use std::hash::{DefaultHasher, Hash, Hasher};

    let (view, mut hasher) = (node.shards().storage().shard_view(shard), DefaultHasher::new());
    let first = view.next_space(Bound::Unbounded);
    for space in std::iter::successors(first, |space| view.next_space(Bound::Excluded(space))) {
        let everything = (Bound::Unbounded, Bound::Unbounded);
        let rows: Vec<(Bytes, Bytes)> =
            view.space(&space).scan(everything, Direction::Ascending, usize::MAX);
        (space, rows).hash(&mut hasher);
    }
    hasher.finish()
}
