//! Asks every shard for the receivers that their hints, registrars and the nearest sites did not find.
//!
//! The missing receivers form one list, and each shard has a place in it. So a shard is asked for
//! many at a time and for each only once, and one that was silent goes on from where it stopped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use roost_types::background::{Job, OBJECT_COST, ROW_COST};
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::time::Instant;

use crate::txn::Txn;

const RECEIVERS_AT_ONCE: usize = 2048;

/// To name a receiver, and to act on the answer.
const ROWS_PER_RECEIVER: u32 = 8;

/// How long a shard has for its answers, and how long new receivers gather before it is asked again.
const PATIENCE: Duration = Duration::from_secs(1);
const REVIEW_GAP: Duration = Duration::from_millis(50);

/// An object may have moved to a shard that had already denied it. So each starts over after this
/// long, and a little more for each receiver, which bounds what a long outage costs.
const REST: Duration = Duration::from_secs(10);
const REST_PER_RECEIVER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct ReceiverSearch {
    /// By number, in the order in which they went missing.
    missing: BTreeMap<u64, ObjectKey>,
    last_number: u64,
    /// Empty while none is missing.
    places: BTreeMap<ShardId, SearchPlace>,
    /// The keys of `places`, in the order of their turns.
    turns: VecDeque<ShardId>,
    map_version: Option<u64>,
    review_at: Option<Instant>,
}

#[derive(Default)]
struct SearchPlace {
    /// The shard has answered for all receivers up to this number.
    answered: u64,
    /// The last that it has been asked for, and those that it still owes an answer.
    asked: u64,
    owed: BTreeSet<ObjectKey>,
    /// Until it has answered, it is asked for one receiver only.
    is_answering: bool,
    /// The last question left some out, so the next need not wait for more to gather.
    is_behind: bool,
    asked_at: Option<Instant>,
    began_at: Instant,
}

impl ReceiverSearch {
    /// Returns the receiver's number.
    pub fn add(&mut self, receiver: ObjectKey, now: Instant) -> u64 {
        self.last_number += 1;
        self.missing.insert(self.last_number, receiver);
        self.review_at.get_or_insert(now);
        self.last_number
    }

    pub fn remove(&mut self, number: u64) {
        self.missing.remove(&number);
        if self.missing.is_empty() {
            *self = Self::default();
        }
    }

    pub fn receiver(&self, number: u64) -> &ObjectKey {
        &self.missing[&number]
    }

    pub fn len(&self) -> usize {
        self.missing.len()
    }

    /// It is background work, of [`Job::Reviews`].
    pub fn wake_at(&self) -> Option<Instant> {
        self.review_at
    }

    pub fn on_answer(&mut self, shard: ShardId, receiver: &ObjectKey) {
        let Some(place) = self.places.get_mut(&shard) else { return };
        if place.owed.remove(receiver) && place.owed.is_empty() {
            place.answered = place.asked;
            place.asked_at.take_if(|_| place.is_behind);
            place.is_answering = true;
        }
    }

    /// The questions that are due.
    pub fn review(&mut self, txn: &mut Txn<'_>) -> Vec<(ShardId, Vec<ObjectKey>)> {
        let (now, mut questions) = (txn.cx.now.instant, Vec::new());
        if self.review_at.is_none_or(|at| now < at) {
            return questions;
        }
        self.follow_map(txn);
        for _ in 0..self.turns.len() {
            if !txn.cx.scheduler.allows(Job::Reviews, now) {
                return questions;
            }
            let shard = self.turns[0];
            self.turns.rotate_left(1);
            let place = self.places.get_mut(&shard).expect("each shard with a turn has a place");
            let receivers = place.next_question(&self.missing, now);
            if !receivers.is_empty() {
                let cost = OBJECT_COST + ROW_COST * ROWS_PER_RECEIVER * receivers.len() as u32;
                txn.cx.scheduler.charge(Job::Reviews, now, cost);
                questions.push((shard, receivers));
            }
        }
        self.review_at = Some(now + REVIEW_GAP);
        questions
    }

    fn follow_map(&mut self, txn: &Txn<'_>) {
        let map = &txn.cx.map;
        if self.map_version.replace(map.version) == Some(map.version) {
            return;
        }
        let mut shards: Vec<_> = map.live_shards().collect();
        shards.sort_by_cached_key(|&shard| map.rtt(txn.site(), map.shard_site(shard)));
        for &shard in &shards {
            let new = || SearchPlace { began_at: txn.cx.now.instant, ..SearchPlace::default() };
            self.places.entry(shard).or_insert_with(new);
        }
        self.turns = shards.into();
    }
}

impl SearchPlace {
    fn next_question(
        &mut self,
        missing: &BTreeMap<u64, ObjectKey>,
        now: Instant,
    ) -> Vec<ObjectKey> {
        if self.asked_at.is_some_and(|at| now - at < PATIENCE) {
            return Vec::new();
        }
        self.is_answering &= self.owed.is_empty();
        let has_rested = now - self.began_at >= REST + REST_PER_RECEIVER * missing.len() as u32;
        if has_rested && !self.is_behind {
            (self.answered, self.began_at) = (0, now);
        }
        let mut rest = missing.range(self.answered + 1..);
        let most = if self.is_answering { RECEIVERS_AT_ONCE } else { 1 };
        let batch: Vec<_> = rest.by_ref().take(most).collect();
        self.is_behind = rest.next().is_some();
        self.owed = batch.iter().map(|&(_, receiver)| receiver.clone()).collect();
        if let Some(&(&last, _)) = batch.last() {
            (self.asked, self.asked_at) = (last, Some(now));
        }
        batch.into_iter().map(|(_, receiver)| receiver.clone()).collect()
    }
}
