//! Makes one site do a great deal of background work at once, while its other objects are used.

use anyhow::{Result, ensure};
use fastrand::Rng;
use roost_check::{Call, Class, Micros, Outcome, Reply};

use super::register::Registers;
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::job::{Job, Object};
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::Site;

const BYSTANDER_RATE: f64 = 1_000.0;
/// The family of the objects that have the work.
const BUSY: char = 'w';
/// Calls to those, once their work has been set up.
const CALL_RATE: f64 = 500.0;
const MOST_SEATS_PER_HOLD: u32 = 100;
/// The last hold is made this long before all of them lapse.
const CALM_SECONDS: f64 = 3.0;

#[derive(Debug, clap::Args)]
pub struct MassLapse {
    /// Seats that are held
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1..))]
    holds: u32,
    /// The halls that they are spread over, all in one site
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    halls: u32,
    /// When they all lapse. They are made before that, at an even pace. Give `--seconds 80`
    #[arg(long, value_name = "SECOND", default_value_t = 40)]
    at: u32,
}

#[derive(Debug, clap::Args)]
pub struct MassDelete {
    /// Entries that the log is given beforehand
    #[arg(long, default_value_t = 10_000_000)]
    entries: u32,
    /// When it is deleted
    #[arg(long, value_name = "SECOND", default_value_t = 20)]
    at: u32,
}

#[derive(Debug, clap::Args)]
pub struct KeyExpiry {
    /// When the writes end. Their keys expire 16 to 24 minutes later, so give `--seconds 1600`
    #[arg(long, value_name = "SECOND", default_value_t = 120)]
    until: u32,
}

impl Workload for MassLapse {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let (home, at) = (home(brief), f64::from(self.at));
        let holding_seconds = at + brief.warmup - CALM_SECONDS;
        ensure!(holding_seconds > 0.0, "that leaves no time to make the holds");
        let seats = self.holds.div_ceil(self.halls);
        let per_hold = seats.min(MOST_SEATS_PER_HOLD);
        let count = u64::from(self.halls) * u64::from(seats.div_ceil(per_hold));
        let rate = count as f64 / holding_seconds;
        let holders = Holders { home, halls: self.halls, seats, per_hold, rate, made: 0, at };
        // So that a call which is refused as overload shows in the report.
        let plan = beside_bystanders(brief, home, holders, at)?;
        Ok(Plan { retries: false, holds_back: false, ..plan })
    }
}

impl Workload for MassDelete {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let (home, at) = (home(brief), f64::from(self.at));
        let (entries, rate) = (self.entries.into(), brief.asked_rate.unwrap_or(20_000.0));
        let appenders = Appenders { home, entries, rate, delete_at: Some(at), until: f64::MAX };
        beside_bystanders(brief, home, appenders, at)
    }
}

impl Workload for KeyExpiry {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let (home, until) = (home(brief), f64::from(self.until));
        let rate = brief.asked_rate.unwrap_or(90_000.0);
        let appenders = Appenders { home, entries: 1, rate, delete_at: None, until };
        let plan = beside_bystanders(brief, home, appenders, until + CALM_SECONDS)?;
        Ok(Plan { fresh_keys: true, ..plan })
    }
}

fn home(brief: &mut Brief<'_>) -> Site {
    brief.world.map.homes(&mut brief.rng)[0]
}

fn beside_bystanders(
    brief: &Brief<'_>,
    home: Site,
    stream: impl Stream + 'static,
    from: f64,
) -> Result<Plan> {
    ensure!(from < brief.seconds, "the run would end before second {from}");
    let seconds = vec![Latencies::with_digits(2); (brief.seconds - from).ceil() as usize];
    let study = Disturbance { from, seconds, ..Disturbance::default() };
    Ok(Plan::of(stream)
        .with_stream(Registers::bystanders(&[home], BYSTANDER_RATE))
        .with_study(study))
}

/// Holds every seat of every hall until one moment, and then asks for the halls' counts.
struct Holders {
    home: Site,
    halls: u32,
    seats: u32,
    per_hold: u32,
    rate: f64,
    made: u64,
    at: f64,
}

impl Holders {
    fn job(&self, hall: u32, call: Call) -> Job {
        Job::new(self.home, Object::new(Class::SeatMap, BUSY, hall, self.home).minted(), call)
    }

    /// The hall and the first seat of the next hold, if any is still to be made.
    fn next_hold(&self, at: f64) -> Option<(u32, u32)> {
        let halls = u64::from(self.halls);
        let first = u32::try_from(self.made / halls * u64::from(self.per_hold)).ok()?;
        (first < self.seats && at < self.at).then_some(((self.made % halls) as u32, first))
    }
}

