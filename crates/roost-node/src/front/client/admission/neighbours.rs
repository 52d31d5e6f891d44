//! The calm neighbours that a full node names to the clients whom it refuses.

use std::time::Duration;

use parking_lot::Mutex;
use roost_core::time::Instant;

use crate::hub::client_threads::PerThread;

/// As often as neighbours report.
const ASK_EVERY: Duration = Duration::from_millis(200);

/// Their URLs, and when the core was asked.
#[derive(Default)]
pub struct CalmNeighbours(PerThread<Mutex<(Vec<String>, Instant)>>);

impl CalmNeighbours {
    /// One at random, so that a crowd fills no other. `ask_core` gives `None` if it would have to wait.
    pub fn pick(
        &self,
        now: Instant,
        ask_core: impl FnOnce() -> Option<Vec<String>>,
    ) -> Option<String> {
        let (urls, asked) = &mut *self.0.here().lock();
        if now - *asked >= ASK_EVERY
            && let Some(calm) = ask_core()
        {
            (*urls, *asked) = (calm, now);
        }
        fastrand::choice(urls.iter()).cloned()
    }
}
