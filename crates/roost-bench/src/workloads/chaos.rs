//! The on-sale under faults, with a few logs that every site writes and reads at once.

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use fastrand::Rng;
use roost_check::{Call, Class};

use super::{Audience, OnSale};
use crate::faults::{self, Fault, Move, Moves, Processes};
use crate::job::{Job, Object};
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::pick;

const LOG_RATE: f64 = 200.0;
const SECONDS_BETWEEN_MOVES: f64 = 0.3;
/// Short enough that some requests end in doubt, which the checker must see too.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Chaos {
    #[command(flatten)]
    on_sale: OnSale,
    /// The kinds of fault to cause [default: all]
    #[arg(long, value_enum, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Touch no process: record and check while something else causes the faults
    #[arg(long, conflicts_with = "faults")]
    outside: bool,
}

impl Workload for Chaos {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let buyers = self.on_sale.buyers(brief);
        let (busy, sites) = (buyers.busy_sites(), brief.world.map.sites().len());
        let logs: Vec<_> = busy
            .iter()
            .zip(0..)
            .map(|(&home, nth)| Object::new(Class::Log, 'l', nth, home))
            .collect();
        let movable: Vec<_> = buyers.busiest.iter().chain(&logs).copied().collect();
        let mut plan =
            Plan { patience: PATIENCE, ..self.on_sale.plan_of(brief, buyers.stream, &busy) };
        plan = plan.with_stream(everyone_writes(logs, sites));

        let chosen = if self.faults.is_empty() { Fault::value_variants() } else { &self.faults };
        let (moves, faults): (Vec<_>, Vec<_>) = chosen.iter().partition(|it| **it == Fault::Move);
        if !moves.is_empty() {
            let mut step = |nth| Move {
                second: f64::from(nth) * SECONDS_BETWEEN_MOVES,
                object: pick(&movable, &mut brief.rng),
                to: brief.rng.usize(..sites),
            };
            let count = (brief.seconds / SECONDS_BETWEEN_MOVES) as u32;
            plan = plan.with_script(Moves::Attempted((0..count).map(&mut step).collect()));
        }
        let rng = brief.rng.fork();
        if !self.outside && !faults.is_empty() {
            let processes = Processes::of(brief.world)?;
            plan = plan.with_script(faults::Chaos { faults, busy, processes, rng });
        }
        Ok(plan)
    }
}

/// Appends and reads from any site, so that a stale owner anywhere would be asked.
fn everyone_writes(logs: Vec<Object>, sites: usize) -> impl Stream {
    let mut lengths = vec![0u64; logs.len()];
    Audience::new([], LOG_RATE, move |_, _, rng: &mut Rng| {
        let (log, site) = (pick(&logs, rng), rng.usize(..sites));
        let length = &mut lengths[log.number as usize];
        if rng.bool() {
            *length += 1;
            return Some(Job::new(site, log, Call::Append { value: *length - 1 }));
        }
        let read = Job::new(site, log, Call::Read { from: length.saturating_sub(20), limit: 40 });
        Some(if rng.bool() { read.snapshot() } else { read })
    })
}
