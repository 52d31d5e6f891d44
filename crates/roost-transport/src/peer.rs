//! This node's end of one link: numbered packets out, acknowledgements back.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use roost_types::time::{Instant, Liveness};
use roost_types::wire::envelope::Envelope;
use roost_types::wire::packet::{
    Ack, Datagram, DatagramBody, Intent, Packet, Path, StartId, Urgency,
};
use roost_types::wire::raft::ShardMessage;
use roost_types::wire::{PeerMessage, Priority};
use roost_types::{Context, codec};

use super::Outgoing;
use super::acks::AckTracker;
use super::budget::{HedgeBudget, RACE_COST};
use super::congestion::HARMLESS;
use super::queue_delay::QueueDelay;
use super::rtt::RttEstimator;
use super::selector::{PathSelector, SelectorContext};
use super::trial::Trial;
use super::unacked::{PEER_WATCHES_FOR, Sent, Unacked};

/// A packet is closed once it is this large.
const PACKET_BYTES: usize = 64 << 10;
/// How long an acknowledgement waits for a datagram to ride on, on a short link and on a long one.
const NEAR_ACK_DELAY: Duration = Duration::from_millis(3);
const FAR_ACK_DELAY: Duration = Duration::from_millis(30);
/// Replies have no timers of their own. So a node that awaits one probes the link if it is quiet
/// for this long.
const PROBE_FOR_REPLY_AFTER: Duration = Duration::from_millis(10);
/// A nearby peer that is this late has most likely stopped, since a slow link is soon gone round.
const SUSPICION: Duration = Duration::from_millis(15);
/// A peer is given up after this. It is longer than any slow link, and shorter than an election.
const SILENCE: Duration = Duration::from_millis(300);
/// For this long after its last use, a link that is silent or slow is still probed. Traffic avoids
/// it, so nothing else would show that it has healed.
const AWAITED: Duration = Duration::from_secs(30);
/// For this long it is probed through relays too. Whoever waits for the peer asks more often.
const WANTED: Duration = Duration::from_secs(2);
/// A member hears from its leader, and answers, more often than this.
const LONGEST_QUIET: Duration = Duration::from_millis(700);
/// Shards take a long detour only once the link has needed it for this long. By then a leader that
/// needs it has lost its lease, and any member that could do better has been elected.
const LONG_DETOUR_AFTER: Duration = Duration::from_millis(1500);

pub(super) struct Link {
    my_start: StartId,
    peer_start: Option<StartId>,
    /// This node's, which every datagram says.
    pub intent: Intent,
    /// The latest that the peer has said.
    peer_intent: Intent,
    pub selector: PathSelector,
    /// By which acknowledgements come.
    return_path: Path,
    /// Since when its own path has been a long detour.
    long_since: Option<Instant>,
    pub rtt: RttEstimator,
    /// No path has answered for a long time.
    pub is_silent: bool,
    /// It is in the node's queue of searches.
    pub awaits_search: bool,
    /// When a message or a shard last needed it.
    pub used_at: Option<Instant>,
    outbox: Option<OpenPacket>,
    last_sent: (u64, Instant),
    last_acked: (u64, Instant),
    unacked: Unacked,
    heard: Liveness<{ SILENCE.as_millis() }>,
    /// Requests sent less replies received. Too many if some were passed on and answered elsewhere.
    unanswered: usize,
    acks: AckTracker,
}

/// It may hold nothing, to learn whether the peer is there.
#[derive(Default)]
struct OpenPacket {
    envelopes: Vec<Envelope>,
    /// Has left already, and is kept for a second copy.
    replication: Vec<ShardMessage>,
    bytes: usize,
    /// It needs a prompt acknowledgement, even if none of its envelopes does.
    is_watched: bool,
    /// When it leaves, unless other traffic to the peer takes it along sooner.
    due: Instant,
}

impl Link {
    pub fn new(selector: PathSelector, my_start: StartId, intent: Intent) -> Self {
        Self {
            my_start,
            peer_start: None,
            intent,
            peer_intent: Intent::default(),
            return_path: selector.path,
            long_since: None,
            selector,
            rtt: RttEstimator::default(),
            is_silent: false,
            awaits_search: false,
            used_at: None,
            outbox: None,
            last_sent: Default::default(),
            last_acked: Default::default(),
            unacked: Unacked::default(),
            heard: Liveness::default(),
            unanswered: 0,
            acks: AckTracker::default(),
        }
    }

