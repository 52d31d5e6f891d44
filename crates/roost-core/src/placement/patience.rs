//! How long demand must last before an object follows it. It travels with the object.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Grounds;
use crate::time::Timestamp;

const LEAST: Duration = Duration::from_millis(500);
const MOST: Duration = Duration::from_secs(60);

/// Patience halves for each such span that an object has stayed put.
const HALF_LIFE: Duration = Duration::from_secs(60);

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
}

impl Patience {
    /// After a move that a person asked for.
    pub fn after_order(now: Timestamp) -> Self {
        Self { arrived: now, last_move: LastMove::Ordered, ..Self::default() }
    }

    /// After a move that demand caused.
    pub fn after(grounds: Grounds, now: Timestamp) -> Self {
        let last_move = match grounds.follows {
            true => LastMove::Followed { delay_ms: millis(now.since(grounds.since)) },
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
        self.last_move != LastMove::Ordered || now.since(self.arrived) >= AFTER_ORDER
    }

    pub(super) fn may_settle(self, now: Timestamp) -> bool {
        self.last_move != LastMove::Settled || now.since(self.arrived) >= SETTLED
    }

    /// How long a challenge must last, given when demand first turned elsewhere after the last
    /// move.
    ///
    /// Against demand that swings, staying put serves half of it from nearby. So a move paid only
    /// if its demand stayed for longer than the object took to come. If it did not, the object
    /// waits out a whole such visit, and steady swings cause one bad move at most.
    pub(super) fn wait(self, contested_at: Option<Timestamp>, now: Timestamp) -> Duration {
        let mut wait = Duration::from_millis(self.wait_ms.into());
        let enjoyed = contested_at.unwrap_or(now).since(self.arrived);
        if let LastMove::Followed { delay_ms } = self.last_move {
            let delay = Duration::from_millis(delay_ms.into());
            if enjoyed < delay.mul_f32(1.2) {
                wait = (wait * 2).max((delay + enjoyed).mul_f32(1.5));
            } else if enjoyed > delay * 4 {
                wait /= 2;
            }
        }
        let half_lives = (now.since(self.arrived).as_secs() / HALF_LIFE.as_secs()).min(16);
        (wait / (1 << half_lives)).clamp(LEAST, MOST)
    }
}

fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}
