//! Applies a write once, however often a gateway tried it.
//!
//! The shard keeps each answer under its attempt id for a few seconds. What it forgets raises its
//! horizon, and a stamp at or below the horizon is never run. So no clock can cause a second run.
//! A horizon that wrong clocks have put in the future gives way to a new [`Era`].
//! A whole entry's attempts share one row, which keeps the cost of a hot object's writes down.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use roost_raft::Leader;
use roost_storage::Patch;
use roost_types::background::{Job, ROW_COST, Scheduler};
use roost_types::codec;
use roost_types::ids::ObjectKey;
use roost_types::request::{Answer, AttemptId, Problem, STAMP_LIFE, Verdict, is_fresh};
use roost_types::time::{Era, Instant, Now, Timestamp};

use crate::messages::Attempt;
use crate::object::Object;
use crate::rows::{ATTEMPTS, PatchExt, PromiseId, RowsExt, decode, number, row};
use crate::txn::Txn;

/// A gateway's five seconds, and some for its clock to be behind.
const RETENTION: Duration = Duration::from_secs(7);

/// A stamp further ahead would, once forgotten, put the horizon ahead of honest gateways.
const MAX_AHEAD: Duration = Duration::from_secs(5);

/// A stamp further ahead than any that is accepted came in while the cluster's time was wrong.
const NEVER_AHEAD: Duration = Duration::from_secs(15);

/// Beyond this many encoded bytes in a shard, the oldest attempts are forgotten early.
const MAX_BYTES: usize = 32 << 20;

const SWEPT_EVERY: Duration = Duration::from_secs(1);

const FIRST_ID: AttemptId = AttemptId { stamp: Timestamp(0), nonce: 0 };

/// A new leader reads about this much in a step. A row has one attempt or thousands.
const PAGE_BYTES: usize = 256 << 10;
const SCANS_PER_PAGE: usize = 16;
const ROWS_PER_SCAN: usize = 16;

const HORIZON_ROW: Bytes = Bytes::new();

struct AttemptBatch {
    number: u64,
    newest: Timestamp,
    encoded: Bytes,
}

impl AttemptBatch {
    fn is_ahead(&self, wall: Timestamp) -> bool {
        Era::split(self.newest).1 > wall + NEVER_AHEAD
    }
}

#[derive(Default)]
pub struct Attempts {
    /// By object, so that an object's attempts can leave with it.
    answers: BTreeMap<(u64, AttemptId), Answer>,
    /// No attempt stamped later than this has been forgotten, here or where an object came from.
    horizon: Timestamp,
    horizon_unsaved: bool,
    /// Of the open entry.
    open: Vec<Attempt>,

    sealed: VecDeque<AttemptBatch>,
    sealed_bytes: usize,

    /// The objects whose answers go as they expire. Others' stay until the shard's next attempt.
    swept: BTreeSet<u64>,
    sweep_at: Option<Instant>,

    /// The last row that has been read, while more may follow.
    unread_after: Option<Bytes>,
}

impl Attempts {
    pub fn load(log: &Leader<'_>) -> Self {
        let horizon = log.space(&ATTEMPTS).read(&HORIZON_ROW).unwrap_or_default();
        let mut attempts = Self { horizon, unread_after: Some(HORIZON_ROW), ..Self::default() };
        attempts.read_page(log);
        attempts
    }

    /// Whether it has all that earlier leaders left. Until then the shard starts no work.
    pub fn is_read(&self) -> bool {
        self.unread_after.is_none()
    }

    /// One step over all of a busy shard's attempts could outlast the leases of its thread.
    pub fn go_on_reading(&mut self, txn: &mut Txn<'_>) {
        if !self.is_read() {
            self.read_page(txn.log());
            txn.set_taking_over(!self.is_read());
        }
    }

    /// For the rare work that begins all the same.
    pub fn finish_reading(&mut self, txn: &mut Txn<'_>) {
        while !self.is_read() {
            self.go_on_reading(txn);
        }
    }

    fn read_page(&mut self, log: &Leader<'_>) {
        let (rows, mut bytes) = (log.space(&ATTEMPTS), 0);
        for _ in 0..SCANS_PER_PAGE {
            let Some(after) = self.unread_after.take_if(|_| bytes < PAGE_BYTES) else { return };
            let scanned = rows.under(b"", Some(&after), ROWS_PER_SCAN);
            self.unread_after = scanned.get(ROWS_PER_SCAN - 1).map(|(key, _)| key.clone());
            for (key, encoded) in scanned {
                let batch: Vec<Attempt> = decode(&encoded);
                bytes += encoded.len();
                self.push_batch(number(&key), &batch, encoded);
                self.answers.extend(batch.into_iter().map(|it| ((it.object, it.id), it.answer)));
            }
        }
    }

