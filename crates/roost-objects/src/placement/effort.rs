//! What a driver, real or simulated, tells the core about its threads.

use std::time::Duration;

/// A driver with time to spare only makes more rounds, so it runs nearly all the time at a third of
/// what it could serve. It is short of time once its rounds are this long.
const FULL_ROUND: Duration = Duration::from_millis(1);

/// What a thread's rounds have taken.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Effort {
    pub time: Duration,
    pub rounds: u32,
}

impl Effort {
    pub fn count_round(&mut self, took: Duration) {
        self.time += took;
        self.rounds += 1;
    }

    /// Of each of so many threads that share these jobs.
    pub fn mean(jobs: impl Iterator<Item = Self>, threads: usize) -> Self {
        let (time, rounds) =
            jobs.fold((Duration::ZERO, 0), |all, job| (all.0 + job.time, all.1 + job.rounds));
        let threads = threads.max(1) as u32;
        Self { time: time / threads, rounds: rounds / threads }
    }

    fn round(self) -> Duration {
        self.time / self.rounds.max(1)
    }
}

/// What a node's threads have done in a `span` of time.
#[derive(Default)]
pub struct Efforts {
    pub span: Duration,
    pub driver: Effort,
    /// Not the busiest: one shard that fills a thread would fill it on any node, and holds up no other.
    pub mean_shard_thread: Effort,
    /// How long the driver had work and was given no processor.
    pub withheld: Duration,
    /// Requests and turns.
    pub calls: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The share of the time that the driver ran, or the mean shard thread if that is more.
    pub busy: f32,
    /// How long it ran for each round.
    pub round: Duration,
    /// As `busy`, less what the driver would save by fewer rounds.
    pub needed: f32,
    /// The share of the time that was withheld from the driver.
    pub withheld: f32,
    /// Requests and turns.
    pub calls_per_second: f32,
}

impl From<Efforts> for Load {
    fn from(Efforts { span, driver, mean_shard_thread, withheld, calls }: Efforts) -> Self {
        let share = |time: Duration| time.min(span).div_duration_f32(span);
        let busiest = driver.max(mean_shard_thread);
        let fullness = driver.round().min(FULL_ROUND).div_duration_f32(FULL_ROUND);
        Self {
            busy: share(busiest.time),
            round: busiest.round(),
            needed: share(mean_shard_thread.time).max(share(driver.time) * fullness),
            withheld: share(withheld),
            calls_per_second: calls as f32 / span.as_secs_f32(),
        }
    }
}
