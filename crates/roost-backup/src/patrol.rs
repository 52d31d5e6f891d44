//! Slowly reads back a shard's files from before its last base. Nothing can mend those, but an operator
//! must not count on times that can no longer be restored.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use roost_core::ids::ShardId;

use crate::Stamp;
use crate::archive::{Archive, BadFile};
use crate::base::BaseIndex;
use crate::listing::chain;
use crate::moment::Moment;
use crate::names::{BaseName, CHARTERS, CharterName, Hour, LogName};
use crate::scrubber::StoredFile;

/// For one round, in which a shard that is not very busy adds about 17 files.
const MOST_REQUESTS: usize = 128;
const MOST_BYTES: u64 = 16 << 20;
const LEAST_BETWEEN_PASSES: Duration = Duration::from_hours(24);

#[derive(Default)]
pub struct Patrol {
    next_pass: Moment,
    /// As of the start of this pass. The scrubber reads what came later.
    last_base: Stamp,
    unlisted: Vec<Group>,
    unread: Vec<StoredFile>,
    /// Those that this pass has come across.
    charters: BTreeSet<u64>,
}

/// The files that one listing finds.
#[derive(Clone, Copy)]
enum Group {
    Base(BaseName),
    Logs(Hour),
    /// The log from a base up to the next.
    Chain(BaseName, Stamp),
}

impl Patrol {
    /// Goes on for one round, or until `is_over`. Calls `on_damage` for each file that it is the first
    /// to mark as damaged or missing.
    pub async fn go_on(
        &mut self,
        (archive, shard): (&Archive, ShardId),
        now: Moment,
        is_over: impl Fn() -> bool,
        on_damage: impl Fn(&str),
    ) -> Result<()> {
        if self.unlisted.is_empty() && self.unread.is_empty() && self.next_pass <= now {
            *self = Self::begin_pass(archive, shard, now).await?;
        }
        let report = async |file: &StoredFile| {
            if archive.store.get(&file.mark()).await?.is_none() {
                archive.mark_damaged(file).await?;
                on_damage(&file.name);
            }
            anyhow::Ok(())
        };
        let mut bytes = 0;
        for _ in 0..MOST_REQUESTS {
            if let Some(file) = self.unread.last() {
                if archive.find_damage(file).await?.is_some() {
                    report(file).await?;
                }
                bytes += file.bytes;
                self.unread.pop();
            } else if let Some(&group) = self.unlisted.last() {
                self.unread = self.list(archive, shard, group, &report).await?;
                self.unlisted.pop();
            }
            if bytes >= MOST_BYTES || is_over() {
                break;
            }
        }
        Ok(())
    }

    async fn begin_pass(archive: &Archive, shard: ShardId, now: Moment) -> Result<Self> {
        let mut bases = archive.bases(shard).await?;
        let mut unlisted =
            Vec::from_iter(bases.windows(2).map(|pair| Group::Chain(pair[0], pair[1].stamp)));
        let last_base = bases.pop().map(|it| it.stamp).unwrap_or_default();
        let mut hours = archive.hours(shard).await?;
        hours.retain(|&hour| hour <= Hour::of(last_base));
        unlisted.extend(bases.into_iter().map(Group::Base));
        unlisted.extend(hours.into_iter().map(Group::Logs));
        // Or leaders that change often would all read the same files.
        let start = (now.0 / 1000).checked_rem(unlisted.len() as u64).unwrap_or(0);
        unlisted.rotate_left(start as usize);
        let next_pass = now.plus(LEAST_BETWEEN_PASSES);
        Ok(Self { next_pass, last_base, unlisted, ..Self::default() })
    }

    /// With the charters that they are the first to name. It reports those that the store lacks.
    async fn list(
        &mut self,
        archive: &Archive,
        shard: ShardId,
        group: Group,
        report: &impl AsyncFn(&StoredFile) -> Result<()>,
    ) -> Result<Vec<StoredFile>> {
        let alone = StoredFile::alone;
        let (mut files, mut charters) = (Vec::new(), BTreeSet::new());
        match group {
            Group::Base(base) => {
                let parts = match archive.examine::<BaseIndex>(base.index(shard), 0).await {
                    Err(error) if error.is::<BadFile>() => 0,
                    index => index?.len(),
                };
                let listed = archive.store.list(&base.parts(shard)).await?.files;
                let bytes = listed.iter().map(|it| it.bytes).max().unwrap_or(0);
                let part =
                    |it| StoredFile { name: base.part(shard, it), unit: base.index(shard), bytes };
                files.extend((0..parts).map(part).chain([alone(base.index(shard), 0)]));
                charters.insert(base.charter);
            }
            Group::Chain(base, next) => {
                let until = next.min(Stamp { micros: u64::MAX, ..base.stamp });
                let logs = archive.logs(shard, base.stamp, until.micros).await?;
                let (_, reached) = chain(logs.iter().map(|(log, _)| (*log, ())), base.stamp, until);
                let has_hole = reached < until && logs.iter().any(|(log, _)| log.after > reached);
                // Retention deletes a base before its log.
                if has_hole && archive.bases(shard).await?.contains(&base) {
                    report(&StoredFile::log_after(shard, reached)).await?;
                }
            }
            Group::Logs(hour) => {
                for file in archive.store.list(&hour.folder(shard)).await?.files {
                    let log = LogName::parse(hour, &file.name);
                    if let Some(log) = log.filter(|it| it.through <= self.last_base) {
                        files.push(alone(log.file(shard), file.bytes));
                        charters.insert(log.charter);
                    }
                }
            }
        }
        let charters = &charters - &self.charters;
        if !charters.is_empty() {
            let listed = archive.store.list(CHARTERS).await?.files;
            for &number in &charters {
                let is_it =
                    |name: &str| CharterName::parse(name).is_some_and(|it| it.number == number);
                match listed.iter().find(|file| is_it(&file.name)) {
                    Some(file) => {
                        files.push(alone(format!("{CHARTERS}/{}", file.name), file.bytes))
                    }
                    None => report(&alone(format!("{CHARTERS}/{number}-"), 0)).await?,
                }
            }
        }
        self.charters.extend(charters);
        Ok(files)
    }
}
