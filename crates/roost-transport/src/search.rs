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
/// A peer that has not answered for longer is most likely dead.
const FAVOURED_FOR: Duration = Duration::from_secs(10);

/// The links whose next search is due, in the order in which it fell due. Every other turn goes to the
/// peer that answered last, so that dead ones do not hold up the way round a new cut.
#[derive(Default)]
pub(super) struct SearchQueue {
    /// Each with the time of its last answer.
    waiting: VecDeque<(NodeId, Instant)>,
    favours_newest: bool,
    next_at: Instant,
}

impl SearchQueue {
    pub fn push(&mut self, peer: NodeId, answered_at: Instant) {
        self.waiting.push_back((peer, answered_at));
    }

    pub fn contains(&self, peer: NodeId) -> bool {
        self.waiting.iter().any(|it| it.0 == peer)
    }

    pub fn pop(&mut self, now: Instant) -> Option<NodeId> {
        if now < self.next_at {
            return None;
        }
        let (newest, &(_, answered_at)) =
            self.waiting.iter().enumerate().max_by_key(|(_, it)| it.1)?;
        let is_favoured = self.favours_newest && now - answered_at < FAVOURED_FOR;
        self.favours_newest = !is_favoured;
        self.waiting.remove(if is_favoured { newest } else { 0 }).map(|(peer, _)| peer)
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
