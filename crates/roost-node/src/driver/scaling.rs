//! How many workers the node's load needs.
//!
//! High CPU use is no sign by itself. A busier driver makes larger batches, so it can run all the
//! time and still have room for twice the load. What its clients feel is the length of a round. So
//! the first worker is added when rounds grow long, and others when the workers are full.

use std::time::Duration;

/// What a near write may spend on the network and on the rounds that it waits for.
const WRITE_WITHIN: Duration = Duration::from_millis(10);
/// At its gateway, its owner, a follower and its gateway again.
const ROUNDS_PER_WRITE: u32 = 4;
/// On idle nodes the slowest near writes take about this many round trips of a commit.
const ROUND_TRIPS_PER_WRITE: u32 = 4;
/// Shorter rounds are set by the [cadence](roost_core::cadence). More threads would then cost a
/// quarter of what each core serves, and save no time.
const SHORTEST_LONG_ROUND: Duration = Duration::from_micros(900);
/// Shares of a thread's time.
const FULL: f64 = 0.85;
const EASY: f64 = 0.6;
/// The driver takes its clients back at this share of the rate that was too much for it.
const EBBED: f64 = 0.7;
/// Reviews in a row that must agree, so that neither a hiccup nor a lull moves any connection.
const REVIEWS_TO_GROW: u32 = 2;
const REVIEWS_TO_SHRINK: u32 = 10;

/// What the node did between two reviews.
#[derive(Clone, Copy)]
pub struct Load {
    /// Its clients' requests and its turns, each second.
    pub rate: f64,
    /// The share of the time that the driver ran.
    pub driver: f64,
    /// How long it ran for each round, with the clients' tasks that are on its thread.
    pub round: Duration,
    /// By [`long_round`].
    pub long_round: Duration,
    pub workers: usize,
    /// The sum of their shares of the time.
    pub work: f64,
}

/// The length of round at which near writes come late. The farther off its neighbours are, the less
/// time a node has for itself.
pub fn long_round(commit_rtt: Duration) -> Duration {
    let left = WRITE_WITHIN.saturating_sub(ROUND_TRIPS_PER_WRITE * commit_rtt);
    (left / ROUNDS_PER_WRITE).max(SHORTEST_LONG_ROUND)
}

#[derive(Default)]
pub struct Scaling {
    /// The rate at which the driver last gave its clients up. Shares of time cannot tell when it
    /// could have them again, since two threads always take more than one would.
    too_much: f64,
    /// What the latest reviews have asked for, and how many in a row.
    wish: (usize, u32),
}

impl Scaling {
    pub fn workers_for(&mut self, load: Load) -> usize {
        let wished = self.wished_for(load);
        let reviews = if self.wish.0 == wished { self.wish.1.saturating_add(1) } else { 1 };
        self.wish = (wished, reviews);
        if reviews < if wished > load.workers { REVIEWS_TO_GROW } else { REVIEWS_TO_SHRINK } {
            return load.workers;
        }
        if load.workers == 0 {
            self.too_much = load.rate;
        }
        wished
    }

    fn wished_for(&self, Load { rate, driver, round, long_round, workers, work }: Load) -> usize {
        match workers {
            0 => usize::from(driver >= FULL && round >= long_round),
            _ if work >= FULL * workers as f64 => workers + 1,
            1 if driver + work < FULL || rate < EBBED * self.too_much => 0,
            2.. if work < EASY * (workers - 1) as f64 => workers - 1,
            _ => workers,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_ROUND: Duration = Duration::from_millis(1);
    const RUSH: Load = Load {
        rate: 5e4,
        driver: 1.0,
        round: LONG_ROUND,
        long_round: LONG_ROUND,
        workers: 0,
        work: 2.2,
    };
    const CALM: Load = Load { rate: 100.0, driver: 0.1, work: 0.1, ..RUSH };

    #[derive(Default)]
    struct Node {
        scaling: Scaling,
        workers: usize,
    }

    impl Node {
        /// Each number of workers that it uses in so many reviews of this load.
        fn bear(&mut self, load: Load, reviews: u32) -> Vec<usize> {
            let mut counts = vec![self.workers];
            for _ in 0..reviews {
                let (workers, work) = (self.workers, load.work.min(self.workers as f64));
                self.workers = self.scaling.workers_for(Load { workers, work, ..load });
                counts.push(self.workers);
            }
            counts.dedup();
            counts
        }
    }

    #[test]
    fn short_rounds_rare_long_ones_and_a_hiccup_get_no_worker() {
        let mut node = Node::default();
        assert_eq!(node.bear(Load { round: LONG_ROUND / 2, ..RUSH }, 100), [0]);
        assert_eq!(node.bear(CALM, 100), [0]);
        assert_eq!(node.bear(RUSH, 1), [0]);
    }

    #[test]
    fn workers_come_with_a_rush_outlast_a_lull_and_go_after_it() {
        let mut node = Node::default();
        assert_eq!(node.bear(RUSH, 100), [0, 1, 2, 3]);
        assert_eq!(node.bear(CALM, REVIEWS_TO_SHRINK - 1), [3]);
        assert_eq!(node.bear(CALM, 100), [3, 2, 1, 0]);
    }

    #[test]
    fn a_worker_that_shortens_the_rounds_stays_until_the_load_has_ebbed() {
        let mut node = Node::default();
        node.bear(RUSH, REVIEWS_TO_GROW);
        let relieved = Load { driver: 0.8, round: LONG_ROUND / 8, work: 0.5, ..RUSH };
        assert_eq!(node.bear(relieved, 100), [1]);
        assert_eq!(node.bear(Load { rate: RUSH.rate / 2.0, ..relieved }, 100), [1, 0]);
    }
}
