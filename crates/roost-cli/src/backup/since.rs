//! The time from which a restored app must look for what its lost requests did.

use std::time::Duration;

use roost_core::time::Timestamp;

/// Stands for a time that only an operator can know. No request was lost before it.
pub const UNKNOWN: Timestamp = Timestamp(0);

/// A backup is cut by its entries' stamps. A client's can put those ahead of the time, and nodes' times
/// differ, by up to 500 ms and 250 ms.
const LEAD_OF_STAMPS: Duration = Duration::from_secs(1);

/// No later than any request that a cut of this time lacks.
pub fn before(cut: Timestamp) -> Timestamp {
    Timestamp(cut.0.saturating_sub(LEAD_OF_STAMPS.as_millis() as u64))
}

/// `stated` is what the file has for the tenant. A time that is still to come rests on wrong clocks.
pub fn of_import(cut: Timestamp, stated: Option<Timestamp>, now: Timestamp) -> Timestamp {
    let since = stated.into_iter().fold(before(cut), Timestamp::min);
    if since > now { UNKNOWN } else { since }
}
