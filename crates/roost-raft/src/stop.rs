//! Lets a member that stopped cleanly count again without a quorum's help.
//!
//! 1. A confirmed member falls silent for good, and tells the other voters that it is stopping.
//!    Nobody can attest that during a change of voters, so it first gives *notice*, and takes part
//!    until its leader has answered that no change is open. None that needs it begins after that.
//! 2. Each that is confirmed, and knows the same five voters, becomes an attester
//!    and sends a receipt.
//! 3. The member syncs the receipts after all else that it has logged. A disk that holds them
//!    therefore holds its last term, and every entry that it acknowledged.
//! 4. The next incarnation shows the receipts, and is confirmed once enough attesters vouch. If
//!    only two do, a third voter must *second* them: it would know if both had been fenced.
//!
//! A copy of that disk holds the receipts too. But it is old only if some later incarnation has
//! counted, and then one of any sufficient group of attesters has vouched for that one, or has the
//! entry that confirmed it.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_storage::{RecordSeq, Storage};
use roost_types::Context;
use roost_types::cluster::MEMBERS;
use roost_types::ids::{LogIndex, NodeId, ShardId};
use roost_types::time::Instant;
use roost_types::wire::raft::{RaftMessage, Rpc, StopMessage};

use super::health::Health;
use crate::host::Host;
use crate::log::StopReceipts;
use crate::replica::Replica;

/// How long a stop waits for changes of voters to end, since nobody can attest it during one.
const CHANGE_WAIT: Duration = Duration::from_millis(700);

/// How often it repeats its notice meanwhile.
const NOTICE_INTERVAL: Duration = Duration::from_millis(40);

/// How long it then waits for the voters that have yet to answer.
const RECEIPT_WAIT: Duration = Duration::from_millis(300);

/// How far a node's stop has come.
pub enum Stop {
    /// The node still takes part.
    AwaitingChanges {
        until: Instant,
        notice_at: Instant,
        /// Who has answered the notice, and with the index of which membership.
        noted: BTreeMap<(ShardId, NodeId), LogIndex>,
    },
    Gathering {
        until: Instant,
        receipts: BTreeMap<ShardId, StopReceipts>,
    },
    /// It is over once this record is synced.
    Logged(RecordSeq),
}

impl Stop {
    pub fn begin(now: Instant) -> Self {
        Self::AwaitingChanges { until: now + CHANGE_WAIT, notice_at: now, noted: BTreeMap::new() }
    }

    pub fn advance(
        &mut self,
        cx: &Context,
        host: &mut Host<'_>,
        health: &mut Health,
        replicas: &mut BTreeMap<ShardId, Replica>,
    ) {
        let now = cx.now.instant;
        if let Self::AwaitingChanges { until, notice_at, noted } = self {
            let is_well = health.fault().is_none();
            if now >= *notice_at {
                *notice_at = now + NOTICE_INTERVAL;
                let members = replicas.values().filter(|it| it.is_member());
                members.filter(|_| is_well).for_each(|it| it.member().give_notice(host));
            }
            if is_well && now < *until && replicas.values().any(|it| may_be_changing(it, noted)) {
                return;
            }
            let was_well = health.on_stop();
            replicas.values_mut().for_each(|it| it.withdraw(cx, host, "the node is stopping"));
            let members = replicas.values().map(Replica::member);
            let attested =
                members.filter(|it| was_well && it.is_readable() && it.announce_stop(host));
            let receipts = attested.map(|it| (it.state.shard, StopReceipts::new())).collect();
            *self = Self::Gathering { until: now + RECEIPT_WAIT, receipts };
        }
        if let Self::Gathering { until, receipts } = self
            && (now >= *until || receipts.values().all(|it| it.len() >= MEMBERS - 1))
        {
            let mut last = RecordSeq::default();
            for (shard, receipts) in std::mem::take(receipts) {
                let replica = replicas.get_mut(&shard).expect("replicas stay");
                last = replica.log_receipts(host.storage, receipts);
            }
            *self = Self::Logged(last);
        }
    }

    pub fn on_message(&mut self, cx: &Context, from: NodeId, message: &RaftMessage) {
        if let Self::AwaitingChanges { noted, .. } = self
            && let Rpc::Stop(StopMessage::Noted(incarnation, index)) = message.body
            && incarnation == cx.incarnation
        {
            noted.insert((message.shard, from), index);
        }
        if let Self::Gathering { receipts, .. } = self
            && let Rpc::Stop(StopMessage::Attested(incarnation, receipt)) = message.body
            && let Some(receipts) = receipts.get_mut(&message.shard)
            && incarnation == cx.incarnation
        {
            receipts.insert(from, receipt);
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        match *self {
            Self::AwaitingChanges { until, notice_at, .. } => Some(until.min(notice_at)),
            Self::Gathering { until, .. } => Some(until),
            Self::Logged(_) => None,
        }
    }

    pub fn is_silent(&self) -> bool {
        !matches!(self, Self::AwaitingChanges { .. })
    }
}

/// Whether a change of voters is open, or may be on its way from the leader.
fn may_be_changing(replica: &Replica, noted: &BTreeMap<(ShardId, NodeId), LogIndex>) -> bool {
    let (member, state) = (replica.member(), &replica.member().state);
    let lacks_answer = replica.follower().is_some_and(|follower| {
        noted.get(&(state.shard, follower.leader())).is_none_or(|&index| state.commit() < index)
    });
    member.is_confirmed() && (state.sides().count() > 1 || lacks_answer)
}

/// A checkpoint does not hold receipts, so those that may yet be shown are logged again after it.
pub fn carry_receipts_over(stop: &mut Option<Stop>, storage: &mut Storage, replica: &mut Replica) {
    let (member, receipts) = (replica.member(), replica.member().state.receipts().clone());
    match stop {
        _ if receipts.is_empty() => {}
        Some(Stop::Logged(last)) => *last = replica.log_receipts(storage, receipts),
        _ if !member.is_confirmed() => drop(replica.log_receipts(storage, receipts)),
        _ => {}
    }
}
