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
    /// The latest ones.
    pub versions: BTreeMap<Version, PastVersion>,
    /// Some were left out, for the limit.
    pub has_earlier: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct PastVersion {
    /// The first time at which a restore gives it.
    pub at: Moment,
    pub shard: ShardId,
    pub has_data: bool,
    /// `None` if it was not written then, but was the object's state as a window began.
    pub rows_changed: Option<usize>,
}

impl History {
    fn note(&mut self, version: Version, past: PastVersion, limit: usize) {
        let known = self.versions.entry(version).or_insert(past);
        if past.at < known.at {
            *known = past;
        }
        if self.versions.len() > limit {
            self.versions.pop_first();
            self.has_earlier = true;
        }
    }
}

impl Reader {
    /// `map` is the newest.
    pub async fn history(
        &self,
        object: &ObjectKey,
        mut within: Window,
        map: &ClusterMap,
        limit: usize,
    ) -> Result<History> {
        if let Some(erased) = self.erased_through(object) {
            within.from = within.from.max(Moment(erased.0.saturating_add(1)));
        }
        let windows = self.coverage(within).await?.windows;
        let mut history = History { windows: windows.clone(), ..History::default() };
        for window in windows {
            let note = |version, past| history.note(version, past, limit);
            self.follow(object, window, map, note).await?;
        }
        Ok(history)
    }

    async fn follow(
        &self,
        object: &ObjectKey,
        Window { from, to }: Window,
        map: &ClusterMap,
        mut note: impl FnMut(Version, PastVersion),
    ) -> Result<()> {
        let (start, spaces) = (self.stamp(from).await?, spaces_about(object));
        let mut search = Search::new(self, object, start, map);
        if let Some((shard, mut export)) = search.run().await? {
            let query = export.query(shard).expect("it has yet to be read");
            let pages = export.on_answer(shard, query.answer(&search.views[&shard]));
            // One that was partly imported had no state yet.
            if let Some(first) = pages.iter().flatten().next() {
                let has_data = first.page.schema.is_some();
                note(
                    first.page.version,
                    PastVersion { at: from, shard, has_data, rows_changed: None },
                );
            }
        }
        let mut known: BTreeSet<_> = search.views.into_keys().collect();
        let mut unread = Vec::from_iter(known.clone());
        while let Some(shard) = unread.pop() {
            let listed = self.usable_logs(shard, start, to.0).await?;
            // The window has no gap, so a log that begins within it is of a shard that joined then.
            let first = listed.first().map_or(start, |log| log.after.max(start));
            let (logs, _) = chain(listed, first, Stamp { micros: to.0, ..start });
            let (mut leads, mut slot_moved) = (BTreeSet::new(), false);
            let mut files = std::pin::pin!(self.read_logs(shard, &logs));
            while let Some((_, entries)) = files.try_next().await? {
                for (at, entry) in entries.iter().filter(|(at, _)| from.0 < *at && *at <= to.0) {
                    let seen = Sighting::of(object, &spaces, shard, entry);
                    if let Some((version, has_data)) = seen.state {
                        let rows_changed = Some(seen.rows_changed);
                        note(
                            version,
                            PastVersion { at: Moment(*at), shard, has_data, rows_changed },
                        );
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
