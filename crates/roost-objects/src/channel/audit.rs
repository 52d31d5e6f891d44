//! A shard that has forgotten a record which another shard remembers never serves again.
//!
//! With more than two old disks, a recovery can lose committed entries. If one of them sent or
//! received a record, the shard may hold an object that has left, or take a used id for a new one. So
//! after a recovery it asks every other shard what that remembers of their two channels. It serves
//! once all have [cleared it](super::clearance), or an operator lets it go without some. Even then it
//! exchanges nothing with a shard that has yet to answer: new records would reuse the numbers of the
//! lost ones, and hide the loss.
//!
//! It needs no audit if three voters have kept their streaks since it last served, which a row says.
//!
//! A finding is a row, and counts once it has committed. A deposed leader also lacks what others
//! remember, but can commit nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use roost_raft::{Leader, Service, Withheld};
use roost_types::ids::{ChannelSeq, LogIndex, ShardId};
use roost_types::time::Instant;
use roost_types::wire::objects::{AuditId, AuditStanding, ChannelCounts, Password};

use super::clearance::{Clearance, enlisted_shards};
use super::numbers::{last_received_from, last_sent_to, numbers_under, peer_row};
use super::passwords;
use crate::messages::{Epoch, OwnerMessage, OwnerPayload};
use crate::rows::{CHANNELS, RowsExt};
use crate::txn::Txn;

const ASK_EVERY: Duration = Duration::from_millis(400);

/// Followed by a shard that has yet to answer: the last record sent to it before the recovery.
const UNANSWERED: &[u8] = b"q";

/// The shard that remembers what this one has forgotten.
pub const WITNESS_ROW: Bytes = Bytes::from_static(b"x");

/// The members under which the shard last served. From wire version 8 on.
const SERVICE_ROW: Bytes = Bytes::from_static(b"v");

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
    /// `None` once the shard may serve.
    clearance: Option<Clearance>,
    /// With the entry that says so.
    witness: Option<(ShardId, LogIndex)>,
    /// What [`SERVICE_ROW`] was last compared with.
    service_noted: Option<Service>,
}

impl ChannelAudit {
    pub fn load(log: &Leader<'_>) -> Self {
        let rows = log.space(&CHANNELS);
        let witness = rows.read(&WITNESS_ROW).map(|shard| (shard, LogIndex::default()));
        Self { unanswered: numbers_under(&rows, UNANSWERED), witness, ..Self::default() }
    }

    /// Must come before a new leader makes any record.
    pub fn begin_if_due(&mut self, txn: &mut Txn<'_>) {
        if txn.log().withheld().is_some() && self.witness.is_none() && may_have_gone_back(txn) {
            self.clearance = Some(Clearance::default());
            self.take_in_new_shards(txn);
        }
        if self.has_questions() {
            self.id = AuditId(txn.cx.random.u64(..));
        }
        self.decide_service(txn);
    }

    fn take_in_new_shards(&mut self, txn: &mut Txn<'_>) {
        for peer in self.clearance.as_mut().map(|it| it.take_unasked(txn)).unwrap_or_default() {
            self.unanswered.entry(peer).or_insert_with(|| {
                let sent = last_sent_to(txn, peer);
                self.begun_in = txn.put(&CHANNELS, peer_row(UNANSWERED, peer), &sent);
                sent
            });
        }
    }

    pub fn standing(&self, txn: &Txn<'_>) -> AuditStanding {
        let is_whole = self.witness.is_none() && !self.awaits_counts(txn);
        AuditStanding { is_whole, enlisted_shards: enlisted_shards(&txn.cx.map) }
    }

    /// An operator's order. It lapses if this leader steps down before the shard has served.
    pub fn go_without(&mut self, txn: &mut Txn<'_>, peers: &[ShardId]) {
        if let Some(clearance) = &mut self.clearance {
            tracing::warn!(shard = %txn.shard, ?peers, "the audit goes without some answers, by order");
            peers.iter().for_each(|&peer| clearance.clear(peer));
            self.ask_at = txn.cx.now.instant;
        }
    }

    /// Whether nothing but the audit's own messages may pass to or from that shard.
    pub fn bars(&self, peer: ShardId) -> bool {
        self.witness.is_some()
            || self.unanswered.contains_key(&peer)
            || self.answered.contains_key(&peer)
    }

