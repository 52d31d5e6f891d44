//! The store: sorted runs of tables, to which each checkpoint adds one.
//!
//! A crash at any point leaves the rows of one whole checkpoint. Clearing a range costs the same
//! whatever it holds. Space comes back in small steps, each of which needs room for a table or so.

mod huge_words;
mod ingest;
mod manifest;
mod merge;
mod pass;
mod policy;
mod recent;
mod run;
mod runs;
mod shared_filters;
mod space_filter;
mod table;
#[cfg(test)]
mod tests;
mod trailer;
mod upgrade;
mod view;

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fastrand::Rng;
use roost_core::storage::{Change, Disk, Headway, OpenReads, OwedBytes, Span, StoreView};

use self::manifest::Manifest;
use self::policy::{MAX_RUNS, Room};
use self::recent::Recent;
use self::run::Run;
use self::table::Tables;
use self::view::View;
use super::folder::sync_folder;
use super::space::space_of;

type OnFailure = Arc<dyn Fn(io::Error) + Send + Sync>;

/// How much [`Store::tidy`] may find to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Only what a checkpoint should wait for: the disk is tight, or scans are getting slow.
    Urgent,
    /// Also merges, and cleaning once much is dead.
    Usual,
    /// Also cleans every table that is worth it.
    Sweep,
}

/// What [`Store::tidy`] did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tidied {
    Freed,
    /// The rows are the same, but older views hold on to tables that could be freed.
    Rewrote,
}

/// After an error, it must be opened again before it is changed.
pub struct Store {
    /// How many more threads write the tables of a checkpoint.
    pub helpers: usize,
    /// Hears of each small step of its work.
    pub headway: Headway,
    pub owed: OwedBytes,
    folder: PathBuf,
    tables: Tables,
    /// As the manifest lists them: newest first, none empty, and the last not draining.
    runs: Arc<[Run]>,
    recent: Arc<Recent>,
    reads: Arc<OpenReads>,
    random: Rng,
    on_failure: OnFailure,
    /// Stands in for a small disk.
    #[cfg(test)]
    capacity: Option<u64>,
}

impl Store {
    /// `on_failure` hears of each read that failed. If it returns, the read finds nothing.
    pub fn open(
        folder: &Path,
        on_failure: impl Fn(io::Error) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let mut store = Self::read(folder, on_failure)?;
        store.delete_unlisted()?;
        store.settle()?;
        Ok(store)
    }

    /// As [`Self::open`], but deletes nothing: only the log can show that the manifest is not an
    /// older one, beside the only copy of newer tables. It must [settle](Self::settle) before a write.
    pub(super) fn read(
        folder: &Path,
        on_failure: impl Fn(io::Error) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        // A killed process may have left a manifest that can be read but is not yet durable, and
        // nothing may be deleted on the strength of that.
        sync_folder(folder)?;
        let manifest = match Manifest::read(folder)? {
            Some(manifest) => manifest,
            None => upgrade::read_old_list(folder).map_err(into_io)?,
        };
        let tables = Tables::open(folder, &manifest.tables).map_err(into_io)?;
        Ok(Self {
            helpers: 0,
            headway: Headway::default(),
            owed: OwedBytes::default(),
            folder: folder.to_owned(),
            runs: manifest.into_runs(&tables)?.into(),
            tables,
            recent: Arc::default(),
            reads: Arc::default(),
            random: Rng::with_seed(0),
            on_failure: Arc::new(on_failure),
            #[cfg(test)]
            capacity: None,
        })
    }

    pub(super) fn delete_unlisted(&self) -> io::Result<()> {
        self.tables.delete_unlisted()
    }

    /// Whether unlisted tables hold a checkpoint that the rest of the `disk` cannot make again, as they do
    /// beside an older manifest.
    pub(super) fn has_unlisted_writes(&self, disk: &Disk) -> io::Result<bool> {
        // Damage is for the replay to report.
        let is_lost = |summary| disk.lacks_records_of(&summary).unwrap_or(true);
        Ok(self.tables.unlisted_summaries()?.any(is_lost))
    }

