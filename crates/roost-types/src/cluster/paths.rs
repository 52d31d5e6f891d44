//! The best path between each two sites: their own link, or through one other site.
//!
//! Every distance in the cluster is that of this path, so messages, members, leaders and owners
//! all agree on what is near. Both ends of a path name the same relay.

use super::SiteInfo;
use crate::ids::SiteId;

/// A relay doubles a message's packets and the links that can fail it, so it must save this part
/// of the round trip.
const WORTHWHILE_PART: u32 = 4;
/// And at least this, which is more than passing a packet on takes.
const WORTHWHILE_MICROS: u32 = 500;

/// The length of a way through a site that has no nodes. Two of them still add up.
const NO_WAY: u32 = u32::MAX / 2;

/// For each two sites, the first site on the way from one to the other. Only those with nodes relay.
pub(super) fn next_hops(sites: &[SiteInfo]) -> Vec<Vec<SiteId>> {
    let (paths, mut hops) = (Paths::among(sites), Vec::new());
    paths.make_room(&mut hops);
    for from in 0..sites.len() {
        for to in 0..from {
            set_relay(&mut hops, from, to, paths.best_relay(from, to));
        }
    }
    hops
}

/// Gives what [`next_hops`] would, if only this site is new, has other round trips, or has begun or
/// ceased to relay. Other pairs need then look at that one relay, and not at all.
pub(super) fn update_next_hops(hops: &mut Vec<Vec<SiteId>>, sites: &[SiteInfo], changed: SiteId) {
    let (paths, changed) = (Paths::among(sites), usize::from(changed.0));
    paths.make_room(hops);
    let to_changed = Vec::from_iter((0..sites.len()).map(|from| paths.way_out(from, changed)));
    for from in 0..sites.len() {
        for to in 0..from {
            let (hop, through_changed) =
                (usize::from(hops[from][to].0), to_changed[from] + to_changed[to]);
            if [from, to, hop].contains(&changed) {
                set_relay(hops, from, to, paths.best_relay(from, to));
            } else if paths.is_worthwhile(from, to, through_changed) {
                let present = (paths.way_out(from, hop) + paths.way_out(to, hop), hop);
                if hop == to || (through_changed, changed) < present {
                    set_relay(hops, from, to, Some(changed));
                }
            }
        }
    }
}

fn set_relay(hops: &mut [Vec<SiteId>], from: usize, to: usize, relay: Option<usize>) {
    hops[from][to] = SiteId(relay.unwrap_or(to) as u16);
    hops[to][from] = SiteId(relay.unwrap_or(from) as u16);
}

struct Paths<'a> {
    sites: &'a [SiteInfo],
    /// For each site, the least that a way to it counts for.
    floors: Vec<u32>,
}

impl<'a> Paths<'a> {
    fn among(sites: &'a [SiteInfo]) -> Self {
        let floors = sites.iter().map(|site| if site.nodes.is_empty() { NO_WAY } else { 0 });
        Self { sites, floors: floors.collect() }
    }

    /// New pairs get their direct link.
    fn make_room(&self, hops: &mut Vec<Vec<SiteId>>) {
        hops.resize(self.sites.len(), Vec::new());
        for row in hops {
            row.reserve_exact(self.sites.len() - row.len());
            row.extend((row.len() as u16..self.sites.len() as u16).map(SiteId));
        }
    }

    fn way_out(&self, from: usize, relay: usize) -> u32 {
        self.sites[from].rtt_micros[relay].min(NO_WAY) | self.floors[relay]
    }

    fn is_worthwhile(&self, from: usize, to: usize, relayed: u32) -> bool {
        let direct = self.sites[from].rtt_micros[to];
        direct.saturating_sub(relayed) >= WORTHWHILE_MICROS.max(direct / WORTHWHILE_PART)
    }

    /// Of equally good ones, the first.
    fn best_relay(&self, from: usize, to: usize) -> Option<usize> {
        let through = || {
            let ends = self.sites[from].rtt_micros.iter().zip(&self.sites[to].rtt_micros);
            let sum = |((&out, &on), &floor): ((&u32, &u32), &u32)| {
                (out.min(NO_WAY) | floor) + (on.min(NO_WAY) | floor)
            };
            ends.zip(&self.floors).map(sum)
        };
        let best = through().fold(u32::MAX, u32::min);
        self.is_worthwhile(from, to, best).then(|| through().position(|rtt| rtt == best))?
    }
}
