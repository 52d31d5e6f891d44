//! What an order of Roost 0.4 expects its hall to answer after a restore.

use roost_sdk::data;

#[data]
pub enum PaymentHistory {
    Known,
    InDoubt { hall: Option<String>, if_unlisted: IfUnlisted },
}

#[data]
pub enum IfUnlisted {
    Pay,
    AskShop,
    Hold,
}
