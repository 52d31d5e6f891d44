//! This node's end of one link: numbered parcels out, acknowledgements back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::backlog::Backlog;
use super::course::Course;
use super::packet::{Ack, Body, Epoch, Intent, Path, RouteMessage, Urgency};
use super::receipts::{Hedged, Label, Receipts};
use super::restraint::Restraint;
use super::unacked::{Sent, Unacked};
use crate::codec;
use crate::context::Context;
use crate::ids::NodeId;
use crate::io::PeerMessage;
use crate::route::envelope::Envelope;
use crate::shard::ShardMessage;
use crate::time::Instant;

/// A parcel is closed once it is this large.
const PARCEL_BYTES: usize = 64 << 10;
/// Answers to a peer that was heard this lately need no acknowledgement.
const JUST_HEARD: Duration = Duration::from_millis(100);
/// How often replication checks its link, with an empty parcel in a packet that it sends anyway.
const CHECK_EVERY: Duration = Duration::from_millis(20);
/// Replies are not watched, so their asker checks a link that is quiet this long while it waits.
const REPLY_PATIENCE: Duration = Duration::from_millis(10);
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
    outbox: Option<OpenParcel>,
    last_sent: u64,
    last_sent_at: Instant,
    last_acked: u64,
    unacked: Unacked,
    heard_at: Option<Instant>,
    checked_at: Instant,
    /// Requests sent less replies received. Too many if some were passed on and answered elsewhere.
    unanswered: usize,
    /// Of second copies.
    rounds: u64,
    receipts: Receipts,
    /// This node's, which every packet says.
    pub intent: Intent,
}

struct OpenParcel {
    /// There may be none, to learn whether the peer is there.
    envelopes: Vec<Envelope>,
    bytes: usize,
    /// When it leaves without a ride.
    due: Instant,
}

impl Link {
    pub fn new(peer: NodeId, my_epoch: Epoch, intent: Intent) -> Self {
        Self {
            peer,
            my_epoch,
            peer_epoch: None,
            course: Course::new(peer),
            used_at: None,
            outbox: None,
            last_sent: 0,
            last_sent_at: Instant::default(),
            last_acked: 0,
            unacked: Unacked::default(),
            heard_at: None,
            checked_at: Instant::default(),
            unanswered: 0,
            rounds: 0,
            receipts: Receipts::default(),
            intent,
        }
    }

    pub fn send(&mut self, cx: &mut Context, envelope: Envelope, patience: Duration) {
        let now = cx.now.instant;
        self.used_at = Some(now);
        let parcel = self.open_parcel(now + patience);
        if envelope.is_bulk() {
            return self.emit(cx, self.course.path, Body::Bulk(Box::new(envelope)));
        }
        let is_request = envelope.is_request();
        parcel.bytes += codec::encoded_len(&envelope);
        parcel.envelopes.push(envelope);
        if parcel.bytes >= PARCEL_BYTES {
            self.close_parcel(cx);
        }
        self.unanswered += usize::from(is_request);
    }

    /// Sends a parcel in the next flush, if only an empty one.
    pub fn nudge(&mut self, now: Instant) {
        self.open_parcel(now);
    }

    /// Whether replication that is going out should take a parcel along.
    pub fn wants_check(&self, cx: &Context) -> bool {
        cx.now.instant - self.checked_at >= CHECK_EVERY && self.course.gauge.is_short(cx)
    }

    pub fn check(&mut self, now: Instant) {
        self.checked_at = now;
        self.nudge(now);
        if !self.course.is_silent {
            self.used_at = Some(now);
        }
    }

    pub fn tell_backlog(&mut self, cx: &mut Context, backlog: Duration) {
        self.course.gauge.own_backlog = backlog;
        self.emit_with(cx, Path::Direct, None, Body::Empty);
    }

    pub fn carry(&mut self, cx: &mut Context, message: ShardMessage) {
        self.emit(cx, self.course.path, Body::Shard(Box::new(message)));
    }

