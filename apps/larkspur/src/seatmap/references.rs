//! Names each payment, in a way that lets a restored hall undo those that it has forgotten.
//!
//! A restore loses the orders that came after its export, and their charges stand. If one is sent
//! again, nothing shows whether the old cluster charged it, or charged and refunded it: a payment
//! server would replay its approval either way. So the order refunds the reference that it would
//! have had there, and pays under a new one.

use ring::digest::{SHA256, digest};
use roost_sdk::limits::RESTORE_GAP;
use roost_sdk::{Timestamp, Turn, data, serde_json};

use super::{SeatMap, Seats};
use crate::payments::KEY_MARK;

/// An order refunds one reference for each, so only this many of the last restores count.
const RESTORES_UNDONE: u64 = 3;

/// What sets a hall's references apart from those of its earlier lives.
#[data]
#[derive(Default)]
pub struct Life {
    /// A hall may be deleted, and made again.
    created: Timestamp,
    restores: u64,
    /// The hall's, when this was written.
    version: u64,
}

#[data]
pub struct Payment {
    pub reference: String,
    /// What the same order would have paid under, in the clusters that this one was restored from.
    pub lost: Vec<String>,
}

impl Life {
    pub fn new(turn: &Turn<SeatMap>) -> Self {
        Self { created: turn.now(), restores: 0, version: turn.version() }
    }

    /// A great many writes pass for a restore too, which only costs refunds of unused references.
    pub fn catch_up(&mut self, turn: &Turn<SeatMap>) {
        self.restores += u64::from(turn.version() >= self.version + RESTORE_GAP);
        self.version = turn.version();
    }

    /// For an order whose id has had `uses` payments in this hall.
    pub fn payment(&self, hall: &str, order: &str, seats: &Seats, uses: u64) -> Payment {
        let reference = |restores: u64| {
            // A charge's key is made of this, so a buyer must not be able to make two alike.
            let parts = (hall, self.created, restores, order, seats, uses);
            let hash = digest(&SHA256, &serde_json::to_vec(&parts).expect("it is plain data"));
            let hash = hash.as_ref().first_chunk().expect("it has 32 bytes");
            format!("{order}/{KEY_MARK}{:032x}", u128::from_be_bytes(*hash))
        };
        let earlier = self.restores.saturating_sub(RESTORES_UNDONE)..self.restores;
        Payment { reference: reference(self.restores), lost: earlier.map(reference).collect() }
    }
}
