//! The main job: a flash on-sale, with slow links. It is smooth, or as rough as a customer's.

mod calls;
mod ranking;
mod rough;
mod smooth;
mod visitors;

use anyhow::Result;
use fastrand::Rng;
use roost_core::cluster::Noise;

use self::ranking::Ranking;
use self::rough::RoughBuyers;
use self::smooth::SmoothBuyers;
use super::WRITE_SHARE;
use crate::analysis::{History, Study};
use crate::faults::SlowLinks;
use crate::job::Object;
use crate::options::within;
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::{Geography, Site};

/// As at the customer's peak: 8 million objects to 2 million requests a second.
const OBJECTS_PER_REQUEST_A_SECOND: f64 = 4.0;
/// Of all requests, those that create an object.
const CREATE_SHARE: f64 = 0.05 * WRITE_SHARE;

#[derive(Debug, clap::Args)]
pub struct OnSale {
    /// Objects that exist at the start [default: four times the rate]
    #[arg(long)]
    pub objects: Option<u32>,
    /// The percentage of links at 200 ms, redrawn every 3 s and rounded up to a whole link
    #[arg(long, value_name = "PERCENT", default_value_t = 1.0, value_parser = within(0.0..=50.0))]
    pub slow_links: f64,
    /// A customer's network and traffic: jitter, loss, plain ids, fresh keys and sales that open
    #[arg(long)]
    pub rough: bool,
}

/// The on-sale's requests, and the objects that take a fifth of them, busiest first.
pub struct Buyers {
    pub stream: Box<dyn Stream>,
    pub busiest: Vec<Object>,
}

impl Buyers {
    /// The homes of the busiest objects, busiest first.
    pub fn busy_sites(&self) -> Vec<Site> {
        self.busiest.iter().step_by(ranking::SALE_CLASSES.len()).map(|it| it.home).collect()
    }
}

impl OnSale {
    pub fn smooth(objects: Option<u32>, slow_links: f64) -> Self {
        Self { objects, slow_links, rough: false }
    }

    pub fn buyers(&self, brief: &mut Brief<'_>) -> Buyers {
        self.buyers_in(&brief.world.map, brief.rate(), brief.span(), &mut brief.rng)
    }

    /// The plan for `stream`, which is the buyers' own or one made from it.
    pub fn plan_of(&self, brief: &mut Brief<'_>, stream: Box<dyn Stream>, busy: &[Site]) -> Plan {
        self.plan_in(&brief.world.map, brief.span(), stream, busy, &mut brief.rng)
    }

    /// The plan, and the sites that it keeps busiest.
    pub fn plan_with_busy_sites(&self, brief: &mut Brief<'_>) -> (Plan, Vec<Site>) {
        let buyers = self.buyers(brief);
        let busy = buyers.busy_sites();
        (self.plan_of(brief, buyers.stream, &busy), busy)
    }

    pub(crate) fn buyers_in(
        &self,
        map: &Geography,
        rate: f64,
        span: [f64; 2],
        rng: &mut Rng,
    ) -> Buyers {
        let objects = self.objects.unwrap_or((rate * OBJECTS_PER_REQUEST_A_SECOND) as u32);
        let ranking = Ranking::of(objects);
        if self.rough {
            RoughBuyers::new(map, rate, ranking, span[1], rng).into()
        } else {
            SmoothBuyers::new(map, rate, ranking, rng).into()
        }
    }

    pub(crate) fn plan_in(
        &self,
        map: &Geography,
        span: [f64; 2],
        stream: Box<dyn Stream>,
        busy: &[Site],
        rng: &mut Rng,
    ) -> Plan {
        Plan {
            slow_links: SlowLinks::random(map, span, self.slow_links, busy, rng),
            noise: self.rough.then_some(Noise::ROUGH),
            fresh_keys: self.rough,
            ..Plan::of_all(vec![stream])
        }
    }
}

impl Workload for OnSale {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let buyers = self.buyers(brief);
        let busy = buyers.busy_sites();
        Ok(self.plan_of(brief, buyers.stream, &busy).with_study(Busiest(buyers.busiest)))
    }
}

struct Busiest(Vec<Object>);

impl Study for Busiest {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        self.0.contains(&history.object()).then(|| "the ten busiest objects".to_owned())
    }
}

#[cfg(test)]
mod tests;
