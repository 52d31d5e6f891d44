//! How long demand must last before an object follows it. It travels with the object.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Grounds;
use super::tally::FAR;
use crate::time::{Timestamp, age};

const MIN_WAIT: Duration = Duration::from_millis(500);
const MAX_WAIT: Duration = Duration::from_secs(60);

/// Patience halves for each such span that an object has stayed put.
const HALF_LIFE: Duration = Duration::from_secs(60);

/// A move paid if its demand stayed this many times as long as the object took to come. More than
/// once, since moving has a cost of its own.
const PAID: f32 = 1.4;
const PAID_WELL: u32 = 4;

/// Lets an object stay where a person put it for a while, yet follow demand within ten seconds.
const AFTER_ORDER: Duration = Duration::from_secs(7);

/// An object that has settled amid scattered demand does not settle again for this long.
const SETTLED: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Patience {
    wait_ms: u32,
    arrived: Timestamp,
    last_move: LastMove,
    doubt_percent: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum LastMove {
    #[default]
    None,
    Ordered,
    Settled,
    /// Its demand had been served from afar for this long when it ended.
    Followed {
        delay_ms: u32,
    },
    /// It followed demand to a site next door. So little is at stake there that such moves come
    /// late and may not pay, which must not slow the object when its demand goes abroad.
    Hopped {
        delay_ms: u32,
    },
}

impl Patience {
    /// After a move that a person asked for.
    pub fn after_order(now: Timestamp) -> Self {
        Self { arrived: now, last_move: LastMove::Ordered, ..Self::default() }
    }

    /// After a move that demand caused.
    pub fn after(grounds: Grounds, distance: Duration, now: Timestamp) -> Self {
        let delay_ms = millis(now.since(grounds.since));
        let last_move = match grounds.follows {
            true if distance > FAR => LastMove::Followed { delay_ms },
            true => LastMove::Hopped { delay_ms },
            false => LastMove::Settled,
        };
        Self {
            wait_ms: millis(grounds.wait),
            arrived: now,
            last_move,
            doubt_percent: (grounds.doubt * 100.0) as u8,
        }
    }

    pub(super) fn doubt(self) -> f32 {
        f32::from(self.doubt_percent) / 100.0
    }

    pub(super) fn may_move(self, now: Timestamp) -> bool {
        self.last_move != LastMove::Ordered || age(self.arrived, now) >= AFTER_ORDER
    }

    pub(super) fn may_settle(self, now: Timestamp) -> bool {
        self.last_move != LastMove::Settled || age(self.arrived, now) >= SETTLED
    }

    /// Whether a challenge from this far away ends the good of the last move.
    pub(super) fn is_contested_from(self, distance: Duration) -> bool {
        matches!(self.last_move, LastMove::Hopped { .. }) == (distance <= FAR)
    }

    /// How long a challenge must last, given when demand first contested the last move.
    pub(super) fn wait(self, contested_at: Option<Timestamp>, now: Timestamp) -> Duration {
        let mut wait = Duration::from_millis(self.wait_ms.into());
        if let LastMove::Followed { delay_ms } = self.last_move {
            let visit = self.visit(delay_ms, contested_at, now);
            if let Some(outlasting) = visit.wait_if_unpaid() {
                wait = outlasting.max(wait * 2);
            } else if visit.enjoyed > visit.delay * PAID_WELL {
                wait /= 2;
            }
        }
        self.fade(wait, now)
    }

    /// How long a challenge from next door must last besides.
    pub(super) fn wait_to_hop(self, contested_at: Option<Timestamp>, now: Timestamp) -> Duration {
        let LastMove::Hopped { delay_ms } = self.last_move else { return MIN_WAIT };
        self.fade(self.visit(delay_ms, contested_at, now).wait_if_unpaid().unwrap_or(MIN_WAIT), now)
    }

    fn visit(self, delay_ms: u32, contested_at: Option<Timestamp>, now: Timestamp) -> Visit {
        let enjoyed = contested_at.unwrap_or(now).since(self.arrived);
        Visit { delay: Duration::from_millis(delay_ms.into()), enjoyed }
    }

    fn fade(self, wait: Duration, now: Timestamp) -> Duration {
        let half_lives = (age(self.arrived, now).as_secs() / HALF_LIFE.as_secs()).min(16);
        (wait / (1 << half_lives)).clamp(MIN_WAIT, MAX_WAIT)
    }
}

/// The demand that an object last followed: how long it stayed before the object came, and after.
struct Visit {
    delay: Duration,
    enjoyed: Duration,
}

impl Visit {
    /// Against demand that swings, staying put serves half of it from nearby. So a move paid only
    /// if its demand stayed for longer than the object took to come. If it did not, the object
    /// waits out a whole such visit, and steady swings cause one bad move at most.
    fn wait_if_unpaid(&self) -> Option<Duration> {
        let is_unpaid = self.enjoyed < self.delay.mul_f32(PAID);
        is_unpaid.then(|| (self.delay + self.enjoyed).mul_f32(1.5))
    }
}

fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}
