//! A sequence of values, for testing and measuring the runtime.

use roost_sdk::{Json, List, State, class};

use crate::page::DEFAULT_PAGE;

#[derive(State)]
pub struct Log {
    values: List<Json>,
}

/// An append-only sequence of JSON values.
#[class]
impl Log {
    /// Returns the value's position.
    pub fn append(&mut self, value: Json) -> u64 {
        self.values.push(&value)
    }

    /// The values at `from` and after: 10,000 of them unless `limit` says otherwise.
    pub fn read(&self, from: Option<u64>, limit: Option<usize>) -> Vec<Json> {
        self.values.iter_from(from.unwrap_or(0)).take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    pub fn length(&self) -> u64 {
        self.values.len()
    }
}