    pub fn send(
        &mut self,
        cx: &Context,
        out: &mut Outgoing,
        envelope: Envelope,
        max_delay: Duration,
    ) {
        let now = cx.now.instant;
        // Reports of slow links would otherwise keep themselves going.
        if !envelope.is_link_report() {
            self.used_at = Some(now);
        }
        if envelope.is_bulk() {
            self.open_packet(now + max_delay).is_watched = true;
            return self.emit(
                cx,
                out,
                self.selector.path,
                None,
                DatagramBody::Bulk(Box::new(envelope)),
            );
        }
        self.unanswered += usize::from(envelope.is_request());
        let packet = self.open_packet(now + max_delay);
        packet.bytes += codec::encoded_len(&envelope);
        packet.envelopes.push(envelope);
        if packet.bytes >= PACKET_BYTES {
            self.close_packet(cx, out, self.selector.rival());
        }
    }

    /// Sends a shard's message by the link's path, with a packet beside it that watches the link.
    pub fn replicate(&mut self, cx: &Context, out: &mut Outgoing, message: ShardMessage) {
        let (now, bytes) = (cx.now.instant, message.load_bytes());
        // Behind a full network every link is quiet, and a search would only add to the queue.
        let may_be_cut = self.heard.quiet_for(now) >= LONGEST_QUIET && !cx.must_spare_network();
        if !self.is_silent || !cx.must_spare_network() {
            self.used_at = Some(now);
        }
        // Heartbeats leave in bursts, which a narrow network makes late. Hedging those would fill
        // it, so they are watched only where they depend on a relay, or the link may be cut.
        let matters = message.priority() == Priority::Request || self.selector.path != Path::Direct;
        let packet = self.open_packet(now);
        packet.is_watched |= may_be_cut || matters && message.is_question();
        if packet.bytes + bytes < PACKET_BYTES && message.priority() != Priority::Bulk {
            packet.bytes += bytes;
            packet.replication.push(message.clone());
            self.selector
                .rival()
                .into_iter()
                .for_each(|rival| self.repeat(cx, out, rival, &message));
        }
        let PathSelector { table, path, .. } = self.selector;
        if path != Path::Direct && self.suits_shards(cx, path) {
            self.emit(cx, out, path, None, DatagramBody::Shard(Box::new(message)));
        } else {
            out.push((table.peer, PeerMessage::Shard(message)));
        }
    }

    fn suits_shards(&self, cx: &Context, path: Path) -> bool {
        !self.selector.table.is_long_detour(cx, path)
            || self.long_since.is_some_and(|since| cx.now.instant - since >= LONG_DETOUR_AFTER)
    }

    /// Returns whether the link takes a long detour, in either direction.
    pub fn review_detour(&mut self, cx: &Context) -> bool {
        let is_long = |path| self.selector.table.is_long_detour(cx, path);
        self.long_since =
            is_long(self.selector.path).then(|| self.long_since.unwrap_or(cx.now.instant));
        self.long_since.is_some() || !self.is_silent && is_long(self.return_path)
    }

    /// Sends a watched packet in the next flush, if only an empty one.
    pub fn nudge(&mut self, now: Instant) {
        self.open_packet(now).is_watched = true;
    }

    pub fn tell_backlog(&mut self, cx: &Context, out: &mut Outgoing, backlog: Duration) {
        self.rtt.own_backlog = backlog;
        self.emit(cx, out, Path::Direct, None, DatagramBody::Empty);
    }

    /// With `has_ride`, a datagram is going to the peer anyway.
    pub fn flush(
        &mut self,
        cx: &mut Context,
        out: &mut Outgoing,
        has_ride: bool,
        shared: &mut SelectorContext,
    ) {
        let now = cx.now.instant;
        if self.selector.rival().is_some() && self.rtt.is_congested() {
            self.selector.postpone_hedge(now);
        }
        let has_ride = has_ride && self.selector.path == Path::Direct;
        if self.outbox.as_ref().is_some_and(|packet| has_ride || packet.due <= now) {
            let rival = self.selector.rival().or_else(|| self.probe(cx, shared));
            if self.close_packet(cx, out, rival) {
                shared.budget.on_packet();
            }
        }
        if self.acks.due().is_some_and(|due| has_ride || due <= now) {
            self.race(cx, out, self.selector.rival(), DatagramBody::Empty);
        }
    }

