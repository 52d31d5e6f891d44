//! When to dial a peer again.
//!
//! A refusal costs one packet, and a restarted node should be found soon, so it is retried quickly.
//! A timeout may be congestion, which hundreds of handshakes at once would feed. Those redials
//! wait longer and take turns, unless a lease rests on the link. Once a peer that timed out is
//! reached again a cut may have healed, so all that wait are tried at once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use roost_core::ids::NodeId;
use roost_core::time::Instant;
use tokio::sync::Notify;
use tokio::time::error::Elapsed;

/// The first and the longest wait.
const QUICK: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(400));
const GENTLE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));
/// Between any two gentle redials of one node.
const GENTLE_GAP: Duration = Duration::from_millis(25);
/// The least time between two redials of all waiting peers, since links flap under congestion.
const RUSH_GAP: Duration = GENTLE.1;

#[derive(Default)]
pub struct Redials {
    /// Tells the dials that are under way to try afresh.
    pub healed: Arc<Notify>,
    last_gentle: Instant,
    /// The peers that have timed out since they were last reached.
    timed_out: HashSet<NodeId>,
    last_rush: Option<Instant>,
}

impl Redials {
    /// `failures` counts those before this one.
    pub fn next(
        &mut self,
        now: Instant,
        peer: NodeId,
        failures: u32,
        keeps_leases: bool,
        why: &anyhow::Error,
    ) -> Instant {
        let after = |(first, longest): (Duration, Duration)| {
            let wait = (first * (1 << failures.min(8))).min(longest);
            now + wait.mul_f64(0.5 + fastrand::f64() / 2.0)
        };
        self.timed_out.extend(is_timeout(why).then_some(peer));
        if keeps_leases || !is_timeout(why) {
            return after(QUICK);
        }
        self.last_gentle = now.max(self.last_gentle + GENTLE_GAP);
        after(GENTLE) + (self.last_gentle - now)
    }

    /// Returns whether every link that waits for its turn should be dialled now.
    pub fn on_connected(&mut self, now: Instant, peer: NodeId) -> bool {
        let may_rush = self.last_rush.is_none_or(|at| now - at >= RUSH_GAP);
        let rushes = self.timed_out.remove(&peer) && may_rush;
        if rushes {
            self.last_rush = Some(now);
        }
        rushes
    }

    /// All that wait are being dialled, for a peer that either thread has reached.
    pub fn on_healed(&mut self, now: Instant) {
        (self.last_rush, self.last_gentle) = (Some(now), now);
        self.healed.notify_waiters();
    }
}

fn is_timeout(why: &anyhow::Error) -> bool {
    why.is::<Elapsed>() || why.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::TimedOut)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId(1);

    #[test]
    fn the_first_peer_to_be_reached_after_a_cut_ends_the_wait_for_all() {
        let (mut redials, now) = (Redials::default(), Instant(1 << 40));
        let timeout = anyhow::Error::from(io::Error::from(io::ErrorKind::TimedOut));
        for peer in (1..4).map(NodeId) {
            redials.next(now, peer, 0, false, &timeout);
        }
        assert!(!redials.on_connected(now, NodeId(9)), "that one was never cut off");
        assert!(redials.on_connected(now, NodeId(1)));
        assert!(!redials.on_connected(now + RUSH_GAP / 2, NodeId(2)));
        assert!(redials.on_connected(now + RUSH_GAP, NodeId(3)));
    }

    #[test]
    fn links_that_time_out_together_are_redialled_in_turn_and_leases_first() {
        let (mut redials, now) = (Redials::default(), Instant(1 << 40));
        let failure = |kind: io::ErrorKind| anyhow::Error::from(io::Error::from(kind));
        let (timeout, refusal) =
            (failure(io::ErrorKind::TimedOut), failure(io::ErrorKind::ConnectionRefused));
        let waits: Vec<_> =
            (0..240).map(|_| redials.next(now, PEER, 0, false, &timeout) - now).collect();
        assert!(waits.iter().filter(|wait| wait.as_secs() == 0).count() <= 40);

        assert!(redials.next(now, PEER, 99, true, &timeout) - now <= QUICK.1);
        assert!(redials.next(now, PEER, 99, false, &refusal) - now <= QUICK.1);
    }
}