    /// `borne` is the password that the answer itself bore.
    pub fn on_answer(
        &mut self,
        txn: &mut Txn<'_>,
        (peer, borne): (ShardId, Password),
        (id, theirs, given, standing): (AuditId, ChannelCounts, Password, AuditStanding),
    ) {
        if id != self.id {
            return;
        }
        self.clearance.iter_mut().for_each(|it| it.on_standing(&txn.cx.map, peer, standing));
        if !self.unanswered.contains_key(&peer) {
            return;
        }
        passwords::learn(txn, peer, given);
        if borne != passwords::expected_from(txn, peer) && !self.askers.contains_key(&peer) {
            // This shard may have gone back to a password from before the peer's own recovery.
            passwords::renew(txn, peer);
        }
        self.compare(txn, peer, theirs);
        if self.clearance.is_some() && !self.awaits_counts(txn) {
            // Those that recovered along with this shard have probably had their answers too.
            self.ask_at = txn.cx.now.instant;
        }
    }

    fn compare(&mut self, txn: &mut Txn<'_>, peer: ShardId, theirs: ChannelCounts) {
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
        if self.wake_at().is_some_and(|at| at <= now) {
            self.ask_at = now + ASK_EVERY;
            self.ask_all(txn, epoch);
        }
        self.clearance
            .take_if(|it| txn.log().has_lost_nothing() || it.awaited(txn).next().is_none());
        self.decide_service(txn);
        self.note_service(txn);
    }

    fn note_service(&mut self, txn: &mut Txn<'_>) {
        let map = &txn.cx.map;
        if self.service_noted.as_ref().is_some_and(|it| txn.log().serves_as(it))
            || txn.log().withheld().is_some()
            || map.awaits_enlistment(txn.shard)
        {
            return;
        }
        let service = self.service_noted.insert(txn.log().service());
        if last_service(txn).is_none_or(|last| last.differs_from(service)) {
            txn.put(&CHANNELS, SERVICE_ROW, service);
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.has_questions().then_some(self.ask_at)
    }

    fn has_questions(&self) -> bool {
        self.witness.is_none() && (self.clearance.is_some() || !self.unanswered.is_empty())
    }

    fn awaited(&self, txn: &Txn<'_>) -> impl Iterator<Item = ShardId> {
        self.clearance.iter().flat_map(|it| it.awaited(txn))
    }

    fn awaits_counts(&self, txn: &Txn<'_>) -> bool {
        self.awaited(txn).any(|it| self.unanswered.contains_key(&it))
    }

    fn ask_all(&mut self, txn: &mut Txn<'_>, epoch: Epoch) {
        self.take_in_new_shards(txn);
        let map = &txn.cx.map;
        self.unanswered.retain(|&peer, _| !map.has_shard(peer) || map.is_live(peer));
        self.unanswered.keys().for_each(|&peer| self.ask(txn, peer, epoch));
        let (silent, unproven): (Vec<_>, _) =
            self.awaited(txn).partition(|it| self.unanswered.contains_key(it));
        // The unproven probably wait for the same silent shards, so asking again would be a waste.
        if silent.is_empty() {
            unproven.iter().for_each(|&peer| self.ask(txn, peer, epoch));
        }
        txn.note_awaited_shards(if silent.is_empty() { unproven } else { silent });
    }

    fn decide_service(&self, txn: &mut Txn<'_>) {
        let committed = txn.log().committed();
        txn.withhold(match self.witness {
            Some((witness, index)) if index <= committed => Some(Withheld::GoneBack { witness }),
            None if self.clearance.is_none() && self.begun_in <= committed => None,
            _ => Some(Withheld::ForAudit),
        });
    }

    fn ask(&self, txn: &mut Txn<'_>, peer: ShardId, epoch: Epoch) {
        let body = OwnerPayload::AuditForPassword(self.id);
        txn.outputs.tell_leader(peer, OwnerMessage { from: txn.shard, epoch, body });
    }
}

fn last_service(txn: &Txn<'_>) -> Option<Service> {
    txn.read(&CHANNELS, &SERVICE_ROW)
}

fn may_have_gone_back(txn: &Txn<'_>) -> bool {
    last_service(txn).is_none_or(|it| !txn.log().has_lost_nothing_since(txn.cx, &it))
}