    pub fn sent_at(&self) -> Instant {
        self.last_sent.1
    }

    pub fn was_used_within(&self, now: Instant, span: Duration) -> bool {
        self.used_at.is_some_and(|at| now < at + span)
    }

    /// Whether a datagram that came `now` would be the first since the peer was given up. One that
    /// is heard all along, but hears nothing, is not back.
    pub fn is_unheard(&self, now: Instant) -> bool {
        self.is_silent && self.heard.is_silent(now)
    }

    pub fn is_gone(&self) -> bool {
        self.is_silent || self.peer_intent.is_leaving()
    }

    /// Whether to prefer another node, where any would do. Never for a far or congested peer.
    pub fn is_suspect(&self, cx: &Context) -> bool {
        self.has_kept_waiting(cx, SUSPICION)
    }

    /// As [`is_suspect`](Self::is_suspect), where to do without the peer would `cost` so much.
    pub fn has_kept_waiting(&self, cx: &Context, cost: Duration) -> bool {
        let Some(first) = self.unacked.first_watched() else { return false };
        let network = self.expected(cx) + self.rtt.queueing();
        cx.map.is_nearby(cx.site(), self.selector.table.site)
            && !self.rtt.is_congested()
            && first.due.max(self.last_acked.1) + cost.max(SUSPICION) + network <= cx.now.instant
    }

    /// The round trip of its detour, if it is a short link whose planned path is surely slow. It is
    /// the map's, since what is measured has queues in it that no other leader would be spared.
    pub fn slow_rtt(&self, cx: &Context) -> Option<Duration> {
        let PathSelector { table, path, trial, .. } = self.selector;
        let is_slow = trial == Trial::Slow && path != table.planned(cx);
        (is_slow && self.is_worth_checking(cx)).then(|| table.rtt(cx, path))
    }

    /// Behind a full network or a full thread every link looks slow.
    fn is_worth_checking(&self, cx: &Context) -> bool {
        self.selector.table.is_short(cx)
            && self.peer_start.is_some()
            && self.was_used_within(cx.now.instant, AWAITED)
            && !(self.is_gone() || self.rtt.is_congested() || cx.must_spare_network())
            && !cx.is_overworked()
    }

    /// When to send a packet just for the trial. `None` if one is about to leave anyway.
    fn trial_at(&self, cx: &Context) -> Option<Instant> {
        self.selector.trial_at(cx).filter(|_| self.outbox.is_none() && self.is_worth_checking(cx))
    }

    /// How late the oldest round trip that has yet to end is already, if that could threaten a lease.
    pub fn overdue_by(&self, cx: &Context) -> Option<Duration> {
        let first = self.unacked.first_watched().filter(|first| !first.is_cold)?;
        let overdue = cx.now.instant - (first.due + self.expected(cx) + self.rtt.pause());
        Some(overdue).filter(|&it| it > HARMLESS)
    }

    pub fn wants_ride(&self) -> bool {
        self.acks.due().is_some() || self.outbox.is_some()
    }

    /// Notes which start of the peer a datagram is from. If it had been another, returns what may
    /// be lost. Starts have no order, so a late datagram from an earlier one counts as a restart
    /// too.
    pub fn note_start(
        &mut self,
        now: Instant,
        start: StartId,
        path: Path,
    ) -> Option<Vec<Envelope>> {
        let former = self.peer_start.replace(start);
        if former == Some(start) {
            return None;
        }
        self.acks.owe_nothing();
        self.peer_intent = Intent::default();
        if std::mem::take(&mut self.is_silent) {
            self.take(now, path);
        } else if former.is_some() {
            self.take(now, self.selector.path);
        }
        former.map(|_| self.unacked.give_up())
    }

