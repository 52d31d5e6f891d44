//! One queue joined from every site as fast as possible, while the objects beside it are used too.

use anyhow::Result;
use roost_check::{Call, Class};

use super::register::Registers;
use super::{Audience, ByFamily, Crowd};
use crate::job::{Job, Object};
use crate::plan::{Brief, Plan, Workload};

const JOINS_A_SECOND: f64 = 100_000.0;

#[derive(Debug, clap::Args)]
pub struct HotObject {
    /// Requests a second to other objects in the queue's site
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    neighbour_rate: u32,
    /// Give each join an idempotency key of its own, as plain HTTP clients do
    #[arg(long)]
    fresh_keys: bool,
}

impl Workload for HotObject {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let home = brief.world.map.homes(&mut brief.rng)[0];
        let (queue, crowd) =
            (Object::new(Class::Queue, 'q', 0, home), Crowd::around(&brief.world.map, home));
        let join = move |site, buyer| Job::new(site, queue, Call::Join { buyer });
        let rate = brief.asked_rate.unwrap_or(JOINS_A_SECOND);
        let joins = Audience::new([join(home, 0)], rate, move |_, nth, rng| {
            Some(join(crowd.site(rng), nth))
        });
        let neighbours = Registers::bystanders(&[home], self.neighbour_rate.into());
        Ok(Plan { fresh_keys: self.fresh_keys, ..Plan::of(joins) }
            .with_stream(neighbours)
            .with_study(ByFamily { family: queue.family, names: ["hot object", "neighbours"] }))
    }
}
