//! `sdk/typescript/test/apps/seats.ts` in Rust, to compare it with.

use std::time::Duration;

use roost_sdk::{Cell, Class, Refusal, State, Table, Turn, class, data};

#[data]
pub struct Hall {
    seats: i64,
    held: i64,
    sold: i64,
}

impl Default for Hall {
    fn default() -> Self {
        Self { seats: 1_000_000_000, held: 0, sold: 0 }
    }
}

#[data]
pub struct Claim {
    buyer: String,
    until: i64,
}

#[data]
pub struct Bar {
    until: i64,
}

#[data]
pub struct Held {
    free: i64,
    seat: i64,
    until: i64,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum SeatRefusal {
    #[error("no_such_seat")]
    NoSuchSeat,
    #[error("barred")]
    Barred,
    #[error("taken")]
    Taken,
}

#[derive(State)]
pub struct Seats {
    hall: Cell<Hall>,
    seats: Table<i64, Claim>,
    barred: Table<String, Bar>,
    text: Cell<String>,
    claims: Cell<Vec<Claim>>,
}

#[class]
impl Seats {
    #[roost(user = buyer)]
    pub fn hold(
        &mut self,
        turn: &mut Turn<Self>,
        buyer: String,
        seat: i64,
        ttl_ms: i64,
    ) -> Result<Held, SeatRefusal> {
        let (mut hall, now) = (self.hall.get(), turn.now().0 as i64);
        if seat >= hall.seats {
            return Err(SeatRefusal::NoSuchSeat);
        }
        if self.barred.get(&buyer).is_some_and(|bar| bar.until > now) {
            return Err(SeatRefusal::Barred);
        }
        match self.seats.get(&seat) {
            Some(held) if held.until > now && held.buyer != buyer => {
                return Err(SeatRefusal::Taken);
            }
            Some(_) => {}
            None => hall.held += 1,
        }
        let until = now + ttl_ms;
        self.seats.insert(&seat, &Claim { buyer, until });
        self.hall.set(&hall);
        let end = turn.now() + Duration::from_millis(ttl_ms as u64);
        turn.set_timer(&format!("seat-{seat}"), end, Self::CALL.expire(seat));
        Ok(Held { free: hall.seats - hall.held - hall.sold, seat, until })
    }

    #[roost(internal)]
    fn expire(&mut self, seat: i64) {
        self.seats.remove(&seat);
    }

    pub fn nothing(&self) {}

    pub fn scan(&self, rows: i64) -> usize {
        self.seats.range(..rows).filter(|(_, claim)| claim.until > 0).count()
    }

    pub fn swap_text(&mut self, text: String) -> String {
        self.text.set(&text);
        self.text.get()
    }

    pub fn swap_claims(&mut self, claims: Vec<Claim>) -> Vec<Claim> {
        self.claims.set(&claims);
        self.claims.get()
    }
}
