//! Tells a node that limps, and so should not lead, from one that is merely far or unlucky.
//!
//! A limping node answers, but keeps others waiting: it is paused, starved of CPU, cut off or
//! restarted, again and again. It cannot judge that itself, since from inside a cut looks like
//! everybody else's failure, and a restart forgets. But every node follows several leaders, who ask
//! it something all the time. So each of them keeps a [`StallScore`] of its answers and tells it
//! their verdict, and it limps if most say so, unless it knows that it is only overworked.
//!
//! Safety does not depend on any of this.

use std::collections::VecDeque;
use std::time::Duration;

use roost_types::time::Instant;

/// Anything shorter is jitter, or a sync.
const SHORTEST_STALL: Duration = Duration::from_millis(15);
/// A stall counts for this at most, and a restart for this much. So two are never enough to limp.
const LONGEST_STALL: Duration = Duration::from_millis(500);
/// Of the time that a peer has lost.
const HALF_LIFE: Duration = Duration::from_secs(5);

/// A peer limps once it has lost this much more than its fellows: a seventh of its time, if steadily.
const LIMPS_ABOVE: Duration = Duration::from_millis(1100);
/// It is well again below this, which takes 7 s or more without a stall.
const WELL_BELOW: Duration = Duration::from_millis(400);
/// What it has lost beyond its fellows is forgotten above this, so that it takes under 10 s.
const MOST_REMEMBERED: Duration = Duration::from_millis(1350);
/// For this long after it limped, less is enough again, and is remembered the longest.
const RELAPSE_WITHIN: Duration = Duration::from_secs(30);
const RELAPSES_ABOVE: Duration = Duration::from_millis(700);

/// After a stall a peer is asked often for this long, since rare heartbeats miss most of the next.
const WATCHED_FOR: Duration = Duration::from_secs(3);

/// Questions closer together than this are timed as one.
const RESOLUTION: Duration = Duration::from_millis(5);
/// Enough for all that a slow link holds.
const MAX_UNANSWERED: usize = 128;

/// How much time one peer has lately cost this node.
///
/// A stall is by how much an answer took longer than the one before. So a link that turns slow is
/// one stall, however long it stays so, and distance is none.
#[derive(Clone, Default)]
pub struct StallScore {
    /// When questions were sent, oldest first.
    unanswered: VecDeque<Instant>,
    /// What the latest question that has been answered took.
    last_delay: Option<Duration>,
    /// The sum of its stalls, each fading. As of `reviewed_at`, but for the stalls since.
    lost: Duration,
    reviewed_at: Instant,
    watched_until: Instant,
    limps: bool,
    on_probation_until: Instant,
}

impl StallScore {
    pub fn on_question(&mut self, now: Instant) {
        let is_distinct = self.unanswered.back().is_none_or(|&last| now - last >= RESOLUTION);
        if is_distinct && self.unanswered.len() < MAX_UNANSWERED {
            self.unanswered.push_back(now);
        }
    }

    /// The peer has shown that it got the message which was sent at `echoed`.
    pub fn on_answer(&mut self, now: Instant, echoed: Instant) {
        let Some(&oldest) = self.unanswered.front().filter(|&&at| at <= echoed) else { return };
        while self.unanswered.pop_front_if(|at| *at <= echoed).is_some() {}
        let usual = self.last_delay.replace(now - echoed);
        let stall = usual.map_or(Duration::ZERO, |usual| (now - oldest).saturating_sub(usual));
        if stall >= SHORTEST_STALL {
            self.lost += stall.min(LONGEST_STALL);
            self.watched_until = now + WATCHED_FOR;
        }
    }

    /// A restart counts as one stall, however many questions went unanswered.
    pub fn on_restart(&mut self) {
        self.unanswered.clear();
        self.lost += LONGEST_STALL;
    }

    /// Lets what it has lost fade, and returns that.
    pub fn fade(&mut self, now: Instant) -> Duration {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.lost = self.lost.mul_f64((-elapsed.div_duration_f64(HALF_LIFE)).exp2());
        self.lost
    }

