//! One order, from admission to tickets. Each charge ends in exactly one sale or one refund.
//!
//! No transaction spans the order, the seat map and the payment server. Instead the seat map alone
//! decides whether an order gets its seats, and the order refunds whatever it may have charged
//! whenever the answer is not a sale.
//!
//! Each step hands the order to the next. So it runs to its end even if its object is deleted, and
//! its results are never taken for those of a later order with the same id.
//!
//! An order that comes from a backup refunds, and sells on no approval that it has yet to act on. The
//! old cluster may have refunded the charge, and the payment server would still replay its answer.
//! Each step is taken once, so an answer that comes again changes nothing.
//!
//! The card travels with the order only as far as the charge, and is never part of the state.

mod earlier;
mod stage;

use std::time::Duration;

use roost_sdk::limits::{RESTORE_GAP, is_valid_id};
use roost_sdk::{Caller, Cell, Class, Outcome, Refusal, State, Turn, class, data, owner_of};

use self::earlier::{ChargeSearch, Doubt};
use self::stage::{Cause, Phase, Step};
pub use self::stage::{Reason, Stage};
use crate::cart::{Cart, Delivery};
use crate::payments::{Charge, MarkedPage, Refund, Verdict};
use crate::queue::{Place, Queue};
use crate::seatmap::{LockRefusal, Payment, PaymentHistory, SeatMap, Seats, fits_one_lock};

pub const SEAT_PRICE_CENTS: u64 = 4_500;
const MAX_PAYMENT_TIME: Duration = Duration::from_mins(2);

#[derive(State)]
pub struct Checkout {
    order: Cell<Order>,
    stage: Cell<Option<Phase>>,
    /// What the turn that started the order said. An id may have been restored before that.
    restored_from: Cell<Option<u64>>,
    /// Its stored cause is then `NotHeld`.
    found_hall_closed: Cell<bool>,
    #[expect(dead_code, reason = "Roost 0.4 stored it")]
    doubt: Cell<Option<Doubt>>,
}

#[data]
#[derive(Default)]
struct Order {
    /// Names the order to the seat map, even if its id is used again.
    reference: String,
    /// Of the object, when the order started.
    #[serde(default)]
    version: u64,
    buyer: String,
    sale: String,
    seats: Seats,
    cart: Option<String>,
    /// Until it is charged.
    card: Option<String>,
    /// Whether there was a card, and so may be something to refund.
    #[serde(default)]
    had_card: bool,
    pay_within: Duration,
    /// What the seat map has named it for the payment server. Until then, `reference` does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    payment: Option<String>,
    /// Under Roost 0.4, the guessed references that it refunded before its own.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lost: Vec<String>,
    /// The file that its id had been restored from when it started, or zero for none. An order of
    /// Roost 0.2 has it only once it pays.
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "pays_since")]
    restored_from: Option<u64>,
    /// What an audit finds its charge by.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    label: Option<String>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum CheckoutRefusal {
    #[error("this order has been started already")]
    Exists,
    #[error("an order's id is its buyer's name, `~` and a suffix")]
    NoBuyer,
    #[error("an order needs at least one seat")]
    NoSeats,
    #[error("only the box office may give seats away")]
    CardRequired,
    #[error("the cart is another buyer's")]
    NotYourCart,
    #[error("no cart can have that id")]
    NoSuchCart,
    #[error("the hall cannot lock so many seats at once; divide them among orders")]
    TooManySeats,
}

