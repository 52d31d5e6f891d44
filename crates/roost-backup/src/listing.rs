//! Which files a store and each of its shards have, and which stamps they cover.

use std::collections::BTreeSet;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::ids::ShardId;

use crate::archive::Archive;
use crate::names::{BaseName, CHARTERS, CharterName, Hour, LogName, SHARDS};
use crate::store::Listed;
use crate::{REQUESTS_AT_ONCE, Stamp};

impl Archive {
    pub(crate) async fn shards(&self) -> Result<BTreeSet<ShardId>> {
        let folders = self.store.list(SHARDS).await?.folders;
        Ok(folders.iter().filter_map(|name| name.parse().ok().map(ShardId)).collect())
    }

    pub(crate) async fn charters(&self) -> Result<BTreeSet<CharterName>> {
        let files = self.store.list(CHARTERS).await?.files;
        Ok(files.iter().filter_map(|file| CharterName::parse(&file.name)).collect())
    }

    /// Of all runs, oldest first.
    pub(crate) async fn bases(&self, shard: ShardId) -> Result<Vec<BaseName>> {
        let files = self.store.list(&BaseName::indexes(shard)).await?.files;
        let mut bases = Vec::from_iter(files.iter().filter_map(|it| BaseName::parse(&it.name)));
        bases.sort();
        Ok(bases)
    }

    pub(crate) async fn hours(&self, shard: ShardId) -> Result<Vec<Hour>> {
        let folders = self.store.list(&Hour::all(shard)).await?.folders;
        let mut hours = Vec::from_iter(folders.iter().filter_map(|name| Hour::parse(name)));
        hours.sort();
        Ok(hours)
    }

    /// The files of the run with entries after `from`, in order, at least as far as `until`.
    pub(crate) async fn logs(
        &self,
        shard: ShardId,
        from: Stamp,
        until: u64,
    ) -> Result<Vec<(LogName, Listed)>> {
        let (mut hours, last) =
            (self.hours(shard).await?, Hour::of(Stamp { micros: until, ..from }));
        hours.retain(|&hour| hour.run == from.run && hour >= Hour::of(from));
        hours.truncate(hours.partition_point(|&hour| hour <= last) + 1);
        let list = |hour: Hour| async move {
            let files = self.store.list(&hour.folder(shard)).await?.files.into_iter();
            let named = files.filter_map(|it| Some((LogName::parse(hour, &it.name)?, it)));
            anyhow::Ok(Vec::from_iter(named.filter(|(name, _)| name.through > from)))
        };
        let mut logs =
            stream::iter(hours).map(list).buffered(REQUESTS_AT_ONCE).try_concat().await?;
        logs.sort_by_key(|(name, _)| *name);
        Ok(logs)
    }
}

/// Those of the sorted `logs` that lead from `from` towards `until` with no hole, and how far they come.
pub fn chain<T>(
    logs: impl IntoIterator<Item = (LogName, T)>,
    from: Stamp,
    until: Stamp,
) -> (Vec<(LogName, T)>, Stamp) {
    let (mut chain, mut reached) = (Vec::new(), from);
    for (log, details) in logs {
        if reached >= until || log.after > reached {
            break;
        }
        if log.through > reached {
            reached = log.through;
            chain.push((log, details));
        }
    }
    (chain, reached)
}
