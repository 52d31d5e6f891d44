//! Refunds the charges that a restore has lost.
//!
//! A hall records each reference before any order can be charged under it. So if the payment server
//! lists a charge that neither the hall nor its ledger knows, another cluster made it after the
//! export, and no order here will ever sell or refund it. A charge that they know is left to its order.
//!
//! That holds only for a hall which this cluster has. Any other may have been made after the export,
//! but may as well be another shop's, or have yet to be imported. A refund cannot be taken back, so
//! the operator must name such a sale.
//!
//! Another cluster may also have refunded a charge whose seats are sold here. Those are only reported,
//! since their buyer has tickets, and may have been paid back as a favour.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_sdk::{Cell, Class, Outcome, State, Table, Turn, class, data};

use super::references::name_of;
use super::{SeatMap, Seats, label};
use crate::page::DEFAULT_PAGE;
use crate::payments::{
    ChargePage, ListCharges, ListMarkedCharges, ListedCharge, MarkedPage, Refund,
};

/// A charge that the old cluster sent as it stopped may reach the server after the first listing.
const LIST_AGAIN_AFTER: Duration = Duration::from_mins(1);
/// The wait after a failed listing doubles from a second, so an audit goes on for a day and a half.
const MAX_FAILURES: u32 = 17;
/// Keeps the status small beside a shop with any number of halls.
const MAX_UNKNOWN_SALES: usize = 1_000;

#[derive(State)]
pub struct PaymentAudit {
    progress: Cell<Option<Progress>>,
    refunded: Table<String, ()>,
    /// The sales that the operator has said are this shop's, though their halls are not here.
    lost_sales: Cell<BTreeSet<String>>,
    /// The other sales that have unrecorded charges of a hall which is not here.
    unknown_sales: Cell<BTreeSet<String>>,
    /// By the round that found them, and the reference of the refunded charge.
    unpaid: Table<(u64, String), UnpaidSeats>,
    /// A new start begins another, since no turn could remove all that the last may have found.
    round: Cell<u64>,
    /// Its order has searched, and would have been held for a charge of another hall.
    follows_search: Cell<bool>,
    /// The server has given a list, so its word that it cannot is only an outage.
    expects_list: Cell<bool>,
}

/// Seats that are sold, though their charge has been refunded.
#[data]
pub struct UnpaidSeats {
    pub sale: String,
    pub seats: Seats,
}

#[data]
struct Progress {
    /// The audit of one order has no reader, and deletes itself when it ends.
    is_for_one_order: bool,
    /// `None` once nothing more will be listed.
    listing: Option<Listing>,
    /// The questions to halls, and the refunds, that have yet to be answered.
    awaited: u64,
    /// Why the last request for a page failed.
    error: Option<String>,
}

#[data]
struct Listing {
    /// Tells its pages from those of an earlier start.
    serial: u64,
    next: ListCharges,
    is_second: bool,
    failures: u32,
}

#[data]
#[serde(tag = "stage", rename_all = "snake_case")]
pub enum AuditStage {
    Running,
    /// Every lost charge has been refunded.
    Done,
    /// It has left the charges of these sales alone, since their halls are not in this cluster. Start
    /// it again, and name in `lost_sales` those that were made after the export.
    Unsure {
        sales: BTreeSet<String>,
    },
    /// Every lost charge has been refunded, but so has the charge of some sold seats. See `unpaid`.
    Unpaid,
    /// The payment server did not list its charges.
    Failed {
        error: String,
    },
}

/// One search of the payment server's books. Its id is any name.
#[class(expire_after = Duration::from_hours(30 * 24))]
impl PaymentAudit {
    /// Refunds each charge of this tenant since the Unix time `since_ms` that this cluster did not
    /// make. Run it after a restore, once the old cluster has stopped. The charges of a hall that is
    /// not here are refunded only if its id is among `lost_sales`.
    pub fn start(
        &mut self,
        turn: &mut Turn<Self>,
        since_ms: u64,
        lost_sales: Option<BTreeSet<String>>,
    ) {
        self.forget_findings(lost_sales.unwrap_or_default());
        self.expects_list.take();
        self.begin(turn, label::of_tenant(turn.tenant()), since_ms, false);
    }

    /// Null until the audit is started.
    pub fn status(&self) -> Option<AuditStage> {
        let (progress, sales) = (self.progress.get()?, self.unknown_sales.get());
        Some(match progress.error {
            _ if !progress.has_ended() => AuditStage::Running,
            Some(error) => AuditStage::Failed { error },
            None if !sales.is_empty() => AuditStage::Unsure { sales },
            None if self.has_unpaid() => AuditStage::Unpaid,
            None => AuditStage::Done,
        })
    }

