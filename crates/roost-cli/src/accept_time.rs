//! `roost accept-time`: gives nodes the time that this machine's clock and their own wall clocks agree
//! on. That ends a wait after a power cut, or a dispute.

use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use roost_client::{Error, Method, Target};
use roost_core::ids::NodeId;
use roost_core::time::{MAX_STEERING, OperatorsClock, TimeOrder, Timestamp};
use roost_node::admin::time::{self, Clocks, Order};
use roost_node::control::NodeReport;

use crate::output;
use crate::remote::{CALLS_AT_ONCE, Remote};

/// Nodes that have just started listen for a running clock for 2 s before they take an order.
const ROUNDS: usize = 32;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);

const MAX_SILENT: usize = 2;

/// A slower answer says too little of when the node read its clocks. Nodes set the same limit.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(1500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The largest jump of a disputed time that you agree to, negative for one back. A wait after a
    /// power cut ends without it
    #[arg(long, allow_negative_numbers = true)]
    by_seconds: Option<i64>,
}

/// What the nodes that answer say of their time. Each number is how many milliseconds most wall clocks
/// are ahead of it.
#[derive(Default)]
pub struct Troubles {
    /// They wait for an order, which only counts the outage.
    outages: Vec<(NodeId, i64)>,
    /// An order would make their time jump, or take it below their logs.
    jumps: Vec<(NodeId, i64)>,
    /// They have no time, and have yet to hear enough members.
    seeking: Vec<NodeId>,
    /// They have no time for an order to split.
    timeless: Vec<NodeId>,
    silent: Vec<NodeId>,
    answers: usize,
}

pub async fn run(Args { target, by_seconds }: Args) -> Result<()> {
    let remote = Remote::connect(target).await?;
    let by_ms = by_seconds.map(|seconds| seconds.saturating_mul(1000));
    output::print(&format_args!("{}\n", accept(&remote, by_ms).await?))
}

/// For a cluster on one machine, whose clock is the only one. Returns by how many seconds the time
/// jumped, if it was disputed.
pub async fn accept_any_jump(remote: &Remote) -> Result<Option<i64>> {
    let Some(by_ms) = largest(&Troubles::survey(remote).await.jumps) else { return Ok(None) };
    accept(remote, Some(by_ms)).await?;
    Ok(Some(seconds(by_ms)))
}

pub fn own_clock() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Fails unless this machine's clock bears out the cluster's `time`, which was read since `asked_at`.
pub fn require_true_time(asked_at: Timestamp, time: Timestamp) -> Result<()> {
    let clock = OperatorsClock { earliest: asked_at, latest: own_clock() };
    ensure!(
        clock.agrees_with(time),
        "the cluster's time is {} from this machine's clock, and may be 250 ms at most. Put the \
         wrong clocks right. If those were the cluster's, then run `roost accept-time`",
        offset(time, clock)
    );
    Ok(())
}

/// Gives orders until no node needs one, and says what became of the time.
async fn accept(remote: &Remote, by_ms: Option<i64>) -> Result<String> {
    let (mut outage_ms, mut has_jumped, mut wrong_clocks) = (None, false, Vec::new());
    let mut troubles = Troubles::survey(remote).await;
    for _ in 0..ROUNDS {
        let jumps = troubles.jumps_agreed_to(remote, by_ms, has_jumped);
        // Nodes that wait get their order first, whatever is wrong with the rest.
        let jumps = if troubles.outages.is_empty() { jumps? } else { jumps.unwrap_or_default() };
        if troubles.outages.is_empty() && jumps.is_empty() && troubles.seeking.is_empty() {
            break;
        }
        outage_ms = outage_ms.or(largest(&troubles.outages));
        has_jumped |= !jumps.is_empty();
        let outages = troubles.outages.iter().map(|&(node, _)| (node, None));
        let orders = outages.chain(jumps.into_iter().map(|(node, it)| (node, Some(it))));
        let given = stream::iter(orders).map(|(node, jump_ms)| order(remote, node, jump_ms));
        wrong_clocks = given.buffered(CALLS_AT_ONCE).filter_map(async |it| it).collect().await;
        tokio::time::sleep(BETWEEN_ROUNDS).await;
        troubles = Troubles::survey(remote).await;
    }
    troubles.require_none(remote, &wrong_clocks)?;
    let outcome = match (by_ms.filter(|_| has_jumped), outage_ms) {
        (Some(by_ms), _) => format!("The cluster's time jumped by {} s.", seconds(by_ms)),
        (None, Some(ms)) => format!("The nodes have the time, {} s after their logs.", seconds(ms)),
        (None, None) => "No node waits for an order, so there is nothing to accept.".into(),
    };
    Ok(match troubles.seeking.is_empty() {
        true => outcome,
        false => format!("{outcome} {}.", troubles.describe_seeking(remote)),
    })
}

