//! Rebuilds shards as of a stamp, each from a base and an unbroken chain of log files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use roost_core::ids::ShardId;
use roost_core::storage::{RebuiltShard, ShardView, Space, WriteSet};

use crate::archive::{Archive, BadFile, Charter, on_any_core};
use crate::base::{BaseIndex, BasePart};
use crate::erasures::Erasure;
use crate::listing::chain;
use crate::lost_shards::Absence;
use crate::moment::{Moment, RunMoment};
use crate::names::{BaseName, CHARTERS, CharterName, LogName};
use crate::shipper::LogFile;
use crate::store::FILE_BYTES;
use crate::{REQUESTS_AT_ONCE, Stamp};

/// Each may take some megabytes, and several shards are read at once.
const FILES_AT_ONCE: usize = 16;
/// A shard that serves makes an entry every few seconds, or after each try if the store hangs.
const LONG_SILENCE: Duration = Duration::from_mins(1);

pub struct Reader {
    pub(crate) archive: Archive,
    /// By pseudonym.
    pub(crate) erased: BTreeMap<String, Erasure>,
    /// If set, times are those of this run alone.
    only_run: Option<u32>,
    /// Shards that have no say in which times can be restored, since they or their store are lost.
    pub(crate) lost: BTreeMap<ShardId, Absence>,
    /// The files that have turned out to be missing or damaged. Plans go round them where they can.
    bad: Mutex<BTreeMap<String, BadFile>>,
    /// A shard that had no entry for long around a time that was read, and from when to when.
    silence: Mutex<Option<(ShardId, Moment, Moment)>>,
    /// Two shards of a cut whose channel does not add up.
    pub(crate) disagreement: Mutex<Option<[ShardId; 2]>>,
}

/// Why the store cannot give the state at some time, though it answers.
#[derive(Debug, thiserror::Error)]
pub enum Unrestorable {
    #[error("the store has no base that old")]
    TooEarly,
    #[error("{} has no usable base that old", BaseName::indexes(*.0))]
    NoBase(ShardId),
    #[error("the log of shard {0} ends at {1}")]
    Ends(ShardId, Moment),
    #[error("the log of shard {shard} has a gap from {from} to {to}: there is no file {file}")]
    Gap { shard: ShardId, from: Moment, to: Moment, file: String },
    #[error("{0}")]
    File(String),
}

/// Which of a shard's rows are wanted.
#[derive(Clone)]
pub(crate) enum Spaces {
    These(Arc<[Space]>),
    /// Also those of the objects whose keys start with any of the prefixes.
    TheseAndUnder(Arc<[Space]>, Arc<[Bytes]>),
}

impl Spaces {
    fn has_any_between(&self, first: &[u8], last: &[u8]) -> bool {
        match self {
            Self::These(spaces) => spaces.iter().any(|it| (first..=last).contains(&&*it.0)),
            Self::TheseAndUnder(spaces, prefixes) => {
                let overlaps =
                    |it: &Bytes| first.starts_with(it) || (first..=last).contains(&&**it);
                prefixes.iter().any(overlaps)
                    || Self::These(spaces.clone()).has_any_between(first, last)
            }
        }
    }

    fn has(&self, space: &[u8]) -> bool {
        match self {
            Self::These(spaces) => spaces.iter().any(|it| *it.0 == *space),
            Self::TheseAndUnder(spaces, prefixes) => {
                spaces.iter().any(|it| *it.0 == *space)
                    || prefixes.iter().any(|it| space.starts_with(it))
            }
        }
    }
}

/// The files that give one shard as of a stamp.
pub(crate) struct Plan {
    base: BaseName,
    /// Each with its size.
    logs: Vec<(LogName, u64)>,
}

impl Plan {
    fn charter(&self) -> u64 {
        self.logs.iter().map(|(log, _)| log.charter).fold(self.base.charter, u64::max)
    }
}

impl Reader {
    pub async fn open(archive: Archive) -> Result<Self> {
        let erased = archive.erasures().await?;
        Ok(Self {
            archive,
            erased,
            only_run: None,
            lost: BTreeMap::new(),
            bad: Mutex::default(),
            silence: Mutex::default(),
            disagreement: Mutex::default(),
        })
    }

    /// Once the cluster's time has been set back, a later run has the times of an earlier one again.
    /// This is the way to the earlier.
    #[must_use]
    pub fn in_run(self, only_run: Option<u32>) -> Self {
        Self { only_run, ..self }
    }

    pub fn cluster(&self) -> &str {
        &self.archive.cluster
    }

    /// How an operator names what this reader gives for that time.
    pub fn name_of(&self, at: Moment) -> RunMoment {
        RunMoment { at, run: self.only_run }
    }

