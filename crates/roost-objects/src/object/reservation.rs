//! Keeps an empty id near those who use it, and bounds how many are kept.
//!
//! A reserved id is an empty object with one more row. So it is the id's ownership token like any
//! other object: it moves by the channel, and when it has been idle it retires
//! to its registrar. No clock takes it back; a wrong one only makes its holder give it up sooner
//! or later.
//!
//! Unless its call was logged anyway, each grant, renewal and move spends from the node's
//! [`Allowance`], and buys one [`RESERVATION_LIFETIME`]. So callers who write nothing can make a
//! cluster hold at most 305,000 reservations for each of its nodes, and write 1,000 a second.

use std::time::Duration;

use roost_api::runtime::Rows;
use roost_storage::Patch;
use roost_types::time::Instant;
use roost_types::token_bucket::TokenBucket;
use serde::{Deserialize, Serialize};

use super::Object;
use super::alarms::{Alarms, disarm};
use super::save::save;
use crate::rows::{PatchExt, RESERVATION_ROW, RowsExt};
use crate::txn::Txn;

/// From its last renewal until it retires.
pub const RESERVATION_LIFETIME: Duration = Duration::from_secs(300);

/// A reservation in use costs one write in this time.
pub const RENEW_AFTER: Duration = Duration::from_secs(60);

/// Enough for a reservation to follow a stray caller twice, and come back. An id that is read from
/// everywhere then stays put, and moves only by demand, like any object.
const MAX_MOVES: u8 = 3;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reservation {
    /// How often it has followed a far caller.
    moves: u8,
    /// By how many the near calls outnumber the far ones, since it came here or woke.
    #[serde(skip)]
    lead: u32,
}

impl Reservation {
    pub fn of(space: &impl Rows) -> Option<Self> {
        space.read(RESERVATION_ROW)
    }

    /// Counts a call, and says whether the id should follow its caller.
    ///
    /// This is a majority vote. The call that brought the id is not counted, since that may have
    /// been a stray.
    pub fn on_call(&mut self, is_far: bool) -> bool {
        let is_outvoted = is_far && self.lead == 0;
        self.lead = self.lead.saturating_add_signed(if is_far { -1 } else { 1 });
        is_outvoted && self.moves < MAX_MOVES
    }

    pub fn count_move(&mut self) {
        self.moves += 1;
    }
}

/// The reservations that one node may write: 1,000 a second, in bursts of up to 5,000. When a sale
/// opens, everybody is new at once.
#[derive(Default)]
pub struct Allowance(TokenBucket);

impl Allowance {
    /// Returns whether there was any left.
    pub fn spend(&mut self, now: Instant) -> bool {
        self.0.spend(now, Duration::from_millis(1), Duration::from_secs(5))
    }
}

/// Grants or renews it.
pub fn write_reservation(
    txn: &mut Txn<'_>,
    alarms: &mut Alarms,
    object: &mut Object,
    reservation: Reservation,
) {
    assert!(object.header.schema.is_none(), "{:?} is reserved, yet has data", object.key);
    txn.cx.counters.reservations += u64::from(object.reservation.is_none());
    object.reservation = Some(reservation);
    object.header.time = object.time(txn.cx.now.wall);
    save(txn, alarms, object, Patch::default().with(RESERVATION_ROW.into(), &reservation));
}

/// Ends the reservation if its object now has data. Returns whether it did, and so its row must go.
pub(super) fn end_reservation(txn: &mut Txn<'_>, object: &mut Object) -> bool {
    if object.header.schema.is_none() || object.reservation.take().is_none() {
        return false;
    }
    // Its alarm would wake the object for nothing.
    disarm(txn, object);
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_follows_a_far_caller_only_once_its_near_ones_are_outvoted() {
        let mut reservation = Reservation::default();
        let calls = [false, false, true, true, true];
        assert_eq!(
            calls.map(|is_far| reservation.on_call(is_far)),
            [false, false, false, false, true]
        );
    }

    #[test]
    fn a_flood_gets_five_thousand_at_once_and_a_thousand_a_second() {
        let mut allowance = Allowance::default();
        let times = (0..100_000).map(|nth| Instant::default() + Duration::from_micros(nth * 100));
        assert_eq!(times.filter(|&now| allowance.spend(now)).count(), 14_999);
    }
}
