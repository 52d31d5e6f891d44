//! The operator who runs `roost accept-time`, and the checks that a story needs one.

use std::cmp::Ordering;

use roost_core::cluster::NodeState;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::time::{MAX_STEERING, OperatorsClock, TimeOrder, Timestamp};

use crate::Sim;
use crate::dice::ms;
use crate::time_errors::HARMLESS;

/// An operator who expects these nodes to wait for the time.
#[derive(Default)]
pub struct Standby {
    nodes: Vec<NodeId>,
    has_ordered: bool,
}

impl Sim {
    /// Does what `roost accept-time` does on a machine whose clock is right. It excuses nothing.
    pub fn accept_true_time(&mut self) {
        self.nodes().for_each(|id| self.order_time(id, 0));
    }

    /// The same, by an operator whose clock agrees with most wall clocks. If those are wrong, that is
    /// a false word, and leaders may be out by as much.
    pub fn accept_time(&mut self) {
        self.nodes().for_each(|id| self.accept_time_at(id));
    }

    /// That operator's order reaches this node.
    pub fn accept_time_at(&mut self, id: NodeId) {
        let Some(clock) = self.core(id).map(|it| &it.context().clock) else { return };
        let Some(lag_ms) = clock.dispute_ms() else { return };
        let by_walls_ms =
            self.machines[id.0 as usize].clock.wall_offset_ms - clock.skew_ms() + lag_ms;
        let offsets = self.wrong_offsets().into_iter().map(|it| it.1).chain([0]);
        let offset_ms = offsets.min_by_key(|it| it.abs_diff(by_walls_ms)).unwrap_or(0);
        self.time_errors.on_order(id, offset_ms);
        self.order_time(id, offset_ms);
    }

    /// If the node waits or disputes its time, gives it an order from a clock that is so far out.
    pub fn order_time(&mut self, id: NodeId, offset_ms: i64) {
        let Some(cx) = self.core(id).map(|it| it.context()) else { return };
        let Some(jump_ms) = cx.clock.dispute_ms() else { return };
        let clock =
            OperatorsClock::at(Timestamp(self.true_time().0.saturating_add_signed(offset_ms)));
        let at = self.machines[id.0 as usize].clock.read(self.now).instant;
        let order =
            Input::AcceptTime(cx.incarnation, TimeOrder { at, clock, jump_ms: Some(jump_ms) });
        self.tally.note("orders of the time");
        self.standby.has_ordered = true;
        self.deliver(id, order.into());
    }

    pub fn waits_for_time(&self) -> bool {
        self.nodes().any(|id| self.awaits_order(id))
    }

    /// Gives the true time to nodes that wait, whose machines must all have rebooted.
    #[track_caller]
    pub fn accept_time_after_reboot(&mut self) {
        assert!(self.waits_for_time(), "the nodes do not wait for the time");
        self.assert_all_rebooted(&Vec::from_iter(self.nodes()));
        self.accept_true_time();
    }

    /// Reboots every machine at once, and [stands by](Self::stand_by_with_time).
    pub fn restart_all(&mut self) {
        self.nodes().for_each(|id| self.restart(id));
        self.stand_by_with_time();
    }

    /// Every machine has rebooted. The operator gives each node the true time as soon as it waits,
    /// and the story fails if any finds the time before that.
    pub fn stand_by_with_time(&mut self) {
        self.stand_by_with_time_for(&Vec::from_iter(self.nodes()));
    }

    /// The same, for nodes that reach no others.
    pub fn stand_by_with_time_for(&mut self, nodes: &[NodeId]) {
        self.assert_all_rebooted(nodes);
        self.standby = Standby { nodes: nodes.to_vec(), has_ordered: false };
    }

    pub(crate) fn attend_to_standby(&mut self) {
        let (keepers, seekers): (Vec<_>, Vec<_>) =
            self.standby.nodes.iter().partition(|&&id| self.keeps_time(id));
        assert!(
            self.standby.has_ordered || keepers.is_empty(),
            "a node has the time with no order"
        );
        seekers.iter().for_each(|&id| self.order_time(id, 0));
        self.standby.nodes = seekers;
    }

    /// Follows the runbook if nodes wait for the time. All must be in reach of each other.
    pub(crate) fn end_any_wait_for_time(&mut self) {
        self.end_any_wait_for_time_among(&Vec::from_iter(self.nodes()));
    }

    /// Nothing is done while a clock among them has kept running, so a node that fails to take its
    /// time fails the story. The exceptions are a lone clock that three wall clocks are far ahead of,
    /// another metro's time that three are far behind, and clocks that have missed a jump back.
    pub(crate) fn end_any_wait_for_time_among(&mut self, nodes: &[NodeId]) {
        let waiting = Vec::from_iter(nodes.iter().copied().filter(|&id| self.awaits_order(id)));
        if waiting.is_empty() {
            return;
        }
        let keepers = Vec::from_iter(nodes.iter().copied().filter(|&id| self.keeps_time(id)));
        match keepers[..] {
            [] => self.assert_all_rebooted(nodes),
            [lone] if self.most_clocks_are_far_from(lone, &waiting, Ordering::Greater) => {
                self.tally.note("waits beside a lone clock");
            }
            _ if self.only_strangers_far_ahead_keep_time(&keepers, &waiting) => {
                self.tally.note("waits beside a metro that is ahead");
            }
            _ if self.have_missed_a_jump_back(&keepers, &waiting) => {
                self.tally.note("waits beside clocks that missed a jump back");
            }
            _ => return,
        }
        if !waiting.iter().any(|&id| self.has_three_right_clocks(id, nodes)) {
            self.tally.note("clocks mended for an order");
            self.nodes().for_each(|id| self.step_clock(id, 0));
        }
        waiting.into_iter().for_each(|id| self.order_time(id, 0));
    }