    /// What an operator should know of reads that gave the right answer.
    pub fn remarks(&self) -> Vec<String> {
        let silence = self.silence.lock().map(|(shard, from, to)| {
            format!(
                "shard {shard} made no entry from {from} to {to}, so it is as it was at the first. \
                 It may have been stopped, or the cluster's time may have leapt"
            )
        });
        let spared = |bad| format!("{bad}, but others had all that it held");
        self.bad.lock().values().map(spared).chain(silence).collect()
    }

    /// Two shards that were read, and that disagree on what had passed between them.
    pub fn disagreement(&self) -> Option<[ShardId; 2]> {
        *self.disagreement.lock()
    }

    pub(crate) async fn shards(&self) -> Result<BTreeSet<ShardId>> {
        Ok(&self.archive.shards().await? - &self.lost())
    }

    pub(crate) async fn charters(&self) -> Result<BTreeSet<CharterName>> {
        let mut names = self.archive.charters().await?;
        names.retain(|name| !self.bad.lock().contains_key(&name.file()));
        Ok(names)
    }

    pub async fn charter(&self, number: u64) -> Result<Charter> {
        let name = self.charters().await?.into_iter().find(|name| name.number == number);
        let missing = format!("the file {CHARTERS}/{number}-* is missing");
        let file = name.ok_or(Unrestorable::File(missing))?.file();
        self.archive.read(file.clone()).await.map_err(|error| self.note_if_bad(file, error))
    }

    /// One from some seconds before `at`, or from the start of its run. A cut's own may be from after it.
    pub async fn charter_before(&self, at: Moment) -> Result<Charter> {
        let before = Stamp { micros: at.minus(Duration::from_secs(2)).0, ..self.stamp(at).await? };
        let shard = self.first_shard_that_reaches(Stamp { micros: at.0, ..before }).await?;
        let mut bases = self.archive.bases(shard).await?;
        bases.retain(|base| base.stamp.run == before.run);
        let base = bases.iter().rfind(|base| base.stamp <= before).or(bases.first());
        let base = base.ok_or(Unrestorable::TooEarly)?;
        let logs = self.archive.logs(shard, base.stamp, before.micros).await?;
        let earlier = logs.iter().filter(|(log, _)| log.through <= before);
        self.charter(earlier.map(|(log, _)| log.charter).fold(base.charter, u64::max)).await
    }

    async fn first_shard_that_reaches(&self, at: Stamp) -> Result<ShardId> {
        for shard in self.shards().await? {
            match self.plan(shard, at).await {
                Err(error) if error.is::<Unrestorable>() => {}
                plan => return plan.map(|_| shard),
            }
        }
        bail!(Unrestorable::TooEarly)
    }

    pub async fn newest_charter(&self) -> Result<Charter> {
        let newest = self.charters().await?.pop_last();
        self.charter(newest.context("the store has no charter yet")?.number).await
    }

    /// `unit` is the file itself, or the index of the base that it is a part of.
    pub(crate) fn note_if_bad(&self, unit: String, error: anyhow::Error) -> anyhow::Error {
        let Some(bad) = error.downcast_ref::<BadFile>() else { return error };
        self.bad.lock().insert(unit, bad.clone());
        Unrestorable::File(bad.to_string()).into()
    }

    /// One of the shard's log files that this reader has failed to read, and that goes past `at`.
    pub(crate) async fn bad_log_after(&self, shard: ShardId, at: Stamp) -> Result<Option<BadFile>> {
        // A bucket charges for each listing.
        if self.bad.lock().is_empty() {
            return Ok(None);
        }
        let logs = self.archive.logs(shard, at, at.micros).await?;
        let mut next = logs.iter().filter(|(log, _)| log.after <= at && at < log.through);
        Ok(next.find_map(|(log, _)| self.bad.lock().get(&log.file(shard)).cloned()))
    }

    pub(crate) async fn usable_bases(&self, shard: ShardId) -> Result<Vec<BaseName>> {
        let mut bases = self.archive.bases(shard).await?;
        bases.retain(|base| !self.bad.lock().contains_key(&base.index(shard)));
        Ok(bases)
    }

    pub(crate) async fn usable_logs(
        &self,
        shard: ShardId,
        from: Stamp,
        until: u64,
    ) -> Result<Vec<(LogName, u64)>> {
        let logs = self.archive.logs(shard, from, until).await?.into_iter();
        let logs = logs.map(|(name, file)| (name, file.bytes));
        Ok(logs.filter(|(log, _)| !self.bad.lock().contains_key(&log.file(shard))).collect())
    }