    /// The references that it has refunded, in order from `from` on: 10,000 unless `limit` says otherwise.
    pub fn refunded(&self, from: Option<String>, limit: Option<usize>) -> Vec<String> {
        let references = self.refunded.range(from.unwrap_or_default()..).map(|(it, ())| it);
        references.take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    /// The sold seats whose charge it found refunded, by its reference. It is paged as `refunded` is.
    pub fn unpaid(
        &self,
        from: Option<String>,
        limit: Option<usize>,
    ) -> BTreeMap<String, UnpaidSeats> {
        let round = self.round.get();
        let found = self.unpaid.range((round, from.unwrap_or_default())..);
        found.map(|((_, it), seats)| (it, seats)).take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    #[roost(internal)]
    fn on_bought(
        &mut self,
        turn: &mut Turn<Self>,
        sale: String,
        outcome: Outcome<BTreeMap<String, Seats>>,
    ) {
        let Ok(bought) = outcome else { return self.note_unknown(turn, sale) };
        for (reference, seats) in bought {
            let unpaid = UnpaidSeats { sale: sale.clone(), seats };
            self.unpaid.insert(&(self.round.get(), reference), &unpaid);
        }
        self.on_answer(turn, 0);
    }

    #[roost(internal)]
    fn start_for_order(&mut self, turn: &mut Turn<Self>, label: String) {
        self.follows_search.take();
        self.begin(turn, label, 0, true);
    }

    #[roost(internal)]
    fn start_after_search(&mut self, turn: &mut Turn<Self>, label: String, has_listed: bool) {
        self.follows_search.set(&true);
        self.expects_list.set(&has_listed);
        self.begin(turn, label, 0, true);
    }

    #[roost(internal)]
    fn list(&mut self, turn: &mut Turn<Self>) {
        let Some(Progress { listing: Some(listing), .. }) = self.progress.get() else { return };
        turn.run_then(ListMarkedCharges(listing.next), Self::CALL.on_page(listing.serial));
    }

    /// Only work that an earlier build stored calls this.
    #[roost(internal)]
    fn on_listed(&mut self, turn: &mut Turn<Self>, serial: u64, outcome: Outcome<ChargePage>) {
        self.on_page(turn, serial, outcome.map(MarkedPage::from));
    }

    #[roost(internal)]
    fn on_page(&mut self, turn: &mut Turn<Self>, serial: u64, outcome: Outcome<MarkedPage>) {
        let Some(mut progress) = self.progress.get() else { return };
        let Some(listing) = progress.listing.take_if(|it| it.serial == serial) else { return };
        (progress.listing, progress.error) = match outcome {
            Ok(MarkedPage { page: ChargePage::Listed { charges, next }, refunded }) => {
                let lost_sales = self.lost_sales.get();
                // An order that has not searched was not held, and would pay twice.
                let takes_any_hall = progress.is_for_one_order && !self.follows_search.get();
                let is_ours = |sale: &str| takes_any_hall || lost_sales.contains(sale);
                let prefix = &listing.next.label_prefix;
                progress.awaited += ask_halls(turn, prefix, charges, &refunded, is_ours);
                (listing.after_page(turn, next), None)
            }
            Ok(MarkedPage { page: ChargePage::Unsupported(why), .. }) => {
                (self.expects_list.get().then(|| listing.after_failure(turn)).flatten(), Some(why))
            }
            Err(failure) => (listing.after_failure(turn), Some(failure.to_string())),
        };
        self.save(turn, progress);
    }

    /// The answer to one question to a hall, which comes by way of its ledger.
    #[roost(internal)]
    pub fn refund_lost(&mut self, turn: &mut Turn<Self>, references: Vec<String>) {
        references.iter().for_each(|reference| refund(turn, reference));
        self.on_answer(turn, references.len() as u64);
    }

    /// The answer if the charges are of a hall that this cluster does not have.
    #[roost(internal)]
    pub fn note_unknown(&mut self, turn: &mut Turn<Self>, sale: String) {
        let mut sales = self.unknown_sales.get();
        // A sale that has been named may still get an answer to an earlier start.
        let is_named = self.lost_sales.get().contains(&sale);
        if !is_named && sales.len() < MAX_UNKNOWN_SALES && sales.insert(sale) {
            self.unknown_sales.set(&sales);
        }
        self.on_answer(turn, 0);
    }

    #[roost(internal)]
    fn on_refunded(&mut self, turn: &mut Turn<Self>, reference: String, outcome: Outcome<()>) {
        // The buyer is owed the money however long the payment server is down.
        if outcome.is_err() {
            return refund(turn, &reference);
        }
        self.refunded.insert(&reference, &());
        self.on_answer(turn, 0);
    }

    fn forget_findings(&mut self, lost_sales: BTreeSet<String>) {
        self.lost_sales.set(&lost_sales);
        self.unknown_sales.take();
        if self.has_unpaid() {
            self.round.set(&(self.round.get() + 1));
        }
    }

    fn has_unpaid(&self) -> bool {
        !self.unpaid(None, Some(1)).is_empty()
    }

    fn begin(
        &mut self,
        turn: &mut Turn<Self>,
        label_prefix: String,
        since_ms: u64,
        is_for_one_order: bool,
    ) {
        let next = ListCharges { label_prefix, since_ms, after: None };
        let listing = Some(Listing { serial: turn.version(), next, is_second: false, failures: 0 });
        let awaited = self.progress.get().map_or(0, |earlier| earlier.awaited);
        self.progress.set(&Some(Progress { is_for_one_order, listing, awaited, error: None }));
        turn.cancel_timer("list");
        self.list(turn);
    }

    /// `more` is how many refunds the answer has led to.
    fn on_answer(&mut self, turn: &mut Turn<Self>, more: u64) {
        if let Some(mut progress) = self.progress.get() {
            // An audit that was deleted and started again may get answers that it has not counted.
            progress.awaited = progress.awaited.saturating_sub(1) + more;
            self.save(turn, progress);
        }
    }

    fn save(&mut self, turn: &mut Turn<Self>, progress: Progress) {
        match progress.is_for_one_order && progress.has_ended() {
            true => turn.delete(),
            false => self.progress.set(&Some(progress)),
        }
    }
}

/// Has the lost charges with this label refunded, without holding up the order that it names.
pub(crate) fn audit_order<C>(turn: &mut Turn<C>, label: &str) {
    turn.send(&name_of(&label), PaymentAudit::CALL.start_for_order(label));
}

/// The same for an order that has searched. It leaves the charges of other halls alone.
pub(crate) fn audit_searched_order<C>(turn: &mut Turn<C>, label: &str, has_listed: bool) {
    turn.send(&name_of(&label), PaymentAudit::CALL.start_after_search(label, has_listed));
}

impl Progress {
    fn has_ended(&self) -> bool {
        self.listing.is_none() && self.awaited == 0
    }
}

impl Listing {
    fn after_page(mut self, turn: &mut Turn<PaymentAudit>, next: Option<String>) -> Option<Self> {
        (self.next.after, self.failures) = (next, 0);
        if self.next.after.is_some() {
            Some(self.resumed_after(turn, Duration::ZERO))
        } else if self.is_second {
            None
        } else {
            Some(Self { is_second: true, ..self }.resumed_after(turn, LIST_AGAIN_AFTER))
        }
    }

    fn after_failure(self, turn: &mut Turn<PaymentAudit>) -> Option<Self> {
        let (wait, failures) = (Duration::from_secs(1 << self.failures), self.failures + 1);
        (failures <= MAX_FAILURES).then(|| Self { failures, ..self }.resumed_after(turn, wait))
    }

    fn resumed_after(self, turn: &mut Turn<PaymentAudit>, wait: Duration) -> Self {
        turn.set_timer("list", turn.now() + wait, PaymentAudit::CALL.list());
        self
    }
}

/// Returns how many questions it has asked.
fn ask_halls(
    turn: &mut Turn<PaymentAudit>,
    prefix: &str,
    charges: Vec<ListedCharge>,
    refunded: &BTreeSet<String>,
    is_ours: impl Fn(&str) -> bool,
) -> u64 {
    let mut by_hall = BTreeMap::<_, Vec<String>>::new();
    let mut refunds = BTreeMap::<_, Vec<String>>::new();
    for ListedCharge { reference, label } in charges {
        // A server that ignores the prefix must not get another shop's charges refunded.
        if let Some(label) = label.filter(|label| label.starts_with(prefix))
            && let Some(sale) = label::sale_in(&label)
        {
            if refunded.contains(&reference) {
                refunds.entry(sale.clone()).or_default().push(reference.clone());
            }
            let hall = (!is_ours(&sale)).then(|| label::hall_in(&label));
            by_hall.entry((sale, hall)).or_default().push(reference);
        }
    }
    let questions = (by_hall.len() + refunds.len()) as u64;
    for (sale, references) in refunds {
        turn.ask(&sale, SeatMap::CALL.bought_with(references), PaymentAudit::CALL.on_bought(&sale));
    }
    for ((sale, hall), references) in by_hall {
        turn.send(&sale, SeatMap::CALL.find_lost(turn.id(), references, hall));
    }
    questions
}

fn refund(turn: &mut Turn<PaymentAudit>, reference: &str) {
    let refund = Refund { reference: reference.into() };
    turn.run_then(refund, PaymentAudit::CALL.on_refunded(reference));
}
