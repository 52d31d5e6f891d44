//! A stadium's on-sale. Buyers on every continent connect at once and join one queue. Each watches its
//! place and the counts, and once admitted picks a seat from the chart, holds it and buys it. Midway, the
//! site that owns the queue is lost.

mod waits;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::LocalBoxFuture;
use roost_check::{Call, Class};
use serde::de::IgnoredAny;
use serde_json::json;

use self::waits::Waits;
use super::register::Registers;
use super::{Audience, continents};
use crate::faults::Losses;
use crate::job::{Job, Object, Visit};
use crate::options::within;
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::run::{Script, Stage};
use crate::world::{Site, pick};

const FAMILY: char = 's';
/// As many as one chart shows.
const MOST_SEATS: u32 = 10_000;
/// Of buyers, those in the stadium's own metro. The others are spread evenly over the other continents.
const HOME_SHARE: f64 = 0.5;
const ADMISSION_RATE: f64 = 10.0;
/// The part of the run over which everybody is admitted.
const ADMITTING: f64 = 0.7;
const NEIGHBOUR_RATE: f64 = 1_000.0;
/// A buyer's updates each come in a packet of their own, and cost the generator about as much as this
/// many requests a second.
const BUYER_COST: f64 = 20.0;

#[derive(Debug, clap::Args)]
pub struct Stadium {
    /// The hall has a seat for each, up to 10,000
    #[arg(long, default_value_t = 5_000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    buyers: u32,
    /// They all arrive within about this long
    #[arg(long, value_name = "SECONDS", default_value_t = 1.0, value_parser = within(0.01..=3_600.0))]
    rush: f64,
    /// So many share a client and its connections, for a generator that lacks open files
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    buyers_per_client: u32,
    /// Freeze the site instead of destroying it, so that it falls silent and closes nothing
    #[arg(long, conflicts_with = "no_loss")]
    freeze: bool,
    /// Touch no process
    #[arg(long)]
    no_loss: bool,
}

impl Workload for Stadium {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let midway = brief.seconds / 2.0;
        ensure!(self.rush < midway, "--seconds must be over twice --rush");
        let metros = continents(&brief.world.map, &mut brief.rng)?;
        let home = metros[0][0];
        // With the hall's id the queue would guard it, which concerns only users' tokens.
        let queue = Object::new(Class::Queue, FAMILY, 1, home);
        let hall = Object::new(Class::SeatMap, FAMILY, 0, home);
        let create = Job::new(home, hall, Call::Create { seats: self.buyers.min(MOST_SEATS) });
        let count = (f64::from(self.buyers) / (brief.seconds * ADMITTING * ADMISSION_RATE)).ceil();
        let admit = Job::new(home, queue, Call::Admit { count: count as u64 });
        let door = Audience::new([create], ADMISSION_RATE, move |at, _, _: &mut Rng| {
            (at >= 0.0).then(|| admit.clone())
        });
        let neighbours =
            Registers::bystanders(&metros[0], brief.asked_rate.unwrap_or(NEIGHBOUR_RATE));
        let arrivals = Arrivals {
            queue,
            hall,
            metros,
            rate: f64::from(self.buyers) / self.rush,
            buyers: 0..self.buyers,
            per_client: self.buyers_per_client,
            site: home,
        };
        let plan = Plan {
            fresh_keys: true,
            own_tokens: true,
            hidden_rate: f64::from(self.buyers) * BUYER_COST,
            ..Plan::of(arrivals).with_stream(door).with_stream(neighbours)
        };
        if self.no_loss {
            return Ok(plan.with_study(Waits::new(brief.seconds)));
        }
        let losses = Losses::new(brief.world, Vec::new())?.by_freezing(self.freeze);
        let loss = OwnerLoss { queue, second: midway, losses };
        Ok(plan.with_script(loss).with_study(Waits::new(midway)))
    }
}

struct Arrivals {
    queue: Object,
    hall: Object,
    /// The stadium's is first.
    metros: Vec<Vec<Site>>,
    rate: f64,
    /// Those who have yet to come.
    buyers: std::ops::Range<u32>,
    per_client: u32,
    /// Of the last client.
    site: Site,
}

impl Stream for Arrivals {
    fn rate(&self, _at: f64) -> f64 {
        if self.buyers.is_empty() { 1.0 } else { self.rate }
    }

    fn next(&mut self, at: f64, rng: &mut Rng) -> Option<Job> {
        let buyer = (at >= 0.0).then(|| self.buyers.next())??;
        if buyer.is_multiple_of(self.per_client) {
            let metro = if rng.f64() < HOME_SHARE { 0 } else { rng.usize(1..self.metros.len()) };
            self.site = pick(&self.metros[metro], rng);
        }
        let client = (buyer / self.per_client) as usize;
        let visit = Some(Box::new(Visit { hall: self.hall, client, seed: rng.u64(..) }));
        Some(Job { visit, ..Job::new(self.site, self.queue, Call::Join { buyer: buyer.into() }) })
    }
}

/// Takes away the site that owns the queue by then.
struct OwnerLoss {
    queue: Object,
    second: f64,
    losses: Losses,
}

impl Script for OwnerLoss {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            if !stage.reach(self.second).await {
                return Ok(());
            }
            let (world, id) = (stage.world(), stage.id_of(self.queue));
            let client = world.client_in(self.queue.home, 0).build()?;
            let queue = client.object(self.queue.class.name(), &id);
            let owner = queue.read::<IgnoredAny>("progress", &json!({})).await?.owner;
            let site = world.map.named(&owner.context("the queue has no owner")?)?;
            self.losses.strike(stage, &world.node_numbers_in(site)).await
        })
    }
}
