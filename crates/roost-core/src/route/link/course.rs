//! Which way a link's parcels go: direct, through a third site, or nowhere that answers.
//!
//! Acknowledgements are the first probe, so a healthy link costs none. When one is overdue, the
//! link tries the next path and the first to be acknowledged wins.

use std::time::Duration;

use super::gauge::{Gauge, LONGEST_SHORT, NEAR_ACK_DELAY};
use super::packet::{Intent, Path};
use super::probes::{self, Probes};
use super::restraint::Restraint;
use crate::context::Context;
use crate::ids::NodeId;
use crate::time::Instant;

/// A detour costs packets, so the direct path may be this much slower and still be preferred.
const RETURN_MARGIN: Duration = Duration::from_millis(1);
/// Relays that get a copy of an overdue parcel, one after the other. The best few are the peer's
/// nearest neighbours, whose links to it may well be slow together.
const MAX_HEDGES: usize = 6;
/// Beyond any slow link, and well within an election.
const SILENCE: Duration = Duration::from_millis(300);
/// A nearby peer that is this late has most likely stopped, since a slow link is soon gone round.
const SUSPICION: Duration = Duration::from_millis(15);
/// A direct path that is slow this often in a row is compared with the relays.
const SLUGGISH_TRIPS: u8 = 3;

pub(super) struct Course {
    pub gauge: Gauge,
    pub path: Path,
    /// No path has answered for a long time.
    pub is_silent: bool,
    /// The latest that the peer has said.
    pub intent: Intent,
    /// Of the last acknowledged parcel.
    pub round_trip: Duration,
    /// Round trips in a row that were slow.
    slow_trips: u8,
    /// Paths given up since the last acknowledgement.
    strikes: usize,
    /// Those paths, if there are any.
    tried: Vec<Path>,
    taken_at: Instant,
    acked_at: Instant,
    /// An overdue acknowledgement's last chance.
    grace_ends: Option<Instant>,
    pub probes: Probes,
    /// Rounds of probes, so that each tries another relay.
    probed: u32,
}

impl Course {
    pub fn new(peer: NodeId) -> Self {
        Self {
            gauge: Gauge::new(peer),
            path: Path::Direct,
            is_silent: false,
            intent: Intent::default(),
            round_trip: Duration::ZERO,
            slow_trips: 0,
            strikes: 0,
            tried: Vec::new(),
            taken_at: Instant::default(),
            acked_at: Instant::default(),
            grace_ends: None,
            probes: Probes::default(),
            probed: 0,
        }
    }

    /// When to try the next path. `due` is when an acknowledgement would be back if the network
    /// took no time, here and below.
    pub fn hedge_at(&self, cx: &Context, due: Instant) -> Option<Instant> {
        let allowance = self.gauge.expected(cx, self.path) + self.gauge.slack(cx, due);
        let may_help = self.gauge.joins_sites(cx) && !self.gauge.is_congested();
        (self.strikes <= MAX_HEDGES && may_help)
            .then(|| self.grace_ends.unwrap_or(due.max(self.taken_at) + allowance))
    }

    /// Returns whether an acknowledgement that has been overdue `since` has had its grace. If this
    /// node is late in noticing, its own packets may have been as late in leaving.
    pub fn has_had_grace(&mut self, cx: &Context, since: Instant, grace: Duration) -> bool {
        let now = cx.now.instant;
        let own_delay = (now - since).min(self.gauge.expected(cx, self.path) + NEAR_ACK_DELAY);
        let has_had = self.grace_ends.is_some();
        self.grace_ends = (!has_had).then(|| now + grace + own_delay);
        has_had
    }

    /// Whether the path is a detour so new that a return now would show it to be a false alarm.
    pub fn is_on_new_detour(&self, now: Instant) -> bool {
        self.path != Path::Direct && now - self.taken_at < probes::LAST_GAP
    }

