//! How far a continuous backup has come with a shard's log.

use roost_types::ids::{LogIndex, SiteId};
use roost_types::wire::objects::EntryStamp;
use serde::{Deserialize, Serialize};

/// The row of the space `SHIPPING`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shipping {
    pub run: u32,
    /// Where the operator says that the store is. Every confinement must include it.
    pub site: Option<SiteId>,
    /// The backup needs no entry up to here.
    pub shipped: Option<LogPoint>,
}

/// A committed entry, and the last stamp at or before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPoint {
    pub stamp: EntryStamp,
    pub index: LogIndex,
}
