//! Looks at what the store really has of one shard: whether it needs a base, and what is too old.
//!
//! So a gap mends in the same way whether entries were never shipped or their file has gone.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use roost_core::ids::ShardId;

use crate::Stamp;
use crate::archive::{Archive, BadFile};
use crate::base::BaseIndex;
use crate::listing::chain;
use crate::moment::Moment;
use crate::names::{BaseName, Hour, LAST_CUT, LogName};
use crate::reader::Reader;
use crate::scrubber::{Scrubber, StoredFile};
use crate::windows::Window;

pub(crate) const LONGEST_BETWEEN_BASES: Duration = Duration::from_hours(24);
/// A base is due once the log since the last is this large as stored, and twice as large as that base.
const LOG_BYTES_PER_BASE: u64 = 16 << 20;
/// What fetching a file costs a reader, counted as bytes.
const FILE_COST_BYTES: u64 = 16 << 10;

pub struct Upkeep {
    /// That of the run's last base, if it has one.
    pub base_charter: Option<u64>,
    /// A base and the log after it reach the last entry that was shipped.
    pub is_restorable: bool,
    pub wants_base: bool,
    /// The oldest base that is still needed.
    pub keeps_from: Option<Stamp>,
    /// Readers would take that run for the present one.
    pub has_later_run: bool,
}

impl Upkeep {
    pub async fn review(
        archive: &Archive,
        shard: ShardId,
        shipped: Stamp,
        keep: Duration,
        scrubber: &mut Scrubber,
    ) -> Result<Self> {
        let bases = archive.bases(shard).await?;
        let has_later_run = bases.last().is_some_and(|base| base.stamp.run > shipped.run);
        let Some(&base) = bases.iter().rfind(|base| base.stamp.run == shipped.run) else {
            return Ok(Self {
                base_charter: None,
                is_restorable: false,
                wants_base: true,
                keeps_from: None,
                has_later_run,
            });
        };
        let logs = archive.logs(shard, base.stamp, shipped.micros).await?;
        let parts = archive.store.list(&base.parts(shard)).await?.files;
        let stored_parts = parts.iter().filter_map(|file| {
            let name = base.part(shard, file.name.parse().ok()?);
            Some(StoredFile { name, unit: base.index(shard), bytes: file.bytes })
        });
        let stored_logs = logs.iter().map(|(log, file)| StoredFile {
            name: log.file(shard),
            unit: log.file(shard),
            bytes: file.bytes,
        });
        let (stored_parts, now) = (Vec::from_iter(stored_parts), Moment(shipped.micros));
        let files = stored_parts.iter().cloned().chain(stored_logs).collect();
        scrubber.scrub(archive, files, now).await?;
        let index = base.index(shard);
        let has_all_parts = match archive.examine::<BaseIndex>(index.clone(), 0).await {
            Err(error) if error.is::<BadFile>() => {
                scrubber.note_damage(StoredFile { name: index.clone(), unit: index, bytes: 0 });
                false
            }
            index => index?.len() <= parts.len(),
        };
        let (_, unbroken_to) = chain(logs.iter().map(|(log, _)| (*log, ())), base.stamp, shipped);
        if unbroken_to < shipped {
            // Or the patrol would take the hole for a new one.
            scrubber.note_damage(StoredFile::log_after(shard, unbroken_to));
        }
        scrubber.write_marks(archive).await;
        let charters = BTreeSet::from_iter(archive.charters().await?.iter().map(|it| it.number));
        let is_sound = |log: &LogName| {
            charters.contains(&log.charter) && !scrubber.is_damaged(&log.file(shard))
        };
        let sound_logs = logs.iter().filter(|(log, _)| is_sound(log));
        let (_, reached) = chain(sound_logs.map(|(log, _)| (*log, ())), base.stamp, shipped);
        let is_restorable = reached >= shipped
            && !stored_parts.iter().any(|part| scrubber.is_damaged(&part.name))
            && has_all_parts
            && charters.contains(&base.charter);
        let base_bytes: u64 = parts.iter().map(|file| file.bytes).sum();
        let log_bytes: u64 = logs.iter().map(|(_, file)| file.bytes + FILE_COST_BYTES).sum();
        let wants_base = !is_restorable
            || log_bytes > LOG_BYTES_PER_BASE.max(2 * base_bytes)
            || now.since(Moment(base.stamp.micros)) > LONGEST_BETWEEN_BASES.min(keep);

        // The store's clock must agree, or one leap of the cluster's would delete the whole history.
        let written =
            logs.iter().map(|(_, file)| file).chain(&parts).map(|file| file.written).max();
        // While any shard is stuck or lost, the others must keep their parts of the last whole cut.
        let last_cut = archive.last_cut().await?;
        let horizon = now.min(written.unwrap_or_default()).min(Moment(last_cut.micros)).minus(keep);
        let is_old = |stamp: &Stamp| stamp.micros <= horizon.0 && *stamp <= last_cut;
        let keeps_from = bases.iter().map(|base| base.stamp).rfind(is_old);
        Ok(Self {
            base_charter: Some(base.charter),
            is_restorable,
            wants_base,
            keeps_from,
            has_later_run,
        })
    }
}

impl Archive {
    pub(crate) async fn last_cut(&self) -> Result<Stamp> {
        match self.examine(LAST_CUT.into(), 0).await {
            Err(error) if error.is::<BadFile>() => Ok(Stamp::default()),
            stamp => stamp,
        }
    }

    /// Lets retention go on, if some time since `from` can be restored. It lists every shard's files, so
    /// one leader does it for all.
    pub async fn note_last_cut(&self, run: u32, from: Moment) -> Result<()> {
        let reader = Reader::open(self.clone()).await?;
        let windows = reader.coverage(Window { from, to: Moment::END }).await?.windows;
        let Some(last) = windows.last() else { return Ok(()) };
        match reader.stamp(last.to).await? {
            stamp if stamp.run == run => self.write(LAST_CUT.into(), &stamp).await,
            _ => Ok(()),
        }
    }

    /// Deletes all that only the times before the base at `kept` need.
    pub async fn prune(&self, shard: ShardId, kept: Stamp) -> Result<()> {
        let mut bases = self.bases(shard).await?;
        bases.retain(|base| base.stamp < kept);
        self.store.delete(bases.iter().map(|base| base.index(shard)).collect()).await?;
        for name in self.store.list(&BaseName::all_parts(shard)).await?.folders {
            if let Some(base) = BaseName::parse(&name).filter(|base| base.stamp < kept) {
                self.delete_parts(shard, base).await?;
            }
        }
        let mut hours = self.hours(shard).await?;
        hours.retain(|&hour| hour <= Hour::of(kept));
        for hour in hours {
            let files = self.store.list(&hour.folder(shard)).await?.files;
            let logs = files.iter().filter_map(|file| LogName::parse(hour, &file.name));
            let old = logs.filter(|log| log.through <= kept).map(|log| log.file(shard)).collect();
            self.store.delete(old).await?;
        }
        Ok(())
    }
}
