//! When an object should move, and where: a pure function of where its requests came from.
//!
//! An object moves in one of two ways.
//!
//! - It **follows** demand that has gathered elsewhere. Requests that back another site open a
//!   *challenge*, which lasts while they outnumber the rest three to two. It wins once their lead
//!   rules out chance and it has outlasted the object's [`Patience`], which grows after each move
//!   that did not pay.
//! - It **settles** amid scattered demand, at the site that is cheapest over a large sample. It
//!   does so once, so scattered demand cannot make it bounce.

mod patience;
mod tally;

use std::time::Duration;

pub use patience::Patience;
use serde::{Deserialize, Serialize};
use tally::{FAR, Tally};

use crate::cluster::ClusterMap;
use crate::ids::SiteId;
use crate::time::Timestamp;

/// Demand is weighed at most this often, so a hot object pays next to nothing for each request.
const SLICE: Duration = Duration::from_millis(100);

/// The lead that wins a challenge from one site if demand has never been mixed, and what a crowd
/// of sites and full doubt add to it.
const MIN_LEAD: f32 = 4.0;
const LEAD_FOR_CROWD: usize = 6;
const LEAD_FOR_DOUBT: f32 = 32.0;

/// Chance reaches any fixed lead in the end, so full doubt adds this much more each time the number
/// of lost challenges grows e-fold. That keeps the odds over all of them together small.
const LEAD_FOR_LOSSES: f32 = 32.0;

/// Doubt counts only far requests, so it says nothing of how mixed demand is within a city. A move
/// there gains little, and is always doubted this much.
const DOUBT_NEXT_DOOR: f32 = 0.4;

/// The share of doubt that survives each request.
const DOUBT_MEMORY: f32 = 0.96;

/// The least that a move must save each request. An object settles only once, so less will do.
const MIN_SAVING: Duration = Duration::from_millis(2);
const MIN_SETTLING_SAVING: Duration = Duration::from_millis(1);

/// The least sample that settles an object, in requests and in time.
const SAMPLE_REQUESTS: u64 = 48;
const SAMPLE_TIME: Duration = Duration::from_secs(1);

/// Demand is scattered, or even has no majority, if this share is far even from the best site.
const SCATTERED: f32 = 0.3;
const NO_MAJORITY: f32 = 0.55;

/// Settling must save this share of the latency, and this share of the distance moved.
const SETTLING_MARGIN: f32 = 0.025;
const SETTLING_DISTANCE_MARGIN: f32 = 0.15;

/// What the policy needs to know of an object besides its demand.
#[derive(Clone, Copy)]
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
    /// Demand has not gathered anywhere else, so a move that follows it should be called off.
    Stay,
    Move(SiteId, Grounds),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grounds {
    /// It follows demand, or else it settles.
    pub follows: bool,
    /// When the requests began that the move rests on.
    pub since: Timestamp,
    /// For each request, on average.
    pub saving: Duration,
    /// Both are handed on, or every move would make the object gullible again.
    pub wait: Duration,
    pub doubt: f32,
}

/// Where one object's writes and owner reads have come from lately.
#[derive(Debug, Default)]
pub struct Demand {
    /// Requests not yet weighed.
    slice: Tally,
    weighed_at: Timestamp,
    /// Every request since the challenge began. Empty without one.
    challenge: Tally,
    /// Every request since the object last considered settling.
    sample: Tally,
    /// The recent share of requests that were far, yet belonged to no lasting challenge.
    doubt: Option<f32>,
    lost_challenges: f32,
    /// When the first convincing challenge began, which ended the good of the last move.
    contested_at: Option<Timestamp>,
}

impl Demand {
    pub fn record(&mut self, from: SiteId, writes: bool, now: Timestamp) {
        self.slice.add(from, writes, now);
    }

    pub fn is_challenged(&self) -> bool {
        !self.challenge.is_empty()
    }

    /// The latest requests, by site.
    pub fn sources(&self) -> impl Iterator<Item = (SiteId, u32)> {
        self.sample.sources().chain(self.slice.sources())
    }

