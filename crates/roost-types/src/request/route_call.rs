//! Tells a repeat of a route's keyed call from another call, if a deploy has come between the two.
//!
//! The handler writes the arguments, so other code may pass more or fewer for the same request. A value
//! that differs is another call even so: the handler would take the first answer to be about its own.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteCall {
    /// A digest of what the client sent.
    pub request: u64,
    /// A digest of the handler's build or release.
    pub code: u64,
    /// Digests of the method, and of each argument with its name, in rising order. There are none if
    /// the arguments have no names.
    pub parts: Vec<u32>,
}

impl RouteCall {
    pub fn is_of_same_request_and_other_code(&self, other: &Self) -> bool {
        self.request == other.request && self.code != other.code
    }

    pub fn repeats(&self, first: &Self) -> bool {
        self.is_of_same_request_and_other_code(first)
            && (self.is_within(first) || first.is_within(self))
    }

    fn is_within(&self, other: &Self) -> bool {
        !self.parts.is_empty() && self.parts.iter().all(|it| other.parts.binary_search(it).is_ok())
    }
}
