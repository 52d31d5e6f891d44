//! Spaces a busy node's batches, so that each carries more. A quiet node never waits.
//!
//! Most of what a batch costs does not depend on what it holds: a packet to each peer, a write to
//! each client, a sync, and the wake-ups around those. Without pacing, a node makes many small
//! batches, and its thread is full at a third of the load that it could serve. So the rate of
//! packets is limited: after each batch a busy node rests, for longer the more packets it sent.
//! Nothing is dropped. Only packets wait: a resting node still takes all that comes, passes calls to
//! its shard threads, and [starts syncs and answers](crate::Node::start_sync_and_answer).
//!
//! A [tight](Context::is_tight) write cannot afford three rests. So its call, its entry and its reports
//! are *urgent*, and [leave in a rest](crate::Node::rest). A full driver has no rests, and so sends no more.
//!
//! A follower's other reports wait for a sync and then for a batch. So if a sync ends about when the rest
//! would, the rest ends with it.
//!
//! Packets are the measure because they are what other nodes and the network pay for. Reads that a
//! node answers by itself send none, so a client that makes them one after another is never slowed.
//!
//! Resting gains nothing with clients that each wait for their last answer before they send again.
//! So where the network leaves the time, a batch also stays open for as long as each round brings
//! requests, and reads are answered all along.

use std::time::Duration;

use roost_types::Context;
use roost_types::time::Instant;

use crate::Node;
use crate::io::Output;

/// The time that each packet takes up, so a node sends 6,250 a second, unless to many peers.
const SPACING: Duration = Duration::from_micros(160);
/// From the start of one batch to that of the next. A write passes through four or five.
const LONGEST: Duration = Duration::from_micros(640);
/// A rest is shortened or lengthened by this part of it at most, to end with a sync.
const PLAY: u32 = 4;
/// The least time between a link's last packet and an urgent one.
pub(crate) const URGENT_GAP: Duration = Duration::from_micros(125);
/// A node is busy once it is this far ahead of its packets' spacing, so that a burst is not slowed.
const BURST: Duration = SPACING.saturating_mul(40);

/// A batch stays open for this long at most, less three round trips of a commit. So it does only
/// where sites are under a millisecond apart.
const LONGEST_OPEN: Duration = Duration::from_millis(3);
const ROUND_TRIPS_PER_WRITE: u32 = 3;

/// Kept by a driver, real or simulated.
#[derive(Default)]
pub struct Cadence {
    has_shard_threads: bool,
    /// When a node that is not busy could have sent all packets so far. At most two bursts ahead.
    sent_by: Instant,
    /// At most [`LONGEST`] after the last batch began.
    rest_ends: Instant,
    /// How far that may move for a sync.
    play: Duration,
    /// The sync in flight should end within that.
    awaits_sync: bool,
    /// When the first round of the batch began, if that is still open.
    open_since: Option<Instant>,
}

impl Cadence {
    pub fn new(shard_threads: usize) -> Self {
        Self { has_shard_threads: shard_threads > 0, ..Self::default() }
    }

    /// Whether to [start a sync and answer](crate::Node::start_sync_and_answer) as soon as peers'
    /// messages are in. A node that runs its own turns seals their writes only later, and one sync
    /// serves both.
    pub fn answers_early(&self) -> bool {
        self.has_shard_threads
    }

    /// Whether a client or a shard thread wakes a resting driver, which may then have something urgent.
    pub fn listens_in_rests(&self) -> bool {
        self.has_shard_threads
    }

    /// Asked after a round that `began` then and brought requests. If the batch stays open, another
    /// round must follow at once.
    pub fn stays_open(&mut self, began: Instant, now: Instant, commit_rtt: Duration) -> bool {
        let longest = LONGEST_OPEN.saturating_sub(commit_rtt * ROUND_TRIPS_PER_WRITE);
        now - *self.open_since.get_or_insert(began) < longest
    }

