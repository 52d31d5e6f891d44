//! Holds the payment server's list of charges against the halls' books, and refunds what a restore has lost.
//!
//! A refund cannot be taken back. So a charge whose buyer may have tickets is refunded only if an operator
//! names its sale, and sold seats whose charge has been refunded are only reported. A restored shop stays
//! shut until an audit has found neither, or an operator has accepted what it found.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_sdk::{Cell, Class, Outcome, Refusal, State, Table, Turn, class, data};

use super::ledger::{ask_about_cards, has_taken_no_card};
use super::{Charges, Findings, SeatMap, Seats, label};
use crate::page::DEFAULT_PAGE;
use crate::payments::{
    ChargePage, ListCharges, ListMarkedCharges, ListedCharge, MarkedPage, NO_SERVER, Refund,
};

/// A charge that the old cluster sent as it stopped may reach the server after the first listing.
const LIST_AGAIN_AFTER: Duration = Duration::from_mins(1);
/// The wait after a failed listing doubles from a second, so an audit goes on for a day and a half.
const MAX_FAILURES: u32 = 17;
/// `roost resume` hears of an outage after 15 s of it.
const FAILURES_AWAITED: u32 = 5;
/// Keeps the status small beside a shop with any number of halls.
const MAX_UNKNOWN_SALES: usize = 1_000;

#[derive(State)]
pub struct PaymentAudit {
    progress: Cell<Option<Progress>>,
    /// The life of the hall with this id, if the audit only checks that hall, and refunds nothing.
    checked_life: Cell<Option<u64>>,
    refunded: Table<String, ()>,
    /// The sales whose doubtful charges the operator wants refunded.
    lost_sales: Cell<BTreeSet<String>>,
    /// The other sales that have doubtful charges.
    unknown_sales: Cell<BTreeSet<String>>,
    /// By the round that found them, and the reference of the refunded charge.
    unpaid: Table<(u64, String), UnpaidSeats>,
    /// A new start begins another, since no turn could remove all that the last may have found.
    round: Cell<u64>,
    #[expect(dead_code, reason = "Roost 0.4 stored it")]
    follows_search: Cell<bool>,
    #[expect(dead_code, reason = "Roost 0.4 stored it")]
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
    /// Roost 0.4 began it for one order. It has no reader, and deletes itself when it ends.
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
    /// It has left some charges of these sales alone, since their halls are not in this cluster or were
    /// put back. To have those refunded, start it again and name the sales in `lost_sales`.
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

/// What an operator may accept, so that a restored shop opens in spite of it.
#[data]
#[derive(Eq, PartialOrd, Ord)]
#[serde(rename_all = "snake_case")]
pub enum Doubt {
    Unlisted,
    Unsure,
    Unpaid,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum AuditRefusal {
    #[error(
        r#"the charges cannot be listed: {0}. Put that right. Or refund at the payment server all that the shop has charged since the time that the export's first line gives as `began`, and add --args '{{"accept": ["unlisted"]}}'"#
    )]
    Unlisted(String),
    #[error(
        r#"these sales have charges that their halls do not know: {0:?}. To refund those of a hall that was made after the export or was put back, add --args '{{"lost_sales": ["SALE"]}}'. To leave the rest, as another shop's, add "accept": ["unsure"] to that"#
    )]
    Unsure(BTreeSet<String>),
    #[error(
        r#"some sold seats have had their charges refunded, such as {:?} of {:?}. The audit's field `unpaid` has them all. Restore the file that was last resumed, or let them stay sold with --args '{{"accept": ["unpaid"]}}'"#,
        .0.seats, .0.sale
    )]
    Unpaid(UnpaidSeats),
}

/// One search of the payment server's books. Its id is any name.
#[class(expire_after = Duration::from_hours(30 * 24))]
impl PaymentAudit {
    /// Refunds each charge of this tenant since the Unix time `since_ms` that a restore has lost. No other
    /// cluster may be selling the same halls. The charges of a hall that is not here, or that was put back,
    /// are refunded only if its id is among `lost_sales`.
    pub fn start(
        &mut self,
        turn: &mut Turn<Self>,
        since_ms: u64,
        lost_sales: Option<BTreeSet<String>>,
    ) {
        self.checked_life.take();
        self.begin(turn, label::of_tenant(turn.tenant()), since_ms, lost_sales.unwrap_or_default());
    }

