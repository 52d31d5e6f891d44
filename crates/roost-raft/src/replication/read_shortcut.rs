//! An owner read in three hops: followers answer its [roll call](super::roll_call) to the gateway too.
//!
//! The leader sends the reply at once, as a provisional one. The gateway holds it until two
//! followers have said that they were still in the leader's term when a later message reached them.
//! That is the leader's own rule, so it needs no clock either. The leader passes on the answer that
//! it gets itself, in case a report was lost. If that is late, all followers are asked.
//!
//! Safety rests on what the reply and a report say, and not on who is asked.

use std::collections::VecDeque;

use roost_types::cluster::MEMBERS;
use roost_types::ids::NodeId;
use roost_types::wire::raft::{CommitNews, Rpc, TermPresence};
use smallvec::SmallVec;

use super::fanout::Racers;
use super::followers::{Followers, Pair};
use super::roll_call::{Asking, RollCall};
use crate::host::{Host, ReplicaOutput};
use crate::member::Member;

/// Each is kept until its gateway has been told that the roll call was answered. Sorted by call.
#[derive(Default)]
pub struct ReadShortcuts(VecDeque<ReadShortcut>);

struct ReadShortcut {
    call: RollCall,
    gateway: NodeId,
    reporters: Pair,
    /// The reporters and any racers, and the other followers too once the roll call is late.
    asked: SmallVec<[NodeId; MEMBERS]>,
}

impl ReadShortcuts {
    pub fn has(&self, call: RollCall, gateway: NodeId) -> bool {
        self.0.iter().rev().take_while(|it| it.call == call).any(|it| it.gateway == gateway)
    }

    pub fn add(&mut self, call: RollCall, gateway: NodeId, reporters: Pair) {
        self.0.push_back(ReadShortcut { call, gateway, reporters, asked: SmallVec::new() });
    }

    /// Tells gateways of the roll calls before `unanswered`. One awaits that news if too few of
    /// those who were asked to report to it have answered the leader.
    pub fn announce(
        &mut self,
        host: &mut Host<'_>,
        member: &Member,
        followers: &Followers,
        unanswered: RollCall,
    ) {
        let mut gateways = SmallVec::<[(NodeId, bool); 8]>::new();
        while let Some(done) = self.0.pop_front_if(|it| it.call < unanswered) {
            let has_answered = |node: &&NodeId| {
                followers.get(**node).is_some_and(|it| it.promised > Some(done.call.0))
            };
            let is_short = done.asked.iter().filter(has_answered).count() < done.reporters.len();
            match gateways.iter_mut().find(|(gateway, _)| *gateway == done.gateway) {
                Some((_, is_awaited)) => *is_awaited |= is_short,
                None => gateways.push((done.gateway, is_short)),
            }
        }
        let (shard, term) = (member.state.shard, member.state.term());
        let presence = TermPresence { shard, term, asked_at: unanswered.0 };
        for (gateway, is_awaited) in gateways {
            let news = CommitNews::QuorumPresent { presence, is_awaited };
            host.outbox.push(ReplicaOutput::TellGateway(gateway, news));
        }
    }

    /// Asks for reports, and adds those whom it asks to the roll call. Only the newest read of each
    /// gateway needs any, since a report covers all earlier ones.
    pub fn ask(
        &mut self,
        host: &mut Host<'_>,
        member: &Member,
        followers: &Followers,
        racers: &Racers,
        asking: &mut Asking,
    ) {
        let is_late = asking.is_for_everyone();
        let mut sent = SmallVec::<[(NodeId, NodeId); 8]>::new();
        let due = self.0.iter_mut().rev().take_while(|it| is_late || it.asked.is_empty());
        for ReadShortcut { gateway, reporters, asked, .. } in due {
            for follower in followers.iter() {
                let node = follower.node;
                let is_wanted = reporters.contains(&node)
                    || racers.contains(&node)
                    || (is_late && follower.confirmed);
                if !is_wanted || asked.contains(&node) {
                    continue;
                }
                asked.push(node);
                if !sent.contains(&(node, *gateway)) {
                    sent.push((node, *gateway));
                    asking.add(node);
                    member.send(host, node, Rpc::ReportPresence { gateway: *gateway });
                }
            }
        }
    }
}
