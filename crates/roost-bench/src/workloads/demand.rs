//! Registers whose users shift, rush, swing or spread over the continents, to see where they are put.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use fastrand::Rng;
use roost_check::Micros;

use super::{Audience, continents, put_or_get, register};
use crate::analysis::{Evidence, Findings, History, Study};
use crate::job::{Job, Sample};
use crate::options::within;
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::{Site, pick};

const RATE: f64 = 100.0;
const TRAVELLER_RATE: f64 = 1.0;
/// Snapshot reads from overseas for each request at home.
const LURE: f64 = 9.0;
/// How long the users stay on each continent of a round, and of a lopsided swing, in seconds.
const ROUND_STAY: f64 = 1.0;
const LOPSIDED_STAYS: [f64; 2] = [5.0, 2.0];
/// No request that crosses an ocean is as quick as this.
const NEARBY_MS: f64 = 50.0;
/// A move is blamed for requests that are due this close to it.
const AROUND_A_MOVE: Micros = 1_000_000;

#[derive(Debug, clap::Args)]
pub struct Demand {
    /// For each swinging register, the seconds that its users stay on one continent
    #[arg(long, value_delimiter = ',', default_value = "0.25,1,3,10", value_parser = within(0.01..=3_600.0))]
    stays: Vec<f64>,
}

#[derive(Clone, Copy)]
enum Pattern {
    /// Everyone moves to another continent, once.
    Shift,
    /// So does the only user.
    Traveller,
    /// Nobody comes after the first write, and then everyone does, on another continent.
    Rush,
    Even,
    /// Everyone goes from continent to continent.
    Round,
    /// They swing, and stay longer on one side.
    Lopsided,
    /// The writers stay, and many more snapshot readers are overseas.
    Lure,
    Swing {
        stay: f64,
    },
}

impl Workload for Demand {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let metros = Arc::new(continents(&brief.world.map, &mut brief.rng)?);
        let swings = self.stays.iter().map(|&stay| Pattern::Swing { stay });
        let patterns = [
            Pattern::Shift,
            Pattern::Traveller,
            Pattern::Rush,
            Pattern::Even,
            Pattern::Round,
            Pattern::Lure,
            Pattern::Lopsided,
        ];
        let patterns: Vec<_> = patterns.into_iter().chain(swings).collect();
        let (rate, shift_at) = (brief.asked_rate.unwrap_or(RATE), brief.seconds / 4.0);
        let streams = patterns.iter().zip(0..).map(|(pattern, number)| {
            Box::new(pattern.users(number, metros.clone(), rate, shift_at)) as Box<dyn Stream>
        });
        let plan = Plan::of_all(streams.collect());
        Ok(plan.with_study(Placements { patterns, shift_at, findings: Findings::new() }))
    }
}

impl Pattern {
    fn users(
        self,
        number: u32,
        metros: Arc<Vec<Vec<Site>>>,
        rate: f64,
        shift_at: f64,
    ) -> impl Stream {
        let (object, first_put) = register('d', number, metros[0][0]);
        let rate = match self {
            Self::Traveller => TRAVELLER_RATE,
            Self::Lure => rate * (1.0 + LURE),
            _ => rate,
        };
        Audience::new([first_put], rate, move |at: f64, nth, rng: &mut Rng| {
            let metro = match self {
                Self::Shift | Self::Traveller => usize::from(at >= shift_at),
                Self::Rush => (at >= shift_at).then_some(1)?,
                Self::Round => at.div_euclid(ROUND_STAY).rem_euclid(metros.len() as f64) as usize,
                Self::Lopsided => {
                    let [home, away] = LOPSIDED_STAYS;
                    usize::from(at % (home + away) >= home)
                }
                Self::Even => rng.usize(..metros.len()),
                Self::Lure => usize::from(rng.f64() * (1.0 + LURE) >= 1.0),
                Self::Swing { stay } => (at / stay) as usize % 2,
            };
            let site = if let Self::Traveller = self {
                metros[metro][0]
            } else {
                pick(&metros[metro], rng)
            };
            Some(match self {
                Self::Lure if metro > 0 => {
                    Job::new(site, object, roost_check::Call::Get).snapshot()
                }
                _ => Job::new(site, object, put_or_get(nth, rng)),
            })
        })
    }

