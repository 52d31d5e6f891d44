//! Tells the sale's hall who has been admitted, so that it can refuse the users who have not.
//!
//! A buyer sees an admission only once the hall has it, and so is never refused there afterwards.
//! So the queue admits nobody until it has heard whether there is a hall. Either may be deleted and
//! made again with mail under way, so each page and its answer count only for the two that it names.

use std::ops::Bound;
use std::time::Duration;

use roost_sdk::{Class, Outcome, Timestamp, Turn, data};

use super::SeatMap;
use super::queue::Queue;

/// The most that one turn indexes or sends. A turn can write it even if every byte is escaped.
const PAGE_BUYERS: usize = 1000;
const PAGE_BYTES: usize = 256 << 10;
/// Lets calls pass between the pages of a long queue.
const BETWEEN_PAGES: Duration = Duration::from_millis(2);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// In case the answer is lost, as to a queue that is restored without its hall.
const SEEK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// A number that the turn's id never gets again, even after a delete. It is not zero.
pub(super) fn new_serial<C: Class>(turn: &Turn<C>) -> u64 {
    turn.version() + 1
}

/// The question whether the queue has a hall. Once is enough, since a hall that is created later asks.
#[data]
pub struct Search {
    asked_at: Timestamp,
    is_answered: bool,
}

/// The buyers at `from..to`, as one roll of a queue tells them to one hall.
#[data]
#[derive(Copy)]
pub struct Page {
    pub queue: u64,
    pub hall: Option<u64>,
    pub from: u64,
    pub to: u64,
}

#[data]
pub enum Heard {
    /// How many the hall has, counted from the front.
    Buyers(u64),
    /// The page was not written for the hall that is there, which has this serial.
    OtherHall(u64),
    NoHall,
}

/// How far the hall has been told. Each number counts buyers from the front.
#[data]
pub struct Roll {
    /// Tells this roll from that of a deleted queue with the same id.
    serial: u64,
    /// The serial of the hall, once that has answered.
    hall: Option<u64>,
    /// Whether `by_position` has those who joined before the roll began.
    is_indexed: bool,
    sent: u64,
    /// Those whom the hall has heard of, or who were in before the roll began. It never falls.
    pub shown: u64,
}

impl Queue {
    /// Any user can join any queue, so only this shows that the hall is meant to have one.
    pub(super) fn is_run_by_server(&self) -> bool {
        self.search.get().is_some() || self.has_opened(self.progress.get().admitted)
    }

    fn has_opened(&self, admitted: u64) -> bool {
        admitted > 0 || self.admitted_per_second.get().is_some()
    }

    /// Does [`Self::seek_hall`] if a server runs the queue. Every join does, so it reads no row twice.
    pub(super) fn seek_hall_if_run(&mut self, turn: &mut Turn<Self>, admitted: u64) {
        let search = self.search.get();
        if search.is_some() || self.has_opened(admitted) {
            self.continue_search(turn, search);
        }
    }

    /// Tells a hall that may have asked before a server ran the queue. Says whether admissions
    /// must wait, since such a hall could still refuse those whom the queue shows as admitted.
    pub(super) fn seek_hall(&mut self, turn: &mut Turn<Self>) -> bool {
        self.continue_search(turn, self.search.get())
    }

    fn continue_search(&mut self, turn: &mut Turn<Self>, search: Option<Search>) -> bool {
        let is_answered = search.as_ref().is_some_and(|it| it.is_answered);
        if is_answered || self.roll.get().is_some() {
            return false;
        }
        if search.as_ref().is_none_or(|it| it.asked_at + SEEK_AGAIN_AFTER <= turn.now()) {
            self.search.set(&Some(Search { asked_at: turn.now(), is_answered }));
            turn.ask(turn.id(), SeatMap::CALL.expect_buyers(), Self::CALL.on_hall_sought());
        }
        true
    }

