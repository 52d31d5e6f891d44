//! Which of its site's nodes has an object: the one in its lane.

use super::moves::{Destination, Reason};
use super::object::{Life, Object};
use super::place::shard_in;
use super::tenure::Owner;

impl Owner<'_> {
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
        self.capacity.count_rebalance(now.instant);
        if self.may_move(object) && !self.tenure.channels.is_stalled(home) {
            self.begin_transfer(object, Destination::new(home, Reason::Rebalance, &object.header));
        }
    }
}