    pub(super) fn link_unlisted(&self, folder: &Path) -> io::Result<()> {
        self.tables.link_unlisted(folder)
    }

    /// Gives a store that is new, or of an earlier format, its manifest.
    pub(super) fn settle(&mut self) -> io::Result<()> {
        if Manifest::read(&self.folder)?.is_none() {
            let (mut runs, all) = (self.runs.to_vec(), self.runs.len());
            ingest::cut_tombstones(&mut runs, all, &mut self.random, &self.headway)
                .map_err(into_io)?;
            self.commit(runs)?;
        }
        upgrade::delete_old_list(&self.folder)
    }

    #[cfg(test)]
    pub(super) fn open_intact(folder: &Path) -> Self {
        Self::open(folder, |error| panic!("{error}")).unwrap()
    }

    #[cfg(test)]
    pub(super) fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn view(&self) -> StoreView {
        Arc::new(View {
            runs: self.runs.clone(),
            filters: self.tables.shared_filters.clone(),
            recent: self.recent.clone(),
            reads: self.reads(),
            on_failure: self.on_failure.clone(),
        })
    }

    pub(super) fn reads(&self) -> Arc<OpenReads> {
        self.reads.clone()
    }

    /// Drops the rows in the `cleared` ranges and then makes the changes, all durably and in one
    /// step. The ranges must rise and not overlap, and the keys must rise.
    pub fn write(
        &mut self,
        cleared: impl IntoIterator<Item = Span>,
        changes: impl IntoIterator<Item = Change>,
    ) -> io::Result<()> {
        let (mut runs, cleared, changes) =
            (self.runs.to_vec(), cleared.into_iter(), changes.into_iter());
        ingest::ingest(
            &mut runs,
            &mut self.tables,
            cleared,
            changes,
            &mut self.random,
            self.helpers,
            &self.headway,
        )
        .map_err(into_io)?;
        self.recent = Arc::default();
        self.commit(runs)
    }

    /// Frees, merges or cleans a table's worth. Returns `None` if there is nothing to do.
    pub fn tidy(&mut self, effort: Effort) -> io::Result<Option<Tidied>> {
        self.headway.note();
        if effort != Effort::Urgent && self.tables.free_one()? {
            return Ok(Some(Tidied::Freed));
        }
        let room = Room::new(&self.runs, self.tables.file_bytes(), self.free_bytes()?);
        if effort == Effort::Urgent {
            let is_urgent = room.is_tight() || self.runs.len() > MAX_RUNS;
            return if is_urgent { self.tidy(Effort::Usual) } else { Ok(None) };
        }
        let mut runs = self.runs.to_vec();
        let Some(step) = policy::next_step(&mut runs, room, effort == Effort::Sweep) else {
            return Ok(None);
        };
        step.take(&mut runs, &mut self.tables).map_err(into_io)?;
        self.commit(runs).map(|()| Some(Tidied::Rewrote))
    }

    /// Whether some tables wait only for views to be dropped.
    pub fn has_retired_tables(&self) -> bool {
        Room::new(&self.runs, self.tables.file_bytes(), 0).retired > 0
    }

    fn commit(&mut self, mut runs: Vec<Run>) -> io::Result<()> {
        for position in (0..runs.len()).rev() {
            if runs[position].extents().is_empty() {
                // If this run was the target of a merge, the next newer one takes its place.
                let was_draining = runs.remove(position).is_draining;
                if let Some(newer) = position.checked_sub(1) {
                    runs[newer].is_draining &= was_draining;
                }
            }
        }
        assert!(runs.last().is_none_or(|run| !run.is_draining), "a run drains into none");
        Manifest::of(&runs).write(&self.folder)?;
        self.runs = runs.into();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        #[cfg(test)]
        if let Some(capacity) = self.capacity {
            return Ok(capacity.saturating_sub(self.tables.file_bytes()));
        }
        Ok(space_of(&self.folder)?.free_bytes.saturating_sub(self.owed.get()))
    }
}

fn into_io(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        other => io::Error::new(ErrorKind::InvalidData, format!("the store is corrupt: {other}")),
    }
}
