//! The entries of a shard's log. They are stored as well as sent, so their encoding must not change.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::membership::Membership;
use crate::ids::{LogIndex, Term};
use crate::rows::WriteSet;

/// Names one entry in every log that has it. The higher of two ends the more complete log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: Term,
    pub index: LogIndex,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogEntry {
    pub term: Term,
    pub payload: Payload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    Writes(WriteSet),
    /// Begins each term, confirms incarnations and changes members.
    Members(Arc<Membership>),
}

impl LogEntry {
    pub fn bytes(&self) -> u64 {
        self.payload.bytes()
    }
}

impl Payload {
    /// Roughly, in memory.
    pub fn bytes(&self) -> u64 {
        const OVERHEAD: u64 = 96;
        match self {
            Self::Writes(writes) => OVERHEAD + writes.len() as u64,
            Self::Members(_) => 4 * OVERHEAD,
        }
    }
}

/// Sums up a committed prefix of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogBase {
    pub position: LogPosition,
    pub membership: Arc<Membership>,
}
