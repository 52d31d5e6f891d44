//! An owner read in three hops: followers answer its [roll call](super::roll_call) to the gateway too.
//!
//! The leader sends the reply at once, as a provisional one. The gateway holds it until two
//! followers have said that they were still in the leader's term when a later message reached them.
//! That is the leader's own rule, so it needs no clock either. The leader passes on the answer that
//! it gets itself, in case a report was lost. If that is late, all followers are asked.
//!
//! Safety rests on what the reply and a report say, and not on who is asked.

use std::collections::VecDeque;

use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::wire::raft::{CommitNews, Rpc, TermPresence};
use smallvec::SmallVec;

use super::fanout::Racers;
use super::followers::{Followers, Pair};
use super::reporters::{Reporters, Untold, ask_for_reports};
use super::roll_call::{Asking, RollCall};
use super::shortcut::Forecast;
use crate::host::Host;
use crate::member::Member;

#[derive(Default)]
pub struct ReadShortcuts {
    /// Sorted by call.
    unanswered: VecDeque<ReadShortcut>,
    untold: Untold,
}

struct ReadShortcut {
    call: RollCall,
    gateway: NodeId,
    reporters: Reporters,
}

impl ReadShortcuts {
    pub fn has(&self, call: RollCall, gateway: NodeId) -> bool {
        self.unanswered
            .iter()
            .rev()
            .take_while(|it| it.call == call)
            .any(|it| it.gateway == gateway)
    }

    pub fn add(&mut self, call: RollCall, gateway: NodeId, pair: Pair) {
        self.unanswered.push_back(ReadShortcut { call, gateway, reporters: Reporters::new(pair) });
    }

    /// Tells gateways of the roll calls before `unanswered`.
    pub fn announce(
        &mut self,
        (cx, host, member): (&Context, &mut Host<'_>, &Member),
        followers: &Followers,
        (unanswered, is_timer_due): (RollCall, bool),
    ) {
        while let Some(done) = self.unanswered.pop_front_if(|it| it.call < unanswered) {
            let has_answered =
                |node| followers.get(node).is_some_and(|it| it.promised > Some(done.call.0));
            self.untold.add(done.gateway, done.reporters.need(has_answered));
        }
        let (shard, term) = (member.state.shard, member.state.term());
        let presence = TermPresence { shard, term, asked_at: unanswered.0 };
        self.untold.tell((cx, host), is_timer_due, |is_awaited| CommitNews::QuorumPresent {
            presence,
            is_awaited,
        });
    }

    /// Asks for reports, and adds those whom it asks to the roll call. Only the newest read of each
    /// gateway needs any, since a report covers all earlier ones.
    pub fn ask(
        &mut self,
        (cx, host, member): (&Context, &mut Host<'_>, &Member),
        followers: &Followers,
        racers: &Racers,
        asking: &mut Asking,
    ) {
        let is_late = asking.is_for_everyone();
        let newest = self.unanswered.iter_mut().rev();
        let mut due = SmallVec::<[_; 16]>::from_iter(
            newest.take_while(|it| is_late || !it.reporters.are_asked()),
        );
        let forecast = Forecast { cx, peers: host.peers, followers, state: &member.state };
        due.iter_mut().for_each(|it| {
            it.reporters.choose(|pair| forecast.reporters(it.gateway, pair, racers))
        });
        for follower in followers.iter() {
            let mut gateways = SmallVec::<[NodeId; 16]>::new();
            for ReadShortcut { gateway, reporters, .. } in &mut due {
                if reporters.enlist(follower, is_late) && !gateways.contains(gateway) {
                    gateways.push(*gateway);
                    asking.add(follower.node);
                }
            }
            ask_for_reports(
                (host, member),
                (follower.node, &gateways),
                |gateway| Rpc::ReportPresence { gateway },
                |gateways| Rpc::ReportPresences { gateways },
            );
        }
    }
}
