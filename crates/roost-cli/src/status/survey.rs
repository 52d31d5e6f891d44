//! Every node's report at one moment, and what follows from them for each shard.

use std::collections::{BTreeMap, BTreeSet};

use roost_client::Error;
use roost_core::cluster::MEMBERS;
use roost_core::ids::{NodeId, ShardId};
use roost_core::shard::{ShardRole, ShardStatus, Status};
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
        loop {
            let survey = Self::take(remote).await;
            if !remote.catch_up(&survey.reports).await {
                return survey;
            }
        }
    }

    pub async fn take(remote: &Remote) -> Self {
        let reports = remote.reports_of(remote.config.nodes()).await;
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
            map.shard_ids().map(|shard| (shard, view(shard))).collect();
        shards.retain(|&shard, view| view.serving || !map.is_joining(map.shard(shard).anchor));
        Self { shards, reports }
    }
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

    /// Whether it would go on serving if these nodes stopped.
    pub fn serves_without(&self, nodes: &[NodeId]) -> bool {
        let rest: Vec<_> = self.copies.iter().copied().filter(|it| !nodes.contains(it)).collect();
        self.serving && self.status.as_ref().is_some_and(|status| status.is_quorum(&rest))
    }

    /// The most that are lost of any five voters whose quorum it needs. A learner is none of them, so
    /// the site of a stand-in and of the member that made way for it counts once.
    pub fn lost_voters(&self, is_lost: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        // A node of the first release names only the members.
        let voters = self.status.as_ref().map(|it| &it.voters[..]).filter(|it| !it.is_empty());
        let sides = voters.unwrap_or(std::slice::from_ref(&self.members));
        let lost = |side: &Vec<NodeId>| side.iter().copied().filter(|&it| is_lost(it)).collect();
        sides.iter().map(lost).max_by_key(Vec::len).unwrap_or_default()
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

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn lost_voters(voters: &[[u32; 5]], lost: &[u32]) -> usize {
        let status = json!({
            "shard": 0, "role": "waiting", "term": 1, "serving": false, "confirmed": true,
            "holding": "whole", "commit": 9, "last": 9, "waits_for": [],
            "members": [0, 1, 2, 3, 4, 5], "voters": voters,
        });
        let view = ShardView::of(&serde_json::from_value(status).unwrap(), |_| true);
        view.lost_voters(|node| lost.contains(&node.0)).len()
    }

    #[test]
    fn two_lost_sites_are_two_losses_although_one_had_a_stand_in() {
        let (before, after) = ([0, 1, 2, 3, 4], [0, 2, 3, 4, 5]);
        assert_eq!(lost_voters(&[after], &[0, 1, 5]), 2);
        assert_eq!(lost_voters(&[after, before], &[0, 1, 5]), 2);
    }

    #[test]
    fn three_losses_on_either_side_of_a_change_of_voters_are_three() {
        for lost in [[0, 1, 2], [0, 2, 5]] {
            assert_eq!(lost_voters(&[[0, 2, 3, 4, 5], [0, 1, 2, 3, 4]], &lost), 3);
        }
    }

    #[test]
    fn every_member_counts_if_the_voters_are_not_known() {
        assert_eq!(lost_voters(&[], &[0, 1, 5]), 3);
    }
}
