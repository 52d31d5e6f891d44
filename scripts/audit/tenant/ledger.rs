//! The first build's ledger, which lists payments in the order that their messages ran.

use roost_sdk::{List, State, class};

#[derive(State)]
pub struct Ledger {
    entries: List<(String, u64)>,
}

#[class]
impl Ledger {
    pub fn enter(&mut self, till: String, number: u64) {
        self.entries.push(&(till, number));
    }

    pub fn entries(&self) -> Vec<(String, u64)> {
        self.entries.iter_from(0).collect()
    }
}
