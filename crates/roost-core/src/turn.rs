//! One call of tenant code, packed so that it can run without the node.
//!
//! A turn owns all that it reads. While a slow handler runs, the driver can go on feeding the node
//! from another thread, so leases are kept and other objects are served.

use std::sync::Arc;

use roost_api::runtime::{Call, Caller, Classes, Completion, Failure, Invocation, Release, Rows};
use roost_objects::OwnerTicket;
use roost_raft::RunnerId;
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::Problem;
use roost_types::trace::TraceId;
use roost_types::{PreparedTurn, TurnResult};

use crate::snapshot::SnapshotTicket;

pub struct Turn(pub(crate) PreparedTurn<Ticket>);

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

struct HandlerTicket {
    trace: Option<TraceId>,
    is_awaited: bool,
}

/// The part of a turn that ends it, which need not wait for its [`Handler`].
pub struct OpenTurn(Ticket);

impl Turn {
    pub fn object(&self) -> &ObjectKey {
        &self.0.object
    }

    pub fn call(&self) -> &Call {
        &self.0.call
    }

    pub fn caller(&self) -> &Caller {
        &self.0.caller
    }

    /// `None` if its class is compiled in.
    pub fn release(&self) -> Option<&Release> {
        self.0.release.as_ref()
    }

    /// Of the state that it runs on.
    pub fn version(&self) -> Version {
        self.0.version
    }

    /// Of the request that caused it. A turn on a copy has none, since it may answer many.
    pub fn trace(&self) -> Option<&TraceId> {
        match &self.0.ticket {
            Ticket::Owner(_, ticket) => ticket.trace(),
            Ticket::Snapshot(_) | Ticket::Watch(_) => None,
        }
    }

    pub fn run(self, classes: &dyn Classes) -> FinishedTurn {
        let (turn, handler) = self.split();
        turn.finish(handler.run(classes))
    }

    pub fn split(self) -> (OpenTurn, Handler) {
        let (trace, mut ticket) = (self.trace().copied(), None);
        let is_awaited = !matches!(&self.0.ticket, Ticket::Owner(_, it) if !it.is_awaited());
        let handler = self.0.map_ticket(|it| {
            ticket = Some(it);
            HandlerTicket { trace, is_awaited }
        });
        (OpenTurn(ticket.expect("it has just been set")), Handler(handler))
    }

    /// The turn of a timer, a message or a callback is never skipped: nobody would send it again, and
    /// later calls may not overtake it.
    pub fn may_be_skipped(&self) -> bool {
        !self.0.ticket.is_for_task()
    }

    pub fn is_for_watch(&self) -> bool {
        matches!(self.0.ticket, Ticket::Watch(_))
    }

    /// Ends the turn without running it. Its caller is told to try again.
    pub fn skip(self, problem: Problem) -> FinishedTurn {
        FinishedTurn { ticket: self.0.ticket, result: Err(problem) }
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

    pub fn call(&self) -> &Call {
        &self.0.call
    }

    pub fn caller(&self) -> &Caller {
        &self.0.caller
    }

    /// Whether a client or a callback is to hear of its failure. Otherwise only operators read that.
    pub fn is_awaited(&self) -> bool {
        self.0.ticket.is_awaited
    }

    pub fn rows(&self) -> Arc<dyn Rows> {
        self.0.rows.clone()
    }

    /// `None` if its class is compiled in.
    pub fn release(&self) -> Option<&Release> {
        self.0.release.as_ref()
    }

    pub fn run(&self, classes: &dyn Classes) -> Result<Completion, Failure> {
        let _span = self.0.ticket.trace.map(|trace| trace.span().entered());
        let classes = self.0.release.as_ref().map_or(classes, |it| &*it.classes);
        classes.invoke(Invocation {
            class: self.0.object.class(),
            id: self.0.object.id(),
            call: &self.0.call,
            caller: &self.0.caller,
            time: self.0.time,
            version: self.0.version.0,
            schema: self.0.schema,
            rows: self.0.rows.clone(),
        })
    }
}

impl OpenTurn {
    pub fn finish(self, result: Result<Completion, Failure>) -> FinishedTurn {
        let result = match (&self.0, result) {
            // It is no answer, since another build has what this one lacks.
            (Ticket::Snapshot(_) | Ticket::Watch(_), Err(Failure::NoSuchMethod)) => {
                Err(Problem::OldBuild)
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

    /// Ends a turn that has not run, so that it is prepared anew. A task keeps its place.
    pub fn give_back(self) -> FinishedTurn {
        FinishedTurn { ticket: self.0, result: Err(Problem::Unavailable) }
    }

    /// Frees the object of a handler that does not return. The request spends no key.
    pub fn abandon(self) -> FinishedTurn {
        assert!(self.may_be_abandoned());
        self.give_back()
    }
}