/// One purchase. Its id is the buyer's name, `~` and any suffix.
#[class]
impl Checkout {
    /// Buys seats that the buyer holds, once the sale's queue has admitted them. `card` is a token
    /// from the payment server; a server may leave it out to give the seats away. A payment that
    /// takes over `pay_within_ms`, two minutes at most, is refunded.
    #[roost(owner, priority = high)]
    pub fn start(
        &mut self,
        turn: &mut Turn<Self>,
        sale: String,
        seats: Seats,
        card: Option<String>,
        cart: Option<String>,
        pay_within_ms: Option<u64>,
    ) -> Result<(), CheckoutRefusal> {
        let buyer = owner_of(turn.id()).ok_or(CheckoutRefusal::NoBuyer)?.to_owned();
        let by_user = matches!(turn.caller(), Caller::User(_));
        if self.stage.get().is_some() {
            return Err(CheckoutRefusal::Exists);
        } else if seats.is_empty() {
            return Err(CheckoutRefusal::NoSeats);
        } else if by_user && card.is_none() {
            return Err(CheckoutRefusal::CardRequired);
        } else if by_user && cart.as_ref().is_some_and(|cart| owner_of(cart) != Some(&buyer)) {
            return Err(CheckoutRefusal::NotYourCart);
        } else if cart.as_ref().is_some_and(|cart| !is_valid_id(cart)) {
            return Err(CheckoutRefusal::NoSuchCart);
        }
        let version = turn.version();
        let reference = format!("{}/{}", turn.id(), turn.unique_name());
        if !fits_one_lock(&reference, &buyer, &seats) {
            return Err(CheckoutRefusal::TooManySeats);
        }
        let pay_within = pay_within_ms.map_or(Duration::MAX, Duration::from_millis);
        let pay_within = pay_within.min(MAX_PAYMENT_TIME);
        let order = Order {
            reference,
            version,
            buyer,
            sale,
            seats,
            cart,
            card,
            had_card: false,
            pay_within,
            payment: None,
            lost: Vec::new(),
            restored_from: Some(file_of(turn)),
            label: None,
        };
        self.order.set(&order.clone().without_card());
        self.stage.set(&Some(Phase::Reserving));
        if let Some(file) = turn.restored_from() {
            self.restored_from.set(&Some(file));
        }
        order.ask_queue(turn);
        Ok(())
    }

    /// Null until the order is started. Watch it to follow the purchase.
    #[roost(owner, priority = high)]
    pub fn status(&self) -> Option<Stage> {
        self.stage.get().map(|phase| phase.shown(|| self.found_hall_closed.get()))
    }

    /// Removes the card that release 0.1.0 kept with an order that has ended.
    pub fn forget_card(&mut self) {
        let order = self.order.get();
        let has_ended = self.stage.get().is_some_and(|stage| stage.step() == Step::Ended);
        if has_ended && order.card.is_some() {
            self.order.set(&order.without_card());
        }
    }

    #[roost(internal)]
    fn on_place(&mut self, turn: &mut Turn<Self>, order: Order, outcome: Outcome<Option<Place>>) {
        if self.is_past(&order, Step::Reserving) {
            return;
        }
        let Ok(Some(Place { admitted: true, .. } | Place { admitting: true, .. })) = outcome else {
            return self.give_up(turn, order, Cause::NotAdmitted);
        };
        if order.card.is_some() && self.is_restored(turn, &order, Phase::Reserving) {
            // The buyer keeps the hold, and may order again.
            return self.give_up(turn, order, Cause::NotHeld);
        }
        let Order { reference, buyer, sale, seats, pay_within, .. } = &order;
        if order.card.is_some() {
            let lock =
                SeatMap::CALL.lock_to_pay(turn.id(), reference, buyer, seats.clone(), *pay_within);
            turn.ask(sale, lock, Self::CALL.on_locked_to_pay(order.clone()));
        } else {
            let lock = SeatMap::CALL.lock(reference, buyer, seats.clone(), *pay_within);
            turn.ask(sale, lock, Self::CALL.on_locked(order.clone()));
        }
    }

    #[roost(internal)]
    fn on_locked(&mut self, turn: &mut Turn<Self>, order: Order, outcome: Outcome<()>) {
        if self.is_past(&order, Step::Reserving) {
            return;
        }
        match outcome {
            Ok(()) => self.pay(turn, order, Phase::Reserving),
            Err(_) => self.give_up(turn, order, Cause::NotHeld),
        }
    }

    #[roost(internal)]
    fn on_locked_to_pay(&mut self, turn: &mut Turn<Self>, order: Order, outcome: Outcome<Payment>) {
        if self.is_past(&order, Step::Reserving) {
            return;
        }
        match outcome {
            Ok(Payment { reference, label, .. }) => {
                // A hall that gives no label may be of release 0.2, and not know a restored lock.
                let restored_from = order.restored_from.filter(|_| label.is_some());
                let order = Order { payment: Some(reference), label, restored_from, ..order };
                self.pay(turn, order, Phase::Reserving);
            }
            Err(failure) if failure.refusal() == Some(LockRefusal::HallClosed.code()) => {
                turn.send(&order.sale, SeatMap::CALL.audit_if_closed());
                if self.holds(&order) {
                    self.found_hall_closed.set(&true);
                }
                self.give_up(turn, order, Cause::NotHeld);
            }
            Err(failure) if failure.refusal() == Some(LockRefusal::SearchFirst.code()) => {
                let Order { reference, buyer, sale, seats, pay_within, .. } = &order;
                let (id, seats) = (turn.id(), seats.clone());
                let lock =
                    SeatMap::CALL.lock_after_search(id, reference, buyer, seats, *pay_within);
                turn.ask(sale, lock, Self::CALL.on_locked_to_pay(order.clone()));
            }
            Err(_) => self.give_up(turn, order, Cause::NotHeld),
        }
    }