    /// Of each shard in each run, in order.
    pub(crate) async fn first_bases(&self) -> Result<Vec<(Stamp, ShardId)>> {
        let list = async |shard| {
            let mut bases = self.archive.bases(shard).await?;
            bases.dedup_by_key(|it| it.stamp.run);
            anyhow::Ok(Vec::from_iter(bases.iter().map(|it| (it.stamp, shard))))
        };
        let lists = stream::iter(self.shards().await?).map(list).buffered(REQUESTS_AT_ONCE);
        let mut all = lists.try_concat().await?;
        all.sort();
        Ok(all)
    }

    /// The last that any base or erasure is of, or zero. A new run must come after it, or be hidden.
    pub async fn last_run(&self) -> Result<u32> {
        let erased = self.erased.values().map(|it| it.through);
        Ok(self.runs().await?.into_iter().chain(erased).max().unwrap_or_default().run)
    }

    /// Each run and when its first base was taken. Any shard may have been stopped throughout one.
    pub(crate) async fn runs(&self) -> Result<Vec<Stamp>> {
        let mut runs = Vec::from_iter(self.first_bases().await?.into_iter().map(|it| it.0));
        runs.dedup_by_key(|stamp| stamp.run);
        runs.retain(|stamp| self.only_run.is_none_or(|run| run == stamp.run));
        Ok(runs)
    }

    pub async fn has_run(&self, run: u32) -> Result<bool> {
        Ok(self.runs().await?.iter().any(|start| start.run == run))
    }

    /// A time belongs to the last run that had begun by then.
    pub(crate) async fn stamp(&self, at: Moment) -> Result<Stamp> {
        let start = self.runs().await?.into_iter().rfind(|start| start.micros <= at.0);
        Ok(Stamp { micros: at.0, ..start.ok_or(Unrestorable::TooEarly)? })
    }

    pub(crate) async fn plan(&self, shard: ShardId, at: Stamp) -> Result<Plan> {
        let bases = self.usable_bases(shard).await?;
        let base = bases.into_iter().rfind(|it| it.stamp <= at && it.stamp.run == at.run);
        let base = base.ok_or(Unrestorable::NoBase(shard))?;
        let listed = self.usable_logs(shard, base.stamp, at.micros).await?;
        let (logs, reached) = chain(listed.iter().copied(), base.stamp, at);
        if reached >= at {
            return Ok(Plan { base, logs });
        }
        let from = Moment(reached.micros);
        let next = listed.iter().map(|(log, _)| log).find(|log| log.after > reached);
        let next = next.ok_or(Unrestorable::Ends(shard, from))?;
        let file = LogName { after: reached, through: next.after, ..*next }.file(shard);
        bail!(Unrestorable::Gap { shard, from, to: Moment(next.after.micros), file })
    }

    /// The charter of the whole cut, with every shard that has a part in it. Any other was empty then.
    pub(crate) async fn plan_all(&self, at: Stamp) -> Result<Charter> {
        self.plan_all_but(&self.lost(), at).await
    }

    /// The shards whose logs end before `at`, and when each does.
    pub async fn ended_before(&self, at: Moment) -> Result<BTreeMap<ShardId, Moment>> {
        let (at, mut ended) = (self.stamp(at).await?, BTreeMap::new());
        let plans = stream::iter(self.shards().await?).map(|shard| self.plan(shard, at));
        let mut plans = plans.buffered(REQUESTS_AT_ONCE);
        while let Some(plan) = plans.next().await {
            if let Err(error) = plan
                && let Unrestorable::Ends(shard, end) = error.downcast()?
            {
                ended.insert(shard, end);
            }
        }
        Ok(ended)
    }

    pub(crate) async fn plan_all_but(
        &self,
        missing: &BTreeSet<ShardId>,
        at: Stamp,
    ) -> Result<Charter> {
        let plan = async |shard| (shard, self.plan(shard, at).await.map(|plan| plan.charter()));
        let mut plans =
            stream::iter(&self.shards().await? - missing).map(plan).buffered(REQUESTS_AT_ONCE);
        let (mut planned, mut unplanned) = (BTreeMap::new(), BTreeMap::new());
        while let Some((shard, plan)) = plans.next().await {
            match plan {
                Ok(charter) => drop(planned.insert(shard, charter)),
                Err(error) => drop(unplanned.insert(shard, error.downcast::<Unrestorable>()?)),
            }
        }
        let Some(&number) = planned.values().max() else {
            bail!(unplanned.into_values().next().unwrap_or(Unrestorable::TooEarly));
        };
        let mut charter = self.charter(number).await?;
        for &shard in
            charter.shards.difference(missing).filter(|shard| !planned.contains_key(shard))
        {
            if !self.joined_after(shard, at).await? {
                bail!(unplanned.remove(&shard).unwrap_or(Unrestorable::NoBase(shard)));
            }
        }
        charter.shards = planned.into_keys().collect();
        Ok(charter)
    }

