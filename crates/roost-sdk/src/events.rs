//! Events that an object broadcasts to whoever is listening, and does not store.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::class::Returned;
use crate::runtime::MethodKind;

/// A read-only method with no arguments that returns `Events::default()` names a topic for
/// [`Turn::broadcast`](crate::Turn::broadcast). Whoever may call it may listen.
///
/// To watch the method is to listen. Each update then has the latest events, and overlaps the last.
#[derive(Debug, Serialize, Deserialize, JsonSchema)]
#[schemars(inline, description = "The latest events of a topic")]
pub struct Events<T> {
    /// Events are counted from 0 in each stream.
    pub stream: u32,
    /// The count that the event after these will have.
    pub next: u64,
    pub events: Vec<T>,
}

impl<T> Default for Events<T> {
    fn default() -> Self {
        Self { stream: 0, next: 0, events: Vec::new() }
    }
}

/// The constant of the type itself wins over that of [`NoEvents`].
impl<T> Returned<Events<T>> {
    pub const KIND: MethodKind = MethodKind::Topic;
}

pub trait NoEvents {
    const KIND: MethodKind = MethodKind::Plain;
}

impl<T> NoEvents for Returned<T> {}
