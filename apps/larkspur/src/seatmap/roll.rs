//! Tells the sale's hall who has been admitted, so that it can refuse the users who have not.
//!
//! A buyer sees an admission only once the hall has it, and so is never refused there afterwards.
//! Nothing begins while Roost's last release may still run the queue. That release's shop would
//! admit buyers without telling the hall.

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

/// How far the hall has been told. Each number counts buyers from the front.
#[data]
pub struct Roll {
    /// Tells this roll from that of a deleted queue with the same id.
    began: Timestamp,
    /// Whether `by_position` has those who joined before the roll began.
    is_indexed: bool,
    sent: u64,
    /// Those whom the hall has heard of, or who were in before the roll began. It never falls.
    pub shown: u64,
}

impl Queue {
    /// Any user can join any queue, so only this shows that the hall is meant to have one.
    pub(super) fn is_run_by_server(&self) -> bool {
        self.has_sought_hall.get()
            || self.admitted_per_second.get().is_some()
            || self.progress.get().admitted > 0
    }

    /// Tells a hall that may have asked before a server ran the queue.
    pub(super) fn seek_hall(&mut self, turn: &mut Turn<Self>) {
        if turn.is_upgrade_finished() && !self.has_sought_hall.get() && self.roll.get().is_none() {
            self.has_sought_hall.set(&true);
            turn.ask(turn.id(), SeatMap::CALL.expect_buyers(), Self::CALL.on_hall_sought());
        }
    }

    pub(super) fn begin_roll(&mut self, turn: &mut Turn<Self>) {
        if self.roll.get().is_some() {
            return self.send_page(turn);
        }
        let shown = self.progress.get().admitted;
        self.roll.set(&Some(Roll { began: turn.now(), is_indexed: false, sent: 0, shown }));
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
        let let_in = SeatMap::CALL.let_in(roll.began, from, buyers, to >= roll.shown);
        turn.ask(turn.id(), let_in, Self::CALL.on_let_in(from, to));
        self.roll.set(&Some(Roll { sent: to, ..roll }));
    }

    /// `heard` is how many the hall has, after the page of those from `from` up to `to`.
    pub(super) fn on_page_answered(
        &mut self,
        turn: &mut Turn<Self>,
        (from, to): (u64, u64),
        heard: Outcome<u64>,
    ) {
        let Some(mut roll) = self.roll.get() else { return };
        match heard {
            Ok(heard) if heard >= to => roll.shown = roll.shown.max(to),
            // The hall has been deleted or restored, or an earlier page was discarded.
            Ok(heard) => roll.sent = roll.sent.min(heard),
            Err(_) => {
                self.roll.set(&Some(Roll { sent: roll.sent.min(from), ..roll }));
                return turn.set_timer("resend", turn.now() + RETRY_AFTER, Self::CALL.guard_hall());
            }
        }
        self.roll.set(&Some(roll));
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
