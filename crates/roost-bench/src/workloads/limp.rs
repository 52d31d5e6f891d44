//! The on-sale, during which a busy site limps or is cut off, and then recovers.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::OnSale;
use crate::analysis::{Evidence, Findings, History, Latencies, Study};
use crate::faults::{Ailing, Ailment};
use crate::plan::{Brief, Plan, Workload};
use crate::world::Site;

/// The share of the run for which the site ails.
const AILING: Range<f64> = 0.1..0.7;
/// A call that takes this much longer than the network demands has met the ailment.
const STALLED_MS: f64 = 50.0;

#[derive(Debug, clap::Args)]
pub struct Limp {
    #[command(flatten)]
    on_sale: OnSale,
    /// What ails the site, from a tenth of the run to seven tenths
    #[arg(long, value_enum, default_value_t = Ailment::Pauses)]
    ailment: Ailment,
}

impl Workload for Limp {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        ensure!(brief.seconds >= 10.0, "a limp needs at least 10 seconds");
        let (world, (plan, busy)) = (brief.world, self.on_sale.plan_with_busy_sites(brief));
        let (site, seconds) = (busy[0], brief.seconds * AILING.start..brief.seconds * AILING.end);
        let script = Ailing::new(world, self.ailment, site, seconds.clone())?;
        Ok(plan.with_script(script).with_study(Stalls { site, seconds, ..Stalls::default() }))
    }
}

#[derive(Default)]
struct Stalls {
    site: Site,
    seconds: Range<f64>,
    /// Calls from other sites to the site's objects, in each half of the time for which it ails.
    halves: [Half; 2],
    /// The site's own users' calls in the second after that.
    afterwards: Latencies,
}

#[derive(Default)]
struct Half {
    calls: u32,
    stalled: u32,
}

impl Study for Stalls {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        let Range { start, end } = self.seconds;
        let is_its = history.owner_at(history.window.at(start)) == self.site;
        for (sample, _) in history.measured().filter(|(sample, _)| sample.needs_owner()) {
            let second = history.window.second_of(sample.due);
            if sample.site == self.site {
                if (end..end + 1.0).contains(&second) {
                    self.afterwards.add(history.beyond_path_ms(sample).max(0.0));
                }
            } else if is_its && self.seconds.contains(&second) {
                let half = &mut self.halves[usize::from(second >= start.midpoint(end))];
                half.calls += 1;
                half.stalled += u32::from(history.beyond_path_ms(sample) > STALLED_MS);
            }
        }
        Some(if is_its { "the ailing site's objects" } else { "other objects" }.to_owned())
    }

    fn conclude(&self, _: &Evidence<'_>) -> Findings {
        let stalled = |name: &str, half: &Half| {
            let name = format!("% of others' calls to its objects stalled, {name} half");
            (name, 100.0 * f64::from(half.stalled) / f64::from(half.calls.max(1)))
        };
        let afterwards = "its users' calls in the second after, p99 ms beyond the path";
        Findings::from([
            stalled("first", &self.halves[0]),
            stalled("second", &self.halves[1]),
            (afterwards.to_owned(), self.afterwards.quantile_ms(0.99)),
        ])
    }
}
