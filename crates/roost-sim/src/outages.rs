//! When no shard with a lease had each watched object, as seen from outside all nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey, ShardId};

use crate::Sim;
use crate::dice::ms;

const LOOK_EVERY: Duration = ms(5);

#[derive(Default)]
pub struct Outages {
    looked_at: Duration,
    by_object: BTreeMap<ObjectKey, WatchedObject>,
}

#[derive(Default)]
struct WatchedObject {
    holder: Option<(ShardId, NodeId)>,
    /// In true time. The last goes on while it has no holder.
    outages: Vec<Range<Duration>>,
}

impl Sim {
    pub(crate) fn watch_outages_of(&mut self, object: ObjectKey) {
        let watched = WatchedObject::default();
        self.outages.get_or_insert_default().by_object.insert(object, watched);
    }

    pub(crate) fn go_on_watching(&mut self, is_wanted: impl Fn(&ObjectKey) -> bool) {
        self.outages.iter_mut().for_each(|it| it.by_object.retain(|object, _| is_wanted(object)));
    }

    pub(crate) fn outages_of(&self, object: &ObjectKey) -> &[Range<Duration>] {
        self.outages.as_ref().and_then(|it| it.by_object.get(object)).map_or(&[], |it| &it.outages)
    }

    pub(crate) fn look_for_outages(&mut self) {
        let now = self.now;
        let is_due =
            |it: &mut Outages| now >= it.looked_at + LOOK_EVERY && !it.by_object.is_empty();
        let Some(mut outages) = self.outages.take_if(is_due) else { return };
        outages.looked_at = now;
        let leases = Vec::from_iter(self.leases());
        for (object, WatchedObject { holder, outages }) in &mut outages.by_object {
            let was_held = holder.is_some();
            let mut likely =
                holder.filter(|it| leases.contains(it)).into_iter().chain(leases.iter().copied());
            *holder = likely.find(|&(shard, id)| self.header(id, shard, object).is_some());
            match outages.last_mut() {
                Some(last) if !was_held => last.end = now,
                _ if holder.is_none() => outages.push(now..now),
                _ => {}
            }
        }
        self.outages = Some(outages);
    }
}
