//! Takes news of arrivals from a leader to the object's holder in every region.
//!
//! A leader sends each region one message, to the distributor that its snapshot streams go through,
//! and that node sends each holder its part. Both wait for a packet to ride on. Nothing is
//! acknowledged: a lost hint costs one request the way through the registrar, and is then sent again.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::Regions;
use roost_types::ids::{NodeId, SiteId};
use roost_types::time::Instant;
use roost_types::wire::residents::{DirectoryMessage, LocationChange};
use roost_types::wire::{Address, Message};

use crate::outbox::Outbox;

const GATHER_FOR: Duration = Duration::from_millis(50);
const SPARING_GATHER_FOR: Duration = Duration::from_secs(5);
/// About 50 KB for each region. Any more are left to the next fetch.
const MAX_GATHERED: usize = 4096;

#[derive(Default)]
pub struct HintFeed {
    /// Each with the one region that is to hear of it, unless all are.
    gathered: Vec<(LocationChange, Option<SiteId>)>,
    /// Set while any are gathered.
    send_at: Option<Instant>,
}

impl HintFeed {
    pub fn publish(&mut self, cx: &Context, change: LocationChange, region: Option<SiteId>) {
        let wait = if cx.must_spare_network() { SPARING_GATHER_FOR } else { GATHER_FOR };
        self.send_at.get_or_insert(cx.now.instant + wait);
        if self.gathered.len() < MAX_GATHERED {
            self.gathered.push((change, region));
        }
    }

    pub fn tick(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        regions: &Regions,
        mut is_responsive: impl FnMut(&Context, NodeId) -> bool,
    ) {
        if self.send_at.take_if(|at| *at <= cx.now.instant).is_none() {
            return;
        }
        let (map, gathered) = (cx.map.clone(), std::mem::take(&mut self.gathered));
        for region in map.site_ids().filter(|&site| map.site(site).region == site) {
            let own = gathered.iter().filter(|(_, only)| only.is_none_or(|only| only == region));
            let changes: Vec<_> = own.map(|&(change, _)| change).collect();
            let mut distributors = regions.distributors(&map, region, cx.me);
            if !changes.is_empty()
                && let Some(to) =
                    distributors.find(|&node| node == cx.me || is_responsive(cx, node))
            {
                out.post(
                    Address::Node(to),
                    Message::Residents(DirectoryMessage::ToRegion(changes)),
                );
            }
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.send_at
    }
}

pub fn distribute(cx: &Context, out: &mut Outbox, regions: &Regions, changes: Vec<LocationChange>) {
    let mut parts = BTreeMap::<NodeId, Vec<LocationChange>>::new();
    for change in changes {
        if let Some(holder) = regions.holder_of_hash(&cx.map, cx.site(), change.object) {
            parts.entry(holder).or_default().push(change);
        }
    }
    for (holder, part) in parts {
        out.post(Address::Node(holder), Message::Residents(DirectoryMessage::ToHolder(part)));
    }
}
