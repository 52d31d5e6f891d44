//! All that one call of tenant code reads, so that it can run without the node.

use std::sync::Arc;

use roost_api::runtime::{Call, Caller, Completion, Failure, Release, Rows};

use crate::ids::{ObjectKey, Version};
use crate::request::Problem;
use crate::time::Timestamp;

/// What a turn's handler returned, or else why its caller should try again. Nothing has changed then.
pub type TurnResult = Result<Result<Completion, Failure>, Problem>;

pub struct PreparedTurn<T> {
    pub object: ObjectKey,
    pub call: Call,
    pub caller: Caller,
    pub time: Timestamp,
    pub version: Version,
    pub schema: Option<u32>,
    pub rows: Arc<dyn Rows>,
    /// What to run it with, unless its class is compiled in.
    pub release: Option<Release>,
    /// Goes back with the result to the layer that asked for the turn.
    pub ticket: T,
}

impl<T> PreparedTurn<T> {
    pub fn map_ticket<U>(self, convert: impl FnOnce(T) -> U) -> PreparedTurn<U> {
        let Self { object, call, caller, time, version, schema, rows, release, ticket } = self;
        PreparedTurn {
            object,
            call,
            caller,
            time,
            version,
            schema,
            rows,
            release,
            ticket: convert(ticket),
        }
    }
}
