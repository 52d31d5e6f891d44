//! The times at which the whole cluster can be restored, as the names of the files show them.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_core::ids::ShardId;
use serde::Serialize;

use crate::moment::{Moment, RunMoment};
use crate::reader::{Reader, Unrestorable};
use crate::{REQUESTS_AT_ONCE, Stamp};

/// How far to look for a time that can be restored. Each step lists more of the store.
const SEARCHES: [Duration; 3] = [Duration::from_hours(1), Duration::from_hours(48), Duration::MAX];

/// Both ends are in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Window {
    pub from: Moment,
    pub to: Moment,
}

#[derive(Default)]
pub struct Coverage {
    /// In order, with a gap between each and the next.
    pub windows: Vec<Window>,
    /// The last entry of any shard in the last run. An earlier run may have later times.
    pub newest: Moment,
}

/// Times that can be restored only by naming their run, since the cluster's time was then set back.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Repeated {
    pub from: RunMoment,
    pub to: RunMoment,
}

/// What one file adds to a shard's history. A base begins and ends at its stamp.
struct Extent {
    from: Moment,
    to: Moment,
    charter: u64,
}

impl Reader {
    /// It opens no file but charters, so it knows of damage only where this reader has met it.
    pub async fn coverage(&self, within: Window) -> Result<Coverage> {
        let (mut windows, mut newest, mut to) = (Vec::new(), None, within.to);
        for start in self.runs().await?.into_iter().rev() {
            let from = within.from.max(Moment(start.micros));
            if from <= to {
                let mut own = Coverage::default();
                self.cover_run(start.run, Window { from, to }, &mut own).await?;
                windows.extend(own.windows);
                newest.get_or_insert(own.newest);
            }
            to = to.min(Moment(start.micros.saturating_sub(1)));
        }
        windows.sort();
        Ok(Coverage { windows, newest: newest.unwrap_or_default() })
    }

    /// The stamp of the last entry that the store has of any shard.
    pub async fn end(&self) -> Result<Stamp> {
        let run = self.runs().await?.pop().unwrap_or_default();
        let Coverage { newest, .. } =
            self.coverage(Window { from: Moment::END, to: Moment::END }).await?;
        Ok(Stamp { micros: newest.0, ..run })
    }

    /// What [`Self::coverage`] leaves out because a later run has taken its times. Oldest run first.
    pub async fn repeated(&self, within: Window) -> Result<Vec<Repeated>> {
        let (runs, mut repeated) = (self.runs().await?, Vec::new());
        let Some(shard) = self.shards().await?.pop_first() else { return Ok(repeated) };
        for (position, &Stamp { run, micros }) in runs.iter().enumerate() {
            let Some(taken) = runs[position + 1..].iter().map(|it| it.micros).min() else { break };
            let from = within.from.max(Moment(micros.max(taken)));
            // Most runs ended before the next began, and one shard's files show that.
            let before = Stamp { run, micros: from.0.saturating_sub(1) };
            if from > within.to || self.archive.logs(shard, before, from.0).await?.is_empty() {
                continue;
            }
            let (mut found, name) = (Coverage::default(), |at| RunMoment { at, run: Some(run) });
            self.cover_run(run, Window { from, ..within }, &mut found).await?;
            let named = |it: &Window| Repeated { from: name(it.from), to: name(it.to) };
            repeated.extend(found.windows.iter().map(named));
        }
        Ok(repeated)
    }

    async fn cover_run(&self, run: u32, within: Window, coverage: &mut Coverage) -> Result<()> {
        let list = async |shard| anyhow::Ok((shard, self.extents(shard, run, within).await?));
        let lists = stream::iter(self.shards().await?).map(list).buffered(REQUESTS_AT_ONCE);
        let extents: BTreeMap<_, _> = lists.try_collect().await?;
        let joined = self.first_charters().await?;
        let charters = Vec::from_iter(self.charters().await?.iter().map(|name| name.number));

        // For each charter, the last time at which no cut has a file that names it.
        let mut unnamed_until = BTreeMap::new();
        for own in extents.values() {
            // Where files overlap, a cut takes the first.
            let mut reached = Moment(0);
            for &Extent { from, to, charter } in own {
                let last_without = match from == to {
                    true => Moment(to.0.saturating_sub(1)),
                    false if to <= reached => continue,
                    false => std::mem::replace(&mut reached, to).max(from),
                };
                let until = unnamed_until.entry(charter).or_insert(Moment::END);
                *until = last_without.min(*until);
                coverage.newest = coverage.newest.max(to);
            }
        }
        let mut windows = Vec::from_iter((!joined.is_empty()).then_some(within));
        let founding = joined.values().min().copied();
        for (shard, joined) in joined.into_iter().filter(|(it, _)| !self.lost.contains_key(it)) {
            let extents = extents.get(&shard).into_iter().flatten();
            let empty_base = extents.clone().rfind(|it| it.from == it.to && it.charter < joined);
            let mut own = chains(extents.filter(|it| charters.binary_search(&it.charter).is_ok()));
            if Some(joined) != founding {
                let unneeded = unnamed_until.range(joined..).map(|(_, &until)| until).min();
                let to =
                    unneeded.unwrap_or(Moment::END).max(empty_base.map_or(Moment(0), |it| it.to));
                own = merged(own.into_iter().chain([Window { from: Moment(0), to }]).collect());
            }
            windows = intersection(&windows, &own);
        }
        coverage.windows.extend(windows);
        Ok(())
    }

