//! Larkspur Live, a ticket shop written only against `roost-sdk`.

pub mod cart;
pub mod chat;
pub mod log;
pub mod queue;
pub mod register;
pub mod seatmap;

use roost_sdk::App;

/// How many entries a paged read returns unless it is told otherwise.
const DEFAULT_PAGE: usize = 10_000;

pub fn app() -> App {
    App::new()
        .with_class::<seatmap::SeatMap>()
        .with_class::<queue::Queue>()
        .with_class::<cart::Cart>()
        .with_class::<chat::Chat>()
        .with_class::<register::Register>()
        .with_class::<log::Log>()
}
