//! Whether a hall knows of every charge that has been made for its sale.
//!
//! A restored hall does not. Nor does one that is made after a restore, which may have lost another
//! with its id. One ledger speaks for all of a shop's new halls, so that they need no operator each.

use roost_sdk::limits::RESTORE_GAP;
use roost_sdk::{Class, Turn, data};

use super::SeatMap;
use super::ledger::{NEW_HALLS, PaymentLedger};
use super::references::present_life;

/// A whole import puts every version above this, and no number of writes does.
const IMPORTED_VERSIONS: u64 = 1 << 40;

#[data]
pub enum PaymentHistory {
    /// No import has touched the hall, or an operator has settled its charges since the last.
    Known,
    InDoubt {
        /// Its name, or `None` if there is no hall.
        hall: Option<String>,
        if_unlisted: IfUnlisted,
    },
}

/// What an order does if the payment server says that it cannot list.
#[data]
pub enum IfUnlisted {
    /// Release 0.3 made or restored the hall, and an upgrade must not stop its sale.
    Pay,
    /// The doubt is only that a lost hall may have had its id.
    AskShop,
    Hold,
}

impl SeatMap {
    pub(super) fn history(&self, turn: &Turn<Self>) -> PaymentHistory {
        let hall = self.hall.get().map(|_| self.name.get());
        // An import of other objects raises every version, but not the serial of an older hall.
        let predates_imports =
            hall.is_some() && turn.restored_from().is_none() && self.serial.get() < RESTORE_GAP;
        let if_unlisted = if self.has_unsettled_restore(turn) {
            IfUnlisted::Hold
        } else if predates_imports || self.is_settled(turn) {
            return PaymentHistory::Known;
        } else if hall.is_none() || self.follows_import.get() {
            IfUnlisted::AskShop
        } else {
            IfUnlisted::Pay
        };
        PaymentHistory::InDoubt { hall, if_unlisted }
    }

    pub(super) fn has_unsettled_restore(&self, turn: &Turn<Self>) -> bool {
        turn.is_restored_since_0_4() && !self.is_settled(turn)
    }

    fn is_settled(&self, turn: &Turn<Self>) -> bool {
        self.settled_life.get() == Some(present_life(turn))
    }

    pub(super) fn note_creation(&mut self, turn: &Turn<Self>) {
        if turn.version() >= IMPORTED_VERSIONS {
            self.follows_import.set(&true);
        }
    }

    /// A whole import needs an empty tenant, so a hall that has been here all along shows that there
    /// was none.
    pub(super) fn note_payment(&mut self, turn: &mut Turn<Self>) {
        if !self.has_vouched.get() && !self.follows_import.get() && !turn.is_restored_since_0_4() {
            self.has_vouched.set(&true);
            vouch_for_new_halls(turn);
        }
    }
}

/// The word names the ledger's life, so that it counts for nothing if a restore delivers it.
pub(super) fn vouch_for_new_halls(turn: &mut Turn<SeatMap>) {
    let then = SeatMap::CALL.on_shops_life(present_life(turn));
    turn.ask(NEW_HALLS, PaymentLedger::CALL.life(), then);
}
