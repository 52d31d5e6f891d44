//! `roost demo`: an on-sale on a throwaway cluster, of which nothing is left afterwards.

use std::process::ExitCode;

use anyhow::{Result, bail};

use crate::dev::{self, LocalCluster};
use crate::signals::StopSignals;

pub async fn run() -> Result<ExitCode> {
    let mut stop = StopSignals::listen()?;
    let dir = tempfile::Builder::new().prefix("roost-demo-").tempdir()?;
    println!("Starting ten nodes: five sites around New York and five around London.");
    let mut cluster = LocalCluster::start(&dev::Args::scratch(dir.path()))?;
    let sale = async {
        cluster.publish_once_serving().await?;
        let dir = dir.path().to_owned();
        let mut sale = tokio::task::spawn_blocking(move || roost_bench::demo(&dir));
        loop {
            tokio::select! {
                verdict = &mut sale => return verdict?,
                // The sale kills a site, whose processes must be reaped to be gone.
                _ = cluster.next_end() => {}
            }
        }
    };
    tokio::select! {
        () = stop.arrive() => bail!("interrupted"),
        all_right = sale => Ok(if all_right? { ExitCode::SUCCESS } else { ExitCode::FAILURE }),
    }
}
