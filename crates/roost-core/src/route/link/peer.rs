//! This node's end of one link: numbered parcels out, acknowledgements back.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::course::Course;
use super::packet::{Ack, Body, Epoch, Path, RouteMessage, Urgency};
use super::window::Arrived;
use crate::codec;
use crate::context::Context;
use crate::ids::NodeId;
use crate::io::PeerMessage;
use crate::route::envelope::Envelope;
use crate::time::Instant;

/// A parcel is closed once it is this large.
const PARCEL_BYTES: usize = 64 << 10;
/// Past this, the oldest unacknowledged parcels lose their chance of a second copy.
const MAX_UNACKED_BYTES: usize = 4 << 20;
/// A link is probed only for this long after a letter needed it.
const IN_USE: Duration = Duration::from_secs(1);
/// A peer that went while in use is probed this long, so its connection is open when it is needed.
const AWAITED: Duration = Duration::from_secs(30);

pub(super) struct Link {
    peer: NodeId,
    my_epoch: Epoch,
    peer_epoch: Option<Epoch>,
    pub course: Course,
    /// When a letter last needed it.
    pub used_at: Option<Instant>,
    /// The open parcel and its size. It may be empty, to learn whether the peer is there.
    outbox: Option<(Vec<Envelope>, usize)>,
    last_sent: u64,
    last_acked: u64,
    /// By rising `seq`, each above `last_acked`.
    unacked: VecDeque<Sent>,
    unacked_bytes: usize,
    arrived: Arrived,
    owed: Option<OwedAck>,
    /// Seen since the last flush.
    hedged: Option<Hedged>,
    /// This node is about to stop, which every packet then says.
    pub says_farewell: bool,
}

struct Sent {
    seq: u64,
    /// When it was last sent.
    at: Instant,
    /// When its first copy's acknowledgement would be back if the network took no time.
    due: Instant,
    urgency: Urgency,
    bytes: usize,
    /// Kept only if it was sent to a known epoch, since no other can tell a second copy.
    envelopes: Option<Arc<Vec<Envelope>>>,
}

/// A second copy has come.
#[derive(Clone, Copy)]
struct Hedged {
    seq: u64,
    path: Path,
    /// Its first copy has not come, or that one's acknowledgement has left in vain.
    is_earned: bool,
}

#[derive(Clone, Copy)]
struct OwedAck {
    seq: u64,
    path: Path,
    arrived: Instant,
    due: Instant,
}

impl Link {
    pub fn new(peer: NodeId, my_epoch: Epoch, says_farewell: bool) -> Self {
        Self {
            peer,
            my_epoch,
            peer_epoch: None,
            course: Course::new(peer),
            used_at: None,
            outbox: None,
            last_sent: 0,
            last_acked: 0,
            unacked: VecDeque::new(),
            unacked_bytes: 0,
            arrived: Arrived::default(),
            owed: None,
            hedged: None,
            says_farewell,
        }
    }

    pub fn send(&mut self, cx: &mut Context, envelope: Envelope) {
        self.used_at = Some(cx.now.instant);
        let (envelopes, bytes) = self.outbox.get_or_insert_default();
        if envelope.is_bulk() {
            return self.emit(cx, self.course.path, Body::Bulk(Box::new(envelope)));
        }
        *bytes += codec::encoded_len(&envelope);
        envelopes.push(envelope);
        if *bytes >= PARCEL_BYTES {
            self.close_parcel(cx);
        }
    }

    /// Sends a parcel in the next flush, if only an empty one.
    pub fn nudge(&mut self) {
        self.outbox.get_or_insert_default();
    }

    /// With `has_ride`, a packet is going to the peer anyway.
    pub fn flush(&mut self, cx: &mut Context, has_ride: bool) {
        let (hedged, now) = (self.hedged.take(), cx.now.instant);
        if let Some(Hedged { path, is_earned: true, .. }) = hedged {
            self.follow(cx, path);
        }
        self.close_parcel(cx);
        if let Some(owed) = self.owed
            && (owed.due <= now || hedged.is_some() || has_ride && owed.path == Path::Direct)
        {
            self.emit(cx, owed.path, Body::Empty);
        }
        // Acknowledgements race by both paths, since either direction may be at fault.
        if let Some(Hedged { seq, path, .. }) = hedged {
            self.owed = Some(OwedAck { seq, path, arrived: now, due: now });
            self.emit(cx, path, Body::Empty);
        }
    }

    pub fn was_used_within(&self, now: Instant, span: Duration) -> bool {
        self.used_at.is_some_and(|at| now < at + span)
    }

    pub fn owes_ack(&self) -> bool {
        self.owed.is_some()
    }

