//! When to dial a peer again.
//!
//! A refusal costs one packet, and a restarted node should be found soon, so it is retried quickly.
//! A timeout may be congestion, which hundreds of handshakes at once would feed. Those redials
//! wait longer and take turns, unless a lease rests on the link.

use std::io;
use std::time::Duration;

use roost_core::time::Instant;
use tokio::time::error::Elapsed;

/// The first and the longest wait.
const QUICK: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(400));
const GENTLE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(4));
/// Between any two gentle redials of one node.
const GENTLE_GAP: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Redials {
    last_gentle: Instant,
}

impl Redials {
    /// `failures` counts those before this one.
    pub fn next(
        &mut self,
        now: Instant,
        failures: u32,
        keeps_leases: bool,
        why: &anyhow::Error,
    ) -> Instant {
        let after = |(first, longest): (Duration, Duration)| {
            let wait = (first * (1 << failures.min(8))).min(longest);
            now + wait.mul_f64(0.5 + fastrand::f64() / 2.0)
        };
        if keeps_leases || !is_timeout(why) {
            return after(QUICK);
        }
        self.last_gentle = now.max(self.last_gentle + GENTLE_GAP);
        after(GENTLE) + (self.last_gentle - now)
    }
}

fn is_timeout(why: &anyhow::Error) -> bool {
    why.is::<Elapsed>() || why.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::TimedOut)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_that_time_out_together_are_redialled_in_turn_and_leases_first() {
        let (mut redials, now) = (Redials::default(), Instant(1 << 40));
        let failure = |kind: io::ErrorKind| anyhow::Error::from(io::Error::from(kind));
        let (timeout, refusal) =
            (failure(io::ErrorKind::TimedOut), failure(io::ErrorKind::ConnectionRefused));
        let waits: Vec<_> = (0..240).map(|_| redials.next(now, 0, false, &timeout) - now).collect();
        assert!(waits.iter().filter(|wait| wait.as_secs() == 0).count() <= 40);

        assert!(redials.next(now, 99, true, &timeout) - now <= QUICK.1);
        assert!(redials.next(now, 99, false, &refusal) - now <= QUICK.1);
    }
}