    pub(crate) async fn joined_after(&self, shard: ShardId, at: Stamp) -> Result<bool> {
        Ok(self.empty_until(shard, &self.archive.bases(shard).await?, at).await?.is_some())
    }

    /// The stamp of the first of its `bases` after `at`, if the shard had yet to join by then. One that is
    /// not yet in use takes a base only if it has never held anything.
    pub(crate) async fn empty_until(
        &self,
        shard: ShardId,
        bases: &[BaseName],
        at: Stamp,
    ) -> Result<Option<Stamp>> {
        let Some(next) = bases.iter().find(|base| base.stamp > at && base.stamp.run == at.run)
        else {
            return Ok(None);
        };
        Ok((!self.charter(next.charter).await?.shards.contains(&shard)).then_some(next.stamp))
    }

    /// With the number of a charter that its leader had by then, or soon after.
    pub(crate) async fn load(
        &self,
        shard: ShardId,
        at: Stamp,
        spaces: &Spaces,
    ) -> Result<(ShardView, u64)> {
        let mut plan = self.plan(shard, at).await?;
        loop {
            match self.replay(shard, at, &plan, spaces).await {
                // An earlier base, or another leader's file, may stand in for one that is bad.
                Err(bad) if bad.is::<Unrestorable>() => {
                    plan = self.plan(shard, at).await.map_err(|_| bad)?;
                }
                view => return Ok((view?, plan.charter())),
            }
        }
    }

    async fn replay(
        &self,
        shard: ShardId,
        at: Stamp,
        Plan { base, logs }: &Plan,
        spaces: &Spaces,
    ) -> Result<ShardView> {
        let rows = self.read_base(shard, *base, spaces).await;
        let mut rows = rows.map_err(|error| self.note_if_bad(base.index(shard), error))?;
        let mut reached = base.stamp.micros;
        let mut files = std::pin::pin!(self.read_logs(shard, logs));
        while let Some((name, entries)) = files.try_next().await? {
            check_history(shard, name, &entries, reached)?;
            let stamps = || entries.iter().map(|&(stamp, _)| Moment(stamp));
            let last = stamps().rfind(|it| it.0 <= at.micros).unwrap_or(Moment(reached));
            if let Some(next) = stamps().find(|it| it.0 >= at.micros)
                && next.since(last) > LONG_SILENCE
            {
                *self.silence.lock() = Some((shard, last, next));
            }
            let is_new = |(stamp, _): &(u64, _)| reached < *stamp && *stamp <= at.micros;
            let entries = entries.into_iter().filter(is_new).map(|(_, writes)| writes).collect();
            rows = apply(rows, entries, spaces.clone()).await?;
            reached = name.through.micros;
        }
        Ok(rows.into_view())
    }

    async fn read_base(&self, shard: ShardId, base: BaseName, of: &Spaces) -> Result<RebuiltShard> {
        let index: BaseIndex = self.archive.examine(base.index(shard), 0).await?;
        let wanted = (0..index.len()).filter(|&it| of.has_any_between(&index[it].0, &index[it].1));
        let read =
            |number| self.archive.examine::<BasePart>(base.part(shard, number), FILE_BYTES as u64);
        let mut parts = stream::iter(wanted).map(read).buffered(FILES_AT_ONCE);
        let mut rows = RebuiltShard::new(shard);
        while let Some(part) = parts.try_next().await? {
            rows = apply(rows, part, of.clone()).await?;
        }
        Ok(rows)
    }

    pub(crate) fn read_logs(
        &self,
        shard: ShardId,
        logs: &[(LogName, u64)],
    ) -> impl futures_util::Stream<Item = Result<(LogName, LogFile)>> {
        let read = move |&(log, bytes): &(LogName, u64)| async move {
            let entries = self.archive.examine(log.file(shard), bytes).await;
            Ok((log, entries.map_err(|error| self.note_if_bad(log.file(shard), error))?))
        };
        stream::iter(logs).map(read).buffered(FILES_AT_ONCE)
    }
}

/// Fails unless the file goes on from the entry with the stamp `reached`.
pub(crate) fn check_history(
    shard: ShardId,
    name: LogName,
    entries: &LogFile,
    reached: u64,
) -> Result<()> {
    ensure!(
        name.after.micros == reached || entries.iter().any(|(stamp, _)| *stamp == reached),
        "the file {} is of another history than the one before it",
        name.file(shard)
    );
    Ok(())
}

async fn apply(mut rows: RebuiltShard, all: Vec<WriteSet>, spaces: Spaces) -> Result<RebuiltShard> {
    on_any_core(move || {
        all.iter().for_each(|writes| rows.apply(writes, |space| spaces.has(space)));
        rows
    })
    .await
}
