//! One call of tenant code, packed so that it can run without the node.
//!
//! A turn owns all that it reads. While a slow handler runs, the driver can go on feeding the node
//! from another thread, so leases are kept and other objects are served.
//!
//! A busy object's turn may bring later calls of the same method. The driver runs as many as it likes.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

pub use roost_objects::LaterResult;
use roost_objects::{GroupRun, LaterCall, LaterCalls, OwnerTicket};
use roost_raft::RunnerId;
use roost_sdk::runtime::{Call, Caller, Classes, Completion, Failure, Invocation, Release};
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::Problem;
use roost_types::time::Instant;
use roost_types::trace::TraceId;
use roost_types::{PreparedTurn, TurnResult};

use crate::snapshot::SnapshotTicket;

pub struct Turn {
    ticket: Ticket,
    /// A watchdog shares it with the thread that runs it.
    handler: Arc<Handler>,
}

/// Who asked for a turn, and what they need to finish it.
pub(crate) enum Ticket {
    Owner(RunnerId, OwnerTicket),
    Snapshot(SnapshotTicket),
    /// The number of a [watch's](crate::watch) run.
    Watch(u64),
}

pub struct FinishedTurn {
    pub(crate) ticket: Ticket,
    pub(crate) result: TurnResult,
}

/// The part of a turn that runs. It changes nothing until its result is given to the other part.
pub struct Handler(PreparedTurn<HandlerTicket>);

#[derive(Default)]
struct HandlerTicket {
    trace: Option<TraceId>,
    later: Option<LaterCalls>,
    /// How many of those have begun. The thread that runs them writes it, and any may read it.
    later_begun: AtomicUsize,
}

/// The part of a turn that ends it, which need not wait for its [`Handler`].
pub struct OpenTurn(Ticket);

impl Turn {
    pub(crate) fn new<T>(turn: PreparedTurn<T>, wrap: impl FnOnce(T) -> Ticket) -> Self {
        let mut ticket = None;
        let handler = turn.map_ticket(|own| match ticket.insert(wrap(own)) {
            Ticket::Owner(_, it) => HandlerTicket {
                trace: it.trace().copied(),
                later: it.later_calls().cloned(),
                later_begun: AtomicUsize::new(0),
            },
            Ticket::Snapshot(_) | Ticket::Watch(_) => HandlerTicket::default(),
        });
        Self { handler: Arc::new(Handler(handler)), ticket: ticket.expect("it has just been set") }
    }

    pub fn object(&self) -> &ObjectKey {
        &self.handler.0.object
    }

    pub fn call(&self) -> &Call {
        &self.handler.0.call
    }

    pub fn caller(&self) -> &Caller {
        &self.handler.0.caller
    }

    /// `None` if its class is compiled in.
    pub fn release(&self) -> Option<&Release> {
        self.handler.0.release.as_ref()
    }

    /// Of the state that it runs on.
    pub fn version(&self) -> Version {
        self.handler.0.version
    }

    /// Of the request that caused it. A turn on a copy has none, since it may answer many.
    pub fn trace(&self) -> Option<&TraceId> {
        self.handler.0.ticket.trace.as_ref()
    }

    /// Runs up to `most` later calls too, for a driver whose time stands still. Returns how many.
    pub fn run_with_later(
        self,
        classes: &dyn Classes,
        now: Instant,
        most: usize,
    ) -> (FinishedTurn, usize) {
        let (turn, handler) = self.split();
        let (result, mut room) = (handler.run(classes), 0..most);
        let later = handler.run_later(
            classes,
            (now, &result),
            || now,
            |_, _, run| room.next().map(|_| run()).is_some(),
        );
        let count = later.len();
        (turn.finish_with_later(result, later), count)
    }

    pub fn run(self, classes: &dyn Classes) -> FinishedTurn {
        let (turn, handler) = self.split();
        turn.finish(handler.run(classes))
    }

    pub fn split(self) -> (OpenTurn, Arc<Handler>) {
        (OpenTurn(self.ticket), self.handler)
    }

    /// The turn of a timer, a message or a callback is never skipped: nobody would send it again, and
    /// later calls may not overtake it.
    pub fn may_be_skipped(&self) -> bool {
        !self.ticket.is_for_task()
    }

    pub fn is_for_watch(&self) -> bool {
        matches!(self.ticket, Ticket::Watch(_))
    }

    /// Ends the turn without running it. Its caller is told to try again.
    pub fn skip(self, problem: Problem) -> FinishedTurn {
        FinishedTurn { ticket: self.ticket, result: Err(problem) }
    }
}

