//! One register written at home and read from snapshots far away.

use anyhow::Result;
use fastrand::Rng;
use roost_check::{Call, Micros, Mode};

use super::{Audience, register};
use crate::analysis::{Evidence, Findings, History, Study};
use crate::job::Job;
use crate::plan::{Brief, Plan, Workload};
use crate::world::pick;

const WRITE_RATE: f64 = 200.0;
const READS_PER_SITE: f64 = 200.0;

#[derive(Debug, clap::Args)]
pub struct FarReads {
    /// How many sites read, counted from the farthest [default: all but the owner's]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    reading_sites: Option<u16>,
}

impl Workload for FarReads {
    fn plan(&self, brief: &mut Brief<'_>) -> Result<Plan> {
        let (world, map) = (brief.world, &brief.world.map);
        let home = map.homes(&mut brief.rng)[0];
        let (object, first_put) = register('f', 0, home);
        let count = self.reading_sites.map_or(usize::MAX, usize::from);
        let sites: Vec<_> = map.neighbours(home).iter().copied().rev().take(count).collect();
        let rate = brief.asked_rate.unwrap_or(READS_PER_SITE * sites.len() as f64);
        let writer = Audience::new([first_put], WRITE_RATE, move |_, value, _: &mut Rng| {
            Some(Job::new(home, object, Call::Put { value }))
        });
        let readers = Audience::new([], rate, move |_, _, rng: &mut Rng| {
            Some(Job::new(pick(&sites, rng), object, Call::Get).snapshot())
        });
        let owners = world.nodes_in(home).iter().map(|node| node.name.clone()).collect();
        Ok(Plan::of(writer).with_stream(readers).with_study(Staleness { owners, worst: 0 }))
    }
}

struct Staleness {
    /// The nodes of the owner's site.
    owners: Vec<String>,
    worst: Micros,
}

impl Study for Staleness {
    fn observe(&mut self, history: &History<'_>) -> Option<String> {
        // The writer's site acknowledges in order, so this is sorted by time too.
        let writes = history.acknowledged_writes();
        for (read, _) in history.measured().filter(|(it, _)| it.operation.mode == Mode::Snapshot) {
            let seen = writes.partition_point(|write| write.version() <= read.version());
            if let (Some(missed), Some(_)) = (writes.get(seen), read.version()) {
                self.worst =
                    self.worst.max(read.operation.sent.saturating_sub(missed.operation.ended));
            }
        }
        None
    }

    fn conclude(&self, evidence: &Evidence<'_>) -> Findings {
        let mut findings =
            Findings::from([("worst staleness, ms".to_owned(), self.worst as f64 / 1e3)]);
        if let Some(usage) = evidence.usage {
            let spent = self.owners.iter().filter_map(|node| usage.cpu_seconds_by_node.get(node));
            let cores = spent.sum::<f64>() / evidence.figures.seconds.len() as f64;
            findings.insert("cores used in the owner's site".to_owned(), cores);
        }
        findings
    }
}
