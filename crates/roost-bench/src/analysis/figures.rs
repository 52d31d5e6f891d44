//! The figures that every workload reports.

use std::collections::BTreeMap;

use roost_check::{Class, Mode};
use serde::Serialize;

use super::misses::{Miss, MissTally, Misses};
use super::near::Reach;
use super::owners::{Owner, OwnerTally};
use super::{GOAL_MS, History, Latencies, Summary};
use crate::job::Sample;
use crate::run::Window;
use crate::world::Geography;

/// The kinds of request that are timed apart. One request may be of several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    NearWrites,
    NearRefusals,
    NearOwnerReads,
    NearWritesBeyondPath,
    /// The least that the network allowed them, given the slow links.
    NearWritesBestPath,
    /// Without the generator's own delay, to tell how much of the figure that is.
    NearWritesFromActualSend,
    FarBeyondPath,
    FirstWritesToPlainIds,
    Writes,
    OwnerReads,
    SnapshotReads,
    SnapshotReadsOverseas,
    All,
}

impl Kind {
    fn of_near(sample: &Sample) -> Self {
        match (sample.counts_as_write(), sample.was_refused()) {
            (true, _) => Self::NearWrites,
            (false, true) => Self::NearRefusals,
            (false, false) => Self::NearOwnerReads,
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Figures {
    pub requests: u64,
    /// Sent, and given no answer.
    pub unanswered: u64,
    /// Given up by the generator.
    pub unsent: u64,
    pub acknowledged_writes: u64,
    /// Of writes and owner reads.
    pub near_share: f64,
    pub writes_under_10_ms_share: f64,
    pub requests_under_10_ms_share: f64,
    /// Of near writes, near refusals and near owner reads.
    pub over_10_ms: BTreeMap<Kind, Misses>,
    pub latency: BTreeMap<Kind, Summary>,
    pub near_writes_by_class: BTreeMap<Class, Summary>,
    /// The owners' sites with the most near writes over 10 ms.
    pub most_misses: Vec<Owner>,
    /// Of near writes, by their owner's site.
    pub across_owners: super::Spread,
    pub worst_second: Second,
    pub seconds: Vec<Second>,
    pub groups: BTreeMap<String, Group>,
    pub owner_changes: OwnerChanges,
    /// How long after its scheduled time a request left.
    pub send_delay: Summary,
}

/// The requests that were due in one second.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Second {
    pub second: usize,
    pub requests: u64,
    /// Answers that arrived in this second, whenever they were due.
    pub answers: u64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub near_writes_p99_ms: f64,
}

/// Objects that a workload reports apart.
#[derive(Debug, Serialize)]
pub struct Group {
    pub objects: u64,
    pub owner_changes: u64,
    pub all: Summary,
    pub near_writes: Summary,
    pub seconds: Vec<Second>,
}

/// Moves and failovers between sites, as clients saw them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct OwnerChanges {
    pub total: u64,
    pub per_object: f64,
    pub most_for_one_object: u64,
}

pub struct Tally {
    window: Window,
    kinds: BTreeMap<Kind, Latencies>,
    classes: BTreeMap<Class, Latencies>,
    misses: MissTally,
    owners: OwnerTally,
    whole: Series,
    groups: BTreeMap<String, Series>,
    send_delay: Latencies,
    most_owner_changes: u64,
    unanswered: u64,
    unsent: u64,
    acknowledged_writes: u64,
    writes_under_goal: u64,
    under_goal: u64,
    near: u64,
    needing_owner: u64,
}

impl Tally {
    pub fn new(window: Window) -> Self {
        Self {
            window,
            kinds: BTreeMap::from([(Kind::NearWrites, Latencies::default())]),
            classes: BTreeMap::new(),
            misses: MissTally::default(),
            owners: OwnerTally::default(),
            whole: Series::new(window),
            groups: BTreeMap::new(),
            send_delay: Latencies::default(),
            most_owner_changes: 0,
            unanswered: 0,
            unsent: 0,
            acknowledged_writes: 0,
            writes_under_goal: 0,
            under_goal: 0,
            near: 0,
            needing_owner: 0,
        }
    }

    pub fn add(&mut self, history: &History<'_>, misses: &[Option<Miss>], group: Option<String>) {
        for ((sample, reach), miss) in history.samples.iter().zip(&history.reaches).zip(misses) {
            if *reach == Reach::Near && self.window.contains(sample.due) {
                self.misses.add(Kind::of_near(sample), *miss);
            }
        }
        requests(history).for_each(|(sample, reach)| self.add_request(history, sample, reach));
        self.most_owner_changes = self.most_owner_changes.max(owner_changes(history));
        self.whole.add(history);
        if let Some(group) = group {
            self.groups.entry(group).or_insert_with(|| Series::new(self.window)).add(history);
        }
    }

