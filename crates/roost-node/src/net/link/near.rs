//! The near links of one side, which the driver either serves or has [lent](super::lending) to a thread.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::task::Context;

use parking_lot::{Mutex, MutexGuard};
use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage};
use roost_core::time::Instant;

use super::busy_meter::BusyMeter;
use super::set::LinkSet;
use super::thread::LinkThread;
use crate::clock;
use crate::net::port::LinkPort;

pub struct NearLinks {
    /// `None` while they are lent.
    links: Option<LinkSet>,
    borrower: Option<Borrower>,
    /// For the borrower, until they are [passed on](Self::pass_on).
    messages: Vec<(NodeId, PeerMessage)>,
}

struct Borrower {
    port: Arc<LinkPort>,
    loan: Arc<Mutex<Loan>>,
}

/// The thread locks it for each round. The driver only tries to, since a thread that has lost its core
/// in mid-round must not hold it up.
#[derive(Default)]
struct Loan {
    links: Option<LinkSet>,
    has_moved: bool,
    meter: BusyMeter,
    /// How busy the thread has been with these links, once that is known.
    busy: Option<f64>,
}

impl NearLinks {
    pub fn new(links: LinkSet, may_lend: bool) -> io::Result<Self> {
        let borrower = may_lend.then(Borrower::start).transpose()?;
        Ok(Self { links: Some(links), borrower, messages: Vec::new() })
    }

    pub fn are_lent(&self) -> bool {
        self.links.is_none()
    }

    /// Returns whether it did.
    pub fn try_lend(&mut self) -> bool {
        let borrower = self.borrower.as_ref().filter(|_| self.links.is_some());
        let Some((mut loan, port)) = borrower.and_then(Borrower::try_lock) else { return false };
        *loan = Loan { links: self.links.take(), ..Loan::default() };
        port.wake();
        true
    }

    /// Takes the links back if the share of a core that their thread uses `fits`. Returns whether it did.
    pub fn try_take_back(
        &mut self,
        cx: &Context<'_>,
        inputs: &mut Vec<Input>,
        fits: impl FnOnce(f64) -> bool,
    ) -> bool {
        let borrower = self.borrower.as_ref().filter(|_| self.messages.is_empty());
        let Some((mut loan, port)) = borrower.and_then(Borrower::try_lock) else { return false };
        if loan.busy.take_if(|busy| fits(*busy)).is_none() {
            return false;
        }
        let links = self.links.insert(loan.links.take().expect("it was busy with them"));
        let mut orders = VecDeque::new();
        links.move_to_this_thread();
        port.take_all(cx, inputs);
        port.take_orders(&mut orders);
        links.follow_config();
        links.take_events();
        links.send_all(&mut orders);
        true
    }

    pub fn receive(&mut self, cx: &mut Context<'_>, inputs: &mut Vec<Input>) {
        match &mut self.links {
            Some(links) => links.receive(cx, inputs),
            None => self.port().take_all(cx, inputs),
        }
    }

    /// Whether [`Self::receive`] has work.
    pub fn has_news(&self) -> bool {
        self.links.as_ref().map_or_else(|| self.port().has_arrivals(), LinkSet::has_news)
    }

    pub fn follow_config(&mut self) {
        self.do_or_wake(LinkSet::follow_config);
    }

    pub fn take_events(&mut self) {
        self.do_or_wake(LinkSet::take_events);
    }

    /// Queues a message, for [`Self::transmit`] or [`Self::pass_on`].
    pub fn send(&mut self, now: Instant, peer: NodeId, message: PeerMessage) {
        match &mut self.links {
            Some(links) => links.send(now, peer, &message),
            None => self.messages.push((peer, message)),
        }
    }

    /// As [`LinkSet::transmit`], unless they are lent.
    pub fn transmit(&mut self) -> Option<Instant> {
        self.links.as_mut().map(LinkSet::transmit)
    }

    /// Gives the borrower its messages, and returns how many of them it had no room for.
    pub fn pass_on(&mut self) -> usize {
        self.borrower.as_ref().map_or(0, |it| it.port.send(&mut self.messages))
    }

    /// The borrower does such things in each round.
    fn do_or_wake(&mut self, work: fn(&mut LinkSet)) {
        match &mut self.links {
            Some(links) => work(links),
            None => self.port().wake(),
        }
    }

    fn port(&self) -> &LinkPort {
        &self.borrower.as_ref().expect("the links are lent").port
    }
}

impl Borrower {
    fn start() -> io::Result<Self> {
        let ((port, runtime), loan) = (LinkPort::new()?, Arc::<Mutex<Loan>>::default());
        let borrowed = Arc::clone(&loan);
        LinkThread::start("near-links", (Arc::clone(&port), runtime), move |thread, cx| {
            let due = borrowed.lock().serve(thread, cx);
            thread.wait(cx, due);
        })?;
        Ok(Self { port, loan })
    }

    fn try_lock(&self) -> Option<(MutexGuard<'_, Loan>, &LinkPort)> {
        Some((self.loan.try_lock()?, &self.port))
    }
}

impl Drop for Borrower {
    fn drop(&mut self) {
        self.port.stop();
    }
}

impl Loan {
    fn serve(&mut self, thread: &mut LinkThread, cx: &mut Context<'_>) -> Option<Instant> {
        let Some(links) = &mut self.links else {
            thread.drop_orders();
            return None;
        };
        if !std::mem::replace(&mut self.has_moved, true) {
            links.move_to_this_thread();
        }
        let began = clock::instant();
        self.busy = self.meter.review(began, clock::thread_time).map(|it| it.wanted).or(self.busy);
        let due = thread.go_round(cx, links);
        self.meter.count_round(began, clock::instant());
        Some(due)
    }
}
