//! Names each payment, in a way that lets a restored hall undo those that it has forgotten.
//!
//! A restore loses the orders that came after its export, and their charges stand. If one is sent
//! again, nothing shows whether the old cluster charged it, or charged and refunded it. So the order
//! refunds the references that it could have had there, and pays under one that no other hall has.

use ring::digest::{SHA256, digest};
use roost_sdk::serde::Serialize;
use roost_sdk::{Turn, data, serde_json};

use super::{SeatMap, Seats};

/// An order refunds each reference in turn, so only this many of the last restores count.
const RESTORES_UNDONE: usize = 3;
/// And only this many payments for the same seats under one order's id, after each export.
const USES_UNDONE: u64 = 3;

/// The time from a hall's creation, or its restore, to its next restore.
#[data]
#[derive(Default)]
pub struct Life {
    /// No other life of any hall has it. A hall of an earlier release has none at first.
    name: Option<String>,
    restored_from: Option<u64>,
    /// The names of those before it, oldest first.
    earlier: Vec<String>,
}

#[data]
pub struct Payment {
    pub reference: String,
    /// What the same order could have paid under, in the clusters that this one was restored from.
    pub lost: Vec<String>,
}

impl Life {
    pub fn new(turn: &Turn<SeatMap>) -> Self {
        let (name, restored_from) = (Some(turn.unique_name()), turn.restored_from());
        Self { name, restored_from, earlier: Vec::new() }
    }

    pub fn is_current(&self, turn: &Turn<SeatMap>) -> bool {
        self.name.is_some() && self.restored_from == turn.restored_from()
    }

    pub fn next(self, turn: &Turn<SeatMap>) -> Self {
        let mut earlier = self.earlier;
        earlier.extend(self.name);
        earlier.drain(..earlier.len().saturating_sub(RESTORES_UNDONE));
        Self { earlier, ..Self::new(turn) }
    }

    /// For an order whose id has paid for these seats `uses` times. Those are accounted for, and
    /// any that an earlier life made beyond them is lost.
    pub fn payment(&self, hall: &str, order: &str, seats: &Seats, uses: u64) -> Payment {
        let reference = |life: &String, uses: u64| {
            format!("{order}/pay-{}", name_of(&(hall, life, order, seats, uses)))
        };
        let lost = |life| (uses..uses + USES_UNDONE).map(move |uses| reference(life, uses));
        Payment {
            reference: reference(self.name.as_ref().expect("a current life has a name"), uses),
            lost: self.earlier.iter().flat_map(lost).collect(),
        }
    }
}

/// A buyer chooses some of the parts, and must not be able to make two names alike.
pub fn name_of(parts: &impl Serialize) -> String {
    let hash = digest(&SHA256, &serde_json::to_vec(parts).expect("it is plain data"));
    let hash = hash.as_ref().first_chunk().expect("it has 32 bytes");
    format!("{:032x}", u128::from_be_bytes(*hash))
}
