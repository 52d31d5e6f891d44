//! Turns one shard's committed entries into log files.
//!
//! It keeps no copy of them. While the store is away they stay in the members' logs, and if those have
//! let them go it begins again further on. That gap ends with the next base.

use std::sync::Arc;

use anyhow::Result;
use roost_core::ids::ShardId;
use roost_core::owner::backup::{
    CommittedTail, LogPoint, Order, Shipping, ShippingOrder, StoreSites, confines_away_from,
    stamp_of_entry,
};
use roost_core::shard::Leader;
use roost_core::storage::WriteSet;

use crate::archive::Archive;
use crate::names::LogName;

/// A file ends with the entry or page that reaches this, before compression.
pub const FILE_BYTES: usize = 4 << 20;

/// Each entry with the microseconds of its stamp.
pub(crate) type LogFile = Vec<(u64, WriteSet)>;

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
    pub fn order(&self) -> Order {
        Order::Shipping(ShippingOrder::Note(self.state, self.stores.clone()))
    }

    /// The leader waits for this, so it shares the entries and looks at none.
    pub fn take(&mut self, log: &mut Leader<'_>) -> CommittedTail {
        CommittedTail::read(log, self.state.run, &mut self.state.shipped)
    }

    /// `charter` is in the store, and is the node's as of some time after the tail was taken.
    pub async fn ship(
        &mut self,
        to: &Archive,
        tail: &CommittedTail,
        charter: u64,
    ) -> Result<Shipment> {
        let (shard, Shipping { run, site, shipped }) = (self.shard, self.state);
        if tail.committed.stamp.run != run {
            return Ok(Shipment::OtherRun);
        }
        let is_confined = tail.is_confined_away_from(site);
        let Some(files) = self.files(tail).filter(|_| !is_confined) else {
            self.state.shipped = Some(tail.committed);
            let began = Shipment::Began { after_gap: shipped.is_some() };
            return Ok(if is_confined { Shipment::Confined } else { began });
        };
        if !self.is_store_ours && self.has_diverged(to, &files).await? {
            return Ok(Shipment::Diverged);
        }
        // One at a time, since a file that arrived ahead of a failed one would look like the end of a gap.
        for (after, last, entries) in files {
            let name = LogName { after: after.stamp, through: last.stamp, charter };
            to.write(name.file(shard), &entries).await?;
            self.state.shipped = Some(last);
        }
        Ok(Shipment::Continued)
    }

    async fn has_diverged(
        &mut self,
        store: &Archive,
        files: &[(LogPoint, LogPoint, LogFile)],
    ) -> Result<bool> {
        let Some((first, last)) = files.first().zip(files.last()) else { return Ok(false) };
        let (from, through) = (first.0.stamp, last.1.stamp);
        let logs = store.logs(self.shard, from, u64::MAX).await?.into_iter().map(|it| it.0.through);
        let bases = store.bases(self.shard).await?.into_iter().map(|base| base.stamp);
        let newest = logs.chain(bases.filter(|it| it.run == from.run)).fold(from, Ord::max);
        let mut entries = files.iter().flat_map(|(.., entries)| entries);
        self.is_store_ours = newest == from || entries.any(|(stamp, _)| *stamp == newest.micros);
        // A later one may be of a leader that has deposed this one.
        Ok(!self.is_store_ours && newest < through)
    }

    /// Each with the entry before it and its last. `None` if any entry is gone or cannot be shipped.
    fn files(&self, tail: &CommittedTail) -> Option<Vec<(LogPoint, LogPoint, LogFile)>> {
        let (mut files, mut last, mut bytes) = (Vec::new(), self.state.shipped?, FILE_BYTES);
        for (index, writes) in tail.writes()? {
            let stamp = stamp_of_entry(writes).filter(|&stamp| stamp > last.stamp)?;
            if confines_away_from(writes, self.state.site) {
                return None;
            }
            if bytes >= FILE_BYTES {
                files.push((last, last, LogFile::new()));
                bytes = 0;
            }
            (last, bytes) = (LogPoint { stamp, index }, bytes + writes.len());
            let (_, through, entries) = files.last_mut().expect("the first entry begins one");
            *through = last;
            entries.push((stamp.micros, writes.clone()));
        }
        Some(files)
    }
}
