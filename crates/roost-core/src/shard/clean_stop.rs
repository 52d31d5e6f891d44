//! Lets a member that stopped cleanly count again without a quorum's help.
//!
//! 1. A confirmed member falls silent for good, and tells the other voters that it is stopping.
//! 2. Each that is confirmed, and knows the same five voters, becomes a [witness](super::witness)
//!    and sends a receipt.
//! 3. The member syncs the receipts after all else that it has logged. A disk that holds them
//!    therefore holds its last term, and every entry that it acknowledged.
//! 4. The next incarnation shows the receipts, and is confirmed once enough witnesses vouch.
//!
//! A copy of that disk holds the receipts too. But it is old only if some later incarnation has
//! counted, and then one of any sufficient group of witnesses has vouched for that one, or has the
//! entry that confirmed it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Shards;
use super::health::Fault;
use super::host::Host;
use super::leadership::Leadership;
use super::ledger::{Ledger, Record};
use super::message::{Body, Note, Sender};
use super::progress::Progress;
use super::replica::Replica;
use super::timing::PROMISE;
use super::witness::{Receipt, vouchers_needed};
use crate::cluster::MEMBERS;
use crate::context::Context;
use crate::ids::{Incarnation, NodeId, ShardId};
use crate::storage::RecordSeq;
use crate::time::Instant;

/// How long a stop waits for changes of voters to end, since nobody can witness it during one.
const CHANGE_WAIT: Duration = Duration::from_millis(400);

/// How long it then waits for the voters that have yet to answer.
const RECEIPT_WAIT: Duration = Duration::from_millis(300);

/// By witness.
pub type Receipts = BTreeMap<NodeId, Receipt>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StopMessage {
    Stopping {
        voters: Vec<NodeId>,
    },
    /// The receipt is for the stop of this incarnation.
    Witnessed(Incarnation, Receipt),
    Resuming(Receipt),
    Vouched(Incarnation),
}

/// How far a node's stop has come.
pub enum Stop {
    /// The node still takes part.
    AwaitingChanges {
        until: Instant,
    },
    Gathering {
        until: Instant,
        receipts: BTreeMap<ShardId, Receipts>,
    },
    /// It is over once this record is synced.
    Logged(RecordSeq),
}

impl Stop {
    pub fn wake_at(&self) -> Option<Instant> {
        match *self {
            Self::AwaitingChanges { until } | Self::Gathering { until, .. } => Some(until),
            Self::Logged(_) => None,
        }
    }

    pub fn is_silent(&self) -> bool {
        !matches!(self, Self::AwaitingChanges { .. })
    }

    pub fn on_note(&mut self, cx: &Context, from: NodeId, note: Note) {
        if let Self::Gathering { receipts, .. } = self
            && let Body::Stop(StopMessage::Witnessed(incarnation, receipt)) = note.body
            && let Some(receipts) = receipts.get_mut(&note.shard)
            && incarnation == cx.incarnation
        {
            receipts.insert(from, receipt);
        }
    }
}

impl Shards {
    /// Ends the node's part in its shards for good. It should run on until it [has
    /// stopped](Self::has_stopped).
    pub fn stop(&mut self, cx: &Context) {
        self.stop.get_or_insert(Stop::AwaitingChanges { until: cx.now.instant + CHANGE_WAIT });
        self.advance_stop(cx);
    }

    pub(super) fn advance_stop(&mut self, cx: &Context) {
        if let Some(Stop::AwaitingChanges { until }) = self.stop {
            let is_changing = |it: &Replica| it.is_readable() && it.ledger.sides().count() > 1;
            if cx.now.instant >= until || !self.replicas.values().any(is_changing) {
                self.ask_for_receipts(cx);
            }
        }
        self.log_receipts(cx);
    }

    fn ask_for_receipts(&mut self, cx: &Context) {
        let was_well = self.health.fault.replace(Fault::Stopping).is_none();
        self.stand_aside(cx, "the node is stopping");
        let mut receipts = BTreeMap::new();
        for replica in self.replicas.values().filter(|it| was_well && it.is_readable()) {
            let Some(voters) = steady_voters(&replica.ledger, cx.me) else { continue };
            receipts.insert(replica.ledger.shard, Receipts::new());
            for &voter in voters.iter().filter(|&&voter| voter != cx.me) {
                let message = StopMessage::Stopping { voters: voters.to_vec() };
                replica.send(&mut self.host, voter, Body::Stop(message));
            }
        }
        self.stop = Some(Stop::Gathering { until: cx.now.instant + RECEIPT_WAIT, receipts });
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.is_some()
    }

    pub fn has_stopped(&self) -> bool {
        matches!(self.stop, Some(Stop::Logged(seq)) if seq <= self.host.storage.synced())
    }

