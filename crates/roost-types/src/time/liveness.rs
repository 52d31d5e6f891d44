//! The failure detector: a peer is silent once it has shown no sign of life for a timeout.
//!
//! What counts as a sign is up to the user: any packet, an ack in one shard, or an echo of our clock.

use std::time::Duration;

use super::Instant;

#[derive(Clone, Copy, Default)]
pub struct Liveness<const TIMEOUT_MILLIS: u128> {
    /// The first and the last of the latest signs that had no silence between them.
    run: Option<(Instant, Instant)>,
}

impl<const TIMEOUT_MILLIS: u128> Liveness<TIMEOUT_MILLIS> {
    const TIMEOUT: Duration = Duration::from_millis(TIMEOUT_MILLIS as u64);

    pub fn heard_at(at: Instant) -> Self {
        Self { run: Some((at, at)) }
    }

    /// Signs may be reported out of order.
    pub fn hear(&mut self, at: Instant) {
        let (first, last) = self.run.filter(|_| !self.is_silent(at)).unwrap_or((at, at));
        self.run = Some((first, last.max(at)));
    }

    /// When it was first heard after its last silence.
    pub fn since(self) -> Option<Instant> {
        self.run.map(|(first, _)| first)
    }

    pub fn last(self) -> Option<Instant> {
        self.run.map(|(_, last)| last)
    }

    /// For ever, if it was never heard.
    pub fn quiet_for(self, now: Instant) -> Duration {
        self.last().map_or(Duration::MAX, |last| now - last)
    }

    pub fn is_silent(self, now: Instant) -> bool {
        self.quiet_for(now) >= Self::TIMEOUT
    }

    /// Whether it is not silent, and has been heard over a whole timeout since it last was.
    pub fn is_steady(self, now: Instant) -> bool {
        !self.is_silent(now) && self.run.is_some_and(|(first, last)| last - first >= Self::TIMEOUT)
    }
}

#[test]
fn a_peer_that_returns_from_a_silence_is_steady_only_after_another_timeout() {
    let (mut peer, at) = (Liveness::<10>::default(), |millis: u64| Instant(millis * 1_000_000));
    assert!(peer.is_silent(at(0)));
    let steady = [0, 9, 10, 5, 20, 29, 30].map(|millis| {
        peer.hear(at(millis));
        peer.is_steady(at(millis))
    });
    assert_eq!(steady, [false, false, true, true, false, false, true]);
    assert_eq!([39, 40].map(|millis| peer.is_silent(at(millis))), [false, true]);
}
