//! One buyer's basket, which goes away once they have left it for a month.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::{List, Refusal, State, Table, class, data};

use crate::seatmap::Seats;

#[derive(State)]
pub struct Cart {
    items: Table<String, u64>,
    tickets: List<Tickets>,
    /// The reference of each order whose tickets it has.
    orders: Table<String, ()>,
}

/// Seats that were paid for. The seat map has the lasting record.
#[data]
pub struct Tickets {
    pub sale: String,
    pub seats: Seats,
}

/// Tickets on their way from a checkout.
#[data]
pub struct Delivery {
    pub sale: String,
    pub seats: Seats,
    /// The order's reference. There is none until the upgrade to 0.3 is finished.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<String>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum CartRefusal {
    #[error("a cart cannot count that many of one item")]
    TooMany,
}

/// A buyer's basket.
#[class(expire_after = Duration::from_hours(30 * 24))]
impl Cart {
    /// Adds `qty` to what the cart has of the item.
    #[roost(owner)]
    pub fn add(&mut self, item: String, qty: u64) -> Result<(), CartRefusal> {
        if qty > 0 {
            let total = self.items.get(&item).unwrap_or(0).checked_add(qty);
            self.items.insert(&item, &total.ok_or(CartRefusal::TooMany)?);
        }
        Ok(())
    }

    /// Takes out all of the item, if there is any.
    #[roost(owner)]
    pub fn remove(&mut self, item: String) {
        if self.items.contains(&item) {
            self.items.remove(&item);
        }
    }

    #[roost(owner)]
    pub fn items(&self) -> BTreeMap<String, u64> {
        self.items.iter().collect()
    }

    /// What checkouts have bought for this cart, oldest first.
    #[roost(owner)]
    pub fn tickets(&self) -> Vec<Tickets> {
        self.tickets.iter_from(0).collect()
    }

    /// Takes each order's tickets once, even if its checkout was deleted and cannot tell a repeat.
    #[roost(internal)]
    pub fn purchased(&mut self, tickets: Delivery) {
        let Delivery { sale, seats, order } = tickets;
        if let Some(order) = order {
            if self.orders.contains(&order) {
                return;
            }
            self.orders.insert(&order, &());
        }
        self.tickets.push(&Tickets { sale, seats });
    }
}
