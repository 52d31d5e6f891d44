//! Rations the moves that only even out load, or save a little time, among busy nodes.
//!
//! A node's neighbours are members of its shards, so each of them stores whatever any of them moves.
//! Were such moves free, an overload would cause moves, and the moves would keep up the overload.
//! `journal/an-hour-at-peak.md` has the figures.

use std::time::Duration;

use roost_types::time::Instant;
use roost_types::token_bucket::TokenBucket;

/// Each moment that such a move takes is paid for by this many without one.
const SLOWDOWN: u32 = 200;

/// What a move costs besides its pages.
const LEAST_COST: Duration = Duration::from_micros(250);

/// A move is given up before it owes more than this, which is a few megabytes. A node that is full of
/// larger objects hands over whole shards instead, and that copies nothing.
const MAX_DEBT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Ration {
    budget: TokenBucket,
}

impl Ration {
    /// Whether a move may begin now. If so, it is charged.
    pub fn admits(&mut self, now: Instant) -> bool {
        self.admit_if(now, self.budget.is_full(now))
    }

    /// The same while it owes so little that such a move could still end.
    pub fn admits_on_credit(&mut self, now: Instant) -> bool {
        self.admit_if(now, self.budget.debt(now) < MAX_DEBT / 2)
    }

    fn admit_if(&mut self, now: Instant, may_begin: bool) -> bool {
        if may_begin {
            self.charge(now, LEAST_COST);
        }
        may_begin
    }

    pub fn charge(&mut self, now: Instant, cost: Duration) {
        self.budget.charge(now, cost * SLOWDOWN);
    }

    pub fn is_overdrawn(&self, now: Instant) -> bool {
        self.budget.debt(now) > MAX_DEBT
    }
}
