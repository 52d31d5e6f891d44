//! How a member with no leader finds out who has been replaced, and what it leaves behind if that
//! is itself.
//!
//! A leader just stops talking to a removed member, which may be down. The member asks around when
//! it misses the heartbeats, and anyone who has applied its removal tells it.

use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::wire::raft::{Holding, LogBase, Rpc};

use super::Member;
use super::confirmation::Confirmation;
use crate::host::Host;
use crate::log::StateChange;

impl Member {
    /// Asks those who get no request for a pre-vote. An old disk may know none of today's members,
    /// but the map says who they are likely to be.
    pub fn ask_members(&self, cx: &Context, host: &mut Host<'_>, is_pre_voting: bool) {
        let electorate = self.state.electorate();
        let mut nodes = electorate.clone();
        let usual = cx.map.usual_members(self.state.shard);
        if electorate.is_empty() {
            // It has no log to name any, and the usual ones may all have made way for their siblings.
            nodes.extend(usual.iter().flat_map(|&node| &cx.map.site_of(node).nodes));
        }
        nodes.extend(usual);
        nodes.retain(|node| *node != cx.me && !(is_pre_voting && electorate.contains(node)));
        nodes.sort_unstable();
        nodes.dedup();
        nodes.into_iter().for_each(|node| self.send(host, node, Rpc::AskMembers));
    }

    /// A node that is not settled counts on old members too, who may be gone. If it has the best
    /// log, nobody could win a recovery until it learns that the change has ended.
    pub fn tell_of_members(&self, host: &mut Host<'_>, node: NodeId, is_settled: bool) {
        let base = self.state.committed_base();
        let is_news = match self.state.holding() {
            Holding::Blank => false,
            Holding::Partial | Holding::LogOnly | Holding::Whole => {
                !is_settled || !base.membership.contains(node)
            }
            Holding::Tombstone => true,
        };
        if is_news {
            // It travels with any vote, so no candidate counts a tombstone's without knowing this.
            self.send_once_synced(host, node, Rpc::Members(base));
        }
    }

    /// Takes `base` as committed. If this member has been removed, returns an entry that shows it.
    pub fn learn_members(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        base: LogBase,
    ) -> Option<LogBase> {
        // A node that was left out may tell of changes that the shard has since lost.
        let is_bygone = base.position.term.generation() < self.state.log().last().term.generation();
        if self.state.holding() == Holding::Tombstone {
            return None;
        }
        if !self.state.log().contains(base.position) {
            // All that is committed here lies before `base`, and three others have that.
            let is_removed = !base.membership.contains(cx.me) && !is_bygone;
            let may_retire = is_removed && self.hand_over_tail(cx, host) && self.may_drop_data(cx);
            return may_retire.then_some(base);
        }
        self.commit_through(cx, host, base.position.index);
        let state = &self.state;
        let is_listed = state.log().memberships_from(state.commit()).any(|it| it.contains(cx.me));
        (!is_listed && state.holding() != Holding::Blank).then(|| state.committed_base())
    }

    /// Drops the log and the rows, and leaves a tombstone.
    pub fn retire(&mut self, host: &mut Host<'_>, base: LogBase) {
        tracing::info!(shard = %self.state.shard, "no longer a member");
        self.state.record(host.storage, StateChange::Reset { base, holding: Holding::Tombstone });
        self.confirmation = Confirmation::NONE;
    }
}
