//! Whether a hall knows of every charge that has been made for its sale.

use roost_sdk::limits::RESTORE_GAP;
use roost_sdk::{Turn, data};

use super::SeatMap;
use super::references::present_life;

#[data]
pub enum PaymentHistory {
    /// No import has touched the hall, or an operator has settled its charges since the last.
    Known,
    InDoubt {
        /// Its name, or `None` if there is no hall.
        hall: Option<String>,
        /// Otherwise the doubt is only that a lost hall may have had its id.
        is_restored: bool,
    },
}

/// The life in which the hall began to take payments. If it is now in another, it has been restored.
#[data]
pub(super) struct KnownLife {
    name: u64,
    /// An operator has said that no lost charge stands.
    is_settled: bool,
}

impl SeatMap {
    /// Only an operator replaces a life that is known. Restores from before the first note do not
    /// count, so a hall that sells under release 0.3 still does when the upgrade is finished.
    pub(super) fn note_life(&mut self, turn: &Turn<Self>, is_settled: bool) {
        if turn.is_upgraded_to_0_4() && (is_settled || self.known_life.get().is_none()) {
            self.known_life.set(&Some(KnownLife { name: present_life(turn), is_settled }));
        }
    }

    pub(super) fn history(&self, turn: &Turn<Self>) -> PaymentHistory {
        let hall = self.hall.get().map(|_| self.name.get());
        // An import of other objects raises every version, but not the serial of an older hall.
        let predates_imports =
            hall.is_some() && turn.restored_from().is_none() && self.serial.get() < RESTORE_GAP;
        match self.known_life.get() {
            Some(life) if life.name != present_life(turn) => {
                PaymentHistory::InDoubt { hall, is_restored: true }
            }
            Some(KnownLife { is_settled: true, .. }) => PaymentHistory::Known,
            _ if predates_imports => PaymentHistory::Known,
            _ => PaymentHistory::InDoubt { hall, is_restored: false },
        }
    }
}
