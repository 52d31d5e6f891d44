//! A shard that has forgotten a record which another shard remembers never serves again.
//!
//! With more than two old disks, a recovery can lose committed entries. If one of them sent or
//! received a record, the shard may hold an object that has left, or take a used id for a new one. So
//! after a recovery it asks every other shard what that remembers of their two channels. It serves
//! once all have answered, or after a short wait, since a metro that is cut off must serve too. But it
//! exchanges nothing with a shard that has yet to answer: new records would reuse the numbers of the
//! lost ones, and hide the loss.
//!
//! A finding is a row, and counts once it has committed. A deposed leader also lacks what others
//! remember, but can commit nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_raft::{Leader, Withheld};
use roost_types::ids::{ChannelSeq, LogIndex, ShardId};
use roost_types::time::Instant;
use roost_types::wire::objects::{AuditId, ChannelCounts, Password};

use super::numbers::{last_received_from, last_sent_to, numbers_under, peer_row};
use super::passwords;
use crate::messages::{Epoch, OwnerMessage, OwnerPayload};
use crate::rows::{CHANNELS, RowsExt};
use crate::txn::Txn;

/// Enough for a question and its repeat to cross the world and be answered.
const PATIENCE: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(400);

/// Followed by a shard that has yet to answer: the last record sent to it before the recovery.
const UNANSWERED: &[u8] = b"q";

/// The shard that remembers what this one has forgotten.
const WITNESS_ROW: Bytes = Bytes::from_static(b"x");

#[derive(Default)]
pub struct ChannelAudit {
    id: AuditId,
    /// As stored under [`UNANSWERED`].
    unanswered: BTreeMap<ShardId, ChannelSeq>,
    /// These have answered, and their rows go in these entries. If a record left sooner, the next
    /// leader could take it for one that was forgotten.
    answered: BTreeMap<ShardId, LogIndex>,
    ask_at: Instant,
    /// Those that have asked this leader, each with its last audit.
    askers: BTreeMap<ShardId, AuditId>,
    /// The entry that began the audit. Once the shard has served, a new leader begins no other.
    begun_in: LogIndex,
    waits_until: Option<Instant>,
    /// With the entry that says so.
    witness: Option<(ShardId, LogIndex)>,
}

impl ChannelAudit {
    pub fn load(log: &Leader<'_>) -> Self {
        let rows = log.space(&CHANNELS);
        let witness = rows.read(&WITNESS_ROW).map(|shard| (shard, LogIndex::default()));
        Self { unanswered: numbers_under(&rows, UNANSWERED), witness, ..Self::default() }
    }

    /// Must come before a new leader makes any record.
    pub fn begin_if_due(&mut self, txn: &mut Txn<'_>) {
        if txn.log().withheld().is_some() && self.witness.is_none() {
            let is_new = |peer: &ShardId| *peer != txn.shard && !self.unanswered.contains_key(peer);
            for peer in Vec::from_iter(txn.cx.map.live_shards().filter(is_new)) {
                let sent = last_sent_to(txn, peer);
                self.begun_in = txn.put(&CHANNELS, peer_row(UNANSWERED, peer), &sent);
                self.unanswered.insert(peer, sent);
            }
            self.waits_until = Some(txn.cx.now.instant + PATIENCE);
        }
        if !self.unanswered.is_empty() {
            self.id = AuditId(txn.cx.random.u64(..));
        }
        self.decide_service(txn);
    }

    /// Whether nothing but the audit's own messages may pass to or from that shard.
    pub fn bars(&self, peer: ShardId) -> bool {
        self.witness.is_some()
            || self.unanswered.contains_key(&peer)
            || self.answered.contains_key(&peer)
    }

    /// `borne` is the password that the answer itself bore.
    pub fn on_answer_with_password(
        &mut self,
        txn: &mut Txn<'_>,
        (peer, borne): (ShardId, Password),
        (id, theirs, given): (AuditId, ChannelCounts, Password),
    ) {
        if id != self.id || !self.unanswered.contains_key(&peer) {
            return;
        }
        passwords::learn(txn, peer, given);
        if borne != passwords::expected_from(txn, peer) && !self.askers.contains_key(&peer) {
            // This shard may have gone back to a password from before the peer's own recovery.
            passwords::renew(txn, peer);
        }
        self.on_answer(txn, peer, theirs);
    }

    pub fn on_answer(&mut self, txn: &mut Txn<'_>, peer: ShardId, theirs: ChannelCounts) {
        let Some(sent) = self.unanswered.remove(&peer) else { return };
        let ours =
            ChannelCounts { sent, received: last_received_from(txn, peer), ..Default::default() };
        if ours.lack_some_of(theirs) {
            self.on_forgotten_record(txn, peer);
        }
        self.answered.insert(peer, txn.remove(&CHANNELS, peer_row(UNANSWERED, peer)));
    }

    pub fn on_forgotten_record(&mut self, txn: &mut Txn<'_>, witness: ShardId) {
        self.witness.get_or_insert_with(|| (witness, txn.put(&CHANNELS, WITNESS_ROW, &witness)));
        self.decide_service(txn);
    }

    /// A shard that asks has just recovered, and has probably missed this one's question.
    /// Returns whether its own is new.
    pub fn on_question(
        &mut self,
        txn: &mut Txn<'_>,
        (peer, id): (ShardId, AuditId),
        epoch: Epoch,
    ) -> bool {
        let is_new = self.askers.insert(peer, id) != Some(id);
        if is_new && self.unanswered.contains_key(&peer) {
            self.ask(txn, peer, epoch);
        }
        is_new
    }

    pub fn flush(&mut self, txn: &mut Txn<'_>, epoch: Epoch) {
        let (now, committed) = (txn.cx.now.instant, txn.log().committed());
        self.answered.retain(|_, index| *index > committed);
        if self.next_question_at().is_some_and(|at| at <= now) {
            self.ask_at = now + ASK_EVERY;
            let map = &txn.cx.map;
            self.unanswered.retain(|&peer, _| !map.has_shard(peer) || map.is_live(peer));
            self.unanswered.keys().for_each(|&peer| self.ask(txn, peer, epoch));
        }
        self.waits_until.take_if(|at| *at <= now || self.unanswered.is_empty());
        self.decide_service(txn);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.next_question_at().into_iter().chain(self.waits_until).min()
    }

    fn next_question_at(&self) -> Option<Instant> {
        (!self.unanswered.is_empty() && self.witness.is_none()).then_some(self.ask_at)
    }

    fn decide_service(&self, txn: &mut Txn<'_>) {
        let committed = txn.log().committed();
        txn.withhold(match self.witness {
            Some((witness, index)) if index <= committed => Some(Withheld::GoneBack { witness }),
            None if self.waits_until.is_none() && self.begun_in <= committed => None,
            _ => Some(Withheld::ForAudit),
        });
    }

    fn ask(&self, txn: &mut Txn<'_>, peer: ShardId, epoch: Epoch) {
        let body = match txn.cx.map.wire_7_in_force() {
            true => OwnerPayload::AuditForPassword(self.id),
            false => OwnerPayload::Audit(txn.log().term()),
        };
        txn.outputs.tell_leader(peer, OwnerMessage { from: txn.shard, epoch, body });
    }
}
