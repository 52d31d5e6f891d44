//! How a member with no leader finds out who has been replaced, and what it leaves behind if that
//! is itself.
//!
//! A leader just stops talking to a removed member, which may be down. The member asks around when
//! it misses the heartbeats, and anyone who has applied its removal tells it.

use super::host::Host;
use super::ledger::{Holding, Record};
use super::log::Base;
use super::message::Body;
use super::replica::{Replica, Role};
use crate::cluster::MEMBERS;
use crate::context::Context;
use crate::ids::NodeId;

impl Replica {
    /// Asks those whom a poll has not. An old disk may know none of today's members, but the map
    /// says who they are likely to be.
    pub fn enquire(&self, cx: &Context, host: &mut Host) {
        let is_polling = self.is_polling();
        let electorate = self.ledger.electorate();
        let mut nodes = electorate.clone();
        nodes.extend(cx.map.candidates(cx.map.shard(self.ledger.shard).anchor).take(MEMBERS));
        nodes.retain(|node| *node != cx.me && !(is_polling && electorate.contains(node)));
        nodes.sort_unstable();
        nodes.dedup();
        nodes.into_iter().for_each(|node| self.send(host, node, Body::Enquiry));
    }

    /// A node that is not settled counts on old members too, who may be gone. If it has the best
    /// log, nobody could win a recovery until it learns that the change has ended.
    pub fn tell_of_members(&self, host: &mut Host, node: NodeId, is_settled: bool) {
        let base = self.ledger.committed_base();
        let is_news = match self.ledger.holding() {
            Holding::Blank => false,
            Holding::Partial | Holding::LogOnly | Holding::Whole => {
                !is_settled || !base.membership.contains(node)
            }
            Holding::Tombstone => true,
        };
        if is_news {
            // It travels with any ballot, so no candidate counts a tombstone's without knowing
            // this.
            host.outbox.send_once_synced(self.term_record, node, self.note(Body::Members(base)));
        }
    }

    pub fn on_members(&mut self, cx: &Context, host: &mut Host, base: Base) {
        let has_leader = matches!(self.role, Role::Following(_) | Role::Leading(_));
        if has_leader || !self.is_member() {
            return;
        }
        if self.ledger.log().contains(base.position) {
            self.commit_through(cx, host, base.position.index);
            let mut memberships = self.ledger.log().memberships_from(self.ledger.commit());
            let is_listed = memberships.any(|membership| membership.contains(cx.me));
            drop(memberships);
            if !is_listed && self.ledger.holding() != Holding::Blank {
                self.retire(host, self.ledger.committed_base());
            }
        } else if !base.membership.contains(cx.me) {
            // All that is committed here lies before `base`, and three others have that.
            self.retire(host, base);
        }
    }

    fn retire(&mut self, host: &mut Host, base: Base) {
        tracing::info!(shard = %self.ledger.shard, "no longer a member");
        self.ledger.record(&mut host.storage, Record::Reset { base, holding: Holding::Tombstone });
        self.confirmed = false;
        self.role = Role::Waiting { heir: None };
    }
}
