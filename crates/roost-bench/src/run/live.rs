//! What a generator knows while it runs, before any analysis.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

use crossbeam_utils::CachePadded;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::job::Sample;

#[derive(Default)]
pub struct Live {
    /// By session, so that threads seldom write to the same cache line.
    answered: [CachePadded<AtomicU64>; 32],
    slowest_micros: CachePadded<AtomicU64>,
    troubles: Mutex<Troubles>,
    interrupted: watch::Sender<bool>,
    load_ended: watch::Sender<bool>,
}

/// What went wrong short of a wrong answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Troubles {
    /// By error code, after every retry.
    pub counts: BTreeMap<String, u64>,
    /// Requests that the generator had no room to send.
    pub unsent: u64,
    /// The first error that no fault or overload can excuse.
    pub unexpected: Option<String>,
}

impl Troubles {
    pub fn merge(&mut self, other: Self) {
        for (code, count) in other.counts {
            *self.counts.entry(code).or_default() += count;
        }
        self.unsent += other.unsent;
        self.unexpected = self.unexpected.take().or(other.unexpected);
    }
}

impl Live {
    pub fn count(&self, sample: &Sample) {
        let stripe = sample.operation.session.unwrap_or(0) as usize % self.answered.len();
        self.answered[stripe].fetch_add(sample.version().is_some().into(), Relaxed);
        let taken = sample.operation.ended.saturating_sub(sample.due);
        if taken > self.slowest_micros.load(Relaxed) {
            self.slowest_micros.fetch_max(taken, Relaxed);
        }
    }

    /// The answers since the last call, and the longest wait among them in milliseconds.
    pub fn take_progress(&self) -> (u64, f64) {
        let answered = self.answered.iter().map(|it| it.swap(0, Relaxed)).sum();
        (answered, self.slowest_micros.swap(0, Relaxed) as f64 / 1e3)
    }

    pub fn note_trouble(&self, code: &str, unexpected: Option<String>) {
        let counts = BTreeMap::from([(code.to_owned(), 1)]);
        self.troubles().merge(Troubles { counts, unsent: 0, unexpected });
    }

    pub fn note_unsent(&self) {
        self.troubles().unsent += 1;
    }

    pub fn troubles(&self) -> MutexGuard<'_, Troubles> {
        self.troubles.lock().expect("nothing panics under this lock")
    }

    pub fn note_load_ended(&self) {
        self.load_ended.send_replace(true);
    }

    /// Waits until each request of this generator's load has its outcome.
    pub async fn load_ended(&self) {
        let _ = self.load_ended.subscribe().wait_for(|ended| *ended).await;
    }

    /// Ends the load and the scripts early.
    pub fn interrupt(&self) {
        self.interrupted.send_replace(true);
    }

    pub async fn interrupted(&self) {
        let _ = self.interrupted.subscribe().wait_for(|interrupted| *interrupted).await;
    }
}
