//! Remembers that a gateway speaks only HTTP/1.1, as a proxy with its default settings does.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

/// HTTP/2 is then tried again, since the proxy may have changed.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Fallback {
    has_spoken_http2: AtomicBool,
    /// Spares most calls the lock.
    has_refused_http2: AtomicBool,
    until: Mutex<Option<Instant>>,
}

impl Fallback {
    pub fn is_on(&self) -> bool {
        self.has_refused_http2.load(Relaxed) && self.until().is_some_and(|at| Instant::now() < at)
    }

    pub fn on_http2(&self) {
        self.has_spoken_http2.store(true, Relaxed);
        self.has_refused_http2.store(false, Relaxed);
    }

    /// Some servers of HTTP/1.1 hang up without a word. So does a node that is full or stopping,
    /// which must not be sent a connection for each call.
    pub fn on_failed_greeting(&self, error: &io::Error) {
        let sent_something_else = error.kind() == io::ErrorKind::Unsupported;
        if sent_something_else || !self.has_spoken_http2.load(Relaxed) {
            *self.until() = Some(Instant::now() + REMEMBERED_FOR);
            self.has_refused_http2.store(true, Relaxed);
        }
    }

    fn until(&self) -> MutexGuard<'_, Option<Instant>> {
        self.until.lock().expect("nothing panics under this lock")
    }
}
