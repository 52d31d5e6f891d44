//! Takes machines away at set times, for the rest of the run.

use anyhow::Result;
use futures_util::future::LocalBoxFuture;

use super::Processes;
use crate::run::{Script, Stage};
use crate::world::World;

pub struct Losses {
    processes: Processes,
    /// Each second at which nodes are lost, and their positions in the cluster.
    schedule: Vec<(f64, Vec<usize>)>,
    freeze: bool,
}

impl Losses {
    /// The nodes are destroyed with their disks, and their connections close at once.
    pub fn new(world: &World, schedule: Vec<(f64, Vec<usize>)>) -> Result<Self> {
        Ok(Self { processes: Processes::of(world)?, schedule, freeze: false })
    }

    /// Freezes the nodes instead, so that they close nothing, as when a machine loses its power.
    pub fn by_freezing(self, freeze: bool) -> Self {
        Self { freeze, ..self }
    }

    /// For a script that chooses its nodes as it runs.
    pub async fn strike(&mut self, stage: &Stage<'_>, nodes: &[usize]) -> Result<()> {
        let name = |&node: &usize| stage.world().cluster.nodes[node].name.as_str();
        let names: Vec<_> = nodes.iter().map(name).collect();
        if self.freeze {
            stage.note(format!("frozen: {}", names.join(", ")));
            nodes.iter().try_for_each(|&node| self.processes.pause(node))
        } else {
            stage.note(format!("lost with their disks: {}", names.join(", ")));
            self.processes.destroy(nodes).await
        }
    }
}

impl Script for Losses {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            for (second, nodes) in std::mem::take(&mut self.schedule) {
                if stage.reach(second).await {
                    self.strike(stage, &nodes).await?;
                }
            }
            Ok(())
        })
    }
}
