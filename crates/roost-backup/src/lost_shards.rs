//! The shards that a partial cut leaves out, and whether the store itself shows why.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use roost_core::ids::ShardId;

use crate::Stamp;
use crate::moment::Moment;
use crate::reader::{Reader, Unrestorable};

/// Why a shard's state at some time is not in the stores that can be read.
#[derive(Debug)]
pub enum Absence {
    /// It had stopped sending there by then, or had yet to begin in that run.
    Silent,
    /// It had yet to begin, unless retention has deleted what came before its first base, of this time.
    NotBefore(Moment),
    /// It sent there before or after, and some file is missing. A lost store may have that.
    Incomplete(Unrestorable),
}

impl Reader {
    /// For a partial cut at `at`, or for the latest if that is [`Moment::END`]. Shards change stores, so
    /// if the reader `lacks_a_store`, a log may end before the others begin.
    pub async fn without_lost_shards(mut self, at: Moment, lacks_a_store: bool) -> Result<Self> {
        let stamp = match self.stamp(at).await {
            // Whatever reads that time says so.
            Err(error) if error.is::<Unrestorable>() => return Ok(self),
            stamp => stamp?,
        };
        let mut starts = self.first_bases().await?;
        starts.retain(|(start, _)| start.run == stamp.run);
        let last_start = starts.iter().map(|it| it.0).rfind(|it| *it <= stamp).unwrap_or_default();
        let mut lost = BTreeMap::new();
        for shard in self.newest_charter().await?.shards {
            let Err(error) = self.plan(shard, stamp).await else { continue };
            let absence = match error.downcast()? {
                Unrestorable::Ends(_, end) if lacks_a_store && end.0 < last_start.micros => {
                    Absence::Silent
                }
                // It shares a time with the others, so it has a say in which is the latest.
                Unrestorable::Ends(..) => continue,
                Unrestorable::NoBase(_) if self.joined_after(shard, stamp).await? => continue,
                Unrestorable::NoBase(_) if !self.has_log_before(shard, stamp).await? => {
                    let first = starts.iter().find(|it| it.1 == shard);
                    first.map_or(Absence::Silent, |it| Absence::NotBefore(Moment(it.0.micros)))
                }
                why => Absence::Incomplete(why),
            };
            lost.insert(shard, absence);
        }
        self.lost = lost;
        Ok(self)
    }

    async fn has_log_before(&self, shard: ShardId, at: Stamp) -> Result<bool> {
        let logs = self.archive.logs(shard, Stamp { micros: 0, ..at }, at.micros).await?;
        Ok(logs.first().is_some_and(|(log, _)| log.after < at))
    }

    pub fn lost(&self) -> BTreeSet<ShardId> {
        self.lost.keys().copied().collect()
    }

    /// The lost shards that may have been sending at the time, each with what it lacks. No plan of the
    /// backup has kept less than `least_keep`.
    pub async fn unexplained_losses(&self, least_keep: Duration) -> Result<Vec<(ShardId, String)>> {
        let deleted_until = Moment(self.archive.last_cut().await?.micros).minus(least_keep);
        let lack = |(&shard, absence): (_, &Absence)| match absence {
            Absence::Silent => None,
            Absence::NotBefore(first) if *first > deleted_until => None,
            Absence::NotBefore(_) => Some((shard, Unrestorable::NoBase(shard).to_string())),
            Absence::Incomplete(why) => Some((shard, why.to_string())),
        };
        Ok(self.lost.iter().filter_map(lack).collect())
    }
}