impl Stream for Holders {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        Box::new((0..self.halls).map(|hall| self.job(hall, Call::Create { seats: self.seats })))
    }

    fn rate(&self, at: f64) -> f64 {
        self.next_hold(at).map_or(CALL_RATE, |_| self.rate)
    }

    fn next(&mut self, at: f64, rng: &mut Rng) -> Option<Job> {
        let Some((hall, first)) = self.next_hold(at) else {
            return Some(self.job(rng.u32(..self.halls), Call::Counts));
        };
        self.made += 1;
        let seats = (first..self.seats).take(self.per_hold as usize).collect();
        let ttl_ms = ((self.at - at) * 1e3) as u64;
        Some(self.job(hall, Call::Hold { buyer: self.made, seats, ttl_ms }))
    }
}

/// Appends to one log, and may delete it once.
struct Appenders {
    home: Site,
    /// So far.
    entries: u64,
    rate: f64,
    delete_at: Option<f64>,
    /// After this the log is only read.
    until: f64,
}

impl Appenders {
    fn job(&self, call: Call) -> Job {
        Job::new(self.home, Object::new(Class::Log, BUSY, 0, self.home).minted(), call)
    }
}

impl Stream for Appenders {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        Box::new((0..self.entries).map(|value| self.job(Call::Append { value })))
    }

    fn rate(&self, at: f64) -> f64 {
        if at < self.until { self.rate } else { CALL_RATE }
    }

    fn next(&mut self, at: f64, _: &mut Rng) -> Option<Job> {
        let call = if self.delete_at.take_if(|delete_at| *delete_at <= at).is_some() {
            Call::Delete
        } else if at < self.until {
            self.entries += 1;
            Call::Append { value: self.entries - 1 }
        } else {
            Call::Read { from: 0, limit: 1 }
        };
        Some(self.job(call))
    }
}

/// What the work did to callers, `from` the second at which it could begin.
#[derive(Default)]
struct Disturbance {
    from: f64,
    before: Latencies,
    after: Latencies,
    /// The same as `after`, second by second.
    seconds: Vec<Latencies>,
    own_callers: Latencies,
    /// Counts that showed a hold, though they were asked for after every hold of the hall had ended.
    late_counts: u64,
}

impl Study for Disturbance {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        let is_busy = history.object().family == BUSY;
        for (sample, _) in history.measured() {
            let (second, ms) = (history.window.second_of(sample.due), sample.latency_ms());
            match (is_busy, second >= self.from) {
                (true, true) => self.own_callers.add(ms),
                (true, false) => {}
                (false, true) => {
                    self.after.add(ms);
                    self.seconds[(second - self.from) as usize].add(ms);
                }
                (false, false) => self.before.add(ms),
            }
        }
        self.late_counts += late_counts(history);
        Some(if is_busy { "busy objects" } else { "bystanders" }.to_owned())
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        let p99s = || self.seconds.iter().map(|second| second.quantile_ms(0.99));
        let medians = self.seconds.iter().map(|second| second.quantile_ms(0.5));
        let figures = [
            ("bystanders' p99 before, ms", self.before.quantile_ms(0.99)),
            ("bystanders' p99 after, ms", self.after.quantile_ms(0.99)),
            ("bystanders' worst second, p99 ms", p99s().fold(0.0, f64::max)),
            ("bystanders' worst second, p50 ms", medians.fold(0.0, f64::max)),
            ("seconds with a p99 over 10 ms", p99s().filter(|&ms| ms > 10.0).count() as f64),
            ("busy objects' slowest call, ms", self.own_callers.quantile_ms(1.0)),
            ("counts that showed a lapsed hold", self.late_counts as f64),
        ];
        figures.into_iter().map(|(name, figure)| (name.to_owned(), figure)).collect()
    }
}

fn late_counts(history: &History<'_>) -> u64 {
    let operations = || history.samples.iter().map(|sample| &sample.operation);
    let ends = operations().filter_map(|operation| match operation.call {
        Call::Hold { ttl_ms, .. } => Some(operation.ended + ttl_ms * 1_000),
        _ => None,
    });
    // The cluster's time counts in milliseconds, and its members agree on it to within a few.
    let ended = ends.max().map_or(Micros::MAX, |end| end + 10_000);
    let shows_hold = |outcome: &Outcome| match outcome {
        Outcome::Answered { reply: Reply::Counts(counts), .. } => counts.held > 0,
        _ => false,
    };
    operations().filter(|it| it.sent > ended && shows_hold(&it.outcome)).count() as u64
}
