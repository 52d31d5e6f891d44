//! Which of its site's nodes has an object: the one in its lane, unless that is too busy.

use std::time::Duration;

use super::inspect::HotObject;
use super::layout::JOURNEY_ROW;
use super::moves::{Destination, Leg, Reason};
use super::object::{Life, Object};
use super::place::shard_in;
use super::tenure::Owner;
use crate::time::age;

/// How long an object that was shed stays away before it tries its lane again.
const EXILE: Duration = Duration::from_secs(600);

impl Owner<'_> {
    /// A pin is to a site, so pinned objects go to siblings too.
    pub fn shed_to_siblings(&mut self, leaving: &[HotObject]) {
        let map = self.cx.map.clone();
        let anchor = map.shard(self.shard).anchor;
        if anchor != self.cx.me {
            return; // The shard is only a guest here, and takes its load home with it.
        }
        let shards = map.site_of(anchor).shards.iter().copied();
        let siblings: Vec<_> = shards.filter(|&shard| map.shard(shard).anchor != anchor).collect();
        for hot in leaving {
            let Some(object) = self.tenure.objects.take(&hot.object) else { continue };
            let sibling = self.cx.random.choice(&siblings).copied();
            if let Some(shard) =
                sibling.filter(|_| object.life == Life::Here && self.may_move(&object))
            {
                let destination = Destination::new(shard, Reason::Overload, &object.header);
                self.begin_transfer(&object, destination);
            }
            self.put_back(object);
        }
    }

    /// When a site gains or loses a node, its lanes are dealt anew. Objects follow as they are
    /// used, so idle ones cost nothing.
    pub fn return_to_lane(&mut self, object: &Object) {
        let (map, now) = (&self.cx.map, self.cx.now);
        if object.life != Life::Here || !self.capacity.may_rebalance(now.instant) {
            return;
        }
        let home = shard_in(map, self.site(), &object.key, &object.header.confined_to);
        let anchor = map.shard(self.shard).anchor;
        let Some(home) = home.filter(|&home| map.shard(home).anchor != anchor) else { return };
        let journey: Vec<Leg> = self.read(&object.space, JOURNEY_ROW).unwrap_or_default();
        let is_exiled = |leg: &Leg| leg.reason == Reason::Overload && age(leg.at, now.wall) < EXILE;
        self.capacity.count_rebalance(now.instant);
        let is_free = !journey.last().is_some_and(is_exiled) && self.may_move(object);
        if is_free && !self.tenure.channels.is_stalled(home) {
            self.begin_transfer(object, Destination::new(home, Reason::Rebalance, &object.header));
        }
    }
}
