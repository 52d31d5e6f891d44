//! What a driver, real or simulated, tells the core about its threads.

use std::ops::AddAssign;
use std::time::Duration;

use roost_types::HoldUp;

/// A driver with time to spare only makes more rounds, so it runs nearly all the time at a third of
/// what it could serve. It is short of time once its rounds are this long.
const FULL_ROUND: Duration = Duration::from_millis(1);

/// A node that uses this share of its cores keeps its own threads waiting for one.
const CROWDED: f32 = 0.7;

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

/// The time for which a thread had work and was given no processor.
#[derive(Clone, Copy, Debug, Default)]
pub struct Stalls {
    pub withheld: Duration,
    worked: Duration,
    /// Each round's stall times its length, in seconds squared, since more inputs meet a long round.
    weighted: f32,
}

impl Stalls {
    pub fn count_round(&mut self, HoldUp { worked, stalled }: HoldUp) {
        let weighted = stalled.as_secs_f32() * (worked + stalled).as_secs_f32();
        *self += Self { withheld: stalled, worked, weighted };
    }

    /// The stall of the round that an input meets, on average over the `span` in which they came.
    pub fn mean_wait(self, span: Duration) -> Duration {
        Duration::try_from_secs_f32(self.weighted / span.as_secs_f32()).unwrap_or_default()
    }

    pub fn percent_of_work(self) -> u16 {
        (100.0 * self.withheld.div_duration_f32(self.worked)) as u16
    }
}

impl AddAssign for Stalls {
    fn add_assign(&mut self, more: Self) {
        self.withheld += more.withheld;
        self.worked += more.worked;
        self.weighted += more.weighted;
    }
}

/// What a node's threads have done in a `span` of time.
#[derive(Default)]
pub struct Efforts {
    pub span: Duration,
    pub driver: Effort,
    /// Not the busiest: one shard that fills a thread would fill it on any node, and holds up no other.
    pub mean_shard_thread: Effort,
    /// The driver's.
    pub stalls: Stalls,
    /// The processor time of the whole process, for each of its cores.
    pub mean_core: Duration,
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
    /// The driver's, unless the node's own threads explain them.
    pub stalls: Stalls,
    /// Requests and turns.
    pub calls_per_second: f32,
}

impl From<Efforts> for Load {
    fn from(efforts: Efforts) -> Self {
        let Efforts { span, driver, mean_shard_thread, stalls, mean_core, calls } = efforts;
        let share = |time: Duration| time.min(span).div_duration_f32(span);
        let busiest = driver.max(mean_shard_thread);
        let fullness = driver.round().min(FULL_ROUND).div_duration_f32(FULL_ROUND);
        Self {
            busy: share(busiest.time),
            round: busiest.round(),
            needed: share(mean_shard_thread.time).max(share(driver.time) * fullness),
            withheld: share(stalls.withheld),
            stalls: if share(mean_core) < CROWDED { stalls } else { Stalls::default() },
            calls_per_second: calls as f32 / span.as_secs_f32(),
        }
    }
}
