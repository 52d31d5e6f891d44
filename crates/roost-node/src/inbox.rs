//! What tasks and threads leave for the driver's next batch.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker};

use parking_lot::{Condvar, Mutex};
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::Request;
use roost_core::snapshot::KeeperReport;
use roost_core::turn::FinishedTurn;
use smallvec::SmallVec;
use tokio::sync::oneshot;

use crate::client::threads::{Asker, PerThread};
use crate::config::MAX_CLIENT_THREADS;
use crate::connection::Connection;
use crate::connection::frame::Errand;

pub enum Event {
    Input(Input),
    Request(Request, Asker),
    /// From a thread other than the driver's.
    Turn(FinishedTurn),
    Keeper(Box<KeeperReport>),
    Accepted(Box<Connection>),
    Dialled(NodeId, anyhow::Result<Box<Connection>>),
    /// The faults in force have changed.
    Faults,
    /// To be sent to that peer.
    Errand(NodeId, Errand),
    CountLinks(oneshot::Sender<usize>),
    /// The core or the configuration has changed between batches.
    Wake,
    Stop,
}

/// A client thread waits while this many of its requests do.
const ROOM: usize = 1024;
/// A round takes no more new requests, so that it stays short under any load. The excess then waits for
/// client threads, which refuse it at no cost to the shards that this node leads or follows.
const REQUESTS_PER_ROUND: usize = 256;

/// Each sender is bounded.
#[derive(Default)]
pub struct Inbox {
    state: Mutex<State>,
    trays: PerThread<Tray>,
}

/// One client thread's requests. Only the driver shares its lock, once a round.
#[derive(Default)]
struct Tray {
    requests: Mutex<VecDeque<Event>>,
    emptied: Condvar,
}

#[derive(Default)]
struct State {
    events: Vec<Event>,
    /// Only while the driver waits. Otherwise it will look anyway, and a push wakes nobody.
    driver: Option<Waker>,
}

impl Inbox {
    pub fn push(&self, event: Event) {
        let driver = {
            let mut state = self.state.lock();
            state.events.push(event);
            state.driver.take()
        };
        if let Some(driver) = driver {
            driver.wake();
        }
    }

    /// Called by a client thread, and holds up that whole thread while its tray is full. So its
    /// clients feel an overloaded driver as they would on its own thread: their sockets are not read.
    pub fn push_request(&self, request: Request, asker: Asker) {
        self.push_to_tray(Event::Request(request, asker));
    }

    fn push_to_tray(&self, event: Event) {
        let tray = self.trays.here();
        let mut requests = tray.requests.lock();
        tray.emptied.wait_while(&mut requests, |requests| requests.len() >= ROOM);
        requests.push_back(event);
        if requests.len() == 1 {
            drop(requests);
            self.push(Event::Wake);
        }
    }

    /// Has the next event wake the driver, unless one has come already.
    pub fn poll_events(&self, cx: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if !state.events.is_empty() {
            return Poll::Ready(());
        }
        state.driver = Some(cx.waker().clone());
        Poll::Pending
    }

    /// Swaps the events into `empty`.
    pub fn take(&self, empty: &mut Vec<Event>) {
        let mut state = self.state.lock();
        std::mem::swap(&mut state.events, empty);
        state.driver = None;
        drop(state);
        // A request in a tray has been announced by an event, or is about to be.
        if !empty.is_empty() && self.take_requests(empty) {
            self.push(Event::Wake);
        }
    }

    /// Shares a round's requests evenly among the trays that have any. Returns whether some are left.
    fn take_requests(&self, events: &mut Vec<Event>) -> bool {
        let lengths = self.trays.iter().map(|tray| (tray.requests.lock().len(), tray));
        let mut filled: SmallVec<[_; MAX_CLIENT_THREADS]> = lengths.filter(|it| it.0 > 0).collect();
        // What the shorter ones leave of their shares goes to the longer.
        filled.sort_unstable_by_key(|&(length, _)| length);
        let (mut room, mut has_more) = (REQUESTS_PER_ROUND, false);
        for (served, (_, tray)) in filled.iter().enumerate() {
            let mut requests = tray.requests.lock();
            let count = requests.len().min(room / (filled.len() - served));
            events.extend(requests.drain(..count));
            room -= count;
            has_more |= !requests.is_empty();
            drop(requests);
            tray.emptied.notify_one();
        }
        has_more
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_client_thread_that_floods_the_inbox_gets_only_a_tray_ahead_and_lengthens_no_round() {
        let (inbox, mut taken) = (Inbox::default(), 0);
        thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..10 * ROOM {
                    inbox.push_to_tray(Event::Faults);
                }
            });
            while taken < 10 * ROOM {
                let waiting = || inbox.trays.here().requests.lock().len();
                while waiting() < ROOM.min(10 * ROOM - taken) {
                    thread::yield_now();
                }
                assert!(waiting() <= ROOM);
                let mut round = Vec::new();
                inbox.take(&mut round);
                round.retain(|event| matches!(event, Event::Faults));
                assert_eq!(round.len(), REQUESTS_PER_ROUND);
                taken += round.len();
            }
        });
    }
}
