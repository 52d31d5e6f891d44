//! What tasks and threads leave for the driver's next batch.

use std::task::{Context, Poll, Waker};

use parking_lot::{Condvar, Mutex};
use roost_core::io::Input;
use roost_core::request::Request;
use roost_core::snapshot::{KeeperReport, LentRead};
use roost_core::turn::FinishedTurn;

use crate::hub::client_threads::{Asker, PerThread};

pub enum Event {
    Input(Input),
    Request(Request, Asker),
    /// From a thread other than the driver's.
    Turn(FinishedTurn),
    Read(Box<LentRead>),
    Keeper(Box<KeeperReport>),
    /// Something has been left for the links.
    ForLinks,
    /// The core or the configuration has changed between batches.
    Wake,
    Stop,
}

/// A client thread waits while this many of its requests do, so rounds stay short under any load.
const ROOM: usize = 1024;

/// Each sender is bounded, and every round empties it.
#[derive(Default)]
pub struct Inbox {
    state: Mutex<State>,
    trays: PerThread<Tray>,
}

/// One client thread's requests. Only the driver shares its lock, once a round.
#[derive(Default)]
struct Tray {
    requests: Mutex<Vec<Event>>,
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
        requests.push(event);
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
        if !empty.is_empty() {
            for tray in self.trays.iter() {
                empty.append(&mut tray.requests.lock());
                tray.emptied.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn a_client_thread_that_floods_the_inbox_never_gets_more_than_one_round_ahead() {
        let (inbox, mut taken) = (Inbox::default(), 0);
        thread::scope(|scope| {
            scope.spawn(|| {
                for _ in 0..10 * ROOM {
                    inbox.push_to_tray(Event::ForLinks);
                }
            });
            while taken < 10 * ROOM {
                while inbox.trays.here().requests.lock().len() < ROOM {
                    thread::yield_now();
                }
                let mut round = Vec::new();
                inbox.take(&mut round);
                round.retain(|event| matches!(event, Event::ForLinks));
                assert_eq!(round.len(), ROOM);
                taken += round.len();
            }
        });
    }
}
