//! Chooses a link's next hop. It starts on the planned path, and only a race changes it.
//!
//! In a race one packet leaves by the path and by a rival at the same moment, and the peer says
//! which copy came first. That needs no clock, and each direction is judged by itself.
//!
//! - A **hedge** races every packet until the peer has answered. An overdue acknowledgement starts
//!   it.
//! - A **probe** races one packet now and then, while some other path should be quicker.

use std::time::Duration;

use roost_types::Context;
use roost_types::collections::Set;
use roost_types::ids::NodeId;
use roost_types::time::{Instant, backoff};
use roost_types::wire::packet::{Path, Winner};

use super::budget::HedgeBudget;
use super::search::{self, SearchQueue};
use super::table::PathTable;
use super::trial::Trial;

/// Rivals that are tried in turn. The best few go through the peer's nearest neighbours, whose
/// links to it may well be slow together.
const MAX_RIVALS: usize = 6;
/// The gap between probes doubles from the first to the last.
const FIRST_GAP: Duration = Duration::from_millis(10);
const LAST_GAP: Duration = Duration::from_millis(500);
/// A busy link does not wait for the gap.
const PACKETS_PER_PROBE: u32 = 16;
/// Nor does a short link on a detour wait longer than this, if it has a packet to race. The longest
/// detours carry the fewest packets, and make their requests late.
const LONGEST_GAP_ON_SHORT_DETOUR: Duration = Duration::from_millis(30);

/// What all of a node's selectors draw on.
#[derive(Default)]
pub(super) struct SelectorContext {
    pub budget: HedgeBudget,
    pub searches: SearchQueue,
    /// Peers that cannot relay.
    pub gone: Set<NodeId>,
    /// Peers whose own link is being gone round, so that they would relay slowly.
    pub detoured: Set<NodeId>,
    /// Relays that are gone, and that a link would like to return to.
    pub missed: Vec<NodeId>,
}

impl SelectorContext {
    pub fn allows(&self, path: Path) -> bool {
        path.relay()
            .is_none_or(|relay| !self.gone.contains(&relay) && !self.detoured.contains(&relay))
    }
}

pub(super) struct PathSelector {
    pub table: PathTable,
    pub path: Path,
    hedge: Option<Hedge>,
    /// Races of earlier packets no longer count.
    judged_from: u64,
    /// Nothing is overdue by a path before it was taken, nor while the budget is spent.
    pub waits_from: Instant,
    probes: Probes,
    pub trial: Trial,
}

struct Hedge {
    /// `None` once the rivals have run out.
    rival: Option<Path>,
    tried: Vec<Path>,
}

#[derive(Default)]
struct Probes {
    /// Since the path was taken.
    count: u32,
    last_at: Instant,
    packets_since: u32,
    /// The rivals that a search has tried.
    searched: usize,
}

impl PathSelector {
    pub fn new(cx: &Context, peer: NodeId, shared: &SelectorContext) -> Self {
        let (table, probes) = (PathTable::new(cx, peer), Probes::default());
        let path = Self::best(cx, table, shared);
        let (waits_from, trial) = (cx.now.instant, Trial::Idle);
        Self { table, path, hedge: None, judged_from: 0, waits_from, probes, trial }
    }

    /// The planned path, or if its relay is unfit the shortest other.
    pub fn best(cx: &Context, table: PathTable, shared: &SelectorContext) -> Path {
        let planned = Some(table.planned(cx)).filter(|&path| shared.allows(path));
        let other = || table.all(cx).into_iter().find(|&path| shared.allows(path));
        planned.or_else(other).unwrap_or(Path::Direct)
    }

    /// The path that everything takes as well, during a hedge.
    pub fn rival(&self) -> Option<Path> {
        self.hedge.as_ref()?.rival
    }

    pub fn may_hedge(&self, cx: &Context) -> bool {
        self.table.joins_sites(cx) && self.hedge.as_ref().is_none_or(|it| it.rival.is_some())
    }

    /// The rival for a hedge that is due: the shortest that is untried. But paths that are shorter
    /// than a detour have lost to it, so they come after the next longer one.
    pub fn next_rival(&self, cx: &Context, shared: &SelectorContext) -> Option<Path> {
        let tried = self.hedge.as_ref().map_or(&[][..], |hedge| &hedge.tried);
        if tried.len() >= MAX_RIVALS {
            return None;
        }
        let mut paths = self.table.all(cx);
        paths.retain(|path| *path != self.path && shared.allows(*path) && !tried.contains(path));
        let (rtt, present) = (|path| self.table.rtt(cx, path), self.table.rtt(cx, self.path));
        let is_affordable = |&path: &Path| (present..2 * present).contains(&rtt(path));
        let skips_shorter = tried.is_empty() && self.path != self.table.planned(cx);
        let longer = paths.iter().copied().find(is_affordable).filter(|_| skips_shorter);
        longer.or(paths.first().copied())
    }