    #[roost(internal)]
    fn on_charged(&mut self, turn: &mut Turn<Self>, order: Order, outcome: Outcome<Verdict>) {
        if self.is_past(&order, Step::Paying) {
            return;
        }
        let order = order.without_card();
        match outcome {
            Ok(Verdict::Approved) if self.is_restored(turn, &order, Phase::Paying) => {
                order.unlock(turn);
                self.refund(turn, &order, Cause::PaidTooLate);
            }
            Ok(Verdict::Approved) => order.sell(turn),
            Ok(Verdict::Declined) => {
                order.unlock(turn);
                self.enter(&order, Phase::Failed { reason: Cause::Declined });
            }
            // An attempt that went unanswered may still have charged the card.
            Err(_) => {
                order.unlock(turn);
                self.refund(turn, &order, Cause::PaymentUnanswered);
            }
        }
    }

    #[roost(internal)]
    fn on_sold(&mut self, turn: &mut Turn<Self>, order: Order, outcome: Outcome<()>) {
        if self.is_past(&order, Step::Paying) {
            return;
        }
        let order = order.without_card();
        if outcome.is_err() {
            // A lock from before a restore sells nothing, but it still keeps the seats.
            order.unlock(turn);
            return match order.had_card {
                true => self.refund(turn, &order, Cause::PaidTooLate),
                false => self.enter(&order, Phase::Failed { reason: Cause::NotHeld }),
            };
        }
        self.enter(&order, Phase::Sold);
        if let Order { cart: Some(cart), sale, seats, reference, .. } = order {
            let order = Some(reference);
            turn.send(&cart, Cart::CALL.purchased(Delivery { sale, seats, order }));
        }
    }

    #[roost(internal)]
    fn on_refunded(
        &mut self,
        turn: &mut Turn<Self>,
        order: Order,
        reason: Cause,
        outcome: Outcome<()>,
    ) {
        let mut order = order.without_card();
        // The buyer is owed the money however long the payment server is down.
        if !std::mem::take(&mut order.lost).is_empty() || outcome.is_err() {
            self.refund(turn, &order, reason);
        } else {
            self.enter(&order, Phase::Refunded { reason });
        }
    }

    // Only Roost 0.4 calls the next eleven, from its nodes or from its exports.

    #[roost(internal)]
    fn on_history(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        outcome: Outcome<PaymentHistory>,
    ) {
        _ = outcome;
        search.order.ask_queue(turn);
    }

    #[roost(internal)]
    fn on_listed(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        outcome: Outcome<MarkedPage>,
    ) {
        _ = outcome;
        search.order.ask_queue(turn);
    }

    #[roost(internal)]
    fn on_shop_asked(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        outcome: Outcome<bool>,
    ) {
        _ = outcome;
        search.order.ask_queue(turn);
    }

    #[roost(internal)]
    fn on_strange_charges(
        &mut self,
        turn: &mut Turn<Self>,
        search: ChargeSearch,
        next: Option<String>,
        outcome: Outcome<Vec<String>>,
    ) {
        _ = (next, outcome);
        search.order.ask_queue(turn);
    }

    #[roost(internal)]
    fn keep_search(
        &mut self,
        turn: &mut Turn<Self>,
        checkout: String,
        search: ChargeSearch,
        wait: Duration,
    ) {
        turn.set_timer("return", turn.now() + wait, Self::CALL.return_search(&checkout, search));
    }

    #[roost(internal)]
    fn return_search(&mut self, turn: &mut Turn<Self>, checkout: String, search: ChargeSearch) {
        turn.delete();
        turn.send(&checkout, Self::CALL.search_again(search));
    }

    #[roost(internal)]
    fn search_again(&mut self, turn: &mut Turn<Self>, search: ChargeSearch) {
        search.order.ask_queue(turn);
    }

    #[roost(internal)]
    fn on_place_after_search(
        &mut self,
        turn: &mut Turn<Self>,
        order: Order,
        outcome: Outcome<Option<Place>>,
    ) {
        self.on_place(turn, order, outcome);
    }

    #[roost(internal)]
    fn on_cleared(&mut self, turn: &mut Turn<Self>, order: Order, outcome: Outcome<()>) {
        _ = outcome;
        if !self.is_past(&order, Step::Paying) {
            self.pay(turn, order, Phase::Paying);
        }
    }

