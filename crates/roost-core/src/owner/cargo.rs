//! Part of an object on its way to another shard: rows, and the attempts that were made on it.

use serde::{Deserialize, Serialize};

use super::attempts::Attempt;
use crate::copier::row_cost;
use crate::storage::Patch;

/// It never leaves with the header, which would make the object live where it arrives.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cargo {
    pub patch: Patch,
    pub attempts: Vec<Attempt>,
}

impl Cargo {
    pub fn bytes(&self) -> usize {
        let rows = self.patch.rows.iter().map(|(key, value)| row_cost(key, value.as_ref()));
        rows.chain(self.attempts.iter().map(Attempt::bytes)).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.patch.cleared.is_empty() && self.patch.rows.is_empty() && self.attempts.is_empty()
    }

    /// Takes out about `budget` bytes. Cleared prefixes go first, or they would drop later rows.
    pub fn split_off(&mut self, budget: usize) -> Self {
        let mut part = Self::default();
        part.patch.cleared = std::mem::take(&mut self.patch.cleared);
        let mut bytes = 0;
        while bytes < budget {
            if let Some((key, value)) = self.patch.rows.pop_first() {
                bytes += row_cost(&key, value.as_ref());
                part.patch.rows.insert(key, value);
            } else if let Some(attempt) = self.attempts.pop() {
                bytes += attempt.bytes();
                part.attempts.push(attempt);
            } else {
                break;
            }
        }
        part
    }
}
