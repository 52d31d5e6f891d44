//! No load, to see what a node costs at rest. First a write through each site is read back from
//! the farthest one, to show that the whole cluster serves.

use anyhow::Result;
use fastrand::Rng;
use roost_check::Call;

use super::register;
use crate::job::Job;
use crate::plan::{Brief, Plan, Stream, Workload};
use crate::world::Site;

const READ_RATE: f64 = 500.0;

#[derive(Debug, clap::Args)]
pub struct Idle {
    /// Registers to make first, spread over the sites [default: one in each]
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    objects: u32,
}

impl Workload for Idle {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let map = &brief.world.map;
        let farthest: Vec<_> =
            map.sites().filter_map(|site| map.neighbours(site).last().copied()).collect();
        Ok(Plan::of(Rest { objects: self.objects.max(farthest.len() as u32), farthest, read: 0 }))
    }
}

struct Rest {
    objects: u32,
    farthest: Vec<Site>,
    read: usize,
}

impl Stream for Rest {
    fn setup(&self) -> Box<dyn Iterator<Item = Job> + '_> {
        let sites = (0..self.farthest.len()).cycle();
        Box::new((0..self.objects).zip(sites).map(|(number, site)| register('i', number, site).1))
    }

    fn rate(&self, at: f64) -> f64 {
        if at < 0.0 { READ_RATE } else { f64::MIN_POSITIVE }
    }

    fn next(&mut self, _at: f64, _: &mut Rng) -> Option<Job> {
        let (home, &far) = (self.read, self.farthest.get(self.read)?);
        self.read += 1;
        Some(Job::new(far, register('i', home as u32, home).0, Call::Get))
    }
}