    pub fn receive(&mut self, cx: &mut Context, packet: RouteMessage, to: &mut VecDeque<Envelope>) {
        let RouteMessage { from_epoch, is_leaving, to_epoch, path, ack, body, .. } = packet;
        if self.peer_epoch != Some(from_epoch) {
            self.meet(cx, from_epoch, path);
        }
        self.course.is_leaving |= is_leaving;
        if to_epoch.is_some_and(|epoch| epoch != self.my_epoch) {
            // Any packet tells the peer of this epoch, and a probe's echo confirms it.
            if !matches!(body, Body::Empty | Body::Echo(_)) {
                self.emit(cx, path, Body::Probe(cx.now.instant));
            }
            return;
        }
        if let Some(ack) = ack {
            self.on_ack(cx, ack, path);
        }
        match body {
            Body::Empty => {}
            Body::Parcel { seq, urgency, envelopes } => {
                if self.on_parcel(cx, from_epoch, seq, urgency, path) {
                    to.extend(Arc::unwrap_or_clone(envelopes));
                }
            }
            Body::Bulk(envelope) => to.push_back(*envelope),
            Body::Probe(sent_at) => self.emit(cx, path, Body::Echo(sent_at)),
            Body::Echo(sent_at) => self.course.on_echo(cx, path, sent_at),
        }
    }

    /// The connection broke. Returns whether the peer has only now fallen silent.
    pub fn on_down(&mut self, now: Instant) -> bool {
        if self.course.path != Path::Direct {
            return false;
        }
        (self.peer_epoch, self.owed, self.hedged) = (None, None, None);
        !self.course.is_silent && self.fall_silent(now)
    }

    /// Whether [`Self::tick`] may need relays.
    pub fn needs_relays(&self, cx: &Context) -> bool {
        self.hedge_at(cx).into_iter().chain(self.probe_at(cx)).any(|at| at <= cx.now.instant)
    }