    /// The order of an operator who mends no clock, amid faults. Returns whether it is needed no more.
    pub(crate) fn try_to_give_time(&mut self) -> bool {
        let has_time = self.nodes().any(|id| self.keeps_time(id));
        if !has_time && self.waits_for_time() {
            let running = Vec::from_iter(self.nodes().filter(|&id| self.core(id).is_some()));
            self.assert_all_rebooted(&running);
            self.accept_true_time();
        }
        has_time
    }

    pub(crate) fn keeps_time(&self, id: NodeId) -> bool {
        self.core(id).is_some_and(|it| it.context().clock.keeps_time())
    }

    fn awaits_order(&self, id: NodeId) -> bool {
        self.core(id).is_some_and(|it| it.context().clock.awaits_order())
    }

    /// It goes by what the simulator saw of the machines, and not by what the nodes say. A node that
    /// is down is out of reach, and one that is in no shard has given its time up.
    #[track_caller]
    fn assert_all_rebooted(&self, nodes: &[NodeId]) {
        for &id in nodes {
            let is_member = self.map().is_in_service(id) && !self.fellows_by_shard(id).is_empty();
            let boot = &self.machines[id.0 as usize].boot;
            let has_run = is_member && boot.as_ref().is_some_and(|it| it.has_measured_time);
            assert!(!has_run, "nodes wait for the time, though machine {id} has not rebooted");
        }
    }

    /// Whether each waiting node knows of an order that no keeper has carried out. Their time may then be
    /// the very one that the operator has rejected.
    fn have_missed_a_jump_back(&self, keepers: &[NodeId], waiting: &[NodeId]) -> bool {
        let jumps_back = |&id: &NodeId| self.core(id).map(|it| it.context().clock.setbacks());
        keepers.iter().map(jumps_back).max() < waiting.iter().map(jumps_back).min()
    }

    fn only_strangers_far_ahead_keep_time(&self, keepers: &[NodeId], waiting: &[NodeId]) -> bool {
        let mut fellows = waiting.iter().flat_map(|&id| self.fellows_by_shard(id)).flatten();
        !fellows.any(|it| keepers.contains(&it))
            && waiting.iter().any(|&id| self.must_doubt_strangers(id, keepers))
    }

    /// A node goes by the earliest stranger, and ignores any time or wall clock that is far behind its
    /// logs. While it waits, its guess is the logs' time.
    fn must_doubt_strangers(&self, id: NodeId, keepers: &[NodeId]) -> bool {
        let floor_ms = self.time_error_ms(id) - MAX_STEERING.as_millis() as i64;
        let believed = keepers.iter().copied().filter(|&it| self.time_error_ms(it) >= floor_ms);
        let clocks_are_behind = |it| self.most_clocks_are_far_from(it, &[id], Ordering::Less);
        believed.min_by_key(|&it| self.time_error_ms(it)).is_some_and(clocks_are_behind)
            && !clocks_are_behind(id)
    }

    /// How far the node's time, or its guess, is ahead of the truth.
    pub(crate) fn time_error_ms(&self, id: NodeId) -> i64 {
        self.wall_offset_ms(id) - self.core(id).map_or(0, |it| it.context().clock.skew_ms())
    }

    /// Whether three wall clocks of a waiting node's shard are far to that `side` of the keeper's time.
    fn most_clocks_are_far_from(&self, keeper: NodeId, waiting: &[NodeId], side: Ordering) -> bool {
        let error_ms = self.time_error_ms(keeper);
        let is_far = |it: &&NodeId| {
            let lead_ms = self.wall_offset_ms(**it) - error_ms;
            lead_ms.cmp(&0) == side && ms(lead_ms.unsigned_abs()) > MAX_STEERING
        };
        let mut shards = waiting.iter().flat_map(|&id| self.fellows_by_shard(id));
        shards.any(|voters| voters.iter().filter(is_far).count() > HARMLESS)
    }

    fn has_three_right_clocks(&self, id: NodeId, in_reach: &[NodeId]) -> bool {
        let is_right = |it: &&NodeId| {
            in_reach.contains(it)
                && self.map().node(**it).state != NodeState::Gone
                && self.wall_offset_ms(**it) == 0
        };
        // Nobody goes by the shards of a node that has yet to be enlisted.
        let counts =
            |shard| !self.map.is_wide(shard) && !self.map.may_void(self.map.shard(shard).anchor);
        let shards = self.statuses(id).into_iter().filter(|it| counts(it.shard));
        shards.flat_map(|it| it.voters).any(|it| it.iter().filter(is_right).count() > HARMLESS)
    }

    fn wall_offset_ms(&self, id: NodeId) -> i64 {
        self.machines[id.0 as usize].clock.wall_offset_ms
    }
}
