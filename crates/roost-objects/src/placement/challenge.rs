//! Detects that an object's demand has shifted: a run of requests that come mostly from one other
//! place.
//!
//! It is a cumulative-sum test. The *lead* rises with each request from that place and falls with
//! each from elsewhere. The challenge convinces once the lead passes a threshold, and ends at zero.
//! A *stray* is an earlier request from afar that led to no move.

use std::time::Duration;

use roost_types::ids::SiteId;
use roost_types::time::Timestamp;

use super::Situation;
use super::tally::Tally;

/// At this rate the lead grows only while the place sends over two thirds of the requests.
const LEAD_LOST_PER_OTHER: f32 = 2.0;

/// The least threshold. The object's earlier demand raises it.
const MIN_LEAD: f32 = 2.0;

/// What each earlier request adds to the threshold, if all of them were strays.
const LEAD_PER_STRAY: f32 = 2.0;

/// Each site that has used the object adds one to the threshold, up to this.
const MAX_LEAD_FOR_SITES: f32 = 6.0;

/// Evenly split demand all but never reaches this lead by chance. A greater one is not kept, so a
/// challenge ends soon after its demand does.
const MAX_LEAD: f32 = 32.0;

/// Over one, so that the farthest site's requests have come in some number.
const HEARD_AFTER_HEAD_STARTS: f32 = 1.25;

/// A surge of so many requests is a rush. Each moment that it waits makes the object dearer to move.
const RUSH: f32 = 256.0;

#[derive(Debug)]
pub(super) struct Challenge {
    /// Where its first request came from.
    place: SiteId,
    /// Every request since then, from anywhere.
    pub tally: Tally,
    /// It lasts while this is positive.
    lead: f32,
    /// Worked out at the second request, which most challenges never have.
    threshold: Option<Threshold>,
    /// When the lead was last enough.
    convinced_at: Option<Timestamp>,
}

/// What a challenge must overcome, given the object's earlier demand.
#[derive(Debug)]
struct Threshold {
    /// The earlier requests that came from other places.
    requests: f32,
    lead_needed: f32,
}

impl Challenge {
    pub fn open(from: SiteId, writes: bool, now: Timestamp) -> Self {
        let mut tally = Tally::default();
        tally.add(from, writes, now);
        Self { place: from, tally, lead: 1.0, threshold: None, convinced_at: None }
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
        if !supports(situation, self.place, from) {
            self.lead -= LEAD_LOST_PER_OTHER;
            return;
        }
        self.lead = MAX_LEAD.min(self.lead + 1.0);
        let find_threshold = || Threshold::of(self.place, situation, history, now);
        let lead_needed = self.threshold.get_or_insert_with(find_threshold).lead_needed;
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

    /// Whether it has had twice as many requests as all other places before it. If the object
    /// `is_wary`, since its demand has swung before, and those requests are forgotten, the lead
    /// must be at its maximum too.
    pub fn is_surge(&self, is_wary: bool) -> bool {
        self.threshold.as_ref().is_some_and(|threshold| {
            let is_blind = is_wary && threshold.requests == 0.0;
            self.tally.requests() >= LEAD_LOST_PER_OTHER * threshold.requests
                && (!is_blind || self.lead >= MAX_LEAD)
        })
    }

    pub fn is_rush(&self) -> bool {
        self.lead >= MAX_LEAD && self.tally.requests() >= RUSH
    }

    /// Whether requests that were sent as its first was could have come from every site by now. Until
    /// then a few nearer buyers look like all of a rush.
    pub fn has_heard_all(&self, situation: Situation<'_>, now: Timestamp) -> bool {
        let Situation { map, site, .. } = situation;
        let farthest =
            map.site(site).nearest.last().map_or(Duration::ZERO, |&it| map.rtt(it, site));
        let head_start = farthest.saturating_sub(map.rtt(self.place, site)) / 2;
        now.since(self.tally.began()) >= head_start.mul_f32(HEARD_AFTER_HEAD_STARTS)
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

impl Threshold {
    /// `history` ends with the challenge's first request.
    fn of(place: SiteId, situation: Situation<'_>, history: &Tally, now: Timestamp) -> Self {
        let Situation { map, site, hysteresis, .. } = situation;
        let (mut supporting, mut locals, mut others, mut sites) = (-1.0, 0.0, 0.0, 0.0);
        for (source, count) in history.sources() {
            if supports(situation, place, source) {
                supporting += count;
                continue;
            }
            let is_local = map.rtt(source, site) <= reach(situation, place);
            *(if is_local { &mut locals } else { &mut others }) += count;
            sites += f32::from(count >= 0.5);
        }
        // A move to a nearby site gains little, and a recent move may have been a mistake.
        let is_urgent = !map.is_nearby(site, place) && hysteresis.has_cooled_down(now);
        let least = if is_urgent { MIN_LEAD } else { 2.0 * MIN_LEAD };
        // The more strays there have been, the longer the runs that chance alone produces. Earlier
        // requests from this place count as strays only if local requests outweighed them.
        let strays = others + f32::min(supporting, locals * LEAD_LOST_PER_OTHER);
        let for_strays = LEAD_PER_STRAY * strays * strays / (history.requests() + LEAD_PER_STRAY);
        // One visitor makes several requests, and should not take an object from its other users.
        // It has had one at least, even if it remembers none.
        let lead_needed =
            MAX_LEAD.min(least + for_strays.max(f32::clamp(sites, 1.0, MAX_LEAD_FOR_SITES)));
        Self { requests: locals + others, lead_needed }
    }
}

/// Whether a request from `from` counts for a challenge from `place`.
fn supports(situation: Situation<'_>, place: SiteId, from: SiteId) -> bool {
    let Situation { map, site, .. } = situation;
    let way = map.rtt(from, place);
    (map.is_nearby(from, place) || way <= reach(situation, place)) && way < map.rtt(from, site)
}

/// Sites within this of the object, or of a challenge's place, count as being there.
fn reach(situation: Situation<'_>, place: SiteId) -> Duration {
    situation.map.rtt(situation.site, place) / 3
}
