//! One call of tenant code, packed so that it can run without the node.
//!
//! A turn owns all that it reads. While a slow handler runs, the driver can go on feeding the node
//! from another thread, so leases are kept and other objects are served.

use std::sync::Arc;

use roost_sdk::runtime::{Call, Caller, Classes, Completion, Failure, Invocation, Rows};

use crate::ids::{ObjectKey, Version};
use crate::owner::OwnerTicket;
use crate::snapshot::SnapshotTicket;
use crate::time::Timestamp;
use crate::trace::TraceId;

pub struct Turn {
    pub object: ObjectKey,
    pub call: Call,
    pub(crate) caller: Caller,
    pub(crate) time: Timestamp,
    pub(crate) version: Version,
    pub(crate) schema: Option<u32>,
    pub(crate) rows: Arc<dyn Rows>,
    pub(crate) ticket: Ticket,
}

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
    /// Of the request that caused it. A turn on a copy has none, since it may answer many.
    pub fn trace(&self) -> Option<&TraceId> {
        match &self.ticket {
            Ticket::Owner(ticket) => ticket.trace(),
            Ticket::Snapshot(_) => None,
        }
    }

    pub fn run(self, classes: &dyn Classes) -> FinishedTurn {
        let _span = self.trace().map(|trace| trace.span().entered());
        let result = classes.invoke(Invocation {
            class: self.object.class(),
            id: self.object.id(),
            call: &self.call,
            caller: &self.caller,
            time: self.time,
            version: self.version.0,
            schema: self.schema,
            rows: self.rows,
        });
        // A copy's reader may try again, since another build has what this one lacks.
        let is_for_another_build =
            matches!((&self.ticket, &result), (Ticket::Snapshot(_), Err(Failure::NoSuchMethod)));
        FinishedTurn { ticket: self.ticket, result: (!is_for_another_build).then_some(result) }
    }

    /// A message has one try, and later ones may not pass it, so its turn must wait until it can
    /// run.
    pub fn may_be_skipped(&self) -> bool {
        !matches!(&self.ticket, Ticket::Owner(ticket) if ticket.is_for_message())
    }

    /// Ends the turn without running it. A caller is told to try again, and a timer is put off.
    pub fn skip(self) -> FinishedTurn {
        FinishedTurn { ticket: self.ticket, result: None }
    }
}