    fn add_request(&mut self, history: &History<'_>, sample: &Sample, reach: Reach) {
        let ms = sample.latency_ms();
        let mut time = |kind, ms| self.kinds.entry(kind).or_default().add(ms);
        let writes = sample.counts_as_write();
        time(Kind::All, ms);
        match reach {
            Reach::Near if writes => {
                time(Kind::NearWrites, ms);
                time(Kind::NearWritesBeyondPath, history.beyond_path_ms(sample));
                time(Kind::NearWritesBestPath, history.best_path_ms(sample));
                time(Kind::NearWritesFromActualSend, ms - sample.send_delay_ms());
                self.classes.entry(sample.object.class).or_default().add(ms);
                self.owners.add_near_write(history, sample);
            }
            Reach::Near => time(Kind::of_near(sample), ms),
            Reach::Far => time(Kind::FarBeyondPath, history.beyond_path_ms(sample)),
            Reach::First if writes => time(Kind::FirstWritesToPlainIds, ms),
            Reach::First => {}
            Reach::Local => {
                time(Kind::SnapshotReads, ms);
                if history.map.is_overseas(sample.site, sample.object.home) {
                    time(Kind::SnapshotReadsOverseas, ms);
                }
            }
        }
        if writes {
            time(Kind::Writes, ms);
        } else if sample.needs_owner() && !sample.is_write() {
            time(Kind::OwnerReads, ms);
        }
        self.unanswered += u64::from(ms.is_infinite() && !sample.is_unsent);
        self.unsent += u64::from(sample.is_unsent);
        self.acknowledged_writes += u64::from(writes && ms.is_finite());
        self.writes_under_goal += u64::from(writes && ms < GOAL_MS);
        self.under_goal += u64::from(ms < GOAL_MS);
        self.near += u64::from(reach == Reach::Near);
        self.needing_owner += u64::from(sample.needs_owner());
        self.send_delay.add(sample.send_delay_ms());
    }

    pub fn figures(self, map: &Geography) -> Figures {
        let share = |part: u64, whole: u64| part as f64 / whole.max(1) as f64;
        let writes = self.kinds.get(&Kind::Writes).map_or(0, Latencies::count);
        let Group { objects, owner_changes, all, seconds, .. } = self.whole.finish();
        let by_near_p99 =
            |a: &&Second, b: &&Second| a.near_writes_p99_ms.total_cmp(&b.near_writes_p99_ms);
        Figures {
            requests: all.count,
            unanswered: self.unanswered,
            unsent: self.unsent,
            acknowledged_writes: self.acknowledged_writes,
            near_share: share(self.near, self.needing_owner),
            writes_under_10_ms_share: share(self.writes_under_goal, writes),
            requests_under_10_ms_share: share(self.under_goal, all.count),
            over_10_ms: self.misses.shares(),
            latency: summaries(self.kinds),
            near_writes_by_class: summaries(self.classes),
            across_owners: self.owners.spread(map),
            most_misses: self.owners.worst(map),
            worst_second: seconds.iter().max_by(by_near_p99).copied().unwrap_or_default(),
            seconds,
            groups: self.groups.into_iter().map(|(name, series)| (name, series.finish())).collect(),
            owner_changes: OwnerChanges {
                total: owner_changes,
                per_object: share(owner_changes, objects),
                most_for_one_object: self.most_owner_changes,
            },
            send_delay: self.send_delay.summary(),
        }
    }
}

fn requests<'a>(history: &History<'a>) -> impl Iterator<Item = (&'a Sample, Reach)> {
    history.measured().filter(|(sample, _)| sample.operation.mode != Mode::Watch)
}

fn owner_changes(history: &History<'_>) -> u64 {
    history.handovers.iter().filter(|it| history.window.contains(it.seen)).count() as u64
}

fn summaries<K: Ord>(latencies: BTreeMap<K, Latencies>) -> BTreeMap<K, Summary> {
    latencies.into_iter().map(|(key, latencies)| (key, latencies.summary())).collect()
}

/// Some objects' requests, over the whole run and second by second.
struct Series {
    objects: u64,
    owner_changes: u64,
    whole: Span,
    seconds: Vec<Span>,
}

#[derive(Clone)]
struct Span {
    all: Latencies,
    near_writes: Latencies,
    answers: u64,
}

impl Span {
    fn with_digits(digits: u8) -> Self {
        let empty = Latencies::with_digits(digits);
        Self { all: empty.clone(), near_writes: empty, answers: 0 }
    }
}

impl Series {
    fn new(window: Window) -> Self {
        let seconds = vec![Span::with_digits(2); window.seconds().ceil() as usize];
        Self { objects: 0, owner_changes: 0, whole: Span::with_digits(3), seconds }
    }

    fn add(&mut self, history: &History<'_>) {
        self.objects += 1;
        self.owner_changes += owner_changes(history);
        let second_of = |time| history.window.second_of(time) as usize;
        for (sample, reach) in requests(history) {
            let ms = sample.latency_ms();
            for span in [&mut self.whole, &mut self.seconds[second_of(sample.due)]] {
                span.all.add(ms);
                if reach.is_near_write(sample) {
                    span.near_writes.add(ms);
                }
            }
            if let Some(span) = self.seconds.get_mut(second_of(sample.operation.ended)) {
                span.answers += u64::from(ms.is_finite());
            }
        }
    }

    fn finish(self) -> Group {
        let second = |(second, span): (usize, &Span)| Second {
            second,
            requests: span.all.count(),
            answers: span.answers,
            p99_ms: span.all.quantile_ms(0.99),
            max_ms: span.all.quantile_ms(1.0),
            near_writes_p99_ms: span.near_writes.quantile_ms(0.99),
        };
        Group {
            objects: self.objects,
            owner_changes: self.owner_changes,
            all: self.whole.all.summary(),
            near_writes: self.whole.near_writes.summary(),
            seconds: self.seconds.iter().enumerate().map(second).collect(),
        }
    }
}
