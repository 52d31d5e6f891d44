//! Keeps a copy of a write from running after its key has been forgotten.
//!
//! A try that its client gave up can wait for any time in a paused proxy, gateway or relay. So each
//! try of a keyed write bears the cluster's time at which it was sent, and runs only within a minute
//! of that. A key is kept a minute longer than is promised, so a try that was sent in time finds it.

use std::time::Duration;

use super::{AttemptId, Delivery};
use crate::ids::NodeId;
use crate::time::{Era, Instant, MAX_STEERING, Now, Timestamp};

/// A body may take 30 s to arrive.
pub const STAMP_LIFE: Duration = Duration::from_secs(45);

/// A stamp that is further ahead would stay good for too long.
const MAX_AHEAD: Duration = Duration::from_secs(10);

/// Right clocks differ by no more.
pub const TIME_TOLERANCE: Duration = Duration::from_millis(250);

/// A node that has not run for longer than this does not know how old its input is.
pub const LONG_PAUSE: Duration = Duration::from_secs(20);

/// What is known of when a client sent a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendTime {
    /// By the client's own word, which is the cluster's time in its [`Era`].
    At(Timestamp),
    /// The client does not say. Its gateway was taking in requests until this moment.
    After(Now),
}

/// Whether a try with this stamp may begin at `time`.
pub fn is_fresh(stamp: Timestamp, time: Timestamp) -> bool {
    let (_, sent) = Era::split(stamp);
    sent <= time + MAX_AHEAD && time <= sent + STAMP_LIFE
}

impl Delivery {
    /// When its gateway sent it, or for a write with no key the first of its open tries. `None` for a
    /// read.
    pub fn stamped_at(&self) -> Option<Timestamp> {
        let AttemptId { stamp, nonce } = self.attempt?;
        let (_, stamped) = Era::split(match self.request.key {
            Some(_) => (nonce != 0).then_some(Timestamp(nonce))?,
            None => stamp,
        });
        Some(stamped)
    }

    /// Whether its gateway stamped it close to `time`. Two nodes that both find it so have times that
    /// are not foreign to each other.
    pub fn is_stamped_near(&self, time: Timestamp) -> Option<bool> {
        let stamped = self.stamped_at()?;
        Some(stamped.since(time).max(time.since(stamped)) <= MAX_STEERING / 2)
    }

    /// Whether a clock other than the owner's shows that the write had been sent by `time`. A client's
    /// may be far behind, so it counts only if it agrees.
    pub fn was_sent_by(&self, time: Timestamp, owner: NodeId) -> bool {
        let stamp = self.attempt.filter(|_| self.request.key.is_some());
        let by_client = stamp.map(|it| Era::split(it.stamp).1);
        // The gateway may have been paused with the owner.
        if by_client.is_some_and(|sent| sent > time + TIME_TOLERANCE) {
            return false;
        }
        match self.reply_to.gateway == owner {
            true => by_client.is_some_and(|sent| time <= sent + TIME_TOLERANCE),
            false => self.stamped_at().is_some_and(|stamped| stamped <= time + TIME_TOLERANCE),
        }
    }
}

/// Whether a long pause lies between two of a node's times. If it stopped the monotonic clock, it
/// shows only in the time of day, and in `suspected_at`, which tells it from an operator's jump.
pub fn is_long_pause(since: Now, now: Now, suspected_at: Option<Instant>) -> bool {
    let may_have_stopped = suspected_at.is_some_and(|at| at + LONG_PAUSE >= since.instant);
    now.instant - since.instant > LONG_PAUSE
        || may_have_stopped && now.wall.since(since.wall) > LONG_PAUSE
}
