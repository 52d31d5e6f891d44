//! Keeps a shard's queue short by keeping its excess at the gateways, where refusing is cheap.
//!
//! There is no limit until a shard says that it is behind. Then this gateway has a [`Window`] of calls
//! in flight to it, and the rest are *held*: objects take turns, and so do each object's callers. They
//! are shed as any queue is, so a burst or a pause only delays them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_load::{Shedder, Window};
use roost_types::collections::{FairLines, Line, Map};
use roost_types::ids::ShardId;
use roost_types::request::{Flow, Operation};
use roost_types::time::Instant;

use super::pending::PendingRequest;

/// A limit is lifted by a verdict that comes this long after the shard last said that it was behind.
/// That is sooner than a shedder acts, so saying it once gets nothing refused.
const LIFTED_AFTER: Duration = Duration::from_millis(400);
/// Or by the time alone. A shard that is silent may be further behind than ever.
const LIFTED_IN_SILENCE_AFTER: Duration = Duration::from_secs(2);
/// Unless no more calls than this have been held since it spoke. They are no flood, and most likely wait
/// behind a slow or a lost one in a small window.
const FEW_HELD: u32 = 32;
/// Calls that pass the held ones may take one of so many places.
const PLACES_PER_PASSING_CALL: u32 = 4;
const UNSEEN_WAIT_LASTS: Duration = Duration::from_millis(200);
/// Calls that waited for a leader are a burst that takes seconds to work off. For this long after, a
/// held call may wait longer.
const CATCHES_UP_FOR: Duration = Duration::from_secs(3);
const LONGEST_HOLD_IN_CATCH_UP: Duration = Duration::from_secs(1);
const SHED_EVERY: Duration = Duration::from_millis(25);
pub(super) const LONGEST_HOLD: Duration = LONGEST_HOLD_IN_CATCH_UP.saturating_add(SHED_EVERY);

#[derive(Default)]
pub(super) struct Windows {
    /// No count is zero.
    in_flight: Map<ShardId, u32>,
    /// Those of them that passed a full window.
    passing: Map<ShardId, u32>,
    limits: BTreeMap<ShardId, Limit>,
    /// When a call last waited for each shard to have a leader.
    leaderless: Map<ShardId, Instant>,
}

struct Limit {
    window: Window<Instant>,
    told: Instant,
    held_since_told: u32,
    /// What calls wait beyond the queue that their replies show, and when that was told.
    unseen: Option<(Duration, Instant)>,
    /// It goes once the held calls have left.
    is_lifted: bool,
    /// By the hash of their object.
    held: FairLines<u64, FairLines<Flow, VecDeque<Held>>>,
    holds_since: Instant,
    shedder: Shedder<Instant>,
    shed_at: Instant,
}

pub(super) struct Held {
    since: Instant,
    pub id: u64,
    pub pending: Box<PendingRequest>,
}

impl Windows {
    pub fn on_behind(&mut self, now: Instant, shard: ShardId, wait: Option<Duration>) {
        let limit = self.limits.entry(shard).or_insert_with(|| Limit {
            window: Window::new(now, count(&self.in_flight, shard)),
            told: now,
            held_since_told: 0,
            unseen: None,
            is_lifted: false,
            held: FairLines::default(),
            holds_since: now,
            shedder: Shedder::default(),
            shed_at: now,
        });
        (limit.told, limit.held_since_told, limit.is_lifted) = (now, 0, false);
        limit.unseen = wait.map(|wait| (wait, now)).or(limit.unseen);
    }

    /// Whether calls have been held for the shard for longer than a pause would explain. They would
    /// swamp its next leader too, so its window outlasts a change of leader.
    pub fn has_excess(&self, now: Instant, shard: ShardId) -> bool {
        let has_excess = |it: &Limit| !it.is_lifted && it.shedder.is_late(now);
        self.limits.get(&shard).is_some_and(has_excess)
    }

    pub fn lift(&mut self, shard: ShardId) {
        self.limits.entry(shard).and_modify(|limit| limit.is_lifted = true);
    }

    /// The call is to wait for its shard to have a leader.
    pub fn on_leaderless(&mut self, now: Instant, pending: &mut PendingRequest) {
        if !self.has_excess(now, pending.shard) {
            self.leave(pending);
            self.leaderless.insert(pending.shard, now);
            self.lift(pending.shard);
        } else if pending.in_flight.is_none_or(|(shard, _)| shard != pending.shard) {
            self.enter(now, pending);
        }
    }

    pub fn is_limited(&self, shard: ShardId) -> bool {
        self.limits.contains_key(&shard)
    }

    /// Whether a new call may be sent. One whose object has no held calls may pass a full window, so
    /// that a hot neighbour, which takes each place as it comes free, does not delay it.
    ///
    /// One that waited for a leader may have a place already. It keeps that, unless its shard is another now.
    pub fn admits(&mut self, pending: &mut PendingRequest) -> bool {
        let has_place = pending.in_flight.is_some_and(|(shard, _)| shard == pending.shard);
        if has_place || !needs_place(pending) {
            return true;
        }
        self.leave(pending);
        let Some(limit) = self.limits.get(&pending.shard) else { return true };
        if limit.held.is_empty() && limit.has_room(&self.in_flight, pending.shard) {
            return true;
        }
        let passing = count(&self.passing, pending.shard) + 1;
        pending.is_passing = limit.window.has_room(passing * PLACES_PER_PASSING_CALL - 1)
            && !limit.held.has_line(&pending.request.object.stable_hash());
        pending.is_passing
    }

