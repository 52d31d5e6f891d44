//! A waiting room. Each buyer gets one position for good, and admission goes in that order.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use roost_sdk::{Caller, Cell, Class, Outcome, State, Table, Turn, class, data};

use super::front::{BLOCK_BUYERS, Front};
use super::roll::{Heard, Page, Roll, Search};
use crate::page::DEFAULT_PAGE;

#[derive(State)]
pub struct Queue {
    pub(super) progress: Cell<Progress>,
    pub(super) positions: Table<String, u64>,
    /// While this is above zero and anyone waits, the door timer is set. `None` until it is first set.
    pub(super) admitted_per_second: Cell<Option<u64>>,
    pub(super) search: Cell<Option<Search>>,
    /// `None` unless the queue guards a hall.
    pub(super) roll: Cell<Option<Roll>>,
    /// The reverse of `positions`, which only a roll needs.
    pub(super) by_position: Table<u64, String>,
    /// The front is at least here. `None` while `fronts` is not kept.
    pub(super) least_front: Cell<Option<Front>>,
    /// For each block of buyers, the front as it was when it last moved among them.
    pub(super) fronts: Table<u64, Front>,
}

#[data]
#[derive(Default)]
pub struct Progress {
    pub joined: u64,
    /// Never more than `joined`.
    pub admitted: u64,
}

#[data]
pub struct Place {
    pub position: u64,
    pub admitted: bool,
    /// The buyer's turn has come, and `admitted` follows once the hall has heard.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub admitting: bool,
}

/// A first-come, first-served waiting room.
#[class]
impl Queue {
    /// Returns the buyer's position, the same one if they have joined before.
    #[roost(user = buyer)]
    pub fn join(&mut self, turn: &mut Turn<Self>, buyer: String) -> u64 {
        let Progress { joined: position, admitted } = self.progress.get();
        self.seek_hall_if_run(turn, admitted);
        if let Some(position) = self.positions.get(&buyer) {
            return position;
        }
        self.progress.set(&Progress { joined: position + 1, admitted });
        self.positions.insert(&buyer, &position);
        if self.roll.get().is_some() {
            self.by_position.insert(&position, &buyer);
        }
        // Marks should begin before a crowd watches, and need not cost each join a read.
        if position.is_multiple_of(BLOCK_BUYERS) {
            self.mark_front(self.front());
        }
        if position == admitted {
            self.schedule_door(turn);
        }
        position
    }

    /// From now on admits `per_second` buyers each second. Zero, as at first, admits nobody.
    /// A queue with a pace guards the hall that has its id, if there is one.
    pub fn pace(&mut self, turn: &mut Turn<Self>, per_second: u64) {
        if self.admitted_per_second.update(|pace| pace.replace(per_second)).unwrap_or(0) == 0 {
            self.schedule_door(turn);
        }
        self.seek_hall(turn);
    }

    /// Like `pace`, unless the pace has been set before, even to zero.
    pub fn first_pace(&mut self, turn: &mut Turn<Self>, per_second: u64) {
        if self.admitted_per_second.get().is_none() {
            self.pace(turn, per_second);
        }
    }

    /// From now on the hall with this id refuses holds to users who are not admitted.
    pub fn guard_hall(&mut self, turn: &mut Turn<Self>) {
        self.seek_hall(turn);
        self.send_page(turn);
    }

    /// Lets in up to `count` more of those who wait, and returns how many are admitted in all.
    pub fn admit(&mut self, turn: &mut Turn<Self>, count: u64) -> u64 {
        let Progress { joined, admitted } = self.progress.get();
        let count = count.min(joined - admitted);
        if self.seek_hall(turn) && count > 0 && matches!(turn.caller(), Caller::Server(_)) {
            turn.postpone();
            return 0;
        }
        let before = self.front();
        let admitted = self.progress.update(|progress| {
            progress.admitted += count;
            progress.admitted
        });
        self.mark_front(before);
        self.send_news(turn);
        admitted
    }

    /// Null for a buyer who has not joined.
    #[roost(user = buyer)]
    pub fn position(&self, buyer: String) -> Option<Place> {
        let position = self.positions.get(&buyer)?;
        let Front { called, shown } = self.front_near(position);
        Some(Place {
            position,
            admitted: position < shown,
            admitting: (shown..called).contains(&position),
        })
    }

    /// The same for every buyer, so a crowd can share one watch of it.
    #[roost(users)]
    pub fn progress(&self) -> Progress {
        Progress { joined: self.progress.get().joined, admitted: self.front().shown }
    }

    /// The positions of the buyers whose names sort after `after`, 10,000 by default.
    pub fn buyers(&self, after: Option<String>, limit: Option<usize>) -> BTreeMap<String, u64> {
        let names = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.positions.range(names).take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    #[roost(internal)]
    fn open_door(&mut self, turn: &mut Turn<Self>) {
        let pace = self.admitted_per_second.get().unwrap_or(0);
        if self.seek_hall(turn) || self.admit(turn, pace) < self.progress.get().joined {
            self.schedule_door(turn);
        }
    }

    /// Says whether the queue guards its hall, and if so sends it the buyers that it lacks.
    #[roost(internal)]
    pub fn serve_hall(&mut self, turn: &mut Turn<Self>) -> bool {
        let guards = self.is_run_by_server();
        if guards {
            self.begin_roll(turn);
        }
        guards
    }

    #[roost(internal)]
    pub(super) fn on_hall_sought(&mut self, turn: &mut Turn<Self>, outcome: Outcome<bool>) {
        if let Ok(has_hall) = outcome {
            self.end_search(turn, has_hall);
        }
    }

    #[roost(internal)]
    pub(super) fn index(&mut self, turn: &mut Turn<Self>, after: String) {
        self.index_page(turn, Some(after));
    }

    #[roost(internal)]
    pub(super) fn on_let_in(&mut self, turn: &mut Turn<Self>, page: Page, outcome: Outcome<Heard>) {
        self.on_page_answered(turn, page, outcome);
    }

    fn schedule_door(&self, turn: &mut Turn<Self>) {
        if self.admitted_per_second.get() > Some(0) {
            turn.set_timer("door", turn.now() + Duration::from_secs(1), Self::CALL.open_door());
        }
    }
}
