//! The main job: a flash on-sale, with slow links.

use anyhow::Result;

use super::buyers::Buyers;
use crate::args::within;
use crate::faults::SlowLinks;
use crate::plan::{Brief, Plan, Workload};
use crate::world::Site;

/// As at the customer's peak: 8 million objects to 2 million requests a second.
const OBJECTS_PER_REQUEST_A_SECOND: f64 = 4.0;

#[derive(Debug, clap::Args)]
pub struct OnSale {
    /// Objects that exist at the start [default: four times the rate]
    #[arg(long)]
    pub objects: Option<u32>,
    /// The percentage of links at 200 ms, redrawn every 3 s and rounded up to a whole link
    #[arg(long, value_name = "PERCENT", default_value_t = 1.0, value_parser = within(0.0..=50.0))]
    pub slow_links: f64,
}

impl OnSale {
    pub fn buyers(&self, brief: &mut Brief<'_>) -> Buyers {
        let rate = brief.rate();
        let objects = self.objects.unwrap_or((rate * OBJECTS_PER_REQUEST_A_SECOND) as u32);
        Buyers::new(&brief.world.map, rate, objects, &mut brief.rng)
    }

    pub fn slow_links(&self, brief: &mut Brief<'_>, busy: &[Site]) -> SlowLinks {
        let span = [-brief.warmup, brief.seconds];
        SlowLinks::random(&brief.world.map, span, self.slow_links, busy, &mut brief.rng)
    }

    /// The plan, and the sites that it keeps busiest.
    pub fn plan_with_busy_sites(&self, brief: &mut Brief<'_>) -> (Plan, Vec<Site>) {
        let buyers = self.buyers(brief);
        let busy = buyers.busy_sites();
        (Plan { slow_links: self.slow_links(brief, &busy), ..Plan::of(buyers) }, busy)
    }
}

impl Workload for OnSale {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        Ok(self.plan_with_busy_sites(brief).0)
    }
}