    /// For a call that is not [admitted](Self::admits).
    pub fn hold(&mut self, now: Instant, id: u64, pending: Box<PendingRequest>) {
        let limit = self.limits.get_mut(&pending.shard).expect("only a limit can be full");
        if limit.held.is_empty() {
            limit.holds_since = now;
            limit.shedder.on_empty();
        }
        limit.held_since_told += 1;
        let (object, flow) = (pending.request.object.stable_hash(), pending.request.flow());
        let held = Held { since: now, id, pending };
        limit.held.join(object).join(flow).push_back(held);
    }

    /// Counts the call as in flight to its shard, until it [leaves](Self::leave).
    pub fn enter(&mut self, now: Instant, pending: &mut PendingRequest) {
        if !needs_place(pending) {
            return;
        }
        self.leave(pending);
        pending.in_flight = Some((pending.shard, now));
        *self.in_flight.entry(pending.shard).or_default() += 1;
        if pending.is_passing {
            *self.passing.entry(pending.shard).or_default() += 1;
        }
    }

    pub fn leave(&mut self, pending: &mut PendingRequest) {
        let Some((shard, _)) = pending.in_flight.take() else { return };
        uncount(&mut self.in_flight, shard);
        if std::mem::take(&mut pending.is_passing) {
            uncount(&mut self.passing, shard);
        }
    }

    /// If the verdict is an answer, `queued` is how long the call waited at its owner.
    pub fn on_verdict(&mut self, now: Instant, pending: &PendingRequest, queued: Option<Duration>) {
        let Some((shard, sent)) = pending.in_flight else { return };
        let Some(limit) = self.limits.get_mut(&shard) else { return };
        if let Some(queued) = queued {
            let unseen = limit.unseen.filter(|&(_, at)| now - at < UNSEEN_WAIT_LASTS);
            limit.window.on_answer(now - sent, queued + unseen.unwrap_or_default().0);
        }
        limit.window.review(now, count(&self.in_flight, shard));
        limit.is_lifted |= now - limit.told >= LIFTED_AFTER;
    }

    /// A held call that may be sent now.
    pub fn release(&mut self) -> Option<Held> {
        let open =
            self.limits.iter_mut().filter(|(shard, it)| it.has_room(&self.in_flight, **shard));
        open.into_iter().find_map(|(_, limit)| limit.held.pop())
    }

    /// The held calls that are to be refused. If `is_short_of_memory`, a burst is not waited out.
    pub fn shed(&mut self, now: Instant, is_short_of_memory: bool) -> Vec<Held> {
        let mut late = Vec::new();
        self.limits.retain(|shard, limit| {
            let are_few = (1..=FEW_HELD).contains(&limit.held_since_told);
            let silence = if are_few { LIFTED_AFTER } else { LIFTED_IN_SILENCE_AFTER };
            limit.is_lifted |= now - limit.told >= silence;
            if !limit.held.is_empty() && now >= limit.shed_at {
                limit.shed_at = now + SHED_EVERY;
                if limit.shedder.sheds(now, now - limit.holds_since) || is_short_of_memory {
                    let catches_up = !is_short_of_memory
                        && self.leaderless.get(shard).is_some_and(|&at| now - at < CATCHES_UP_FOR);
                    let is_late = |held: &Held| match catches_up {
                        true => now - held.since >= LONGEST_HOLD_IN_CATCH_UP,
                        false => roost_load::is_late(now - held.since),
                    };
                    limit.held.take_late(&is_late, &mut late);
                }
            }
            !(limit.is_lifted && limit.held.is_empty())
        });
        late
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let holding = self.limits.iter().filter(|(_, limit)| !limit.held.is_empty());
        let due = holding.map(|(&shard, limit)| match limit.has_room(&self.in_flight, shard) {
            true => Instant::default(),
            false => limit.shed_at,
        });
        due.min()
    }

    /// `others` are all the gateway's requests that are not held. Returns the memory that the held pin.
    pub fn validate<'a>(&self, others: impl Iterator<Item = &'a PendingRequest>) -> usize {
        let mut in_flight = Map::<ShardId, u32>::default();
        for (shard, _) in others.filter_map(|pending| pending.in_flight) {
            *in_flight.entry(shard).or_default() += 1;
        }
        assert!(in_flight == self.in_flight, "a call that has ended holds a place in its window");
        assert!(self.passing.iter().all(|(&shard, &it)| it <= count(&in_flight, shard)));
        let lines = self.limits.values().flat_map(|it| it.held.lines()).flat_map(FairLines::lines);
        lines.flatten().map(|held| held.pending.bytes()).sum()
    }
}

impl Limit {
    fn has_room(&self, in_flight: &Map<ShardId, u32>, shard: ShardId) -> bool {
        self.is_lifted || self.window.has_room(count(in_flight, shard))
    }
}

/// A placement order waits for a move and not for its shard's thread, so it could hold a place for minutes.
fn needs_place(pending: &PendingRequest) -> bool {
    !matches!(pending.request.operation, Operation::Place(_))
}

fn count(in_flight: &Map<ShardId, u32>, shard: ShardId) -> u32 {
    in_flight.get(&shard).copied().unwrap_or_default()
}

fn uncount(counts: &mut Map<ShardId, u32>, shard: ShardId) {
    let count = counts.get_mut(&shard).expect("it was counted as it entered");
    *count -= 1;
    if *count == 0 {
        counts.remove(&shard);
    }
}
