//! How busy a thread is, by the time that it wanted as well as by what it was given.

use std::time::Duration;

use roost_core::time::Instant;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
/// Of a core. A thread that has used less and is slow all the same is so for want of a core.
pub const LEAST_BUSY: f64 = 0.6;
/// A thread that is in its rounds for this share of the time has none to spare.
const FULL: f64 = 0.9;
/// In a row. One long stall fills a single review.
const REVIEWS_TO_STARVE: u32 = 3;

#[derive(Default)]
pub struct BusyMeter {
    /// When it was last read, and the thread's processor time by then.
    last: Option<(Instant, Duration)>,
    /// Since then, with the time that was withheld.
    in_rounds: Duration,
    counted_until: Instant,
    starved_reviews: u32,
}

pub struct Busy {
    /// Since the last review.
    pub span: Duration,
    /// The share of it for which the thread had work.
    pub wanted: f64,
    /// And that for which it ran.
    pub ran: f64,
    /// It runs for little of its time, and yet has lately never been idle.
    pub is_starved: bool,
}

impl BusyMeter {
    /// A round may be counted again once it has gone on.
    pub fn count_round(&mut self, began: Instant, now: Instant) {
        self.in_rounds += now - began.max(std::mem::replace(&mut self.counted_until, now));
    }

    /// Gives a reading now and then. The clock is the calling thread's processor time.
    pub fn review(&mut self, now: Instant, thread_time: impl Fn() -> Duration) -> Option<Busy> {
        if self.last.is_some_and(|(at, _)| now - at < REVIEW_EVERY) {
            return None;
        }
        let (has_run, in_rounds) = (thread_time(), std::mem::take(&mut self.in_rounds));
        let (at, had_run) = self.last.replace((now, has_run))?;
        // Another thread may have taken over as the driver, with a clock of its own.
        let span = now - at;
        let ran = has_run.saturating_sub(had_run).div_duration_f64(span);
        let wanted = ran.max(in_rounds.div_duration_f64(span));
        self.starved_reviews = if wanted >= FULL && ran < LEAST_BUSY {
            self.starved_reviews.saturating_add(1)
        } else {
            0
        };
        Some(Busy { span, wanted, ran, is_starved: self.starved_reviews >= REVIEWS_TO_STARVE })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A reading after each round, given as the milliseconds that it runs, is stalled and then idles.
    fn readings<const N: usize>(rounds: [(u64, u64, u64); N]) -> [(f64, bool); N] {
        let (mut meter, ms) = (BusyMeter::default(), Duration::from_millis);
        let (mut now, mut ran) = (Instant(0), Duration::ZERO);
        meter.review(now, || ran);
        rounds.map(|(runs, stalls, idles)| {
            meter.count_round(now, now + ms(runs));
            meter.count_round(now, now + ms(runs + stalls));
            (now, ran) = (now + ms(runs + stalls + idles), ran + ms(runs));
            let busy = meter.review(now, || ran).unwrap();
            (busy.wanted, busy.is_starved)
        })
    }

    #[test]
    fn a_thread_that_is_never_idle_on_a_third_of_a_core_is_starved() {
        assert_eq!(readings([(33, 67, 0); 3]), [(1.0, false), (1.0, false), (1.0, true)]);
    }

    #[test]
    fn one_with_time_to_spare_is_not_but_needs_what_is_withheld_too() {
        assert_eq!(readings([(50, 25, 25); 3]), [(0.75, false); 3]);
    }

    #[test]
    fn nor_is_one_that_has_its_core_or_is_paused_once() {
        assert_eq!(readings([(95, 5, 0); 3]), [(1.0, false); 3]);
        assert!(readings([(10, 0, 90), (1, 900, 0), (10, 0, 90)]).iter().all(|it| !it.1));
    }
}