impl FinishedTurn {
    /// Whether it goes back to the [watches](crate::watch), and not to the node.
    pub fn is_for_watch(&self) -> bool {
        matches!(self.ticket, Ticket::Watch(_))
    }

    /// The runner that began it, unless the node did.
    pub fn runner(&self) -> Option<RunnerId> {
        if let Ticket::Owner(runner, _) = self.ticket { Some(runner) } else { None }
    }
}

impl Ticket {
    fn is_for_task(&self) -> bool {
        matches!(self, Self::Owner(_, ticket) if ticket.is_for_task())
    }
}

impl Handler {
    pub fn object(&self) -> &ObjectKey {
        &self.0.object
    }

    /// The one that began last.
    pub fn call(&self) -> &Call {
        self.later_call().map_or(&self.0.call, LaterCall::call)
    }

    pub fn caller(&self) -> &Caller {
        self.later_call().map_or(&self.0.caller, LaterCall::caller)
    }

    pub fn is_past_first_call(&self) -> bool {
        self.later_call().is_some()
    }

    fn later_call(&self) -> Option<&LaterCall> {
        let HandlerTicket { later, later_begun, .. } = &self.0.ticket;
        later.as_ref()?.get(later_begun.load(Relaxed).checked_sub(1)?)
    }

    /// Runs the first call.
    pub fn run(&self, classes: &dyn Classes) -> Result<Completion, Failure> {
        let _span = self.0.ticket.trace.map(|trace| trace.span().entered());
        self.classes(classes).invoke(self.invocation())
    }

    /// Goes on after the first call, which `began` then and had that result. `host` is shown each later
    /// call, and either runs it or returns false.
    pub fn run_later(
        &self,
        classes: &dyn Classes,
        (began, first): (Instant, &Result<Completion, Failure>),
        clock: impl Fn() -> Instant,
        mut host: impl FnMut(&Call, &Caller, &mut dyn FnMut()) -> bool,
    ) -> Vec<LaterResult> {
        let Some(calls) = &self.0.ticket.later else { return Vec::new() };
        let mut group = GroupRun::after(self.invocation(), began, first, calls);
        while let now = clock()
            && let Some((place, later)) = group.next_call(now)
            && host(later.call(), later.caller(), &mut || {
                self.0.ticket.later_begun.store(place + 1, Relaxed);
                group.run(self.classes(classes), now);
            })
        {}
        group.into_results()
    }

    fn classes<'a>(&'a self, compiled_in: &'a dyn Classes) -> &'a dyn Classes {
        self.0.release.as_ref().map_or(compiled_in, |it| &*it.classes)
    }

    fn invocation(&self) -> Invocation<'_> {
        Invocation {
            class: self.0.object.class(),
            id: self.0.object.id(),
            call: &self.0.call,
            caller: &self.0.caller,
            time: self.0.time,
            version: self.0.version.0,
            schema: self.0.schema,
            rows: self.0.rows.clone(),
        }
    }
}

impl OpenTurn {
    pub fn finish_with_later(
        mut self,
        result: Result<Completion, Failure>,
        later: Vec<LaterResult>,
    ) -> FinishedTurn {
        if let Ticket::Owner(_, ticket) = &mut self.0 {
            ticket.set_later_results(later);
        }
        self.finish(result)
    }

    pub fn finish(self, result: Result<Completion, Failure>) -> FinishedTurn {
        let result = match (&self.0, result) {
            // A snapshot read may be retried, since another build has what this one lacks.
            (Ticket::Snapshot(_) | Ticket::Watch(_), Err(Failure::NoSuchMethod)) => {
                Err(Problem::Unavailable)
            }
            (_, result) => Ok(result),
        };
        FinishedTurn { ticket: self.0, result }
    }

    /// The turn of a timer, a message or a callback may not: it may only be slow, and later calls
    /// would overtake it.
    pub fn may_be_abandoned(&self) -> bool {
        !self.0.is_for_task()
    }

    /// Ends a turn that must not run, or must run no longer. A request is refused, and spends no key.
    /// A timer, a message or a callback is kept as failed work, with `why` as its error.
    pub fn block(self, why: String) -> FinishedTurn {
        let result = match self.0.is_for_task() {
            true => Ok(Err(Failure::Panicked(why))),
            false => Err(Problem::Blocked),
        };
        FinishedTurn { ticket: self.0, result }
    }

    /// Frees the object of a handler that does not return. The request spends no key.
    pub fn abandon(self) -> FinishedTurn {
        assert!(self.may_be_abandoned());
        FinishedTurn { ticket: self.0, result: Err(Problem::Unavailable) }
    }
}
