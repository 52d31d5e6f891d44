//! Tells the node's clock whom to go by, and notes its time in the log, so that the time does not go
//! back when all machines reboot.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_storage::Storage;
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::cluster::{ClusterMap, MEMBERS};
use roost_types::ids::NodeId;
use roost_types::time::TimeNote;

use crate::log::{Logged, StateChange};
use crate::{Shards, roster};

/// No write in the log is much later than the note before it.
const NOTE_EVERY: Duration = Duration::from_secs(1);

/// A note rides with the next sync. A quiet node has none, and keeps the time in its checkpoints.
const SYNC_WITHIN: Duration = Duration::from_mins(1);

pub struct TimeNotes {
    /// The last in the log, by this start or an earlier one.
    pub last: Option<TimeNote>,
}

impl TimeNotes {
    pub fn note(&mut self, cx: &Context, storage: &mut Storage) {
        let Some(note) = cx.clock.note() else { return };
        let is_urgent = self.last.is_some_and(|last| note.corrects(&last));
        if !is_urgent && self.last.is_some_and(|last| note.time.since(last.time) < NOTE_EVERY) {
            return;
        }
        let wait = if is_urgent { Duration::ZERO } else { SYNC_WITHIN };
        storage.log_by(&Logged::<StateChange>::Time(note), cx.now.instant + wait);
        self.last = Some(note);
    }
}

impl Shards {
    /// The members of this node's shards whose time is foreign.
    pub fn members_with_foreign_times(&self, cx: &Context) -> BTreeSet<NodeId> {
        let members = self.memberships().flat_map(|(_, membership)| membership.nodes());
        members.filter(|&node| cx.clock.has_foreign_time(node)).collect()
    }

    pub(crate) fn tell_clock_of_peers(&mut self, cx: &mut Context) {
        let (map, me) = (&*cx.map, cx.me);
        // Until a new node is enlisted, its shards must not pass one founder's time to another.
        let counts = |shard| map.is_joining(me) || !map.may_void(map.shard(shard).anchor);
        // A wide shard's members keep the time of their own metros, and do not go by each other.
        let links_metros = |shard| map.is_wide(shard) && !Bug::WideFellows.is_planted();
        let memberships = self.memberships().filter(|&(it, _)| counts(it) && !links_metros(it));
        // A learner may yet be turned away, so it must not bring that shard's time into its own.
        let (voting, learning): (Vec<_>, Vec<_>) =
            memberships.map(|(_, membership)| membership).partition(|it| it.is_voter(me));
        let memberships = if voting.is_empty() { learning } else { voting };
        let sides = Vec::from_iter(memberships.into_iter().flat_map(|it| it.sides()));
        // A wide shard may need a leaving member's time before it can replace it. So that node goes by
        // its former fellows. It joins no other shard, and nobody goes by it.
        let is_needed = sides.is_empty()
            && !roster::is_active(map, me)
            && self.memberships().any(|(it, _)| links_metros(it));
        let neighbours = is_needed.then(|| Vec::from_iter(map.candidates(me).take(MEMBERS)));
        cx.clock.set_shards(sides.into_iter().chain(neighbours.as_deref()));
        cx.clock.set_joining(map.is_joining(me));
        // A start that may recover without some nodes must not wait for their clocks either.
        let is_starting = !cx.clock.is_confirmed();
        let waivers =
            || map.waivers().filter(|it| is_starting && it.has_witness(me, cx.incarnation));
        let is_left_out = |node| waivers().any(|waiver| waiver.without.contains(&node));
        cx.clock.set_lost(|node| !roster::is_present(map, node) || is_left_out(node));
        if self.clock_knows_map.replace(map.version) != Some(map.version) {
            cx.clock.set_other_nodes(across_regions(map, me));
        }
        // A node that is joining or leaving may be down for good, so it lends its time last.
        cx.clock.borrow_time(|node| {
            if map.is_in_service(node) { roster::rtt(map, me, node) } else { Duration::MAX }
        });
    }
}

/// The other nodes that may run: one of each region, then a second of each, and so on. Nodes begin at
/// different places within a region, so together they ask more of it.
fn across_regions(map: &ClusterMap, me: NodeId) -> Vec<NodeId> {
    let mut regions = BTreeMap::<_, Vec<_>>::new();
    for node in map.node_ids().filter(|&node| node != me && roster::is_present(map, node)) {
        regions.entry(map.site_of(node).region).or_default().push(node);
    }
    let mut ranked = Vec::new();
    for mut nodes in regions.into_values() {
        let first = me.0 as usize % nodes.len();
        nodes.rotate_left(first);
        ranked.extend(nodes.into_iter().enumerate());
    }
    ranked.sort_by_cached_key(|&(rank, node)| (rank, roster::rtt(map, me, node)));
    ranked.into_iter().map(|(_, node)| node).collect()
}