    /// Returns whether the peer has only now fallen silent.
    pub fn tick(&mut self, cx: &mut Context, relays: &[NodeId], grace: Duration) -> bool {
        let now = cx.now.instant;
        let is_due = |at: Option<Instant>| at.is_some_and(|at| at <= now);
        if is_due(self.silent_at(cx)) {
            return self.fall_silent(now);
        }
        if let Some(since) = self.hedge_at(cx).filter(|&at| at <= now)
            && self.course.has_had_grace(cx, since, grace)
            && self.course.strike(now, relays)
        {
            self.hedge(cx);
        }
        if is_due(self.probe_at(cx)) {
            for path in self.course.probe(now, relays, self.was_used_within(now, IN_USE)) {
                self.emit(cx, path, Body::Probe(now));
            }
        }
        false
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Instant> {
        let ack_at = self.owed.map(|owed| owed.due);
        [ack_at, self.hedge_at(cx), self.silent_at(cx), self.probe_at(cx)]
            .into_iter()
            .flatten()
            .min()
    }

    fn hedge_at(&self, cx: &Context) -> Option<Instant> {
        let first = self.first_due(self.last_sent).filter(|sent| sent.envelopes.is_some())?;
        self.course.hedge_at(cx, first.due)
    }

    /// Of the unacknowledged parcels up to `seq`, the one whose acknowledgement is due first.
    fn first_due(&self, seq: u64) -> Option<&Sent> {
        let mut parcels = self.unacked.iter().take_while(|sent| sent.seq <= seq);
        let oldest = parcels.next()?;
        if oldest.urgency != Urgency::Lazy {
            return Some(oldest);
        }
        let prompt = parcels.find(|sent| sent.urgency != Urgency::Lazy);
        prompt.filter(|prompt| prompt.due < oldest.due).or(Some(oldest))
    }

    fn silent_at(&self, cx: &Context) -> Option<Instant> {
        let first = self.first_due(self.last_sent)?;
        Some(self.course.silent_at(cx, first.due, first.envelopes.is_none()))
    }

    fn probe_at(&self, cx: &Context) -> Option<Instant> {
        let at = self.course.probe_at()?.max(cx.now.instant);
        let span = if self.course.is_gone() { AWAITED } else { IN_USE };
        self.was_used_within(at, span).then_some(at)
    }

    /// The peer is heard for the first time, or has restarted.
    fn meet(&mut self, cx: &Context, epoch: Epoch, path: Path) {
        if self.peer_epoch.replace(epoch).is_some() {
            self.forget_unacked();
        }
        (self.owed, self.hedged, self.course.is_leaving) = (None, None, false);
        if self.course.is_silent {
            self.course.revive(cx.now.instant, path);
        }
    }

    /// The peer found its path slow, which it most likely is in this direction too.
    fn follow(&mut self, cx: &mut Context, path: Path) {
        if self.course.path != path {
            self.course.revive(cx.now.instant, path);
            self.hedge(cx);
        }
    }

    /// Returns whether the parcel is new.
    fn on_parcel(
        &mut self,
        cx: &Context,
        epoch: Epoch,
        seq: u64,
        urgency: Urgency,
        path: Path,
    ) -> bool {
        let (is_new, now) = (self.arrived.admit(epoch, seq), cx.now.instant);
        let highest = self.arrived.highest(epoch);
        if urgency == Urgency::Hedge {
            self.hedged =
                Some(Hedged { seq: highest, path, is_earned: is_new || self.owed.is_none() });
            return is_new;
        }
        let has_caught_up = path == Path::Direct && seq == highest && self.hedged.is_some();
        if has_caught_up {
            self.hedged = self.hedged.map(|hedged| Hedged { is_earned: false, ..hedged });
        }
        let due = now + self.course.ack_delay(cx, urgency);
        let due = self.owed.map_or(due, |owed| owed.due.min(due));
        self.owed = match self.owed {
            _ if seq == highest && (is_new || has_caught_up) => {
                Some(OwedAck { seq, path, arrived: now, due })
            }
            owed => owed.map(|owed| OwedAck { due, ..owed }),
        };
        is_new
    }

    fn on_ack(&mut self, cx: &Context, Ack { seq, waited_micros }: Ack, path: Path) {
        if seq <= self.last_acked || seq > self.last_sent {
            return;
        }
        self.last_acked = seq;
        let due = self.first_due(seq).map(|sent| sent.due);
        while let Some(sent) = self.unacked.pop_front_if(|sent| sent.seq <= seq) {
            self.unacked_bytes -= sent.bytes;
            if sent.seq == seq {
                let waited = Duration::from_micros(waited_micros.into());
                self.course.on_round_trip(cx, cx.now.instant - (sent.at + waited));
            }
        }
        self.course.on_ack(cx, path, due);
    }

    fn close_parcel(&mut self, cx: &mut Context) {
        let Some((envelopes, bytes)) = self.outbox.take() else {
            return;
        };
        self.last_sent += 1;
        let is_prompt = envelopes.is_empty() || envelopes.iter().any(Envelope::is_question);
        let urgency = if is_prompt { Urgency::Prompt } else { Urgency::Lazy };
        let (seq, at, envelopes) = (self.last_sent, cx.now.instant, Arc::new(envelopes));
        if !self.course.is_silent {
            let due = at + self.course.ack_delay(cx, urgency);
            let kept = self.peer_epoch.map(|_| Arc::clone(&envelopes));
            self.unacked.push_back(Sent { seq, at, due, urgency, bytes, envelopes: kept });
            self.unacked_bytes += bytes;
            while self.unacked_bytes > MAX_UNACKED_BYTES && self.unacked.len() > 1 {
                // The oldest stays, because silence is counted from it.
                self.unacked_bytes -= self.unacked.remove(1).map_or(0, |sent| sent.bytes);
            }
        }
        let body = Body::Parcel { seq, urgency, envelopes };
        if self.course.is_on_trial() && self.peer_epoch.is_some() {
            self.emit(cx, Path::Direct, body.clone());
        }
        self.emit(cx, self.course.path, body);
    }

    /// Sends every unacknowledged parcel again, by the present path.
    fn hedge(&mut self, cx: &mut Context) {
        let mut unacked = mem::take(&mut self.unacked);
        for sent in &mut unacked {
            if let Some(envelopes) = sent.envelopes.clone() {
                cx.counters.hedges += 1;
                sent.at = cx.now.instant;
                let body = Body::Parcel { seq: sent.seq, urgency: Urgency::Hedge, envelopes };
                self.emit(cx, self.course.path, body);
            }
        }
        self.unacked = unacked;
    }

    fn fall_silent(&mut self, now: Instant) -> bool {
        self.forget_unacked();
        self.course.fall_silent(now);
        true
    }

    fn forget_unacked(&mut self) {
        (self.unacked, self.unacked_bytes) = (VecDeque::new(), 0);
    }

    fn emit(&mut self, cx: &mut Context, path: Path, body: Body) {
        let packet = RouteMessage {
            from: cx.me,
            from_epoch: self.my_epoch,
            is_leaving: self.says_farewell,
            to: self.peer,
            to_epoch: self.peer_epoch,
            path,
            ack: match body {
                Body::Bulk(_) => None,
                _ => self.owed.take_if(|owed| owed.path == path).map(|owed| Ack {
                    seq: owed.seq,
                    waited_micros: (cx.now.instant - owed.arrived).as_micros() as u32,
                }),
            },
            body,
        };
        let first = match path {
            Path::Direct => self.peer,
            Path::Relay(relay) => relay,
        };
        cx.send(first, PeerMessage::Route(packet));
    }
}
