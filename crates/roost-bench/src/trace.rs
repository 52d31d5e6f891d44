//! Where writes' time goes inside the nodes, as they record it under the load.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use roost_client::{Client, Method};
use serde::{Deserialize, Serialize};

use crate::analysis::{Latencies, Spread, Summary};
use crate::run::Stage;

/// A node records for a second.
const PATIENCE: Duration = Duration::from_secs(6);
/// Enough for that, and for the nodes to have answered before measuring begins.
pub const WARMUP_SECONDS: f64 = 1.1;
const BUSIEST_OWNERS: usize = 5;

/// In the order in which they are printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    WriteOwnedHere,
    WriteOwnedElsewhere,
    GatewaySends,
    ToOwnerAndBack,
    GatewayAwaitsCopies,
    OwnerReplies,
    FollowerReports,
    Sync,
    PacketWaits,
    RoundWorks,
    RoundIsHeldUp,
    /// One that a later release records.
    #[serde(other)]
    Unknown,
}

pub type Trace = BTreeMap<Step, Summary>;

#[derive(Default, Serialize)]
pub struct Traces {
    /// Of all nodes together.
    #[serde(skip_serializing_if = "Trace::is_empty")]
    pub trace: Trace,
    /// Of those that took the most writes as owners, busiest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub busiest_owners: Vec<NodeTrace>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub across_nodes: BTreeMap<Step, Spread>,
}

#[derive(Serialize)]
pub struct NodeTrace {
    pub node: String,
    pub trace: Trace,
}

/// For each step, how often it took so many microseconds.
type Counts = BTreeMap<Step, BTreeMap<u64, u64>>;

/// Records second after second, for as long as the next would begin within `starts`.
pub async fn record(stage: &Stage<'_>, starts: Range<f64>) -> Result<Traces> {
    let clients = stage.world().client_of_each_node(PATIENCE)?;
    let ask =
        async |node: &Client| node.request::<Counts>(Method::GET, "/v1/admin/trace", &()).await;
    let mut nodes = Vec::from_iter(stage.world().cluster.nodes.iter().map(|it| (it, Vec::new())));
    while stage.reach(starts.start).await && stage.second() < starts.end {
        let answers = try_join_all(clients.iter().map(ask)).await;
        let answers = answers.context("cannot trace a node, which needs release 0.3.0 or later")?;
        nodes.iter_mut().zip(answers).for_each(|((_, seconds), counts)| seconds.push(counts));
    }
    nodes.sort_by_cached_key(|(_, seconds)| Reverse(seconds.iter().map(owned_writes).sum::<u64>()));
    let trace = summarize(nodes.iter().flat_map(|(_, seconds)| seconds));
    let mut each =
        Vec::from_iter(nodes.iter().map(|(node, seconds)| NodeTrace {
            node: node.name.clone(),
            trace: summarize(seconds),
        }));
    let spread =
        |step| Spread::of(each.iter().filter_map(|it| Some((&*it.node, *it.trace.get(step)?))));
    let across_nodes = trace.keys().map(|step| (*step, spread(step))).collect();
    each.truncate(BUSIEST_OWNERS);
    Ok(Traces { trace, busiest_owners: each, across_nodes })
}

fn owned_writes(counts: &Counts) -> u64 {
    let steps = [Step::WriteOwnedHere, Step::OwnerReplies];
    steps.iter().filter_map(|step| counts.get(step)).flat_map(BTreeMap::values).sum()
}

fn summarize<'a>(all: impl IntoIterator<Item = &'a Counts>) -> Trace {
    let mut steps = BTreeMap::<Step, Latencies>::new();
    for (&step, counts) in all.into_iter().flatten().filter(|(step, _)| **step != Step::Unknown) {
        let times = steps.entry(step).or_default();
        counts.iter().for_each(|(&micros, &count)| times.add_many(micros, count));
    }
    steps.into_iter().map(|(step, times)| (step, times.summary())).collect()
}
