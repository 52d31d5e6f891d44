//! When an object should move, and where: a pure function of where its requests came from.
//!
//! An object belongs in the site where its demand costs least. It gets there in two ways.
//!
//! - It **follows** demand that has changed. Requests from a place that it serves badly open a
//!   *challenge*, which wins once its lead rules out chance and it has outlasted the object's
//!   wait. A surge waits only until all sites could have been heard. The object then forgets its earlier demand.
//! - It **settles** in the cheapest site for all the demand that it remembers, once the saving is
//!   beyond doubt. Amid scattered demand it does so seldom, and so cannot bounce.
//!
//! A node's `load` is part of the cost, so objects keep off a neighbour that is filling, and leave
//! their own node when it is. Their `heat` keeps the hottest on threads of their own.

mod challenge;
mod cost;
mod effort;
mod heat;
mod hot_spots;
mod hysteresis;
mod load;
mod settling;
mod tally;

use std::time::Duration;

use roost_types::cluster::ClusterMap;
use roost_types::ids::SiteId;
use roost_types::time::Timestamp;
use serde::{Deserialize, Serialize};

use challenge::Challenge;
pub use cost::write_time;
pub use effort::{Effort, Efforts, Load, Stalls};
use heat::HeatMeter;
pub use hot_spots::{HOT, HeatStatus, HotSpot, HotSpots, Worker};
pub use hysteresis::Hysteresis;
use hysteresis::Wait;
pub use load::{BUSY_MS, LoadReport, Loads};
pub use tally::Tally;

/// Sites are compared whenever a tally has grown by this share, so a hot object pays next to
/// nothing for each request.
const GROWTH: f32 = 0.125;

/// Requests fade by half in this many waits, which is long beside any visit that is sat out.
const HALF_LIFE: f32 = 8.0;

/// A tally does not fade below this many requests, and an object with scattered demand needs as
/// many before it settles.
const SAMPLE: f32 = 48.0;

/// Demand is scattered if this share of it is far even from the best site.
const SCATTERED: f32 = 0.35;

/// No move is worth making for less than this for each request.
const MIN_SAVING_MS: f32 = 0.25;

/// What the policy needs to know of an object, besides its demand.
#[derive(Clone, Copy)]
pub struct Situation<'a> {
    pub map: &'a ClusterMap,
    pub site: SiteId,
    pub hysteresis: Hysteresis,
    /// Whether the object may go to a site.
    pub allows: &'a dyn Fn(SiteId) -> bool,
    /// What load would add to each request in another site, in milliseconds. See [`Loads`].
    pub surcharge: &'a dyn Fn(SiteId) -> f32,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Advice {
    /// Nothing new is known.
    Wait,
    /// Demand has not stayed where it gathered, so a move that follows it should be called off.
    Stay,
    Move(SiteId, Evidence),
}

/// It is stored with each move, so its encoding is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// It follows demand, or else it settles.
    pub follows: bool,
    /// When the requests began that the move rests on.
    pub since: Timestamp,
    /// In cost, for each request.
    pub saving: Duration,
    /// The object's wait, which a move must not reset.
    pub wait: Duration,
    /// The share of those requests that are far from the new site too.
    pub far_share: f32,
}

impl Evidence {
    /// For settling in `to`.
    fn of(map: &ClusterMap, tally: &Tally, to: SiteId, saving_ms: f32, wait: Duration) -> Self {
        Self {
            follows: false,
            since: tally.began(),
            saving: Duration::from_secs_f32(saving_ms.max(0.0) / 1000.0),
            wait,
            far_share: tally.count_where(|source| !map.is_nearby(source, to)) / tally.requests(),
        }
    }

    /// Whether the move brings the object much nearer its users, given the `surcharge` that its saving
    /// allows for. Load cannot cause such moves, and each leaves less to gain, so they need no ration.
    pub fn is_for_users(self, surcharge: f32) -> bool {
        self.follows || cost::millis(self.saving) + surcharge >= BUSY_MS
    }

    pub fn is_scattered(self) -> bool {
        self.far_share >= SCATTERED
    }
}

/// Where one object's writes and owner reads have come from lately.
#[derive(Debug, Default)]
pub struct Demand {
    /// Every request since the object last followed demand.
    history: Tally,
    faded_at: Timestamp,
    /// The requests to let pass before the sites are compared again, for each of the two rules.
    until_following: f32,
    until_settling: f32,
    challenge: Option<Box<Challenge>>,
    /// `None` until a challenge convinces. The object's [`Hysteresis`] says it meanwhile.
    wait: Option<Wait>,
    pub heat: HeatMeter,
    /// It has been found to be out of its lane for its heat, so that need not be looked up again.
    pub keeps_off_lane: bool,
}

impl Demand {
    /// For an object that brings its [`history`](Self::history_after) from another shard.
    pub fn inherit(map: &ClusterMap, history: Tally, now: Timestamp) -> Self {
        Self { history: history.within(map), faded_at: now, ..Self::default() }
    }

    /// What the object remembers after a move, which `follows` its challenge or not.
    pub fn history_after(&self, follows: bool) -> Tally {
        match self.challenge.as_ref().filter(|_| follows) {
            Some(challenge) => challenge.tally.clone().with_sites_of(&self.history),
            None => self.history.clone(),
        }
    }

    pub fn history(&self) -> &Tally {
        &self.history
    }

    /// Whether forgetting it would cost the object a move, or cause a bad one.
    pub fn is_contested(&self, now: Timestamp) -> bool {
        self.challenge.is_some() || self.wait.is_some_and(|wait| wait.is_raised(now))
    }

    /// Remembers a site whose requests must not draw the object.
    pub fn note_bystander(&mut self, from: SiteId) {
        self.history.list(from);
    }

