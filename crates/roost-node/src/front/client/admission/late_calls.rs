//! Chooses which calls a client thread serves once it has more than it has time for.
//!
//! A call waits in two queues before the core sees it: its connection's intake, where one client's
//! flood stands, and the run queue, where a crowd's does. Nothing is refused until one of them stands.
//! From then on each rank has a wait beyond which its calls are refused.

use std::time::Duration;

use roost_core::request::Rank;
use roost_core::time::Instant;
use roost_load::DoorShedder;

const SAMPLE_EVERY: Duration = Duration::from_millis(2);
/// One in this many late calls is served whatever its rank, so that no rank starves.
const SERVES_ONE_IN: u32 = 32;
/// A flood may be so large that refusing it makes every call late. So calls of a high priority may
/// also have one place for this many late calls, and save some up.
const LATE_CALLS_PER_HIGH: u32 = 16;
const MOST_SAVED: u32 = 256 * LATE_CALLS_PER_HIGH;

#[derive(Default)]
pub struct LateCalls {
    sample_began: Instant,
    is_sampling: bool,
    /// Of the last sample of the run queue.
    wait: Duration,
    shedder: DoorShedder<Instant>,
    counted: u32,
    /// Of what high calls may save up, in late calls.
    spent: u32,
}

impl LateCalls {
    /// `in_intake` is the call's wait in its connection's intake, if that stands.
    pub fn admits(&mut self, now: Instant, rank: Rank, in_intake: Duration) -> bool {
        // The sample that is under way says how long this pass over the run queue has lasted. Each pass
        // serves calls for a while and refuses the rest, so the thread is never left idle.
        let pass = if self.is_sampling { now - self.sample_began } else { Duration::ZERO };
        let wait = if self.shedder.is_standing(now) { pass } else { pass.max(self.wait) };
        let allowed = rank.allowed_wait();
        if !self.shedder.sheds_beyond(now, wait, allowed) && in_intake <= allowed {
            return true;
        }
        self.counted = (self.counted + 1) % SERVES_ONE_IN;
        self.spent = self.spent.saturating_sub(1);
        let may_spend = match rank {
            Rank::HighUnderWay => MOST_SAVED,
            Rank::High => MOST_SAVED / 2,
            Rank::Low | Rank::New | Rank::UnderWay => 0,
        };
        let has_place = self.spent < may_spend;
        self.spent += LATE_CALLS_PER_HIGH * u32::from(has_place);
        has_place || self.counted == 0
    }

    /// For how long the run queue has been late, if it is.
    pub fn surge(&self, now: Instant) -> Option<Duration> {
        self.shedder.late_for(now)
    }

    /// Whether the caller is to send a sample through the run queue.
    pub fn begin_sample(&mut self, now: Instant) -> bool {
        let is_due = !self.is_sampling && now - self.sample_began >= SAMPLE_EVERY;
        if is_due {
            (self.sample_began, self.is_sampling) = (now, true);
        }
        is_due
    }

