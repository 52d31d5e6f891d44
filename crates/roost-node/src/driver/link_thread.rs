//! Runs the node's links on the driver's thread, or on one of their own while the driver is full.
//!
//! Their sockets, TLS and encoding are then no part of a round. A move in either direction keeps the
//! order of what is sent and of what arrives, and closes no connection.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use roost_core::ids::NodeId;
use roost_core::io::{Input, PeerMessage};
use roost_core::time::Instant;
use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::coop::unconstrained;

use crate::clock::Alarm;
use crate::connection::Connection;
use crate::inbox::Event;
use crate::link::Links;
use crate::side_thread::exit_on_panic;
use crate::{Handle, side_thread};

/// The thread reads no more while the driver has left so many readings of the links untaken. So an
/// overloaded node's peers feel it as they would without the thread, and its memory is bounded.
const MAX_READINGS: u32 = 16;
const NEVER: Instant = Instant(u64::MAX);

/// What the driver wants of the links.
pub enum Command {
    Send(Instant, NodeId, PeerMessage),
    Accepted(Box<Connection>),
    Dialled(NodeId, anyhow::Result<Box<Connection>>),
    /// The faults in force have changed.
    Faults,
    Count(oneshot::Sender<usize>),
}

/// The driver's end.
pub struct LinkThread {
    shared: Arc<Shared>,
    /// The links, unless the thread has them.
    here: Option<Links>,
    /// For the thread, which gets each round's at once.
    commands: Vec<Command>,
    has_started: bool,
}

struct Shared {
    node: Handle,
    /// Locked for each of the thread's passes, and before `mailbox`.
    away: Mutex<Option<Links>>,
    mailbox: Mutex<Mailbox>,
    thread: AtomicWaker,
}

#[derive(Default)]
struct Mailbox {
    commands: Vec<Command>,
    inputs: Vec<Input>,
    /// How many have added to `inputs`.
    readings: u32,
}

impl LinkThread {
    pub fn new(node: Handle) -> Self {
        let here = Some(Links::new(node.clone()));
        let (away, mailbox, thread) = Default::default();
        let shared = Arc::new(Shared { node, away, mailbox, thread });
        Self { shared, here, commands: Vec::new(), has_started: false }
    }

    pub fn is_in_use(&self) -> bool {
        self.here.is_none()
    }

    /// Takes effect by the next [`transmit`](Self::transmit).
    pub fn command(&mut self, command: Command) {
        match &mut self.here {
            Some(links) => command.run(links),
            None => self.commands.push(command),
        }
    }

    /// Appends all that has arrived.
    pub fn receive(&mut self, cx: &mut Context<'_>, inputs: &mut Vec<Input>) {
        match &mut self.here {
            Some(links) => links.receive(cx, inputs),
            None => {
                if self.shared.take_inputs(inputs) >= MAX_READINGS {
                    self.shared.thread.wake();
                }
            }
        }
    }

    /// Whether [`receive`](Self::receive) has work that no event announces.
    pub fn has_news(&self) -> bool {
        self.here.as_ref().is_some_and(Links::has_news)
    }

    /// Sends what is due, and says when to call again.
    pub fn transmit(&mut self) -> Instant {
        if let Some(links) = &mut self.here {
            return links.transmit();
        }
        if !self.commands.is_empty() {
            self.shared.mailbox.lock().commands.append(&mut self.commands);
            self.shared.thread.wake();
        }
        NEVER
    }

    /// The thread looks at the configuration in each pass, so a new one needs a pass.
    pub fn on_config(&self) {
        self.shared.thread.wake();
    }

    /// Gives the links to the thread, which starts on first use.
    pub fn hand_over(&mut self) -> io::Result<()> {
        if !self.has_started {
            Arc::clone(&self.shared).start()?;
            self.has_started = true;
        }
        if let Some(mut links) = self.here.take() {
            links.on_new_thread();
            *self.shared.away.lock() = Some(links);
            self.shared.node.shared().metrics.link_threads.set(1);
            self.shared.thread.wake();
        }
        Ok(())
    }

    /// Takes the links back, and appends what the thread had received.
    pub fn take_back(&mut self, inputs: &mut Vec<Input>) {
        let Some(mut links) = self.shared.away.lock().take() else { return };
        links.on_new_thread();
        self.shared.take_inputs(inputs);
        let older = std::mem::take(&mut self.shared.mailbox.lock().commands);
        older.into_iter().chain(self.commands.drain(..)).for_each(|it| it.run(&mut links));
        self.shared.node.shared().metrics.link_threads.set(0);
        self.here = Some(links);
    }
}

impl Shared {
    fn start(self: Arc<Self>) -> io::Result<()> {
        let mut builder = Builder::new_current_thread();
        let runtime = side_thread::start("links", builder.enable_all().max_blocking_threads(2))?;
        let _inside = runtime.enter();
        let (mut alarm, mut commands, mut inputs) = (Alarm::new()?, Vec::new(), Vec::new());
        runtime.spawn(unconstrained(poll_fn(move |cx| {
            self.thread.register(cx.waker());
            if let Some(links) = self.away.lock().as_mut() {
                let due = exit_on_panic(|| self.pass(cx, links, &mut commands, &mut inputs));
                alarm.wake_by(cx, due);
            }
            Poll::<()>::Pending
        })));
        Ok(())
    }

    /// Returns when the next is due. The buffers are empty, and are kept for their capacity.
    fn pass(
        &self,
        cx: &mut Context<'_>,
        links: &mut Links,
        commands: &mut Vec<Command>,
        inputs: &mut Vec<Input>,
    ) -> Instant {
        let has_room = {
            let mut mailbox = self.mailbox.lock();
            std::mem::swap(&mut mailbox.commands, commands);
            mailbox.readings < MAX_READINGS
        };
        commands.drain(..).for_each(|command| command.run(links));
        links.transmit();
        if has_room {
            links.receive(cx, inputs);
            self.deliver(inputs);
        }
        let due = links.transmit();
        if has_room && links.has_news() { Instant::default() } else { due }
    }

    fn deliver(&self, inputs: &mut Vec<Input>) {
        if inputs.is_empty() {
            return;
        }
        let is_first = {
            let mut mailbox = self.mailbox.lock();
            mailbox.inputs.append(inputs);
            mailbox.readings += 1;
            mailbox.readings == 1
        };
        if is_first {
            self.node.shared().inbox.push(Event::Received);
        }
    }

    /// Returns how many readings they were.
    fn take_inputs(&self, inputs: &mut Vec<Input>) -> u32 {
        let mut mailbox = self.mailbox.lock();
        inputs.append(&mut mailbox.inputs);
        std::mem::take(&mut mailbox.readings)
    }
}

impl Command {
    fn run(self, links: &mut Links) {
        match self {
            Self::Send(now, peer, message) => links.send(now, peer, &message),
            Self::Accepted(connection) => links.on_connected(*connection),
            Self::Dialled(peer, outcome) => links.on_dialled(peer, outcome),
            Self::Faults => links.on_faults(),
            Self::Count(asker) => drop(asker.send(links.count_open())),
        }
    }
}
