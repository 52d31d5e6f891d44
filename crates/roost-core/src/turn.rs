//! One call of tenant code, packed so that it can run without the node.
//!
//! A turn owns all that it reads. While a slow handler runs, the driver can go on feeding the node
//! from another thread, so leases are kept and other objects are served.
//!
//! A busy object's turn may be a *run* of several calls, and then stands for one of them at a time. However
//! it is ended, that ends its current call, and those after it go back to their queue.

use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::{Call, Caller, Classes, Completion, Failure, Invocation, Release, Rows};
use roost_objects::{OwnerCall, OwnerTicket};
use roost_raft::RunnerId;
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::Problem;
use roost_types::time::Timestamp;
use roost_types::trace::TraceId;
use roost_types::{PreparedTurn, TurnResult};

pub struct Turn {
    ticket: Ticket,
    handler: Handler,
}

/// Who asked for a turn, and what they need to finish it.
pub(crate) enum Ticket {
    Owner(RunnerId, OwnerTicket),
    /// The numbers of a [reader](crate::snapshot::LocalReader) and of its run.
    Snapshot {
        reader: usize,
        run: u64,
    },
    /// The number of a [watch's](crate::watch) run.
    Watch(u64),
}

pub struct FinishedTurn {
    pub(crate) ticket: Ticket,
    /// Boxed, since it passes through many calls.
    pub(crate) result: Box<TurnResult>,
}

/// The part of a turn that runs. It changes nothing until its result is given to the other part.
/// Clones are the same handler. The last should be dropped before the turn is finished, since a write
/// under its view of the object would copy what it changes.
#[derive(Clone)]
pub struct Handler(HandlerInput);

#[derive(Clone)]
enum HandlerInput {
    Owner(OwnerCall),
    Copy(Arc<PreparedTurn<()>>),
}

/// The part of a turn that ends it, which need not wait for its [`Handler`].
pub struct OpenTurn(Ticket);

/// What a handler came to, ready to end its turn with.
pub struct HandlerResult(Box<TurnResult>);

impl From<Result<Completion, Failure>> for HandlerResult {
    #[inline]
    fn from(result: Result<Completion, Failure>) -> Self {
        Self(Box::new(Ok(result)))
    }
}

impl Deref for Turn {
    type Target = Handler;

    fn deref(&self) -> &Handler {
        &self.handler
    }
}

impl Turn {
    pub(crate) fn on_owner(runner: RunnerId, ticket: OwnerTicket) -> Self {
        let handler = Handler(HandlerInput::Owner(ticket.current.clone()));
        Self { ticket: Ticket::Owner(runner, ticket), handler }
    }

    pub(crate) fn on_copy(turn: PreparedTurn<Ticket>) -> Self {
        let mut ticket = None;
        let input = Arc::new(turn.map_ticket(|it| ticket = Some(it)));
        let ticket = ticket.expect("it has just been set");
        Self { ticket, handler: Handler(HandlerInput::Copy(input)) }
    }

    pub fn run(self, classes: &dyn Classes) -> FinishedTurn {
        let (turn, handler) = self.split();
        turn.finish(handler.run(classes).into())
    }

    pub fn split(self) -> (OpenTurn, Handler) {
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

    #[inline]
    pub fn is_run(&self) -> bool {
        matches!(&self.ticket, Ticket::Owner(_, ticket) if ticket.is_for_run())
    }

    /// Ends the current call of a run. Returns whether the turn now stands for the next. If not, it
    /// must be [stopped](Self::stop_run).
    #[must_use]
    pub fn end_call(&mut self, result: HandlerResult, took: Duration) -> bool {
        let (Ticket::Owner(_, ticket), HandlerInput::Owner(call)) =
            (&mut self.ticket, &mut self.handler.0)
        else {
            unreachable!("only owners make runs")
        };
        let goes_on = ticket.end_call(result.0, took);
        call.follow(&ticket.current);
        goes_on
    }

    /// Ends a run with the calls that have ended, which may be none.
    pub fn stop_run(mut self) -> FinishedTurn {
        let Ticket::Owner(_, ticket) = &mut self.ticket else { unreachable!("it is no run") };
        ticket.stop_run();
        self.skip(Problem::Unavailable)
    }

    /// Makes this the turn of its current call alone, so that a slow call holds up no others. Returns
    /// the end of the rest of its run, which must reach the runner first.
    pub fn cut_run(&mut self) -> Option<FinishedTurn> {
        let Ticket::Owner(runner, ticket) = &mut self.ticket else { return None };
        Some(OpenTurn(Ticket::Owner(*runner, ticket.cut_run()?)).give_back())
    }

    /// Ends the turn without running it. Its caller is told to try again.
    pub fn skip(self, problem: Problem) -> FinishedTurn {
        FinishedTurn { ticket: self.ticket, result: Box::new(Err(problem)) }
    }
}

impl FinishedTurn {
    /// Whether it goes back to the [watches](crate::watch), and not to the node.
    pub fn is_for_watch(&self) -> bool {
        matches!(self.ticket, Ticket::Watch(_))
    }