    /// `roost resume` calls this until it returns true, and only then opens the shop.
    #[roost(internal)]
    pub fn after_restore(
        &mut self,
        turn: &mut Turn<Self>,
        lost_sales: Option<BTreeSet<String>>,
        accept: Option<BTreeSet<Doubt>>,
    ) -> Result<bool, AuditRefusal> {
        let Some(progress) = self.progress.get() else {
            // A cluster that ran from an older file may have refunded a charge from before the export.
            self.start(turn, 0, lost_sales);
            return Ok(false);
        };
        let is_stuck = progress.listing.as_ref().is_some_and(|it| it.failures >= FAILURES_AWAITED);
        if progress.awaited > 0 || progress.listing.is_some() && !is_stuck {
            return Ok(false);
        }
        let doubts = [
            (Doubt::Unlisted, progress.error.map(AuditRefusal::Unlisted)),
            (Doubt::Unsure, self.unsure_sales().map(AuditRefusal::Unsure)),
            (Doubt::Unpaid, self.first_unpaid().map(AuditRefusal::Unpaid)),
        ];
        let accepted = accept.unwrap_or_default();
        let mut open = doubts.into_iter().filter(|(doubt, _)| !accepted.contains(doubt));
        if let Some(refusal) = open.find_map(|(_, refusal)| refusal) {
            return Err(refusal);
        }
        if self.refunded.iter().next().is_none() && self.status() == Some(AuditStage::Done) {
            turn.delete();
        }
        Ok(true)
    }

    /// Lets the hall with this id take cards again, if its books account for all of its sale's charges.
    #[roost(internal)]
    pub fn check_hall(&mut self, turn: &mut Turn<Self>, life: u64) {
        if self.status() != Some(AuditStage::Running) {
            self.checked_life.set(&Some(life));
            self.begin(turn, label::of_sale(turn.tenant(), turn.id()), 0, BTreeSet::new());
        }
    }

