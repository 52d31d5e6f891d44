//! Moves a busy client's calls to a WebSocket, where each costs both ends less than over HTTP/2.
//!
//! No call waits for the socket. It is opened in the background after a run of calls, and until it
//! is open, or if it never opens, calls go by HTTP. So a bad token, or a proxy that allows no
//! WebSockets, needs no special care.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use tokio::time::timeout;

use super::Gateway;
use crate::transport::ATTEMPT_TIMEOUT;
use crate::transport::http::Http;
use crate::transport::socket::WhenIdle;

/// A handshake costs about as much as this many calls save.
const FIRST_RUN: u32 = 16;
const MAX_RUN: u32 = 1 << 16;

/// Counts the calls that have found no socket since one last gave an answer.
#[derive(Default)]
pub(crate) struct Upgrade(AtomicU32);

impl Upgrade {
    pub fn on_answer(&self) {
        self.0.store(0, Relaxed);
    }

    /// Whether to open one now. Each try that brings no answer doubles the wait for the next.
    fn on_miss(&self) -> bool {
        let misses = self.0.fetch_add(1, Relaxed).wrapping_add(1);
        misses >= FIRST_RUN && (misses.is_power_of_two() || misses.is_multiple_of(MAX_RUN))
    }
}

/// Notes that a call found no socket to `gateway`, and starts to open one if that is due.
pub(crate) fn consider(gateway: &Arc<Gateway>, http: &Arc<Http>) {
    if gateway.upgrade.on_miss() {
        let (gateway, http) = (gateway.clone(), http.clone());
        tokio::spawn(async move {
            let open = gateway.socket.open(&http, &gateway.endpoint, WhenIdle::Close);
            // If the reason matters, the calls over HTTP meet it too.
            let _ = timeout(ATTEMPT_TIMEOUT, open).await;
        });
    }
}
