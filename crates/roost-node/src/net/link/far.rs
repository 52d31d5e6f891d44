//! The thread that serves far links and makes all handshakes, so that no near write waits for either.
//!
//! While it is busy it goes round once a [`BEAT`], and nothing wakes it in between. If the driver
//! falls behind, it stops reading, so the excess waits with its senders, by priority. If it falls
//! behind itself, messages are dropped as by a full link.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, thread};

use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage, Priority};
use roost_core::route::{BEAT, Beat};
use roost_core::time::Instant;
use roost_process::side_thread::{self, exit_on_panic};
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::coop::unconstrained;

use super::handshake;
use super::mailbox::Mailbox;
use super::set::LinkSet;
use crate::clock::{self, Alarm};
use crate::net::{Net, Side};

/// How many messages the driver takes at once, so that a burst is spread over its rounds.
const PORTION: usize = 16;
/// It also takes all that have waited this long, so that long rounds starve no far peer.
const OVERDUE: Duration = BEAT.saturating_mul(4);
/// No socket is read while a message has waited this long for the driver.
const DRIVER_IS_BEHIND: Duration = Duration::from_millis(20);
/// About a second of a busy node's messages. As many again may wait if they keep leases.
const MAX_UNSENT: usize = 16 << 10;
/// How many steps of handshakes run between two rounds, at most.
const TASKS_PER_ROUND: u32 = 32;

/// What the thread shares with the rest of its node.
pub struct FarThread {
    pub handshakes: Handle,
    unsent: Mailbox<Order>,
    /// Each with the time at which it was posted.
    arrivals: Mailbox<(Instant, Input)>,
    is_stopped: AtomicBool,
}

enum Order {
    Send(NodeId, PeerMessage),
    /// Something that it looks at in each round has changed.
    Look,
}

impl FarThread {
    /// The runtime is for [`serve`].
    pub fn new() -> io::Result<(Arc<Self>, Runtime)> {
        let runtime = Builder::new_current_thread()
            .enable_all()
            .event_interval(TASKS_PER_ROUND)
            .max_blocking_threads(side_thread::BLOCKING_THREADS)
            .build()?;
        let (handshakes, (unsent, arrivals, is_stopped)) =
            (runtime.handle().clone(), Default::default());
        Ok((Arc::new(Self { handshakes, unsent, arrivals, is_stopped }), runtime))
    }

    /// Takes the messages, and returns how many of them it had no room for.
    pub(super) fn send(&self, messages: &mut Vec<(NodeId, PeerMessage)>) -> usize {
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

    pub(super) fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
        self.wake();
    }

    pub(super) fn take_portion(&self, cx: &Context<'_>, inputs: &mut Vec<Input>) {
        self.arrivals.read(Some(cx), |arrivals| take_portion(arrivals, clock::instant, inputs));
    }

    pub(super) fn has_arrivals(&self) -> bool {
        self.arrivals.first(|_| ()).is_some()
    }

    fn is_driver_behind(&self, now: Instant) -> bool {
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

/// Accepts peers, and starts the far thread on its `runtime` if the node has one.
pub fn serve(node: &Net, listener: TcpListener, runtime: Option<Runtime>) -> io::Result<()> {
    let Some((far, runtime)) = node.far.clone().zip(runtime) else {
        tokio::spawn(handshake::accept(node.clone(), listener));
        return Ok(());
    };
    let mut rounds = {
        let _inside = runtime.enter();
        tokio::spawn(handshake::accept(node.clone(), TcpListener::from_std(listener.into_std()?)?));
        let (links, alarm) = (LinkSet::new(node.clone(), Side::Far), Alarm::new()?);
        let (beat, orders, inputs) = Default::default();
        Rounds { far, links, alarm, beat, orders, inputs }
    };
    side_thread::spawn("far-links", move || {
        exit_on_panic(|| runtime.block_on(unconstrained(poll_fn(move |cx| rounds.poll(cx)))));
    })
}

struct Rounds {
    far: Arc<FarThread>,
    links: LinkSet,
    alarm: Alarm,
    beat: Beat,
    orders: VecDeque<Order>,
    inputs: Vec<Input>,
}

impl Rounds {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.far.is_stopped.load(Relaxed) {
            return Poll::Ready(());
        }
        self.beat.round_for(clock::instant());
        let due = self.go_round(cx);
        // In the runtime, each packet would wake the thread.
        thread::sleep(self.beat.rests_until() - clock::instant());
        let has_orders = self.far.unsent.read(Some(cx), |orders| !orders.is_empty());
        match has_orders || self.links.has_news() {
            true => cx.waker().wake_by_ref(),
            false => self.alarm.wake_by(cx, due),
        }
        Poll::Pending
    }

    /// Says when the links next have work.
    fn go_round(&mut self, cx: &mut Context<'_>) -> Instant {
        let Self { far, links, orders, inputs, .. } = self;
        far.unsent.read(None, |unsent| std::mem::swap(unsent, orders));
        // Only now, so that the links know every map that these messages were made by.
        links.follow_config(inputs);
        links.take_events();
        let now = clock::instant();
        if !far.is_driver_behind(now) {
            links.receive(cx, inputs);
        }
        if !inputs.is_empty() {
            let now = clock::instant();
            far.arrivals.post(|arrivals| arrivals.extend(inputs.drain(..).map(|it| (now, it))));
        }
        for order in orders.drain(..) {
            if let Order::Send(peer, message) = order {
                links.send(now, peer, &message);
            }
        }
        links.transmit()
    }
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
