//! What passes between the driver and a thread that serves links.
//!
//! If the driver falls behind, the thread stops reading, so the excess waits with its senders, by
//! priority. If the thread falls behind, messages are dropped as by a full link.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;
use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage, Priority};
use roost_core::route::BEAT;
use roost_core::time::Instant;
use roost_process::side_thread;
use tokio::runtime::{Builder, Handle, Runtime};

use super::mailbox::Mailbox;
use crate::clock;

/// How many far messages the driver takes at once, so that a burst is spread over its rounds.
const PORTION: usize = 16;
/// It also takes all that have waited this long, so that long rounds starve no far peer.
const OVERDUE: Duration = BEAT.saturating_mul(4);
/// No socket is read while a message has waited this long for the driver.
const DRIVER_IS_BEHIND: Duration = Duration::from_millis(20);
/// About a second of a busy node's messages. As many again may wait if they keep leases.
const MAX_UNSENT: usize = 16 << 10;
/// How many steps of handshakes run between two rounds, at most.
const TASKS_PER_ROUND: u32 = 32;

pub struct LinkPort {
    pub runtime: Handle,
    unsent: Mailbox<Order>,
    /// Each with the time at which it was posted.
    arrivals: Mailbox<(Instant, Input)>,
    is_stopped: AtomicBool,
}

pub enum Order {
    Send(NodeId, PeerMessage),
    /// Something that it looks at in each round has changed.
    Look,
}

impl LinkPort {
    /// The runtime is for the thread.
    pub fn new() -> io::Result<(Arc<Self>, Runtime)> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .event_interval(TASKS_PER_ROUND)
            .max_blocking_threads(side_thread::BLOCKING_THREADS)
            .build()?;
        let (unsent, arrivals, is_stopped) = Default::default();
        Ok((
            Arc::new(Self { runtime: runtime.handle().clone(), unsent, arrivals, is_stopped }),
            runtime,
        ))
    }

    /// Takes the messages, and returns how many of them it had no room for.
    pub fn send(&self, messages: &mut Vec<(NodeId, PeerMessage)>) -> usize {
        if messages.is_empty() {
            return 0;
        }
        self.unsent.post(|unsent| {
            let if_none_is_dropped = unsent.len() + messages.len();
            for (peer, message) in messages.drain(..) {
                if unsent.len() < MAX_UNSENT
                    || unsent.len() < 2 * MAX_UNSENT && message.priority() == Priority::Lease
                {
                    unsent.push_back(Order::Send(peer, message));
                }
            }
            if_none_is_dropped - unsent.len()
        })
    }

    /// Has it go round soon.
    pub fn wake(&self) {
        self.unsent.post(|unsent| unsent.extend(unsent.is_empty().then_some(Order::Look)));
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
        self.wake();
    }

    pub fn take_portion(&self, cx: &Context<'_>, inputs: &mut Vec<Input>) {
        self.arrivals.read(Some(cx), |arrivals| take_portion(arrivals, clock::instant, inputs));
    }

    pub fn take_all(&self, cx: &Context<'_>, inputs: &mut Vec<Input>) {
        self.arrivals.read(Some(cx), |arrivals| inputs.extend(arrivals.drain(..).map(|it| it.1)));
    }

    pub fn has_arrivals(&self) -> bool {
        self.arrivals.first(|_| ()).is_some()
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }

    /// Swaps the orders into `empty`.
    pub fn take_orders(&self, empty: &mut VecDeque<Order>) {
        self.unsent.read(None, |unsent| std::mem::swap(unsent, empty));
    }

    /// If there are none, the next wakes the thread.
    pub fn has_orders(&self, cx: &Context<'_>) -> bool {
        self.unsent.read(Some(cx), |unsent| !unsent.is_empty())
    }

    pub fn post_arrivals(&self, inputs: &mut Vec<Input>) {
        if !inputs.is_empty() {
            let now = clock::instant();
            self.arrivals.post(|arrivals| arrivals.extend(inputs.drain(..).map(|it| (now, it))));
        }
    }

    pub fn is_driver_behind(&self, now: Instant) -> bool {
        self.arrivals.first(|&(posted, _)| now - posted >= DRIVER_IS_BEHIND) == Some(true)
    }
}

fn take_portion<T>(
    arrivals: &mut VecDeque<(Instant, T)>,
    now: impl FnOnce() -> Instant,
    to: &mut Vec<T>,
) {
    let mut count = arrivals.len();
    if count > PORTION {
        let now = now();
        count = arrivals.partition_point(|&(posted, _)| now - posted >= OVERDUE).max(PORTION);
    }
    to.extend(arrivals.drain(..count).map(|(_, input)| input));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_is_taken_in_portions_until_it_is_overdue() {
        let (posted, mut taken) = (Instant(1 << 40), Vec::new());
        let mut arrivals = VecDeque::from_iter((0..100).map(|it| (posted, it)));
        arrivals.extend((100..200).map(|it| (posted + BEAT, it)));
        let counts = [0, 3, 4, 4].map(|beats| {
            take_portion(&mut arrivals, || posted + BEAT * beats, &mut taken);
            taken.len()
        });
        assert_eq!(counts, [PORTION, 2 * PORTION, 100, 100 + PORTION]);
        assert!(taken.is_sorted());
    }
}
