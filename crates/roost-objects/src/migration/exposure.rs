//! How long copies of a newly confined object may still be outside its sites.
//!
//! A leader cannot tell which nodes hold snapshot copies, and could not reach one that is cut off.
//! But such a copy goes by itself, as does what a move leaves in its source's outbox.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_types::cluster::ClusterMap;
use roost_types::ids::{NodeId, ObjectKey};
use roost_types::time::Instant;

use crate::rows::Header;

/// A snapshot copy's last proof lasts 1.75 s, it is then kept for 10 s, and it is reviewed every 3 s.
/// The rest is for a slow clock, and for the confinement to commit.
const EXPOSED_FOR: Duration = Duration::from_secs(18);

pub struct Exposures {
    /// The last leader may have confined any object a moment before this one began.
    leads_since: Instant,
    /// Oldest first.
    begun: VecDeque<(ObjectKey, Instant)>,
}

impl Exposures {
    pub fn new(now: Instant) -> Self {
        Self { leads_since: now, begun: VecDeque::new() }
    }

    /// The object has arrived, or a site has left its confinement.
    pub fn begin(&mut self, now: Instant, key: &ObjectKey, header: &Header) {
        while self.begun.pop_front_if(|(_, at)| now - *at >= EXPOSED_FOR).is_some() {}
        if has_confined_data(header) {
            self.begun.push_back((key.clone(), now));
        }
    }

    pub fn time_left(&self, now: Instant, key: &ObjectKey, header: &Header) -> Duration {
        let latest = self.begun.iter().rfind(|(object, _)| object == key);
        let since = latest.map_or(self.leads_since, |&(_, at)| at);
        if has_confined_data(header) {
            EXPOSED_FOR.saturating_sub(now - since)
        } else {
            Duration::ZERO
        }
    }
}

/// The nodes outside the object's confinement that may have had its rows. One that is away keeps them
/// until it has caught up.
///
/// Any node can have stood in at one of its shards or at its registrar, or taken part in a move that was
/// given up. Nothing records which did.
pub fn former_holders(map: &ClusterMap, header: &Header) -> BTreeSet<NodeId> {
    let nodes =
        map.node_ids().filter(|&it| has_confined_data(header) && !map.has_never_held_data(it));
    nodes.filter(|&node| !header.confined_to.contains(&map.node(node).site)).collect()
}

fn has_confined_data(header: &Header) -> bool {
    header.schema.is_some() && !header.confined_to.is_empty()
}
