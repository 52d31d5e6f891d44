//! Puts and linearizable gets of registers: the job on which other stores can be compared.

use anyhow::Result;
use fastrand::Rng;
use roost_check::Call;

use super::{register, zipf};
use crate::job::Job;
use crate::options::within;
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::{Site, pick};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Register {
    /// How many registers there are
    #[arg(long, default_value_t = 100_000, value_parser = clap::value_parser!(u32).range(1..))]
    objects: u32,
    /// The percentage of requests that are puts
    #[arg(long, value_name = "PERCENT", default_value_t = 25.0, value_parser = within(0.0..=100.0))]
    writes: f64,
    /// The size of each value
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(0..=1 << 20))]
    value_bytes: u32,
    /// Send each request from a random site of its register's metro, not from the register's own
    #[arg(long)]
    from_metro: bool,
}

impl Workload for Register {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let map = &brief.world.map;
        let clients = |home| (home, if self.from_metro { map.metro(home) } else { vec![home] });
        let homes = map.homes(&mut brief.rng).into_iter().map(clients).collect();
        Ok(Plan::of(Registers { shape: *self, rate: brief.rate(), homes, puts: 0 }))
    }
}

pub struct Registers {
    shape: Register,
    rate: f64,
    /// Registers take their homes from here in turn, each with its clients' sites.
    homes: Vec<(Site, Vec<Site>)>,
    puts: u64,
}

impl Registers {
    /// A thousand registers in `homes`, each used from its own site: bystanders of another stream.
    pub fn bystanders(homes: &[Site], rate: f64) -> Self {
        let shape = Register { objects: 1_000, writes: 25.0, value_bytes: 100, from_metro: false };
        Self { shape, rate, homes: homes.iter().map(|&home| (home, vec![home])).collect(), puts: 0 }
    }

    fn job(&self, rank: u32, call: Call, site: Option<Site>) -> Job {
        let (home, _) = self.homes[rank as usize % self.homes.len()];
        let job = Job::new(site.unwrap_or(home), register('r', rank, home).0, call);
        Job { value_bytes: self.shape.value_bytes, ..job }
    }
}

impl Stream for Registers {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        Box::new((0..self.shape.objects).map(|rank| self.job(rank, Call::Put { value: 0 }, None)))
    }

    fn rate(&self, _at: f64) -> f64 {
        self.rate
    }

    fn next(&mut self, _at: f64, rng: &mut Rng) -> Option<Job> {
        let writes = rng.f64() * 100.0 < self.shape.writes;
        self.puts += u64::from(writes);
        let call = if writes { Call::Put { value: self.puts } } else { Call::Get };
        let rank = zipf(0, self.shape.objects, rng);
        let (_, clients) = &self.homes[rank as usize % self.homes.len()];
        Some(self.job(rank, call, Some(pick(clients, rng))))
    }
}
