//! A driver that keeps packets waiting lends its near links to threads, which have no beat.
//!
//! Sockets, TLS and encoding are about two fifths of such a driver's work. On a thread they cost each
//! message two hand-offs, and the node half a core, so any other driver is quicker without it.
//! One thread cannot carry a hot owner's thirty peers, so each half of the links has its own.
//! journal/lighter-owners.md has the figures.

use std::task::Context;
use std::time::Duration;

use roost_core::io::Input;
use roost_core::time::Instant;

use super::busy_meter::{Busy, BusyMeter, LEAST_BUSY};
use super::near::NearLinks;
use crate::clock;

/// What a packet may wait, on average, for the driver's round to end. The hand-offs take about as long.
/// How busy it is says less, since it fills its spare time with short rounds.
const LONGEST_WAIT: Duration = Duration::from_micros(70);
/// The same before any link is lent. A calm node's waits fall between the two, and lending would cost it
/// a tenth of its processor time for nothing.
const LONGEST_WAIT_ALONE: Duration = LONGEST_WAIT.saturating_mul(2);
/// A driver that is this quick has the time for another half of the links.
const SHORT_WAIT: Duration = Duration::from_micros(35);
/// A longer round counts as this, so that one stall moves no link.
const LONGEST_ROUND: Duration = Duration::from_millis(1);
/// Of a core, for the driver and a thread together. One needs about a quarter less, since it is woken less.
const FITS_IN_ONE: f64 = 1.0;

#[derive(Default)]
pub struct Lender {
    meter: BusyMeter,
    round_began: Instant,
    /// Half the square of each round's seconds, summed since the last review. Divided by the time since
    /// then, it is the mean wait.
    waits: f64,
    reviews: u64,
}

/// The driver's, between two reviews.
#[derive(Clone, Copy)]
struct Strain {
    /// Of a core.
    busy: f64,
    /// With the time that was withheld from it.
    wanted: f64,
    /// It cannot keep up. Short of that, a thread whose host stalls it too would not help.
    is_starved: bool,
    mean_wait: Duration,
}

impl Lender {
    /// Now and then it moves one half of the links.
    pub fn begin_round(
        &mut self,
        cx: &Context<'_>,
        halves: &mut [NearLinks],
        inputs: &mut Vec<Input>,
    ) {
        self.round_began = clock::instant();
        let Some(Busy { span, wanted, ran: busy, is_starved }) =
            self.meter.review(self.round_began, clock::thread_time)
        else {
            return;
        };
        let mean_wait = std::mem::take(&mut self.waits) / span.as_secs_f64();
        let strain =
            Strain { busy, wanted, is_starved, mean_wait: Duration::from_secs_f64(mean_wait) };
        // No test can count on filling a driver, so in their builds the links also move by turns.
        self.reviews += 1;
        let is_drill = cfg!(debug_assertions) && self.reviews % 10 >= 8;
        if is_drill || strain.calls_for_loan(halves.iter().any(NearLinks::are_lent)) {
            halves.iter_mut().any(NearLinks::try_lend);
        } else {
            let fits = |thread| strain.has_room_for(thread);
            halves.iter_mut().any(|half| half.try_take_back(cx, inputs, fits));
        }
    }

    pub fn end_round(&mut self) {
        let now = clock::instant();
        self.meter.count_round(self.round_began, now);
        let took = (now - self.round_began).min(LONGEST_ROUND);
        self.waits += took.as_secs_f64().powi(2) / 2.0;
    }
}

impl Strain {
    fn calls_for_loan(self, has_lent: bool) -> bool {
        let longest = if has_lent { LONGEST_WAIT } else { LONGEST_WAIT_ALONE };
        self.is_starved || self.mean_wait >= longest && self.busy >= LEAST_BUSY
    }

    /// For links that keep their `thread` busy for that share of a core.
    fn has_room_for(self, thread: f64) -> bool {
        !self.is_starved && (self.mean_wait < SHORT_WAIT || self.wanted + thread < FITS_IN_ONE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn strain(busy: f64, micros: u64) -> Strain {
        Strain { busy, wanted: busy, is_starved: false, mean_wait: Duration::from_micros(micros) }
    }

    #[test]
    fn a_calm_driver_keeps_its_links_and_gets_them_back_after_a_rush() {
        assert!(!strain(0.9, 110).calls_for_loan(false));
        // Both fill their spare time with short rounds, and so never seem to fit in one core.
        assert!(strain(0.7, 30).has_room_for(0.4));
    }

    #[test]
    fn a_hot_owner_lends_both_halves_and_leaves_them_lent() {
        assert!(strain(0.95, 200).calls_for_loan(false));
        assert!(strain(0.9, 110).calls_for_loan(true));
        assert!(!strain(0.85, 60).has_room_for(0.6));
    }

    #[test]
    fn a_driver_that_is_slow_for_want_of_a_core_serves_its_own_links() {
        let starved = strain(0.25, 400);
        assert!(!starved.calls_for_loan(false) && !starved.calls_for_loan(true));
        assert!(starved.has_room_for(0.2));
    }

    #[test]
    fn one_that_cannot_keep_up_lends_however_little_it_is_given() {
        let full = Strain { wanted: 1.0, is_starved: true, ..strain(0.3, 30) };
        assert!(full.calls_for_loan(false) && !full.has_room_for(0.2));
        assert!(!Strain { wanted: 0.75, ..strain(0.5, 60) }.has_room_for(0.4));
    }
}
