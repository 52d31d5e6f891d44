//! Finds metros that serve, but cannot reach each other.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use roost_client::Method;
use roost_core::ids::NodeId;
use roost_node::admin::{REACH_TIMEOUT, addressed_to};
use serde::Serialize;

use super::Survey;
use crate::remote::{CALLS_AT_ONCE, Remote};

/// Each site stands for its metro.
#[derive(Serialize)]
pub struct Partition {
    from: Vec<String>,
    cannot_reach: Vec<String>,
}

impl Partition {
    /// One node of each metro calls every other's site. A cut within a metro shows in its shards.
    pub async fn find_all(remote: &Remote, survey: &Survey) -> Vec<Self> {
        let map = &remote.config.map;
        let serves = |shard| survey.shards.get(shard).is_some_and(|it| it.serving);
        let mut speakers = Vec::new();
        for (node, report) in survey.answers().filter(|&(node, _)| map.is_in_service(node)) {
            let site = map.site_of(node);
            // Its wide shard does not count, since that stops on the side that is cut off.
            let serves_there =
                |shard| report.status.shards.iter().any(|it| it.shard == shard && it.serving);
            let mut own = site.shards.iter().copied().filter(|&it| map.shard(it).anchor == node);
            let is_beside =
                |&other: &NodeId| map.share_a_metro(map.node(other).site, map.node(node).site);
            if own.all(serves_there)
                && site.shards.iter().all(serves)
                && !speakers.iter().any(is_beside)
            {
                speakers.push(node);
            }
        }
        let site_name = |node| map.site_of(node).name.clone();
        let sites = Vec::from_iter(speakers.iter().copied().map(site_name));
        let ask = async |node| (node, unreached(remote, node, &sites).await.unwrap_or_default());
        let answers = stream::iter(speakers).map(ask).buffered(CALLS_AT_ONCE);
        let mut alike: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (node, unreached) in answers.collect::<Vec<_>>().await {
            if !unreached.is_empty() {
                alike.entry(unreached).or_default().push(site_name(node));
            }
        }
        alike.into_iter().map(|(cannot_reach, from)| Self { from, cannot_reach }).collect()
    }

    pub fn advice(&self) -> String {
        let (from, to) = (self.from.join(" "), self.cannot_reach.join(" "));
        format!(
            "Calls from around {from} do not reach the objects around {to}, though those serve. \
             Check the network between them. Fence neither side."
        )
    }
}

/// `None` from a node that has just gone down.
async fn unreached(remote: &Remote, node: NodeId, sites: &[String]) -> Option<Vec<String>> {
    let client = remote.client_of(node).patience(2 * REACH_TIMEOUT).without_retries().build();
    let path = addressed_to(node, "/v1/admin/reach");
    client.ok()?.request(Method::POST, &path, &sites).await.ok()
}
