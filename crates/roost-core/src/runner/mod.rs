//! A *runner* leads some of a node's shards: their logs, their objects and their turns.
//!
//! The node lends it a shard for as long as that serves here. Each runner can have a thread of its
//! own. A node with no such threads has one runner, which it steps itself.
//!
//! The node posts a runner [`Parcel`]s and gets [`Report`]s back. Each way they must keep their order
//! and must not be lost, but they may be late by any amount. A runner sends no packet and starts no
//! sync, so any number of them share the node's.

mod owners;
mod ports;
mod post;

use std::sync::Arc;

use parking_lot::Mutex;
use roost_objects::{NodeShared, Owners};
pub use roost_raft::RunnerId;
use roost_raft::{Leader, LedShards};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::ids::ShardId;
use roost_types::time::{Instant, Now};

pub use self::owners::{AllOwners, Runners};
pub(crate) use self::ports::Ports;
pub(crate) use self::post::OwnerMail;
pub use self::post::{Parcel, Report};
use crate::turn::{FinishedTurn, Ticket, Turn};

/// The node locks a runner only to answer an operator. Its driver must not hold the lock while a
/// handler runs, nor while it waits for the node.
pub type SharedRunner = Arc<Mutex<Runner>>;

/// A driver repeats these steps:
///
/// 1. Take the parcels that wait, then read the clock, and [`handle`](Self::handle) each.
/// 2. Run some turns, each between [`next_turn`](Self::next_turn) and
///    [`finish_turn`](Self::finish_turn).
/// 3. [`flush`](Self::flush), and give the report to [the node](crate::Node::on_report).
/// 4. Wait for a parcel, or until [`wake_at`](Self::wake_at).
pub struct Runner {
    id: RunnerId,
    cx: Context,
    /// Locked for the whole of each step.
    shards: Arc<Mutex<LedShards>>,
    owners: Owners,
    /// Since the last report.
    mail_taken: usize,
}

impl Runner {
    fn new(
        (id, shards): (RunnerId, Arc<Mutex<LedShards>>),
        node: &mut Context,
        shared: Arc<NodeShared>,
    ) -> Self {
        Self { id, cx: node.fork(), shards, owners: Owners::new(shared), mail_taken: 0 }
    }

    /// Acknowledgements go before calls, since they free replies and make room in the log.
    pub fn handle(&mut self, now: Now, parcel: Parcel) {
        let Self { cx, owners, .. } = self;
        let shards = &mut *self.shards.lock();
        cx.follow(parcel.view);
        cx.advance(now);
        for mail in shards.open(cx, parcel.raft) {
            shards.on_mail(cx, mail);
            tell_owners(cx, shards, owners);
        }
        self.mail_taken += parcel.mail.len();
        let mut rest = parcel.mail.into_iter();
        while let Some(mail) = rest.next() {
            OwnerMail::prefetch_next(rest.as_slice());
            match mail {
                OwnerMail::Delivery(shard, (delivery, arrived)) => {
                    let next_for = |object: &_| OwnerMail::take_call(&mut rest, (shard, object));
                    owners.on_delivery(cx, shards, shard, (delivery.into(), arrived), next_for);
                }
                OwnerMail::Message(shard, message) => owners.on_message(cx, shards, shard, message),
                OwnerMail::Stamp(_) if Bug::UnheededStamp.is_planted() => {}
                OwnerMail::Stamp(stamp) => owners.outputs.raise_stamp(stamp),
                OwnerMail::EffectDone(ticket, result) => {
                    owners.on_effect_done(cx, shards, ticket, result)
                }
                OwnerMail::Backup(shard, order) => owners.on_backup_order(cx, shards, shard, order),
                OwnerMail::AuditWithout(shard, peers) => {
                    owners.audit_without(cx, shards, shard, &peers)
                }
                OwnerMail::Deployed(agreement) => owners.on_deployed(agreement),
                OwnerMail::Turn(turn) => finish_turn(cx, shards, owners, *turn),
            }
        }
    }

    pub fn next_turn(&mut self, now: Now) -> Option<Turn> {
        self.cx.advance(now);
        let turn = self.owners.next_turn(&mut self.cx, &mut self.shards.lock())?;
        Some(Turn::on_owner(self.id, turn))
    }

    /// The turn must be this runner's. The node passes on any that it is given instead.
    pub fn finish_turn(&mut self, now: Now, turn: FinishedTurn) {
        assert_eq!(turn.runner(), Some(self.id), "a turn ends where it began");
        self.cx.advance(now);
        finish_turn(&mut self.cx, &mut self.shards.lock(), &mut self.owners, turn);
    }

    /// Does whatever is due, and seals one log entry for each shard that has been written.
    pub fn flush(&mut self, now: Now) -> Report {
        self.catch_up(now);
        self.seal();
        self.report()
    }

    /// When to go round again if no parcel comes. In the past if there is work now.
    pub fn wake_at(&self) -> Option<Instant> {
        let replicas = self.shards.lock().wake_at();
        let outputs = (!self.owners.outputs.is_empty()).then(Instant::default);
        [replicas, self.owners.wake_at(&self.cx), outputs].into_iter().flatten().min()
    }

    /// For a continuous backup, on any thread. `read` must not write. `None` unless it leads the shard.
    pub fn with_log<T>(
        &self,
        shard: ShardId,
        read: impl FnOnce(&mut Leader<'_>) -> T,
    ) -> Option<T> {
        self.shards.lock().leader(shard).as_mut().map(read)
    }

    pub(crate) fn catch_up(&mut self, now: Now) {
        let Self { cx, owners, .. } = self;
        let shards = &mut *self.shards.lock();
        cx.advance(now);
        shards.tick(cx);
        tell_owners(cx, shards, owners);
        owners.flush(cx, shards);
    }

    /// Nothing may come between the owners' last word on an entry and its seal.
    pub(crate) fn seal(&mut self) {
        let Self { cx, owners, .. } = self;
        let shards = &mut *self.shards.lock();
        shards.plan_flush(cx);
        if Bug::SealBeforeOwners.is_planted() {
            shards.flush(cx);
            tell_owners(cx, shards, owners);
            return owners.on_sealed(cx, shards);
        }
        owners.seal(cx, shards);
        shards.flush(cx);
        tell_owners(cx, shards, owners);
        owners.on_sealed(cx, shards);
    }

    pub(crate) fn report(&mut self) -> Report {
        Report {
            from: self.id,
            raft: self.shards.lock().report(self.cx.now.instant),
            outputs: self.owners.outputs.take(),
            counters: std::mem::take(&mut self.cx.counters),
            clock: self.cx.clock.take_news(),
            mail_taken: std::mem::take(&mut self.mail_taken),
        }
    }
}

fn tell_owners(cx: &mut Context, shards: &mut LedShards, owners: &mut Owners) {
    while let Some(event) = shards.poll_event() {
        owners.on_shard_event(cx, shards, event);
    }
}

fn finish_turn(cx: &mut Context, shards: &mut LedShards, owners: &mut Owners, turn: FinishedTurn) {
    let Ticket::Owner(_, ticket) = turn.ticket else { unreachable!("it is no runner's turn") };
    owners.finish_turn(cx, shards, ticket, turn.result);
}
