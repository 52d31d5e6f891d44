//! Holds an order of a restored cluster while nobody can tell whether it has been paid for already.
//!
//! No file names the charges of a cluster that was restored from it, so only the payment server's
//! list shows them. A charge of this very hall is then refunded by an audit. One of another hall
//! with the same id may be a lost charge of this order, or another shop's good sale.
//!
//! If the server says that it cannot list, the hall's history decides.
//! A listing that fails says nothing, so it holds the order of any hall.

use std::time::Duration;

use roost_sdk::{Class, Failure, Outcome, Turn, data};

use super::{Checkout, Doubt, Order, Step};
use crate::audit::audit_searched_order;
use crate::payments::{ChargePage, ListCharges, ListMarkedCharges, ListedCharge, MarkedPage};
use crate::queue::Queue;
use crate::seatmap::ledger::{NEW_HALLS, PaymentLedger};
use crate::seatmap::{IfUnlisted, PaymentHistory, SeatMap, label, name_of};

/// The wait between searches doubles from a second, this many times.
const MAX_DOUBLINGS: u32 = 4;

/// An order's search for its earlier charges.
#[data]
pub(super) struct ChargeSearch {
    order: Order,
    /// The name of the order's hall, if there is a hall.
    hall: Option<String>,
    if_unlisted: IfUnlisted,
    /// The server has given it a page, and so can list whatever it says later.
    has_page: bool,
    waits: u32,
}

impl ChargeSearch {
    pub(super) fn of(order: Order) -> Self {
        Self { order, hall: None, if_unlisted: IfUnlisted::Hold, has_page: false, waits: 0 }
    }

    pub(super) fn begin(self, turn: &mut Turn<Checkout>) {
        let sale = self.order.sale.clone();
        turn.ask(&sale, SeatMap::CALL.payment_history(), Checkout::CALL.on_history(self));
    }

    fn label(&self, turn: &Turn<Checkout>) -> String {
        label::of_order(turn.tenant(), &self.order.sale, turn.id(), &self.order.seats)
    }

    fn list(self, turn: &mut Turn<Checkout>, after: Option<String>) {
        let list = ListCharges { label_prefix: self.label(turn), since_ms: 0, after };
        turn.run_then(ListMarkedCharges(list), Checkout::CALL.on_listed(self));
    }
}

impl Checkout {
    pub(super) fn weigh_history(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        history: Outcome<PaymentHistory>,
    ) {
        match history {
            Ok(PaymentHistory::Known) => self.end_search(turn, search),
            Ok(PaymentHistory::InDoubt { hall, if_unlisted }) => {
                ChargeSearch { hall, if_unlisted, ..search }.list(turn, None);
            }
            // No hall can have the sale's id, so none has charged anything.
            Err(Failure::BadArguments(_)) => self.end_search(turn, search),
            Err(_) => self.hold(turn, search, Doubt::ChargesUnlisted),
        }
    }

    pub(super) fn weigh_page(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        page: Outcome<MarkedPage>,
    ) {
        let (charges, next, refunded) = match page {
            Ok(MarkedPage { page: ChargePage::Listed { charges, next }, refunded }) => {
                (charges, next, refunded)
            }
            Ok(MarkedPage { page: ChargePage::Unsupported(_), .. }) if !search.has_page => {
                return self.go_on_unlisted(turn, search);
            }
            _ => return self.hold(turn, search, Doubt::ChargesUnlisted),
        };
        let search = ChargeSearch { has_page: true, ..search };
        let prefix = search.label(turn);
        let own_hall = search.hall.as_ref().filter(|name| !name.is_empty());
        let stands_elsewhere = |ListedCharge { reference, label }| {
            let hall = label::hall_in(&label.filter(|label| label.starts_with(&prefix))?);
            (!refunded.contains(&reference) && Some(&hall) != own_hall).then_some(reference)
        };
        let strange: Vec<_> = charges.into_iter().filter_map(stands_elsewhere).collect();
        if strange.is_empty() {
            return self.weigh_strange_charges(turn, search, next, Ok(strange));
        }
        // The ledger knows those of a hall that this shop has deleted.
        let question = PaymentLedger::CALL.unrecorded(strange);
        let sale = search.order.sale.clone();
        turn.ask(&sale, question, Self::CALL.on_strange_charges(search, next));
    }

    pub(super) fn weigh_strange_charges(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        next: Option<String>,
        references: Outcome<Vec<String>>,
    ) {
        match references.map(|references| references.is_empty()) {
            Ok(true) if next.is_some() => search.list(turn, next),
            Ok(true) => self.end_search(turn, search),
            Ok(false) => self.hold(turn, search, Doubt::ChargedElsewhere),
            Err(_) => self.hold(turn, search, Doubt::ChargesUnlisted),
        }
    }

    fn go_on_unlisted(&mut self, turn: &mut Turn<Self>, search: ChargeSearch) {
        match search.if_unlisted {
            IfUnlisted::Pay => self.end_search(turn, search),
            IfUnlisted::AskShop => {
                let then = Self::CALL.on_shop_asked(search);
                turn.ask(NEW_HALLS, PaymentLedger::CALL.is_settled(), then);
            }
            IfUnlisted::Hold => self.hold(turn, search, Doubt::ChargesUnlisted),
        }
    }

    pub(super) fn weigh_shops_word(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        is_settled: Outcome<bool>,
    ) {
        match is_settled {
            Ok(true) => self.end_search(turn, search),
            _ => self.hold(turn, search, Doubt::ChargesUnlisted),
        }
    }

    fn end_search(&mut self, turn: &mut Turn<Self>, search: ChargeSearch) {
        audit_searched_order(turn, &search.label(turn), search.has_page);
        let order = search.order;
        if self.holds(&order) {
            self.doubt.take();
        }
        let position = Queue::CALL.position(&order.buyer);
        turn.ask(&order.sale, position, Self::CALL.on_place_after_search(order.clone()));
    }

    fn hold(&mut self, turn: &mut Turn<Self>, mut search: ChargeSearch, doubt: Doubt) {
        if self.is_past(&search.order, Step::Reserving) {
            return;
        }
        if self.holds(&search.order) {
            self.doubt.set(&Some(doubt));
        }
        let wait = Duration::from_secs(1 << search.waits);
        search.waits = MAX_DOUBLINGS.min(search.waits + 1);
        // Deleting the checkout would drop a timer of its own, and must cancel nothing.
        let keeper = name_of(&search.order.reference);
        turn.send(&keeper, Self::CALL.keep_search(turn.id(), search, wait));
    }
}
