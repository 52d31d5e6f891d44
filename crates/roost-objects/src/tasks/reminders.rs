//! Reminds shards of the answers that they owe for missing receivers, since the search asks only once.
//!
//! The shards take turns, and one step names a few hundred receivers however many are missing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use roost_types::ids::ShardId;
use roost_types::time::Instant;

/// A reminder names so many receivers, or just one while its shard is silent.
const RECEIVERS_PER_REMINDER: usize = 8192;
const REMINDER_INTERVAL: Duration = Duration::from_millis(500);

const RECEIVERS_PER_TURN: usize = 64;
const RECEIVERS_PER_STEP: usize = 256;
const STEP_GAP: Duration = Duration::from_millis(8);

/// Receivers go by their numbers in the search.
#[derive(Default)]
pub struct MailReminders {
    /// No set is empty.
    owed: BTreeMap<ShardId, BTreeSet<u64>>,
    /// The shards that have answered nothing since the last reminders began.
    silent: BTreeSet<ShardId>,
    begin_at: Option<Instant>,
    /// In the order of their turns, and at most one for each shard.
    under_way: VecDeque<MailReminder>,
    step_at: Instant,
}

struct MailReminder {
    shard: ShardId,
    /// The least number that it has yet to name.
    next: u64,
    left: usize,
}

impl MailReminders {
    pub fn add(&mut self, shard: ShardId, receiver: u64, now: Instant) {
        self.owed.entry(shard).or_default().insert(receiver);
        self.begin_at.get_or_insert(now);
    }

    pub fn remove(&mut self, shard: ShardId, receiver: u64) {
        if self.owed.get_mut(&shard).is_some_and(|it| it.remove(&receiver) && it.is_empty()) {
            self.owed.remove(&shard);
        }
    }

    /// How many answers are owed.
    pub fn len(&self) -> usize {
        self.owed.values().map(BTreeSet::len).sum()
    }

    pub fn on_answer(&mut self, shard: ShardId) {
        self.silent.remove(&shard);
    }

    pub fn is_silent(&self, shard: ShardId) -> bool {
        self.silent.contains(&shard)
    }

    pub fn wake_at(&self) -> Option<Instant> {
        if self.under_way.is_empty() { self.begin_at } else { Some(self.step_at) }
    }

    /// Whom to ask for which receiver now.
    pub fn step(&mut self, now: Instant) -> Vec<(ShardId, u64)> {
        let mut questions = Vec::new();
        if self.wake_at().is_none_or(|at| now < at) {
            return questions;
        }
        if self.begin_at.is_some_and(|at| at <= now) {
            self.begin(now);
        }
        while questions.len() < RECEIVERS_PER_STEP
            && let Some(MailReminder { shard, next, left }) = self.under_way.pop_front()
        {
            let mut rest = self.owed.get(&shard).into_iter().flat_map(|it| it.range(next..));
            let count = left.min(RECEIVERS_PER_TURN);
            questions.extend(rest.by_ref().take(count).map(|&receiver| (shard, receiver)));
            if let Some(&next) = rest.next().filter(|_| left > count) {
                self.under_way.push_back(MailReminder { shard, next, left: left - count });
            }
        }
        self.step_at = now + STEP_GAP;
        questions
    }

    fn begin(&mut self, now: Instant) {
        self.under_way.retain(|it| !self.silent.contains(&it.shard));
        let going_on: BTreeSet<_> = self.under_way.iter().map(|it| it.shard).collect();
        for &shard in self.owed.keys().filter(|it| !going_on.contains(it)) {
            let left = if self.silent.contains(&shard) { 1 } else { RECEIVERS_PER_REMINDER };
            self.under_way.push_back(MailReminder { shard, next: 0, left });
        }
        self.silent = self.owed.keys().copied().collect();
        self.begin_at = (!self.owed.is_empty()).then(|| now + REMINDER_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reminders_go_in_small_steps_and_name_one_receiver_to_a_silent_shard() {
        let (mut reminders, start) = (MailReminders::default(), Instant(1 << 40));
        (0..100_000).for_each(|it| reminders.add(ShardId(it % 10), it.into(), start));
        let mut unanswered_in_last_second = 0;
        while let Some(now) = reminders.wake_at().filter(|&at| (at - start).as_secs() < 3) {
            let questions = reminders.step(now);
            assert!(questions.len() < 500, "one step named {}", questions.len());
            for (shard, receiver) in questions {
                if shard == ShardId(9) {
                    reminders.on_answer(shard);
                    reminders.remove(shard, receiver);
                } else if (now - start).as_secs() == 2 {
                    unanswered_in_last_second += 1;
                }
            }
        }
        assert_eq!((reminders.len(), unanswered_in_last_second), (90_000, 2 * 9));
    }
}