    /// The answer to a deleted queue's question is as good as any. Mail keeps its order, so whatever
    /// a hall has asked since it was given is still to come.
    pub(super) fn end_search(&mut self, turn: &mut Turn<Self>, has_hall: bool) {
        let Some(search) = self.search.get() else { return };
        self.search.set(&Some(Search { is_answered: true, ..search }));
        if has_hall {
            self.begin_roll(turn);
        }
    }

    pub(super) fn begin_roll(&mut self, turn: &mut Turn<Self>) {
        if self.roll.get().is_some() {
            return self.send_page(turn);
        }
        let shown = self.progress.get().admitted;
        let serial = new_serial(turn);
        self.roll.set(&Some(Roll { serial, hall: None, is_indexed: false, sent: 0, shown }));
        self.index_page(turn, None);
    }

    pub(super) fn index_page(&mut self, turn: &mut Turn<Self>, after: Option<String>) {
        let names = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let mut page = page_of(self.positions.range(names));
        for (buyer, position) in &page {
            self.by_position.insert(position, buyer);
        }
        if let Some((last, _)) = page.pop() {
            return turn.set_timer("index", turn.now() + BETWEEN_PAGES, Self::CALL.index(&last));
        }
        self.roll.update(|roll| roll.iter_mut().for_each(|roll| roll.is_indexed = true));
        self.send_page(turn);
    }

    pub(super) fn send_news(&mut self, turn: &mut Turn<Self>) {
        if self.roll.get().is_some_and(|roll| roll.sent < self.progress.get().admitted) {
            self.send_page(turn);
        }
    }

    /// Even an empty page shows whether the hall has all the earlier ones.
    pub(super) fn send_page(&mut self, turn: &mut Turn<Self>) {
        let Some(roll) = self.roll.get().filter(|roll| roll.is_indexed) else { return };
        let unsent = self.by_position.range(roll.sent..self.progress.get().admitted);
        let page = page_of(unsent.map(|(position, buyer)| (buyer, position)));
        let (from, to) = (roll.sent, roll.sent + page.len() as u64);
        let buyers = page.into_iter().map(|(buyer, _)| buyer).collect();
        let page = Page { queue: roll.serial, hall: roll.hall, from, to };
        let let_in = SeatMap::CALL.let_in(page, buyers, to >= roll.shown);
        turn.ask(turn.id(), let_in, Self::CALL.on_let_in(page));
        self.roll.set(&Some(Roll { sent: to, ..roll }));
    }

    pub(super) fn on_page_answered(
        &mut self,
        turn: &mut Turn<Self>,
        Page { queue, hall, from, to }: Page,
        heard: Outcome<Heard>,
    ) {
        let roll = self.roll.get().filter(|roll| (roll.serial, roll.hall) == (queue, hall));
        let Some(mut roll) = roll else { return };
        match heard {
            // The hall has been restored, or an earlier page was discarded.
            Ok(Heard::Buyers(heard)) if heard < to => roll.sent = roll.sent.min(heard),
            // A hall that is created later gets them all anew.
            Ok(Heard::Buyers(_) | Heard::NoHall) => roll.shown = roll.shown.max(to),
            Ok(Heard::OtherHall(hall)) => {
                self.roll.set(&Some(Roll { hall: Some(hall), sent: 0, ..roll }));
                return self.send_page(turn);
            }
            Err(_) => {
                self.roll.set(&Some(Roll { sent: roll.sent.min(from), ..roll }));
                return turn.set_timer("resend", turn.now() + RETRY_AFTER, Self::CALL.guard_hall());
            }
        }
        let before = self.front();
        self.roll.set(&Some(roll));
        self.mark_front(before);
        self.send_news(turn);
    }
}

fn page_of(buyers: impl Iterator<Item = (String, u64)>) -> Vec<(String, u64)> {
    let mut bytes = 0;
    let fits = |(buyer, _): &(String, u64)| {
        bytes += buyer.len();
        bytes <= PAGE_BYTES
    };
    buyers.take(PAGE_BUYERS).take_while(fits).collect()
}