    fn name(self) -> String {
        match self {
            Self::Shift => "shifting".to_owned(),
            Self::Traveller => "one traveller".to_owned(),
            Self::Rush => "rush on a new object".to_owned(),
            Self::Round => "round the continents".to_owned(),
            Self::Lopsided => "lopsided stays".to_owned(),
            Self::Even => "even".to_owned(),
            Self::Lure => "far snapshot readers".to_owned(),
            Self::Swing { stay } => format!("stays of {stay} s"),
        }
    }
}

struct Placements {
    patterns: Vec<Pattern>,
    shift_at: f64,
    findings: Findings,
}

impl Study for Placements {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        let pattern = self.patterns[history.object().number as usize];
        let mut find =
            |what: &str, value| self.findings.insert(format!("{}: {what}", pattern.name()), value);
        find("moves", history.handovers.len() as f64);
        if let Some(ms) = most_added_by_moves(history) {
            find("most ms beyond the path at a move", ms);
        }
        match pattern {
            Pattern::Shift | Pattern::Rush => {
                find("seconds to follow", follow(history, self.shift_at).0)
            }
            Pattern::Traveller => find("requests to follow", follow(history, self.shift_at).1),
            Pattern::Swing { .. } | Pattern::Lopsided | Pattern::Round => {
                find("mean latency over the best fixed path", over_best_fixed(history))
            }
            Pattern::Even | Pattern::Lure => None,
        };
        Some(pattern.name())
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        self.findings.clone()
    }
}

/// The seconds and the requests after the shift until one was answered on the users' continent.
fn follow(history: &History<'_>, shift_at: f64) -> (f64, f64) {
    let shift = history.window.at(shift_at);
    let after = history.measured().map(|(sample, _)| sample).filter(|sample| sample.due >= shift);
    let served_nearby = |(_, sample): &(usize, &Sample)| {
        // The request that moves an object names the new owner, though the old one answered it.
        sample.owner.is_some_and(|owner| !history.map.is_overseas(sample.site, owner))
            && sample.latency_ms() < NEARBY_MS
    };
    after.enumerate().find(served_nearby).map_or((f64::INFINITY, f64::INFINITY), |(nth, sample)| {
        (history.window.second_of(sample.operation.ended) - shift_at, nth as f64)
    })
}

/// `None` if the object did not move while the run was measured.
fn most_added_by_moves(history: &History<'_>) -> Option<f64> {
    let is_near_a_move = |sample: &&Sample| {
        history.handovers.iter().any(|it| it.seen.abs_diff(sample.due) <= AROUND_A_MOVE)
    };
    let samples = history.measured().map(|(sample, _)| sample).filter(|it| it.needs_owner());
    samples.filter(is_near_a_move).map(|sample| history.beyond_path_ms(sample)).reduce(f64::max)
}

/// Against an ideal owner that never moves, chosen in hindsight, which takes no time of its own.
fn over_best_fixed(history: &History<'_>) -> f64 {
    let (mut requests, mut total_ms) = (BTreeMap::<(Site, bool), f64>::new(), 0.0);
    for (sample, _) in history.measured() {
        *requests.entry((sample.site, sample.is_write())).or_default() += 1.0;
        total_ms += sample.latency_ms();
    }
    let ideal_ms = |owner| -> f64 {
        let least = |site, writes| {
            if writes { history.map.path_ms(site, owner) } else { history.map.rtt_ms(site, owner) }
        };
        requests.iter().map(|(&(site, writes), count)| least(site, writes) * count).sum()
    };
    total_ms / history.map.sites().map(ideal_ms).fold(f64::INFINITY, f64::min)
}
