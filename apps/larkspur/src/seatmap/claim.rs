//! Who has a seat that is not free, and who may change that.

use roost_sdk::{Timestamp, data};

use super::{Result, SeatRefusal};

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
