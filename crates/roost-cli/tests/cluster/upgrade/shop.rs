//! Builds of a tenant's shop. The second differs from the first only as the manual allows.

use std::fmt;

use roost_sdk::edge::{Response, Route};
use roost_sdk::{App, Cell, Class, List, Refusal, State, Table, Turn, class, data};

#[derive(Refusal)]
pub enum HallRefusal {
    Taken,
}

impl fmt::Display for HallRefusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the seat is sold")
    }
}

#[derive(State)]
pub struct Account {
    seats: List<u32>,
}

#[class]
impl Account {
    #[roost(internal)]
    fn bought(&mut self, seat: u32) {
        self.seats.push(&seat);
    }

    pub fn seats(&self) -> Vec<u32> {
        self.seats.iter_from(0).collect()
    }
}

pub mod first {
    use super::*;

    #[data]
    pub struct Ticket {
        buyer: String,
        reprints: u32,
    }

    #[derive(State)]
    pub struct Hall {
        tickets: Table<u32, Ticket>,
    }

    #[class]
    impl Hall {
        /// Returns whether the door was told.
        pub fn buy(
            &mut self,
            turn: &mut Turn<Self>,
            seat: u32,
            buyer: String,
        ) -> Result<bool, HallRefusal> {
            if self.tickets.contains(&seat) {
                return Err(HallRefusal::Taken);
            }
            turn.send(&buyer, Account::CALL.bought(seat));
            self.tickets.insert(&seat, &Ticket { buyer, reprints: 0 });
            Ok(false)
        }

        pub fn reprint(&mut self, from: u32) -> usize {
            let tickets: Vec<_> = self.tickets.range(from..).collect();
            for (seat, ticket) in &tickets {
                self.tickets
                    .insert(seat, &Ticket { reprints: ticket.reprints + 1, ..ticket.clone() });
            }
            tickets.len()
        }

        pub fn reseat(&mut self, from: u32, to: u32) {
            self.tickets.get(&from).inspect(|ticket| self.tickets.insert(&to, ticket));
            self.tickets.remove(&from);
        }

        #[roost(user = buyer)]
        pub fn count(&self, buyer: String) -> usize {
            self.tickets.iter().filter(|(_, ticket)| ticket.buyer == buyer).count()
        }
    }

    pub fn app() -> App {
        App::new().with_class::<Hall>().with_class::<Account>()
    }
}

pub mod second {
    use super::*;

    #[data]
    pub struct Ticket {
        pub buyer: String,
        pub reprints: u32,
        pub scanned: Option<bool>,
    }

    #[derive(State)]
    pub struct Hall {
        tickets: Table<u32, Ticket>,
        scans: Cell<usize>,
    }

    #[class]
    impl Hall {
        pub fn buy(
            &mut self,
            turn: &mut Turn<Self>,
            seat: u32,
            buyer: String,
            scanned: Option<bool>,
        ) -> Result<bool, HallRefusal> {
            if self.tickets.contains(&seat) {
                return Err(HallRefusal::Taken);
            }
            turn.send(&buyer, Account::CALL.bought(seat));
            turn.send("main", Door::CALL.expect_guest());
            self.tickets.insert(&seat, &Ticket { buyer, reprints: 0, scanned });
            Ok(true)
        }

        pub fn scan_all(&mut self) -> usize {
            let tickets: Vec<_> = self.tickets.iter().collect();
            self.scans.set(&tickets.len());
            for (seat, ticket) in tickets {
                self.tickets.insert(&seat, &Ticket { scanned: Some(true), ..ticket });
            }
            self.scans.get()
        }

        #[roost(user = buyer)]
        pub fn count(&self, buyer: String, scanned: Option<bool>) -> usize {
            self.tickets.iter().filter(|(_, it)| it.buyer == buyer && it.scanned == scanned).count()
        }

        pub fn tickets(&self) -> Vec<(u32, Ticket)> {
            self.tickets.iter().collect()
        }
    }

    #[derive(State)]
    pub struct Door {
        guests: Cell<usize>,
    }

    #[class]
    impl Door {
        #[roost(internal)]
        fn expect_guest(&mut self) {
            self.guests.update(|guests| *guests += 1);
        }

        pub fn guests(&self) -> usize {
            self.guests.get()
        }
    }

    pub fn app() -> App {
        App::new()
            .with_class::<Hall>()
            .with_class::<Account>()
            .with_class::<Door>()
            .with_route(Route::get("/doors/{door}"), async |_| Ok(Response::default()))
    }
}

/// Its author forgot the migration, so it would find every seat free.
pub mod wider_keys {
    use super::*;

    #[derive(State)]
    pub struct Hall {
        tickets: Table<u64, first::Ticket>,
    }

    #[class]
    impl Hall {
        pub fn is_sold(&self, seat: u64) -> bool {
            self.tickets.contains(&seat)
        }
    }

    pub fn app() -> App {
        App::new().with_class::<Hall>().with_class::<Account>()
    }
}