    /// Null until the audit is started.
    pub fn status(&self) -> Option<AuditStage> {
        let progress = self.progress.get()?;
        Some(match progress.error {
            _ if !progress.has_ended() => AuditStage::Running,
            Some(error) => AuditStage::Failed { error },
            None if let Some(sales) = self.unsure_sales() => AuditStage::Unsure { sales },
            None if self.first_unpaid().is_some() => AuditStage::Unpaid,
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
    fn list(&mut self, turn: &mut Turn<Self>) {
        let Some(Progress { listing: Some(listing), .. }) = self.progress.get() else { return };
        turn.run_then(ListMarkedCharges(listing.next), Self::CALL.on_page(listing.serial));
    }

    #[roost(internal)]
    fn on_page(&mut self, turn: &mut Turn<Self>, serial: u64, outcome: Outcome<MarkedPage>) {
        let Some(mut progress) = self.progress.get() else { return };
        let Some(listing) = progress.listing.take_if(|it| it.serial == serial) else { return };
        (progress.listing, progress.error) = match outcome {
            Ok(MarkedPage { page: ChargePage::Listed { charges, next }, refunded }) => {
                progress.awaited += ask_halls(turn, &listing.next.label_prefix, charges, &refunded);
                (listing.after_page(turn, next), None)
            }
            Ok(MarkedPage { page: ChargePage::Unsupported(why), .. }) => {
                if why == NO_SERVER {
                    ask_about_cards(turn, Self::CALL.on_asked_about_cards());
                    progress.awaited += 1;
                }
                (None, Some(why))
            }
            Err(failure) => (listing.after_failure(turn), Some(failure.to_string())),
        };
        self.save(turn, progress);
    }

    /// A shop that takes no cards has nothing to audit.
    #[roost(internal)]
    fn on_asked_about_cards(&mut self, turn: &mut Turn<Self>, outcome: Outcome<Vec<String>>) {
        if has_taken_no_card(outcome) {
            self.progress.update(|progress| progress.iter_mut().for_each(|it| it.error = None));
        }
        self.on_answer(turn, 0);
    }

    #[roost(internal)]
    fn on_findings(&mut self, turn: &mut Turn<Self>, sale: String, outcome: Outcome<Findings>) {
        let Ok(Findings { mut lost, mut doubtful, unpaid }) = outcome else {
            return self.note_unknown(turn, sale);
        };
        if self.checked_life.get().is_some() {
            // No operator has said that the backup's own cluster has stopped.
            doubtful.append(&mut lost);
        } else if self.lost_sales.get().contains(&sale) {
            lost.append(&mut doubtful);
        }
        if !doubtful.is_empty() {
            self.doubt(&sale);
        }
        for (reference, seats) in unpaid {
            let unpaid = UnpaidSeats { sale: sale.clone(), seats };
            self.unpaid.insert(&(self.round.get(), reference), &unpaid);
        }
        self.refund_lost(turn, lost);
    }

    #[roost(internal)]
    fn refund_lost(&mut self, turn: &mut Turn<Self>, references: Vec<String>) {
        references.iter().for_each(|reference| refund(turn, reference));
        self.on_answer(turn, references.len() as u64);
    }

    /// Takes the place of an answer about the sale's charges.
    #[roost(internal)]
    pub fn note_unknown(&mut self, turn: &mut Turn<Self>, sale: String) {
        self.doubt(&sale);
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

    // Only earlier releases call the next four, from their nodes or from their exports.

    #[roost(internal)]
    fn on_bought(
        &mut self,
        turn: &mut Turn<Self>,
        sale: String,
        outcome: Outcome<BTreeMap<String, Seats>>,
    ) {
        let findings = outcome.map(|unpaid| Findings { unpaid, ..Findings::default() });
        self.on_findings(turn, sale, findings);
    }

    #[roost(internal)]
    fn on_listed(&mut self, turn: &mut Turn<Self>, serial: u64, outcome: Outcome<ChargePage>) {
        self.on_page(turn, serial, outcome.map(MarkedPage::from));
    }

    #[roost(internal)]
    fn start_for_order(&mut self, label: String) {
        _ = label;
    }

    #[roost(internal)]
    fn start_after_search(&mut self, label: String, has_listed: bool) {
        _ = (label, has_listed);
    }

    fn doubt(&mut self, sale: &str) {
        let mut sales = self.unknown_sales.get();
        if sales.len() < MAX_UNKNOWN_SALES && sales.insert(sale.into()) {
            self.unknown_sales.set(&sales);
        }
    }

    fn unsure_sales(&self) -> Option<BTreeSet<String>> {
        Some(self.unknown_sales.get()).filter(|sales| !sales.is_empty())
    }

    fn first_unpaid(&self) -> Option<UnpaidSeats> {
        self.unpaid(None, Some(1)).into_values().next()
    }

    fn begin(
        &mut self,
        turn: &mut Turn<Self>,
        label_prefix: String,
        since_ms: u64,
        lost_sales: BTreeSet<String>,
    ) {
        self.lost_sales.set(&lost_sales);
        self.unknown_sales.take();
        if self.first_unpaid().is_some() {
            self.round.set(&(self.round.get() + 1));
        }
        // A charge that is on its way to a put-back hall has a live order, which will refund it.
        let is_second = self.checked_life.get().is_some();
        let next = ListCharges { label_prefix, since_ms, after: None };
        let listing = Some(Listing { serial: turn.version(), next, is_second, failures: 0 });
        let awaited = self.progress.get().map_or(0, |earlier| earlier.awaited);
        let progress = Progress { is_for_one_order: false, listing, awaited, error: None };
        self.progress.set(&Some(progress));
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
        if progress.is_for_one_order && progress.has_ended() {
            return turn.delete();
        }
        self.progress.set(&Some(progress));
        if let Some(life) = self.checked_life.get()
            && self.status() == Some(AuditStage::Done)
        {
            turn.send(turn.id(), SeatMap::CALL.pass_audit(life));
        }
    }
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
    listed: Vec<ListedCharge>,
    refunded: &BTreeSet<String>,
) -> u64 {
    let mut by_hall = BTreeMap::<_, Charges>::new();
    for ListedCharge { reference, label } in listed {
        // A server that ignores the prefix must not get another shop's charges refunded.
        if let Some(label) = label.filter(|label| label.starts_with(prefix))
            && let Some(sale) = label::sale_in(&label)
        {
            let charges = by_hall.entry((sale, label::hall_in(&label))).or_default();
            match refunded.contains(&reference) {
                true => charges.refunded.push(reference),
                false => charges.standing.push(reference),
            }
        }
    }
    let questions = by_hall.len() as u64;
    for ((sale, hall), charges) in by_hall {
        let question = SeatMap::CALL.account_for(Charges { hall, ..charges });
        turn.ask(&sale, question, PaymentAudit::CALL.on_findings(&sale));
    }
    questions
}

fn refund(turn: &mut Turn<PaymentAudit>, reference: &str) {
    let refund = Refund { reference: reference.into() };
    turn.run_then(refund, PaymentAudit::CALL.on_refunded(reference));
}
