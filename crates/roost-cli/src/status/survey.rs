//! Every node's report at one moment, and what follows from them for each shard.

use std::collections::{BTreeMap, BTreeSet};

use roost_client::Error;
use roost_core::cluster::{ClusterMap, Landmarks, MEMBERS, Waiver};
use roost_core::ids::{NodeId, ShardId};
use roost_core::shard::{ShardRole, ShardStatus, Status, waiver_for};
use roost_node::control::NodeReport;

use crate::remote::Remote;

pub struct Survey {
    /// Of the nodes that are not gone.
    pub reports: Vec<(NodeId, Result<NodeReport, Error>)>,
    /// Of every shard but those that are void, or wait for their node to join.
    pub shards: BTreeMap<ShardId, ShardView>,
}

/// A shard as its best-informed member sees it.
pub struct ShardView {
    /// It can commit.
    pub serving: bool,
    pub leader: Option<NodeId>,
    pub members: Vec<NodeId>,
    /// The members that are caught up, by their own word as well. A leader takes a second to notice
    /// that one has died or restarted.
    pub copies: Vec<NodeId>,
    pub waits_for: Vec<NodeId>,
    pub advice: Option<String>,
    /// `None` if no member answers.
    status: Option<ShardStatus>,
}

impl Survey {
    /// First brings the configuration up to date, since it may have come from a node that was
    /// fenced or cut off.
    pub async fn take_afresh(remote: &mut Remote) -> Self {
        Self::take_afresh_without(remote, &[]).await
    }

    /// As [`Self::take_afresh`], but does not ask these nodes, nor wait for them.
    pub async fn take_afresh_without(remote: &mut Remote, silent: &[NodeId]) -> Self {
        loop {
            let asked = remote.config.nodes().filter(|node| !silent.contains(node));
            let survey = Self::of(remote, remote.reports_of(asked).await);
            if !remote.catch_up(&survey.reports).await {
                return survey;
            }
        }
    }

    pub async fn take(remote: &Remote) -> Self {
        Self::of(remote, remote.reports_of(remote.config.nodes()).await)
    }

    pub fn answers(&self) -> impl Iterator<Item = (NodeId, &NodeReport)> {
        self.reports.iter().filter_map(|(node, report)| Some((*node, report.as_ref().ok()?)))
    }

    pub fn silent_nodes(&self) -> Vec<NodeId> {
        self.reports.iter().filter(|(_, report)| report.is_err()).map(|&(node, _)| node).collect()
    }

    /// The latest entry of each shard that any member knows to be committed.
    pub fn landmarks(&self) -> Landmarks {
        landmarks_of(self.answers().flat_map(|(_, report)| &report.status.shards))
    }

    /// What `roost recover` would grant, if that would end any shard's wait.
    pub fn waiver_for(&self, map: &ClusterMap, without: &[NodeId]) -> Option<Waiver> {
        waiver_for(map, without, self.answers().map(|(node, report)| (node, &report.status)))
    }

    /// One that the recovery would need, and that is cut off from all its other voters.
    pub fn isolated_witness(&self, waiver: &Waiver) -> Option<NodeId> {
        let is_witness = |node: &NodeId| waiver.witnesses.contains_key(node);
        let is_isolated = |(node, report): &(NodeId, &NodeReport)| {
            let mut waived =
                report.status.shards.iter().filter(|it| waiver.shards.contains_key(&it.shard));
            waived.any(|it| {
                let mut others =
                    it.members.iter().filter(|&other| is_witness(other) && other != node);
                others.all(|other| it.waits_for.contains(other)) && !it.waits_for.is_empty()
            })
        };
        self.answers().filter(|(node, _)| is_witness(node)).find(is_isolated).map(|(node, _)| node)
    }

    fn of(remote: &Remote, reports: Vec<(NodeId, Result<NodeReport, Error>)>) -> Self {
        let mut best: BTreeMap<ShardId, &ShardStatus> = BTreeMap::new();
        let mut caught_up = BTreeSet::new();
        for (node, report) in &reports {
            let Ok(NodeReport { status: Status { shards, fault, .. }, .. }) = report else {
                continue;
            };
            for status in shards {
                let so_far = best.entry(status.shard).or_insert(status);
                if knowledge(status) > knowledge(so_far) {
                    *so_far = status;
                }
                if fault.is_none() && !status.catching_up {
                    caught_up.insert((status.shard, *node));
                }
            }
        }
        let map = &remote.config.map;
        let view = |shard| match best.get(&shard) {
            Some(status) => ShardView::of(status, |node| caught_up.contains(&(shard, node))),
            None => ShardView::unheard(remote, &map.shard(shard).founders),
        };
        let mut shards: BTreeMap<_, _> =
            map.live_shards().map(|shard| (shard, view(shard))).collect();
        shards.retain(|&shard, view| view.serving || !map.awaits_enlistment(shard));
        Self { shards, reports }
    }
}

pub(super) fn landmarks_of<'a>(statuses: impl Iterator<Item = &'a ShardStatus>) -> Landmarks {
    let mut landmarks = Landmarks::new();
    for status in statuses {
        let latest = landmarks.entry(status.shard).or_default();
        *latest = (status.commit_term, status.commit).max(status.landmark).max(*latest);
    }
    landmarks
}

/// The latest leader knows best. Its followers only repeat what it last told them.
fn knowledge(status: &ShardStatus) -> impl Ord {
    let led_term = (status.role != ShardRole::Waiting).then_some(status.term);
    let leads = matches!(status.role, ShardRole::Leader | ShardRole::Recovering);
    (led_term, leads, status.serving, status.commit, status.last)
}

impl ShardView {
    pub fn is_short(&self) -> bool {
        self.copies.len() < MEMBERS
    }

    pub fn has_gone_back(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.has_gone_back)
    }

    /// Those for whose answers its audit waits.
    pub fn awaited_shards(&self) -> &[ShardId] {
        self.status.as_ref().map_or(&[], |status| &status.awaited_shards)
    }

    /// While one is being replaced, those that will remain.
    pub fn voters(&self) -> &[NodeId] {
        self.status.as_ref().and_then(|status| status.voters.first()).map_or(&[], Vec::as_slice)
    }

    /// Whether it would go on serving if these nodes stopped.
    pub fn serves_without(&self, nodes: &[NodeId]) -> bool {
        let rest: Vec<_> = self.copies.iter().copied().filter(|it| !nodes.contains(it)).collect();
        self.serving && self.status.as_ref().is_some_and(|status| status.is_quorum(&rest))
    }

    /// Whether it has the node as a member, or would need it again if it had to recover.
    pub fn needs(&self, node: NodeId) -> bool {
        let mut sides = self.status.iter().flat_map(|status| &status.electorate);
        self.members.contains(&node) || sides.any(|side| side.contains(&node))
    }

    fn of(status: &ShardStatus, is_caught_up: impl Fn(NodeId) -> bool) -> Self {
        let ShardStatus { serving, leader, members, waits_for, advice, .. } = status.clone();
        let copies = status.copies().into_iter().filter(|&node| is_caught_up(node)).collect();
        Self { serving, leader, members, copies, waits_for, advice, status: Some(status.clone()) }
    }

    fn unheard(remote: &Remote, founders: &[NodeId]) -> Self {
        let mut members = founders.to_vec();
        members.sort();
        let advice = format!("has no member that answers; it began on {}", remote.names(&members));
        Self {
            serving: false,
            leader: None,
            copies: Vec::new(),
            status: None,
            waits_for: members.clone(),
            members,
            advice: Some(advice),
        }
    }
}
