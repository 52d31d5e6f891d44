//! Names each payment. No two payments share a reference, in any tenant, cluster or life of a hall.

use ring::digest::{SHA256, digest};
use roost_sdk::serde::Serialize;
use roost_sdk::{Turn, data, serde_json};

use super::Seats;

#[data]
pub struct Payment {
    pub reference: String,
    /// Empty, but orders of Roost 0.4 require it.
    pub lost: Vec<String>,
    /// What an audit finds the charge by. A hall of Roost 0.2 gave none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub label: Option<String>,
}

/// For an order whose id has paid for these seats `uses` times.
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
