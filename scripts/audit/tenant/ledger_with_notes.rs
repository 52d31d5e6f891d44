//! The ledger of later builds, whose message has one more optional argument.

use roost_sdk::{List, State, class};

#[derive(State)]
pub struct Ledger {
    entries: List<(String, u64)>,
    notes: List<String>,
}

#[class]
impl Ledger {
    pub fn enter(&mut self, till: String, number: u64, note: Option<String>) {
        self.entries.push(&(till, number));
        assert!(!(cfg!(feature = "panics") && number.is_multiple_of(5)), "the bad build's bug");
        if let Some(note) = note {
            self.notes.push(&note);
        }
    }

    pub fn entries(&self) -> Vec<(String, u64)> {
        self.entries.iter_from(0).collect()
    }
}
