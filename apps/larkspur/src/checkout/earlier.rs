//! What Roost 0.4 left in orders' rows and in their waiting messages, which must still be read whole.
//!
//! After a restore, an order of that release searched for its earlier charges. Each step of such a search
//! now ends it.

use roost_sdk::data;

use super::Order;
use crate::seatmap::IfUnlisted;

#[data]
pub(super) struct ChargeSearch {
    pub order: Order,
    hall: Option<String>,
    if_unlisted: IfUnlisted,
    has_page: bool,
    waits: u32,
}

#[data]
#[serde(rename_all = "snake_case")]
pub(super) enum Doubt {
    ChargesUnlisted,
    ChargedElsewhere,
}
