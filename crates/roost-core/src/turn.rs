//! One call of tenant code, packed so that it can run without the node.
//!
//! A turn owns all that it reads. While a slow handler runs, the driver can go on feeding the node
//! from another thread, so leases are kept and other objects are served.

use roost_objects::OwnerTicket;
use roost_sdk::runtime::{Call, Classes, Completion, Failure, Invocation};
use roost_types::PreparedTurn;
use roost_types::ids::ObjectKey;
use roost_types::trace::TraceId;

use crate::snapshot::SnapshotTicket;

pub struct Turn(pub(crate) PreparedTurn<Ticket>);

/// Who asked for a turn, and what they need to finish it.
pub(crate) enum Ticket {
    Owner(OwnerTicket),
    Snapshot(SnapshotTicket),
}

pub struct FinishedTurn {
    pub(crate) ticket: Ticket,
    /// `None` if the turn was skipped.
    pub(crate) result: Option<Result<Completion, Failure>>,
}

impl Turn {
    pub fn object(&self) -> &ObjectKey {
        &self.0.object
    }

    pub fn call(&self) -> &Call {
        &self.0.call
    }

    /// Whether a busy driver does well to [run it elsewhere](PreparedTurn::is_cold).
    pub fn is_cold(&self) -> bool {
        self.0.is_cold
    }

    /// Of the request that caused it. A turn on a copy has none, since it may answer many.
    pub fn trace(&self) -> Option<&TraceId> {
        match &self.0.ticket {
            Ticket::Owner(ticket) => ticket.trace(),
            Ticket::Snapshot(_) => None,
        }
    }

    pub fn run(self, classes: &dyn Classes) -> FinishedTurn {
        let _span = self.trace().map(|trace| trace.span().entered());
        let result = classes.invoke(Invocation {
            class: self.0.object.class(),
            id: self.0.object.id(),
            call: &self.0.call,
            caller: &self.0.caller,
            time: self.0.time,
            version: self.0.version.0,
            schema: self.0.schema,
            rows: self.0.rows,
        });
        // A snapshot read may be retried, since another build has what this one lacks.
        let is_for_another_build =
            matches!((&self.0.ticket, &result), (Ticket::Snapshot(_), Err(Failure::NoSuchMethod)));
        FinishedTurn { ticket: self.0.ticket, result: (!is_for_another_build).then_some(result) }
    }

    /// The turn of a timer, a message or a callback is never skipped: nobody would send it again, and
    /// later calls may not overtake it.
    pub fn may_be_skipped(&self) -> bool {
        !matches!(&self.0.ticket, Ticket::Owner(ticket) if ticket.is_for_task())
    }

    /// Ends the turn without running it. Its caller is told to try again.
    pub fn skip(self) -> FinishedTurn {
        FinishedTurn { ticket: self.0.ticket, result: None }
    }
}