    /// Whether the path is a proven detour that is short enough to commit by.
    pub fn suits_replication(&self, cx: &Context) -> bool {
        self.path != Path::Direct
            && !self.is_on_trial()
            && self.gauge.is_short(cx)
            && self.gauge.expected(cx, self.path) <= 2 * LONGEST_SHORT
    }

    pub fn is_troubled(&self) -> bool {
        self.is_silent || self.strikes > 0 || self.path != Path::Direct || self.is_sluggish()
    }

    pub fn is_gone(&self) -> bool {
        self.is_silent || self.intent.is_leaving()
    }

    /// The direct path is in doubt, but no other has proved quicker yet.
    pub fn is_on_trial(&self) -> bool {
        self.strikes > 0 && self.path != Path::Direct
    }

    /// When to give the peer up. It allows for the round trips that open a connection.
    pub fn silent_at(&self, cx: &Context, due: Instant, is_cold: bool) -> Instant {
        let round_trips = if is_cold { 3 } else { 2 };
        let network = self.gauge.expected(cx, Path::Direct) * round_trips + self.gauge.queueing();
        due.max(self.acked_at) + SILENCE + network + self.gauge.pause()
    }

    /// Whether to prefer another node, where any would do. Never for a far or congested peer.
    pub fn is_suspect(&self, cx: &Context, due: Instant) -> bool {
        let gauge = &self.gauge;
        let network = gauge.expected(cx, self.path) + gauge.queueing();
        cx.map.is_nearby(cx.site(), gauge.site(cx))
            && !gauge.is_congested()
            && due.max(self.acked_at) + SUSPICION + network <= cx.now.instant
    }

    /// Gives up the present path. Returns whether there is another that is worth a second copy.
    pub fn strike(&mut self, now: Instant, relays: &[NodeId]) -> bool {
        if self.strikes == 0 {
            self.tried.clear();
        }
        self.tried.push(self.path);
        let mut untried = relays.iter().map(|&relay| Path::Relay(relay));
        let next = untried.find(|path| self.strikes < MAX_HEDGES && !self.tried.contains(path));
        self.take(now, next.unwrap_or(Path::Direct));
        self.strikes = if next.is_some() { self.strikes + 1 } else { MAX_HEDGES + 1 };
        next.is_some()
    }

    pub fn take(&mut self, now: Instant, path: Path) {
        tracing::debug!(peer = %self.gauge.peer, ?path, "a link changes its path");
        (self.path, self.taken_at, self.grace_ends) = (path, now, None);
        self.probes.restart(now);
    }

    pub fn fall_silent(&mut self, now: Instant) {
        self.take(now, Path::Direct);
        (self.is_silent, self.probed, self.probes.at) = (true, 0, now);
    }

    /// The peer answers by `path`.
    pub fn revive(&mut self, now: Instant, path: Path) {
        if path != self.path {
            self.take(now, path);
        }
        (self.is_silent, self.strikes) = (false, 0);
    }

    /// Parcels were acknowledged for the first time. The rest is known unless they were given up.
    pub fn on_ack(
        &mut self,
        cx: &Context,
        path: Path,
        round_trip: Option<Duration>,
        due: Option<Instant>,
    ) {
        let now = cx.now.instant;
        (self.acked_at, self.grace_ends) = (now, None);
        // On a long link a slow first copy still beats its second, which left a round trip later.
        let is_outrun = self.is_on_trial() && path != self.path && !self.gauge.is_short(cx);
        if is_outrun && round_trip.is_some_and(|it| self.gauge.is_slow(cx, self.path, it)) {
            self.strikes = 0;
            return;
        }
        if let Some(round_trip) = round_trip {
            self.on_round_trip(cx, round_trip);
        }
        let due = due.map(|due| match path {
            Path::Direct => due,
            Path::Relay(_) => due.max(self.taken_at),
        });
        let late = due.map_or(Duration::ZERO, |due| now - (due + self.gauge.expected(cx, path)));
        self.gauge.lateness.raise(now, late);
        if self.strikes > 0 || self.is_silent {
            self.revive(now, path);
        }
    }

