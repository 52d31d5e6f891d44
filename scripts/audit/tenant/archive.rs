//! A class that the first build lacks.

use roost_sdk::{List, State, class};

#[derive(State)]
pub struct Archive {
    receipts: List<(String, u64)>,
}

#[class]
impl Archive {
    pub fn file(&mut self, till: String, number: u64) {
        self.receipts.push(&(till, number));
    }

    pub fn entries(&self) -> Vec<(String, u64)> {
        self.receipts.iter_from(0).collect()
    }
}
