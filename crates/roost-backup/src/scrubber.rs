//! Reads back the files that a shard's present state rests on, so that damage is found while the
//! cluster can still write another base.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use roost_core::codec;
use roost_core::ids::ShardId;
use serde::de::DeserializeOwned;

use crate::Stamp;
use crate::archive::{Archive, BadFile, Flaw, READ_TRIES};
use crate::moment::Moment;
use crate::names::{DAMAGED, Hour};
use crate::reader::Reader;

/// For one round. A shard writes about 17 files between two, unless it is very busy.
const MOST_FILES: usize = 128;
const MOST_BYTES: u64 = 32 << 20;
/// A file is read again once it has been known this many times as long, since a bucket charges for reads.
const BACKOFF: u32 = 4;

#[derive(Default)]
pub struct Scrubber {
    /// By file name.
    known: BTreeMap<String, Known>,
    /// Damaged files whose marks the store has yet to take.
    unmarked: BTreeSet<StoredFile>,
}

#[derive(Clone, Copy)]
struct Known {
    since: Moment,
    due: Moment,
    is_damaged: bool,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct StoredFile {
    pub name: String,
    /// The file itself, or the index of the base that it is a part of.
    pub unit: String,
    pub bytes: u64,
}

impl StoredFile {
    pub fn alone(name: String, bytes: u64) -> Self {
        Self { unit: name.clone(), name, bytes }
    }

    /// Stands for a missing log file, of whose name only the start is known.
    pub fn log_after(shard: ShardId, after: Stamp) -> Self {
        Self::alone(format!("{}/{}-", Hour::of(after).folder(shard), after.micros), 0)
    }

    pub fn mark(&self) -> String {
        format!("{DAMAGED}/{}", self.name.replace('/', "_"))
    }
}

impl Scrubber {
    /// Reads those of the files that have been due for longest, and forgets all others.
    pub(crate) async fn scrub(
        &mut self,
        archive: &Archive,
        mut files: Vec<StoredFile>,
        now: Moment,
    ) -> Result<()> {
        let new = Known { since: now, due: now, is_damaged: false };
        let known = |it: &StoredFile| (it.name.clone(), *self.known.get(&it.name).unwrap_or(&new));
        self.known = files.iter().map(known).collect();
        files.retain(|file| self.known[&file.name].due <= now);
        files.sort_by_key(|file| self.known[&file.name].due);
        let mut bytes = 0;
        for file in files.into_iter().take(MOST_FILES) {
            let is_damaged = archive.find_damage(&file).await?.is_some();
            if is_damaged {
                self.note_damage(file.clone());
            }
            let since = self.known[&file.name].since;
            let due = since.plus(now.since(since) * BACKOFF);
            self.known.insert(file.name, Known { since, due, is_damaged });
            bytes += file.bytes;
            if bytes >= MOST_BYTES {
                break;
            }
        }
        Ok(())
    }

    pub(crate) fn note_damage(&mut self, file: StoredFile) {
        self.unmarked.insert(file);
    }

    /// A refused mark waits for the next round, since a full store needs the rest of this one to make room.
    pub(crate) async fn write_marks(&mut self, archive: &Archive) {
        while let Some(file) = self.unmarked.first() {
            if archive.mark_damaged(file).await.is_err() {
                break;
            }
            self.unmarked.pop_first();
        }
    }

    pub(crate) fn is_damaged(&self, name: &str) -> bool {
        self.known.get(name).is_some_and(|it| it.is_damaged)
    }
}

impl Archive {
    /// As [`Self::read`], but a file that alone cannot be read, as on a bad sector, is damaged.
    pub(crate) async fn examine<T>(&self, name: String, bytes: u64) -> Result<T>
    where
        T: DeserializeOwned + Send + 'static,
    {
        self.examine_with(&name, bytes, |plain| codec::decode(plain).ok()).await
    }

    async fn examine_with<T: Send + 'static>(
        &self,
        name: &str,
        bytes: u64,
        decode: fn(&[u8]) -> Option<T>,
    ) -> Result<T> {
        let mut cause = String::new();
        for _ in 0..READ_TRIES {
            match self.read_with(name.to_owned(), bytes, decode).await {
                Err(error) if !error.is::<BadFile>() => {
                    cause = format!("{error:#}");
                    self.check().await.map_err(|_| error)?;
                }
                read => return read,
            }
        }
        Err(BadFile { name: name.to_owned(), flaw: Flaw::Unreadable(cause) }.into())
    }

    /// A file that has gone is not damaged: retention may have taken it, and a listing shows that. But
    /// no listing shows that a base has lost a part.
    pub(crate) async fn find_damage(&self, file: &StoredFile) -> Result<Option<BadFile>> {
        let flaw_of =
            async |name: &str, bytes| match self.examine_with(name, bytes, |_| Some(())).await {
                Ok(()) => Ok(None),
                Err(error) => error.downcast::<BadFile>().map(Some),
            };
        let found = flaw_of(&file.name, file.bytes).await?;
        let has_gone = found.as_ref().is_some_and(|it| it.flaw == Flaw::Missing)
            && (file.unit == file.name || flaw_of(&file.unit, 0).await?.is_some());
        Ok(found.filter(|_| !has_gone))
    }

    pub(crate) async fn mark_damaged(&self, file: &StoredFile) -> Result<()> {
        self.write(file.mark(), &(&file.name, &file.unit, file.bytes)).await
    }
}

impl Reader {
    /// Leaves the files that leaders have found damaged out of its coverage, unless they have been mended.
    pub async fn heed_damage(&self) -> Result<()> {
        for mark in self.archive.store.all_under(DAMAGED).await? {
            let (name, unit, bytes): (String, String, u64) =
                match self.archive.examine(mark, 0).await {
                    Err(error) if error.is::<BadFile>() => continue,
                    mark => mark?,
                };
            let file = StoredFile { name, unit, bytes };
            if let Some(damage) = self.archive.find_damage(&file).await? {
                self.note_if_bad(file.unit, damage.into());
            }
        }
        Ok(())
    }
}
