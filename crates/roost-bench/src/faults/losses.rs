//! Destroys machines with their disks at set times, for good.

use anyhow::Result;
use futures_util::future::LocalBoxFuture;

use super::Processes;
use crate::engine::Stage;
use crate::plan::Script;
use crate::world::World;

pub struct Losses {
    processes: Processes,
    /// Each second at which nodes are lost, and their positions in the cluster.
    schedule: Vec<(f64, Vec<usize>)>,
}

impl Losses {
    pub fn new(world: &World, schedule: Vec<(f64, Vec<usize>)>) -> Result<Self> {
        Ok(Self { processes: Processes::of(world)?, schedule })
    }
}

impl Script for Losses {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for (second, nodes) in &self.schedule {
                if stage.reach(*second).await {
                    let name = |&node: &usize| stage.world().cluster.nodes[node].name.as_str();
                    let names: Vec<_> = nodes.iter().map(name).collect();
                    stage.note(format!("lost with their disks: {}", names.join(", ")));
                    self.processes.destroy(nodes).await?;
                }
            }
            Ok(())
        })
    }
}
