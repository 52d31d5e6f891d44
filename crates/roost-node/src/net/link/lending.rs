//! A driver that keeps packets waiting lends its near links to a thread, which has no beat.
//!
//! Sockets, TLS and encoding are about two fifths of such a driver's work. On a thread they cost each
//! message two hand-offs, and the node half a core, so any other driver is quicker without it.
//! journal/far-links.md and journal/urgent-packets.md have the figures.

use std::task::Context;
use std::time::Duration;

use roost_core::io::Input;
use roost_core::time::Instant;

use super::busy_meter::BusyMeter;
use super::near::NearLinks;
use crate::clock;

/// Of a core. A driver that has used less is slow for want of a core, which another thread would not mend.
const LEAST_BUSY: f64 = 0.6;
/// A longer round counts as this, so that one stall moves no link.
const LONGEST_ROUND: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Lender {
    meter: BusyMeter,
    round_began: Instant,
    /// Half the square of each round's seconds, summed since the last review. Divided by the time since
    /// then, it is the mean wait.
    waits: f64,
    reviews: u64,
}

impl Lender {
    /// Now and then it moves one set of links.
    pub fn begin_round(&mut self, cx: &Context<'_>, near: &mut [NearLinks], inputs: &mut Vec<Input>) {
        self.round_began = clock::instant();
        let Some((driver, span)) = self.meter.review(self.round_began) else { return };
        let wait = std::mem::take(&mut self.waits) / span.as_secs_f64();
        let limit = match near.iter().any(NearLinks::are_lent) {
            false => roost_core::trial_micros!("LENDWAIT", 70),
            true => roost_core::trial_micros!("LENDMORE", 70),
        };
        let is_slow = wait >= limit.as_secs_f64() && driver >= LEAST_BUSY;
        let is_quick = wait < roost_core::trial_micros!("BACKWAIT", 0).as_secs_f64();
        // No test can count on filling a driver, so in their builds the links also move by turns.
        self.reviews += 1;
        let is_drill = cfg!(debug_assertions) && self.reviews.is_multiple_of(8);
        if is_slow || is_drill {
            near.iter_mut().any(NearLinks::try_lend);
        } else {
            near.iter_mut().any(|it| it.try_take_back(cx, inputs, |thread| is_quick || driver + thread < 1.0));
        }
    }

    pub fn end_round(&mut self) {
        let took = (clock::instant() - self.round_began).min(LONGEST_ROUND);
        self.waits += took.as_secs_f64().powi(2) / 2.0;
    }
}
