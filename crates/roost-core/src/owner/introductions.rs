//! Tells the sites near a shared object where it is, before they have to ask.
//!
//! Its members' sites find it in their replicas. Any other would first ask those, and that round
//! trip takes a near write past its 10 ms. This is only a hint: a site that misses it still asks.

use super::object::{Life, Object};
use super::output_gate::Held;
use super::tenure::Owner;
use crate::cluster::{MEMBERS, Slot};

impl Owner<'_> {
    /// Does so once for each instance, as far as the node's ration allows.
    pub fn introduce(&mut self, object: &mut Object) {
        let location = object.location(self.shard).filter(|_| object.life == Life::Here);
        let Some(location) = location else { return };
        if std::mem::replace(&mut object.is_introduced, true) {
            return;
        }
        let (map, here) = (&*self.cx.map, self.site());
        // A gateway that knows nothing sends to the registrar.
        if map.shard_site(map.registrar(Slot::of(&object.key))) == here {
            return;
        }
        let others = map.site(here).nearest.iter().copied().skip(MEMBERS - 1);
        let mut near = others.take_while(|&site| map.writes_locally(site, here)).peekable();
        if near.peek().is_none() || !self.capacity.allows_introduction(self.cx.now.instant) {
            return;
        }
        let last_write = self.log.last_write(&object.space);
        for gateway in near.filter_map(|site| map.lane_node(site, &object.key)) {
            let hint = Held::Located(gateway, object.key.clone(), location);
            self.tenure.output.hold(last_write, hint);
        }
    }
}
