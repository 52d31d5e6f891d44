//! The cluster's time, with which each try of a write is stamped. The cluster refuses a try whose
//! stamp is old, so a copy that was held up on its way cannot apply after its key is forgotten.
//!
//! It is heard from a node, and runs on by the monotonic clock. If that goes wrong, a try is refused
//! with the right time. A stamp is never below a time that was heard, so a backup has the client's
//! writes in their order, whichever gateways they took.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::Deserialize;

use crate::moment::Moment;

/// A wall clock that has gained this much suggests that the machine was suspended.
const SUSPENSION: Duration = Duration::from_secs(30);
/// A time that is further behind is a wrong node's, or has been long on its way.
const MAX_BEHIND_MS: u64 = 1_000;
/// If a time that is further ahead is right, the next stamp is refused with it.
const MAX_AHEAD_MS: u64 = 45_000;

#[derive(Default)]
pub(crate) struct ClusterTime(Mutex<Option<Heard>>);

/// The part of a problem that gives the time by which a stamp was refused.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Correction {
    time: u64,
}

#[derive(Clone, Copy)]
struct Heard {
    millis: u64,
    at: Moment,
    /// Since the last correction.
    highest: u64,
}

impl ClusterTime {
    pub fn now(&self) -> Option<u64> {
        let (mut heard, now) = (self.heard(), Moment::now());
        heard.take_if(|it| now.slept_since(it.at) > SUSPENSION);
        heard.as_ref().map(|it| it.time_at(now))
    }

    /// Zero asks for the time.
    pub fn stamp(&self) -> u64 {
        self.now().unwrap_or(0)
    }

    /// Zero is from a node that has none.
    pub fn hear(&self, millis: u64) {
        if millis == 0 {
            return;
        }
        let (mut heard, new) = (self.heard(), Heard::just_now(millis));
        let old = heard.get_or_insert(new);
        let now = old.time_at(new.at);
        if (now.saturating_sub(MAX_BEHIND_MS)..now.saturating_add(MAX_AHEAD_MS)).contains(&millis) {
            *old = Heard { highest: old.highest.max(millis), ..new };
        }
    }

    pub fn correct(&self, Correction { time }: Correction) {
        *self.heard() = Some(Heard::just_now(time));
    }

    fn heard(&self) -> MutexGuard<'_, Option<Heard>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Heard {
    fn just_now(millis: u64) -> Self {
        Self { millis, at: Moment::now(), highest: millis }
    }

    fn time_at(&self, now: Moment) -> u64 {
        let elapsed = now.instant - self.at.instant;
        self.millis.saturating_add(elapsed.as_millis() as u64).max(self.highest)
    }
}