    pub fn on_request(
        &mut self,
        situation: Situation<'_>,
        from: SiteId,
        writes: bool,
        now: Timestamp,
    ) -> Advice {
        self.fade(situation, now);
        let was_challenged = self.is_challenged();
        self.contest(situation, from, writes, now);
        self.history.add(from, writes, now);
        if was_challenged && !self.is_challenged() {
            return Advice::Stay;
        }
        if !situation.hysteresis.may_move(now) {
            return Advice::Wait;
        }
        self.follow(situation, now).or_else(|| self.settle(situation, now)).unwrap_or(Advice::Wait)
    }

    /// Whether its demand seems to have gone elsewhere.
    pub fn is_challenged(&self) -> bool {
        self.challenge.as_ref().is_some_and(|challenge| challenge.has_convinced())
    }

    /// The other sites of its metro, the best for its users first.
    pub fn other_sites(&self, situation: Situation<'_>, now: Timestamp) -> Vec<SiteId> {
        let Situation { map, site, hysteresis, allows, .. } = situation;
        let metro =
            map.site(site).nearest.iter().copied().take_while(|&it| map.share_a_metro(site, it));
        let free = metro.filter(|&it| hysteresis.may_move(now) && allows(it));
        let mut sites =
            Vec::from_iter(free.map(|it| (self.history.saving(situation, it).mean, it)));
        sites.sort_by(|a, b| b.0.total_cmp(&a.0));
        sites.into_iter().map(|(_, site)| site).collect()
    }

    /// How many writes it gets in `span`, if a rush is drawing it away.
    pub fn writes_of_rush(&self, span: Duration, now: Timestamp) -> Option<f32> {
        let challenge = self.challenge.as_ref().filter(|it| it.is_rush())?;
        let lasted = now.since(challenge.tally.began()).max(Duration::from_millis(1));
        Some(challenge.tally.writes() * span.div_duration_f32(lasted))
    }

    fn wait(&self, situation: Situation<'_>) -> Wait {
        self.wait.unwrap_or_else(|| situation.hysteresis.wait())
    }

    fn fade(&mut self, situation: Situation<'_>, now: Timestamp) {
        let wait = self.wait(situation).at(now);
        if (self.faded_at..self.faded_at + wait).contains(&now) {
            return;
        }
        let waits = now.since(std::mem::replace(&mut self.faded_at, now)).div_duration_f32(wait);
        let least = (SAMPLE / self.history.requests()).min(1.0);
        let factor = (-waits / HALF_LIFE).exp2().max(least);
        self.history.scale(factor);
        self.until_settling *= factor;
    }

    /// Counts the request for or against the challenge, or opens one with it.
    fn contest(&mut self, situation: Situation<'_>, from: SiteId, writes: bool, now: Timestamp) {
        let Situation { map, site, hysteresis, .. } = situation;
        if let Some(challenge) = &mut self.challenge {
            challenge.count(situation, &self.history, from, writes, now);
            if challenge.is_convincing(now) {
                let began = challenge.tally.began();
                self.wait.get_or_insert_with(|| hysteresis.wait_after_contest(began));
            }
        }
        if let Some(lost) = self.challenge.take_if(|challenge| challenge.is_lost())
            && let Some((visit, sure_after)) = lost.visit()
        {
            self.wait = Some(self.wait(situation).after_visit(visit, sure_after, now));
        }
        if self.challenge.is_none() && from != site && !map.writes_locally(from, site) {
            self.challenge = Some(Box::new(Challenge::open(from, writes, now)));
            self.until_following = 0.0;
        }
    }

    fn follow(&mut self, situation: Situation<'_>, now: Timestamp) -> Option<Advice> {
        let Situation { map, allows, .. } = situation;
        let challenge = self.challenge.as_ref().filter(|it| it.is_convincing(now))?;
        let (wait, tally) = (self.wait(situation), &challenge.tally);
        let has_lasted = now.since(tally.began()) >= wait.at(now);
        let has_won = has_lasted
            || challenge.is_surge(wait.is_raised(now))
                && (challenge.is_rush() || challenge.has_heard_all(situation, now));
        if !has_won || !is_due(&mut self.until_following, tally) {
            return None;
        }
        let saving = |rival| tally.saving(situation, rival).mean;
        let best = tally.candidates(situation).find(|&it| allows(it));
        let Some(rival) = best.filter(|&it| saving(it) >= MIN_SAVING_MS) else {
            self.challenge = None;
            return Some(Advice::Stay);
        };
        let evidence = Evidence::of(map, tally, rival, saving(rival), wait.at(now));
        Some(Advice::Move(
            rival,
            Evidence { follows: true, since: challenge.since(now), ..evidence },
        ))
    }

    fn settle(&mut self, situation: Situation<'_>, now: Timestamp) -> Option<Advice> {
        let Situation { site, hysteresis, .. } = situation;
        let (wait, history) = (self.wait(situation).at(now), &self.history);
        let span = now.since(history.began());
        let is_at_home = history.sources().all(|(source, _)| source == site);
        // A move now would discard a visit whose length may yet raise the wait.
        let is_learning =
            self.is_challenged() || self.wait.is_none() && hysteresis.unpaid_visit(now).is_some();
        let is_free = span >= wait && !is_at_home && !is_learning && hysteresis.may_settle(now);
        if !is_free || !is_due(&mut self.until_settling, history) {
            return None;
        }
        settling::advise(situation, history, wait, span)
    }
}

/// Counts one request against the countdown. Returns true, and restarts it, when it ends.
fn is_due(countdown: &mut f32, tally: &Tally) -> bool {
    *countdown -= 1.0;
    let is_due = *countdown <= 0.0;
    if is_due {
        *countdown = tally.requests() * GROWTH;
    }
    is_due
}

#[cfg(test)]
mod tests;
