//! A hall's seats. A seat has at most one buyer; holds lapse, and purchases never do.
//!
//! A free seat has no row, so no method's cost depends on the size of the hall.
//! The hall's `queue`, its `ledger` and each `audit` exchange messages with it, so they are in this
//! folder too.

pub mod audit;
mod books;
mod chart;
mod claim;
mod earlier;
mod front;
mod guard;
mod label;
mod lapses;
pub mod ledger;
pub mod queue;
mod references;
mod roll;
mod view;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_sdk::{
    Answer, Caller, Cell, Class, Outcome, Refusal, State, Table, Timestamp, Turn, class, data,
};

use self::audit::PaymentAudit;
pub use self::books::{Charges, Findings};
pub(crate) use self::claim::fits_one_lock;
use self::claim::{Claim, held_by, locked_by};
pub use self::earlier::{IfUnlisted, PaymentHistory};
use self::lapses::Lapse;
pub use self::references::Payment;
use self::references::present_life;
use self::roll::{Heard, Page, new_serial};
pub use self::view::{BuyersView, OwnSeat};
use crate::page::DEFAULT_PAGE;

/// Servers choose freely, but a user must not keep a hall to themselves.
const MAX_USER_HOLD: Duration = Duration::from_mins(10);
const MAX_USER_SEATS: usize = 10;

#[derive(State)]
pub struct SeatMap {
    hall: Cell<Option<Hall>>,
    seats: Table<u64, Claim>,
    /// Every held seat, in the order in which the holds end.
    lapses: Table<Lapse, ()>,
    /// The seats that each user had after their last hold. Some may have been given up since.
    user_seats: Table<String, Seats>,
    chart: chart::Pages,
    /// Tells it from a deleted hall with the same id, whose mail may still arrive. Zero in a hall
    /// of an earlier release.
    serial: Cell<u64>,
    /// It has heard that no queue guards it, or has all who have been shown an admission.
    knows_queue: Cell<bool>,
    queue_asked_at: Cell<Option<Timestamp>>,
    /// Whether a user must be in `admitted` to hold seats.
    is_guarded: Cell<bool>,
    /// The serial of the queue that sends its buyers, or zero. One that is made again has another.
    roll: Cell<u64>,
    /// The first `admissions` buyers of the sale's queue. Only those with the present `roll` count.
    admitted: Table<String, u64>,
    admissions: Cell<u64>,
    /// Tells its payments from those of any other hall with this id. Empty in a hall of an earlier
    /// release.
    name: Cell<String>,
    /// How many payments there have been, by the name of an order's id and seats. An id may be used
    /// again after a delete.
    payments: Table<String, u64>,
    /// The hash of each reference that it has given out with a label. The ledger has a copy, so
    /// deleting or putting back either object alone gets no sale refunded.
    issued: Table<String, ()>,
    /// The life in which each paying order got its lock. Locks of release 0.2 are not here.
    lock_lives: Table<String, u64>,
    /// The seats that each payment has bought, by the hash of its reference. Sales of release 0.3
    /// are not here.
    paid: Table<String, Seats>,
    /// The life in which each payment that has bought nothing was issued, by the hash of its reference.
    /// Those of Roost 0.4 are not here.
    unsold: Table<String, u64>,
    /// The life in which it was found fit to take cards, after it had been put back.
    settled_life: Cell<Option<u64>>,
    has_taken_cards: Cell<bool>,
    #[expect(dead_code, reason = "Roost 0.4 stored it")]
    follows_import: Cell<bool>,
    #[expect(dead_code, reason = "Roost 0.4 stored it")]
    has_vouched: Cell<bool>,
}

#[data]
#[derive(Default)]
struct Hall {
    seats: u64,
    held: u64,
    sold: u64,
    /// When the timer is due. Never later than the end of any hold that `held` counts.
    next_lapse: Option<Timestamp>,
    /// The holds up to this one have lapsed and `held` leaves them out, but their rows remain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    lapsed_through: Option<Lapse>,
}

/// Seat numbers. One that is named twice counts once.
pub type Seats = BTreeSet<u64>;

