//! A message that its receiver refuses, and that has no callback, is kept for an operator.

use std::time::Duration;

use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Refusal, State, Turn, class};

#[derive(State)]
struct Wallet {
    has_ticket: Cell<bool>,
}

#[derive(Debug, thiserror::Error, Refusal)]
enum Full {
    #[error("it has a ticket already")]
    Full,
}

#[class]
impl Wallet {
    pub fn take(&mut self) -> Result<(), Full> {
        if self.has_ticket.get() {
            return Err(Full::Full);
        }
        self.has_ticket.set(&true);
        Ok(())
    }

    pub fn give(&mut self, turn: &mut Turn<Self>, to: String) {
        self.has_ticket.set(&false);
        turn.send(&to, Self::CALL.take());
    }

    pub fn has_ticket(&self) -> bool {
        self.has_ticket.get()
    }
}

/// Ann gives Bob two tickets, and he refuses the second.
fn world_with_a_refusal() -> World {
    let world = World::new(App::new().with_class::<Wallet>());
    for kept in 0..2 {
        world.call("ann", Wallet::CALL.take()).unwrap();
        world.call("ann", Wallet::CALL.give("bob")).unwrap();
        assert_eq!(world.failed().len(), kept);
    }
    world.call("bob", Wallet::CALL.give("cy")).unwrap();
    world
}

#[test]
fn a_refused_send_can_be_retried() {
    let world = world_with_a_refusal();
    world.advance(Duration::from_hours(6 * 24));
    assert_eq!(world.call("bob", Wallet::CALL.has_ticket()), Ok(false));
    world.retry(&world.failed()[0]);
    assert_eq!(world.call("bob", Wallet::CALL.has_ticket()), Ok(true));
    assert!(world.failed().is_empty());
}

#[test]
fn a_refused_send_outlasts_any_time_and_a_delete_of_its_receiver() {
    let world = world_with_a_refusal();
    world.advance(Duration::from_hours(365 * 24));
    assert_eq!(world.call("bob", Wallet::CALL.has_ticket()), Ok(false));
    world.delete::<Wallet>("bob");
    assert_eq!(world.failed().len(), 1);
}

#[test]
fn a_refused_send_holds_up_no_later_one() {
    let world = world_with_a_refusal();
    world.call("ann", Wallet::CALL.give("bob")).unwrap();
    assert_eq!(world.call("bob", Wallet::CALL.has_ticket()), Ok(true));
}
