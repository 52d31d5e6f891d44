//! What a node can tell an operator about its shards.

use roost_types::Context;
use roost_types::ids::{LogIndex, NodeId, ShardId, Term};
use roost_types::wire::raft::{Holding, QUORUM, Trust};
use serde::{Deserialize, Serialize};

use crate::host::Peers;
use crate::leader::Withheld;
use crate::replica::{Replica, Role};
use crate::replication::FollowerProgress;
use crate::roster;
use crate::timing::REPAIR_GRACE;

const MAX_SPARES_NAMED: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Why the node takes no part in any shard, if it does not.
    pub fault: Option<String>,
    /// The [tag](roost_types::ids::Incarnation::tag) of this start.
    #[serde(default)]
    pub incarnation: u64,
    pub draining: bool,
    /// It keeps its shards' leaders waiting again and again, so it leads only where no other can.
    #[serde(default)]
    pub limping: bool,
    /// Its disk is so full that shards go on without it where they can.
    #[serde(default)]
    pub is_out_of_room: bool,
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
    /// It has lost writes that another shard remembers, and serves no more. Only a leader knows.
    #[serde(default)]
    pub has_gone_back: bool,
    /// The shards for whose answers its audit waits. Only a leader knows.
    #[serde(default)]
    pub awaited_shards: Vec<ShardId>,
    pub confirmed: bool,
    /// This member is unconfirmed, or lacks committed entries.
    #[serde(default)]
    pub catching_up: bool,
    /// The shard is of a node that has been added and has yet to join, so it holds nothing.
    #[serde(default)]
    pub awaits_anchor: bool,
    pub holding: Holding,
    /// Its disk has been empty since it was last confirmed, so a recovery counts it as lost.
    #[serde(default)]
    pub was_emptied: bool,
    /// The log holds the entries after this one.
    #[serde(default)]
    pub base: LogIndex,
    pub commit: LogIndex,
    /// The term in which that entry was made.
    #[serde(default)]
    pub commit_term: Term,
    pub last: LogIndex,
    /// The term in which that entry was made.
    #[serde(default)]
    pub last_term: Option<Term>,
    /// This member votes for no log that ends before this entry.
    #[serde(default)]
    pub landmark: (Term, LogIndex),
    /// Voters, and any learner or outgoing voter.
    pub members: Vec<NodeId>,
    /// The five voters. While one is being replaced, the five from before follow.
    #[serde(default)]
    pub voters: Vec<Vec<NodeId>>,
    /// The sets of five that a recovery from this log needs: as `voters`, but of the committed
    /// membership and of every later one.
    #[serde(default)]
    pub electorate: Vec<Vec<NodeId>>,
    /// The members that it does not hear from. Only a leader knows while there is one.
    pub waits_for: Vec<NodeId>,
    /// The members that answer but hold no current copy. Only a leader knows.
    #[serde(default)]
    pub lagging: Vec<NodeId>,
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

impl ShardStatus {
    pub(super) fn of(cx: &Context, peers: &Peers, replica: &Replica) -> Self {
        let (now, member, state) = (cx.now.instant, replica.member(), &replica.member().state);
        let followers = |test: &dyn Fn(&FollowerProgress) -> bool| {
            let all = replica.leadership().into_iter().flat_map(|it| it.followers().iter());
            all.filter(|it| test(it)).map(|it| it.node).collect()
        };
        let role = match replica.role() {
            Role::Leading(leadership) if leadership.is_recovering() => ShardRole::Recovering,
            Role::Leading(_) => ShardRole::Leader,
            Role::Following(_) => ShardRole::Follower,
            Role::Waiting { .. } | Role::Campaigning(_) => ShardRole::Waiting,
        };
        // Members with no leader all call each other too often to seem silent.
        let is_missing = |&node: &NodeId| {
            node != cx.me && peers.is_silent(now, node) && !roster::is_lost(&cx.map, node)
        };
        let mut status = Self {
            shard: state.shard,
            role,
            term: state.term(),
            leader: replica.leader(cx.me),
            serving: replica.is_served(now),
            has_gone_back: replica.has_gone_back(),
            awaited_shards: replica
                .leadership()
                .map_or(Vec::new(), |it| it.awaited_shards().into()),
            confirmed: member.is_confirmed(),
            catching_up: !replica.is_caught_up(now),
            awaits_anchor: member.awaits_its_anchor(cx),
            holding: state.holding(),
            was_emptied: member.trust(cx) == Trust::Blank,
            base: state.log().base_index(),
            commit: state.commit(),
            commit_term: state.committed_base().position.term,
            last: state.log().last_index(),
            last_term: Some(state.log().last().term),
            landmark: cx.map.landmarks().get(&state.shard).copied().unwrap_or_default(),
            members: state.log().membership().nodes().collect(),
            voters: state.log().membership().sides().map(<[_]>::to_vec).collect(),
            electorate: state.sides().map(<[_]>::to_vec).collect(),
            waits_for: match role {
                ShardRole::Waiting => state.electorate().into_iter().filter(is_missing).collect(),
                _ => followers(&|it| it.is_silent(now)),
            },
            lagging: followers(&|it| !it.is_silent(now) && !it.is_up_to_date(now, state.log())),
            advice: None,
        };
        let advice = status.advise(cx, replica);
        status.advice = advice.map(|advice| advice + &status.remarks_on_spares(cx, peers));
        status
    }

