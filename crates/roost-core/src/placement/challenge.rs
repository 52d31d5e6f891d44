//! A run of requests that come mostly from one place, away from their object.

use std::time::Duration;

use super::Situation;
use super::tally::Tally;
use crate::ids::SiteId;
use crate::time::Timestamp;

/// What a request from elsewhere takes off the lead, so a challenge needs two thirds of the demand.
const DISSENT: f32 = 2.0;

/// A challenge needs this lead, and more for the object's earlier demand.
const MIN_LEAD: f32 = 2.0;

/// What each earlier request adds to the lead that is needed, if all of them were strays.
const DOUBT: f32 = 2.0;

/// The most that it adds to have had requests from many sites.
const CROWD: f32 = 6.0;

/// Evenly split demand all but never reaches this lead by chance. A greater one is not kept, so a
/// challenge ends soon after its demand does.
const MAX_LEAD: f32 = 32.0;

#[derive(Debug)]
pub(super) struct Challenge {
    /// Where its first request came from.
    place: SiteId,
    /// Every request since then, from anywhere.
    pub tally: Tally,
    /// It lasts while this is positive.
    lead: f32,
    /// Worked out at the second request, which most challenges never have.
    opposition: Option<Opposition>,
    /// When the lead was last enough.
    convinced_at: Option<Timestamp>,
}

/// What the object's earlier demand holds against a challenge.
#[derive(Debug)]
struct Opposition {
    /// Those that would not have backed it.
    requests: f32,
    lead_needed: f32,
}

impl Challenge {
    pub fn open(from: SiteId, writes: bool, now: Timestamp) -> Self {
        let mut tally = Tally::default();
        tally.add(from, writes, now);
        Self { place: from, tally, lead: 1.0, opposition: None, convinced_at: None }
    }

    /// `history` has every request before this one.
    pub fn count(
        &mut self,
        situation: Situation<'_>,
        history: &Tally,
        from: SiteId,
        writes: bool,
        now: Timestamp,
    ) {
        self.tally.add(from, writes, now);
        if !backs(situation, self.place, from) {
            self.lead -= DISSENT;
            return;
        }
        self.lead = MAX_LEAD.min(self.lead + 1.0);
        let oppose = || Opposition::to(self.place, situation, history, now);
        let lead_needed = self.opposition.get_or_insert_with(oppose).lead_needed;
        if self.lead >= lead_needed.floor() {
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
        self.opposition.as_ref().is_some_and(|opposition| {
            let is_blind = is_wary && opposition.requests == 0.0;
            self.tally.requests() >= DISSENT * opposition.requests
                && (!is_blind || self.lead >= MAX_LEAD)
        })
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

impl Opposition {
    /// `history` ends with the challenge's first request.
    fn to(place: SiteId, situation: Situation<'_>, history: &Tally, now: Timestamp) -> Self {
        let Situation { map, site, hysteresis, .. } = situation;
        let (mut backers, mut locals, mut others, mut sites) = (-1.0, 0.0, 0.0, 0.0);
        for (source, count) in history.sources() {
            if backs(situation, place, source) {
                backers += count;
                continue;
            }
            let is_local = map.rtt(source, site) <= reach(situation, place);
            *(if is_local { &mut locals } else { &mut others }) += count;
            sites += f32::from(count >= 0.5);
        }
        // Little is at stake next door, and an object that has just moved may have been fooled.
        let is_urgent = !map.is_nearby(site, place) && hysteresis.is_rested(now);
        let least = if is_urgent { MIN_LEAD } else { 2.0 * MIN_LEAD };
        // The more strays there have been, the longer a run of them chance will bring. Earlier
        // backers were strays only as far as anybody used the object where it is.
        let strays = others + f32::min(backers, locals * DISSENT);
        let for_strays = DOUBT * strays * strays / (history.requests() + DOUBT);
        // One visitor makes several requests, and should not take an object from its other users.
        // It has had one at least, even if it remembers none.
        let lead_needed = MAX_LEAD.min(least + for_strays.max(f32::clamp(sites, 1.0, CROWD)));
        Self { requests: locals + others, lead_needed }
    }
}

/// Whether a request from `from` counts for a challenge from `place`.
fn backs(situation: Situation<'_>, place: SiteId, from: SiteId) -> bool {
    let Situation { map, site, .. } = situation;
    let way = map.rtt(from, place);
    (map.is_nearby(from, place) || way <= reach(situation, place)) && way < map.rtt(from, site)
}

/// Sites within this of the object, or of a challenge's place, count as being there.
fn reach(situation: Situation<'_>, place: SiteId) -> Duration {
    situation.map.rtt(situation.site, place) / 3
}
