//! Many lukewarm registers whose users follow the sun, beside others whose users stay.

use anyhow::Result;
use fastrand::Rng;

use super::register::Registers;
use super::{Audience, ByFamily, continents, put_or_get, register};
use crate::job::Job;
use crate::options::within;
use crate::plan::{Brief, Plan, Workload};
use crate::world::pick;

const DRIFTING: char = 'd';

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Drift {
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    objects: u32,
    /// How long a register's users stay on each continent. The registers take turns to change
    #[arg(long, value_name = "SECONDS", default_value_t = 60.0, value_parser = within(1.0..=86_400.0))]
    stay: f64,
}

impl Workload for Drift {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let metros = continents(&brief.world.map, &mut brief.rng)?;
        let (Self { objects, stay }, half) = (*self, brief.rate() / 2.0);
        let bystanders = Registers::bystanders(&metros.concat(), half);
        let made = |number: u32| {
            let metro = &metros[number as usize % metros.len()];
            register(DRIFTING, number, metro[number as usize / metros.len() % metro.len()])
        };
        let (registers, first_puts): (Vec<_>, Vec<_>) = (0..objects).map(made).unzip();
        let users = Audience::new(first_puts, half, move |at: f64, nth, rng: &mut Rng| {
            let object = pick(&registers, rng);
            let stays = at.max(0.0) / stay + f64::from(object.number) / f64::from(objects);
            let metro = &metros[(object.number as usize + stays as usize) % metros.len()];
            Some(Job::new(pick(metro, rng), object, put_or_get(nth, rng)))
        });
        let groups = ByFamily { family: DRIFTING, names: ["drifting", "bystanders"] };
        Ok(Plan::of(users).with_stream(bystanders).with_study(groups))
    }
}
