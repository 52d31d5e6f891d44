//! How full this node and its neighbours are, as a surcharge on placing an object with them.
//!
//! A node that is busy tells the nodes nearby, and a calm one says nothing. An object then
//! weighs the wait where it is against the wait that it would meet elsewhere, its own share
//! included. Five things keep objects from going to and fro:
//!
//! - No object goes to a busy node only to be a little nearer its users.
//! - An object that would fill the other node as much sees no gain.
//! - It takes more to drive an object out of a node than to keep it away.
//! - Each move is *booked* against both ends at once, long before either can measure it.
//! - A neighbour that was full counts as full for seconds after it has been relieved.

use std::time::Duration;

use roost_types::collections::Map;
use roost_types::ids::NodeId;
use roost_types::time::Instant;
pub use roost_types::wire::LoadReport;

use super::Load;
use super::cost::millis;

/// A shorter wait is that of any working node, and costs nothing.
const CALM_MS: f32 = 0.4;
/// A node is busy from this share of its thread's time, however short its waits. Those stay short
/// until it is nearly full, and by then the objects that it has drawn are too large to send back.
const BUSY: f32 = 0.5;
/// What a busy neighbour costs at least. It is more than a metro's centre saves.
pub const BUSY_MS: f32 = 2.0;
/// Longer waits are counted as this: they are a brief stall, or show only that the node is full.
const FULL_MS: f32 = 4.0;
/// How often a write waits for its owner's thread.
const WAITS: f32 = 6.0;

/// Waits grow faster than load, so an object counts this many times its share where it would go.
const GROWTH: f32 = 2.0;
/// Four neighbours may act on the same news, and none sees the others' moves.
const CAUTION: f32 = 4.0 * GROWTH;
/// Objects avoid any fuller node, but leave their own only if it is this many times as full.
const IMBALANCE: f32 = 2.0;
/// An object with less of its node's calls would relieve it of less than the move costs.
const LEAST_SHARE: f32 = 0.001;

/// Half-lives: of what this node has measured, of a booking, and of a neighbour's report.
const MEASURED: Duration = Duration::from_millis(500);
const BOOKED: Duration = Duration::from_secs(1);
const REPORTED: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Loads {
    /// How long an input waits for this node's thread, smoothed, and never over [`FULL_MS`].
    wait: Fading,
    calls_per_second: f32,
    /// What the moves that this node has begun will take off that wait.
    relief: Fading,
    neighbours: Map<NodeId, Neighbour>,
    any_busy_until: Instant,
}

#[derive(Clone, Copy, Default)]
struct Neighbour {
    /// The worst wait that it has reported.
    peak: Fading,
    booked: Fading,
    busy_until: Instant,
}

#[derive(Clone, Copy, Default)]
struct Fading {
    ms: f32,
    at: Instant,
}

impl Fading {
    fn left(self, now: Instant, half_life: Duration) -> f32 {
        (-(now - self.at).div_duration_f32(half_life)).exp2()
    }

    fn get(self, now: Instant, half_life: Duration) -> f32 {
        self.ms * self.left(now, half_life)
    }

    fn book(&mut self, now: Instant, ms: f32) {
        *self = Self { ms: self.get(now, BOOKED) + ms, at: now };
    }
}

impl Loads {
    /// Returns what to tell the nodes nearby.
    pub fn on_measured(&mut self, now: Instant, me: NodeId, load: Load) -> Option<LoadReport> {
        assert!(load.busy >= 0.0 && load.calls_per_second >= 0.0, "{load:?} was not measured");
        let (sample, kept) = (load.busy * millis(load.round), self.wait.left(now, MEASURED));
        let ms = self.wait.ms * kept + sample.min(FULL_MS) * (1.0 - kept);
        (self.wait, self.calls_per_second) = (Fading { ms, at: now }, load.calls_per_second);
        (ms > CALM_MS || load.busy >= BUSY).then(|| {
            self.any_busy_until = now + REPORTED;
            LoadReport { node: me, wait: Duration::from_secs_f32(ms / 1000.0) }
        })
    }

    /// Whether this node or one nearby has just been busy.
    pub fn is_any_busy(&self, now: Instant) -> bool {
        now < self.any_busy_until
    }

    pub fn on_report(&mut self, now: Instant, LoadReport { node, wait }: LoadReport) {
        let Neighbour { peak, busy_until, .. } = self.neighbours.entry(node).or_default();
        (*busy_until, self.any_busy_until) = (now + REPORTED, now + REPORTED);
        *peak = Fading { ms: peak.get(now, REPORTED).max(millis(wait).min(FULL_MS)), at: now };
    }

