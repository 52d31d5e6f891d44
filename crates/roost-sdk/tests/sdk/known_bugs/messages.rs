//! A message that its receiver refuses leaves no trace.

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

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_somebody_hears_of_a_send_that_its_receiver_refuses() {
    let world = World::new(App::new().with_class::<Wallet>());
    let holders = || ["ann", "bob"].map(|id| world.call(id, Wallet::CALL.has_ticket()).unwrap());
    let give_bob_a_ticket = || {
        world.call("ann", Wallet::CALL.take()).unwrap();
        world.call("ann", Wallet::CALL.give("bob"))
    };
    give_bob_a_ticket().unwrap();
    assert!(holders() == [false, true] && world.failed().is_empty());
    assert!(world.call("bob", Wallet::CALL.take()).is_err());

    let is_heard = give_bob_a_ticket().is_err() || !world.failed().is_empty();
    assert!(is_heard, "KNOWN BUG: the second ticket is gone, and no caller or operator is told");
}