    /// The number of the reader that began it, if one did.
    pub fn reader(&self) -> Option<usize> {
        if let Ticket::Snapshot { reader, .. } = self.ticket { Some(reader) } else { None }
    }

    /// The runner that began it, if one did.
    pub fn runner(&self) -> Option<RunnerId> {
        if let Ticket::Owner(runner, _) = self.ticket { Some(runner) } else { None }
    }
}

impl Ticket {
    fn is_for_task(&self) -> bool {
        matches!(self, Self::Owner(_, ticket) if ticket.current.is_for_task())
    }
}

impl Handler {
    #[inline]
    pub fn object(&self) -> &ObjectKey {
        match &self.0 {
            HandlerInput::Owner(call) => call.object(),
            HandlerInput::Copy(turn) => &turn.object,
        }
    }

    #[inline]
    pub fn call(&self) -> &Call {
        match &self.0 {
            HandlerInput::Owner(call) => call.call(),
            HandlerInput::Copy(turn) => &turn.call,
        }
    }

    #[inline]
    pub fn caller(&self) -> &Caller {
        match &self.0 {
            HandlerInput::Owner(call) => call.caller(),
            HandlerInput::Copy(turn) => &turn.caller,
        }
    }

    /// `None` if its class is compiled in.
    #[inline]
    pub fn release(&self) -> Option<&Release> {
        match &self.0 {
            HandlerInput::Owner(call) => call.turn.release.as_ref(),
            HandlerInput::Copy(turn) => turn.release.as_ref(),
        }
    }

    /// Of the state that it runs on.
    pub fn version(&self) -> Version {
        self.state().0
    }

    /// Of the request that caused it. A turn on a copy has none, since it may answer many.
    #[inline]
    pub fn trace(&self) -> Option<&TraceId> {
        if let HandlerInput::Owner(call) = &self.0 { call.trace() } else { None }
    }

    /// Whether a client or a callback is to hear of its failure. Otherwise only operators read that.
    #[inline]
    pub fn is_awaited(&self) -> bool {
        !matches!(&self.0, HandlerInput::Owner(call) if !call.is_awaited())
    }

    #[inline]
    pub fn rows(&self) -> Arc<dyn Rows> {
        match &self.0 {
            HandlerInput::Owner(call) => call.turn.clone(),
            HandlerInput::Copy(turn) => turn.rows.clone(),
        }
    }

    #[inline]
    pub fn is_same_as(&self, other: &Self) -> bool {
        std::ptr::eq(self.call(), other.call())
    }

    /// Moves on to the call that its run has come to.
    #[inline]
    pub fn follow(&mut self, run: &Turn) {
        if let (HandlerInput::Owner(own), Ticket::Owner(_, ticket)) = (&mut self.0, &run.ticket) {
            own.follow(&ticket.current);
        }
    }

    #[inline]
    pub fn run(&self, classes: &dyn Classes) -> Result<Completion, Failure> {
        let _span = self.trace().map(|trace| trace.span().entered());
        let classes = self.release().map_or(classes, |it| &*it.classes);
        let ((class, id), (version, schema, time)) = (self.object().class_and_id(), self.state());
        let (call, caller, rows) = (self.call(), self.caller(), self.rows());
        let claims = if let HandlerInput::Owner(call) = &self.0 { call.claims() } else { None };
        classes.invoke(Invocation {
            class,
            id,
            call,
            caller,
            claims,
            time,
            version: version.0,
            schema,
            rows,
        })
    }

    #[inline]
    fn state(&self) -> (Version, Option<u32>, Timestamp) {
        match &self.0 {
            HandlerInput::Owner(call) => (call.version, call.turn.schema, call.turn.time),
            HandlerInput::Copy(turn) => (turn.version, turn.schema, turn.time),
        }
    }
}

impl OpenTurn {
    #[inline]
    pub fn finish(self, HandlerResult(mut result): HandlerResult) -> FinishedTurn {
        // It is no answer, since another build has what this one lacks.
        if let (Ticket::Snapshot { .. } | Ticket::Watch(_), Ok(Err(Failure::NoSuchMethod))) =
            (&self.0, &*result)
        {
            *result = Err(Problem::OldBuild);
        }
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
        FinishedTurn { ticket: self.0, result: Box::new(result) }
    }

    /// Ends a turn that has not run, so that it is prepared anew. A task keeps its place.
    pub fn give_back(self) -> FinishedTurn {
        FinishedTurn { ticket: self.0, result: Box::new(Err(Problem::Unavailable)) }
    }

    /// Frees the object of a handler that does not return. The request spends no key.
    pub fn abandon(self) -> FinishedTurn {
        assert!(self.may_be_abandoned());
        self.give_back()
    }
}
