//! Makes one site's nodes fail and recover over and over, for a part of the run.

use std::ops::Range;

use anyhow::Result;
use futures_util::future::LocalBoxFuture;

use super::{Network, Processes};
use crate::run::{Script, Stage};
use crate::world::{Site, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Ailment {
    /// Paused for 700 ms in every 2 s
    Pauses,
    /// Paused for 90 ms in every 100, as under a quota of a tenth of a core
    Starvation,
    /// Cut off every other half second
    Cuts,
    /// Killed and started again every 2 s
    Restarts,
    /// Cut off once, for the whole time
    LongCut,
}

impl Ailment {
    /// The seconds for which it lasts, and after which it returns.
    fn rhythm(self) -> (f64, f64) {
        match self {
            Self::Pauses => (0.7, 2.0),
            Self::Starvation => (0.09, 0.1),
            Self::Cuts => (0.5, 1.0),
            Self::Restarts => (0.0, 2.0),
            Self::LongCut => (f64::INFINITY, f64::INFINITY),
        }
    }
}

pub struct Ailing {
    ailment: Ailment,
    site: Site,
    seconds: Range<f64>,
    /// `None` for a cut, which also works on a test bed's separate machines.
    processes: Option<Processes>,
}

impl Ailing {
    pub fn new(world: &World, ailment: Ailment, site: Site, seconds: Range<f64>) -> Result<Self> {
        let is_cut = matches!(ailment, Ailment::Cuts | Ailment::LongCut);
        let processes = (!is_cut).then(|| Processes::of(world)).transpose()?;
        Ok(Self { ailment, site, seconds, processes })
    }

    async fn set(&mut self, is_ill: bool, world: &World, network: &Network<'_>) -> Result<()> {
        let nodes = world.node_numbers_in(self.site);
        match (&mut self.processes, self.ailment, is_ill) {
            (None, _, true) => {
                let others: Vec<_> = world.map.sites().filter(|&it| it != self.site).collect();
                network.partition(&[self.site], &others, false).await
            }
            (None, _, false) => network.partition(&[], &[], false).await,
            (Some(processes), Ailment::Restarts, true) => processes.kill(&nodes).await,
            (Some(processes), Ailment::Restarts, false) => {
                nodes.into_iter().try_for_each(|node| processes.start(node))
            }
            (Some(processes), _, true) => nodes.into_iter().try_for_each(|it| processes.pause(it)),
            (Some(processes), _, false) => {
                nodes.into_iter().try_for_each(|it| processes.resume(it))
            }
        }
    }
}

impl Script for Ailing {
    fn run<'a>(&'a mut self, stage: &'a Stage<'a>) -> LocalBoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let (world, (lasts, period)) = (stage.world(), self.ailment.rhythm());
            let (network, Range { start, end }) = (Network::new(world)?, self.seconds.clone());
            let name = world.map.name(self.site);
            let mut next = start;
            while next < end && stage.reach(next).await {
                if next == start {
                    stage.note(format!("{name} begins to ail"));
                }
                self.set(true, world, &network).await?;
                stage.reach(end.min(next + lasts)).await;
                self.set(false, world, &network).await?;
                next += period;
            }
            stage.note(format!("{name} is left in peace"));
            Ok(())
        })
    }
}