    /// The earlier answer, `None` if the attempt is surely new, or a verdict if there is no
    /// telling.
    pub fn recall(
        &self,
        object: &ObjectKey,
        id: AttemptId,
        wall: Timestamp,
    ) -> Result<Option<Answer>, Verdict> {
        if !self.is_read() {
            return Err(Verdict::Declined(Problem::Unavailable));
        }
        // A placeholder may be left from an earlier stay, and its answer forgotten elsewhere.
        let holds = |it: &&Answer| {
            id.stamp > self.horizon
                || PromiseId::of_placeholder(&it.result).is_none() && !it.is_unfinished()
        };
        if let Some(answer) = self.answers.get(&(object.stable_hash(), id)).filter(holds) {
            return Ok(Some(answer.clone()));
        }
        let ((era, horizon), (_, stamped)) = (Era::split(self.horizon), Era::split(id.stamp));
        let time = wall.max(horizon + Duration::from_secs(1));
        // One that is too old would be forgotten at once, and a second try could not be answered.
        if id.stamp <= self.horizon || stamped > time + MAX_AHEAD || stamped + RETENTION < wall {
            return Err(Verdict::BadStamp { shard_time: era.stamp(time) });
        }
        Ok(None)
    }

    /// Refuses a try of a keyed write that is so old that its key may have come and gone.
    pub fn check_age(&self, stamp: Timestamp, wall: Timestamp) -> Result<(), Verdict> {
        // The horizon still refuses it if the time has gone back.
        if is_fresh(stamp, wall) && stamp + STAMP_LIFE > self.horizon {
            return Ok(());
        }
        Err(Verdict::BadStamp { shard_time: Era::split(self.horizon).0.stamp(wall) })
    }

    /// Puts every try that relied on keys which expire now behind the horizon.
    pub fn on_keys_expired(&mut self, txn: &Txn<'_>) {
        let era = txn.cx.clock.era().max(Era::split(self.horizon).0);
        let refused_anyway = txn.cx.now.wall.0.saturating_sub(RETENTION.as_millis() as u64 + 1);
        self.raise_horizon(era.stamp(Timestamp(refused_anyway)));
    }

    pub fn remember(&mut self, txn: &mut Txn<'_>, attempt: Attempt) {
        self.finish_reading(txn);
        self.answers.insert((attempt.object, attempt.id), attempt.answer.clone());
        txn.state.unsealed_bytes += attempt.bytes();
        self.open.push(attempt);
    }

    pub fn horizon(&self) -> Timestamp {
        self.horizon
    }

    /// For an object that comes from a shard which has forgotten attempts up to `horizon`.
    pub fn raise_horizon(&mut self, horizon: Timestamp) {
        self.horizon_unsaved |= horizon > self.horizon;
        self.horizon = self.horizon.max(horizon);
    }

    /// Begins a new era if the horizon is in the future, where it would refuse every true stamp.
    fn leave_the_future(&mut self, wall: Timestamp) {
        let (era, horizon) = Era::split(self.horizon);
        if let Some(next) = era.next().filter(|_| horizon > wall + MAX_AHEAD) {
            self.raise_horizon(next.stamp(Timestamp(0)));
        }
    }

    /// The object's attempts, oldest first, from after `after`.
    pub fn of(
        &self,
        object: &ObjectKey,
        after: Option<AttemptId>,
    ) -> impl Iterator<Item = Attempt> {
        assert!(self.is_read(), "an object would leave without its attempts");
        let object = object.stable_hash();
        let first = after.unwrap_or(FIRST_ID);
        let answers = self.answers.range((object, first)..);
        let answers = answers.take_while(move |((hash, _), _)| *hash == object);
        let attempts =
            answers.map(move |(&(_, id), answer)| Attempt { object, id, answer: answer.clone() });
        attempts.filter(move |attempt| Some(attempt.id) != after)
    }

    /// A confined object has left or been deleted, and its answers keep repairs within its sites.
    pub fn forget_in_time(&mut self, now: Instant, object: &ObjectKey) {
        self.swept.insert(object.stable_hash());
        self.sweep_at.get_or_insert(now + SWEPT_EVERY);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.sweep_at
    }

