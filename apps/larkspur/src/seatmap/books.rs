//! The hall's record of its payments, and what that says of the charges that an audit has listed.
//!
//! A reference is recorded here and in the ledger before any order can be charged under it.

use std::collections::BTreeMap;

use roost_sdk::{Answer, Class, Turn, data};

use super::ledger::{PaymentLedger, note_card_payment};
use super::references::{Payment, name_of, present_life, reference};
use super::{SeatMap, Seats, label};

/// Some of one sale's charges, by their references.
#[data]
#[derive(Default)]
pub struct Charges {
    /// The name in their labels. It tells apart the halls that have had the sale's id.
    pub hall: String,
    pub standing: Vec<String>,
    pub refunded: Vec<String>,
}

/// The charges that are not accounted for by a sold seat or by an order that is under way.
#[data]
#[derive(Default)]
pub struct Findings {
    /// A restore has lost their orders, and they will buy nothing.
    pub lost: Vec<String>,
    /// Their buyers may have tickets: of another hall with this id, or of this one before it was put back.
    pub doubtful: Vec<String>,
    /// The sold seats whose charge has been refunded.
    pub unpaid: BTreeMap<String, Seats>,
}

impl SeatMap {
    /// Names the next payment of the checkout with this `id`.
    pub(super) fn issue_payment(
        &mut self,
        turn: &mut Turn<Self>,
        id: &str,
        seats: &Seats,
    ) -> Payment {
        let (order, hall, life) = (name_of(&(id, seats)), self.name.get(), present_life(turn));
        let uses = self.payments.get(&order).unwrap_or(0);
        let reference = reference(&hall, life, id, seats, uses);
        let hash = name_of(&reference);
        self.payments.insert(&order, &(uses + 1));
        self.issued.insert(&hash, &());
        self.unsold.insert(&hash, &life);
        turn.send(turn.id(), PaymentLedger::CALL.record(&hash));
        if !self.has_taken_cards.get() {
            self.has_taken_cards.set(&true);
            note_card_payment(turn);
        }
        let label = label::of_charge(turn.tenant(), turn.id(), &order, &hall);
        Payment { reference, lost: Vec::new(), label: Some(label) }
    }

    /// The order still has its lock, so its payment is the latest for its id and seats.
    pub(super) fn record_sale(&mut self, life: u64, id: &str, seats: &Seats) {
        if let Some(uses) = self.payments.get(&name_of(&(id, seats))) {
            let hash = name_of(&reference(&self.name.get(), life, id, seats, uses - 1));
            self.paid.insert(&hash, seats);
            self.unsold.remove(&hash);
        }
    }

    /// A hall that was put back offers again the seats that it has sold since its backup.
    pub(super) fn is_closed_to_cards(&self, turn: &Turn<Self>) -> bool {
        turn.is_put_back() && self.settled_life.get() != Some(present_life(turn))
    }

    pub(super) fn seats_bought_with(&self, references: Vec<String>) -> BTreeMap<String, Seats> {
        let bought = |it| self.paid.get(&name_of(&it)).map(|seats| (it, seats));
        references.into_iter().filter_map(bought).collect()
    }

    /// The question to the ledger follows every record that a hall with this id has sent there.
    pub(super) fn examine(&self, turn: &mut Turn<Self>, charges: Charges) -> Answer<Findings> {
        let unpaid = self.seats_bought_with(charges.refunded);
        let (mut findings, mut unknown) = (Findings { unpaid, ..Findings::default() }, Vec::new());
        let mut lives = turn.lives();
        let present = lives.pop();
        let restored = lives.pop().filter(|_| !turn.is_put_back());
        for reference in charges.standing {
            let hash = name_of(&reference);
            // A hall of Roost 0.4 leaves a sold payment among the unsold.
            match self.unsold.get(&hash).filter(|_| !self.paid.contains(&hash)) {
                None if self.issued.contains(&hash) => {}
                None => unknown.push(reference),
                life if life == present => {}
                life if life == restored => findings.lost.push(reference),
                Some(_) => findings.doubtful.push(reference),
            }
        }
        if unknown.is_empty() {
            return Answer::ok(findings);
        }
        let is_own = !charges.hall.is_empty() && charges.hall == self.name.get();
        let question = PaymentLedger::CALL.unrecorded(unknown.clone());
        turn.ask(turn.id(), question, Self::CALL.on_unrecorded(findings, unknown, is_own))
    }
}

impl Findings {
    /// Adds the charges that are `unknown` to the hall. The ledger knows those that are not `unrecorded`.
    pub(super) fn with(
        mut self,
        unknown: Vec<String>,
        unrecorded: Vec<String>,
        is_own: bool,
    ) -> Self {
        if is_own {
            self.doubtful.extend(unknown.into_iter().filter(|it| !unrecorded.contains(it)));
            self.lost.extend(unrecorded);
        } else {
            // The rest are of a hall that this shop has deleted.
            self.doubtful.extend(unrecorded);
        }
        self
    }
}