    /// Ends a batch with these outputs. Its last round `began` then.
    pub fn on_batch(&mut self, cx: &Context, began: Instant, outputs: &[Output]) {
        let mut peers = roost_transport::addressees(outputs.iter().filter_map(|it| match *it {
            Output::Send(peer, _) => Some(peer),
            _ => None,
        }));
        // Far links then have a thread, and a beat, of their own.
        peers.retain(|peer| !(self.has_shard_threads && cx.map.is_far_link(cx.me, *peer)));
        self.spend(began, peers.len() as u32);
    }

    /// The next batch should not begin before this, unless a sync ends.
    pub fn rests_until(&self) -> Instant {
        if self.awaits_sync { self.rest_ends + self.play } else { self.rest_ends }
    }

    /// Called in each round once its inputs are in, and again at its end.
    pub fn follow_sync(&mut self, node: &Node) {
        self.expect_sync(node.shards().storage().sync_ends_at());
    }

    fn expect_sync(&mut self, ends_at: Option<Instant>) {
        if self.awaits_sync && ends_at.is_none() {
            self.rest_ends = self.rest_ends - std::mem::take(&mut self.play);
        }
        let window = self.rest_ends - self.play..self.rest_ends + self.play;
        self.awaits_sync = ends_at.is_some_and(|at| window.contains(&at));
    }

    fn spend(&mut self, began: Instant, packets: u32) {
        let began = self.open_since.take().unwrap_or(began);
        (self.play, self.awaits_sync) = Default::default();
        self.sent_by = (self.sent_by.max(began) + SPACING * packets).min(began + 2 * BURST);
        if self.sent_by > began + BURST {
            let rest = (SPACING * packets).min(LONGEST);
            (self.rest_ends, self.play) = (began + rest, rest / PLAY);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Node {
        cadence: Cadence,
        now: Instant,
    }

    impl Node {
        fn new() -> Self {
            Self { cadence: Cadence::default(), now: Instant::default() + Duration::from_secs(1) }
        }

        /// Makes batches of so many packets, each `micros` after the last unless it must rest.
        /// Returns the time between the last two.
        fn run(&mut self, batches: u32, packets: u32, micros: u64) -> u64 {
            (0..batches).fold(0, |_, _| {
                let next = self.cadence.rests_until().max(self.now + Duration::from_micros(micros));
                let gap = next - std::mem::replace(&mut self.now, next);
                self.cadence.spend(next, packets);
                gap.as_micros() as u64
            })
        }
    }

    #[test]
    fn a_light_load_a_burst_and_local_reads_never_wait() {
        assert_eq!(Node::new().run(1000, 6, 1000), 1000);
        assert_eq!(Node::new().run(10, 4, 10), 10);
        assert_eq!(Node::new().run(1000, 0, 10), 10);
    }

    #[test]
    fn a_busy_node_rests_for_its_packets_but_never_for_long() {
        assert_eq!([1, 3, 30].map(|packets| Node::new().run(1000, packets, 10)), [160, 480, 640]);
    }

    #[test]
    fn a_rest_ends_with_a_sync_that_ends_within_a_quarter_of_it() {
        // How long the rest may last while the sync is in flight, and once it has ended.
        let rests = [400, 500, 700, 900].map(|sync_micros| {
            let mut node = Node::new();
            node.run(1000, 30, 10);
            [Some(node.now + Duration::from_micros(sync_micros)), None].map(|ends_at| {
                node.cadence.expect_sync(ends_at);
                (node.cadence.rests_until() - node.now).as_micros()
            })
        });
        assert_eq!(rests, [[640, 640], [800, 480], [800, 480], [640, 640]]);
    }

    #[test]
    fn a_batch_stays_open_only_for_what_the_network_leaves() {
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        let (mut cadence, in_one_room) = (Cadence::default(), Duration::ZERO);
        let mut round = |millis| cadence.stays_open(at(millis), at(millis + 1), in_one_room);
        assert_eq!([0, 1, 2].map(&mut round), [true, true, false]);
        cadence.spend(at(2), 0);
        assert!(cadence.stays_open(at(3), at(4), in_one_room));
        assert!(!Cadence::default().stays_open(at(0), at(0), Duration::from_millis(1)));
    }

    #[test]
    fn a_rush_leaves_no_debt() {
        let mut node = Node::new();
        node.run(1000, 30, 10);
        assert_eq!(node.run(2, 0, 10), 10);
    }
}
