//! Which requests a shard refuses while its disks are nearly full.
//!
//! Timers, messages and the results of effects go on, so that what was begun ends.

use roost_sdk::runtime::Changes;

use crate::leader::Owner;
use crate::object::Object;

/// A turn that removes rows may write this much beside, such as a list's new start.
const BOOKKEEPING_BYTES: usize = 256;

pub fn adds_data(Changes { delete, rows, timers, messages, effects }: &Changes) -> bool {
    let written = rows.iter().filter_map(|(key, value)| Some(key.len() + value.as_ref()?.len()));
    let removes = *delete || rows.values().any(Option::is_none);
    let adds_work = timers.values().any(Option::is_some) || messages.len() + effects.len() > 0;
    adds_work || written.sum::<usize>() > if removes { BOOKKEEPING_BYTES } else { 0 }
}

impl Owner<'_> {
    /// Roost's own objects always may, or no node could be added.
    pub fn may_grow(&self, object: &Object) -> bool {
        object.key.tenant().starts_with('_') || self.txn.log().may_grow(self.txn.cx)
    }
}
