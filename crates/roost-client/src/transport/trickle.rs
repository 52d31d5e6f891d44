//! Tells a slow link from a silent gateway.
//!
//! While a long answer trickles in, the gateway is alive, and its other answers may be queued behind
//! that one. So none of its calls is given up. A prompt answer excuses no other call's silence.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// An answer that has been arriving for this long is a slow one.
const SLOW: Duration = Duration::from_millis(250);
/// A slow link pauses for this long when it loses a packet.
pub(super) const PAUSE: Duration = Duration::from_secs(1);
/// 128 kbit/s.
const UPLOAD_BYTES_PER_MS: usize = 16;
/// A gateway waits no longer for a body.
const MAX_UPLOAD: Duration = Duration::from_secs(30);

/// When a part of a slow answer last came from one gateway.
#[derive(Default)]
pub(crate) struct Trickle(Mutex<Option<Instant>>);

impl Trickle {
    /// Notes another part of an answer that `began` to arrive earlier.
    pub fn on_part(&self, began: Instant) {
        let now = Instant::now();
        if now - began >= SLOW {
            *self.last() = Some(now);
        }
    }

    pub fn came_within(&self, span: Duration) -> bool {
        self.last().is_some_and(|last| last.elapsed() < span)
    }

    pub fn is_flowing(&self) -> bool {
        self.came_within(PAUSE)
    }

    pub async fn until_paused(&self) {
        self.until_dry_for(PAUSE).await;
    }

    pub async fn until_dry_for(&self, span: Duration) {
        let dry_at = || self.last().map(|last| last + span).filter(|&at| at > Instant::now());
        while let Some(at) = dry_at() {
            Box::pin(sleep_until(at)).await;
        }
    }

    fn last(&self) -> MutexGuard<'_, Option<Instant>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// Whether a slow link would keep a ping or a probe waiting behind so many bytes.
pub(crate) fn is_long_upload(bytes: usize) -> bool {
    time_to_upload(bytes) >= SLOW
}

/// Buffers on the way hide how far an upload has come, so it gets the time that a slow link needs.
pub(crate) fn time_to_upload(bytes: usize) -> Duration {
    Duration::from_millis((bytes / UPLOAD_BYTES_PER_MS) as u64).min(MAX_UPLOAD)
}
