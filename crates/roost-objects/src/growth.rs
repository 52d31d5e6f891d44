//! Which requests a shard refuses while its disks are nearly full.
//!
//! Timers, messages and the results of effects go on, so that what was begun ends.

use roost_sdk::runtime::Changes;
use roost_types::request::Request;

use crate::leader::Owner;
use crate::object::Object;

/// A turn that removes rows may write this much beside, such as a list's new start.
const BOOKKEEPING_BYTES: usize = 256;

/// Even a refusal adds data if it is kept under a key. A read may migrate its object, once.
pub fn adds_data(object: &Object, request: &Request, changes: &Changes) -> bool {
    let Changes { delete, rows, timers, messages, effects } = changes;
    let written = rows.iter().filter_map(|(key, value)| Some(key.len() + value.as_ref()?.len()));
    let written: usize = written.sum();
    let adds_work = timers.values().any(Option::is_some) || messages.len() + effects.len() > 0;
    let removes_rows = object.header.schema.is_some() && rows.values().any(Option::is_none);
    let adds_rows = match *delete || removes_rows {
        true => written > BOOKKEEPING_BYTES,
        false => written > 0 || request.key.is_some(),
    };
    request.operation.writes() && (adds_work || adds_rows)
}

impl Owner<'_> {
    /// Roost's own objects always may, or no node could be added.
    pub fn may_grow(&self, object: &Object) -> bool {
        object.key.tenant().starts_with('_') || self.txn.log().may_grow(self.txn.cx)
    }
}
