//! What tasks and threads leave for the driver's next batch.

use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use roost_core::io::Input;
use roost_core::request::Request;
use roost_core::snapshot::{KeeperReport, LentRead};
use roost_core::time::Instant;
use roost_core::turn::FinishedTurn;

use super::tray::Tray;
use crate::clock;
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

/// Each sender is bounded.
#[derive(Default)]
pub struct Inbox {
    state: Mutex<State>,
    /// Only the driver shares a client thread's lock, once a round.
    trays: PerThread<Mutex<Tray>>,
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

    /// Called by a client thread, which it never holds up.
    pub fn push_request(&self, request: Request, asker: Asker) {
        self.push_to_tray(clock::instant, request, asker);
    }

    fn push_to_tray(&self, now: impl FnOnce() -> Instant, request: Request, asker: Asker) {
        let mut tray = self.trays.here().lock();
        let is_first = tray.is_empty();
        tray.push(now, request, asker);
        drop(tray);
        if is_first {
            self.push(Event::Wake);
        }
    }

    /// Whether the calling client thread has more requests than the driver takes.
    pub fn is_full(&self, now: Instant) -> bool {
        self.trays.here().lock().is_full(now)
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
                let mut tray = tray.lock();
                empty.extend(tray.take().map(|(request, asker)| Event::Request(request, asker)));
                if !tray.is_empty() {
                    self.push(Event::Wake);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use roost_core::ids::ObjectKey;
    use roost_core::request::Operation;
    use roost_sdk::Caller;

    use super::*;

    #[test]
    fn a_client_thread_never_waits_for_the_driver_whose_rounds_stay_short_and_take_it_all() {
        let (inbox, object) = (Inbox::default(), ObjectKey::new("t", "hall", "h").unwrap());
        for _ in 0..3 * 1024 {
            let request = Request::new(object.clone(), Operation::Delete, Caller::Itself);
            inbox.push_to_tray(|| Instant(0), request, Asker::on_this_thread(Instant(0)).0);
        }
        let requests_of_round = |()| {
            let mut round = Vec::new();
            inbox.take(&mut round);
            round.iter().filter(|event| matches!(event, Event::Request(..))).count()
        };
        assert_eq!([(); 4].map(requests_of_round), [1024, 1024, 1024, 0]);
    }
}