    /// With `has_ride`, a packet is going to the peer anyway.
    pub fn flush(&mut self, cx: &mut Context, has_ride: bool, restraint: &mut Restraint) {
        let (hedged, now) = (self.receipts.take_hedged(), cx.now.instant);
        if let Some(Hedged { path, is_earned: true, .. }) = hedged {
            self.follow(cx, path, restraint);
        }
        if self.outbox.as_ref().is_some_and(|parcel| has_ride || parcel.due <= now) {
            restraint.on_parcel();
            self.close_parcel(cx);
        }
        let is_due = hedged.is_some() || self.receipts.due().is_some_and(|due| due <= now);
        if let Some(path) = self.receipts.owed_by()
            && (is_due || has_ride && path == Path::Direct)
        {
            self.emit(cx, path, Body::Empty);
        }
        // Acknowledgements race by both paths, since either direction may be at fault.
        if let Some(Hedged { seq, path, .. }) = hedged {
            self.emit_with(cx, path, Some(Ack { seq, waited_micros: 0 }), Body::Empty);
        }
    }

    pub fn is_in_use(&self, now: Instant) -> bool {
        self.was_used_within(now, IN_USE)
    }

    pub fn was_used_within(&self, now: Instant, span: Duration) -> bool {
        self.used_at.is_some_and(|at| now < at + span)
    }

    pub fn is_suspect(&self, cx: &Context) -> bool {
        self.unacked.first_watched().is_some_and(|first| self.course.is_suspect(cx, first.due))
    }

    pub fn wants_ride(&self) -> bool {
        self.receipts.due().is_some() || self.outbox.is_some()
    }

    /// Notes which start of the peer a packet is from. If it had been another, returns what may be
    /// lost. Starts have no order, so a late packet from an earlier one counts as a restart too.
    pub fn meet(&mut self, now: Instant, epoch: Epoch, path: Path) -> Option<Vec<Envelope>> {
        let former = self.peer_epoch.replace(epoch);
        if former == Some(epoch) {
            return None;
        }
        self.receipts.owe_nothing();
        self.course.intent = Intent::default();
        if self.course.is_silent {
            self.course.revive(now, path);
        }
        former.map(|_| self.unacked.give_up())
    }

