//! Every change to tenants' data after a cut, in the order of the stamps.
//!
//! The feed steps from one cut to a later one that every shard has reached in the store. So an object's
//! changes keep their order across moves, whichever shard's files come first. Wherever it gives a cursor,
//! a reader has a state that the cluster could have been in. It never passes over an entry: it waits for
//! a shard that is behind, and is [broken](BrokenFeed) by a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::ids::{ObjectKey, ShardId};
use roost_core::owner::backup::{Filter, InTransit, ObjectChange, Unplaced};
use serde::{Deserialize, Serialize};

use crate::archive::Charter;
use crate::moment::Moment;
use crate::reader::{Reader, Unrestorable};
use crate::tail::{BrokenFeed, Tail};
use crate::{REQUESTS_AT_ONCE, Stamp};

/// A shard's files are listed only once the feed is this near their end, since a bucket charges for that.
const LOOK_AHEAD: Duration = Duration::from_secs(1);
/// A step reads the file of each shard that it begins in, and this much more, as stored.
const STEP_BYTES: u64 = 8 << 20;
/// What each file counts for besides, since a small one may unpack to megabytes.
const FILE_COST_BYTES: u64 = 64 << 10;

/// All that a feed needs to go on from a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    cluster: String,
    pub at: Stamp,
    /// The number of a charter with every shard that had data by then.
    charter: u64,
    /// The stamps of shards' last entries, by which a store with another history shows.
    last_entries: BTreeMap<ShardId, u64>,
    in_transit: InTransit,
    #[serde(default)]
    pub(crate) unplaced: Unplaced,
}

impl Cursor {
    pub(crate) fn new(cluster: &str, at: Stamp, charter: u64, in_transit: InTransit) -> Self {
        let (last_entries, unplaced) = Default::default();
        Self { cluster: cluster.into(), at, charter, last_entries, in_transit, unplaced }
    }

    pub fn time(&self) -> Moment {
        Moment(self.at.micros)
    }

    pub fn check_cluster(&self, reader: &Reader) -> Result<()> {
        let why = "the cursor is of another cluster, as it is after a whole restore";
        ensure!(self.cluster == reader.cluster(), BrokenFeed(why.into()));
        Ok(())
    }
}

pub enum Step {
    /// The feed has gone on past these, which may be none. Each has the time of its entry.
    Changes(Vec<(Moment, ObjectChange)>),
    /// The store has no more of this shard's log yet.
    Awaits(ShardId),
}

pub struct Feed {
    reader: Reader,
    filter: Filter,
    cursor: Cursor,
    charter: Charter,
    tails: BTreeMap<ShardId, Tail>,
    being_replaced: BTreeSet<ObjectKey>,
}

impl Feed {
    /// `filter` is that of the cut which the cursor began at.
    pub async fn resume(reader: Reader, filter: Filter, cursor: Cursor) -> Result<Self> {
        cursor.check_cluster(&reader)?;
        let charter = match reader.charter(cursor.charter).await {
            // Another store, which the backup has since changed to, has only later ones.
            Err(error) if error.is::<Unrestorable>() => Err(BrokenFeed(format!(
                "the store lacks the backup as it was at {}: {error}",
                cursor.time()
            )))?,
            charter => charter?,
        };
        let (tails, being_replaced) = Default::default();
        Ok(Self { reader, filter, cursor, charter, tails, being_replaced })
    }

    /// `None` while some object has had only a part of its new rows.
    pub fn cursor(&self) -> Option<&Cursor> {
        self.being_replaced.is_empty().then_some(&self.cursor)
    }