    pub fn advise(&mut self, situation: Situation<'_>, now: Timestamp) -> Advice {
        let too_soon = (self.weighed_at..self.weighed_at + SLICE).contains(&now);
        if too_soon || self.slice.is_empty() {
            return Advice::Wait;
        }
        self.weighed_at = now;
        self.challenge.absorb(&self.slice);
        self.sample.absorb(&self.slice);
        let advice = match self.weigh_challenge(situation, now) {
            Advice::Stay => self.weigh_sample(situation, now).unwrap_or(Advice::Stay),
            challenged => challenged,
        };
        self.slice.clear();
        if situation.patience.may_move(now) { advice } else { Advice::Wait }
    }

    fn weigh_challenge(&mut self, situation: Situation<'_>, now: Timestamp) -> Advice {
        let Situation { map, site, patience, allows } = situation;
        let doubt = self.doubt.unwrap_or(patience.doubt());
        let tally = &self.challenge;
        let leads = |rival| {
            tally.lead(map, site, rival) > 0.0 && tally.saving(map, site, rival) >= MIN_SAVING
        };
        let Some(rival) = tally.cheapest(map, site, &|rival| allows(rival) && leads(rival)) else {
            let kept = DOUBT_MEMORY.powf(tally.requests() as f32);
            self.doubt = Some(doubt * kept + tally.share_far_from(map, site) * (1.0 - kept));
            self.lost_challenges += 1.0;
            self.challenge.clear();
            return Advice::Stay;
        };
        let since = tally.began();
        let crowd = tally.sources().skip(1).take(LEAD_FOR_CROWD).count() as f32;
        let distance = map.rtt(site, rival);
        let caution = if distance <= FAR { doubt.max(DOUBT_NEXT_DOOR) } else { doubt };
        // Squared, since a few strays are no threat and should not slow a real shift.
        let for_losses = LEAD_FOR_LOSSES * caution * caution * self.lost_challenges.ln_1p();
        let convincing = tally.lead(map, site, rival)
            >= MIN_LEAD + crowd + LEAD_FOR_DOUBT * caution + for_losses;
        if convincing && patience.is_contested_from(distance) {
            self.contested_at.get_or_insert(since);
        }
        let wait = patience.wait(self.contested_at, now);
        let wait_to_hop = (distance <= FAR).then(|| patience.wait_to_hop(self.contested_at, now));
        let lasted = now.since(since) >= wait.max(wait_to_hop.unwrap_or_default());
        // Without this, demand that has already swung back would still win on its past.
        let still_wanted = self.slice.lead(map, site, rival) > 0.0;
        if !(convincing && lasted && still_wanted) {
            return Advice::Wait;
        }
        Advice::Move(
            rival,
            Grounds { follows: true, since, saving: tally.saving(map, site, rival), wait, doubt },
        )
    }

    fn weigh_sample(&mut self, situation: Situation<'_>, now: Timestamp) -> Option<Advice> {
        let Situation { map, site, patience, allows } = situation;
        let since = self.sample.began();
        if self.sample.requests() < SAMPLE_REQUESTS || now.since(since) < SAMPLE_TIME {
            return None;
        }
        let sample = std::mem::take(&mut self.sample);
        if !patience.may_settle(now) || sample.share_far_from(map, site) < SCATTERED {
            return None;
        }
        let least = sample.mean_cost(map, site).mul_f32(SETTLING_MARGIN).max(MIN_SETTLING_SAVING);
        // The second term is about two standard errors of the saving.
        let share = SETTLING_DISTANCE_MARGIN + 1.5 / (sample.requests() as f32).sqrt();
        let pays = |rival| {
            sample.saving(map, site, rival) >= map.rtt(site, rival).mul_f32(share).max(least)
        };
        // A short sample of two regions that take turns can favour either, so it moves nothing far.
        let is_sound =
            |rival| map.rtt(site, rival) <= FAR || sample.share_far_from(map, rival) > NO_MAJORITY;
        let best =
            sample.cheapest(map, site, &|rival| allows(rival) && pays(rival) && is_sound(rival))?;
        let grounds = Grounds {
            follows: false,
            since,
            saving: sample.saving(map, site, best),
            wait: patience.wait(self.contested_at, now),
            doubt: sample.share_far_from(map, best),
        };
        (grounds.doubt >= SCATTERED).then_some(Advice::Move(best, grounds))
    }
}
