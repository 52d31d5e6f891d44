//! A thread that serves a set of links for the driver, which reaches it by a [`LinkPort`].

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::{io, thread};

use roost_core::io::Input;
use roost_core::route::BEAT;
use roost_core::time::Instant;
use roost_process::side_thread::{self, exit_on_panic};
use tokio::runtime::Runtime;
use tokio::task::coop::unconstrained;

use super::set::LinkSet;
use crate::clock::{self, Alarm};
use crate::net::port::{LinkPort, Order};

pub struct LinkThread {
    port: Arc<LinkPort>,
    alarm: Alarm,
    orders: VecDeque<Order>,
    inputs: Vec<Input>,
}

impl LinkThread {
    /// Calls `serve` whenever it is woken, until the port is stopped. That must end with a wait.
    pub fn start(
        name: &str,
        (port, runtime): (Arc<LinkPort>, Runtime),
        mut serve: impl FnMut(&mut Self, &mut Context<'_>) + Send + 'static,
    ) -> io::Result<()> {
        let alarm = {
            let _inside = runtime.enter();
            Alarm::new()?
        };
        let mut this = Self { port, alarm, orders: VecDeque::new(), inputs: Vec::new() };
        let rounds = poll_fn(move |cx| {
            serve(&mut this, cx);
            if this.port.is_stopped() { Poll::Ready(()) } else { Poll::Pending }
        });
        side_thread::spawn(name, move || exit_on_panic(|| runtime.block_on(unconstrained(rounds))))
    }

    /// Says when the links next have work.
    pub fn go_round(&mut self, cx: &mut Context<'_>, links: &mut LinkSet) -> Instant {
        let Self { port, orders, inputs, .. } = self;
        port.take_orders(orders);
        // Only now, so that the links know every map that these messages were made by.
        links.follow_config();
        links.take_events();
        if !orders.is_empty() {
            links.send_all(orders);
            links.transmit();
        }
        let is_driver_behind = port.is_driver_behind(clock::instant());
        if !is_driver_behind {
            links.receive(cx, inputs);
        }
        port.post_arrivals(inputs);
        let due = links.transmit();
        match (is_driver_behind, links.has_news()) {
            (true, _) => clock::instant() + BEAT,
            (false, true) => Instant::default(),
            (false, false) => due,
        }
    }

    /// While it has no links, the only orders are wake-ups.
    pub fn drop_orders(&mut self) {
        self.port.take_orders(&mut self.orders);
        self.orders.clear();
    }

    /// Nothing wakes it meanwhile, where in its runtime each packet would.
    pub fn rest(&self, until: Instant) {
        thread::sleep(until - clock::instant());
    }

    /// For an order, a socket or that time.
    pub fn wait(&mut self, cx: &mut Context<'_>, until: Option<Instant>) {
        if self.port.has_orders(cx) {
            cx.waker().wake_by_ref();
        } else if let Some(until) = until {
            self.alarm.wake_by(cx, until);
        }
    }
}
