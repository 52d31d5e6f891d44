//! What a charge is for, in a form that the payment server can search by its start.

use form_urlencoded::Serializer;
use roost_sdk::limits::is_valid_id;

/// The start of all of a tenant's labels, and of no other tenant's.
pub fn of_tenant(tenant: &str) -> String {
    Serializer::new(String::new()).append_pair("tenant", tenant).finish() + "&"
}

/// The start of all of a sale's labels, and of no other sale's.
pub fn of_sale(tenant: &str, sale: &str) -> String {
    of_tenant(tenant) + &Serializer::new(String::new()).append_pair("sale", sale).finish() + "&"
}

/// `hall` tells the hall from any other with its id, in this shop or another.
pub fn of_charge(tenant: &str, sale: &str, order: &str, hall: &str) -> String {
    let rest =
        Serializer::new(String::new()).extend_pairs([("order", order), ("hall", hall)]).finish();
    of_sale(tenant, sale) + &rest
}

/// `None` unless the label names a sale that could exist.
pub fn sale_in(label: &str) -> Option<String> {
    part(label, "sale").filter(|sale| is_valid_id(sale))
}

/// Empty for a hall from before release 0.2, which has no name.
pub fn hall_in(label: &str) -> String {
    part(label, "hall").unwrap_or_default()
}

fn part(label: &str, sought: &str) -> Option<String> {
    let (_, value) = form_urlencoded::parse(label.as_bytes()).find(|(name, _)| name == sought)?;
    Some(value.into_owned())
}
