//! The node as clients see it.

mod reply;

pub use reply::{Body, Problem, Response, json, response, stream};
