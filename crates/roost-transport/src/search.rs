//! The search for peers that are silent or leaving: whose turn it is, and which relay it tries.
//!
//! However many peers are sought, each gets its turn, and in time tries every relay.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::Context;
use roost_types::ids::{NodeId, SiteId};
use roost_types::time::Instant;
use roost_types::wire::packet::Path;

/// Between two probes, so that searches cannot fill a network. They have a pace of their own, since
/// a peer that stays dead must not use up the budget for hedges.
const GAP: Duration = Duration::from_millis(50);
const FULL_NETWORK_GAP: Duration = Duration::from_millis(250);
/// So many probes may leave at once.
const BURST: u32 = 12;

/// The links whose next search is due, in the order in which it fell due.
#[derive(Default)]
pub(super) struct SearchQueue {
    waiting: VecDeque<NodeId>,
    next_at: Instant,
}

impl SearchQueue {
    pub fn push(&mut self, peer: NodeId) {
        self.waiting.push_back(peer);
    }

    pub fn contains(&self, peer: NodeId) -> bool {
        self.waiting.contains(&peer)
    }

    pub fn pop(&mut self, now: Instant) -> Option<NodeId> {
        self.waiting.pop_front_if(|_| self.next_at <= now)
    }

    pub fn on_sent(&mut self, cx: &Context, probes: u32) {
        let gap = if cx.must_spare_network() { FULL_NETWORK_GAP } else { GAP };
        self.next_at = self.next_at.max(cx.now.instant - GAP * BURST) + gap * probes;
    }

    pub fn wake_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_at)
    }
}

/// Which of the `paths`, given shortest first, a search tries in this `turn`. A cut may take in one
/// link or a whole region. So the turns go by length and from region to region alternately. A far peer
/// is first sought through a third region, since hedges have tried the relays near either end.
///
/// A relay that seems unfit comes last. It is still tried, since it may be the only way.
pub(super) fn rival(
    cx: &Context,
    peer: SiteId,
    mut paths: Vec<Path>,
    turn: usize,
    is_fit: impl Fn(Path) -> bool,
) -> Option<Path> {
    paths.sort_by_key(|&path| !is_fit(path));
    let rank = (turn / 2).checked_rem(paths.len())?;
    if turn.is_multiple_of(2) == cx.map.is_nearby(cx.site(), peer) {
        return Some(paths[rank]);
    }
    let site = |path: Path| path.relay().map_or(cx.site(), |relay| cx.map.node(relay).site);
    let neighbours_ahead = |&position: &usize| {
        let is_near = |&&other: &&Path| cx.map.is_nearby(site(other), site(paths[position]));
        paths[..position].iter().filter(is_near).count()
    };
    let mut positions: Vec<_> = (0..paths.len()).collect();
    let is_at_an_end =
        |path| [cx.site(), peer].iter().any(|&end| cx.map.is_nearby(end, site(path)));
    positions.sort_by_cached_key(|at| (neighbours_ahead(at), is_at_an_end(paths[*at])));
    Some(paths[positions[rank]])
}