    /// For each shard, the first charter that has it in use.
    async fn first_charters(&self) -> Result<BTreeMap<ShardId, u64>> {
        let mut joined = BTreeMap::new();
        for name in self.charters().await? {
            if name.shards != joined.len() as u64 {
                match self.charter(name.number).await {
                    Err(error) if error.is::<Unrestorable>() => {}
                    charter => charter?.shards.into_iter().for_each(|shard| {
                        joined.entry(shard).or_insert(name.number);
                    }),
                }
            }
        }
        Ok(joined)
    }

    async fn extents(&self, shard: ShardId, run: u32, within: Window) -> Result<Vec<Extent>> {
        let mut bases = self.usable_bases(shard).await?;
        bases.retain(|base| base.stamp.run == run);
        bases.drain(
            ..bases.partition_point(|it| it.stamp.micros <= within.from.0).saturating_sub(1),
        );
        let Some(first) = bases.first() else { return Ok(Vec::new()) };
        let logs = self.usable_logs(shard, first.stamp, within.to.0).await?;
        let extent = |from: Stamp, to: Stamp, charter| Extent {
            from: Moment(from.micros),
            to: Moment(to.micros),
            charter,
        };
        let mut extents =
            Vec::from_iter(bases.iter().map(|it| extent(it.stamp, it.stamp, it.charter)));
        extents.extend(logs.iter().map(|(it, _)| extent(it.after, it.through, it.charter)));
        extents.sort_by_key(|it| (it.from, it.to));
        Ok(extents)
    }

    /// The last time that can be restored, and the last entry of any shard. It fails if a gap, and not
    /// the end of some shard's log, is what keeps it from being later.
    ///
    /// The store grows while it is listed. So the last entry is sought first, and the two lie apart
    /// only as far as some shard really was behind another, however long a listing takes.
    pub async fn latest(&self, now: Moment) -> Result<(Moment, Moment)> {
        let end = Moment(self.end().await?.micros);
        for span in SEARCHES {
            let found = self.coverage(Window { from: now.minus(span), to: Moment::END }).await?;
            let Some(&Window { to, .. }) = found.windows.last() else { continue };
            let next = Moment(to.0.saturating_add(1));
            return match self.plan_all(self.stamp(next).await?).await {
                Err(error) if !matches!(error.downcast_ref(), Some(Unrestorable::Ends(..))) => {
                    Err(self.explain(next, error).await)
                }
                // A run that has begun meanwhile may have earlier times.
                _ => Ok((to, end.min(found.newest).max(to))),
            };
        }
        let newest =
            self.runs().await?.pop().ok_or_else(|| anyhow!("the store has no base yet"))?;
        for shard in &self.newest_charter().await?.shards - &self.lost() {
            if self.usable_bases(shard).await?.iter().all(|it| it.stamp.run != newest.run) {
                bail!("no time can be restored: {}", Unrestorable::NoBase(shard));
            }
        }
        self.plan_all(Stamp { micros: u64::MAX, ..newest }).await.map_err(no_time)?;
        Err(no_time(anyhow!("the shards' files share no time")))
    }

    /// Adds the nearest times that can be restored, if the error is that `at` cannot.
    pub async fn explain(&self, at: Moment, error: anyhow::Error) -> anyhow::Error {
        if !error.is::<Unrestorable>() {
            return error;
        }
        let name = |time: Option<Moment>| time.map(|it| self.name_of(it));
        let nearest = match self.nearest(at).await.map(|both| both.map(name)) {
            Ok([Some(before), Some(after)]) => {
                format!("The nearest times that can be restored are {before} and {after}")
            }
            Ok([Some(time), None] | [None, Some(time)]) => {
                format!("The nearest time that can be restored is {time}")
            }
            Ok([None, None]) => "No other time can be restored either".to_owned(),
            Err(error) => format!("The search for other times failed: {error:#}"),
        };
        anyhow!("the backup lacks the state at {}: {error:#}. {nearest}", self.name_of(at))
    }

