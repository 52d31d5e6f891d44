//! Names each payment, in a way that lets a restored hall undo those that it has forgotten.
//!
//! A restore loses the orders that came after its export, and their charges stand. If one is sent
//! again, nothing shows whether the old cluster charged it, or charged and refunded it. So the order
//! refunds the references that it could have had there, and pays under one that no other hall has.
//! That needs nothing of the payment server. An `audit` finds the rest, if the server can list them.

use ring::digest::{SHA256, digest};
use roost_sdk::serde::Serialize;
use roost_sdk::{Turn, data, serde_json};

use super::{SeatMap, Seats};

/// An order refunds each reference in turn, so only this many payments for the same seats under one
/// order's id count, after each export.
const USES_UNDONE: u64 = 3;

#[data]
pub struct Payment {
    pub reference: String,
    /// What the same order could have paid under, in the clusters that this one was restored from.
    pub lost: Vec<String>,
    /// What an audit finds the charge by. There is none until the upgrade to 0.3 is finished.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
}

impl Payment {
    /// For an order whose id has paid for these seats `uses` times. Those are accounted for, and
    /// any that an earlier life of the hall made beyond them is lost.
    pub(super) fn new(
        turn: &Turn<SeatMap>,
        hall: &str,
        order: &str,
        seats: &Seats,
        uses: u64,
    ) -> Self {
        let reference = |life, uses| reference(hall, life, order, seats, uses);
        let present = present_life(turn);
        let earlier = turn.lives().into_iter().filter(|&life| life != present);
        let lost = |life| (uses..uses + USES_UNDONE).map(move |uses| reference(life, uses));
        Self {
            reference: reference(present, uses),
            lost: earlier.flat_map(lost).collect(),
            label: None,
        }
    }
}

pub fn reference(hall: &str, life: u64, order: &str, seats: &Seats, uses: u64) -> String {
    format!("{order}/pay-{}", name_of(&(hall, life, order, seats, uses)))
}

pub fn present_life<C>(turn: &Turn<C>) -> u64 {
    turn.lives().pop().expect("there is a present life")
}

/// A buyer chooses some of the parts, and must not be able to make two names alike.
pub fn name_of(parts: &impl Serialize) -> String {
    let hash = digest(&SHA256, &serde_json::to_vec(parts).expect("it is plain data"));
    let hash = hash.as_ref().first_chunk().expect("it has 32 bytes");
    format!("{:032x}", u128::from_be_bytes(*hash))
}
