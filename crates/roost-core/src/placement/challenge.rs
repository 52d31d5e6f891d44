//! A run of requests that come mostly from one place, away from their object.

use std::time::Duration;

use super::Situation;
use super::tally::Tally;
use crate::cluster::ClusterMap;
use crate::ids::SiteId;
use crate::time::Timestamp;

/// What a request from elsewhere takes off the lead, so a challenge needs two thirds of the demand.
const DISSENT: f32 = 2.0;

/// The lead that convinces if all earlier demand was local. One request may be a stray.
const MIN_LEAD: f32 = 2.0;

/// What each earlier request adds to the lead that is needed, if all of them were strays.
const DOUBT: f32 = 2.0;

/// The most that it adds to have had requests from many sites.
const CROWD: usize = 6;

/// Evenly split demand all but never reaches this lead by chance. A greater one is not kept, so a
/// challenge ends soon after its demand does.
const MAX_LEAD: f32 = 32.0;

#[derive(Debug)]
pub(super) struct Challenge {
    /// Where its first request came from.
    place: SiteId,
    /// Every request since then, from anywhere.
    pub tally: Tally,
    /// The requests that the object remembered then.
    earlier: f32,
    /// It lasts while this is positive.
    lead: f32,
    lead_needed: f32,
    /// When the lead was last enough.
    convinced_at: Option<Timestamp>,
}

impl Challenge {
    /// Against an object whose demand has been `history`.
    pub fn open(situation: Situation<'_>, place: SiteId, history: &Tally, now: Timestamp) -> Self {
        let (tally, earlier) = (Tally::default(), history.requests());
        let lead_needed = lead_needed(situation, place, history, now);
        Self { place, tally, earlier, lead: 0.0, lead_needed, convinced_at: None }
    }

    /// Whether a request from `from` would count for it.
    pub fn is_backed_by(&self, map: &ClusterMap, site: SiteId, from: SiteId) -> bool {
        let way = map.rtt(from, self.place);
        let is_close = map.is_nearby(from, self.place) || way <= reach(map, site, self.place);
        is_close && way < map.rtt(from, site)
    }

    pub fn count(&mut self, backs: bool, now: Timestamp) {
        self.lead = MAX_LEAD.min(self.lead + if backs { 1.0 } else { -DISSENT });
        // Several sites agree by chance more often than one site repeats itself.
        let is_crowd = self.tally.sources().len() > 1;
        if self.lead >= self.lead_needed.max(MIN_LEAD + f32::from(is_crowd)).floor() && backs {
            self.convinced_at = Some(now);
        }
    }

    pub fn is_lost(&self) -> bool {
        self.lead <= 0.0
    }

    pub fn is_convincing(&self, now: Timestamp) -> bool {
        self.convinced_at == Some(now)
    }

    /// Whether it is a rush, which dwarfs all that came before. An object that `is_wary` of
    /// swings, and has forgotten how large they were, asks for a full lead.
    pub fn is_rush(&self, is_wary: bool) -> bool {
        let is_blind = is_wary && self.earlier == 0.0;
        self.tally.requests() >= DISSENT * self.earlier && (!is_blind || self.lead >= MAX_LEAD)
    }

    /// When its demand began: on average, one gap before the first request.
    pub fn since(&self, now: Timestamp) -> Timestamp {
        let began = self.tally.began();
        let gap = now.since(began).div_f32((self.tally.requests() - 1.0).max(1.0));
        Timestamp(began.0.saturating_sub(gap.as_millis() as u64))
    }

    pub fn has_convinced(&self) -> bool {
        self.convinced_at.is_some()
    }

    /// If it was ever convincing: how long it lasted, and how long a full lead takes at its pace.
    pub fn visit(&self) -> Option<(Duration, Duration)> {
        let ended = self.convinced_at?;
        let length = ended.since(self.since(ended));
        Some((length, length.mul_f32(MAX_LEAD / self.tally.requests())))
    }
}

fn lead_needed(situation: Situation<'_>, place: SiteId, history: &Tally, now: Timestamp) -> f32 {
    let Situation { map, site, hysteresis, .. } = situation;
    // Little is at stake next door, and an object that has just moved may have been fooled once.
    let is_urgent = !map.is_nearby(site, place) && hysteresis.is_rested(now);
    let least = if is_urgent { MIN_LEAD } else { 2.0 * MIN_LEAD };
    // One visitor makes several requests, and should not take an object from its other users.
    let crowd = history.sources().filter(|&(_, count)| count >= 0.5).take(CROWD).count();
    // The more strays there have been, the longer a run of them chance will bring.
    let for_strays = |strays: f32| DOUBT * strays * strays / (history.requests() + DOUBT);
    let (mut strays, reach) = (0.0, reach(map, site, place));
    for (_, count) in history.sources().filter(|&(source, _)| map.rtt(source, site) > reach) {
        strays += count;
        if for_strays(strays) >= MAX_LEAD {
            break;
        }
    }
    MAX_LEAD.min(least + for_strays(strays).max(crowd as f32))
}

/// Sites within this of either end count as that end.
fn reach(map: &ClusterMap, site: SiteId, place: SiteId) -> Duration {
    map.rtt(site, place) / 3
}
