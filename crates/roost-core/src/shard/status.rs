//! What a node can tell an operator about its shards.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::host::Host;
use super::ledger::Holding;
use super::replica::{Replica, Role};
use super::roster;
use super::timing::REPAIR_GRACE;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ShardId, Term};

/// Members with no leader all call each other more often than this.
const MISSING_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Why the node takes no part in any shard, if it does not.
    pub fault: Option<String>,
    pub draining: bool,
    pub shards: Vec<ShardStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub role: ShardRole,
    pub term: Term,
    pub leader: Option<NodeId>,
    /// Whether the shard answers requests, as far as this member knows.
    pub serving: bool,
    pub confirmed: bool,
    pub holding: Holding,
    pub commit: LogIndex,
    pub last: LogIndex,
    /// Voters, and any learner or outgoing voter.
    pub members: Vec<NodeId>,
    /// The members that it does not hear from. Only a leader knows while there is one.
    pub waits_for: Vec<NodeId>,
    /// What is wrong and what to do about it, if anything is.
    pub advice: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShardRole {
    Leader,
    /// Elected by all members, and waiting for each to sync the recovery's entry.
    Recovering,
    Follower,
    /// Knows of no leader.
    Waiting,
}

impl Replica {
    pub fn status(&self, cx: &Context, host: &Host) -> ShardStatus {
        let role = match &self.role {
            Role::Leading(leadership) if leadership.pledges.is_some() => ShardRole::Recovering,
            Role::Leading(_) => ShardRole::Leader,
            Role::Following(_) => ShardRole::Follower,
            Role::Waiting { .. } | Role::Campaigning(_) => ShardRole::Waiting,
        };
        let waits_for = self.missing_members(cx, host);
        ShardStatus {
            shard: self.ledger.shard,
            role,
            term: self.ledger.term(),
            leader: self.leader(cx.me),
            serving: self.is_served(cx),
            confirmed: self.confirmed,
            holding: self.ledger.holding(),
            commit: self.ledger.commit(),
            last: self.ledger.log().last_index(),
            members: self.ledger.log().membership().nodes().collect(),
            advice: self.advice(cx, role, &waits_for),
            waits_for,
        }
    }

    /// Whether this node or the leader that it follows holds the lease.
    pub fn is_served(&self, cx: &Context) -> bool {
        match &self.role {
            Role::Leading(leadership) => leadership.holds_lease(cx.now.instant),
            Role::Following(following) => following.is_leased,
            Role::Waiting { .. } | Role::Campaigning(_) => false,
        }
    }

    fn missing_members(&self, cx: &Context, host: &Host) -> Vec<NodeId> {
        let now = cx.now.instant;
        match &self.role {
            Role::Following(_) => Vec::new(),
            Role::Leading(leadership) => {
                let silent = leadership.followers.iter().filter(|it| it.is_silent(now));
                silent.map(|follower| follower.node).collect()
            }
            Role::Waiting { .. } | Role::Campaigning(_) => {
                let mut nodes = self.ledger.electorate();
                nodes.retain(|&node| {
                    let is_heard =
                        host.peers.last_heard(node).is_some_and(|at| now - at < MISSING_AFTER);
                    node != cx.me && !is_heard && !roster::is_lost(&cx.map, node)
                });
                nodes
            }
        }
    }

    fn advice(&self, cx: &Context, role: ShardRole, missing: &[NodeId]) -> Option<String> {
        let names = |nodes: &[NodeId]| {
            nodes.iter().map(|&node| roster::name(&cx.map, node)).collect::<Vec<_>>().join(" ")
        };
        let is_gone = |node| self.blank_members.contains(&node) || roster::is_lost(&cx.map, node);
        let absent = names(missing);
        Some(match role {
            ShardRole::Follower if !self.confirmed => "catching up with the leader".into(),
            ShardRole::Follower => return None,
            ShardRole::Leader if missing.is_empty() => return None,
            ShardRole::Leader => format!(
                "serves without {absent}, and replaces a member that is silent for {} s if \
                 another node can take its place",
                REPAIR_GRACE.as_secs()
            ),
            ShardRole::Recovering => "recovering: every member must sync the recovered log".into(),
            ShardRole::Waiting if self.ledger.holding() == Holding::Blank => {
                "has no data here, and waits for a leader to send a copy".into()
            }
            ShardRole::Waiting if self.has_lost_too_much(is_gone) => {
                let gone: Vec<_> =
                    self.ledger.electorate().into_iter().filter(|&it| is_gone(it)).collect();
                format!(
                    "cannot recover, because the disks of {} are empty, damaged or lost, and \
                     acknowledged writes may be on no other: put one of those disks back",
                    names(&gone)
                )
            }
            ShardRole::Waiting if missing.is_empty() => "choosing a leader".into(),
            ShardRole::Waiting
                if self.has_lost_too_much(|it| is_gone(it) || missing.contains(&it)) =>
            {
                format!(
                    "waits for {absent}: start or reconnect them; too few copies remain without them"
                )
            }
            ShardRole::Waiting => format!(
                "waits for {absent}: start or reconnect them, or if they will never return, run \
                 `roost declare-lost {absent}`"
            ),
        })
    }
}