    /// Why a leader that lacks a member cannot use the nodes that it has tried.
    fn remarks_on_spares(&self, cx: &Context, peers: &Peers) -> String {
        let is_leaving = |&node: &NodeId| !roster::is_active(&cx.map, node);
        let needs_spare = !self.waits_for.is_empty() || self.members.iter().any(is_leaving);
        if self.role != ShardRole::Leader || !needs_spare {
            return String::new();
        }
        let voters = self.voters.concat();
        let spares = |is_unfit: &dyn Fn(NodeId) -> bool| {
            let all = cx.map.node_ids().filter(|it| !is_leaving(it) && !voters.contains(it));
            let unfit = all.filter(|&it| is_unfit(it)).take(MAX_SPARES_NAMED);
            let names = Vec::from_iter(unfit.map(|it| roster::name(&cx.map, it)));
            (!names.is_empty()).then(|| names.join(" "))
        };
        let full = spares(&|it| peers.is_out_of_room(cx.now.instant, it))
            .map(|names| format!(". A spare has no room for its copy: free some space on {names}"));
        let foreign = spares(&|it| cx.clock.has_foreign_time(it)).map(|names| {
            format!(". It takes no spare with another time, as on {names}: see `roost accept-time`")
        });
        full.into_iter().chain(foreign).collect()
    }

    fn advise(&self, cx: &Context, replica: &Replica) -> Option<String> {
        let Self { role, waits_for: missing, lagging, .. } = self;
        let state = &replica.member().state;
        let names = |nodes: &[NodeId]| {
            nodes.iter().map(|&node| roster::name(&cx.map, node)).collect::<Vec<_>>().join(" ")
        };
        let is_gone = |node| {
            let is_empty = replica.blank_members().contains(&node);
            is_empty || (node == cx.me && self.was_emptied) || roster::is_lost(&cx.map, node)
        };
        if let Some(Withheld::GoneBack { witness }) = replica.withheld() {
            return Some(format!(
                "HAS GONE BACK: it recovered from old disks, and has forgotten births, moves or \
                 messages that shard {witness} remembers. It serves no more, so that no id has two \
                 owners: see \"A shard has gone back\" in the runbook"
            ));
        }
        if cx.clock.awaits_order() && !self.serving && missing.is_empty() {
            return Some("waits for the time: run `roost accept-time`".into());
        }
        let absent = names(missing);
        Some(match role {
            ShardRole::Follower if self.catching_up => "catching up with the leader".into(),
            ShardRole::Follower => return None,
            ShardRole::Leader if !self.is_quorum(&self.copies()) => format!(
                "cannot commit until more of {} answer and have caught up",
                names(&[&missing[..], lagging].concat())
            ),
            ShardRole::Leader if replica.withheld().is_some() => {
                "has recovered, and asks the other shards whether it has forgotten anything".into()
            }
            ShardRole::Leader if !self.serving => "has a leader, but does not commit".into(),
            ShardRole::Leader if missing.is_empty() && lagging.is_empty() => return None,
            ShardRole::Leader if missing.is_empty() => {
                format!("serves while it brings {} up to date", names(lagging))
            }
            ShardRole::Leader => format!(
                "serves without {absent}, and replaces a member that is silent for {} s if \
                 another node can take its place",
                REPAIR_GRACE.as_secs()
            ),
            ShardRole::Recovering => "recovering: every member must sync the recovered log".into(),
            ShardRole::Waiting if state.holding() == Holding::Blank => {
                "has no data here, and waits for a leader to send a copy".into()
            }
            ShardRole::Waiting if replica.member().is_before_landmark(cx, state.log().last()) => {
                "has only logs that lack committed entries, and waits for its later members: start \
                 or reconnect every node"
                    .into()
            }
            ShardRole::Waiting if state.has_lost_too_much(is_gone) => {
                let gone: Vec<_> =
                    state.electorate().into_iter().filter(|&it| is_gone(it)).collect();
                format!(
                    "cannot recover, because the disks of {} are empty, damaged or lost, and \
                     acknowledged writes may be on no other: put one of those disks back, or what \
                     it set aside",
                    names(&gone)
                )
            }
            ShardRole::Waiting if missing.is_empty() => "choosing a leader".into(),
            ShardRole::Waiting
                if state.has_lost_too_much(|it| is_gone(it) || missing.contains(&it)) =>
            {
                format!(
                    "waits for {absent}: start or reconnect them; too few copies remain without them"
                )
            }
            // Whether a fence would help depends on every other shard too.
            ShardRole::Waiting => format!("waits for {absent}: start or reconnect them"),
        })
    }
}
