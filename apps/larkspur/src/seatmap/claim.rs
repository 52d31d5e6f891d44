//! Who has a seat that is not free, and who may change that.

use roost_sdk::limits::WRITE_BYTES;
use roost_sdk::{Timestamp, data, serde_json};

use super::{Result, SeatRefusal, Seats, chart};

/// Bounds on what a lock writes: for each seat besides its claim, for each page of the chart, and once.
const SEAT_BYTES: usize = 112;
const PAGE_BYTES: usize = 112;
const TURN_BYTES: usize = 64 << 10;

#[data]
#[serde(rename_all = "snake_case")]
pub enum Claim {
    Held {
        buyer: String,
        until: Timestamp,
    },
    /// Held while `order` is paid for. Only that order can sell or release it.
    Locked {
        buyer: String,
        until: Timestamp,
        order: String,
    },
    Sold {
        buyer: String,
    },
}

impl Claim {
    pub fn is_kept_for(&self, holder: &str) -> bool {
        matches!(self, Self::Held { buyer, .. } | Self::Locked { buyer, .. } if buyer == holder)
    }

    /// `None` for a purchase.
    pub fn until(&self) -> Option<Timestamp> {
        match self {
            Self::Held { until, .. } | Self::Locked { until, .. } => Some(*until),
            Self::Sold { .. } => None,
        }
    }
}

/// Whether one turn can lock all these seats, which writes more than holding or selling them does.
/// A lock that cannot would fail again and again, and its order would never hear why.
pub fn fits_one_lock(order: &str, buyer: &str, seats: &Seats) -> bool {
    let claim =
        Claim::Locked { buyer: buyer.into(), until: Timestamp(u64::MAX), order: order.into() };
    let claim_bytes = serde_json::to_vec(&claim).expect("a claim has a JSON form").len();
    let bytes = seats.len() * (claim_bytes + SEAT_BYTES) + chart::pages_of(seats) * PAGE_BYTES;
    bytes + TURN_BYTES <= WRITE_BYTES
}

pub fn held_by(holder: &str, now: Timestamp) -> impl Fn(u64, Option<&Claim>) -> Result<()> {
    move |seat, claim| match claim {
        Some(Claim::Held { buyer, until }) if buyer == holder && now < *until => Ok(()),
        _ => Err(SeatRefusal::NotHeld(seat)),
    }
}

pub fn locked_by(locker: &str) -> impl Fn(u64, Option<&Claim>) -> Result<()> {
    move |seat, claim| match claim {
        Some(Claim::Locked { order, .. }) if order == locker => Ok(()),
        _ => Err(SeatRefusal::NotHeld(seat)),
    }
}
