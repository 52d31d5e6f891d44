//! Why a near request was slow, as far as its object's history and the network can tell.

use foldhash::HashMap;
use roost_check::Micros;
use roost_core::cluster::MEMBERS;
use serde::Serialize;

use super::floor::{HIGHEST_FAIR_FLOOR_MS, second_least};
use super::{GOAL_MS, History};
use crate::job::Sample;
use crate::world::Site;

/// A link that turns slow this soon before a request, or after it, catches it unawares.
const ONSET_SECONDS: f64 = 0.03;
/// A request that is quicker than this, from a site with a slow link nearby, is blamed on that link
/// before anything that could have sent it much further.
const LONGEST_DETOUR_MS: f64 = 40.0;
/// A move is blamed for requests that are answered this soon after it.
const SETTLING: Micros = 20_000;

/// Each is named only if none before it fits, but for [`LONGEST_DETOUR_MS`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Unanswered,
    /// It would have been in time if it had been sent when it was due.
    GeneratorLate,
    /// The object had not been written, or was by this request.
    Unborn,
    /// The object changed its owner meanwhile.
    Move,
    /// No path to its owner, with that owner's commit, is quick enough even on a calm network.
    OwnerFar,
    /// Its site had last been answered by another owner.
    StaleHint,
    /// Its site had never been answered about the object.
    ColdLookup,
    /// A link to the owner, or from it to a near site, was turning slow.
    SlowLinkOnset,
    SlowLink,
    /// The direct links are always too slow, but a third site is not.
    PoorLink,
    /// Jitter, a lost message, or a wait for a core or a disk.
    Other,
}

/// Takes one object's samples, in the order in which they were due.
pub struct Causes<'a> {
    history: &'a History<'a>,
    /// When the first write that changed the object was answered.
    born: Micros,
    /// For each site, when its first answer came, and the owner of the last.
    answered: HashMap<Site, (Micros, Option<Site>)>,
}

impl<'a> Causes<'a> {
    pub fn new(history: &'a History<'a>) -> Self {
        let versions = || history.samples.iter().filter(|it| it.version() > Some(0));
        let writes = versions().filter(|it| it.counts_as_write());
        let born = writes.map(|it| it.operation.ended).min().unwrap_or(Micros::MAX);
        Self { history, born, answered: HashMap::default() }
    }

    /// Must see every sample, each after it has been asked about.
    pub fn pass(&mut self, sample: &Sample) {
        if sample.needs_owner() && sample.version().is_some() {
            let ended = sample.operation.ended;
            self.answered.entry(sample.site).or_insert((ended, None)).1 = sample.owner;
        }
    }

    pub fn of(&self, sample: &Sample) -> Cause {
        let History { map, window, slow_links, handovers, .. } = self.history;
        let (client, second) = (sample.site, window.second_of(sample.due));
        let owner = sample.owner.unwrap_or_else(|| self.history.owner_at(sample.due));
        let followers = || map.neighbours(owner).iter().take(MEMBERS - 1).copied();
        let path = |rtt: &dyn Fn(Site) -> f64| {
            let commit = second_least(map.neighbours(owner).iter().take(16).map(|&it| rtt(it)));
            rtt(client) + if sample.is_write() { commit } else { 0.0 }
        };
        let is_slow = |second| {
            let mut ends = followers().filter(|_| sample.is_write()).chain([client]);
            ends.any(|end| slow_links.is_slow(second, end, owner))
        };
        // Its shard may have been led from further off, or have changed its leader, for that reason.
        let is_detoured = |second| {
            let mut nearest = map.neighbours(client).iter().take(MEMBERS - 1).chain([&owner]);
            sample.latency_ms() < LONGEST_DETOUR_MS
                && nearest.any(|&other| slow_links.is_slow(second, client, other))
        };
        let meanwhile = sample.due.saturating_sub(SETTLING)..=sample.operation.ended;
        let known = self.answered.get(&client).filter(|(since, _)| *since <= sample.due);
        match () {
            () if sample.is_unsent => Cause::GeneratorLate,
            () if sample.version().is_none() => Cause::Unanswered,
            () if sample.latency_ms() - sample.send_delay_ms() < GOAL_MS => Cause::GeneratorLate,
            () if is_detoured(second + ONSET_SECONDS) && !is_detoured(second - ONSET_SECONDS) => {
                Cause::SlowLinkOnset
            }
            () if is_detoured(second) => Cause::SlowLink,
            () if sample.due < self.born => Cause::Unborn,
            () if handovers.iter().any(|it| meanwhile.contains(&it.seen)) => Cause::Move,
            () if path(&|end| map.relayed_ms(end, owner)) > HIGHEST_FAIR_FLOOR_MS => {
                Cause::OwnerFar
            }
            () if known.is_some_and(|(_, last)| *last != sample.owner) => Cause::StaleHint,
            () if known.is_none() => Cause::ColdLookup,
            () if !is_slow(second - ONSET_SECONDS) && is_slow(second + ONSET_SECONDS) => {
                Cause::SlowLinkOnset
            }
            () if is_slow(second) => Cause::SlowLink,
            () if path(&|end| map.rtt_ms(end, owner)) > HIGHEST_FAIR_FLOOR_MS => Cause::PoorLink,
            () => Cause::Other,
        }
    }
}
