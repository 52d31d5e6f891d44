//! Nodes that share no shard with this one, its *strangers*, keep the time for themselves.
//!
//! A stranger's time is *foreign* if it is too far from this node's to be steered to it. One of the
//! two is wrong, and wall clocks that have jumped would side with that one. So nothing that carries
//! a time passes between such nodes, either way: no member of a shard, and no object.

use std::time::Duration;

use super::{ClusterClock, READING_LIFE};
use crate::ids::NodeId;
use crate::time::Instant;
use crate::time::clock_quorum::{QUORUM, Range};
use crate::time::clock_report::{Reading, signed};

/// So that a large cluster does not open every link at once after a power cut.
const MOST_CONTACTS: usize = 16;

const ASK_EVERY: Duration = Duration::from_millis(200);

/// More than a round trip to the far side of the world.
pub(super) const ANSWER_WITHIN: Duration = Duration::from_millis(400);

/// A request for a node's clocks that it has yet to answer.
#[derive(Clone, Copy)]
pub(super) struct ClockRequest {
    first_asked: Instant,
    last_asked: Instant,
}

impl ClusterClock {
    /// The other nodes of the cluster, in the order in which they are worth asking for the time.
    pub fn set_other_nodes(&mut self, nodes: Vec<NodeId>) {
        self.other_nodes = nodes;
        self.lenders.clear();
    }

    /// The nodes to ping now. Every answer bears its sender's clocks.
    pub fn take_pings(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.pings)
    }

    /// Whether the peer's time was foreign when it was last heard.
    pub fn has_foreign_time(&self, peer: NodeId) -> bool {
        let Some(reading) = self.last_heard.get(&peer) else { return false };
        let own = self.time_ms();
        let is_ahead = |time| Range::at(own).is_far_behind(time);
        if let Some(kept) = reading.time_at(self.machine.instant) {
            return !kept.is_near(own);
        }
        // A node in no shard is put right only by joining one. Its log does no harm there if a
        // setback or the wall clocks refute it.
        reading.note().is_some_and(|note| {
            note.setbacks >= self.setbacks
                && is_ahead(signed(note.time))
                && is_ahead(self.walls().bounds().latest)
        })
    }

    /// Whether the time of a shard is this node's too, by the first of its `members` that answers.
    /// They are asked, and it is `None` until one has lately answered.
    pub fn shares_time_with(&mut self, members: impl Iterator<Item = NodeId>) -> Option<bool> {
        let now = self.machine.instant;
        for member in members {
            if member == self.me {
                return Some(true);
            }
            let reading = self.lately_heard(member).filter(|it| it.time_at(now).is_some());
            // Asking early spares a run of moves any wait.
            if reading.is_none_or(|it| now - it.received > READING_LIFE / 2) {
                self.ask(member);
            }
            if reading.is_some() {
                return Some(!self.has_foreign_time(member));
            }
            if now - self.requests[&member].first_asked < ANSWER_WITHIN {
                break;
            }
        }
        None
    }

    /// Those of the voters, and this node, whose time is shared by three voters. If every voter has
    /// been heard and no three agree, those with the earliest, since a late time rings nothing early.
    pub fn on_time_among(&self, voters: &[NodeId]) -> Vec<NodeId> {
        let time_of = |node| match node == self.me {
            true => self.keeps_time().then(|| Range::at(self.time_ms())),
            false => self.lately_heard(node)?.time_at(self.machine.instant),
        };
        let times = Vec::from_iter(voters.iter().filter_map(|&voter| time_of(voter)));
        let nodes = voters.iter().copied().chain([self.me]);
        let those = |test: &dyn Fn(Range) -> bool| {
            Vec::from_iter(nodes.clone().filter(|&node| time_of(node).is_some_and(test)))
        };
        let is_behind = |one: Range, other: Range| one.is_far_behind(other.earliest);
        let shared = those(&|time| {
            let same = times.iter().filter(|&&it| !is_behind(it, time) && !is_behind(time, it));
            same.count() >= QUORUM
        });
        if !shared.is_empty() || times.len() < voters.len() {
            return shared;
        }
        those(&|time| !times.iter().any(|&it| is_behind(it, time)))
    }

    /// Keeps a reading whether or not it counts for this node's time.
    pub(super) fn remember(&mut self, peer: NodeId, reading: Reading) {
        let is_news = self.lately_heard(peer).is_none() || self.requests.contains_key(&peer);
        self.revision += u64::from(is_news);
        self.last_heard.insert(peer, reading);
        if reading.time_at(reading.received).is_some() {
            self.requests.remove(&peer);
        }
    }

    pub(super) fn ask_contacts(&mut self) {
        Vec::from_iter(self.contacts()).into_iter().for_each(|node| self.ask(node));
    }

    pub(super) fn has_heard_its_contacts(&self) -> bool {
        self.contacts().all(|node| self.lately_heard(node).is_some())
    }

    pub(super) fn has_heard_every_stranger(&self) -> bool {
        self.strangers().all(|node| self.lately_heard(node).is_some())
    }

    /// The times of all that keep one, even strangers, and fellows that have missed a setback.
    pub(super) fn times_in_reach(&self) -> Vec<Range> {
        self.readings_in_reach().filter_map(|it| it.time_at(self.machine.instant)).collect()
    }

    /// The same, but for those that have missed a setback. An order reaches all nodes but two, so three
    /// that count fewer setbacks had no need of it.
    pub(super) fn current_times_in_reach(&self) -> Vec<Range> {
        let current = self.readings_in_reach().filter(|it| it.setbacks() >= self.setbacks);
        let current = Vec::from_iter(current.filter_map(|it| it.time_at(self.machine.instant)));
        let all = self.times_in_reach();
        if all.len() - current.len() >= QUORUM { all } else { current }
    }

    fn readings_in_reach(&self) -> impl Iterator<Item = Reading> {
        self.last_heard.keys().filter_map(|&node| self.lately_heard(node))
    }

    /// The strangers that stand for the rest of the cluster.
    pub(super) fn contacts(&self) -> impl Iterator<Item = NodeId> {
        self.strangers().take(MOST_CONTACTS)
    }

    fn strangers(&self) -> impl Iterator<Item = NodeId> {
        self.other_nodes.iter().copied().filter(|&node| !self.is_fellow(node))
    }

    fn lately_heard(&self, node: NodeId) -> Option<Reading> {
        self.last_heard.get(&node).copied().filter(|reading| {
            self.machine.instant - reading.received < READING_LIFE
                && self.paused_at.is_none_or(|at| at <= reading.received)
        })
    }

    pub(super) fn ask(&mut self, node: NodeId) {
        let now = self.machine.instant;
        let open = self.requests.get(&node).filter(|it| now - it.last_asked < READING_LIFE);
        if open.is_none_or(|it| now - it.last_asked >= ASK_EVERY) {
            let first_asked = open.map_or(now, |it| it.first_asked);
            self.requests.insert(node, ClockRequest { first_asked, last_asked: now });
            self.pings.push(node);
        }
    }
}
