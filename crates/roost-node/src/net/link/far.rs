//! The thread that serves far links and makes all handshakes, so that no near write waits for either.
//!
//! While it is busy it goes round once a [`Beat`], and nothing wakes it in between.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::{io, thread};

use roost_core::io::Input;
use roost_core::route::Beat;
use roost_core::time::Instant;
use roost_process::side_thread::{self, exit_on_panic};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::task::coop::unconstrained;

use super::handshake;
use super::set::LinkSet;
use crate::clock::{self, Alarm};
use crate::net::far_port::{FarPort, Order};
use crate::net::{Net, Side};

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
    far: Arc<FarPort>,
    links: LinkSet,
    alarm: Alarm,
    beat: Beat,
    orders: VecDeque<Order>,
    inputs: Vec<Input>,
}

impl Rounds {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if self.far.is_stopped() {
            return Poll::Ready(());
        }
        self.beat.round_for(clock::instant());
        let due = self.go_round(cx);
        // In the runtime, each packet would wake the thread.
        thread::sleep(self.beat.rests_until() - clock::instant());
        match self.far.has_orders(cx) || self.links.has_news() {
            true => cx.waker().wake_by_ref(),
            false => self.alarm.wake_by(cx, due),
        }
        Poll::Pending
    }

    /// Says when the links next have work.
    fn go_round(&mut self, cx: &mut Context<'_>) -> Instant {
        let Self { far, links, orders, inputs, .. } = self;
        far.take_orders(orders);
        // Only now, so that the links know every map that these messages were made by.
        links.follow_config(inputs);
        links.take_events();
        let now = clock::instant();
        if !far.is_driver_behind(now) {
            links.receive(cx, inputs);
        }
        far.post_arrivals(inputs);
        for order in orders.drain(..) {
            if let Order::Send(peer, message) = order {
                links.send(now, peer, &message);
            }
        }
        links.transmit()
    }
}
