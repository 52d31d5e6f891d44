//! The hall as one buyer sees it. It is one read, so the buyer's seats never disagree with the chart.

use std::ops::Range;

use roost_sdk::{Timestamp, data};

use super::SeatMap;
use super::claim::Claim;

#[data]
pub struct BuyersView {
    pub chart: String,
    pub own: Vec<OwnSeat>,
}

#[data]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum OwnSeat {
    Held { seat: u64, until: Timestamp },
    Paying { seat: u64, checkout: String },
    Sold { seat: u64 },
}

impl SeatMap {
    pub(super) fn seats_of(&self, owner: &str, among: Range<u64>) -> Vec<OwnSeat> {
        let hall = self.hall.get().unwrap_or_default();
        let own = |(seat, claim): (u64, Claim)| match hall.in_force(seat, Some(&claim))? {
            Claim::Held { buyer, until } if buyer == owner => {
                Some(OwnSeat::Held { seat, until: *until })
            }
            Claim::Locked { buyer, order, .. } if buyer == owner => {
                Some(OwnSeat::Paying { seat, checkout: checkout_of(order).into() })
            }
            Claim::Sold { buyer } if buyer == owner => Some(OwnSeat::Sold { seat }),
            _ => None,
        };
        self.seats.range(among).filter_map(own).collect()
    }
}

/// An order's reference is the id of its checkout, a slash and a name that has none.
pub(super) fn checkout_of(order: &str) -> &str {
    order.rsplit_once('/').map_or(order, |(id, _)| id)
}
