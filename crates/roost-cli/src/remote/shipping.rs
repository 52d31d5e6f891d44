//! What the nodes say of their shipping, and how far a store must reach to have every write so far.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use roost_backup::Moment;
use roost_client::Method;
use roost_core::ids::NodeId;
use roost_node::control::shipping::Report;

use super::Remote;

/// A time that is more recent than this may be on its way to the store.
pub const SHIPPING_PATIENCE: Duration = Duration::from_secs(15);
pub const SHIPPING_POLL: Duration = Duration::from_millis(500);
const REPORT_PATH: &str = "/v1/admin/backup/progress";

#[derive(Default)]
pub struct Shipping {
    /// Of the shard that is furthest behind, among those whose leaders answer.
    pub behind: Duration,
    pub troubles: Vec<String>,
}

impl Shipping {
    pub async fn ask(remote: &Remote, nodes: impl IntoIterator<Item = NodeId>) -> Self {
        let (mut unled, mut shipping) = (remote.config.shards_in_use(), Self::default());
        let mut troubles = BTreeMap::new();
        for (node, report) in reports(remote, nodes).await {
            for shard in report.shards {
                unled.remove(&shard.shard);
                shipping.behind = shipping.behind.max(Duration::from_millis(shard.behind_ms));
                troubles.extend(shard.trouble.map(|why| (shard.shard, (remote.name(node), why))));
            }
        }
        if let Some(first) = unled.first() {
            shipping.troubles.push(format!(
                "{} shards, such as {first}, have no leader that answers, so no later time can be \
                 restored; see `roost status`",
                unled.len()
            ));
        }
        let lines =
            troubles.iter().map(|(shard, (node, why))| format!("shard {shard} on {node}: {why}"));
        shipping.troubles.extend(lines);
        shipping
    }
}

async fn reports(
    remote: &Remote,
    nodes: impl IntoIterator<Item = NodeId>,
) -> Vec<(NodeId, Report)> {
    let answers = remote.call_each(nodes, Method::GET, REPORT_PATH, &()).await;
    answers.into_iter().filter_map(|(node, report)| Some((node, report.ok()?))).collect()
}

/// Waits until the leaders say that they have shipped every write so far. False if they do not.
pub async fn nodes_catch_up(remote: &Remote) -> bool {
    let began = Instant::now();
    while began.elapsed() < SHIPPING_PATIENCE {
        tokio::time::sleep(SHIPPING_POLL).await;
        let (waited, shipping) =
            (began.elapsed(), Shipping::ask(remote, remote.config.nodes()).await);
        if shipping.troubles.is_empty() && shipping.behind < waited {
            return true;
        }
    }
    false
}

/// By one node.
pub async fn cluster_time(remote: &Remote) -> Result<Moment> {
    let Report { now, .. } = remote.client()?.request(Method::GET, REPORT_PATH, &()).await?;
    // It is cut to a whole millisecond, in which entries may have been stamped already.
    Ok(Moment::from(now).plus(Duration::from_micros(999)))
}

/// A time of the present run that has every write so far. Stamps may be ahead of any one node's time.
pub async fn time_of_all_writes(remote: &Remote) -> Result<Moment> {
    let (now, run) = (cluster_time(remote).await?, remote.config.backup().number);
    let stamps = reports(remote, remote.config.nodes()).await.into_iter().map(|it| it.1.stamp);
    Ok(stamps.filter(|it| it.run == run).map(|it| Moment(it.micros)).fold(now, Ord::max))
}
