//! What a continuous backup needs of a shard's leader: a [`EntryStamp`] in each entry, and the log kept
//! until it has been shipped.
//!
//! The leaders on one thread share a hybrid logical clock. Each entry raises it, each message carries
//! it, and it rises to any stamp that it hears or inherits. So an entry's stamp is above those of all
//! its causes, and the entries up to any stamp are a state of the whole cluster.
//!
//! Causes pass through clients too. So each node has such a clock as well, which all that it sends bears.

use std::sync::Arc;

use bytes::Bytes;
use roost_raft::Leader;
use roost_storage::{KEPT_LOG, ShardView, SpaceView, WriteSet};
use roost_types::ids::{LogIndex, SiteId};
use roost_types::wire::objects::EntryStamp;
use roost_types::wire::raft::{LogEntry, Payload};
use serde::{Deserialize, Serialize};

use super::has_received_any;
use crate::channel::last_sent;
use crate::rows::{CONFINEMENTS, LogPoint, RowsExt, SHIPPING, STAMP, Shipping, StoreSites, decode};
use crate::txn::Txn;

/// In the space `SHIPPING`.
const CHARTER_ROW: &[u8] = b"c";
const EMPTY_START_ROW: &[u8] = b"e";

/// Where the log of a new shard begins. It had held nothing by then, so any leader can write that base.
/// The row goes once later entries have been shipped. Release 0.3.0 never reads it, and may leave it
/// behind: it counts only while it names the last entry that was shipped.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EmptyStart {
    pub at: LogPoint,
    /// The number of a charter in which the shard was not yet in use.
    pub charter: u64,
}

#[derive(Clone, Debug)]
pub enum ShippingOrder {
    /// It also makes an entry, whose stamp shows that an idle shard has had no other.
    Note {
        shipping: Shipping,
        stores: Arc<StoreSites>,
        /// The number of the leader's charter.
        charter: u64,
        /// Whether that charter has the shard.
        is_in_use: bool,
    },
    /// Ends every run before this one.
    Stop { run: u32 },
}

pub(super) fn on_shipping_order(txn: &mut Txn<'_>, order: ShippingOrder) {
    match order {
        ShippingOrder::Note { shipping, stores, charter, is_in_use }
            if shipping.run >= txn.outputs.stamp().run =>
        {
            txn.outputs.raise_stamp(EntryStamp { run: shipping.run, micros: 1 });
            // A new leader's first order knows nothing of what the last one shipped.
            let noted = shipped_in(&txn.space(&SHIPPING), shipping.run);
            let mut shipped = shipping.shipped.max(noted);
            if noted.is_none()
                && !is_in_use
                && let Some(end) = end_if_untouched(txn.log(), shipping.run)
            {
                let start = EmptyStart { at: *shipped.get_or_insert(end), charter };
                txn.put(&SHIPPING, EMPTY_START_ROW.into(), &start);
                txn.keep_log_for_backup(Some(start.at.index));
            } else if shipped > noted {
                forget_empty_start(txn);
            }
            txn.put(&SHIPPING, Bytes::new(), &Shipping { shipped, ..shipping });
            if StoreSites::in_space(&txn.space(&SHIPPING)).as_ref() != Some(&stores) {
                txn.put(&SHIPPING, StoreSites::ROW.into(), &*stores);
            }
            txn.put(&SHIPPING, CHARTER_ROW.into(), &charter);
            if let Some(shipped) = shipped {
                txn.put(&KEPT_LOG, Bytes::new(), &shipped.index);
            }
        }
        ShippingOrder::Stop { run } if run >= txn.outputs.stamp().run => {
            let end = EntryStamp { run, micros: 0 };
            txn.outputs.raise_stamp(end);
            txn.put(&STAMP, Bytes::new(), &end);
            txn.remove(&SHIPPING, Bytes::new());
            txn.remove(&SHIPPING, StoreSites::ROW.into());
            txn.remove(&SHIPPING, CHARTER_ROW.into());
            forget_empty_start(txn);
            txn.remove(&KEPT_LOG, Bytes::new());
            txn.keep_log_for_backup(None);
        }
        ShippingOrder::Note { .. } | ShippingOrder::Stop { .. } => {}
    }
}

/// The last committed entry, if it is of the run and the shard has had no traffic.
fn end_if_untouched(log: &Leader<'_>, run: u32) -> Option<LogPoint> {
    let (view, stamp) = (log.committed_view(), committed_stamp(log));
    let is_untouched = !has_received_any(&view) && last_sent(&view).is_empty();
    (is_untouched && stamp.run == run).then(|| LogPoint { stamp, index: log.committed() })
}

fn forget_empty_start(txn: &mut Txn<'_>) {
    if txn.read::<EmptyStart>(&SHIPPING, EMPTY_START_ROW).is_some() {
        txn.remove(&SHIPPING, EMPTY_START_ROW.into());
    }
}

