//! Spaces a busy node's batches, so that each carries more. A quiet node never waits.
//!
//! Most of what a batch costs does not depend on what it holds: a packet to each peer, a write to
//! each client, a sync, and the wake-ups around those. Without pacing, a node makes many small
//! batches, and its thread is full at a third of the load that it could serve. So a node sends
//! packets once in a fixed gap at most, but for a short burst, and rests in between. Nothing is
//! dropped. A batch that sends no packet is free, so reads that a node answers by itself never wait.
//!
//! A node with shard threads also has a round halfway through the gap. That round hands calls to
//! those threads and starts a sync, so what comes of them is ready for the next packets.
//!
//! Resting gains nothing with clients that each wait for their last answer before they send again.
//! So where the network leaves the time, a batch also stays open for as long as each round brings
//! requests, and reads are answered all along.

use std::time::Duration;

use roost_types::cluster::ClusterMap;
use roost_types::ids::NodeId;
use roost_types::time::Instant;
use smallvec::SmallVec;

use crate::io::Output;

/// From the start of one batch to that of the next. A write waits for about three.
const GAP: Duration = Duration::from_micros(450);
/// So many more batches may follow the first at once, after a quiet spell.
const BURST: u32 = 3;

/// A batch stays open for this long at most, less three round trips of a commit. So it does only
/// where sites are under a millisecond apart.
const LONGEST_OPEN: Duration = Duration::from_millis(3);
const ROUND_TRIPS_PER_WRITE: u32 = 3;

/// Kept by a driver, real or simulated.
#[derive(Default)]
pub struct Cadence {
    has_shard_threads: bool,
    /// When all batches so far would have been sent, had each waited for its gap.
    sent_by: Instant,
    /// When the last round began.
    began: Instant,
    /// When the first round of the batch began, if that is still open.
    open_since: Option<Instant>,
}

impl Cadence {
    pub fn new(has_shard_threads: bool) -> Self {
        Self { has_shard_threads, ..Self::default() }
    }

    /// Asked after a round that `began` then and brought requests. If the batch stays open, another
    /// round must follow at once.
    pub fn stays_open(&mut self, began: Instant, now: Instant, commit_rtt: Duration) -> bool {
        let longest = LONGEST_OPEN.saturating_sub(commit_rtt * ROUND_TRIPS_PER_WRITE);
        now - *self.open_since.get_or_insert(began) < longest
    }

    /// Asked at the end of a round that `began` then. If it is too soon for packets, says when they
    /// may go. A round is as dear as a little earliness, so none is spent on the last of the gap.
    pub fn puts_off_flush(&mut self, began: Instant, now: Instant) -> Option<Instant> {
        self.began = began;
        Some(self.flush_at()).filter(|&at| now + GAP / 4 < at)
    }

    /// Ends a batch with these outputs. Its last round `began` then.
    pub fn on_batch(&mut self, began: Instant, outputs: &[Output]) {
        let opened = self.open_since.take().unwrap_or(began);
        self.began = began;
        if outputs.iter().any(|output| matches!(output, Output::Send(..))) {
            self.sent_by = self.sent_by.max(opened) + GAP;
        }
    }

    /// The next round should not begin before this, whatever arrives or falls due.
    pub fn rests_until(&self) -> Instant {
        let halfway = self.has_shard_threads.then(|| self.began + GAP / 2);
        halfway.into_iter().fold(self.flush_at(), Instant::min)
    }

    fn flush_at(&self) -> Instant {
        self.sent_by - GAP * BURST
    }
}

/// The round trip to the node's second-nearest site, which each of its commits takes.
pub fn commit_rtt(map: &ClusterMap, me: NodeId) -> Duration {
    let site = map.node(me).site;
    map.site(site).nearest.get(1).map(|&second| map.rtt(site, second)).unwrap_or_default()
}

/// The peers that get a packet, each once.
pub fn addressees(outputs: &[Output]) -> SmallVec<[NodeId; 16]> {
    let sends = outputs.iter().filter_map(|output| match *output {
        Output::Send(peer, _) => Some(peer),
        _ => None,
    });
    roost_transport::addressees(sends)
}

#[cfg(test)]
mod tests {
    use roost_types::ids::Incarnation;
    use roost_types::time::ClusterClock;
    use roost_types::wire::PeerMessage;
    use roost_types::wire::raft::{SendStamp, ShardMessage};

    use super::*;

    struct Node {
        cadence: Cadence,
        now: Instant,
    }

    impl Node {
        fn new(has_shard_threads: bool) -> Self {
            let now = Instant::default() + Duration::from_secs(1);
            Self { cadence: Cadence::new(has_shard_threads), now }
        }

        /// Has work every so many `micros` for 9 ms. Returns how many rounds and batches it made.
        fn run(&mut self, micros: u64, sends: bool) -> [u32; 2] {
            let (ends, [mut rounds, mut batches]) = (self.now + 20 * GAP, [0; 2]);
            while self.now < ends {
                rounds += 1;
                if self.cadence.puts_off_flush(self.now, self.now).is_none() {
                    batches += 1;
                    self.cadence.on_batch(self.now, Vec::from_iter(sends.then(packet)).as_slice());
                }
                self.now = self.cadence.rests_until().max(self.now + Duration::from_micros(micros));
            }
            [rounds, batches]
        }
    }

    fn packet() -> Output {
        let from = SendStamp { incarnation: Incarnation(1), at: Instant::default() };
        let clock = ClusterClock::new(NodeId(0), Default::default()).report(Duration::ZERO);
        let message = ShardMessage { from, echo: None, clock, ping: true, messages: Vec::new() };
        Output::Send(NodeId(1), PeerMessage::Shard(message))
    }

    #[test]
    fn a_light_load_and_local_reads_never_wait() {
        for has_shard_threads in [false, true] {
            assert_eq!(Node::new(has_shard_threads).run(500, true), [18, 18]);
            assert_eq!(Node::new(has_shard_threads).run(10, false), [900, 900]);
        }
    }

    #[test]
    fn after_a_burst_a_busy_node_sends_once_in_each_gap() {
        let mut node = Node::new(false);
        assert_eq!([node.run(10, true), node.run(10, true)], [[20 + BURST; 2], [20; 2]]);
    }

    #[test]
    fn shard_threads_add_a_round_in_each_gap_but_no_batch() {
        let mut node = Node::new(true);
        node.run(10, true);
        assert_eq!(node.run(10, true), [40, 20]);
    }

    #[test]
    fn a_batch_stays_open_only_for_what_the_network_leaves() {
        let at = |millis| Instant::default() + Duration::from_millis(millis);
        let (mut cadence, in_one_room) = (Cadence::default(), Duration::ZERO);
        let mut round = |millis| cadence.stays_open(at(millis), at(millis + 1), in_one_room);
        assert_eq!([0, 1, 2].map(&mut round), [true, true, false]);
        cadence.on_batch(at(2), &[]);
        assert!(cadence.stays_open(at(3), at(4), in_one_room));
        assert!(!Cadence::default().stays_open(at(0), at(0), Duration::from_millis(1)));
    }

    #[test]
    fn a_rush_leaves_no_debt() {
        let mut node = Node::new(false);
        node.run(10, true);
        assert!(node.cadence.rests_until() <= node.now + GAP);
    }
}
