//! Turns one shard's committed entries into log files.
//!
//! It keeps no copy of them. While the store is away they stay in the members' logs, and if those have
//! let them go it begins again further on. That gap ends with the next base.

use std::sync::Arc;

use anyhow::Result;
use roost_core::ids::ShardId;
use roost_core::owner::backup::{
    CommittedTail, LogPoint, Order, Shipping, ShippingOrder, StoreSites, charter_noted_in,
    confines_away_from, stamp_of_entry,
};
use roost_core::shard::Leader;
use roost_core::storage::WriteSet;

use crate::archive::Archive;
use crate::backlog::charters_of;
use crate::moment::Moment;
use crate::names::LogName;
use crate::store::FILE_BYTES;

/// Each entry with the microseconds of its stamp.
pub(crate) type LogFile = Vec<(u64, WriteSet)>;

struct Unshipped {
    name: LogName,
    last: LogPoint,
    entries: LogFile,
}

#[derive(Clone)]
pub struct Shipper {
    shard: ShardId,
    state: Shipping,
    stores: Arc<StoreSites>,
    /// The store's last entry has been found in the shard's own log.
    is_store_ours: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Shipment {
    /// The shard has yet to commit an entry of this run, or has gone on to another.
    OtherRun,
    /// The store has all the entries since the last shipment.
    Continued,
    /// The log that follows is of use only with a new base.
    Began { after_gap: bool },
    /// The store has entries that the shard no longer does, as when all disks are put back from copies.
    /// Only a new run can keep the two histories apart.
    Diverged,
    /// The shard has an object that may not be copied to the store, so nothing is.
    Confined,
}

impl Shipper {
    /// `other` says which of the stores it sends to.
    pub fn new(shard: ShardId, run: u32, stores: StoreSites, other: Option<usize>) -> Self {
        let state = Shipping { run, site: stores.site_of(other), shipped: None };
        Self { shard, state, stores: stores.into(), is_store_ours: false }
    }

    pub fn shipped(&self) -> Option<LogPoint> {
        self.state.shipped
    }

    /// For the leader, before each shipment. It makes an entry, and tells later leaders where to go on.
    pub fn order(&self, charter: u64, is_in_use: bool) -> Order {
        let (shipping, stores) = (self.state, self.stores.clone());
        Order::Shipping(ShippingOrder::Note { shipping, stores, charter, is_in_use })
    }

    /// The leader waits for this, so it shares the entries and looks at none.
    pub fn take(&mut self, log: &mut Leader<'_>) -> CommittedTail {
        CommittedTail::read(log, self.state.run, &mut self.state.shipped)
    }

    /// `charter` is in the store, and is the node's as of some time after the tail was taken. `keep_earlier`
    /// puts an earlier one there, or else the nearest later one that it can, and returns that one's number.
    pub async fn ship(
        &mut self,
        to: &Archive,
        tail: &CommittedTail,
        charter: u64,
        keep_earlier: impl AsyncFn(u64) -> Result<u64>,
    ) -> Result<Shipment> {
        let (shard, Shipping { run, site, shipped }) = (self.shard, self.state);
        if tail.committed.stamp.run != run {
            return Ok(Shipment::OtherRun);
        }
        let is_confined = tail.is_confined_away_from(site);
        let Some(files) = self.files(tail, charter).filter(|_| !is_confined) else {
            self.state.shipped = Some(tail.committed);
            let began = Shipment::Began { after_gap: shipped.is_some() };
            return Ok(if is_confined { Shipment::Confined } else { began });
        };
        if !self.is_store_ours && self.has_diverged(to, &files).await? {
            return Ok(Shipment::Diverged);
        }
        if let Some(start) = tail.empty_start.filter(|it| Some(it.at) == shipped) {
            to.write_empty_base(shard, start.at.stamp, keep_earlier(start.charter).await?).await?;
        }
        // One at a time, since a file that arrived ahead of a failed one would look like the end of a gap.
        for Unshipped { mut name, last, entries } in files {
            if name.charter != charter {
                name.charter = keep_earlier(name.charter).await?;
            }
            to.write(name.file(shard), &entries).await?;
            self.state.shipped = Some(last);
        }
        Ok(Shipment::Continued)
    }

    async fn has_diverged(&mut self, store: &Archive, files: &[Unshipped]) -> Result<bool> {
        let Some((first, last)) = files.first().zip(files.last()) else { return Ok(false) };
        let (from, through) = (first.name.after, last.name.through);
        let logs = store.logs(self.shard, from, u64::MAX).await?.into_iter().map(|it| it.0.through);
        let bases = store.bases(self.shard).await?.into_iter().map(|base| base.stamp);
        let newest = logs.chain(bases.filter(|it| it.run == from.run)).fold(from, Ord::max);
        let mut entries = files.iter().flat_map(|file| &file.entries);
        self.is_store_ours = newest == from || entries.any(|(stamp, _)| *stamp == newest.micros);
        // A later one may be of a leader that has deposed this one.
        Ok(!self.is_store_ours && newest < through)
    }

    /// `None` if any entry is gone or cannot be shipped.
    fn files(&self, tail: &CommittedTail, charter: u64) -> Option<Vec<Unshipped>> {
        let note = |(_, it)| Some((Moment(stamp_of_entry(it)?.micros), charter_noted_in(it)));
        let charters = charters_of(&tail.writes()?.map(note).collect::<Option<Vec<_>>>()?, charter);
        let mut files = Vec::<Unshipped>::new();
        let (mut last, mut bytes) = (self.state.shipped?, 0);
        for ((index, writes), charter) in tail.writes()?.zip(charters) {
            let stamp = stamp_of_entry(writes).filter(|&stamp| stamp > last.stamp)?;
            if confines_away_from(writes, self.state.site) {
                return None;
            }
            if bytes >= FILE_BYTES || files.last().is_none_or(|it| it.name.charter != charter) {
                let name = LogName { after: last.stamp, through: stamp, charter };
                files.push(Unshipped { name, last, entries: LogFile::new() });
                bytes = 0;
            }
            (last, bytes) = (LogPoint { stamp, index }, bytes + writes.len());
            let file = files.last_mut().expect("the first entry begins one");
            (file.name.through, file.last) = (stamp, last);
            file.entries.push((stamp.micros, writes.clone()));
        }
        Some(files)
    }
}
