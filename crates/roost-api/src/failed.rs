//! The words and rules for work that has failed, which a cluster and a test's
//! `World` share.
//!
//! Only the code that was meant to judge a piece of work may end it. If a build lacks that code, or
//! the code crashes, the work is kept and tried again, and nobody who waits for it hears anything.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::shorten;
use crate::runtime::{Failure, Timestamp};

const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const MAX_BACKOFF: Duration = Duration::from_secs(600);
const MAX_ERROR_BYTES: usize = 1024;

const MIGRATION_FAILED: &str = "the migration failed: ";

/// In the error of all work that a block has stopped.
pub const IS_BLOCKED: &str = "is blocked";

/// When work is due that only an operator starts again.
pub const NEVER: Timestamp = Timestamp(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Message,
    Timer,
    Callback,
    Effect,
}

/// Why the last try failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The build lacks the class, the method or the effect, or cannot read the arguments.
    Unsupported,
    /// The handler panicked, or passed a limit.
    Crashed,
    /// The handler of a timer, a callback, an effect or a message with no callback returned an error.
    Errored,
    /// An effect has used up its attempts, and has no callback to tell. Or a callback has returned an
    /// error on an object that has no data.
    Exhausted,
    /// Its object is past a deadline, which waits for unfinished work. This is the deadline, or a
    /// message that came after it. From wire version 8 on.
    Closing,
}

impl Cause {
    pub const ALL: [Self; 5] =
        [Self::Unsupported, Self::Crashed, Self::Errored, Self::Exhausted, Self::Closing];

    pub fn of(failure: &Failure) -> Self {
        match failure {
            Failure::NoSuchMethod | Failure::BadArguments(_) | Failure::Forbidden(_) => {
                Self::Unsupported
            }
            Failure::Panicked(_) | Failure::TooLarge(_) => Self::Crashed,
            Failure::Refused { .. } => Self::Errored,
        }
    }

    /// Whether a deploy is the likely cure, so that a new owner tries the work at once.
    pub fn blames_the_build(self) -> bool {
        matches!(self, Self::Unsupported | Self::Crashed)
    }
}

/// The failed tries of one piece of work. A cluster stores it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    /// The first failure.
    pub since: Timestamp,
    pub tries: u32,
    /// The tries whose handler returned an error. Only they use up an effect's attempts.
    pub errors: u32,
    /// Of the last try.
    pub cause: Cause,
    pub error: String,
}

impl History {
    pub fn after(earlier: Option<Self>, failure: &Failure, now: Timestamp) -> Self {
        let (since, tries, errors) =
            earlier.map_or((now, 0, 0), |it| (it.since, it.tries, it.errors));
        let (cause, error) = (Cause::of(failure), kept_error(failure.to_string()));
        let errors = errors.saturating_add(u32::from(cause == Cause::Errored));
        Self { since, tries: tries.saturating_add(1), errors, cause, error }
    }

    /// When to try again, unless that is for an operator to say. This may find the work exhausted.
    pub fn next_try(&mut self, kind: Kind, has_data: bool, now: Timestamp) -> Timestamp {
        match (kind, self.cause) {
            (Kind::Message, Cause::Errored) | (_, Cause::Exhausted) => NEVER,
            // It may have refused because its object was deleted, and must not then act on the next of that id.
            (Kind::Callback, Cause::Errored) if !has_data => {
                self.cause = Cause::Exhausted;
                NEVER
            }
            // The tries under a bad build must not slow the work down once that is fixed.
            (_, Cause::Errored) => now + backoff(self.errors),
            _ => now + backoff(self.tries),
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.cause == Cause::Crashed && self.error.contains(IS_BLOCKED)
    }

    /// Whether its last try got no further than a build that cannot run it, or a migration that failed.
    pub fn awaits_build(&self) -> bool {
        self.cause == Cause::Unsupported
            || self.cause == Cause::Crashed && self.error.starts_with(MIGRATION_FAILED)
    }

    /// Such a message is kept only so that an operator can see it and retry it. It holds up no other
    /// and no deadline.
    pub fn is_of_refused_send(&self, kind: Kind) -> bool {
        (kind, self.cause) == (Kind::Message, Cause::Errored)
    }
}

/// What becomes of a turn whose object's migration has failed. Even a limit is no fault of its caller's.
pub fn of_migration(why: &Failure) -> Failure {
    Failure::Panicked(format!("{MIGRATION_FAILED}{why}")).within_limits()
}

pub fn is_of_migration(failure: &Failure) -> bool {
    matches!(failure, Failure::Panicked(why) if why.starts_with(MIGRATION_FAILED))
}

/// As much of an error as is kept for an operator to see.
pub fn kept_error(error: String) -> String {
    shorten(error, MAX_ERROR_BYTES)
}

/// How long to wait after the given number of failures in a row.
pub fn backoff(failures: u32) -> Duration {
    (FIRST_BACKOFF * (1 << failures.saturating_sub(1).min(16))).min(MAX_BACKOFF)
}

/// What the callback of a discarded message or effect hears.
pub fn discarded(kind: Kind) -> Failure {
    let detail = "an operator discarded it";
    match kind {
        Kind::Effect => Failure::effect_failed(detail),
        _ => Failure::refused("discarded", detail),
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
