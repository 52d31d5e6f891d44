//! The versions that one object has had, wherever it has lived.
//!
//! It reads the logs of the object's registrar and owner as they were at the start, and of every shard
//! that those show it leaving for.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::TryStreamExt;
use roost_core::cluster::ClusterMap;
use roost_core::ids::{ObjectKey, ShardId, Version};
use roost_core::owner::backup::{Sighting, spaces_about};

use crate::Stamp;
use crate::listing::chain;
use crate::moment::Moment;
use crate::object::Search;
use crate::reader::Reader;
use crate::windows::Window;

#[derive(Default)]
pub struct History {
    /// The times that it covers. Nothing is known of those between them.
    pub windows: Vec<Window>,
    /// The latest ones, oldest first. Each window begins with the one that it found.
    pub versions: Vec<PastVersion>,
    /// Some were left out, for the limit.
    pub has_earlier: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct PastVersion {
    pub version: Version,
    /// The first time at which a restore gives it.
    pub at: Moment,
    pub shard: ShardId,
    pub has_data: bool,
    /// False if it is only the state in which a window found the object.
    pub is_new: bool,
}

impl Reader {
    /// `map` is the newest.
    pub async fn history(
        &self,
        object: &ObjectKey,
        within: Window,
        map: &ClusterMap,
        limit: usize,
    ) -> Result<History> {
        let (mut history, erased) =
            (History::default(), self.erasure(object).unwrap_or_default().through);
        for mut window in self.coverage(within).await?.windows {
            let Stamp { run, .. } = self.stamp(window.from).await?;
            if run == erased.run {
                window.from = window.from.max(Moment(erased.micros.saturating_add(1)));
            }
            if run < erased.run || window.from > window.to {
                continue;
            }
            // A version may come again in another window, if the cluster has lost writes between them.
            let mut versions = BTreeMap::<_, PastVersion>::new();
            let note = |past: PastVersion| {
                let known = versions.entry((past.version, past.has_data)).or_insert(past);
                *known = if past.at < known.at { past } else { *known };
                history.has_earlier |= versions.len() > limit && versions.pop_first().is_some();
            };
            self.follow(object, window, map, note).await?;
            history.versions.extend(versions.into_values());
            history.windows.push(window);
        }
        history.versions.sort_by_key(|past| past.at);
        let excess = history.versions.len().saturating_sub(limit);
        history.has_earlier |= history.versions.drain(..excess).count() > 0;
        Ok(history)
    }

    async fn follow(
        &self,
        object: &ObjectKey,
        Window { from, to }: Window,
        map: &ClusterMap,
        mut note: impl FnMut(PastVersion),
    ) -> Result<()> {
        let (start, spaces) = (self.stamp(from).await?, spaces_about(object));
        let mut search = Search::new(self, object, start, map);
        if let Some((shard, mut export)) = search.run().await? {
            let query = export.query(shard).expect("it has yet to be read");
            let pages = export.on_answer(shard, query.answer(&search.views[&shard]));
            // One that was partly imported had no state yet.
            if let Some(first) = pages.iter().flatten().next() {
                let (version, has_data) = (first.page.version, first.page.schema.is_some());
                note(PastVersion { version, at: from, shard, has_data, is_new: false });
            }
        }
        let mut known: BTreeSet<_> = search.views.into_keys().collect();
        let mut unread = Vec::from_iter(known.clone());
        while let Some(shard) = unread.pop() {
            let listed = self.usable_logs(shard, start, to.0).await?;
            // The window has no gap, so a log that begins within it is of a shard that joined then.
            let first = listed.first().map_or(start, |(log, _)| log.after.max(start));
            let (logs, _) = chain(listed, first, Stamp { micros: to.0, ..start });
            let (mut leads, mut slot_moved) = (BTreeSet::new(), false);
            let mut files = std::pin::pin!(self.read_logs(shard, &logs));
            while let Some((_, entries)) = files.try_next().await? {
                for (at, entry) in entries.iter().filter(|(at, _)| from.0 < *at && *at <= to.0) {
                    let seen = Sighting::of(object, &spaces, shard, entry);
                    if let Some((version, has_data)) = seen.state {
                        note(PastVersion {
                            version,
                            at: Moment(*at),
                            shard,
                            has_data,
                            is_new: true,
                        });
                    }
                    leads.extend(seen.left_for);
                    slot_moved |= seen.slot_moved;
                }
            }
            if slot_moved {
                leads.extend(self.shards().await?);
            }
            unread.extend(leads.into_iter().filter(|&shard| known.insert(shard)));
        }
        Ok(())
    }
}
