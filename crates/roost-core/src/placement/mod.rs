//! When an object should move, and where: a pure function of where its requests came from.
//!
//! An object that sits well keeps no counts. Requests that another site would serve sooner open a
//! *challenge*, which lasts while that site's total advantage stays above a margin. The object
//! moves once a challenge has both gathered enough requests to rule out chance, and lasted longer
//! than the object's [`Patience`], which grows after each move that did not pay.

mod patience;
mod tally;

use std::time::Duration;

pub use patience::Patience;
use tally::Tally;

use crate::cluster::ClusterMap;
use crate::ids::SiteId;
use crate::time::Timestamp;

/// Demand is weighed at most this often, so a hot object pays next to nothing for each request.
const SLICE: Duration = Duration::from_millis(100);

/// The requests that it takes to move an object whose demand has never been mixed.
const LEAST_EVIDENCE: f32 = 4.0;

/// The further requests that it takes if all recent challenges came to nothing.
const EVIDENCE_FOR_DOUBT: f32 = 48.0;

/// The share of `doubt` that survives each request.
const DOUBT_MEMORY: f32 = 0.93;

/// What the policy needs to know of an object besides its demand.
pub struct Situation<'a> {
    pub map: &'a ClusterMap,
    pub site: SiteId,
    pub patience: Patience,
    /// Whether the object may go to a site.
    pub allows: &'a dyn Fn(SiteId) -> bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Advice {
    /// Nothing new is known.
    Wait,
    /// No site is clearly better.
    Stay,
    Move(Proposal),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Proposal {
    pub to: SiteId,
    /// When demand began to favour that site.
    pub since: Timestamp,
    /// For each request, on average.
    pub saving: Duration,
}

/// Where one object's writes and owner reads have come from lately.
#[derive(Debug, Default)]
pub struct Demand {
    /// Requests not yet weighed.
    slice: Tally,
    slice_began: Timestamp,
    weighed_at: Timestamp,
    /// Every request since the challenge began. Empty without one.
    challenge: Tally,
    challenge_began: Timestamp,
    /// The recent share of requests that were far, yet belonged to no lasting challenge.
    doubt: f32,
}

impl Demand {
    pub fn record(&mut self, from: SiteId, writes: bool, now: Timestamp) {
        if self.slice.is_empty() {
            self.slice_began = now;
        }
        self.slice.add(from, writes);
    }

    pub fn is_challenged(&self) -> bool {
        !self.challenge.is_empty()
    }

    /// Requests from each site, since the challenge began or else in the current slice.
    pub fn sources(&self) -> impl Iterator<Item = (SiteId, u32)> {
        if self.is_challenged() { self.challenge.sources() } else { self.slice.sources() }
    }

    pub fn advise(&mut self, situation: &Situation<'_>, now: Timestamp) -> Advice {
        let too_soon = (self.weighed_at..self.weighed_at + SLICE).contains(&now);
        if too_soon || self.slice.is_empty() {
            return Advice::Wait;
        }
        self.weighed_at = now;
        if !self.is_challenged() {
            self.challenge_began = self.slice_began;
        }
        self.challenge.absorb(&self.slice);
        let advice = self.weigh(situation, now);
        self.slice.clear();
        advice
    }

    fn weigh(&mut self, situation: &Situation<'_>, now: Timestamp) -> Advice {
        let Situation { map, site, patience, allows } = *situation;
        let Some(best) = self.challenge.best_rival(map, site, allows) else {
            self.end_challenge(map, site);
            return Advice::Stay;
        };
        let since = self.challenge_began;
        let scattered = self.doubt.max(self.challenge.share_far_from(map, best.site));
        let convincing = best.evidence >= LEAST_EVIDENCE + EVIDENCE_FOR_DOUBT * scattered;
        let lasted = now.since(since) >= patience.wait_for_challenge(since);
        // Without this, demand that has already swung back would still win on its past.
        let still_wanted = self.slice.saving_micros(map, site, best.site) > 0.0;
        if convincing && lasted && still_wanted {
            Advice::Move(Proposal { to: best.site, since, saving: best.saving })
        } else {
            Advice::Wait
        }
    }

    fn end_challenge(&mut self, map: &ClusterMap, site: SiteId) {
        let kept = DOUBT_MEMORY.powf(self.challenge.requests() as f32);
        self.doubt = self.doubt * kept + self.challenge.share_far_from(map, site) * (1.0 - kept);
        self.challenge.clear();
    }
}
