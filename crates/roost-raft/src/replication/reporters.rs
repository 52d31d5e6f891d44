//! What a leader has to do for the gateways that hear from its followers: ask those to report, and
//! give its own word afterwards, in case reports were lost.

use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::ids::NodeId;
use roost_types::wire::raft::{CommitNews, QUORUM, Rpc};
use smallvec::SmallVec;

use super::fanout::Racers;
use super::followers::Pair;
use super::progress::FollowerProgress;
use crate::host::{Host, ReplicaOutput};
use crate::member::Member;
use crate::timing::LAZY_DELAY;

/// Who reports one entry, or one roll call, to one gateway.
pub struct Reporters {
    pub pair: Pair,
    /// Two or three, of the pair and any racers.
    chosen: Racers,
    /// Those, and the other followers too once it is late.
    asked: SmallVec<[NodeId; MEMBERS]>,
    was_late: bool,
}

/// How much a gateway needs the leader's word.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Need {
    /// Only if two reports were lost. On a busy shard the word would cost as much as the replies.
    Hardly,
    /// If one was lost.
    Perhaps,
    /// Too few of those who were asked have answered the leader.
    Surely,
}

impl Reporters {
    pub fn new(pair: Pair) -> Self {
        Self { pair, chosen: Racers::new(), asked: SmallVec::new(), was_late: false }
    }

    pub fn are_asked(&self) -> bool {
        !self.asked.is_empty()
    }

    pub fn choose(&mut self, choose: impl FnOnce(Pair) -> Racers) {
        self.chosen = choose(self.pair);
    }

    /// Returns whether the follower must now be asked.
    pub fn enlist(&mut self, follower: &FollowerProgress, is_late: bool) -> bool {
        let node = follower.node;
        let is_wanted = self.chosen.contains(&node) || (is_late && follower.confirmed);
        let is_new = is_wanted && !self.asked.contains(&node);
        self.asked.extend(is_new.then_some(node));
        self.was_late |= is_late;
        is_new
    }

    /// Once the leader has its own quorum.
    pub fn need(&self, has_answered: impl Fn(NodeId) -> bool) -> Need {
        if self.asked.iter().filter(|&&node| has_answered(node)).count() < QUORUM - 1 {
            Need::Surely
        } else if self.was_late || self.asked.len() < QUORUM {
            Need::Perhaps
        } else {
            Need::Hardly
        }
    }
}

/// The gateways that have yet to get the leader's word, each once.
#[derive(Default)]
pub struct Untold(SmallVec<[(NodeId, Need); 16]>);

impl Untold {
    pub fn add(&mut self, gateway: NodeId, need: Need) {
        match self.0.iter_mut().find(|(other, _)| *other == gateway) {
            Some((_, greatest)) => *greatest = need.max(*greatest),
            None => self.0.push((gateway, need)),
        }
    }

    /// Gives each gateway that is due the `news`, which says whether it is awaited. Those that hardly
    /// need it wait for one of the node's timers.
    pub fn tell(
        &mut self,
        (cx, host): (&Context, &mut Host<'_>),
        is_timer_due: bool,
        news: impl Fn(bool) -> CommitNews,
    ) {
        self.0.retain(|&mut (gateway, need)| {
            let waits = need == Need::Hardly && !is_timer_due;
            if !waits {
                host.outbox.push(ReplicaOutput::TellGateway(gateway, news(need == Need::Surely)));
            }
            waits
        });
        if !self.0.is_empty() && host.view.lazy_at.is_none() {
            host.outbox.push(ReplicaOutput::LazyAt(cx.now.instant + LAZY_DELAY));
        }
    }
}

/// Asks the follower to report to the gateways, in one message.
pub fn ask_for_reports(
    (host, member): (&mut Host<'_>, &Member),
    (follower, gateways): (NodeId, &[NodeId]),
    to_one: impl Fn(NodeId) -> Rpc,
    to_many: impl Fn(Vec<NodeId>) -> Rpc,
) {
    if gateways.len() > 1 {
        member.send(host, follower, to_many(gateways.to_vec()));
    } else {
        gateways.iter().for_each(|&gateway| member.send(host, follower, to_one(gateway)));
    }
}
