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

/// For each two sites, the first site on the way from one to the other. Only those with nodes relay.
pub(super) fn next_hops(sites: &[SiteInfo]) -> Vec<Vec<SiteId>> {
    const NO_WAY: u32 = u32::MAX / 2;
    let ids = || (0..sites.len() as u16).map(SiteId);
    let ways_out = |from: &SiteInfo| -> Vec<u32> {
        let ways = from.rtt_micros.iter().zip(sites);
        ways.map(|(&rtt, to)| if to.nodes.is_empty() { NO_WAY } else { rtt.min(NO_WAY) }).collect()
    };
    let ways_out: Vec<_> = sites.iter().map(ways_out).collect();
    let mut hops: Vec<Vec<_>> = sites.iter().map(|_| ids().collect()).collect();
    for from in 0..sites.len() {
        for to in 0..from {
            let through = || ways_out[from].iter().zip(&ways_out[to]).map(|(out, on)| out + on);
            let (direct, best) = (sites[from].rtt_micros[to], through().fold(u32::MAX, u32::min));
            if direct.saturating_sub(best) >= WORTHWHILE_MICROS.max(direct / WORTHWHILE_PART) {
                let relay = ids().zip(through()).find(|&(_, rtt)| rtt == best);
                let (relay, _) = relay.expect("the least is one of them");
                (hops[from][to], hops[to][from]) = (relay, relay);
            }
        }
    }
    hops
}
