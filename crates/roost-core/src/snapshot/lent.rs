//! A snapshot read on its way from the core to a [reader](super::LocalReader), and back.

use roost_types::request::{Answer, Location, Outcome, Problem, Response, Timing};
use roost_types::time::Timestamp;
use roost_types::wire::snapshot::Origin;

use super::reads::Read;
use super::servable::ServableState;

pub struct LentRead {
    pub(super) read: Read,
    /// The state to answer it from, and the time when that was found. Otherwise the reader looks for one.
    pub(super) found: Option<(ServableState, Timestamp)>,
    /// One that is given back untouched is refused.
    pub(super) end: ReadEnd,
}

pub(super) enum ReadEnd {
    Answered(Answer, Origin, Timing),
    /// Its handler did not begin, or did not finish.
    Declined(Problem),
    /// Nothing that is published will do.
    Missed,
    /// Nothing on this node will do.
    ForOwner(Option<Location>),
}

impl LentRead {
    pub(super) fn new(read: Read, found: Option<(ServableState, Timestamp)>) -> Self {
        Self { read, found, end: ReadEnd::Declined(Problem::Overloaded) }
    }
}

impl ReadEnd {
    /// For a client, unless the read must go on.
    pub fn into_response(self) -> Option<Response> {
        match self {
            Self::Answered(answer, Origin { owner, .. }, timing) => Some(Response {
                answer: Ok(answer),
                failed_after_changes: false,
                owner,
                read_by: None,
                timing,
            }),
            Self::Declined(problem) => Some(Response::failed(problem, Outcome::NotApplied)),
            Self::Missed | Self::ForOwner(_) => None,
        }
    }
}
