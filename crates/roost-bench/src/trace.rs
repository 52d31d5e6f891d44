//! Where writes' time goes inside the nodes, as they record it while the run is measured.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use roost_client::{Client, Method};
use serde::{Deserialize, Serialize};

use crate::analysis::{Latencies, Summary};
use crate::run::Stage;

/// A node records for a second.
const PATIENCE: Duration = Duration::from_secs(6);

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

pub async fn record(stage: &Stage<'_>) -> Result<Trace> {
    let nodes = stage.world().client_of_each_node(PATIENCE)?;
    let ask = async |node: &Client| {
        node.request::<BTreeMap<Step, BTreeMap<u64, u64>>>(Method::GET, "/v1/admin/trace", &())
            .await
    };
    let mut steps = BTreeMap::<Step, Latencies>::new();
    while stage.reach(0.0).await && stage.second() < stage.window.seconds() - 0.5 {
        let answers = try_join_all(nodes.iter().map(ask)).await;
        let answers = answers.context("cannot trace a node, which needs release 0.3.0 or later")?;
        for (step, counts) in answers.into_iter().flatten() {
            let times = steps.entry(step).or_default();
            counts.into_iter().for_each(|(micros, count)| times.add_many(micros, count));
        }
    }
    steps.remove(&Step::Unknown);
    Ok(steps.into_iter().map(|(step, times)| (step, times.summary())).collect())
}
