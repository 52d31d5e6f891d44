//! Proof, from a watch's own connection, that the watch had missed nothing up to some moment.
//!
//! A quiet object, a dead path and a long queue look alike, and a proxy may answer any other request
//! itself. So a watch is current only while such a moment is recent. On a WebSocket it is when an
//! answered ping was sent. On an event stream it is when the node sent its last heartbeat.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use crate::moment::Moment;

/// How often a socket is pinged, and a node sends a heartbeat.
pub(crate) const PROVE_EVERY: Duration = Duration::from_secs(3);
/// If a proof takes this long to come, so may a watch's updates.
pub(crate) const LATE_AFTER: Duration = Duration::from_secs(2);
/// A watch is current for this long after the moment that is proved.
pub(crate) const PROOF_LASTS: Duration = PROVE_EVERY.saturating_add(LATE_AFTER);
/// The node's clock may lose one part in this many, which is twice what NTP may slew a clock by.
const DRIFT_PARTS: u32 = 1000;

/// The latest moment that is proved. At first it is when the watch was asked for.
pub(crate) type Proofs = watch::Receiver<Moment>;

/// Passes on the first proof at once, and then each as it comes, or `None` for one that is late.
/// Ends with the connection.
pub(crate) async fn judge(mut proofs: Proofs, on_proof: impl Fn(Option<Moment>)) {
    // A node may take seconds over its first answer, so that is not held to be late.
    on_proof(Some(*proofs.borrow_and_update()));
    while proofs.changed().await.is_ok() {
        let proof = *proofs.borrow_and_update();
        on_proof((proof.age() < LATE_AFTER).then_some(proof));
    }
}

/// Dates an event stream's heartbeats by the client's own clock.
pub(crate) struct Heartbeats {
    asked_at: Instant,
    /// How much longer the node has been counting than the monotonic clock shows. A sleep adds to it.
    /// So does a heartbeat that would otherwise have come before it was sent.
    missed: Duration,
    heard_at: Moment,
    late_since: Option<Instant>,
    proofs: watch::Sender<Moment>,
}

impl Heartbeats {
    pub fn new(asked_at: Moment) -> Self {
        Self {
            asked_at: asked_at.instant,
            missed: Duration::ZERO,
            heard_at: asked_at,
            late_since: None,
            proofs: watch::Sender::new(asked_at),
        }
    }

    pub fn proofs(&self) -> Proofs {
        self.proofs.subscribe()
    }

    /// Takes one that was sent `elapsed` after the request came. Says whether to keep the stream.
    ///
    /// A request that was held up, a slow clock or a wall clock that is set forward makes every
    /// heartbeat seem late, and only a new stream mends that.
    /// A growing queue is left alone, since a new stream would wait behind it.
    pub fn on_heartbeat(&mut self, elapsed: Duration) -> bool {
        let before = std::mem::replace(&mut self.heard_at, Moment::now());
        let slept = self.heard_at.slept_since(before);
        if slept >= LATE_AFTER {
            return false;
        }
        let (now, elapsed) = (self.heard_at.instant, elapsed + elapsed / DRIFT_PARTS);
        let counted = now - self.asked_at;
        self.missed = (self.missed + slept).max(elapsed.saturating_sub(counted));
        let lateness = counted + self.missed - elapsed;
        self.proofs.send_replace(self.heard_at.earlier_by(lateness));
        self.late_since = (lateness >= LATE_AFTER).then(|| self.late_since.unwrap_or(now));
        self.late_since.is_none_or(|since| now - since < 2 * lateness)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The greatest lateness of heartbeats that come `gap` apart, or `None` if the stream is left.
    async fn worst_of(count: u32, first_after: Duration, gap: Duration) -> Option<Duration> {
        crate::stop_wall_clock_at(std::time::SystemTime::now());
        let (mut heartbeats, mut worst) = (Heartbeats::new(Moment::now()), Duration::ZERO);
        advance(first_after).await;
        for sent in 0..count {
            heartbeats.on_heartbeat(PROVE_EVERY * sent).then_some(())?;
            worst = worst.max(heartbeats.proofs().borrow().age());
            advance(gap).await;
        }
        Some(worst)
    }

    #[tokio::test(start_paused = true)]
    async fn ordinary_drift_makes_no_heartbeat_late_in_a_day() {
        for gap_ms in [2998, 3002] {
            let worst = worst_of(30_000, Duration::ZERO, Duration::from_millis(gap_ms)).await;
            assert_eq!(worst, Some(Duration::ZERO));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_stays_late_is_left_and_one_with_a_growing_queue_is_kept() {
        assert_eq!(worst_of(4, Duration::from_secs(3), PROVE_EVERY).await, None);
        let worst = worst_of(11, Duration::ZERO, 3 * PROVE_EVERY).await;
        assert!(worst > Some(Duration::from_secs(59)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_heartbeat_that_waited_through_a_sleep_proves_nothing() {
        let mut heartbeats = Heartbeats::new(Moment::now());
        crate::stop_wall_clock_at(std::time::SystemTime::now() + Duration::from_mins(1));
        assert!(!heartbeats.on_heartbeat(PROVE_EVERY));
        assert!(heartbeats.proofs().borrow().age() > PROOF_LASTS);
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_grows_by_a_hundredth_is_noticed() {
        assert_eq!(worst_of(100, Duration::ZERO, Duration::from_millis(3030)).await, None);
    }
}
