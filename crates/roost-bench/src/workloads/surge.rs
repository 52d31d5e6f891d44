//! The on-sale, with far more buyers than the cluster can serve for the middle third of the run.

use std::ops::Range;

use anyhow::{Result, ensure};
use fastrand::Rng;

use super::OnSale;
use crate::analysis::{Evidence, Findings, History, Study};
use crate::job::Job;
use crate::plan::{Brief, Plan, Stream, Workload};

/// A second is back to normal when its p99 of near writes is within this factor of the worst one
/// before the surge.
const NORMAL: f64 = 1.5;

#[derive(Debug, clap::Args)]
pub struct Surge {
    #[command(flatten)]
    on_sale: OnSale,
    /// Requests a second during the surge. By default none is retried, and clients may hold some back
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    surge_rate: u32,
    /// Clients send every call, as browsers do. One that fails is retried with jitter, after any
    /// `Retry-After`
    #[arg(long)]
    plain_clients: bool,
}

impl Workload for Surge {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let third = brief.seconds as usize / 3;
        ensure!(third > 1, "a surge needs at least 6 seconds");
        let (buyers, seconds) = (self.on_sale.buyers(brief), third..2 * third);
        let (busy, rate) = (buyers.busy_sites(), self.surge_rate.into());
        let surging = Box::new(Surging { buyers: buyers.stream, seconds: seconds.clone(), rate });
        let (retries, holds_back) = (self.plain_clients, !self.plain_clients);
        let plan = Plan { retries, holds_back, ..self.on_sale.plan_of(brief, surging, &busy) };
        Ok(plan.with_study(Goodput(seconds)))
    }
}

struct Surging {
    buyers: Box<dyn Stream>,
    seconds: Range<usize>,
    rate: f64,
}

impl Stream for Surging {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        self.buyers.setup()
    }

    fn rate(&self, at: f64) -> f64 {
        if self.seconds.contains(&(at as usize)) { self.rate } else { self.buyers.rate(at) }
    }

    fn next(&mut self, at: f64, rng: &mut Rng) -> Option<Job> {
        self.buyers.next(at, rng)
    }
}

/// Holds the seconds of the surge.
struct Goodput(Range<usize>);

impl Study for Goodput {
    fn observe(&mut self, _: &History<'_>) -> Option<String> {
        None
    }

    fn conclude(&self, evidence: &Evidence<'_>) -> Findings {
        let (before, rest) = evidence.figures.seconds.split_at(self.0.start);
        let (during, after) = rest.split_at(self.0.len());
        let answers = || during.iter().map(|second| second.answers as f64);
        let normal = NORMAL * before.iter().map(|it| it.near_writes_p99_ms).fold(0.0, f64::max);
        let recovery = after.iter().position(|second| second.near_writes_p99_ms <= normal);
        Findings::from([
            ("answers/s in the surge".to_owned(), answers().sum::<f64>() / during.len() as f64),
            ("answers in its worst second".to_owned(), answers().fold(f64::INFINITY, f64::min)),
            ("seconds until normal".to_owned(), recovery.map_or(f64::INFINITY, |it| it as f64)),
        ])
    }
}
