//! What tasks and threads leave for the driver's next batch.

use std::task::Waker;

use parking_lot::Mutex;
use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::request::{Request, Response};
use roost_core::turn::FinishedTurn;
use tokio::sync::oneshot;

use crate::link::Connection;

pub enum Event {
    Input(Input),
    Request(Request, oneshot::Sender<Response>),
    /// From a thread other than the driver's.
    Turn(FinishedTurn),
    Accepted(Box<Connection>),
    Dialled(NodeId, anyhow::Result<Box<Connection>>),
    /// The faults in force have changed.
    Faults,
    CountLinks(oneshot::Sender<usize>),
    /// The core or the charter has changed between batches.
    Wake,
    Stop,
}

/// Needs no bound of its own: each sender is bounded, and every batch empties it.
#[derive(Default)]
pub struct Inbox(Mutex<(Vec<Event>, Option<Waker>)>);

impl Inbox {
    pub fn push(&self, event: Event) {
        let waker = {
            let (events, waker) = &mut *self.0.lock();
            events.push(event);
            waker.take()
        };
        if let Some(waker) = waker {
            waker.wake();
        }
    }

    pub fn has_events(&self) -> bool {
        !self.0.lock().0.is_empty()
    }

    /// Swaps the events into `empty`, and has the next one wake the driver.
    pub fn take(&self, empty: &mut Vec<Event>, driver: &Waker) {
        let (events, waker) = &mut *self.0.lock();
        std::mem::swap(events, empty);
        waker.get_or_insert_with(|| driver.clone());
    }
}
