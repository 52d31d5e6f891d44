//! `roost drain`: has a node hand over all that it leads, so that stopping it delays no request.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use roost_client::{Method, Target};
use roost_core::ids::NodeId;
use roost_node::admin::NodeReport;

use crate::remote::Remote;

const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// It stays drained until it next starts
    node: String,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = Remote::connect(args.target).await?;
    drain(&remote, remote.node_named(&args.node)?).await?;
    println!("{} leads nothing, and may be stopped.", args.node);
    Ok(())
}

pub async fn drain(remote: &Remote, node: NodeId) -> Result<()> {
    let name = remote.name(node);
    let client = remote.client_of(node).patience(Duration::from_secs(5)).build()?;
    let began = Instant::now();
    loop {
        let report = client.request::<NodeReport>(Method::PUT, "/v1/admin/drain", &()).await;
        if report.with_context(|| format!("cannot drain {name}"))?.drained {
            return Ok(());
        }
        ensure!(
            began.elapsed() < PATIENCE,
            "{name} still leads shards that no other member can take; `roost status` says why"
        );
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