    /// What load would add to each request of an object with so many turns a second, in
    /// milliseconds, if it went to a nearby node. It is negative if this node is the fuller.
    pub fn surcharge(&self, now: Instant, to: NodeId, turns_per_second: u32) -> f32 {
        let Neighbour { peak, booked, busy_until } =
            self.neighbours.get(&to).copied().unwrap_or_default();
        let share = self.share(turns_per_second);
        let here = self.wait.ms - self.relief.get(now, BOOKED);
        let there =
            peak.get(now, REPORTED) + booked.get(now, BOOKED) + GROWTH * share * self.wait.ms;
        let (here, there) = (here.max(CALM_MS), there.max(CALM_MS));
        let gain = if share < LEAST_SHARE { 0.0 } else { (here - IMBALANCE * there).max(0.0) };
        let least = if now < busy_until { BUSY_MS } else { 0.0 };
        (WAITS * (there - here)).max(least) - WAITS * gain
    }

    /// Such an object has begun to move.
    pub fn book(&mut self, now: Instant, to: NodeId, turns_per_second: u32) {
        let ms = CAUTION * self.share(turns_per_second) * self.wait.ms;
        self.relief.book(now, ms);
        self.neighbours.entry(to).or_default().booked.book(now, ms);
    }

    fn share(&self, turns_per_second: u32) -> f32 {
        (turns_per_second as f32 / self.calls_per_second.max(1.0)).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ME: NodeId = NodeId(0);
    const OTHER: NodeId = NodeId(1);

    fn at(millis: u64) -> Instant {
        Instant::default() + Duration::from_secs(60) + Duration::from_millis(millis)
    }

    /// A node with 10,000 calls a second and rounds of this length, and what it reports.
    fn node(id: NodeId, round_micros: u64) -> (Loads, Option<LoadReport>) {
        let (mut loads, round) = (Loads::default(), Duration::from_micros(round_micros));
        let report = loads.on_measured(
            at(0),
            id,
            Load { busy: 1.0, round, calls_per_second: 1e4, ..Load::default() },
        );
        (loads, report)
    }

    #[test]
    fn a_calm_node_says_nothing_and_charges_nothing() {
        let (mut loads, round) = (Loads::default(), Duration::from_micros(750));
        let load = Load { busy: 0.4, round, calls_per_second: 1e4, ..Load::default() };
        assert!(loads.on_measured(at(0), ME, load).is_none());
        assert_eq!(loads.surcharge(at(0), OTHER, 1000), 0.0);
    }

    #[test]
    fn a_busy_neighbour_draws_no_object_although_its_waits_are_short() {
        let (mut loads, _) = node(ME, 300);
        loads.on_report(at(0), node(OTHER, 100).1.unwrap());
        assert_eq!([0, 5000].map(|millis| loads.surcharge(at(millis), OTHER, 1)), [BUSY_MS, 0.0]);
    }

    #[test]
    fn a_full_node_gives_away_neither_an_idle_object_nor_the_one_that_fills_it() {
        let (loads, _) = node(ME, 3000);
        let goes = |turns| loads.surcharge(at(0), OTHER, turns) < 0.0;
        assert_eq!([1, 500, 6000].map(goes), [false, true, false]);
    }

    #[test]
    fn a_full_node_gives_away_a_little_and_then_waits_to_see() {
        let (mut loads, _) = node(ME, 3000);
        let mut given = 0;
        while loads.surcharge(at(0), OTHER, 100) < 0.0 {
            loads.book(at(0), OTHER, 100);
            given += 100;
        }
        assert!((100..1000).contains(&given), "{given}");
        assert!(loads.surcharge(at(2000), OTHER, 100) < 0.0);
    }

    #[test]
    fn a_full_node_gives_nothing_to_one_that_is_half_as_full() {
        let (mut loads, _) = node(ME, 3000);
        loads.on_report(at(0), node(OTHER, 1500).1.unwrap());
        assert!([1, 100, 1000].iter().all(|&turns| loads.surcharge(at(0), OTHER, turns) >= 0.0));
    }

    #[test]
    fn a_neighbour_that_was_full_takes_nothing_for_some_seconds() {
        let (mut loads, _) = node(ME, 300);
        loads.on_report(at(0), node(OTHER, 3000).1.unwrap());
        let is_dear = |millis| loads.surcharge(at(millis), OTHER, 1) > 1.0;
        assert_eq!([0, 5000, 20_000].map(is_dear), [true, true, false]);
    }
}