    /// Appends the packet's envelopes to `to`, or returns the replication that it carries.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        packet: RouteMessage,
        to: &mut VecDeque<Envelope>,
        backlog: &mut Backlog,
    ) -> Option<ShardMessage> {
        let RouteMessage { from_epoch, intent, to_epoch, path, ack, body, .. } = packet;
        self.course.intent = self.course.intent.max(intent);
        self.course.gauge.peer_backlog = Duration::from_millis(packet.backlog_millis.into());
        self.heard_at = Some(cx.now.instant);
        if to_epoch.is_some_and(|epoch| epoch != self.my_epoch) {
            // Any packet tells the peer of this epoch, and a probe's echo confirms it.
            if !matches!(body, Body::Empty | Body::Echo(_)) {
                self.emit(cx, path, Body::Probe(cx.now.instant));
            }
            return None;
        }
        if let Some(ack) = ack {
            self.on_ack(cx, ack, path, backlog);
        }
        match body {
            Body::Empty => {}
            Body::Parcel { seq, urgency, envelopes } => {
                if self.on_parcel(cx, Label { epoch: from_epoch, seq, urgency, path }) {
                    let replies = envelopes.iter().filter(|it| it.is_reply()).count();
                    self.unanswered = self.unanswered.saturating_sub(replies);
                    to.extend(Arc::unwrap_or_clone(envelopes));
                }
            }
            Body::Bulk(envelope) => to.push_back(*envelope),
            Body::Probe(sent_at) => self.emit(cx, path, Body::Echo(sent_at)),
            Body::Echo(sent_at) => self.on_echo(cx, path, sent_at),
            Body::Shard(message) => return Some(*message),
        }
        None
    }

    /// The connection broke. If the peer has only now fallen silent, returns what may be lost.
    pub fn on_down(&mut self, now: Instant) -> Option<Vec<Envelope>> {
        if self.course.path != Path::Direct {
            return None;
        }
        self.peer_epoch = None;
        self.receipts.owe_nothing();
        (!self.course.is_silent).then(|| self.fall_silent(now))
    }

    /// Whether [`Self::tick`] may need relays.
    pub fn needs_relays(&self, cx: &Context) -> bool {
        let now = cx.now.instant;
        let is_due = self.hedge_at(cx).into_iter().chain(self.probe_at(cx)).any(|at| at <= now);
        is_due && self.is_in_use(now)
    }

    /// If the peer has only now fallen silent, returns what may be lost.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        relays: &[NodeId],
        restraint: &mut Restraint,
    ) -> Option<Vec<Envelope>> {
        let now = cx.now.instant;
        let is_due = |at: Option<Instant>| at.is_some_and(|at| at <= now);
        if is_due(self.silent_at(cx)) {
            return Some(self.fall_silent(now));
        }
        if let Some(since) = self.hedge_at(cx).filter(|&at| at <= now)
            && self.course.has_had_grace(cx, since, restraint.grace(now))
        {
            if self.course.is_on_trial() {
                restraint.on_false_alarm(now);
            }
            if self.course.strike(now, if restraint.allows_hedge(now) { relays } else { &[] }) {
                self.hedge(cx);
            }
        }
        if is_due(self.doubt_at(cx)) {
            self.unanswered = 0;
            if restraint.allows_probe(now) {
                cx.counters.probes += 1;
                self.nudge(now);
            }
        }
        if is_due(self.probe_at(cx)) {
            for path in self.course.probe(cx, relays, restraint) {
                cx.counters.probes += 1;
                self.emit(cx, path, Body::Probe(now));
            }
        }
        None
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Instant> {
        let parcel_due = self.outbox.as_ref().map(|parcel| parcel.due);
        let watches = [self.hedge_at(cx), self.silent_at(cx), self.doubt_at(cx), self.probe_at(cx)];
        [parcel_due, self.receipts.due()].into_iter().chain(watches).flatten().min()
    }

    fn hedge_at(&self, cx: &Context) -> Option<Instant> {
        let first = self.unacked.first_watched().filter(|first| !first.is_cold)?;
        self.course.hedge_at(cx, first.due)
    }

    fn silent_at(&self, cx: &Context) -> Option<Instant> {
        let first = self.unacked.first_watched()?;
        Some(self.course.silent_at(cx, first.due, first.is_cold))
    }

    /// When to ask whether a reply to a request that was acknowledged is held up on the link.
    fn doubt_at(&self, cx: &Context) -> Option<Instant> {
        let Course { gauge, is_silent, .. } = &self.course;
        let is_idle = self.outbox.is_none() && self.unacked.first_watched().is_none();
        let may_help = || gauge.is_short(cx) && !gauge.is_congested() && !is_silent;
        let heard_at = self.heard_at.filter(|_| self.unanswered > 0 && is_idle && may_help())?;
        Some(heard_at + REPLY_PATIENCE)
    }

    fn probe_at(&self, cx: &Context) -> Option<Instant> {
        let at = self.course.probe_at()?.max(cx.now.instant);
        let span = if self.course.is_gone() { AWAITED } else { IN_USE };
        self.was_used_within(at, span).then_some(at)
    }

    /// The peer found its path slow, which it most likely is in this direction too.
    fn follow(&mut self, cx: &mut Context, path: Path, restraint: &mut Restraint) {
        if self.course.path != path
            && !self.course.gauge.is_congested()
            && restraint.allows_hedge(cx.now.instant)
        {
            self.course.revive(cx.now.instant, path);
            self.hedge(cx);
        }
    }

    /// What is still on a path that is left goes again by the better one. Otherwise it would seem
    /// overdue there, or be acknowledged with later parcels before it has arrived.
    fn on_echo(&mut self, cx: &mut Context, path: Path, sent_at: Instant) {
        let left = self.course.path;
        self.course.on_echo(cx, path, sent_at);
        if self.course.path != left {
            self.hedge(cx);
        }
    }

    /// Returns whether the parcel is new.
    fn on_parcel(&mut self, cx: &Context, label: Label) -> bool {
        let now = cx.now.instant;
        let is_new =
            self.receipts.admit(now, label, self.course.gauge.ack_delay(cx, label.urgency));
        if is_new && label.urgency == Urgency::Prompt && self.receipts.is_latest(label) {
            self.course.on_question_by(now, label.path);
        }
        is_new
    }

    fn on_ack(
        &mut self,
        cx: &Context,
        Ack { seq, waited_micros }: Ack,
        path: Path,
        backlog: &mut Backlog,
    ) {
        if seq <= self.last_acked || seq > self.last_sent {
            return;
        }
        self.last_acked = seq;
        let due = self.unacked.first_watched().filter(|first| first.seq <= seq).map(|it| it.due);
        let waited = Duration::from_micros(waited_micros.into());
        let sent_at = self.unacked.acknowledge(seq, path);
        let round_trip = sent_at.map(|at| cx.now.instant - (at + waited));
        // Behind the longest queues links fall silent, and give their parcels up.
        let latest = (seq == self.last_sent).then(|| cx.now.instant - (self.last_sent_at + waited));
        if let Some(round_trip) = round_trip.or(latest) {
            let late = self.course.gauge.excess(cx, path, round_trip);
            backlog.on_round_trip(cx.now.instant, self.course.gauge.site(cx), late);
        }
        self.course.on_ack(cx, path, round_trip, due);
    }

    /// The parcel that is being filled, which now leaves by `due`.
    fn open_parcel(&mut self, due: Instant) -> &mut OpenParcel {
        let parcel = self.outbox.get_or_insert(OpenParcel { envelopes: Vec::new(), bytes: 0, due });
        parcel.due = parcel.due.min(due);
        parcel
    }

    fn close_parcel(&mut self, cx: &mut Context) {
        let Some(OpenParcel { envelopes, bytes, .. }) = self.outbox.take() else {
            return;
        };
        (self.last_sent, self.last_sent_at) = (self.last_sent + 1, cx.now.instant);
        let (seq, at, envelopes) = (self.last_sent, cx.now.instant, Arc::new(envelopes));
        let was_just_heard = self.heard_at.is_some_and(|heard| at - heard < JUST_HEARD);
        let is_watched = |it: &Envelope| it.is_question() || !(was_just_heard || it.is_hearsay());
        let is_check = envelopes.is_empty() || self.checked_at == at;
        let is_prompt = is_check || envelopes.iter().any(is_watched);
        let urgency = if is_prompt { Urgency::Prompt } else { Urgency::Lazy };
        if !self.course.is_silent && (is_prompt || self.course.gauge.is_short(cx)) {
            let (envelopes, is_cold) = (Arc::clone(&envelopes), self.peer_epoch.is_none());
            let due = self.course.gauge.ack_delay(cx, urgency).map(|delay| at + delay);
            let first =
                (if self.course.is_on_trial() { Path::Direct } else { self.course.path }, at);
            self.unacked.push(Sent { seq, first, at, is_cold, bytes, envelopes }, due);
        }
        let body = Body::Parcel { seq, urgency, envelopes };
        if self.course.is_on_trial() && self.peer_epoch.is_some() {
            self.emit(cx, Path::Direct, body.clone());
        }
        self.emit(cx, self.course.path, body);
    }

    /// Sends the unacknowledged parcels again, by the present path.
    fn hedge(&mut self, cx: &mut Context) {
        self.rounds += 1;
        let urgency = Urgency::Hedge { round: self.rounds };
        for (seq, envelopes) in self.unacked.resend(cx.now.instant) {
            cx.counters.hedges += 1;
            self.emit(cx, self.course.path, Body::Parcel { seq, urgency, envelopes });
        }
    }

    fn fall_silent(&mut self, now: Instant) -> Vec<Envelope> {
        self.course.fall_silent(now);
        self.unacked.give_up()
    }

    fn emit(&mut self, cx: &mut Context, path: Path, body: Body) {
        // Bulk may wait behind all else, so nothing rides on it.
        let is_bulk = matches!(body, Body::Bulk(_));
        let ack = if is_bulk { None } else { self.receipts.take_ack(cx.now.instant, path) };
        if path != Path::Direct {
            self.course.probes.on_detoured_packet();
        }
        self.emit_with(cx, path, ack, body);
    }

    fn emit_with(&self, cx: &mut Context, path: Path, ack: Option<Ack>, body: Body) {
        let packet = RouteMessage {
            from: cx.me,
            from_epoch: self.my_epoch,
            intent: self.intent,
            backlog_millis: self.course.gauge.own_backlog.as_millis().try_into().unwrap_or(u8::MAX),
            to: self.peer,
            to_epoch: self.peer_epoch,
            path,
            ack,
            body,
        };
        let first = match path {
            Path::Direct => self.peer,
            Path::Relay(relay) => relay,
        };
        cx.send(first, PeerMessage::Route(packet));
    }
}
