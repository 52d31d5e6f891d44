//! `roost accept-time`: makes the cluster's time jump to what most wall clocks say.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use roost_client::{Method, Target};
use roost_core::ids::NodeId;
use roost_core::time::MAX_STEERING;
use roost_node::admin::NodeReport;

use crate::output;
use crate::remote::Remote;

/// A node may come to dispute its time a moment after the others, as it hears more clocks.
const ROUNDS: usize = 20;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);

const MAX_SILENT: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The jump that you agree to, negative for one back. Without it, nothing is changed
    #[arg(long, allow_negative_numbers = true)]
    by_seconds: Option<i64>,
}

/// Each node that disputes its time, and how many milliseconds most clocks are ahead of that.
type Disputes = Vec<(NodeId, i64)>;

pub async fn run(Args { target, by_seconds }: Args) -> Result<()> {
    let remote = Remote::connect(target).await?;
    let mut disputes = survey(&remote).await?;
    if disputes.is_empty() {
        return output::print(&"No node's time is disputed, so there is nothing to accept.\n");
    }
    let seconds = by_seconds.with_context(|| advice(&disputes))?;
    let by_ms = seconds.saturating_mul(1000);
    let is_agreed = |it: &(_, i64)| Duration::from_millis(it.1.abs_diff(by_ms)) <= MAX_STEERING;
    ensure!(disputes.iter().any(is_agreed), "that is not the jump: {}", advice(&disputes));
    for _ in 0..ROUNDS {
        let nodes = disputes.iter().map(|&(node, _)| node);
        remote.call_each::<()>(nodes, Method::PUT, "/v1/admin/time", &by_ms).await;
        tokio::time::sleep(BETWEEN_ROUNDS).await;
        disputes = survey(&remote).await?;
        if disputes.is_empty() {
            return output::print(&format_args!("The cluster's time jumped by {seconds} s.\n"));
        }
    }
    let names = remote.names(disputes.iter().map(|(node, _)| node));
    bail!("the time of {names} is still disputed: {}", advice(&disputes))
}

/// Nodes that do not answer take the time only from members of their own shards, so most of every
/// shard must answer. Any three might be most of one.
async fn survey(remote: &Remote) -> Result<Disputes> {
    let reports = remote.reports_of(remote.config.nodes()).await;
    let silent: Vec<_> = reports.iter().filter(|it| it.1.is_err()).map(|it| it.0).collect();
    let names = remote.names(&silent);
    ensure!(
        silent.len() <= MAX_SILENT && 2 * silent.len() < reports.len(),
        "most members of every shard must answer, and these nodes do not: {names}. \
         Start them, or declare them lost"
    );
    let dispute =
        |(node, report): (_, Result<NodeReport, _>)| Some((node, report.ok()?.clock_dispute_ms?));
    Ok(reports.into_iter().filter_map(dispute).collect())
}

fn advice(disputes: &Disputes) -> String {
    let mut jumps_ms: Vec<_> = disputes.iter().map(|&(_, by_ms)| by_ms).collect();
    jumps_ms.sort_unstable();
    let seconds = (jumps_ms[jumps_ms.len() / 2] as f64 / 1e3).round() as i64;
    let (side, effect) = if seconds > 0 {
        (
            "ahead of",
            "That rings every timer and expires every object that falls due within the jump, for good",
        )
    } else {
        ("behind", "Tokens that expired within the jump are then good again")
    };
    format!(
        "most wall clocks are {} s {side} the cluster's time. If they are wrong, mend them. \
         If they are right, run `roost accept-time --by-seconds {seconds}`. {effect}",
        seconds.unsigned_abs()
    )
}
