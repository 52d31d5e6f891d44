//! A seeded series of faults on real processes, each undone before the next.
//!
//! The faults stay within what Roost promises to survive: at most two disks are old or empty at
//! once. So the cluster must become healthy again, and the run fails if it does not.

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::LocalBoxFuture;

use super::{Network, Processes};
use crate::run::{Script, Stage};
use crate::world::{Site, pick};

const RECOVERY_SECONDS: f64 = 60.0;
/// Long enough for shards to begin replacing a member.
const LONG_FAULT_SECONDS: f64 = 15.0;
const LONG_FAULT_SHARE: f64 = 0.1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Kill one or two nodes, and start them again
    Kill,
    /// Kill every node at once, and start them again
    KillAll,
    /// Freeze one or two nodes with their sockets open
    Pause,
    /// Cut some sites off from the rest
    Partition,
    /// Lose only what some sites send, or only what they are sent
    OneWay,
    /// Bring one or two nodes back with empty disks
    EmptyDisk,
    /// Bring one or two nodes back with their disks as they were a few seconds earlier
    OldDisk,
    /// Move the busiest objects about, through all the other faults
    Move,
}

pub struct Chaos {
    /// Never empty, and without `Move`.
    pub faults: Vec<Fault>,
    /// Victims are drawn from around these sites.
    pub busy: Vec<Site>,
    pub processes: Processes,
    pub rng: Rng,
}

impl Script for Chaos {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let network = Network::new(stage.world())?;
            let mut round = Vec::new();
            while stage.reach(stage.second().max(0.0) + 0.5 + self.rng.f64()).await
                && stage.second() < stage.window.seconds()
            {
                if round.is_empty() {
                    round.clone_from(&self.faults);
                    self.rng.shuffle(&mut round);
                }
                let fault = round.pop().expect("there are faults to choose from");
                self.inflict(fault, stage, &network).await?;
            }
            recovered(stage, &network).await
        })
    }
}

impl Chaos {
    async fn inflict(
        &mut self,
        fault: Fault,
        stage: &Stage<'_>,
        network: &Network<'_>,
    ) -> Result<()> {
        let world = stage.world();
        let long = self.rng.f64() < LONG_FAULT_SHARE && fault != Fault::KillAll;
        let seconds = if long { LONG_FAULT_SECONDS } else { 0.2 + 3.0 * self.rng.f64() };
        let cuts = matches!(fault, Fault::Partition | Fault::OneWay);
        let sites = self.victims(stage, if cuts { 5 } else { 2 });
        let mut nodes: Vec<_> =
            sites.iter().map(|&site| pick(&world.node_numbers_in(site), &mut self.rng)).collect();
        let mut names: Vec<_> = sites.iter().map(|&site| world.map.name(site)).collect();
        if fault == Fault::KillAll {
            (nodes, names) = ((0..world.cluster.nodes.len()).collect(), vec!["every site"]);
        }
        if matches!(fault, Fault::EmptyDisk | Fault::OldDisk) {
            recovered(stage, network).await?;
        }
        stage.note(format!("{fault:?} in {} for {seconds:.1} s", names.join(", ")));
        match fault {
            Fault::Kill | Fault::KillAll => self.processes.kill(&nodes).await?,
            Fault::EmptyDisk => self.processes.destroy(&nodes).await?,
            Fault::OldDisk => self.roll_back(&nodes, stage).await?,
            Fault::Pause => nodes.iter().try_for_each(|&node| self.processes.pause(node))?,
            Fault::Partition | Fault::OneWay => self.cut(&sites, fault, stage, network).await?,
            Fault::Move => unreachable!("moves have a script of their own"),
        }
        stage.reach(stage.window.seconds().min(stage.second() + seconds)).await;
        match fault {
            Fault::Pause => nodes.iter().try_for_each(|&node| self.processes.resume(node)),
            _ if cuts => network.partition(&[], &[], false).await,
            _ => {
                nodes.iter().try_for_each(|&node| self.processes.start(node))?;
                // A node that is not listening yet would miss the next change of the links.
                wait_for(stage, async || network.unreachable().await, "has not started").await
            }
        }
    }

    /// Up to `most` sites that share shards with a busy one.
    fn victims(&mut self, stage: &Stage<'_>, most: usize) -> Vec<Site> {
        let centre = pick(&self.busy, &mut self.rng);
        let others = stage.world().map.neighbours(centre).iter().copied().take(4);
        let mut sites: Vec<_> = std::iter::once(centre).chain(others).collect();
        self.rng.shuffle(&mut sites);
        sites.truncate(self.rng.usize(1..=most).min(stage.world().map.sites().len() - 1));
        sites
    }

    async fn cut(
        &mut self,
        sites: &[Site],
        fault: Fault,
        stage: &Stage<'_>,
        network: &Network<'_>,
    ) -> Result<()> {
        let rest: Vec<_> = stage.world().map.sites().filter(|site| !sites.contains(site)).collect();
        let (from, to) = if self.rng.bool() { (sites, &rest[..]) } else { (&rest[..], sites) };
        network.partition(from, to, fault == Fault::OneWay).await
    }

    /// Lets the nodes acknowledge writes for a while, then kills them and takes those writes away.
    async fn roll_back(&mut self, nodes: &[usize], stage: &Stage<'_>) -> Result<()> {
        let copies = tempfile::tempdir()?;
        let copy_of = |node: usize| copies.path().join(node.to_string());
        for &node in nodes {
            self.processes.pause(node)?;
            self.processes.save_disk(node, &copy_of(node))?;
            self.processes.resume(node)?;
        }
        stage.reach(stage.second() + 2.0).await;
        self.processes.kill(nodes).await?;
        nodes.iter().try_for_each(|&node| self.processes.restore_disk(node, &copy_of(node)))
    }
}

async fn recovered(stage: &Stage<'_>, network: &Network<'_>) -> Result<()> {
    wait_for(stage, async || network.unhealthy().await, "has not become healthy").await
}

/// Waits until `laggards` names no node.
async fn wait_for(
    stage: &Stage<'_>,
    laggards: impl AsyncFn() -> Vec<String>,
    fault: &str,
) -> Result<()> {
    let deadline = stage.second() + RECOVERY_SECONDS;
    loop {
        let nodes = laggards().await;
        if nodes.is_empty() || !stage.reach(stage.second() + 0.1).await {
            return Ok(());
        }
        ensure!(stage.second() < deadline, "{} {fault} in {RECOVERY_SECONDS} s", nodes.join(", "));
    }
}
