//! One shard's log from a stamp on, read as its files arrive.

use std::collections::VecDeque;

use anyhow::{Result, bail};
use futures_util::TryStreamExt;
use roost_core::ids::ShardId;
use roost_core::owner::backup::{Filter, Trace};

use crate::Stamp;
use crate::archive::on_any_core;
use crate::listing::chain;
use crate::moment::Moment;
use crate::names::LogName;
use crate::reader::{Reader, check_history};

/// Why a feed cannot go on from its cursor, however long it waits.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BrokenFeed(pub String);

pub(crate) struct Tail {
    pub shard: ShardId,
    /// The store has every entry up to here.
    pub reach: Stamp,
    /// The files that lead there, each with its size.
    pub unread: VecDeque<(LogName, u64)>,
    /// The entries that have been read and not taken, by their stamps.
    entries: VecDeque<(u64, Vec<Trace>)>,
    /// The files that have been read end here.
    read_through: u64,
    /// The stamps of the last entry that was read, and of the last that was taken, if those are known.
    last_read: Option<u64>,
    pub last_taken: Option<u64>,
}

impl Tail {
    /// `last` is the stamp of the shard's last entry up to `at`.
    pub fn new(shard: ShardId, at: Stamp, last: Option<u64>) -> Self {
        Self {
            shard,
            reach: at,
            unread: VecDeque::new(),
            entries: VecDeque::new(),
            read_through: at.micros,
            last_read: last,
            last_taken: last,
        }
    }

    /// Looks for more files. The feed is `at` this stamp, and fails only if it can go no further.
    pub async fn extend(&mut self, reader: &Reader, at: Stamp) -> Result<()> {
        let hole = self.list(reader).await?;
        if self.reach > at {
            return Ok(());
        }
        let (shard, bases) = (self.shard, reader.archive.bases(self.shard).await?);
        if let Some(start) = reader.empty_until(shard, &bases, at).await? {
            *self = Self::new(shard, start, None);
            return Ok(());
        }
        let has_later_run = bases.last().is_some_and(|base| base.stamp.run > at.run);
        if hole.is_none() && !has_later_run {
            return Ok(());
        }
        // A listing takes time, so it may have missed a file that came before the one that it saw.
        let (hole, from) = (self.list(reader).await?, Moment(at.micros));
        if self.reach > at {
            return Ok(());
        }
        // The store has the file, so the fault may be on the way to it.
        if let Some(bad) = reader.bad_log_after(shard, at).await? {
            bail!("{bad}. If it stays so, only `--resync` gets past it");
        }
        match hole {
            Some(to) => bail!(BrokenFeed(format!(
                "the store lacks the log of shard {shard} from {from} to {to}. The backup has a gap, \
                 or that is older than it keeps"
            ))),
            None if has_later_run => bail!(BrokenFeed(format!(
                "the backup has begun anew since {from}, as it does after a stop or lost writes"
            ))),
            None => Ok(()),
        }
    }

    /// Returns where the log begins again, if it has a hole.
    async fn list(&mut self, reader: &Reader) -> Result<Option<Moment>> {
        let listed = reader.usable_logs(self.shard, self.reach, self.reach.micros).await?;
        let end = Stamp { micros: u64::MAX, ..self.reach };
        let (files, reach) = chain(listed.iter().copied(), self.reach, end);
        self.unread.extend(files);
        self.reach = reach;
        Ok(listed
            .iter()
            .find(|(log, _)| log.after > reach)
            .map(|(log, _)| Moment(log.after.micros)))
    }

    /// The files that have entries up to `until`, and have yet to be read.
    pub fn needed(&self, until: Stamp) -> impl Iterator<Item = &(LogName, u64)> {
        self.unread.iter().take_while(move |(log, _)| log.after < until)
    }

    pub async fn read(&mut self, reader: &Reader, until: Stamp, filter: &Filter) -> Result<()> {
        let (shard, count) = (self.shard, self.needed(until).count());
        let names = Vec::from_iter(self.unread.drain(..count));
        let mut files = std::pin::pin!(reader.read_logs(shard, &names));
        while let Some((name, mut entries)) = files.try_next().await? {
            if let Some(last) = self.last_read {
                let checked = check_history(shard, name, &entries, last);
                checked.map_err(|why| BrokenFeed(why.to_string()))?;
            }
            let old = entries.partition_point(|&(stamp, _)| stamp <= self.read_through);
            let last_old = entries.drain(..old).next_back().map(|(stamp, _)| stamp);
            self.last_taken.get_or_insert(last_old.unwrap_or(name.after.micros));
            let filter = filter.clone();
            let trace = move || {
                let trace = |(stamp, entry): &(u64, _)| match Trace::all_in(entry, &filter) {
                    Ok(traces) => Ok((*stamp, traces)),
                    Err(why) => Err(BrokenFeed(format!("at {}, {why}", Moment(*stamp)))),
                };
                entries.iter().map(trace).collect::<Result<Vec<_>, _>>()
            };
            self.entries.extend(on_any_core(trace).await??);
            (self.read_through, self.last_read) = (name.through.micros, Some(name.through.micros));
        }
        Ok(())
    }

    /// The entries up to `until`, which have been read.
    pub fn take(&mut self, until: Stamp) -> impl Iterator<Item = (u64, Vec<Trace>)> {
        let count = self.entries.partition_point(|&(stamp, _)| stamp <= until.micros);
        let last = self.entries.range(..count).next_back().map(|&(stamp, _)| stamp);
        self.last_taken = last.or(self.last_taken);
        self.entries.drain(..count)
    }
}
