//! Remembers a sale's payments after its hall is deleted, so that no audit takes them for lost.

use roost_sdk::{Cell, Class, Outcome, State, Table, Then, Turn, class};

use super::audit::PaymentAudit;
use super::references::name_of;

/// The id of the ledger that notes whether the shop has ever taken a card, and its one entry.
const CARDS: &str = "card-payments";

#[derive(State)]
pub struct PaymentLedger {
    /// The hash of each reference that a hall with this id has given out. It shows no buyer.
    issued: Table<String, ()>,
    #[expect(dead_code, reason = "Roost 0.4 stored it")]
    settled_life: Cell<Option<u64>>,
}

/// The payments of one sale, whose id it shares.
#[class]
impl PaymentLedger {
    #[roost(internal)]
    pub fn record(&mut self, hash: String) {
        self.issued.insert(&hash, &());
    }

    /// Those of the references that it has no record of.
    #[roost(internal)]
    pub fn unrecorded(&self, mut references: Vec<String>) -> Vec<String> {
        references.retain(|reference| !self.issued.contains(&name_of(reference)));
        references
    }

    // Only Roost 0.4 calls the rest, from its nodes or from its exports.

    #[roost(internal)]
    fn life(&self) -> u64 {
        0
    }

    #[roost(internal)]
    fn settle(&mut self, life: u64) {
        _ = life;
    }

    #[roost(internal)]
    fn is_settled(&self) -> bool {
        true
    }

    #[roost(internal)]
    fn find_lost(
        &mut self,
        turn: &mut Turn<Self>,
        audit: String,
        references: Vec<String>,
        is_ours: bool,
    ) {
        _ = (references, is_ours);
        turn.send(&audit, PaymentAudit::CALL.note_unknown(turn.id()));
    }
}

pub(super) fn note_card_payment<C>(turn: &mut Turn<C>) {
    turn.send(CARDS, PaymentLedger::CALL.record(&name_of(&CARDS)));
}

/// Give the callback's outcome to [`has_taken_no_card`].
pub(super) fn ask_about_cards<C>(turn: &mut Turn<C>, then: Then<C, Vec<String>>) {
    turn.ask(CARDS, PaymentLedger::CALL.unrecorded(vec![CARDS.into()]), then);
}

pub(super) fn has_taken_no_card(outcome: Outcome<Vec<String>>) -> bool {
    outcome.is_ok_and(|unrecorded| !unrecorded.is_empty())
}
