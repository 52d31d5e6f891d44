//! The idle connections of `fetch`. Each serves only the tenant and the server that it was opened for.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use http::HeaderMap;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::connection::Connection;

/// Many servers close after 5 s, and a request that crosses the closing is lost.
const KEPT_FOR: Duration = Duration::from_secs(4);
/// For the way of the last answer here, and of the next request there.
const ROUND_TRIP: Duration = Duration::from_secs(1);

/// How long a connection may be used again after an answer with these headers.
pub fn lifetime(answer: &HeaderMap) -> Duration {
    let terms = answer.get("keep-alive").and_then(|it| it.to_str().ok()).unwrap_or_default();
    let seconds = terms.split(',').find_map(|it| it.trim().strip_prefix("timeout=")?.parse().ok());
    seconds.map_or(KEPT_FOR, |it| Duration::from_secs(it).saturating_sub(ROUND_TRIP).min(KEPT_FOR))
}

#[derive(Clone, PartialEq)]
pub struct Origin {
    pub tenant: String,
    pub is_secure: bool,
    /// Its name and port.
    pub server: String,
}

pub struct Kept {
    /// Past this many, the oldest is closed.
    most: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The oldest is first.
    idle: VecDeque<Idle>,
    is_swept: bool,
}

struct Idle {
    origin: Origin,
    /// It is closed then, so in the order in which they were kept.
    until: Instant,
    usable_until: Instant,
    connection: Connection,
}

impl Kept {
    pub fn new(most: usize) -> Arc<Self> {
        Arc::new(Self { most, state: Mutex::default() })
    }

    /// The one that was last used, of those that lead to any of `addresses` and are still open.
    pub fn take(&self, origin: &Origin, addresses: &[SocketAddr]) -> Option<Connection> {
        let fits = |it: &Idle| addresses.contains(&it.connection.address) && it.origin == *origin;
        loop {
            let Idle { usable_until, mut connection, .. } = {
                let idle = &mut self.state.lock().idle;
                idle.remove(idle.iter().rposition(fits)?)?
            };
            if Instant::now() < usable_until && connection.is_idle() {
                return Some(connection);
            }
        }
    }

    pub fn keep(self: &Arc<Self>, origin: Origin, mut connection: Connection, lifetime: Duration) {
        if lifetime.is_zero() || !connection.is_idle() {
            return;
        }
        let mut state = self.state.lock();
        let [until, usable_until] = [KEPT_FOR, lifetime].map(|it| Instant::now() + it);
        state.idle.push_back(Idle { origin, until, usable_until, connection });
        let _closed = (state.idle.len() > self.most).then(|| state.idle.pop_front());
        let was_swept = std::mem::replace(&mut state.is_swept, true);
        drop(state);
        if !was_swept {
            tokio::spawn(Arc::clone(self).sweep());
        }
    }

    /// Ends once none is left.
    async fn sweep(self: Arc<Self>) {
        while let Some(next) = self.close_old() {
            sleep_until(next).await;
        }
    }

    fn close_old(&self) -> Option<Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let old = state.idle.partition_point(|it| it.until <= now);
        let _closed = Vec::from_iter(state.idle.drain(..old));
        let next = state.idle.front().map(|it| it.until);
        state.is_swept = next.is_some();
        drop(state);
        next
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::super::connection::tests::used_once;
    use super::*;

    fn bank() -> Origin {
        Origin { tenant: "acme".into(), is_secure: true, server: "bank.test:443".into() }
    }

    fn address(last: u8) -> SocketAddr {
        ([127, 0, 0, last], 443).into()
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_serves_only_its_own_origin_and_only_while_the_name_has_its_address() {
        let (kept, (connection, _server)) = (Kept::new(9), used_once(address(1)).await);
        kept.keep(bank(), connection, KEPT_FOR);
        for other in [
            Origin { tenant: "bolt".into(), ..bank() },
            Origin { is_secure: false, ..bank() },
            Origin { server: "shop.test:443".into(), ..bank() },
        ] {
            assert!(kept.take(&other, &[address(1)]).is_none());
        }
        assert!(kept.take(&bank(), &[address(2)]).is_none());
        assert!(kept.take(&bank(), &[address(2), address(1)]).is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_not_used_in_the_last_second_that_its_server_has_announced() {
        let answer = HeaderMap::from_iter([(
            "keep-alive".parse().unwrap(),
            "timeout=2, max=9".parse().unwrap(),
        )]);
        for (idle_ms, is_used) in [(999, true), (1000, false)] {
            let (kept, (connection, _server)) = (Kept::new(9), used_once(address(1)).await);
            kept.keep(bank(), connection, lifetime(&answer));
            tokio::time::advance(Duration::from_millis(idle_ms)).await;
            assert_eq!(kept.take(&bank(), &[address(1)]).is_some(), is_used);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_is_closed_to_make_room_and_the_rest_once_they_are_old() {
        let (kept, began, mut servers) = (Kept::new(1), Instant::now(), Vec::new());
        for _ in 0..2 {
            let (connection, server) = used_once(address(1)).await;
            kept.keep(bank(), connection, KEPT_FOR);
            servers.push(server);
        }
        for (mut server, closed_after) in servers.into_iter().zip([Duration::ZERO, KEPT_FOR]) {
            assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
            assert_eq!(began.elapsed(), closed_after);
        }
    }
}
