//! A sequence of values, for testing and measuring the runtime.

use roost_sdk::serde_json::Value;
use roost_sdk::{List, State, class};

use crate::DEFAULT_PAGE;

#[derive(State)]
pub struct Log {
    values: List<Value>,
}

/// An append-only sequence of JSON values.
#[class]
impl Log {
    /// Returns the value's position.
    pub fn append(&mut self, value: Value) -> u64 {
        self.values.push(&value)
    }

    /// The values at `from` and after: 10,000 of them unless `limit` says otherwise.
    pub fn read(&self, from: Option<u64>, limit: Option<usize>) -> Vec<Value> {
        self.values.iter_from(from.unwrap_or(0)).take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    pub fn length(&self) -> u64 {
        self.values.len()
    }
}
