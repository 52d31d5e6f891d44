//! Paces the reads by which watches that have no copy ask their owners.
//!
//! Polls wait in *lanes*, a few for each shard, so a shard that is lost or far holds up only its
//! own. Within a lane objects take turns, and none has more than half of the lane's window.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::time::Instant;

use crate::io::{ClientId, Watch};

/// Windows are in polls of ordinary size. One grows with each answer, and halves with each failure.
const LEAST_WINDOW: usize = 16;
/// The widest grows with the round trip, so that a far node may ask as often as a near one.
const WIDEST_NEARBY: usize = 128;
const WIDER_PER_MS: usize = 8;
/// With this many in flight, about 8 MiB, every window is at its least. That leaves the gateway's
/// memory to calls.
const MANY_IN_FLIGHT: usize = 8192;
/// Arguments of this size count as one more poll.
const POLL_BYTES: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Purpose {
    /// A watch has no answer yet, or one of an older version.
    Answer,
    /// To learn the object's version, for all its watches.
    Version,
}

/// Watches whose last poll failed have lanes of their own, since a failure takes seconds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LaneId {
    pub shard: ShardId,
    pub purpose: Purpose,
    pub is_retry: bool,
}

pub struct Poll {
    pub client: ClientId,
    pub question: Watch,
    pub lane: LaneId,
    pub since: Instant,
}

#[derive(Default)]
pub struct Polls {
    lanes: Map<LaneId, Lane>,
    /// Includes every lane that could start a poll.
    open: BTreeSet<LaneId>,
    /// By the id under which the router holds each.
    in_flight: Map<ClientId, Poll>,
    /// Of `in_flight`.
    weight: usize,
    started: u64,
}

#[derive(Default)]
struct Lane {
    shares: Map<ObjectKey, Share>,
    /// The objects whose share `is_in_line`.
    line: VecDeque<ObjectKey>,
    weight: usize,
    /// How much wider its window is than the least.
    growth: usize,
    round_trip: Duration,
}

/// One object's polls in a lane. If some wait, it is in line or has some in flight.
#[derive(Default)]
struct Share {
    waiting: VecDeque<ClientId>,
    weight: usize,
    is_in_line: bool,
}

impl Polls {
    pub fn push(
        &mut self,
        lane: LaneId,
        round_trip: Duration,
        object: &ObjectKey,
        client: ClientId,
    ) {
        self.open.insert(lane);
        let lane = self.lanes.entry(lane).or_default();
        lane.round_trip = round_trip;
        lane.shares.entry(object.clone()).or_default().waiting.push_back(client);
        lane.line_up(object);
    }

    /// The next poll that may start, and its id for the router. `question_of` gives `None` for a
    /// watch that no longer needs one.
    pub fn start(
        &mut self,
        now: Instant,
        mut question_of: impl FnMut(ClientId) -> Option<Watch>,
    ) -> Option<(ClientId, &Poll)> {
        loop {
            let &id = self.open.first()?;
            let lane = self.lanes.get_mut(&id).expect("lanes are kept");
            let window = LEAST_WINDOW + if self.weight < MANY_IN_FLIGHT { lane.growth } else { 0 };
            let Some((client, question)) = lane.take(window, &mut question_of) else {
                self.open.remove(&id);
                continue;
            };
            self.weight += weight(&question);
            let poll = ClientId::of_poll(self.started);
            self.started += 1;
            let started = Poll { client, question, lane: id, since: now };
            return Some((poll, self.in_flight.entry(poll).or_insert(started)));
        }
    }

    pub fn finish(&mut self, id: ClientId, is_answered: bool) -> Poll {
        let poll = self.in_flight.remove(&id).expect("a poll gets one response");
        let (object, weight) = (&poll.question.object, weight(&poll.question));
        let lane = self.lanes.get_mut(&poll.lane).expect("lanes are kept");
        let widest = WIDEST_NEARBY + WIDER_PER_MS * lane.round_trip.as_millis() as usize;
        lane.growth = match is_answered {
            true => (lane.growth + 1).min(widest - LEAST_WINDOW),
            false => lane.growth / 2,
        };
        self.weight -= weight;
        lane.weight -= weight;
        lane.shares.get_mut(object).expect("it has a poll in flight").weight -= weight;
        lane.line_up(object);
        if !lane.line.is_empty() {
            self.open.insert(poll.lane);
        }
        poll
    }

    /// Returns the watches whose polls wait or are in flight.
    pub fn validate(&self) -> BTreeSet<ClientId> {
        assert_eq!(
            self.weight,
            self.in_flight.values().map(|it| weight(&it.question)).sum::<usize>()
        );
        let mut clients = BTreeSet::from_iter(self.in_flight.values().map(|poll| poll.client));
        for (id, lane) in &self.lanes {
            assert!(lane.line.is_empty() || lane.weight > 0 || self.open.contains(id));
            assert_eq!(lane.line.len(), lane.shares.values().filter(|it| it.is_in_line).count());
            for share in lane.shares.values() {
                assert!(share.is_in_line || share.weight > 0, "its polls would never start");
                clients.extend(&share.waiting);
            }
        }
        clients
    }
}

impl Lane {
    fn take(
        &mut self,
        window: usize,
        question_of: &mut impl FnMut(ClientId) -> Option<Watch>,
    ) -> Option<(ClientId, Watch)> {
        while self.weight < window {
            let object = self.line.pop_front()?;
            let share = self.shares.get_mut(&object).expect("it is in line");
            share.is_in_line = false;
            if share.weight >= window / 2 {
                continue;
            }
            let client = share.waiting.pop_front().expect("only those that wait are in line");
            let question = question_of(client).filter(|question| question.object == object);
            let weight = question.as_ref().map_or(0, weight);
            share.weight += weight;
            self.weight += weight;
            self.line_up(&object);
            if let Some(question) = question {
                return Some((client, question));
            }
        }
        None
    }

    /// Puts the object in line if it has polls to start, and forgets it if it has none at all.
    fn line_up(&mut self, object: &ObjectKey) {
        let share = self.shares.get_mut(object).expect("it has a share");
        if share.waiting.is_empty() {
            if share.weight == 0 {
                self.shares.remove(object);
            }
        } else if !std::mem::replace(&mut share.is_in_line, true) {
            self.line.push_back(object.clone());
        }
    }
}

fn weight(question: &Watch) -> usize {
    1 + question.call.args.len() / POLL_BYTES
}
