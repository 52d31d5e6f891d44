//! The visitors who are connected, as their gateways know them.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::runtime::{Address, Call};
use crate::{Caller, Claims, Timestamp};

/// A gateway finds out at its next renewal that the object has forgotten a visit.
const RENEW_AFTER: Duration = Duration::from_secs(2);
/// A cluster waits for as long as a lease lasts, but a world has no gateway that is slow.
const ENTERED_WITHIN: Duration = Duration::from_secs(5);
/// A visitor who is then refused asks again this much later.
pub const REFUSED_FOR: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct OpenVisit {
    pub object: Address,
    pub entry: Call,
    pub caller: Caller,
    pub claims: Claims,
    /// `None` while the object has the visit.
    pub enters_at: Option<Timestamp>,
}

#[derive(Default)]
pub struct Visits {
    pub last_number: u64,
    pub open: BTreeMap<u64, OpenVisit>,
    /// Nobody leaves these objects before then, since they may have visits that a delete has erased.
    pub lacked_until: BTreeMap<Address, Timestamp>,
}

impl Visits {
    pub fn has_any_at(&self, object: &Address) -> bool {
        self.open.values().any(|it| it.object == *object && it.enters_at.is_none())
    }

    pub fn on_deleted(&mut self, object: &Address, now: Timestamp, had_leases: bool) {
        if had_leases {
            self.lacked_until.insert(object.clone(), now + ENTERED_WITHIN);
        }
        for visit in self.open.values_mut().filter(|it| it.object == *object) {
            visit.enters_at.get_or_insert(now + RENEW_AFTER);
        }
    }
}
