//! Visitors can leave after a deploy has removed their class's last `on_leave`.

use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, State, class};

#[derive(State)]
struct Room {
    present: Cell<u64>,
}

#[class]
impl Room {
    #[roost(on_leave = left)]
    pub fn join(&mut self) {
        self.present.update(|count| *count += 1);
    }

    #[roost(internal)]
    fn left(&mut self) {
        self.present.update(|count| *count -= 1);
    }
}

#[derive(State)]
struct ClosedRoom {
    present: Cell<u64>,
}

#[class(name = "room")]
impl ClosedRoom {
    pub fn present(&self) -> u64 {
        self.present.get()
    }

    #[roost(internal)]
    fn left(&mut self) {
        self.present.update(|count| *count -= 1);
    }
}

#[test]
fn a_visitor_leaves_though_nobody_can_join_any_more() {
    let world = World::new(App::new().with_class::<Room>());
    let visitor = world.attend("r", Room::CALL.join()).unwrap();
    world.deploy(App::new().with_class::<ClosedRoom>());
    assert_eq!(world.call("r", ClosedRoom::CALL.present()), Ok(1));
    visitor.leave();
    assert_eq!(world.call("r", ClosedRoom::CALL.present()), Ok(0));
    assert!(world.failed().is_empty());
}
