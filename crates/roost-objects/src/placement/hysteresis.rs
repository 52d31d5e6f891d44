//! How long demand must last before an object follows it. A *visit* is a period of demand from one
//! other place. Each that is too short to repay a move makes the object wait longer next time.

use std::time::Duration;

use roost_types::time::{Timestamp, age};
use serde::{Deserialize, Serialize};

use super::Evidence;

/// Demand that lasts only a second is never worth a move.
const MIN_WAIT: Duration = Duration::from_millis(1200);

/// Against demand that swings, staying put serves half of it from nearby. So a move pays only if
/// the visit lasts twice as long as the object takes to arrive, plus the move's own cost.
const BREAK_EVEN: f32 = 2.4;

/// A visit that would not pay makes the object wait this many times its length.
const WAIT_PER_VISIT: f32 = 1.25;

/// A raised wait is reset once this many times its length has passed with no short visit.
const EXPIRES_AFTER_WAITS: u32 = 32;

/// Lets an object stay where a person put it for a while, yet follow demand within ten seconds.
const AFTER_ORDER: Duration = Duration::from_secs(7);

/// After two moves this close together, an object may follow demand but not settle, until it has
/// stayed put for this long.
const COOLDOWN: Duration = Duration::from_secs(30);

/// An object's last move. It is stored in the header, so its encoding is fixed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hysteresis {
    wait_ms: u32,
    arrived: Timestamp,
    last_move: LastMove,
    /// Moves in a row that were within [`COOLDOWN`] of each other, not counting those to a metro's
    /// centre. Disk format 1 has a percentage here, which at worst causes one needless cooldown.
    streak: u8,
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
    /// It went to the centre of its users' metro.
    Centred {
        delay_ms: u32,
    },
}

impl Hysteresis {
    /// After a move that a person asked for.
    pub fn after_order(now: Timestamp) -> Self {
        Self { arrived: now, last_move: LastMove::Ordered, ..Self::default() }
    }

    /// After a move that demand caused.
    pub fn after(self, evidence: Evidence, now: Timestamp) -> Self {
        let delay_ms = millis(now.since(evidence.since));
        let last_move = match evidence.follows {
            true => LastMove::Followed { delay_ms },
            false if evidence.is_scattered() => LastMove::Settled,
            false => LastMove::Centred { delay_ms },
        };
        let counts = evidence.follows || evidence.is_scattered();
        let streak = self.streak_at(now).saturating_add(counts.into());
        Self { wait_ms: millis(evidence.wait), arrived: now, last_move, streak }
    }

    pub(super) fn may_move(self, now: Timestamp) -> bool {
        self.last_move != LastMove::Ordered || age(self.arrived, now) >= AFTER_ORDER
    }

    pub(super) fn may_settle(self, now: Timestamp) -> bool {
        self.streak_at(now) < 2
    }

    pub(super) fn has_cooled_down(self, now: Timestamp) -> bool {
        self.streak_at(now) == 0
    }

    pub(super) fn has_settled(self) -> bool {
        matches!(self.last_move, LastMove::Settled | LastMove::Centred { .. })
    }

    pub(super) fn has_settled_amid_scatter(self) -> bool {
        self.last_move == LastMove::Settled
    }

    fn streak_at(self, now: Timestamp) -> u8 {
        if age(self.arrived, now) < COOLDOWN { self.streak } else { 0 }
    }

    /// The wait that was in force when the object last moved.
    pub(super) fn wait(self) -> Wait {
        Wait { span: Duration::from_millis(self.wait_ms.into()), set_at: self.arrived }
    }

    /// Once it is known when the demand that the object came for went elsewhere.
    pub(super) fn wait_after_contest(self, contested_at: Timestamp) -> Wait {
        let visit = self.unpaid_visit(contested_at);
        visit.map_or(self.wait(), |visit| self.wait().outlasting(visit, contested_at))
    }

    /// How long the demand that the object last followed has lasted, if that does not yet pay.
    pub(super) fn unpaid_visit(self, now: Timestamp) -> Option<Duration> {
        let LastMove::Followed { delay_ms } = self.last_move else { return None };
        let delay = Duration::from_millis(delay_ms.into());
        Some(delay + now.since(self.arrived)).filter(|&visit| !pays(visit, delay))
    }
}

/// How long a challenge must last. Steady swings cause one bad move at most, since the next visit
/// cannot outlast the wait that the last one set.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Wait {
    span: Duration,
    set_at: Timestamp,
}

impl Wait {
    pub fn at(self, now: Timestamp) -> Duration {
        let has_lapsed = age(self.set_at, now) >= self.span * EXPIRES_AFTER_WAITS;
        if has_lapsed { MIN_WAIT } else { self.span.max(MIN_WAIT) }
    }

    pub fn is_raised(self, now: Timestamp) -> bool {
        self.at(now) > MIN_WAIT
    }

    /// After a visit that the object sat out, and could have been sure of after `sure_after`.
    pub fn after_visit(self, visit: Duration, sure_after: Duration, now: Timestamp) -> Self {
        // A visit that would barely have paid counts as too short, or the object would oscillate.
        if pays(visit, sure_after.max(MIN_WAIT * 3 / 2)) {
            Self::default()
        } else {
            self.outlasting(visit, now)
        }
    }

    fn outlasting(self, visit: Duration, now: Timestamp) -> Self {
        let (span, current) = (visit.mul_f32(WAIT_PER_VISIT), self.at(now));
        // A much shorter visit is no reason to keep up a long wait.
        if span * 2 < current { self } else { Self { span: span.max(current), set_at: now } }
    }
}

fn pays(visit: Duration, delay: Duration) -> bool {
    visit >= delay.mul_f32(BREAK_EVEN)
}

fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}
