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

/// A program may be refused as a matter of course, so such sends must not pile up. One is kept for
/// this long, and only by an object that has less failed work than [`MAX_REFUSED_SENDS`].
const REFUSED_SEND_LIFETIME: Duration = Duration::from_hours(7 * 24);
pub const MAX_REFUSED_SENDS: usize = 100;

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
    /// error on an object that is [`Contents::Empty`].
    Exhausted,
}

impl Cause {
    pub const ALL: [Self; 4] = [Self::Unsupported, Self::Crashed, Self::Errored, Self::Exhausted];

    pub fn of(failure: &Failure) -> Self {
        match failure {
            Failure::NoSuchMethod | Failure::BadArguments(_) | Failure::Forbidden(_) => {
                Self::Unsupported
            }
            Failure::Panicked(_) | Failure::TooLarge(_) => Self::Crashed,
            Failure::Refused { .. } => Self::Errored,
        }
    }

    /// Whether the work keeps its object from expiring. Exhausted work outlasts that.
    pub fn defers_expiry(self) -> bool {
        self != Self::Exhausted
    }

    /// Whether a deploy is the likely cure, so that a new owner tries the work at once.
    pub fn blames_the_build(self) -> bool {
        matches!(self, Self::Unsupported | Self::Crashed)
    }
}

/// What the object of a piece of work stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    Data,
    /// Nothing, though it may be in use, as one that only passes work on is.
    Empty,
    /// Its data was deleted, and no call has started anything on it since. So a refusal most likely
    /// means that, and to keep the work would keep a part of what was deleted.
    Deleted,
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

    /// When to try again, or `None` if the last failure was the last try.
    /// This may find the work exhausted.
    pub fn next_try(
        &mut self,
        kind: Kind,
        contents: Contents,
        now: Timestamp,
    ) -> Option<Timestamp> {
        match (kind, self.cause) {
            (Kind::Message, Cause::Errored) | (_, Cause::Exhausted) => None,
            (Kind::Callback, Cause::Errored) if contents == Contents::Deleted => None,
            // It may have refused because its object was deleted long ago, and must not then act on the next of that id.
            (Kind::Callback, Cause::Errored) if contents == Contents::Empty => {
                self.cause = Cause::Exhausted;
                Some(NEVER)
            }
            // The tries under a bad build must not slow the work down once that is fixed.
            (_, Cause::Errored) => Some(now + backoff(self.errors)),
            _ => Some(now + backoff(self.tries)),
        }
    }

    /// Such a message is kept only so that an operator can see it and retry it. It holds up no other
    /// and no expiry, and when it comes due it is dropped.
    pub fn is_of_refused_send(&self, kind: Kind) -> bool {
        (kind, self.cause) == (Kind::Message, Cause::Errored)
    }
}

/// Until when to keep a refused message that has no callback. `others` counts its receiver's other
/// failed work.
pub fn keep_refused_send(contents: Contents, others: usize, now: Timestamp) -> Option<Timestamp> {
    (contents != Contents::Deleted && others < MAX_REFUSED_SENDS)
        .then(|| now + REFUSED_SEND_LIFETIME)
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