    /// Decides whether it limps. What this node's peers have `commonly` lost is this node's own
    /// fault, or everybody's, and a change of leader would not help. The more that is,
    /// the more they differ by chance, so the limits grow with it.
    pub fn judge(&mut self, commonly: Duration) {
        self.lost = self.lost.min(commonly + MOST_REMEMBERED.max(commonly * 3));
        let may_relapse = !self.limps && self.reviewed_at < self.on_probation_until;
        let limit = match (self.limps, may_relapse) {
            (true, _) => WELL_BELOW.max(commonly),
            (false, true) => RELAPSES_ABOVE.max(commonly * 2),
            (false, false) => LIMPS_ABOVE.max(commonly * 2),
        };
        self.limps = self.lost > commonly + limit;
        if self.limps {
            self.on_probation_until = self.reviewed_at + RELAPSE_WITHIN;
        }
        if self.limps && may_relapse {
            self.lost = self.lost.max(commonly + MOST_REMEMBERED);
        }
    }

    pub fn is_watched(&self, now: Instant) -> bool {
        now < self.watched_until
    }

    pub fn limps(&self) -> bool {
        self.limps
    }
}

/// Whether a node limps, by its leaders' verdicts. One alone may have a bad link to it.
pub fn is_majority(verdicts: impl Iterator<Item = bool>) -> bool {
    let (all, limps) = verdicts.fold((0, 0), |(all, limps), it| (all + 1, limps + u32::from(it)));
    limps >= 2 && 2 * limps > all
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// Asks every 20 ms for a minute. `answered` says when each answer comes, all in milliseconds.
    /// Returns the seconds from the first at which the peer limps to the last.
    fn limps_during(answered: impl Fn(u64) -> u64) -> Option<Range<u64>> {
        let (mut stalls, mut in_flight, mut limping) =
            (StallScore::default(), VecDeque::new(), None);
        for millis in 0..60_000 {
            let now = Instant(0) + ms(millis);
            if millis % 20 == 0 {
                stalls.on_question(now);
                in_flight.push_back((answered(millis), now));
            }
            while let Some((_, echoed)) = in_flight.pop_front_if(|(at, _)| *at <= millis) {
                stalls.on_answer(now, echoed);
            }
            if millis % 200 == 0 {
                stalls.fade(now);
                stalls.judge(Duration::ZERO);
            }
            if stalls.limps() {
                limping.get_or_insert(millis / 1000..0).end = millis / 1000;
            }
        }
        limping
    }

    /// When something that is asked `at` is answered by a peer that sleeps for the `last` of each period.
    fn woken(at: u64, last: u64, period: u64) -> u64 {
        if at % period >= period - last { at.next_multiple_of(period) } else { at + 2 }
    }

    #[test]
    fn a_peer_limps_from_its_third_pause_until_nine_seconds_after_its_last() {
        let answered = |at| if at < 30_000 { woken(at, 700, 2000) } else { at + 2 };
        assert_eq!(limps_during(answered), Some(6..38));
    }

    #[test]
    fn many_short_stalls_count_as_few_long_ones() {
        assert!(limps_during(|at| woken(at, 80, 100)).is_some_and(|during| during.start <= 2));
    }

    #[test]
    fn neither_distance_nor_one_long_outage_nor_slow_spells_are_a_limp() {
        assert_eq!(limps_during(|at| at + 300), None);
        assert_eq!(limps_during(|at| woken(at, 20_000, 40_000)), None);
        assert_eq!(limps_during(|at| at + if at % 2000 < 1000 { 2 } else { 200 }), None);
    }

    #[test]
    fn what_every_peer_loses_is_held_against_none() {
        let mut stalls = StallScore::default();
        (0..4).for_each(|_| stalls.on_restart());
        stalls.judge(ms(1500));
        assert!(!stalls.limps());
        stalls.judge(ms(100));
        assert!(stalls.limps());
    }

    #[test]
    fn it_takes_most_leaders_and_at_least_two_to_say_that_a_node_limps() {
        let verdicts: [&[bool]; 4] =
            [&[true], &[true, true, false, false], &[true, true], &[true, true, false]];
        assert_eq!(verdicts.map(|it| is_majority(it.iter().copied())), [false, false, true, true]);
    }
}
