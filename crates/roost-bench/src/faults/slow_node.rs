//! Keeps pausing one node for a part of the run, and notes what it says to a load balancer.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::LocalBoxFuture;
use roost_client::Method;

use super::Processes;
use crate::run::{Script, Stage};
use crate::world::World;

const ASK_EVERY_SECONDS: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Slowness {
    /// Stopped for 9 ms in every 12, as on a core that it shares with three busy programs
    Starved,
    /// Stopped for 50 ms in every 200
    Paused,
}

pub struct SlowNode {
    processes: Processes,
    node: usize,
    slowness: Slowness,
    seconds: Range<f64>,
    run_ends: f64,
}

impl SlowNode {
    pub fn new(
        world: &World,
        node: usize,
        slowness: Slowness,
        seconds: Range<f64>,
        run_ends: f64,
    ) -> Result<Self> {
        Ok(Self { processes: Processes::of(world)?, node, slowness, seconds, run_ends })
    }

    async fn slow_down(&self, stage: &Stage<'_>, name: &str) -> Result<()> {
        let (lasts, period) = match self.slowness {
            Slowness::Starved => (0.009, 0.012),
            Slowness::Paused => (0.05, 0.2),
        };
        let mut next = self.seconds.start;
        stage.reach(next).await;
        stage.note(format!("{name} turns slow"));
        while next < self.seconds.end && stage.reach(next).await {
            self.processes.pause(self.node)?;
            stage.reach(next + lasts).await;
            self.processes.resume(self.node)?;
            next += period;
        }
        stage.note(format!("{name} is left in peace"));
        Ok(())
    }

    async fn watch_readiness(&self, stage: &Stage<'_>, name: &str) -> Result<()> {
        let client = stage.world().client_of_each_node(Duration::from_secs(2))?.remove(self.node);
        let (mut next, mut was_ready) = (0.0, true);
        while next < self.run_ends && stage.reach(next).await {
            let error = client.request_bytes(Method::GET, "/readyz", &()).await.err();
            if std::mem::replace(&mut was_ready, error.is_none()) != error.is_none() {
                stage.note(match error {
                    Some(error) => format!("{name} fails /readyz: {error}"),
                    None => format!("{name} passes /readyz"),
                });
            }
            next = stage.second() + ASK_EVERY_SECONDS;
        }
        Ok(())
    }
}

impl Script for SlowNode {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let name = &stage.world().cluster.nodes[self.node].name;
            tokio::try_join!(self.slow_down(stage, name), self.watch_readiness(stage, name))?;
            Ok(())
        })
    }
}
