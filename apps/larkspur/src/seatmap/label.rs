//! What a charge is for, in a form that the payment server can search by its start.

use form_urlencoded::Serializer;
use roost_sdk::limits::is_valid_id;

use super::Seats;
use super::references::name_of;

/// The start of all of a tenant's labels, and of no other tenant's.
pub fn of_tenant(tenant: &str) -> String {
    Serializer::new(String::new()).append_pair("tenant", tenant).finish() + "&"
}

/// The same in every cluster, so that an order which is sent again can find its earlier charges.
pub fn of_order(tenant: &str, sale: &str, order: &str, seats: &Seats) -> String {
    let parts = [("sale", sale), ("order", &name_of(&(order, seats)))];
    of_tenant(tenant) + &Serializer::new(String::new()).extend_pairs(parts).finish()
}

/// `None` unless the label names a sale that could exist.
pub fn sale_in(label: &str) -> Option<String> {
    let (_, sale) = form_urlencoded::parse(label.as_bytes()).find(|(name, _)| name == "sale")?;
    is_valid_id(&sale).then(|| sale.into_owned())
}