    pub fn end_sample(&mut self, now: Instant) {
        (self.wait, self.is_sampling) = (now - self.sample_began, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORT_WAIT: Duration = Rank::New.allowed_wait();
    const ANSWER: Duration = Duration::from_micros(100);
    const REFUSAL: Duration = Duration::from_micros(5);

    /// A thread that can answer 10,000 calls a second.
    #[derive(Default)]
    struct Thread {
        door: LateCalls,
        now: Instant,
        /// Calls that came before this have been taken.
        taken: Instant,
        served: [u64; 5],
        refused: [u64; 5],
        longest_pass: Duration,
    }

    impl Thread {
        /// Is offered so many calls of each rank a second. The counts start afresh.
        fn run(&mut self, seconds: u64, rates: [u64; 5]) {
            (self.served, self.refused, self.longest_pass) = Default::default();
            let (end, mut random) =
                (self.now + Duration::from_secs(seconds), fastrand::Rng::with_seed(1));
            while self.now < end {
                let began = self.now.max(self.taken + SAMPLE_EVERY);
                let come_by = |at: Instant, rank: usize| at.0 * rates[rank] / 1_000_000_000;
                let come =
                    |rank| (come_by(self.taken, rank)..come_by(began, rank)).map(move |_| rank);
                let mut calls = Vec::from_iter((0..5).flat_map(come));
                random.shuffle(&mut calls);
                (self.now, self.taken) = (began, began);
                assert!(self.door.begin_sample(began));
                for rank in calls {
                    let is_served = self.door.admits(self.now, Rank::ALL[rank], Duration::ZERO);
                    self.now = self.now + if is_served { ANSWER } else { REFUSAL };
                    *if is_served { &mut self.served[rank] } else { &mut self.refused[rank] } += 1;
                }
                self.door.end_sample(self.now);
                self.longest_pass = self.longest_pass.max(self.now - began);
            }
        }

        fn in_a_surge(rates: [u64; 5]) -> Self {
            let mut thread = Self::default();
            thread.run(3, rates);
            thread.run(10, rates);
            thread
        }
    }

    #[test]
    fn a_crowd_gets_the_time_that_higher_ranks_and_its_own_refusals_leave() {
        let thread = Thread::in_a_surge([0, 40_000, 1000, 500, 500]);
        assert_eq!(thread.refused[2..], [0; 3]);
        assert!(thread.served.iter().sum::<u64>() > 80_000, "{:?}", thread.served);
        assert!(thread.longest_pass < 2 * SHORT_WAIT, "{:?}", thread.longest_pass);
    }

    #[test]
    fn so_large_a_crowd_that_refusing_it_fills_the_thread_keeps_no_high_call_out() {
        let mut thread = Thread::default();
        thread.run(1, [0, 100_000, 0, 0, 0]);
        thread.run(20, [0, 115_000, 0, 200, 200]);
        assert!(thread.longest_pass > Rank::HighUnderWay.allowed_wait());
        assert_eq!(thread.refused[3..], [0; 2]);
    }

    #[test]
    fn a_flood_of_high_calls_starves_no_other_rank() {
        let thread = Thread::in_a_surge([1000, 1000, 1000, 40_000, 1000]);
        assert!(thread.served.iter().all(|&it| it > 10_000 / 32), "{:?}", thread.served);
        assert_eq!(thread.refused[4], 0);
    }

    #[test]
    #[should_panic(expected = "KNOWN BUG")]
    fn known_bug_a_flood_of_high_calls_leaves_each_rank_a_twentieth_of_its_calls() {
        let served = Thread::in_a_surge([1000, 1000, 1000, 40_000, 1000]).served;
        assert!(served.iter().all(|&it| it > 500), "KNOWN BUG: only {served:?} are served");
    }

    #[test]
    fn a_pause_that_the_thread_can_work_off_gets_nothing_refused_nor_does_one_after_a_surge() {
        let mut thread = Thread::default();
        for _ in 0..2 {
            thread.run(2, [1000; 5]);
            thread.now = thread.now + Duration::from_millis(300);
            thread.run(2, [1000; 5]);
            assert_eq!(thread.refused, [0; 5]);
            thread.run(3, [10_000; 5]);
            assert!(thread.refused[0] > 0);
        }
    }

    #[test]
    fn a_flooded_connection_gets_few_answers_and_its_neighbour_gets_all() {
        let mut door = LateCalls::default();
        let mut served =
            |rank, wait| (0..800).filter(|_| door.admits(Instant(0), rank, wait)).count();
        assert_eq!(served(Rank::New, 2 * SHORT_WAIT), 25);
        assert_eq!(served(Rank::High, 2 * SHORT_WAIT), 800);
        assert_eq!(served(Rank::New, Duration::ZERO), 800);
    }
}