#[data]
pub struct Counts {
    pub free: u64,
    pub held: u64,
    pub sold: u64,
}

#[data]
pub struct Seat {
    pub state: SeatState,
    pub buyer: Option<String>,
}

#[data]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    Free,
    Held,
    Sold,
}

#[data]
pub struct SoldSeat {
    pub seat: u64,
    pub buyer: String,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum SeatRefusal {
    #[error("the seat map has been created already")]
    Exists,
    #[error("there is no seat {0}")]
    NoSuchSeat(u64),
    #[error("seat {0} is taken")]
    Taken(u64),
    #[error("the buyer has no live hold on seat {0}")]
    NotHeld(u64),
    #[error("a user may hold {MAX_USER_SEATS} seats at once")]
    TooManySeats,
    #[error("the queue has not admitted the buyer")]
    NotAdmitted,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum LockRefusal {
    #[error("the hall was put back from a backup, and has yet to pass its audit")]
    HallClosed,
    /// Only a hall of Roost 0.4 says this.
    #[error("the order may have been paid for before the hall was restored")]
    SearchFirst,
    #[error(transparent)]
    NotHeld(#[from] SeatRefusal),
}

type Result<T> = std::result::Result<T, SeatRefusal>;

/// The seats of one hall for one show. Each method acts on all of its seats or on none.
#[class(name = "seatmap")]
impl SeatMap {
    /// Opens a hall whose seats are numbered from 0.
    pub fn create(&mut self, turn: &mut Turn<Self>, seats: u64) -> Result<()> {
        if self.hall.get().is_some() {
            return Err(SeatRefusal::Exists);
        }
        self.hall.set(&Some(Hall { seats, ..Hall::default() }));
        self.name.set(&turn.unique_name());
        self.serial.set(&new_serial(turn));
        Ok(())
    }

    /// Like `create`, but no user can hold seats until a queue has admitted them.
    pub fn create_guarded(&mut self, turn: &mut Turn<Self>, seats: u64) -> Result<()> {
        self.create(turn, seats)?;
        self.is_guarded.set(&true);
        Ok(())
    }

    /// Keeps free seats for the buyer for `ttl_ms`. A user gets ten seats and ten minutes at most,
    /// and must have been admitted if a queue guards the hall.
    #[roost(user = buyer)]
    pub fn hold(
        &mut self,
        turn: &mut Turn<Self>,
        buyer: String,
        seats: Seats,
        ttl_ms: u64,
    ) -> Result<()> {
        let mut ttl = Duration::from_millis(ttl_ms);
        if let Caller::User(_) = turn.caller() {
            if self.waits_for_queue(turn) {
                return Ok(());
            }
            self.require_admission(&buyer)?;
            self.ration(&buyer, &seats)?;
            ttl = ttl.min(MAX_USER_HOLD);
        }
        let until = turn.now() + ttl;
        let held = Claim::Held { buyer, until };
        self.change(turn, &seats, Some(held), |seat, claim| match claim {
            None => Ok(()),
            Some(_) => Err(SeatRefusal::Taken(seat)),
        })
    }

    /// Frees seats that the buyer holds.
    #[roost(user = buyer)]
    pub fn release(&mut self, turn: &mut Turn<Self>, buyer: String, seats: Seats) -> Result<()> {
        self.change(turn, &seats, None, held_by(&buyer, turn.now()))
    }

    /// Sells seats that the buyer holds. It takes no payment, so users buy through a checkout.
    pub fn buy(&mut self, turn: &mut Turn<Self>, buyer: String, seats: Seats) -> Result<()> {
        let sold = Claim::Sold { buyer: buyer.clone() };
        self.change(turn, &seats, Some(sold), held_by(&buyer, turn.now()))
    }

    #[roost(users)]
    pub fn counts(&self) -> Counts {
        let Hall { seats, held, sold, .. } = self.hall.get().unwrap_or_default();
        Counts { free: seats - held - sold, held, sold }
    }

    /// One seat's state, and who has it.
    pub fn seat(&self, seat: u64) -> Result<Seat> {
        let (hall, claim) = (self.hall_with(seat)?, self.seats.get(&seat));
        Ok(match hall.in_force(seat, claim.as_ref()) {
            None => Seat { state: SeatState::Free, buyer: None },
            Some(Claim::Sold { buyer }) => {
                Seat { state: SeatState::Sold, buyer: Some(buyer.clone()) }
            }
            Some(Claim::Held { buyer, .. } | Claim::Locked { buyer, .. }) => {
                Seat { state: SeatState::Held, buyer: Some(buyer.clone()) }
            }
        })
    }

    /// A letter for each seat from `from` on: `.` is free, `h` held and `s` sold. It covers `limit`
    /// seats, 10,000 at most.
    #[roost(users)]
    pub fn chart(&self, from: Option<u64>, limit: Option<usize>) -> String {
        let from = from.unwrap_or(0);
        let limit = limit.unwrap_or(DEFAULT_PAGE).min(DEFAULT_PAGE) as u64;
        let hall = self.hall.get().unwrap_or_default();
        let seats = from..from + hall.seats.saturating_sub(from).min(limit);
        let letters = chart::draw(&self.chart, seats.clone());
        if hall.lapsed_through.is_none() {
            return letters;
        }
        chart::with_holds(&letters, from, &self.held_among(&hall, seats))
    }

    /// The `chart`, and which of its seats the buyer holds, is paying for or has bought.
    pub fn view(&self, buyer: String, from: Option<u64>, limit: Option<usize>) -> BuyersView {
        let (chart, from) = (self.chart(from, limit), from.unwrap_or(0));
        BuyersView { own: self.seats_of(&buyer, from..from + chart.len() as u64), chart }
    }

    /// The sold seats numbered `from` and up, in order: 10,000 unless `limit` says otherwise.
    pub fn sold(&self, from: Option<u64>, limit: Option<usize>) -> Vec<SoldSeat> {
        let sold = self.seats.range(from.unwrap_or(0)..).filter_map(|(seat, claim)| match claim {
            Claim::Sold { buyer } => Some(SoldSeat { seat, buyer }),
            Claim::Held { .. } | Claim::Locked { .. } => None,
        });
        sold.take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    /// Lets a hall that was put back take cards, though its audit has not passed. First refund the sales
    /// that it has forgotten, or give their buyers the seats again.
    pub fn reopen(&mut self, turn: &mut Turn<Self>) {
        self.settled_life.set(&Some(present_life(turn)));
    }

    #[roost(internal)]
    pub fn audit_if_closed(&mut self, turn: &mut Turn<Self>) {
        if self.is_closed_to_cards(turn) {
            turn.send(turn.id(), PaymentAudit::CALL.check_hall(present_life(turn)));
        }
    }

    #[roost(internal)]
    pub fn pass_audit(&mut self, turn: &mut Turn<Self>, life: u64) {
        if life == present_life(turn) {
            self.reopen(turn);
        }
    }

    #[roost(internal)]
    pub fn account_for(&mut self, turn: &mut Turn<Self>, charges: Charges) -> Answer<Findings> {
        self.examine(turn, charges)
    }

    #[roost(internal)]
    fn on_unrecorded(
        &mut self,
        findings: Findings,
        unknown: Vec<String>,
        is_own: bool,
        outcome: Outcome<Vec<String>>,
    ) -> Answer<Findings> {
        Answer::ok(match outcome {
            Ok(unrecorded) => findings.with(unknown, unrecorded, is_own),
            // With no word from the ledger, none is surely lost.
            Err(_) => findings.with(unknown, Vec::new(), true),
        })
    }

    /// Hands the buyer's holds to an order for the time that its payment may take.
    #[roost(internal)]
    pub fn lock(
        &mut self,
        turn: &mut Turn<Self>,
        order: String,
        buyer: String,
        seats: Seats,
        ttl: Duration,
    ) -> Result<()> {
        let locked = Claim::Locked { buyer: buyer.clone(), until: turn.now() + ttl, order };
        self.change(turn, &seats, Some(locked), held_by(&buyer, turn.now()))
    }

    /// Like `lock`, and names the payment of the checkout with this `id`.
    #[roost(internal)]
    pub fn lock_to_pay(
        &mut self,
        turn: &mut Turn<Self>,
        id: String,
        order: String,
        buyer: String,
        seats: Seats,
        ttl: Duration,
    ) -> std::result::Result<Payment, LockRefusal> {
        if self.is_closed_to_cards(turn) {
            return Err(LockRefusal::HallClosed);
        }
        self.lock_lives.insert(&order, &present_life(turn));
        self.lock(turn, order, buyer, seats.clone(), ttl)?;
        Ok(self.issue_payment(turn, &id, &seats))
    }

    /// Refused once the order's lock has lapsed, or if the hall has been restored since it was
    /// taken. The old cluster may have refunded the charge, and the payment server still replays its
    /// approval.
    #[roost(internal)]
    pub fn sell(
        &mut self,
        turn: &mut Turn<Self>,
        order: String,
        buyer: String,
        seats: Seats,
    ) -> Result<()> {
        let life = self.take_life_of_lock(&order);
        let is_restored = life.is_some_and(|it| it != present_life(turn));
        if let Some(life) = life {
            self.record_sale(life, view::checkout_of(&order), &seats);
        }
        self.change(turn, &seats, Some(Claim::Sold { buyer }), |seat, claim| {
            locked_by(&order)(seat, claim.filter(|_| !is_restored))
        })
    }

    /// Does nothing if the lock has lapsed. A refusal would be listed as failed work.
    #[roost(internal)]
    pub fn unlock(&mut self, turn: &mut Turn<Self>, order: String, seats: Seats) -> Result<()> {
        let hall = self.hall.get().unwrap_or_default();
        let is_locked = |&seat: &u64| {
            locked_by(&order)(seat, hall.in_force(seat, self.seats.get(&seat).as_ref())).is_ok()
        };
        if !seats.iter().all(is_locked) {
            return Ok(());
        }
        self.take_life_of_lock(&order);
        self.change(turn, &seats, None, locked_by(&order))
    }

    /// Says whether there is a hall. If so, its users wait for the queue's buyers from now on.
    #[roost(internal)]
    pub fn expect_buyers(&mut self) -> bool {
        self.knows_queue.take();
        self.hall.get().is_some()
    }

    #[roost(internal)]
    fn on_queue_asked(&mut self, hall: u64, outcome: Outcome<bool>) {
        if outcome == Ok(false) && self.hall.get().is_some() && hall == self.serial.get() {
            self.begin_list(0);
            self.knows_queue.set(&true);
        }
    }

    /// Takes the page's buyers, if it was written for this very hall and none before them are
    /// missing. `is_all` says that nobody behind them has seen an admission.
    #[roost(internal)]
    pub fn let_in(&mut self, page: Page, buyers: Vec<String>, is_all: bool) -> Heard {
        if self.hall.get().is_none() {
            return Heard::NoHall;
        } else if page.hall != Some(self.serial.get()) {
            return Heard::OtherHall(self.serial.get());
        }
        if page.queue != self.roll.get() {
            self.begin_list(page.queue);
        }
        let known = self.admissions.get();
        if page.from > known {
            return Heard::Buyers(known);
        }
        buyers.iter().for_each(|buyer| self.admitted.insert(buyer, &page.queue));
        if is_all {
            self.is_guarded.set(&true);
            self.knows_queue.set(&true);
        }
        self.admissions.set(&known.max(page.to));
        Heard::Buyers(known.max(page.to))
    }

    #[roost(internal)]
    fn lapse(&mut self, turn: &mut Turn<Self>) {
        let Some(mut hall) = self.hall.get() else { return };
        self.end_due_holds(turn, &mut hall);
        self.hall.set(&Some(hall));
    }

    #[roost(internal)]
    fn sweep(&mut self, turn: &mut Turn<Self>) {
        let Some(mut hall) = self.hall.get() else { return };
        self.remove_lapsed_holds(turn, &mut hall);
        self.hall.set(&Some(hall));
    }

    // Only Roost 0.4 needs the next six, on its nodes or for the work in its exports.

    #[roost(internal)]
    pub fn lock_after_search(
        &mut self,
        turn: &mut Turn<Self>,
        id: String,
        order: String,
        buyer: String,
        seats: Seats,
        ttl: Duration,
    ) -> std::result::Result<Payment, LockRefusal> {
        self.lock_to_pay(turn, id, order, buyer, seats, ttl)
    }

    #[roost(internal)]
    fn payment_history(&self) -> PaymentHistory {
        PaymentHistory::Known
    }

    #[roost(internal)]
    fn lost_payments(&self, id: String, seats: Seats) -> Vec<String> {
        _ = (id, seats);
        Vec::new()
    }

    #[roost(internal)]
    fn on_shops_life(&mut self, asked_in: u64, outcome: Outcome<u64>) {
        _ = (asked_in, outcome);
    }

    #[roost(internal)]
    fn bought_with(&self, references: Vec<String>) -> BTreeMap<String, Seats> {
        self.seats_bought_with(references)
    }

    #[roost(internal)]
    fn find_lost(
        &mut self,
        turn: &mut Turn<Self>,
        audit: String,
        references: Vec<String>,
        hall: Option<String>,
    ) {
        _ = (references, hall);
        turn.send(&audit, PaymentAudit::CALL.note_unknown(turn.id()));
    }

    fn take_life_of_lock(&mut self, order: &String) -> Option<u64> {
        self.lock_lives.get(order).inspect(|_| self.lock_lives.remove(order))
    }

    /// Counts `seats` towards the user's limit, beside those that they still hold or are paying
    /// for.
    fn ration(&mut self, user: &String, seats: &Seats) -> Result<()> {
        let mut all = self.user_seats.get(user).unwrap_or_default();
        let hall = self.hall.get().unwrap_or_default();
        all.retain(|&seat| {
            let claim = self.seats.get(&seat);
            hall.in_force(seat, claim.as_ref()).is_some_and(|claim| claim.is_kept_for(user))
        });
        all.extend(seats);
        if all.len() > MAX_USER_SEATS {
            return Err(SeatRefusal::TooManySeats);
        }
        self.user_seats.insert(user, &all);
        Ok(())
    }

    /// Gives each seat the claim `new`, if `allow` accepts its present one. A refusal part of the
    /// way through undoes the turn, so no seat needs checking beforehand.
    fn change(
        &mut self,
        turn: &mut Turn<Self>,
        seats: &Seats,
        new: Option<Claim>,
        allow: impl Fn(u64, Option<&Claim>) -> Result<()>,
    ) -> Result<()> {
        let Some(&highest) = seats.last() else { return Ok(()) };
        let mut hall = self.hall_with(highest)?;
        hall.replace_missing_timer(turn);
        for &seat in seats {
            let old = self.seats.get(&seat);
            allow(seat, hall.in_force(seat, old.as_ref()))?;
            if let Some(until) = old.as_ref().and_then(Claim::until) {
                self.lapses.remove(&(until, seat));
                hall.held -= u64::from(!hall.has_lapsed((until, seat)));
            }
            self.set_claim(seat, new.as_ref());
            if let Some(until) = new.as_ref().and_then(Claim::until) {
                self.lapses.insert(&(until, seat), &());
                hall.held += u64::from(!hall.has_lapsed((until, seat)));
                hall.wake_by(turn, until);
            } else if new.is_some() {
                hall.sold += 1;
            }
        }
        self.hall.set(&Some(hall));
        Ok(())
    }

    fn set_claim(&mut self, seat: u64, claim: Option<&Claim>) {
        let letter = match claim {
            None => chart::FREE,
            Some(Claim::Held { .. } | Claim::Locked { .. }) => chart::HELD,
            Some(Claim::Sold { .. }) => chart::SOLD,
        };
        chart::mark(&mut self.chart, seat, letter);
        match claim {
            Some(claim) => self.seats.insert(&seat, claim),
            None => self.seats.remove(&seat),
        }
    }

    fn hall_with(&self, seat: u64) -> Result<Hall> {
        self.hall.get().filter(|hall| seat < hall.seats).ok_or(SeatRefusal::NoSuchSeat(seat))
    }
}