/// Goes on where the shard's last leader stopped.
pub(crate) fn inherit_stamp(txn: &mut Txn<'_>) {
    txn.outputs.raise_stamp(stamp_in(&txn.space(&STAMP)));
    let shipped = txn.read::<Shipping>(&SHIPPING, b"").and_then(|it| it.shipped);
    txn.keep_log_for_backup(shipped.map(|it| it.index));
}

pub(crate) fn stamp_open_entry(txn: &mut Txn<'_>) {
    let last = txn.outputs.stamp();
    if last.is_running() && txn.log().open_bytes() > 0 {
        let stamp = last.next(txn.cx.now.wall);
        txn.outputs.raise_stamp(stamp);
        txn.put(&STAMP, Bytes::new(), &stamp);
    }
}

fn shipped_in(space: &SpaceView, run: u32) -> Option<LogPoint> {
    space.read::<Shipping>(b"").filter(|it| it.run == run)?.shipped
}

fn stamp_in(space: &SpaceView) -> EntryStamp {
    space.read(b"").unwrap_or_default()
}

pub fn committed_stamp(log: &Leader<'_>) -> EntryStamp {
    stamp_in(&log.committed_space(&STAMP))
}

/// That of the last entry that the view shows.
pub fn stamp_of_view(view: &ShardView) -> EntryStamp {
    stamp_in(&view.space(&STAMP))
}

pub fn stamp_of_entry(writes: &WriteSet) -> Option<EntryStamp> {
    let (_, edits) = writes.spaces().find(|(space, _)| **space == *STAMP.0)?;
    edits.rows().find_map(|(_, value)| value.map(decode))
}

/// The number of the charter that the leader had, if the entry has a note.
pub fn charter_noted_in(writes: &WriteSet) -> Option<u64> {
    let (_, edits) = writes.spaces().find(|(space, _)| **space == *SHIPPING.0)?;
    edits.rows().find(|(row, _)| *row == CHARTER_ROW)?.1.map(decode)
}

/// The last entry of the run that any leader has noted as shipped.
pub fn shipped_by_view(view: &ShardView, run: u32) -> Option<LogPoint> {
    shipped_in(&view.space(&SHIPPING), run)
}

/// Whether the entry brings in an object whose rows may not go to a store in `site`.
pub fn confines_away_from(writes: &WriteSet, site: Option<SiteId>) -> bool {
    let edits = writes.spaces().filter(|(space, _)| **space == *CONFINEMENTS.0);
    let mut rows = edits.flat_map(|(_, edits)| edits.rows());
    rows.any(|(sites, _)| excludes(sites, site))
}

/// Whether the shard has such an object.
pub fn is_confined_away_from(view: &ShardView, site: Option<SiteId>) -> bool {
    any_excludes(&view.space(&CONFINEMENTS), site)
}

fn any_excludes(confinements: &SpaceView, site: Option<SiteId>) -> bool {
    confinements.under(b"", None, usize::MAX).iter().any(|(sites, _)| excludes(sites, site))
}

fn excludes(confinement: &[u8], site: Option<SiteId>) -> bool {
    site.is_none_or(|site| !decode::<Vec<SiteId>>(confinement).contains(&site))
}

/// The committed end of a shard's log.
pub struct CommittedTail {
    pub committed: LogPoint,
    pub empty_start: Option<EmptyStart>,
    /// `None` if the log does not reach back to where it was asked for.
    entries: Option<Vec<LogEntry>>,
    confinements: SpaceView,
}

impl CommittedTail {
    /// Has the members keep all that the caller, or the next leader, may ask for.
    pub fn read(log: &mut Leader<'_>, run: u32, shipped: &mut Option<LogPoint>) -> Self {
        let noted = shipped_in(&log.committed_space(&SHIPPING), run);
        *shipped = (*shipped).max(noted);
        let stamp = committed_stamp(log);
        let committed = LogPoint { stamp, index: log.committed() };
        let entries = shipped.and_then(|it| log.committed_after(it.index));
        if stamp.run == run {
            let needed = noted.or(*shipped).unwrap_or(committed);
            log.keep_log_for_backup(Some(needed.index));
        }
        let empty_start = log.committed_space(&SHIPPING).read(EMPTY_START_ROW);
        Self { committed, empty_start, entries, confinements: log.committed_space(&CONFINEMENTS) }
    }

    /// Each with its index. `None` if some are no longer in the log.
    pub fn writes(&self) -> Option<impl Iterator<Item = (LogIndex, &WriteSet)>> {
        let entries = self.entries.as_ref()?;
        let indexes = (self.committed.index.0 + 1 - entries.len() as u64..).map(LogIndex);
        Some(indexes.zip(entries).filter_map(|(index, entry)| match &entry.payload {
            Payload::Writes(writes) => Some((index, writes)),
            Payload::Members(_) => None,
        }))
    }

    /// Whether the shard now has an object whose rows may not go to a store in `site`.
    pub fn is_confined_away_from(&self, site: Option<SiteId>) -> bool {
        any_excludes(&self.confinements, site)
    }
}