    /// It has given every change up to here.
    pub fn time(&self) -> Moment {
        self.cursor.time()
    }

    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// It describes the data of every change so far.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// After an error, resume anew from an earlier cursor.
    pub async fn step(&mut self) -> Result<Step> {
        loop {
            let (at, until) = (self.cursor.at, self.plan().await?);
            if let Some(behind) = self.tails.values().find(|tail| tail.reach <= at) {
                return Ok(Step::Awaits(behind.shard));
            }
            let (reader, filter) = (&self.reader, &self.filter);
            let reads = self.tails.values_mut().map(|tail| tail.read(reader, until, filter));
            match stream::iter(reads).buffer_unordered(REQUESTS_AT_ONCE).try_collect().await {
                Ok(()) => return self.advance(until).await.map(Step::Changes),
                // Another leader's file may stand in for a bad one, which no later listing has.
                Err(error) if error.is::<Unrestorable>() => self.tails.clear(),
                Err(error) => return Err(error),
            }
        }
    }

    /// Finds where the next step ends, and every shard that has a part in it.
    async fn plan(&mut self) -> Result<Stamp> {
        let (at, near) = (self.cursor.at, self.cursor.time().plus(LOOK_AHEAD));
        loop {
            for &shard in &self.charter.shards {
                let last = self.cursor.last_entries.get(&shard).copied();
                self.tails.entry(shard).or_insert_with(|| Tail::new(shard, at, last));
            }
            let ending = self.tails.values_mut().filter(|tail| tail.reach.micros < near.0);
            let listings = stream::iter(ending.map(|tail| tail.extend(&self.reader, at)));
            listings.buffer_unordered(REQUESTS_AT_ONCE).try_collect::<()>().await?;
            let until = self.end_of_step();
            // A shard gets its first data from another, whose file then names a charter that has both.
            let files = self.tails.values().flat_map(|tail| tail.needed(until));
            match files.map(|(log, _)| log.charter).max().filter(|&it| it > self.charter.number) {
                Some(number) => self.charter = self.reader.charter(number).await?,
                None => return Ok(until),
            }
        }
    }

    fn end_of_step(&self) -> Stamp {
        let at = self.cursor.at;
        let reach = self.tails.values().map(|tail| tail.reach).min().unwrap_or(at);
        let files = self.tails.values().flat_map(|tail| tail.needed(reach));
        let mut later = Vec::from_iter(files.filter(|(log, _)| log.after > at));
        later.sort_unstable();
        let mut bytes = 0;
        let first_left_out = later.into_iter().find(|(_, size)| {
            bytes += size + FILE_COST_BYTES;
            bytes > STEP_BYTES
        });
        first_left_out.map_or(reach, |(log, _)| log.after)
    }

    async fn advance(&mut self, until: Stamp) -> Result<Vec<(Moment, ObjectChange)>> {
        let mut entries = Vec::from_iter(self.tails.values_mut().flat_map(|tail| tail.take(until)));
        entries.retain(|(_, traces)| !traces.is_empty());
        entries.sort_by_key(|&(stamp, _)| stamp);
        if !entries.is_empty() {
            self.reader.erased = self.reader.archive.erasures().await?;
        }
        let mut changes = Vec::new();
        for (micros, traces) in entries {
            for mut trace in traces {
                self.cursor.unplaced.leave_out(&mut trace);
                match trace.is_being_replaced() {
                    true => self.being_replaced.insert(trace.object().clone()),
                    false => self.being_replaced.remove(trace.object()),
                };
                let (at, change) = (Moment(micros), self.cursor.in_transit.follow(trace));
                let change = change.map_err(|why| BrokenFeed(format!("at {at}, {why}")))?;
                let stamp = Stamp { micros, ..until };
                changes.extend(change.and_then(|it| self.unerased(stamp, it)).map(|it| (at, it)));
            }
        }
        let last = self.tails.values().filter_map(|tail| Some((tail.shard, tail.last_taken?)));
        self.cursor.last_entries = last.collect();
        (self.cursor.at, self.cursor.charter) = (until, self.charter.number);
        Ok(changes)
    }

    /// Of an erased object's past only the deletes are left, so that a reader drops what it has.
    fn unerased(&self, stamp: Stamp, change: ObjectChange) -> Option<ObjectChange> {
        match self.reader.erasure(&change.object).is_some_and(|it| it.hides(stamp)) {
            true => change.is_cleared.then(|| ObjectChange { rows: Vec::new(), ..change }),
            false => Some(change),
        }
    }
}
