//! The cluster's time, with which each try of a write is stamped. The cluster refuses a try whose
//! stamp is old, so a copy that was held up on its way cannot apply after its key is forgotten.
//!
//! It is heard from a node, and runs on by the monotonic clock. If that goes wrong, a try is refused
//! with the right time.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use serde::Deserialize;

use crate::moment::Moment;

/// A wall clock that has gained this much suggests that the machine was suspended.
const SUSPENSION: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct ClusterTime(Mutex<Option<Heard>>);

/// The part of a problem that gives the time by which a stamp was refused.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Correction {
    time: u64,
}

struct Heard {
    millis: u64,
    at: Moment,
}

impl ClusterTime {
    pub fn now(&self) -> Option<u64> {
        let (mut heard, now) = (self.heard(), Moment::now());
        heard.take_if(|it| now.slept_since(it.at) > SUSPENSION);
        heard
            .as_ref()
            .map(|it| it.millis.saturating_add((now.instant - it.at.instant).as_millis() as u64))
    }

    /// Zero asks for the time.
    pub fn stamp(&self) -> u64 {
        self.now().unwrap_or(0)
    }

    /// Takes the time of any answer, for want of a better. Zero is from a node that has none.
    pub fn hear(&self, millis: u64) {
        if millis > 0 {
            self.heard().get_or_insert_with(|| Heard::just_now(millis));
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
        Self { millis, at: Moment::now() }
    }
}
