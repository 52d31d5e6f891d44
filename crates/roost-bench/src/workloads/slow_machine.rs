//! The on-sale, during which one machine of a busy site is slow, and then well again.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::OnSale;
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::faults::{SlowNode, Slowness};
use crate::options::within;
use crate::plan::{Brief, Plan, Workload};

/// The cluster has this many seconds to take the machine's work away.
const GRACE: f64 = 3.0;

#[derive(Debug, clap::Args)]
pub struct SlowMachine {
    #[command(flatten)]
    on_sale: OnSale,
    /// How the machine is slow
    #[arg(long, value_enum, default_value_t = Slowness::Paused)]
    ailment: Slowness,
    /// The second at which that begins
    #[arg(long, value_name = "SECOND", default_value_t = 4.0, value_parser = within(0.0..=86_400.0))]
    slow_at: f64,
    /// The second at which it ends, if not with the run
    #[arg(long, value_name = "SECOND", value_parser = within(0.0..=86_400.0))]
    well_at: Option<f64>,
    /// Touch no process: something else slows a machine at those times
    #[arg(long, conflicts_with = "ailment")]
    outside: bool,
}

impl Workload for SlowMachine {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let seconds = self.slow_at..self.well_at.unwrap_or(brief.seconds);
        ensure!(
            !seconds.is_empty() && seconds.end <= brief.seconds,
            "--slow-at must come before --well-at, and both within --seconds"
        );
        let (world, end) = (brief.world, brief.seconds);
        let (mut plan, busy) = self.on_sale.plan_with_busy_sites(brief);
        if !self.outside {
            let node = world.node_numbers_in(busy[0])[0];
            plan =
                plan.with_script(SlowNode::new(world, node, self.ailment, seconds.clone(), end)?);
        }
        Ok(plan.with_study(Spells { seconds, near_writes: Default::default() }))
    }
}

struct Spells {
    seconds: Range<f64>,
    /// In each of [`SPELLS`].
    near_writes: [Latencies; SPELLS.len()],
}

const SPELLS: [&str; 4] =
    ["1: before it is slow", "2: in the first 3 s", "3: while it stays slow", "4: once it is well"];

impl Study for Spells {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        let Range { start, end } = self.seconds;
        let ends = [start, end.min(start + GRACE), end];
        for (sample, _) in history.measured().filter(|(sample, it)| it.is_near_write(sample)) {
            let second = history.window.second_of(sample.due);
            self.near_writes[ends.partition_point(|&end| end <= second)].add(sample.latency_ms());
        }
        None
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        let spells = SPELLS.iter().zip(&self.near_writes).filter(|(_, it)| it.count() > 0);
        spells
            .map(|(name, it)| (format!("near writes' p99 ms, {name}"), it.quantile_ms(0.99)))
            .collect()
    }
}
