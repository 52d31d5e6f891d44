//! The near requests that missed the goal: how many, whether they had to, and why.

use std::collections::BTreeMap;

use serde::Serialize;

use super::cause::{Cause, Causes};
use super::floor::{Floor, Floors, HIGHEST_FAIR_FLOOR_MS};
use super::near::Reach;
use super::{GOAL_MS, History, Kind};

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Miss {
    pub floor: Floor,
    pub cause: Cause,
}

impl Miss {
    /// One for each sample.
    pub fn in_history(history: &History<'_>, floors: &Floors<'_>) -> Vec<Option<Self>> {
        let mut causes = Causes::new(history);
        let judge = |(sample, reach): (&crate::job::Sample, &Reach)| {
            let miss = (*reach == Reach::Near && sample.latency_ms() >= GOAL_MS).then(|| Self {
                floor: floors.of(sample, history.window.second_of(sample.due)),
                cause: causes.of(sample),
            });
            causes.pass(sample);
            miss
        };
        history.samples.iter().zip(&history.reaches).map(judge).collect()
    }
}

/// Shares of the near requests of one kind.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Misses {
    pub missed: f64,
    pub avoidable_in_three_hops: f64,
    pub avoidable_in_four_hops: f64,
    pub by_cause: BTreeMap<Cause, f64>,
}

#[derive(Default)]
pub struct MissTally(BTreeMap<Kind, (u64, Misses)>);

impl MissTally {
    pub fn add(&mut self, kind: Kind, miss: Option<Miss>) {
        let (requests, counts) = self.0.entry(kind).or_default();
        *requests += 1;
        let Some(Miss { floor, cause }) = miss else { return };
        let avoidable = |floor_ms| f64::from(floor_ms <= HIGHEST_FAIR_FLOOR_MS);
        counts.missed += 1.0;
        counts.avoidable_in_three_hops += avoidable(floor.three_hops_ms);
        counts.avoidable_in_four_hops += avoidable(floor.four_hops_ms);
        *counts.by_cause.entry(cause).or_default() += 1.0;
    }

    pub fn shares(self) -> BTreeMap<Kind, Misses> {
        let shares = |(kind, (requests, mut misses)): (Kind, (u64, Misses))| {
            let Misses { missed, avoidable_in_three_hops, avoidable_in_four_hops, by_cause } =
                &mut misses;
            let counts = [missed, avoidable_in_three_hops, avoidable_in_four_hops];
            counts.into_iter().chain(by_cause.values_mut()).for_each(|it| *it /= requests as f64);
            (kind, misses)
        };
        self.0.into_iter().map(shares).collect()
    }
}