/// Returns what is wrong with the node's wall clock, if anything. The next survey shows whether the
/// order held.
async fn order(remote: &Remote, node: NodeId, jump_ms: Option<i64>) -> Option<String> {
    let earliest = own_clock();
    let answer = remote.call::<Clocks>(node, Method::GET, time::PATH, &()).await;
    let clock = OperatorsClock { earliest, latest: own_clock() };
    let name = remote.name(node);
    let Clocks { process, monotonic, wall } = answer.ok()?;
    if clock.latest.since(earliest) > MAX_ROUND_TRIP {
        return Some(format!("{name} answers too slowly to tell"));
    }
    let order = Order { process, order: TimeOrder { at: monotonic, clock, jump_ms } };
    let _ = remote.call::<()>(node, Method::PUT, time::PATH, &order).await;
    (!clock.agrees_with(wall)).then(|| format!("{name} is {}", offset(wall, clock)))
}

impl Troubles {
    pub fn of<'a>(reports: impl Iterator<Item = (NodeId, &'a NodeReport)>) -> Self {
        let mut troubles = Self::default();
        for (node, report) in reports {
            troubles.answers += 1;
            troubles.timeless.extend(report.awaits_time_order.then_some(node));
            match report.clock_dispute_ms {
                Some(ms) if report.seeks_time && (ms >= 0 || is_about(ms, 0)) => {
                    troubles.outages.push((node, ms));
                }
                Some(ms) => troubles.jumps.push((node, ms)),
                None => troubles.seeking.extend(report.seeks_time.then_some(node)),
            }
        }
        troubles
    }

    async fn survey(remote: &Remote) -> Self {
        let reports: Vec<(_, Result<_, Error>)> = remote.reports_of(remote.config.nodes()).await;
        let answers = reports.iter().filter_map(|(node, it)| Some((*node, it.as_ref().ok()?)));
        let silent = reports.iter().filter(|it| it.1.is_err()).map(|it| it.0).collect();
        Self { silent, ..Self::of(answers) }
    }

    /// For `roost status`.
    pub fn advice(&self) -> Option<String> {
        if let Some(outage_ms) = largest(&self.outages) {
            return Some(format!(
                "Nodes wait for the time, since no clock is known to have run through their outage. \
                 Most wall clocks say that it took {} s. Check them and this machine's, and run \
                 `roost accept-time`. That rings every timer that fell due meanwhile.",
                seconds(outage_ms)
            ));
        }
        Some(format!("The time is disputed: {}.", advice_on_jump(largest(&self.jumps)?)))
    }

    /// Smaller jumps the same way are made too, since metros keep their times apart. Once some are
    /// `under_way`, the one that was named may be gone.
    fn jumps_agreed_to(
        &self,
        remote: &Remote,
        by_ms: Option<i64>,
        under_way: bool,
    ) -> Result<Vec<(NodeId, i64)>> {
        let Some(largest) = largest(&self.jumps) else { return Ok(Vec::new()) };
        let mut jumps = self.jumps.clone();
        // Nodes that do not answer take the time only from members of their own shards, so most of
        // every shard must answer. Any three might be most of one.
        if self.silent.len() > MAX_SILENT || self.silent.len() >= self.answers {
            jumps.retain(|it| self.timeless.contains(&it.0));
            ensure!(
                !jumps.is_empty(),
                "most members of every shard must answer, and these nodes do not: {}. Start them, \
                 or declare them lost",
                remote.names(&self.silent)
            );
        }
        let Some(by_ms) = by_ms else { bail!(advice_on_jump(largest)) };
        let is_named = under_way || jumps.iter().any(|it| is_about(it.1, by_ms));
        ensure!(is_named, "that is not the jump: {}", advice_on_jump(largest));
        jumps.retain(|it| is_about(it.1, by_ms) || (by_ms.min(0)..=by_ms.max(0)).contains(&it.1));
        Ok(jumps)
    }

    fn require_none(&self, remote: &Remote, wrong_clocks: &[String]) -> Result<()> {
        ensure!(self.answers > self.seeking.len(), self.describe_seeking(remote));
        let unsettled = [&self.outages[..], &self.jumps].concat();
        let Some(largest) = largest(&unsettled) else { return Ok(()) };
        let names = remote.names(unsettled.iter().map(|(node, _)| node));
        ensure!(
            wrong_clocks.is_empty(),
            "{names} refused the order: three wall clocks of a shard must be within 250 ms of this \
             machine's. By it, {}. Put the wrong clocks right, and try again",
            wrong_clocks.join(", ")
        );
        bail!("the time of {names} is still not settled: {}", advice_on_jump(largest))
    }

    fn describe_seeking(&self, remote: &Remote) -> String {
        format!(
            "These nodes have no time yet, and wait to hear more members of their shards: {}",
            remote.names(&self.seeking)
        )
    }
}

fn is_about(jump_ms: i64, by_ms: i64) -> bool {
    Duration::from_millis(jump_ms.abs_diff(by_ms)) <= MAX_STEERING
}

fn largest(jumps: &[(NodeId, i64)]) -> Option<i64> {
    jumps.iter().map(|it| it.1).max_by_key(|it| it.unsigned_abs())
}

fn seconds(millis: i64) -> i64 {
    (millis as f64 / 1e3).round() as i64
}

fn offset(time: Timestamp, clock: OperatorsClock) -> String {
    let own = clock.earliest.0.midpoint(clock.latest.0);
    format!("{:+.1} s", (time.0 as f64 - own as f64) / 1e3)
}

fn advice_on_jump(jump_ms: i64) -> String {
    let seconds = seconds(jump_ms);
    let (side, effect) = if seconds >= 0 {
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
