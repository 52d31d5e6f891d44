//! Remembers a sale's payments after its hall is deleted, so that no audit takes them for lost.

use roost_sdk::{Class, State, Table, Turn, class};

use super::audit::PaymentAudit;
use super::references::name_of;

#[derive(State)]
pub struct PaymentLedger {
    /// The hash of each reference that a hall with this id has given out. It shows no buyer.
    issued: Table<String, ()>,
}

/// The payments of one sale, whose id it shares.
#[class]
impl PaymentLedger {
    #[roost(internal)]
    pub fn record(&mut self, hash: String) {
        self.issued.insert(&hash, &());
    }

    /// Tells the audit which of the references it has no record of.
    #[roost(internal)]
    pub fn find_lost(&mut self, turn: &mut Turn<Self>, audit: String, mut references: Vec<String>) {
        references.retain(|reference| !self.issued.contains(&name_of(reference)));
        turn.send(&audit, PaymentAudit::CALL.refund_lost(references));
    }
}
