//! What a node can tell an operator about its shards.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::host::Host;
use super::ledger::Holding;
use super::membership::QUORUM;
use super::replica::{Replica, Role};
use super::roster;
use super::timing::REPAIR_GRACE;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ShardId, Term};
use crate::time::Instant;

/// Members with no leader all call each other more often than this.
const MISSING_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Why the node takes no part in any shard, if it does not.
    pub fault: Option<String>,
    pub draining: bool,
    /// It keeps its shards' leaders waiting again and again, so it leads only where no other can.
    #[serde(default)]
    pub limping: bool,
    pub shards: Vec<ShardStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub shard: ShardId,
    pub role: ShardRole,
    pub term: Term,
    pub leader: Option<NodeId>,
    /// Whether the shard can commit, as far as this member knows.
    pub serving: bool,
    pub confirmed: bool,
    /// This member is unconfirmed, or lacks committed entries.
    #[serde(default)]
    pub catching_up: bool,
    /// The shard is of a node that has been added and has yet to join, so it holds nothing.
    #[serde(default)]
    pub awaits_anchor: bool,
    pub holding: Holding,
    /// The log holds the entries after this one.
    #[serde(default)]
    pub base: LogIndex,
    /// Three whole members hold the log through here.
    #[serde(default)]
    pub backed: LogIndex,
    pub commit: LogIndex,
    pub last: LogIndex,
    /// Voters, and any learner or outgoing voter.
    pub members: Vec<NodeId>,
    /// The five voters. While one is being replaced, the five from before follow.
    #[serde(default)]
    pub voters: Vec<Vec<NodeId>>,
    /// The members that it does not hear from. Only a leader knows while there is one.
    pub waits_for: Vec<NodeId>,
    /// The members that answer but hold no current copy. Only a leader knows.
    #[serde(default)]
    pub lagging: Vec<NodeId>,
    /// Those of them that hold the log, and so may help to commit, but lack the rows.
    #[serde(default)]
    pub stand_ins: Vec<NodeId>,
    /// What is wrong and what to do about it, if anything is.
    pub advice: Option<String>,
}

impl ShardStatus {
    /// The members that hold a current copy, if this is a leader's status.
    pub fn copies(&self) -> Vec<NodeId> {
        let is_current =
            |node: &NodeId| !self.waits_for.contains(node) && !self.lagging.contains(node);
        self.members.iter().copied().filter(is_current).collect()
    }

    /// Whether these members alone could commit.
    pub fn is_quorum(&self, members: &[NodeId]) -> bool {
        let count = |side: &[NodeId]| side.iter().filter(|voter| members.contains(voter)).count();
        self.voters.iter().all(|side| count(side) >= QUORUM)
    }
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
        let (now, membership) = (cx.now.instant, self.ledger.log().membership());
        let mut status = ShardStatus {
            shard: self.ledger.shard,
            role,
            term: self.ledger.term(),
            leader: self.leader(cx.me),
            serving: self.is_served(now),
            confirmed: self.confirmed,
            catching_up: !self.is_caught_up(now),
            awaits_anchor: self.awaits_its_anchor(cx),
            holding: self.ledger.holding(),
            base: self.ledger.log().base_index(),
            backed: self.ledger.backed(),
            commit: self.ledger.commit(),
            last: self.ledger.log().last_index(),
            members: membership.nodes().collect(),
            voters: membership.sides().map(<[_]>::to_vec).collect(),
            waits_for: self.missing_members(cx, host),
            lagging: self.lagging_members(now),
            stand_ins: self.stand_ins(now),
            advice: None,
        };
        status.advice = self.advice(cx, &status);
        status
    }

    /// Whether the shard is of a node that has been added, and cannot begin until that node runs.
    pub fn awaits_its_anchor(&self, cx: &Context) -> bool {
        let shard = cx.map.shards.get(self.ledger.shard.0 as usize);
        shard.is_some_and(|shard| shard.anchor != cx.me && cx.map.is_joining(shard.anchor))
    }

    fn lagging_members(&self, now: Instant) -> Vec<NodeId> {
        let followers = self.leadership().into_iter().flat_map(|it| &it.followers);
        let lagging =
            followers.filter(|it| !it.is_silent(now) && !it.is_fit(now, self.ledger.log()));
        lagging.map(|follower| follower.node).collect()
    }

    fn stand_ins(&self, now: Instant) -> Vec<NodeId> {
        let followers = self.leadership().into_iter().flat_map(|it| &it.followers);
        let log_only = followers.filter(|it| it.holding == Holding::LogOnly && !it.is_silent(now));
        log_only.map(|follower| follower.node).collect()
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

    fn advice(&self, cx: &Context, status: &ShardStatus) -> Option<String> {
        let ShardStatus { role, waits_for: missing, lagging, .. } = status;
        let names = |nodes: &[NodeId]| {
            nodes.iter().map(|&node| roster::name(&cx.map, node)).collect::<Vec<_>>().join(" ")
        };
        let is_gone = |node| self.blank_members.contains(&node) || roster::is_lost(&cx.map, node);
        let absent = names(missing);
        Some(match role {
            ShardRole::Follower if self.stands_in() => {
                "stands in for a silent sibling, with the log but not all the rows".into()
            }
            ShardRole::Follower if status.catching_up => "catching up with the leader".into(),
            ShardRole::Follower => return None,
            ShardRole::Leader if !status.is_quorum(&status.copies()) => format!(
                "cannot commit until more of {} answer and have caught up",
                names(&[&missing[..], lagging].concat())
            ),
            ShardRole::Leader if !status.serving => "has a leader, but does not commit".into(),
            ShardRole::Leader if missing.is_empty() && lagging.is_empty() => return None,
            ShardRole::Leader if !missing.is_empty() && !status.stand_ins.is_empty() => format!(
                "serves without {absent}, while {} stands in with the log but not all the rows",
                names(&status.stand_ins)
            ),
            ShardRole::Leader if missing.is_empty() => {
                format!("serves while it brings {} up to date", names(lagging))
            }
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
                     acknowledged writes may be on no other: put one of those disks back, or what \
                     it set aside",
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
