//! Who may call which method.

use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Failure, Outcome, State, class};

#[derive(State)]
struct Door {
    visitor: Cell<String>,
}

#[class]
impl Door {
    pub fn unlock(&mut self) {}

    #[roost(users)]
    pub fn knock(&self) {}

    #[roost(user = visitor)]
    pub fn sign(&mut self, visitor: String) {
        self.visitor.set(&visitor);
    }

    #[roost(owner)]
    pub fn paint(&mut self) {}

    #[roost(internal)]
    fn creak(&mut self) {}
}

fn admitted(outcome: Outcome<()>) -> bool {
    match outcome {
        Ok(()) => true,
        Err(Failure::Forbidden(_)) => false,
        Err(other) => panic!("{other:?}"),
    }
}

fn world() -> World {
    World::new(App::new().with_class::<Door>())
}

#[test]
fn method_is_closed_to_users_until_the_class_opens_it() {
    let ann = world().user("ann");
    assert!(!admitted(ann.call("a", Door::CALL.unlock())));
    assert!(admitted(ann.call("a", Door::CALL.knock())));
}

#[test]
fn internal_method_is_closed_to_servers_too() {
    assert!(!admitted(world().call("a", Door::CALL.creak())));
    assert!(!admitted(world().user("ann").call("a", Door::CALL.creak())));
}

#[test]
fn user_acts_only_as_themselves_and_a_server_as_anyone() {
    let world = world();
    assert!(admitted(world.user("ann").call("a", Door::CALL.sign("ann"))));
    assert!(!admitted(world.user("ann").call("a", Door::CALL.sign("bob"))));
    assert!(admitted(world.call("a", Door::CALL.sign("bob"))));
}

#[test]
fn id_has_one_owner_even_when_names_contain_the_separator() {
    let may_paint = |user, id| admitted(world().user(user).call(id, Door::CALL.paint()));
    assert!(may_paint("ann", "ann~k3@nyc1") && may_paint("ann~b", "ann~b~1"));
    assert!(!may_paint("ann", "ann~b~1") && !may_paint("ann", "anna~1"));
    assert!(!may_paint("ann", "ann"));
}
