//! `roost accept-time`: makes the cluster's time jump to what most wall clocks say.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use roost_client::{Error, Method, Target};
use roost_core::ids::NodeId;
use roost_core::time::MAX_STEERING;
use roost_node::control::NodeReport;

use crate::output;
use crate::remote::{CALLS_AT_ONCE, Remote};

/// A node may come to dispute its time a moment after the others, as it hears more clocks.
const ROUNDS: usize = 20;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);

const MAX_SILENT: usize = 2;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The largest jump that you agree to, negative for one back. Without it, nothing is changed
    #[arg(long, allow_negative_numbers = true)]
    by_seconds: Option<i64>,
}

/// Each node that disputes its time, and how many milliseconds most clocks are ahead of that.
type Disputes = Vec<(NodeId, i64)>;

/// The nodes that get the order.
#[derive(Clone, Copy, PartialEq)]
enum Recipients {
    All,
    /// These have no time yet, so none is left behind with another.
    InDoubt,
}

pub async fn run(Args { target, by_seconds }: Args) -> Result<()> {
    let remote = Remote::connect(target).await?;
    let recipients = choose_recipients(&remote).await?;
    let disputes = survey(&remote, recipients).await?;
    if disputes.is_empty() {
        return output::print(&"No node's time is disputed, so there is nothing to accept.\n");
    }
    let seconds = by_seconds.with_context(|| advice(&disputes))?;
    let by_ms = seconds.saturating_mul(1000);
    let is_named = disputes.iter().any(|it| is_about(it.1, by_ms));
    ensure!(is_named, "that is not the jump: {}", advice(&disputes));
    accept_up_to(&remote, recipients, disputes, by_ms).await?;
    output::print(&format_args!("The cluster's time jumped by {seconds} s.\n"))
}

/// For a cluster on one machine, whose clock is the only one. Returns by how many seconds the time
/// jumped, if it was disputed.
pub async fn accept_any_jump(remote: &Remote) -> Result<Option<i64>> {
    let disputes = survey(remote, Recipients::All).await?;
    let by_ms = largest(&disputes);
    if disputes.is_empty() {
        return Ok(None);
    }
    accept_up_to(remote, Recipients::All, disputes, by_ms).await?;
    Ok(Some(seconds(by_ms)))
}

/// Smaller jumps the same way are made too: after an outage that was not counted, each metro runs on
/// from its own logs, so no two are equally late.
async fn accept_up_to(
    remote: &Remote,
    recipients: Recipients,
    mut disputes: Disputes,
    by_ms: i64,
) -> Result<()> {
    let is_agreed = |it: i64| is_about(it, by_ms) || (by_ms.min(0)..=by_ms.max(0)).contains(&it);
    for _ in 0..ROUNDS {
        let agreed = stream::iter(disputes.iter().filter(|it| is_agreed(it.1)));
        // The next survey shows whom an order did not reach.
        let order = async |&(node, jump_ms): &(NodeId, i64)| {
            let _ = remote.call::<()>(node, Method::PUT, "/v1/admin/time", &jump_ms).await;
        };
        agreed.for_each_concurrent(CALLS_AT_ONCE, order).await;
        tokio::time::sleep(BETWEEN_ROUNDS).await;
        disputes = survey(remote, recipients).await?;
        if disputes.is_empty() {
            return Ok(());
        }
    }
    let names = remote.names(disputes.iter().map(|(node, _)| node));
    bail!("the time of {names} is still disputed: {}", advice(&disputes))
}

fn is_about(jump_ms: i64, by_ms: i64) -> bool {
    Duration::from_millis(jump_ms.abs_diff(by_ms)) <= MAX_STEERING
}

fn largest(disputes: &Disputes) -> i64 {
    disputes.iter().map(|it| it.1).max_by_key(|it| it.unsigned_abs()).unwrap_or(0)
}

fn seconds(millis: i64) -> i64 {
    (millis as f64 / 1e3).round() as i64
}

async fn choose_recipients(remote: &Remote) -> Result<Recipients> {
    let reports = remote.reports_of(remote.config.nodes()).await;
    match require_most_members(remote, &reports) {
        Err(_) if reports.iter().flat_map(|it| &it.1).any(|it| it.is_in_doubt_of_time) => {
            Ok(Recipients::InDoubt)
        }
        outcome => outcome.map(|()| Recipients::All),
    }
}

/// Nodes that do not answer take the time only from members of their own shards, so most of every
/// shard must answer. Any three might be most of one.
fn require_most_members(
    remote: &Remote,
    reports: &[(NodeId, Result<NodeReport, Error>)],
) -> Result<()> {
    let silent: Vec<_> = reports.iter().filter(|it| it.1.is_err()).map(|it| it.0).collect();
    let names = remote.names(&silent);
    ensure!(
        silent.len() <= MAX_SILENT && 2 * silent.len() < reports.len(),
        "most members of every shard must answer, and these nodes do not: {names}. \
         Start them, or declare them lost"
    );
    Ok(())
}

async fn survey(remote: &Remote, recipients: Recipients) -> Result<Disputes> {
    let reports = remote.reports_of(remote.config.nodes()).await;
    if recipients == Recipients::All {
        require_most_members(remote, &reports)?;
    }
    let dispute = |(node, report): (_, Result<NodeReport, _>)| {
        let report =
            report.ok().filter(|it| recipients == Recipients::All || it.is_in_doubt_of_time)?;
        Some((node, report.clock_dispute_ms?))
    };
    Ok(reports.into_iter().filter_map(dispute).collect())
}

pub fn advice(disputes: &Disputes) -> String {
    let seconds = seconds(largest(disputes));
    if is_about(largest(disputes), 0) {
        return format!(
            "the clocks disagree on how long the machines were off. Mend those that are wrong. If \
             most are right, `roost accept-time --by-seconds {seconds}` goes by them, and rings \
             every timer that they show to be due"
        );
    }
    let (side, effect) = if seconds > 0 {
        (
            "ahead of",
            "That rings every timer and expires every object that falls due within the jump, for good",
        )
    } else {
        ("behind", "Tokens that expired within the jump are then good again")
    };
    format!(
        "most wall clocks are up to {} s {side} the cluster's time. If they are wrong, mend them. \
         If they are right, run `roost accept-time --by-seconds {seconds}`. {effect}",
        seconds.unsigned_abs()
    )
}
