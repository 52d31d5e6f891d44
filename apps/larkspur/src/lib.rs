//! Larkspur Live, a ticket shop written only against `roost-sdk`.

pub mod cart;
pub mod chat;
pub mod checkout;
pub mod log;
mod page;
pub mod payments;
pub mod register;
pub mod seatmap;
mod shop;

use roost_sdk::App;

use crate::payments::PaymentServer;
pub use crate::seatmap::{audit, ledger, queue};

/// The shop, charging cards at the server that `LARKSPUR_PAYMENT_URL` names.
pub fn app() -> App {
    let payments = PaymentServer::new(std::env::var(payments::URL_SETTING).ok());
    let classes = App::new()
        .with_class::<seatmap::SeatMap>()
        .with_class::<queue::Queue>()
        .with_class::<cart::Cart>()
        .with_class::<chat::Chat>()
        .with_class::<checkout::Checkout>()
        .with_class::<ledger::PaymentLedger>()
        .with_class::<audit::PaymentAudit>()
        .with_class::<register::Register>()
        .with_class::<log::Log>()
        .with_unlisted_methods::<seatmap::SeatMap>(&["view", "reopen"])
        .with_unlisted_methods::<audit::PaymentAudit>(&["unpaid"]);
    let takes_cards = payments.is_set();
    shop::with_routes(payments.with_effects(classes), takes_cards)
}