    /// Appends the datagram's envelopes to `to`, or returns the replication that it carries.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        out: &mut Outgoing,
        datagram: Datagram,
        to: &mut VecDeque<Envelope>,
        backlog: &mut QueueDelay,
        budget: &mut HedgeBudget,
    ) -> Option<ShardMessage> {
        let Datagram { from_start, intent, to_start, path, ack, body, .. } = datagram;
        self.peer_intent = self.peer_intent.max(intent);
        let was_unheard = self.heard.is_silent(cx.now.instant);
        self.heard.hear(cx.now.instant);
        let is_for_me = to_start.is_none_or(|start| start == self.my_start);
        let unheard = self.last_acked.0 + 1..=self.last_sent.0;
        let ack = ack.filter(|ack| is_for_me && unheard.contains(&ack.seq));
        // A duplicate that lost its race may be old, so only news lowers the figure. A new packet is
        // enough: across a cut no acknowledgement comes until the link has hedged.
        let is_news = ack.is_some()
            || matches!(&body, DatagramBody::Packet(it) if self.acks.is_latest(from_start, it.seq));
        let least = if is_news { Duration::ZERO } else { self.rtt.peer_backlog };
        self.rtt.peer_backlog = Duration::from_millis(datagram.backlog_millis.into()).max(least);
        if let Some(ack) = ack {
            self.on_ack(cx, out, ack, path, backlog);
        }
        match body {
            DatagramBody::Empty => {}
            DatagramBody::Shard(message) => return Some(*message),
            // Any datagram tells the peer of this start, and the answer to a packet confirms it.
            _ if !is_for_me => {
                self.nudge(cx.now.instant);
                self.close_packet(cx, out, Some(path).filter(|&path| path != self.selector.path));
            }
            DatagramBody::Bulk(envelope) => to.push_back(*envelope),
            DatagramBody::Packet(packet) => {
                // A search that has found a way is answered whatever the budget, or it would try
                // every other relay first. Its sender limits its pace.
                let budget = Some(budget).filter(|_| !was_unheard || path == Path::Direct);
                self.on_packet(cx, out, (from_start, path), packet, to, budget)
            }
        }
        None
    }

    /// The connection broke. If the peer has only now fallen silent, returns what may be lost.
    pub fn on_down(&mut self, now: Instant) -> Option<Vec<Envelope>> {
        if self.selector.path != Path::Direct {
            return None;
        }
        self.peer_start = None;
        // Even a silent link may be hedging, if it still heard the peer.
        self.selector.postpone_hedge(now);
        self.acks.owe_nothing();
        (!self.is_silent).then(|| self.fall_silent(now))
    }

    /// Leaves a relay that has gone, without waiting to find that out.
    pub fn reroute(&mut self, cx: &Context, out: &mut Outgoing, shared: &SelectorContext) {
        self.take(cx.now.instant, PathSelector::best(cx, self.selector.table, shared));
        self.resend(cx, out, self.selector.path);
    }

    /// If the peer has only now fallen silent, returns what may be lost.
    pub fn tick(
        &mut self,
        cx: &mut Context,
        out: &mut Outgoing,
        shared: &mut SelectorContext,
    ) -> Option<Vec<Envelope>> {
        let now = cx.now.instant;
        let is_due = |at: Option<Instant>| at.is_some_and(|at| at <= now);
        if is_due(self.silent_at(cx)) {
            return Some(self.fall_silent(now));
        }
        if is_due(self.hedge_at(cx)) {
            let rival = self.selector.next_rival(cx, shared);
            if rival.is_none() || shared.budget.allows_hedge(now) {
                self.hedge(cx, out, rival, |rival| Urgency::Hedge { rival });
            } else {
                self.selector.postpone_hedge(now + RACE_COST);
            }
        }
        if is_due(self.doubt_at(cx)) {
            self.unanswered = 0;
            if shared.budget.allows_probe(now) {
                cx.counters.probes += 1;
                self.nudge(now);
            }
        }
        if is_due(self.trial_at(cx)) {
            match shared.budget.allows_hedge(now) {
                true => self.nudge(now),
                false => self.selector.postpone_trial(now + RACE_COST),
            }
        }
        if is_due(self.search_at(cx)) {
            self.awaits_search = true;
            shared.searches.push(self.selector.table.peer, self.last_acked.1);
        }
        None
    }

    pub fn wake_at(&self, cx: &Context) -> Option<Instant> {
        let packet_due = self.outbox.as_ref().map(|packet| packet.due);
        let watches =
            [self.hedge_at(cx), self.silent_at(cx), self.doubt_at(cx), self.search_at(cx)];
        [packet_due, self.acks.due(), self.trial_at(cx)].into_iter().chain(watches).flatten().min()
    }

    pub fn validate(&self) {
        assert!(self.last_acked.0 <= self.last_sent.0);
        self.unacked.validate(self.last_acked.0 + 1..=self.last_sent.0);
    }

    /// The round trip that the map promises, out by this end's path and back by the peer's.
    fn expected(&self, cx: &Context) -> Duration {
        let PathSelector { table, path, .. } = self.selector;
        (table.rtt(cx, path) + table.rtt(cx, self.return_path)) / 2
    }

    /// The same at both ends.
    fn ack_delay(&self, cx: &Context, urgency: Urgency) -> Option<Duration> {
        let table = self.selector.table;
        match urgency {
            Urgency::Lazy => None,
            Urgency::Hedge { .. } => Some(Duration::ZERO),
            Urgency::Prompt if !table.is_short(cx) => Some(FAR_ACK_DELAY),
            Urgency::Prompt => Some(NEAR_ACK_DELAY.max(table.distance(cx) / 2)),
        }
    }

    fn hedge_at(&self, cx: &Context) -> Option<Instant> {
        let first = self.unacked.first_watched().filter(|first| !first.is_cold)?;
        let PathSelector { table, waits_from, .. } = self.selector;
        let network = self.selector.rival().map_or(self.expected(cx), |it| table.rtt(cx, it));
        let allowance = network + table.tolerance(cx) + self.rtt.slack(first.due);
        (self.selector.may_hedge(cx) && !self.rtt.is_congested())
            .then(|| first.due.max(waits_from) + allowance)
    }

    /// When to give the peer up. It allows for the round trips that open a connection.
    fn silent_at(&self, cx: &Context) -> Option<Instant> {
        let first = self.unacked.first_watched()?;
        let round_trips = if first.is_cold { 3 } else { 2 };
        let round_trip = self.selector.table.distance(cx).max(self.expected(cx));
        let network = round_trip * round_trips + self.rtt.queueing();
        Some(first.due.max(self.last_acked.1) + SILENCE + network + self.rtt.pause())
    }

    /// When to ask whether a reply to a request that was acknowledged is held up on the link.
    fn doubt_at(&self, cx: &Context) -> Option<Instant> {
        let is_idle = self.outbox.is_none() && self.unacked.first_watched().is_none();
        let may_help =
            || self.selector.table.is_short(cx) && !self.rtt.is_congested() && !self.is_silent;
        let heard_at =
            self.heard.last().filter(|_| self.unanswered > 0 && is_idle && may_help())?;
        Some(heard_at + PROBE_FOR_REPLY_AFTER)
    }

    /// When to look for a peer that is gone, to which no message goes that could be a probe.
    fn search_at(&self, cx: &Context) -> Option<Instant> {
        let at = self.is_gone().then(|| self.selector.probe_at().max(cx.now.instant))?;
        (self.was_used_within(at, AWAITED) && !self.awaits_search).then_some(at)
    }

    /// Its turn in the queue of searches has come.
    pub fn search(&mut self, cx: &mut Context, out: &mut Outgoing, shared: &mut SelectorContext) {
        self.awaits_search = false;
        if !self.is_gone() {
            return;
        }
        let now = cx.now.instant;
        let go_round = self.is_silent && self.was_used_within(now, WANTED);
        let rival = self.selector.search(cx, shared, go_round);
        let probes = 1 + u32::from(rival.is_some());
        shared.searches.on_sent(cx, probes);
        cx.counters.probes += u64::from(probes);
        let urgency = rival.map_or(Urgency::Prompt, |rival| Urgency::Hedge { rival });
        let packet = self.number(now, urgency, rival, Arc::default());
        self.race(cx, out, rival, DatagramBody::Packet(packet));
    }

    fn probe(&mut self, cx: &mut Context, shared: &mut SelectorContext) -> Option<Path> {
        let is_able = self.peer_start.is_some() && !self.is_gone();
        let delay = if self.rtt.is_congested() { Duration::ZERO } else { self.rtt.path_delay() };
        let rival =
            is_able.then(|| self.selector.probe(cx, self.last_sent.0 + 1, delay, shared))??;
        cx.counters.probes += 1;
        Some(rival)
    }

    /// Sends all that is unacknowledged by the rival, and starts a race with an empty packet.
    fn hedge(
        &mut self,
        cx: &mut Context,
        out: &mut Outgoing,
        rival: Option<Path>,
        urgency: fn(Path) -> Urgency,
    ) {
        if self.outbox.is_some() && rival.is_some() {
            self.close_packet(cx, out, self.selector.rival());
        }
        self.selector.hedge(cx.now.instant, rival, self.last_sent.0 + 1);
        if let Some(rival) = rival {
            cx.counters.hedges += 1;
            self.resend(cx, out, rival);
            self.dispatch(cx, out, OpenPacket::default(), urgency(rival), Some(rival));
        }
    }

    fn on_packet(
        &mut self,
        cx: &mut Context,
        out: &mut Outgoing,
        (start, path): (StartId, Path),
        Packet { seq, urgency, is_raced, envelopes }: Packet,
        to: &mut VecDeque<Envelope>,
        budget: Option<&mut HedgeBudget>,
    ) {
        let (now, table) = (cx.now.instant, self.selector.table);
        let is_planned = table.came_as_planned(cx, path);
        if is_planned {
            self.acks.on_planned_path(seq);
        }
        if is_raced {
            // A detour costs datagrams, so the planned path need only be nearly as quick.
            let handicap = is_planned.then(|| table.tolerance(cx));
            self.acks.judge(now, seq, path, handicap);
        }
        let was_acknowledged = self.acks.due().is_none();
        if !self.acks.admit(now, start, seq, self.ack_delay(cx, urgency)) {
            return;
        }
        let replies = envelopes.iter().filter(|it| it.is_reply()).count();
        self.unanswered = self.unanswered.saturating_sub(replies);
        to.extend(Arc::unwrap_or_clone(envelopes));
        // Unless the wait was for this end's own acknowledgement, the way back may be at fault too.
        if let Urgency::Hedge { rival } = urgency
            && (path == rival || was_acknowledged)
            && rival != self.selector.path
            && self.selector.rival() != Some(rival)
            && !self.rtt.is_congested()
            && budget.is_none_or(|it| it.allows_hedge(now))
        {
            self.hedge(cx, out, Some(rival), |_| Urgency::Prompt);
        }
    }

    fn on_ack(
        &mut self,
        cx: &Context,
        out: &mut Outgoing,
        ack: Ack,
        path: Path,
        backlog: &mut QueueDelay,
    ) {
        let (now, Ack { seq, winner, .. }) = (cx.now.instant, ack);
        (self.last_acked, self.return_path, self.is_silent) = ((seq, now), path, false);
        self.measure(cx, ack, backlog);
        self.selector.trial.on_ack(ack);
        let rival = self.selector.rival();
        if let Some(path) = self.selector.on_ack(seq, winner) {
            self.take(now, path);
            // What is still on the path that is left may have been overtaken, and never arrive.
            if rival != Some(path) {
                self.resend(cx, out, path);
            }
        }
        self.unacked.acknowledge(seq);
    }

    fn measure(&mut self, cx: &Context, ack: Ack, backlog: &mut QueueDelay) {
        let (now, table, expected) = (cx.now.instant, self.selector.table, self.expected(cx));
        if let Some(first) = self.unacked.first_watched().filter(|first| first.seq <= ack.seq) {
            self.rtt.on_late_ack(now, now - (first.due + expected));
        }
        // Behind the longest queues links fall silent, and give their packets up.
        let latest = (ack.seq == self.last_sent.0).then_some(self.last_sent.1);
        let waited = Duration::from_micros(ack.waited_micros.into());
        // One that has long waited for a ride tells of the network as it was then.
        if waited <= 2 * FAR_ACK_DELAY + self.rtt.pause()
            && let Some(sent_at) = latest.or_else(|| self.unacked.sent_at(ack.seq))
        {
            let round_trip = now - (sent_at + waited);
            let excess = round_trip.saturating_sub(expected + table.tolerance(cx));
            self.rtt.on_round_trip(round_trip, excess);
            backlog.on_round_trip(cx, table.site, excess);
        }
    }

    /// The packet that is being filled, which now leaves by `due`.
    fn open_packet(&mut self, due: Instant) -> &mut OpenPacket {
        let packet = self.outbox.get_or_insert_with(|| OpenPacket { due, ..Default::default() });
        packet.due = packet.due.min(due);
        packet
    }

    /// Returns whether the packet needs a prompt acknowledgement.
    fn close_packet(&mut self, cx: &Context, out: &mut Outgoing, rival: Option<Path>) -> bool {
        let Some(packet) = self.outbox.take() else { return false };
        let peer_watches = self.heard.quiet_for(cx.now.instant) < PEER_WATCHES_FOR;
        let is_watched = |it: &Envelope| it.is_question() || !(peer_watches || it.is_expendable());
        let is_watched = packet.is_watched || packet.envelopes.iter().any(is_watched);
        self.dispatch(
            cx,
            out,
            packet,
            if is_watched { Urgency::Prompt } else { Urgency::Lazy },
            rival,
        );
        is_watched
    }

    fn dispatch(
        &mut self,
        cx: &Context,
        out: &mut Outgoing,
        OpenPacket { envelopes, replication, bytes, .. }: OpenPacket,
        urgency: Urgency,
        rival: Option<Path>,
    ) {
        let (at, is_cold) = (cx.now.instant, self.peer_start.is_none());
        assert!(!is_cold || rival.is_none() || envelopes.is_empty(), "two starts could get it");
        let packet = self.number(at, urgency, rival, Arc::new(envelopes));
        if !self.is_silent && (urgency != Urgency::Lazy || self.selector.table.is_short(cx)) {
            let (seq, envelopes) = (packet.seq, Arc::clone(&packet.envelopes));
            let due = self.ack_delay(cx, urgency).map(|delay| at + delay);
            self.unacked.push(Sent { seq, at, is_cold, envelopes, replication }, bytes, due);
        }
        self.race(cx, out, rival, DatagramBody::Packet(packet));
    }

    fn number(
        &mut self,
        now: Instant,
        urgency: Urgency,
        rival: Option<Path>,
        envelopes: Arc<Vec<Envelope>>,
    ) -> Packet {
        self.last_sent = (self.last_sent.0 + 1, now);
        Packet { seq: self.last_sent.0, urgency, is_raced: rival.is_some(), envelopes }
    }

    fn resend(&self, cx: &Context, out: &mut Outgoing, path: Path) {
        for Sent { seq, envelopes, replication, .. } in self.unacked.repeatable() {
            replication.iter().for_each(|message| self.repeat(cx, out, path, message));
            let (seq, envelopes) = (*seq, Arc::clone(envelopes));
            let packet = Packet { seq, urgency: Urgency::Prompt, is_raced: false, envelopes };
            self.emit(cx, out, path, None, DatagramBody::Packet(packet));
        }
    }

    fn repeat(&self, cx: &Context, out: &mut Outgoing, path: Path, message: &ShardMessage) {
        if self.suits_shards(cx, path) {
            self.emit(cx, out, path, None, DatagramBody::Shard(Box::new(message.clone())));
        }
    }

    fn take(&mut self, now: Instant, path: Path) {
        self.selector.take(now, path, self.last_sent.0 + 1);
        self.rtt.forget();
    }

    fn fall_silent(&mut self, now: Instant) -> Vec<Envelope> {
        self.take(now, Path::Direct);
        self.is_silent = true;
        self.unacked.give_up()
    }

    /// Sends by the path and by any rival, with the acknowledgement that is owed.
    fn race(&mut self, cx: &Context, out: &mut Outgoing, rival: Option<Path>, body: DatagramBody) {
        let ack = self.acks.take_ack(cx.now.instant);
        if let Some(rival) = rival {
            self.emit(cx, out, rival, ack, body.clone());
        }
        self.emit(cx, out, self.selector.path, ack, body);
    }

    fn emit(
        &self,
        cx: &Context,
        out: &mut Outgoing,
        path: Path,
        ack: Option<Ack>,
        body: DatagramBody,
    ) {
        let peer = self.selector.table.peer;
        let datagram = Datagram {
            from: cx.me,
            from_start: self.my_start,
            intent: self.intent,
            backlog_millis: self.rtt.own_backlog.as_millis().try_into().unwrap_or(u8::MAX),
            to: peer,
            to_start: self.peer_start,
            path,
            ack,
            body,
        };
        out.push((path.relay().unwrap_or(peer), PeerMessage::Route(datagram)));
    }
}