    #[roost(internal)]
    fn on_lost_payments(
        &mut self,
        turn: &mut Turn<Self>,
        order: Order,
        reason: Cause,
        outcome: Outcome<Vec<String>>,
    ) {
        _ = outcome;
        if !self.is_past(&order, Step::Reserving) {
            self.give_up(turn, order, reason);
        }
    }

    #[roost(internal)]
    fn on_unrecorded_payments(
        &mut self,
        turn: &mut Turn<Self>,
        order: Order,
        reason: Cause,
        outcome: Outcome<Vec<String>>,
    ) {
        self.on_lost_payments(turn, order, reason, outcome);
    }

    /// Takes an order that has its lock to the charge.
    fn pay(&mut self, turn: &mut Turn<Self>, mut order: Order, stage: Phase) {
        let Some(card) = order.card.clone() else { return order.sell(turn) };
        if self.is_restored(turn, &order, stage) {
            order.unlock(turn);
            return self.refund(turn, &order.without_card(), Cause::NotHeld);
        }
        order.restored_from = Some(file_of(turn));
        let amount_cents = SEAT_PRICE_CENTS * order.seats.len() as u64;
        let (reference, label) = (order.charged_as().clone(), order.label.clone());
        let charge = Charge { reference, card, amount_cents, label };
        turn.run_then(charge, Self::CALL.on_charged(order.clone().without_card()));
        self.enter(&order, Phase::Paying);
    }

    /// Ends an order that has got no lock. If it comes from a backup, the old cluster may have charged it.
    fn give_up(&mut self, turn: &mut Turn<Self>, order: Order, reason: Cause) {
        let order = order.without_card();
        if order.had_card && self.is_restored(turn, &order, Phase::Reserving) {
            self.refund(turn, &order, reason);
        } else {
            self.enter(&order, Phase::Failed { reason });
        }
    }

    fn refund(&mut self, turn: &mut Turn<Self>, order: &Order, reason: Cause) {
        let refund = Refund { reference: order.charged_as().clone() };
        turn.run_then(refund, Self::CALL.on_refunded(order.clone(), reason.clone()));
        self.enter(order, Phase::Refunding { reason });
    }

    /// Whether this step, which belongs to `stage`, may come from a backup.
    ///
    /// A deleted order that only waits for an answer is in no file, and so sees no restore. Its lock
    /// is then from an earlier life of the hall, which sells nothing on it.
    fn is_restored(&self, turn: &Turn<Self>, order: &Order, stage: Phase) -> bool {
        if let Some(file) = order.restored_from {
            return file != file_of(turn);
        }
        // An order of release 0.2 cannot count on its hall. It takes any jump of its version for a
        // restore, unless the state shows that it has been here all along.
        let has_stayed = || {
            self.order.get().reference == order.reference
                && self.stage.get() == Some(stage)
                && self.restored_from.get() == turn.restored_from()
        };
        turn.version() >= order.version + RESTORE_GAP && !has_stayed()
    }

    /// False for an order that has been deleted, since that has no status.
    fn is_past(&self, order: &Order, step: Step) -> bool {
        self.stage.get().is_some_and(|stage| stage.step() > step) && self.holds(order)
    }

    fn holds(&self, order: &Order) -> bool {
        self.order.get().reference == order.reference
    }

    /// An order never leaves a final stage.
    fn enter(&mut self, order: &Order, stage: Phase) {
        if self.holds(order) && !self.is_past(order, Step::Refunding) {
            self.stage.set(&Some(stage));
            self.forget_card();
        }
    }
}

fn file_of(turn: &Turn<Checkout>) -> u64 {
    turn.restored_from().unwrap_or(0)
}

impl Order {
    fn without_card(self) -> Self {
        Self { had_card: self.had_card || self.card.is_some(), card: None, ..self }
    }

    fn ask_queue(&self, turn: &mut Turn<Checkout>) {
        let position = Queue::CALL.position(&self.buyer);
        turn.ask(&self.sale, position, Checkout::CALL.on_place(self.clone()));
    }

    fn charged_as(&self) -> &String {
        self.payment.as_ref().unwrap_or(&self.reference)
    }

    fn sell(&self, turn: &mut Turn<Checkout>) {
        let sell = SeatMap::CALL.sell(&self.reference, &self.buyer, self.seats.clone());
        turn.ask(&self.sale, sell, Checkout::CALL.on_sold(self.clone()));
    }

    fn unlock(&self, turn: &mut Turn<Checkout>) {
        turn.send(&self.sale, SeatMap::CALL.unlock(&self.reference, self.seats.clone()));
    }
}
