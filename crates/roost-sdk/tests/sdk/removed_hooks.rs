//! Visitors can leave after a deploy has removed their class's last `on_leave`, and whatever
//! members their arguments had.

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

#[roost_sdk::data]
struct Profile {
    nick: String,
}

#[derive(State)]
struct Lobby {
    present: Cell<u32>,
}

#[class]
impl Lobby {
    #[roost(on_leave = left)]
    pub fn join(&mut self, profile: Profile) {
        self.present.update(|count| *count += profile.nick.len() as u32);
    }

    #[roost(internal)]
    fn left(&mut self, profile: Profile) {
        self.present.update(|count| *count -= profile.nick.len() as u32);
    }

    pub fn present(&self) -> u32 {
        self.present.get()
    }
}

#[test]
fn a_visitor_whose_arguments_have_a_member_of_no_build_leaves() {
    let world = World::new(App::new().with_class::<Lobby>());
    let args = r#"{"profile": {"nick": "a", "avatar": 7}}"#.into();
    let join = roost_sdk::runtime::Call { method: "join".into(), args };
    let visit = world.attend_in("lobby", "l", &join).unwrap();
    assert_eq!(world.call_json("lobby", "l", "present", "{}").unwrap(), "1");
    visit.leave();
    assert_eq!(world.call_json("lobby", "l", "present", "{}").unwrap(), "0");
}