    async fn nearest(&self, at: Moment) -> Result<[Option<Moment>; 2]> {
        let mut nearest = [None; 2];
        for span in SEARCHES {
            let within = Window { from: at.minus(span), to: at.plus(span) };
            let Coverage { windows, newest } = self.coverage(within).await?;
            let before = windows.iter().map(|it| it.to).rfind(|&to| to < at);
            let after = windows.iter().map(|it| it.from).find(|&from| from > at);
            nearest = [before, after];
            if after.is_some() || before.is_some() && newest < within.to {
                break;
            }
        }
        Ok(nearest)
    }
}

fn no_time(why: anyhow::Error) -> anyhow::Error {
    anyhow!("no time can be restored: {why:#}")
}

/// Each begins at a base, and goes as far as the log has no hole. The extents are in order.
fn chains<'a>(extents: impl Iterator<Item = &'a Extent>) -> Vec<Window> {
    let (bases, logs): (Vec<_>, _) = extents
        .map(|&Extent { from, to, .. }| Window { from, to })
        .partition(|it| it.from == it.to);
    let mut unbroken = Vec::<Window>::new();
    for log in logs {
        match unbroken.last_mut().filter(|last| log.from <= last.to) {
            Some(last) => last.to = last.to.max(log.to),
            None => unbroken.push(log),
        }
    }
    let with_its_log = |base: Window| {
        let log = unbroken.iter().find(|log| log.from <= base.from && base.from <= log.to);
        Window { to: log.map_or(base.to, |log| log.to), ..base }
    };
    merged(bases.into_iter().map(with_its_log).collect())
}

fn merged(mut windows: Vec<Window>) -> Vec<Window> {
    windows.sort();
    windows.dedup_by(|later, earlier| {
        let touches = later.from.0 <= earlier.to.0.saturating_add(1);
        earlier.to = if touches { earlier.to.max(later.to) } else { earlier.to };
        touches
    });
    windows
}

fn intersection(ours: &[Window], theirs: &[Window]) -> Vec<Window> {
    let common = |a: &Window, b: &Window| Window { from: a.from.max(b.from), to: a.to.min(b.to) };
    let all = ours.iter().flat_map(|a| theirs.iter().map(move |b| common(a, b)));
    all.filter(|it| it.from <= it.to).collect()
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::future::poll_fn;
    use std::pin::pin;

    use super::*;
    use crate::names::{BaseName, LogName};
    use crate::{Access, Address, Archive, Charter, Key, Store};

    #[tokio::test]
    async fn shards_that_keep_pace_do_not_seem_apart_for_being_listed_in_turn() {
        let disk = tempfile::tempdir().unwrap();
        let store = Store::open(&Address::Folder(disk.path().into()), &Access::default()).unwrap();
        let archive = Archive::claim(store, Key::generate().unwrap(), "ours").await.unwrap();
        let shards = (0..=REQUESTS_AT_ONCE as u32).map(ShardId).collect();
        let charter = Charter { number: 1, shards, json: "{}".into() };
        archive.keep_charter(&charter).await.unwrap();
        let add_to_each = |name: &dyn Fn(ShardId) -> String| {
            for file in charter.shards.iter().map(|&shard| disk.path().join(name(shard))) {
                fs::create_dir_all(file.parent().unwrap()).unwrap();
                fs::write(file, "").unwrap();
            }
        };
        let start = Stamp { run: 1, micros: 1 };
        add_to_each(&|shard| BaseName { stamp: start, charter: 1, nonce: 0 }.index(shard));

        let reader = Reader::open(archive).await.unwrap();
        let (mut search, mut through) = (pin!(reader.latest(Moment(0))), start);
        // Whenever the search waits, each log grows by a microsecond.
        let beside_shipments = poll_fn(|context| {
            through.micros += 1;
            add_to_each(&|shard| LogName { after: start, through, charter: 1 }.file(shard));
            search.as_mut().poll(context)
        });
        let (latest, newest) = beside_shipments.await.unwrap();
        assert!(latest.0 > start.micros);
        assert_eq!(latest, newest);
    }
}
