//! A waiting room. Each buyer gets one position for good, and admission goes in that order.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use roost_sdk::{Cell, Class, State, Table, Turn, class, data};

use crate::page::DEFAULT_PAGE;

#[derive(State)]
pub struct Queue {
    progress: Cell<Progress>,
    positions: Table<String, u64>,
    /// While this is above zero and anyone waits, the door timer is set. `None` until it is first set.
    admitted_per_second: Cell<Option<u64>>,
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
}

/// A first-come, first-served waiting room.
#[class]
impl Queue {
    /// Returns the buyer's position, the same one if they have joined before.
    #[roost(user = buyer)]
    pub fn join(&mut self, turn: &mut Turn<Self>, buyer: String) -> u64 {
        if let Some(position) = self.positions.get(&buyer) {
            return position;
        }
        let Progress { joined: position, admitted } = self.progress.get();
        self.progress.set(&Progress { joined: position + 1, admitted });
        self.positions.insert(&buyer, &position);
        if position == admitted {
            self.schedule_door(turn);
        }
        position
    }

    /// From now on admits `per_second` buyers each second. Zero, as at first, admits nobody.
    pub fn pace(&mut self, turn: &mut Turn<Self>, per_second: u64) {
        if self.admitted_per_second.update(|pace| pace.replace(per_second)).unwrap_or(0) == 0 {
            self.schedule_door(turn);
        }
    }

    /// Like `pace`, unless the pace has been set before, even to zero.
    pub fn first_pace(&mut self, turn: &mut Turn<Self>, per_second: u64) {
        if self.admitted_per_second.get().is_none() {
            self.pace(turn, per_second);
        }
    }

    /// Lets in up to `count` more of those who wait, and returns how many are admitted in all.
    pub fn admit(&mut self, count: u64) -> u64 {
        self.progress.update(|progress| {
            progress.admitted += count.min(progress.joined - progress.admitted);
            progress.admitted
        })
    }

    /// Null for a buyer who has not joined.
    #[roost(user = buyer)]
    pub fn position(&self, buyer: String) -> Option<Place> {
        let position = self.positions.get(&buyer)?;
        Some(Place { position, admitted: position < self.progress.get().admitted })
    }

    /// The same for every buyer, so a crowd can share one watch of it.
    #[roost(users)]
    pub fn progress(&self) -> Progress {
        self.progress.get()
    }

    /// The positions of the buyers whose names sort after `after`, 10,000 by default.
    pub fn buyers(&self, after: Option<String>, limit: Option<usize>) -> BTreeMap<String, u64> {
        let names = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.positions.range(names).take(limit.unwrap_or(DEFAULT_PAGE)).collect()
    }

    #[roost(internal)]
    fn open_door(&mut self, turn: &mut Turn<Self>) {
        if self.admit(self.admitted_per_second.get().unwrap_or(0)) < self.progress.get().joined {
            self.schedule_door(turn);
        }
    }

    fn schedule_door(&self, turn: &mut Turn<Self>) {
        if self.admitted_per_second.get() > Some(0) {
            turn.set_timer("door", turn.now() + Duration::from_secs(1), Self::CALL.open_door());
        }
    }
}
