//! When a batch ends.
//!
//! Ending one costs a packet to each peer and a sync in three sites, whatever it holds. So it stays
//! open while clients keep the node busy, though reads are answered all along. A node with time to
//! spare ends each batch as soon as it has nothing else to do.

use std::time::Duration;

use roost_core::time::Instant;

fn setting(name: &str, default: u64) -> Duration {
    Duration::from_micros(std::env::var(name).map_or(default, |it| it.parse().unwrap()))
}
static LONGEST: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| setting("ROOST_HOLD_US", 2000));
static LINGER: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| setting("ROOST_LINGER_US", 150));

/// A batch with this many requests waits through short gaps between them.
const CROWDED: u32 = 8;

#[derive(Default)]
pub struct Batch {
    requests: u32,
    began: Instant,
    last_request: Instant,
    /// A request has come since [`Self::open_until`] was last asked.
    is_growing: bool,
}

impl Batch {
    pub fn on_request(&mut self, now: Instant) {
        if self.requests == 0 {
            self.began = now;
        }
        (self.requests, self.last_request, self.is_growing) = (self.requests + 1, now, true);
    }

    /// When to ask again, or `None` to end the batch now.
    pub fn open_until(&mut self, now: Instant) -> Option<Instant> {
        let is_growing = std::mem::take(&mut self.is_growing);
        let (latest, lingers_until) = (self.began + *LONGEST, self.last_request + *LINGER);
        if now < latest && is_growing {
            Some(now)
        } else if now < latest && self.requests >= CROWDED && now < lingers_until {
            Some(lingers_until.min(latest))
        } else {
            self.requests = 0;
            None
        }
    }
}
