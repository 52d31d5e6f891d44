//! Numbers each payment, tells the others of it by message, and keeps what it hears back.

use roost_sdk::{Cell, Class, List, Outcome, State, Turn, class, data};

use crate::ledger::Ledger;

#[derive(State)]
pub struct Till {
    payments: Cell<u64>,
    answers: List<(u64, bool)>,
}

#[data]
pub struct Receipt {
    number: u64,
    archived: bool,
}

#[class]
impl Till {
    pub fn pay(&mut self, turn: &mut Turn<Self>, till: String, books: String) -> Receipt {
        let number = self.payments.get();
        self.payments.set(&(number + 1));
        #[cfg(not(feature = "scans"))]
        let entry = Ledger::CALL.enter(&till, number);
        #[cfg(feature = "scans")]
        let entry = Ledger::CALL.enter(&till, number, Some("thank you".to_owned()));
        turn.ask(&books, entry, Self::CALL.on_entered(number));
        #[cfg(feature = "scans")]
        turn.send(&books, crate::archive::Archive::CALL.file(&till, number));
        Receipt { number, archived: cfg!(feature = "scans") }
    }

    #[roost(internal)]
    fn on_entered(&mut self, number: u64, outcome: Outcome<()>) {
        self.answers.push(&(number, outcome.is_ok()));
    }

    /// Each payment's number, and whether the ledger was said to have entered it.
    pub fn answers(&self) -> Vec<(u64, bool)> {
        self.answers.iter_from(0).collect()
    }
}
