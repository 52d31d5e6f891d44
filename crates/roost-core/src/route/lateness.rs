//! Tells a slow machine from a busy one, by how late its rounds are beside its neighbours'.
//!
//! A round is late by the time that its thread had work and no processor, whether the machine is
//! starved or pauses. A node is slow if that holds its inputs up, far more than most neighbours', and
//! more for the work that it does. So neither the busiest node nor one among equals is. A slow node
//! limps: it gives up its shards and its clients. Safety does not depend on any of this.
//!
//! journal/slow-machines.md and journal/shared-hosts.md have the figures behind the limits.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_objects::placement::Stalls;
use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::time::Instant;
use roost_types::wire::LatenessReport;

/// A write waits for several rounds, so this much costs it 2 ms or more.
const HARMFUL: Duration = Duration::from_micros(500);
const TIMES_AS_LATE: u32 = 4;
/// Where hosts are shared, each in turn is that late for a few seconds. Handing over and back would cost
/// more than such a spell, so it must last for this long, unless the node is far later still.
const LONGEST_SPELL: Duration = Duration::from_secs(10);
const FAR_LATER: u32 = 16;
const TIMES_AS_STARVED: u32 = 2;
/// A node that has given up its work makes short rounds, however starved. It stays slow while it
/// waits for a processor as long as it has one.
const STARVED_PERCENT: u32 = 100;

/// It must be far later in each of three spans in a row, so that no single stall or burst counts.
const SPANS: usize = 3;
const REVIEWS_IN_A_SPAN: usize = 3;
const REPORT_LASTS: Duration = Duration::from_secs(1);
/// An idle thread sleeps through a pause. So while any node nearby is in question, each wakes this often.
const WAKE_EVERY: Duration = Duration::from_millis(10);

/// For how long it must be well to take work back. That doubles if the work makes it slow again.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(160);
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RoundLateness {
    /// Since the last review.
    open: Stalls,
    /// Of each review, with the time that it covers. Newest first.
    reviews: VecDeque<(Stalls, Duration)>,
    neighbours: BTreeMap<NodeId, (LatenessReport, Instant)>,
    /// The time for which it has been found late, less half of that for which it has not. Even a host
    /// that is always busy passes three reviews in ten.
    late_for: Duration,
    /// While it is slow: when it was last found so.
    ailed_at: Option<Instant>,
    /// How long it has to be well, or had to when it was last slow.
    rest: Duration,
    recovered_at: Option<Instant>,
    is_in_question: bool,
    ticked_at: Instant,
}

impl RoundLateness {
    pub fn on_stalls(&mut self, stalls: Stalls) {
        self.open += stalls;
    }

    pub fn on_report(&mut self, now: Instant, report: LatenessReport) {
        self.neighbours.insert(report.node, (report, now));
    }

    /// Judges this node, `span` after the last review. Returns what to tell each neighbour that
    /// [should hear](Self::should_tell). No node turns slow unless one `can_be_relieved`.
    pub fn review(
        &mut self,
        cx: &Context,
        span: Duration,
        can_be_relieved: bool,
    ) -> LatenessReport {
        let now = cx.now.instant;
        self.reviews.push_front((std::mem::take(&mut self.open), span));
        self.reviews.truncate(SPANS * REVIEWS_IN_A_SPAN);
        self.neighbours.retain(|_, (_, at)| now - *at < REPORT_LASTS);
        let spans: [_; SPANS] = std::array::from_fn(|nth| self.span(nth));
        let (waits, starved_percent) = (spans.map(|it| it.0), spans[0].1);

        let usual = self.usual(cx);
        let is_starved = usual.is_some_and(|(_, it)| starved_percent / TIMES_AS_STARVED > it);
        let is_late_by = |wait: Duration, times: u32| {
            is_starved && usual.is_some_and(|(it, _)| wait >= HARMFUL && wait / times >= it)
        };
        let is_late = is_late_by(waits[0], TIMES_AS_LATE);
        self.late_for = match is_late {
            true => LONGEST_SPELL.min(self.late_for + span.min(REPORT_LASTS)),
            false => self.late_for.saturating_sub(span / 2),
        };
        let ails =
            self.late_for >= LONGEST_SPELL || waits.iter().all(|&wait| is_late_by(wait, FAR_LATER));
        let still_ails = is_late || is_starved && starved_percent >= STARVED_PERCENT;
        match self.ailed_at {
            None if ails && can_be_relieved && self.can_be_spared() => {
                let is_relapse = self.recovered_at.is_some_and(|at| now - at < RELAPSE_WITHIN);
                self.rest = if is_relapse { LONGEST_REST.min(2 * self.rest) } else { FIRST_REST };
                self.ailed_at = Some(now);
            }
            Some(_) if still_ails => self.ailed_at = Some(now),
            Some(at) if now - at >= self.rest => {
                (self.ailed_at, self.recovered_at) = (None, Some(now));
            }
            None | Some(_) => {}
        }
        self.is_in_question = self.is_slow() || waits[..SPANS - 1].iter().all(|&it| it >= HARMFUL);
        LatenessReport {
            node: cx.me,
            wait: waits.into_iter().max().unwrap_or_default(),
            starved_percent,
            is_in_question: self.is_in_question,
            is_slow: self.is_slow(),
        }
    }

    /// The mean wait that stalls gave an input in one span, and their share of its work.
    fn span(&self, nth: usize) -> (Duration, u32) {
        let (mut sum, mut length) = (Stalls::default(), Duration::ZERO);
        let reviews = self.reviews.iter().skip(nth * REVIEWS_IN_A_SPAN).take(REVIEWS_IN_A_SPAN);
        for &(stalls, span) in reviews {
            sum += stalls;
            length += span;
        }
        (sum.mean_wait(length), sum.percent_of_work().into())
    }

    /// The wait and the starvation that most neighbours do not exceed. Siblings can take no shard, so
    /// it needs two other sites.
    fn usual(&self, cx: &Context) -> Option<(Duration, u32)> {
        let reports = || self.neighbours.values().map(|it| it.0);
        reports().filter(|it| cx.map.node(it.node).site != cx.site()).nth(1)?;
        Some((median(reports().map(|it| it.wait)), median(reports().map(|it| it.starved_percent))))
    }

    /// At most a third are slow, so that work which makes any node slow does not fall on ever fewer.
    fn can_be_spared(&self) -> bool {
        let slow = self.neighbours.values().filter(|it| it.0.is_slow).count();
        3 * (slow + 1) <= self.neighbours.len() + 1
    }

    pub fn is_slow(&self) -> bool {
        self.ailed_at.is_some()
    }

    pub fn is_in_question(&self) -> bool {
        self.is_in_question
    }

    /// Nothing is said while nobody nearby is late.
    pub fn should_tell(&self, node: NodeId) -> bool {
        self.is_in_question || self.neighbours.get(&node).is_some_and(|it| it.0.is_in_question)
    }

    pub fn tick(&mut self, now: Instant) {
        self.ticked_at = now;
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let is_asked = || self.neighbours.values().any(|it| it.0.is_in_question);
        (self.is_in_question || is_asked()).then(|| self.ticked_at + WAKE_EVERY)
    }
}

/// Of two in the middle, the greater. There must be some.
fn median<T: Copy + Ord>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values[values.len() / 2]
}
