//! What tasks and threads leave for the driver's next batch.

use std::task::{Context, Poll, Waker};

use parking_lot::{Condvar, Mutex};
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::Request;
use roost_core::turn::FinishedTurn;
use tokio::sync::oneshot;

use crate::client::threads::Asker;
use crate::connection::Connection;

pub enum Event {
    Input(Input),
    Request(Request, Asker),
    /// From a thread other than the driver's.
    Turn(FinishedTurn),
    Accepted(Box<Connection>),
    Dialled(NodeId, anyhow::Result<Box<Connection>>),
    /// The faults in force have changed.
    Faults,
    CountLinks(oneshot::Sender<usize>),
    /// The core or the configuration has changed between batches.
    Wake,
    Stop,
}

/// A client thread waits while this many events do, so rounds stay short under any load.
const ROOM: usize = 1024;

/// Each sender is bounded, and every round empties it.
#[derive(Default)]
pub struct Inbox {
    state: Mutex<State>,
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

    /// Holds up the whole calling thread, which must not be the driver's. So its clients feel an
    /// overloaded driver just as they would on its own thread: their sockets are not read.
    pub fn wait_for_room(&self) {
        self.emptied.wait_while(&mut self.state.lock(), |state| state.events.len() >= ROOM);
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
        self.emptied.notify_all();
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
                    inbox.wait_for_room();
                    inbox.push(Event::Wake);
                }
            });
            while taken < 10 * ROOM {
                while inbox.state.lock().events.len() < ROOM {
                    thread::yield_now();
                }
                let mut round = Vec::new();
                inbox.take(&mut round);
                assert_eq!(round.len(), ROOM);
                taken += round.len();
            }
        });
    }
}