    /// Says whether a sweep is due, and plans the next.
    fn begin_sweep(&mut self, now: Instant) -> bool {
        if self.sweep_at.is_none_or(|at| now < at) {
            return false;
        }
        self.swept.retain(|&object| {
            let mut later = self.answers.range((object, FIRST_ID)..);
            later.next().is_some_and(|((hash, _), _)| *hash == object)
        });
        self.sweep_at = (!self.swept.is_empty()).then(|| now + SWEPT_EVERY);
        self.sweep_at.is_some()
    }

    /// Adds what has changed to the open entry, so that an attempt commits together with its write.
    pub fn seal(&mut self, txn: &mut Txn<'_>) {
        if self.horizon_unsaved {
            self.finish_reading(txn);
        }
        if !self.is_read() {
            return;
        }
        let now = txn.cx.now;
        let wall = now.wall;
        self.leave_the_future(wall);
        let ends_ahead = self.sealed.back().is_some_and(|batch| batch.is_ahead(wall));
        let sweeps = self.begin_sweep(now.instant);
        if self.open.is_empty() && !self.horizon_unsaved && !ends_ahead && !sweeps {
            return;
        }
        let mut patch = Patch::default();
        if !self.open.is_empty() {
            let open = std::mem::take(&mut self.open);
            txn.state.unsealed_bytes = 0;
            let number = self.sealed.back().map_or(0, |batch| batch.number + 1);
            let encoded = codec::encode(&open);
            patch.rows.insert(row(&[&number.to_be_bytes()]), Some(encoded.clone()));
            self.push_batch(number, &open, encoded);
        }
        while let Some(number) = self.forget_oldest(now, &mut txn.cx.scheduler) {
            patch = patch.remove(row(&[&number.to_be_bytes()]));
        }
        self.leave_the_future(wall);
        if std::mem::take(&mut self.horizon_unsaved) {
            patch = patch.with(HORIZON_ROW, &self.horizon);
        }
        if !patch.rows.is_empty() {
            txn.write(&ATTEMPTS, patch);
        }
    }

    fn push_batch(&mut self, number: u64, batch: &[Attempt], encoded: Bytes) {
        let newest = batch.iter().map(|attempt| attempt.id.stamp).max().unwrap_or_default();
        self.sealed_bytes += encoded.len();
        self.sealed.push_back(AttemptBatch { number, newest, encoded });
    }

    /// A batch that has only expired waits for the budget, since a whole burst may expire at once.
    fn forget_oldest(&mut self, now: Now, scheduler: &mut Scheduler) -> Option<u64> {
        let (wall, has_budget) = (now.wall, scheduler.allows(Job::Eviction, now.instant));
        let crowded = self.sealed_bytes > MAX_BYTES;
        let ends_ahead = self.sealed.back()?.is_ahead(wall);
        let is_spent = |batch: &mut AttemptBatch| {
            has_budget && Era::split(batch.newest).1 + RETENTION < wall || batch.is_ahead(wall)
        };
        let batch = self.sealed.pop_front_if(|batch| crowded || ends_ahead || is_spent(batch))?;
        self.sealed_bytes -= batch.encoded.len();
        self.raise_horizon(batch.newest);
        for attempt in decode::<Vec<Attempt>>(&batch.encoded) {
            scheduler.charge(Job::Eviction, now.instant, ROW_COST);
            self.answers.remove(&(attempt.object, attempt.id));
        }
        Some(batch.number)
    }

    /// Peers pass the era on, so most gateways stamp with it before any shard has to refuse them.
    pub fn announce_era(&self, txn: &mut Txn<'_>) {
        txn.cx.clock.learn_era(Era::split(self.horizon).0);
    }

    pub fn record(&mut self, txn: &mut Txn<'_>, object: &Object, id: AttemptId, answer: &Answer) {
        let attempt = Attempt { object: object.key.stable_hash(), id, answer: answer.clone() };
        if let Some(changes) = txn.state.capture(&object.space) {
            changes.note_attempt(attempt.clone());
        }
        self.remember(txn, attempt);
    }

    pub fn validate(&self) {
        assert!(self.sealed.iter().is_sorted_by(|a, b| a.number + 1 == b.number));
        assert_eq!(self.sealed_bytes, self.sealed.iter().map(|it| it.encoded.len()).sum::<usize>());
    }
}
