//! One object's samples, with what follows from reading them together.

use roost_check::Micros;

use super::Analysis;
use super::near::Reach;
use crate::faults::SlowLinks;
use crate::job::{Object, Sample};
use crate::run::Window;
use crate::world::{Geography, Site};

pub struct History<'a> {
    pub map: &'a Geography,
    pub window: Window,
    /// Never empty, and in the order in which they were due.
    pub samples: &'a [Sample],
    /// One for each sample.
    pub reaches: Vec<Reach>,
    /// Every change of owner, by a move or a failover, in order.
    pub handovers: Vec<Handover>,
    pub slow_links: &'a SlowLinks,
}

/// A change of the owner's site, as the answers show it.
#[derive(Clone, Copy)]
pub struct Handover {
    pub from: Site,
    pub to: Site,
    /// The first version that the new owner answered with, and when that answer left it.
    version: u64,
    pub seen: Micros,
}

impl<'a> History<'a> {
    pub(super) fn new(analysis: &Analysis<'a>, samples: &'a [Sample], reaches: Vec<Reach>) -> Self {
        let Analysis { map, window, slow_links, .. } = *analysis;
        Self { map, window, samples, reaches, handovers: handovers(map, samples), slow_links }
    }

    pub fn object(&self) -> Object {
        self.samples[0].object
    }

    /// The samples that were due while the run was measured.
    pub fn measured(&self) -> impl Iterator<Item = (&'a Sample, Reach)> {
        let all = self.samples.iter().zip(self.reaches.iter().copied());
        all.filter(|(sample, _)| self.window.contains(sample.due))
    }

    /// The writes that were seen to succeed, by version.
    pub fn acknowledged_writes(&self) -> Vec<&'a Sample> {
        let succeeded = |it: &&Sample| it.counts_as_write() && it.version().is_some();
        let mut writes: Vec<_> = self.samples.iter().filter(succeeded).collect();
        writes.sort_by_key(|write| write.version());
        writes
    }

    /// The time that a request took beyond what the network demands, given the slow links.
    pub fn beyond_path_ms(&self, sample: &Sample) -> f64 {
        sample.latency_ms() - self.best_path_ms(sample)
    }

    pub fn best_path_ms(&self, sample: &Sample) -> f64 {
        let second = self.window.second_of(sample.due);
        let path = |client, owner| self.slow_links.best_path_ms(self.map, second, client, owner);
        match self.crossed_by(sample) {
            Some(Handover { from, to, .. }) => path(sample.site, from) + path(from, to),
            None => path(sample.site, sample.owner.unwrap_or_else(|| self.owner_at(sample.due))),
        }
    }

    /// The handover that a request ran into: the new owner answered it, but it was sent before its
    /// gateway could have heard of that owner.
    pub fn crossed_by(&self, sample: &Sample) -> Option<Handover> {
        let version = sample.version()?;
        let passed = self.handovers.partition_point(|handover| handover.version <= version);
        let handover = *self.handovers[..passed].last()?;
        let news_ms = self
            .map
            .rtt_ms(sample.site, handover.from)
            .max(self.map.rtt_ms(sample.site, handover.to));
        let unaware = sample.due < handover.seen + (news_ms * 1e3) as Micros;
        (unaware && sample.owner == Some(handover.to)).then_some(handover)
    }

    /// The owner's site as last seen before `time`.
    pub fn owner_at(&self, time: Micros) -> Site {
        let passed = self.handovers.partition_point(|handover| handover.seen <= time);
        match (self.handovers[..passed].last(), self.handovers.first()) {
            (Some(last), _) => last.to,
            (None, Some(first)) => first.from,
            (None, None) => self
                .samples
                .iter()
                .find_map(|sample| owner_seen(self.map, sample))
                .map_or(self.object().home, |seen| seen.2),
        }
    }
}

/// An answer's version, when it left the owner, and the owner's site.
fn owner_seen(map: &Geography, sample: &Sample) -> Option<(u64, Micros, Site)> {
    // An object answers with version 0, from its registrar, until it is born.
    let version = sample.version().filter(|version| *version > 0 && sample.needs_owner())?;
    let owner = sample.owner?;
    let way_back = (map.rtt_ms(sample.site, owner) * 1e3 / 2.0) as Micros;
    Some((version, sample.operation.ended.saturating_sub(way_back), owner))
}

fn handovers(map: &Geography, samples: &[Sample]) -> Vec<Handover> {
    let mut owners: Vec<_> = samples.iter().filter_map(|sample| owner_seen(map, sample)).collect();
    owners.sort_unstable_by_key(|&(version, seen, _)| (seen, version));
    // An answer that is older than one before it names the wrong owner for its version: a retried write
    // has its first try's version, and a late answer has the owner that its gateway knows by then.
    let mut newest = 0;
    owners.retain(|&(version, ..)| {
        newest = version.max(newest);
        version == newest
    });
    owners.dedup_by_key(|(_, _, owner)| *owner);
    let handover = |pair: &[(u64, Micros, Site)]| {
        let [(_, _, from), (version, seen, to)] = [pair[0], pair[1]];
        Handover { from, to, version, seen }
    };
    owners.windows(2).map(handover).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_that_are_retried_across_a_failover_show_one_change_of_owner() {
        let write = |nth: usize| {
            let is_retried = nth % 2 == 1;
            let mut sample = Sample::put(2, is_retried.into(), 1.0 + nth as f64 / 1e3);
            sample.operation.ended += if is_retried { 300_000 } else { 0 };
            sample
        };
        let samples = Vec::from_iter((0..21).map(write).chain([Sample::put(2, 1, 1.4)]));
        let changes = handovers(&Geography::two_metros(), &samples);
        assert_eq!(Vec::from_iter(changes.iter().map(|it| (it.from, it.to))), [(0, 1)]);
    }
}