    /// Answers go round too if questions do, unless a probe has only just found the direct path well.
    pub fn on_question_by(&mut self, now: Instant, path: Path) {
        if path != Path::Direct && path != self.path && now - self.taken_at > probes::LAST_GAP {
            self.revive(now, path);
        }
    }

    pub fn on_echo(&mut self, cx: &Context, path: Path, sent_at: Instant) {
        let now = cx.now.instant;
        let (round_trip, direct) = (now - sent_at, self.gauge.expected(cx, Path::Direct));
        if path == self.path {
            self.on_round_trip(cx, round_trip);
        }
        let is_better = match (self.path, path) {
            (Path::Relay(_), Path::Direct) => {
                let detour = self.present_round_trip(cx);
                round_trip <= direct.max(detour) + RETURN_MARGIN + self.gauge.slack(cx, now)
            }
            (Path::Direct, Path::Relay(_)) => {
                self.is_sluggish() && round_trip < (direct + self.round_trip) / 2
            }
            (Path::Relay(_), Path::Relay(_)) => {
                self.is_shortcut(cx, path) && round_trip < self.present_round_trip(cx)
            }
            (Path::Direct, Path::Direct) => false,
        };
        if is_better || self.is_silent {
            self.revive(now, path);
        }
    }

    pub fn probe_at(&self) -> Option<Instant> {
        let is_detoured = self.path != Path::Direct && !self.is_on_trial();
        let may_improve = is_detoured || self.is_sluggish() && !self.gauge.is_congested();
        (self.is_gone() || may_improve).then_some(self.probes.at)
    }

    /// The paths to probe now.
    pub fn probe(
        &mut self,
        cx: &Context,
        relays: &[NodeId],
        restraint: &mut Restraint,
    ) -> Vec<Path> {
        let now = cx.now.instant;
        self.probes.on_probe(now, self.is_silent);
        let turn = self.probed as usize;
        let mut relays: Vec<_> = relays.iter().map(|&relay| Path::Relay(relay)).collect();
        let (direct, rank) = match self.path {
            // A cut may take in a whole region, so the ranks tried are 0, 1, 3, 7, 15 and so on.
            _ if self.is_silent => (Some(Path::Direct), (1 << (turn % 10)) - 1),
            Path::Direct if self.is_sluggish() => (None, turn % MAX_HEDGES),
            // The best relays may have been in trouble of their own when this one was taken.
            _ => {
                relays.retain(|&relay| self.is_shortcut(cx, relay));
                (Some(Path::Direct), turn % MAX_HEDGES)
            }
        };
        let relay = rank.checked_rem(relays.len()).map(|rank| relays[rank]);
        // A detour costs more than the probes that end it, so those are never held back.
        let is_free = |path| path == Path::Direct && self.path != Path::Direct;
        let is_allowed = |&path: &Path| is_free(path) || restraint.allows_probe(now);
        let paths: Vec<_> = direct.into_iter().chain(relay).take_while(is_allowed).collect();
        self.probed += u32::from(matches!(paths.last(), Some(Path::Relay(_))));
        paths
    }

    pub fn is_sluggish(&self) -> bool {
        self.path == Path::Direct && self.slow_trips >= SLUGGISH_TRIPS
    }

    /// Whether the link is on a detour, and the path would be a clearly shorter one.
    fn is_shortcut(&self, cx: &Context, path: Path) -> bool {
        self.path != Path::Direct
            && !self.gauge.is_congested()
            && self.gauge.expected(cx, path) + self.gauge.tolerance(cx)
                < self.gauge.expected(cx, self.path)
    }

    fn present_round_trip(&self, cx: &Context) -> Duration {
        self.gauge.expected(cx, self.path).max(self.round_trip)
    }

    fn on_round_trip(&mut self, cx: &Context, round_trip: Duration) {
        let is_slow = self.gauge.is_slow(cx, self.path, round_trip);
        self.slow_trips = if is_slow { self.slow_trips.saturating_add(1) } else { 0 };
        self.round_trip = round_trip;
    }
}
