//! Whether a shard can have lost committed entries since this member last saw it serve.
//!
//! That takes three bad disks. A process never loses what it has synced, so it cannot have happened
//! while three voters have kept their incarnations, and no waiver has left any out.

use std::sync::Arc;

use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::wire::raft::{Membership, Rpc};

use super::Member;
use crate::host::Host;
use crate::roster;

/// It is not stored, so a member that has restarted has none.
pub struct LastService {
    generation: u64,
    membership: Arc<Membership>,
}

impl Member {
    pub fn has_seen_these_members_serve(&self) -> bool {
        let membership = self.state.log().membership();
        self.last_service.as_ref().is_some_and(|it| Arc::ptr_eq(&it.membership, membership))
    }

    pub fn note_service(&mut self) {
        let (generation, membership) =
            (self.state.term().generation(), self.state.log().membership());
        self.last_service = Some(LastService { generation, membership: Arc::clone(membership) });
    }

    /// A leader that has just restarted cannot know that, and would wait for its audit.
    pub fn tell_if_nothing_is_lost(&self, cx: &Context, host: &mut Host<'_>, leader: NodeId) {
        let log = self.state.log();
        if log.last().term == self.state.term() && !self.may_have_gone_back(cx, log.membership()) {
            self.send(host, leader, Rpc::NothingLost);
        }
    }

    /// `next` is the first entry of a new term.
    pub fn may_have_gone_back(&self, cx: &Context, next: &Membership) -> bool {
        self.last_service.as_ref().is_none_or(|LastService { generation, membership }| {
            let has_run_on = |node| {
                let then = membership.incarnations.get(&node);
                then.is_some()
                    && then == next.incarnations.get(&node)
                    && !roster::is_lost(&cx.map, node)
            };
            *generation != self.state.term().generation() || !membership.has_quorum(has_run_on)
        })
    }
}
