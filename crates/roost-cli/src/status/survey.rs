//! Every node's report at one moment, and what follows from them for each shard.

use std::collections::BTreeMap;

use roost_client::Error;
use roost_core::ids::{NodeId, ShardId};
use roost_core::shard::{ShardRole, ShardStatus};
use roost_node::admin::NodeReport;

use crate::remote::Remote;

pub struct Survey {
    /// Of the nodes that are not gone.
    pub reports: Vec<(NodeId, Result<NodeReport, Error>)>,
    /// Of every shard but those that wait for their node to join.
    pub shards: BTreeMap<ShardId, ShardView>,
}

/// A shard as its best-informed member sees it.
pub struct ShardView {
    pub serving: bool,
    pub leader: Option<NodeId>,
    pub members: Vec<NodeId>,
    pub waits_for: Vec<NodeId>,
    pub advice: Option<String>,
}

impl Survey {
    /// First brings the charter up to date, since it may have come from a node that was fenced or cut
    /// off.
    pub async fn take_afresh(remote: &mut Remote) -> Self {
        loop {
            let survey = Self::take(remote).await;
            if !remote.catch_up(&survey.reports).await {
                return survey;
            }
        }
    }

    pub async fn take(remote: &Remote) -> Self {
        let reports = remote.reports_of(remote.charter.nodes()).await;
        let rank =
            |it: &ShardStatus| (it.serving, it.role == ShardRole::Leader, it.commit, it.last);
        let mut best: BTreeMap<ShardId, &ShardStatus> = BTreeMap::new();
        for status in reports.iter().flat_map(|(_, report)| report).flat_map(|it| &it.status.shards)
        {
            let so_far = best.entry(status.shard).or_insert(status);
            if rank(status) > rank(so_far) {
                *so_far = status;
            }
        }
        let map = &remote.charter.map;
        let view = |shard| match best.get(&shard) {
            Some(&status) => ShardView::from(status.clone()),
            None => ShardView::unheard(remote, &map.shard(shard).founders),
        };
        let mut shards: BTreeMap<_, _> =
            map.shard_ids().map(|shard| (shard, view(shard))).collect();
        shards.retain(|&shard, view| view.serving || !map.is_joining(map.shard(shard).anchor));
        Self { shards, reports }
    }
}

impl From<ShardStatus> for ShardView {
    fn from(ShardStatus { serving, leader, members, waits_for, advice, .. }: ShardStatus) -> Self {
        Self { serving, leader, members, waits_for, advice }
    }
}

impl ShardView {
    fn unheard(remote: &Remote, founders: &[NodeId]) -> Self {
        let mut members = founders.to_vec();
        members.sort();
        let advice = format!("has no member that answers; it began on {}", remote.names(&members));
        Self {
            serving: false,
            leader: None,
            waits_for: members.clone(),
            members,
            advice: Some(advice),
        }
    }
}