    /// Begins a hedge with the packet `seq`, or gives it another rival.
    pub fn hedge(&mut self, now: Instant, rival: Option<Path>, seq: u64) {
        if self.hedge.is_none() {
            self.judged_from = seq;
        }
        let hedge = self.hedge.get_or_insert(Hedge { rival, tried: Vec::new() });
        hedge.tried.extend(rival);
        (hedge.rival, self.waits_from) = (rival, now);
    }

    /// Stops sending by the rival.
    pub fn postpone_hedge(&mut self, until: Instant) {
        (self.hedge, self.waits_from) = (None, until);
    }

    /// The peer has acknowledged through `seq`. Returns the path to take, if another has won.
    pub fn on_ack(&mut self, seq: u64, winner: Option<Winner>) -> Option<Path> {
        if seq >= self.judged_from || self.rival().is_none() {
            self.hedge = None;
        }
        let winner = winner.filter(|winner| (self.judged_from..=seq).contains(&winner.seq))?;
        self.judged_from = winner.seq;
        (winner.path != self.path).then_some(winner.path)
    }

    /// Changes the path. Only races from the packet `seq` on can change it again.
    pub fn take(&mut self, now: Instant, path: Path, seq: u64) {
        tracing::debug!(peer = %self.table.peer, ?path, "a link changes its path");
        (self.path, self.hedge, self.judged_from, self.waits_from) = (path, None, seq, now);
        self.probes = Probes { last_at: now, ..Probes::default() };
    }

    /// When a short link that has left its planned path needs a packet for its [`Trial`].
    pub fn trial_at(&self, cx: &Context) -> Option<Instant> {
        let is_untried = self.probes.count == 0 && self.trial == Trial::Idle;
        let at = self.trial.chase_at().or_else(|| is_untried.then(|| self.probe_at()))?;
        (self.hedge.is_none() && self.path != self.table.planned(cx))
            .then(|| at.max(cx.now.instant))
    }

    pub fn postpone_trial(&mut self, until: Instant) {
        (self.trial, self.probes) = (Trial::Idle, Probes { last_at: until, ..Probes::default() });
    }

    pub fn probe_at(&self) -> Instant {
        self.probes.last_at + backoff(FIRST_GAP, self.probes.count, LAST_GAP)
    }

    /// The rival for the packet `seq`, which is leaving, if it is to be a probe. The path takes
    /// `delay` longer than the map says.
    pub fn probe(
        &mut self,
        cx: &Context,
        seq: u64,
        delay: Duration,
        shared: &mut SelectorContext,
    ) -> Option<Path> {
        let (now, table, planned) = (cx.now.instant, self.table, self.table.planned(cx));
        if self.path == planned {
            self.trial = Trial::Idle;
        }
        self.trial.on_packet(now, seq);
        if self.path == planned && delay <= table.tolerance(cx) {
            return None;
        }
        self.probes.packets_since += 1;
        let is_urgent = self.path != planned
            && table.is_short(cx)
            && now >= self.probes.last_at + LONGEST_GAP_ON_SHORT_DETOUR
            && !cx.must_spare_network();
        if !is_urgent && self.probes.packets_since < PACKETS_PER_PROBE && now < self.probe_at() {
            return None;
        }
        // A detour costs more than the probes that end it, so those are never held back.
        let gone = planned.relay().filter(|relay| shared.gone.contains(relay));
        let home = Some(planned).filter(|&path| path != self.path && gone.is_none());
        shared.missed.extend(gone);
        let turn = self.count_probe(now) as usize;
        if home.is_some() && turn.is_multiple_of(2) {
            self.trial.on_probe(now, seq);
            return home;
        }
        let to_beat = (table.rtt(cx, self.path) + delay).saturating_sub(table.tolerance(cx));
        let mut paths = table.all(cx);
        paths.retain(|&path| ![self.path, planned].contains(&path) && shared.allows(path));
        let quicker = paths.partition_point(|&path| table.rtt(cx, path) < to_beat).min(MAX_RIVALS);
        let rival = (turn / 2).checked_rem(quicker).map(|rank| paths[rank]);
        rival.filter(|_| shared.budget.allows_probe(now)).or(home)
    }

    /// Counts a probe of a peer that is gone. Returns its rival, if it is to `go_round`.
    pub fn search(
        &mut self,
        cx: &Context,
        shared: &SelectorContext,
        go_round: bool,
    ) -> Option<Path> {
        self.count_probe(cx.now.instant);
        let turn = go_round.then_some(self.probes.searched)?;
        self.probes.searched += 1;
        let mut paths = self.table.all(cx);
        paths.retain(|&path| path != self.path);
        search::rival(cx, self.table.site, paths, turn, |path| shared.allows(path))
    }

    /// Returns how many came before it.
    fn count_probe(&mut self, now: Instant) -> u32 {
        let count = self.probes.count;
        self.probes =
            Probes { count: count.wrapping_add(1), last_at: now, packets_since: 0, ..self.probes };
        count
    }
}