    /// Logs the receipts once all have come, or the wait is over.
    fn log_receipts(&mut self, cx: &Context) {
        let Some(Stop::Gathering { until, receipts }) = &mut self.stop else { return };
        if cx.now.instant < *until && receipts.values().any(|it| it.len() < MEMBERS - 1) {
            return;
        }
        let mut last = RecordSeq::default();
        for (shard, receipts) in std::mem::take(receipts) {
            let ledger = &mut self.replicas.get_mut(&shard).expect("replicas stay").ledger;
            last = ledger.record(&mut self.host.storage, Record::Stopped(receipts));
        }
        self.stop = Some(Stop::Logged(last));
    }

    /// A checkpoint does not hold receipts, so those that may yet be shown follow it in the log.
    pub(super) fn carry_receipts_over(&mut self) {
        let is_stopping = matches!(self.stop, Some(Stop::Logged(_)));
        for replica in self.replicas.values_mut().filter(|it| is_stopping || !it.confirmed) {
            let receipts = replica.ledger.receipts().clone();
            if !receipts.is_empty() {
                let seq = replica.ledger.record(&mut self.host.storage, Record::Stopped(receipts));
                if let Some(Stop::Logged(last)) = &mut self.stop {
                    *last = seq;
                }
            }
        }
    }
}

/// The five voters, if `member` is one and the log shows no change of them under way.
fn steady_voters(ledger: &Ledger, member: NodeId) -> Option<&[NodeId]> {
    let voters = &ledger.log().membership().voters[..];
    (voters.contains(&member) && ledger.sides().all(|side| side == voters)).then_some(voters)
}

impl Replica {
    /// Whether a change of voters could commit without the members that are known to have stopped.
    /// One that could not would only make the witnesses forget them.
    pub fn may_change_voters(&self, leadership: &Leadership, now: Instant) -> bool {
        let runs = |it: &Progress| {
            !it.is_silent(now) && !self.ledger.witnessed.has_stopped(it.node, it.incarnation())
        };
        self.ledger.log().membership().has_quorum(|node| leadership.follower(node).is_none_or(runs))
    }

    /// Called while it knows no leader. It first waits out what the stopped incarnation promised.
    pub fn ask_for_vouchers(&self, cx: &Context, host: &mut Host) {
        if !self.confirmed && cx.now.instant >= host.started + PROMISE {
            for (&witness, &receipt) in self.ledger.receipts() {
                self.send(host, witness, Body::Stop(StopMessage::Resuming(receipt)));
            }
        }
    }

    pub fn on_stop_message(
        &mut self,
        cx: &mut Context,
        host: &mut Host,
        from: Sender,
        message: StopMessage,
    ) {
        let answer = match message {
            StopMessage::Stopping { voters } => self.witness(cx, from, &voters),
            StopMessage::Resuming(receipt) => {
                let vouches = self.ledger.witnessed.vouch(from.node, from.incarnation, receipt);
                vouches.then_some(StopMessage::Vouched(from.incarnation))
            }
            StopMessage::Vouched(incarnation) if incarnation == cx.incarnation => {
                return self.on_vouched(cx, from.node);
            }
            StopMessage::Vouched(_) | StopMessage::Witnessed(..) => None,
        };
        if let Some(answer) = answer {
            self.send(host, from.node, Body::Stop(answer));
        }
    }

    /// An unconfirmed member may have forgotten a change of voters, and so is no witness.
    fn witness(&mut self, cx: &mut Context, of: Sender, voters: &[NodeId]) -> Option<StopMessage> {
        let is_steady = steady_voters(&self.ledger, cx.me) == Some(voters);
        if !self.confirmed || !is_steady || !voters.contains(&of.node) {
            return None;
        }
        let (receipt, membership) =
            (Receipt(cx.random.u64(..)), self.ledger.log().membership().clone());
        self.ledger.witnessed.add(of.node, of.incarnation, receipt, &membership);
        Some(StopMessage::Witnessed(of.incarnation, receipt))
    }

    fn on_vouched(&mut self, cx: &Context, witness: NodeId) {
        let receipts = self.ledger.receipts();
        if self.confirmed || !receipts.contains_key(&witness) || self.vouchers.contains(&witness) {
            return;
        }
        self.vouchers.push(witness);
        if self.vouchers.len() >= vouchers_needed(receipts.len()) {
            assert!(self.ledger.is_whole(), "receipts go with the rows");
            tracing::info!(shard = %self.ledger.shard, "confirmed by the witnesses of a clean stop");
            self.confirmed = true;
            self.owe_ack();
            if !self.is_following() {
                self.await_turn(cx, cx.now.instant, None);
            }
        }
    }
}
