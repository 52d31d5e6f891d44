//! Whether a busy object should leave a site whose links to its neighbours have turned slow.

use std::time::Duration;

use super::cost::millis;
use super::tally::Tally;
use super::{Advice, Grounds, Situation};
use crate::cluster::MEMBERS;
use crate::ids::SiteId;

/// One slow link is hidden by a detour, and may as well be the other end's fault.
const SLOW_LINKS: usize = 2;

/// The share of the late requests that a move must bring in time.
const RESCUED: f32 = 0.25;

/// A write that the network holds for this long misses 10 ms.
const LATE_MS: f32 = 9.0;

/// `delays` are what the links from the object's site now take beyond the map.
pub(super) fn advise(
    situation: Situation<'_>,
    history: &Tally,
    delays: &[(SiteId, Duration)],
    wait: Duration,
) -> Option<Advice> {
    let Situation { map, site, allows, .. } = situation;
    if delays.len() < SLOW_LINKS {
        return None;
    }
    let rtt = |a: SiteId, b: SiteId| {
        let is_link = |&&(end, _): &&(SiteId, _)| (a, b) == (site, end) || (b, a) == (site, end);
        map.rtt(a, b) + delays.iter().find(is_link).map_or(Duration::ZERO, |&(_, delay)| delay)
    };
    let late_share = |owner: SiteId| {
        let followers = map.site(owner).nearest.iter().take(MEMBERS - 1);
        let write_ms = |client| {
            let ways = followers.clone().map(|&it| rtt(owner, it) + rtt(it, client));
            let mut ways: Vec<_> = ways.collect();
            ways.sort_unstable();
            let there = rtt(client, owner);
            millis(there + ways.get(1).map_or(there, |&way| way.max(there))) / 2.0
        };
        history.count_where(|client| write_ms(client) >= LATE_MS) / history.requests()
    };
    let rivals = map.site(site).nearest.iter().take(MEMBERS - 1).filter(|&&it| allows(it));
    let (share, rival) =
        rivals.map(|&it| (late_share(it), it)).min_by(|a, b| a.0.total_cmp(&b.0))?;
    let rescued = late_share(site) - share;
    let grounds = Grounds { far_share: 0.0, ..Grounds::of(map, history, rival, 0.0, wait) };
    (rescued >= RESCUED).then_some(Advice::Move(rival, grounds))
}
