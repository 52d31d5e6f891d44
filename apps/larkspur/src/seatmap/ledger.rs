//! Remembers a sale's payments after its hall is deleted, so that no audit takes them for lost.

use roost_sdk::{Cell, Class, State, Table, Turn, class};

use super::audit::PaymentAudit;
use super::references::{name_of, present_life};

/// The id of the ledger that also says whether a hall which is made after an import may sell unlisted.
pub(crate) const NEW_HALLS: &str = "new-halls";

#[derive(State)]
pub struct PaymentLedger {
    /// The hash of each reference that a hall with this id has given out. It shows no buyer.
    issued: Table<String, ()>,
    /// In [`NEW_HALLS`], the life in which no charge of a lost hall stands.
    settled_life: Cell<Option<u64>>,
}

/// The payments of one sale, whose id it shares.
#[class]
impl PaymentLedger {
    #[roost(internal)]
    pub fn record(&mut self, hash: String) {
        self.issued.insert(&hash, &());
    }

    #[roost(internal)]
    pub fn life(&mut self, turn: &mut Turn<Self>) -> u64 {
        present_life(turn)
    }

    #[roost(internal)]
    pub fn settle(&mut self, turn: &mut Turn<Self>, life: u64) {
        if life == present_life(turn) {
            self.settled_life.set(&Some(life));
        }
    }

    #[roost(internal)]
    pub fn is_settled(&mut self, turn: &mut Turn<Self>) -> bool {
        self.settled_life.get() == Some(present_life(turn))
    }

    /// Those of the references that it has no record of.
    #[roost(internal)]
    pub fn unrecorded(&self, mut references: Vec<String>) -> Vec<String> {
        references.retain(|reference| !self.issued.contains(&name_of(reference)));
        references
    }

    /// Tells the audit which of the references are lost. To have no record of one shows that only if
    /// the charge `is_ours`, since it may be another shop's.
    #[roost(internal)]
    pub fn find_lost(
        &mut self,
        turn: &mut Turn<Self>,
        audit: String,
        references: Vec<String>,
        is_ours: bool,
    ) {
        let unrecorded = self.unrecorded(references);
        if is_ours || unrecorded.is_empty() {
            turn.send(&audit, PaymentAudit::CALL.refund_lost(unrecorded));
        } else {
            turn.send(&audit, PaymentAudit::CALL.note_unknown(turn.id()));
        }
    }
}
