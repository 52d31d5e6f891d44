//! A rollback drops no member of a collection, and a null holds no work up.

use std::collections::BTreeMap;
use std::time::Duration;

use roost_sdk::serde_json::{self, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Effect, Outcome, State, Turn, class, data};

const HOUR: Duration = Duration::from_hours(1);

/// The builds `old` and `new` of a class that stores an `$order`. Only `new` has `Seat::note`.
macro_rules! builds {
    ($module:ident, $order:ty) => {
        mod $module {
            builds!(old, $order, {});
            builds!(new, $order, { note: Option<String> });
        }
    };
    ($build:ident, $order:ty, { $($note:tt)* }) => {
        pub mod $build {
            use super::super::*;

            #[data]
            pub struct Seat { price: u32, $($note)* }

            #[derive(State)]
            pub struct Shop { order: Cell<Option<$order>> }

            #[class]
            impl Shop {
                pub fn later(&mut self, turn: &mut Turn<Self>, order: $order) {
                    turn.set_timer("t", turn.now() + HOUR, Self::CALL.put(order));
                }

                pub fn put(&mut self, order: $order) {
                    self.order.set(&Some(order));
                }

                pub fn get(&self) -> Option<$order> {
                    self.order.get()
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Shop>()
            }
        }
    };
}

builds!(map, BTreeMap<String, Seat>);
builds!(four, [Seat; 4]);
builds!(six, [Seat; 6]);

/// A build whose seats are only in the arguments of a timer and of an effect.
macro_rules! depot {
    ($build:ident { $($note:tt)* }) => {
        mod $build {
            use super::*;

            #[data]
            pub struct Seat { price: u32, $($note)* }

            #[data]
            #[serde(tag = "kind")]
            pub enum Item { Fee, Seat(Seat) }

            #[data]
            pub struct Ship { item: Item }

            impl Effect for Ship {
                const NAME: &'static str = "ship";
                type Output = ();
            }

            #[derive(State)]
            pub struct Depot { arrived: Cell<String> }

            #[class]
            impl Depot {
                pub fn later(&mut self, turn: &mut Turn<Self>, seats: Vec<(u32, Seat)>) {
                    turn.set_timer("t", turn.now() + HOUR, Self::CALL.arrive(seats));
                }

                #[roost(internal)]
                fn arrive(&mut self, seats: Vec<(u32, Seat)>) {
                    self.arrived.set(&serde_json::to_string(&seats).unwrap());
                }

                pub fn arrived(&self) -> String {
                    self.arrived.get()
                }

                pub fn ship(&mut self, turn: &mut Turn<Self>, item: Item) {
                    turn.run(Ship { item });
                }
            }

            pub fn app() -> App {
                App::new().with_class::<Depot>().with_effect(|_key, _: Ship| async { Ok(()) })
            }
        }
    };
}

depot!(unnoted {});
depot!(noted { note: Option<String> });

/// Whether the note on the last of `count` seats is stored, if their timer is due in a rollback.
fn last_note_survives(count: usize) -> bool {
    let name = |number| format!("s{number:03}");
    let mut seats: BTreeMap<_, _> = (1..=count).map(|it| (name(it), json!({"price": 9}))).collect();
    seats.insert(name(count), json!({"price": 9, "note": "wheelchair"}));
    let world = World::new(map::new::app());
    world.call_json("shop", "a", "later", &json!({"order": seats}).to_string()).unwrap();
    world.deploy(map::old::app());
    world.advance(HOUR);
    world.deploy(map::new::app());
    let stored = world.call("a", map::new::Shop::CALL.get()).unwrap().expect("the timer has run");
    json!(stored[&name(count)])["note"] == "wheelchair"
}

// A map of 300 structs reaches an old build, and the new member is null in all but the last.
#[test]
fn work_keeps_a_new_member_in_a_map_of_any_size() {
    assert!(last_note_survives(200));
    assert!(last_note_survives(300), "the seat is stored without its note");
}

/// Retires what the error of the one piece of kept work names, as an operator would.
fn retire_as_the_error_says(world: &World) {
    let [kept] = &world.failed()[..] else { panic!("one piece of work should be kept") };
    let (_, rest) = kept.error.split_once("lacks the property `").unwrap();
    world.retire(rest.split_once('`').unwrap().0);
}

fn timer_waits_in_a_rollback(world: &World, id: &str) -> bool {
    world.deploy(noted::app());
    world.call_json("depot", id, "later", r#"{"seats":[[1,{"price":9,"note":"aisle"}]]}"#).unwrap();
    world.deploy(unnoted::app());
    world.advance(HOUR);
    let is_kept = world.failed().iter().any(|work| work.id == id);
    let arrived = world.call(id, unnoted::Depot::CALL.arrived()).unwrap();
    assert_eq!(arrived, if is_kept { "" } else { r#"[[1,{"price":9}]]"# });
    is_kept
}

// A member inside a tuple is retired by the name in a timer's error, deployed and rolled back.
#[test]
fn a_member_retired_by_the_name_in_its_error_is_guarded_when_it_comes_back() {
    let world = World::new(unnoted::app());
    assert!(timer_waits_in_a_rollback(&world, "first"));
    retire_as_the_error_says(&world);
    assert!(timer_waits_in_a_rollback(&world, "second"), "it ran without its note");
}

fn effect_waits_in_a_rollback(world: &World, id: &str) -> bool {
    world.deploy(noted::app());
    let args = r#"{"item":{"kind":"Seat","price":9,"note":"aisle"}}"#;
    world.call_json("depot", id, "ship", args).unwrap();
    world.deploy(unnoted::app());
    world.take_effect::<unnoted::Ship>().is_none()
}

// An effect's member inside a `#[data]` tagged enum is retired, deployed and rolled back.
#[test]
fn a_retired_member_of_an_effect_is_guarded_when_it_comes_back() {
    let world = World::new(unnoted::app());
    assert!(effect_waits_in_a_rollback(&world, "first"));
    retire_as_the_error_says(&world);
    world.failed().iter().for_each(|work| world.discard(work));
    assert!(effect_waits_in_a_rollback(&world, "second"), "it ran without its note");
}

fn row_takes_a_write_after_a_rollback(new: App, old: App, count: usize) -> bool {
    let args = json!({"order": vec![json!({"price": 9}); count]}).to_string();
    let world = World::new(new);
    world.call_json("shop", "a", "put", &args).unwrap();
    world.deploy(old);
    world.call_json("shop", "unwritten", "put", &args).unwrap();
    world.call_json("shop", "a", "put", &args.replace('9', "8")).is_ok()
}

// A row holds an array of six structs, whose new plain `Option` is null in each.
#[test]
fn a_null_of_a_plain_option_in_an_array_holds_up_no_write() {
    assert!(row_takes_a_write_after_a_rollback(four::new::app(), four::old::app(), 4));
    let is_written = row_takes_a_write_after_a_rollback(six::new::app(), six::old::app(), 6);
    assert!(is_written, "the write waits");
}

#[data]
struct Setting(Value);

#[derive(State)]
struct Store {
    has_heard: Cell<bool>,
    is_told: Cell<bool>,
}

#[class]
impl Store {
    pub fn look_up(&mut self, turn: &mut Turn<Self>, value: Value) {
        turn.ask("store", Self::CALL.setting(value), Self::CALL.hear());
        turn.send("store", Self::CALL.tell());
    }

    pub fn setting(&self, value: Value) -> Option<Setting> {
        Some(Setting(value))
    }

    #[roost(internal)]
    fn hear(&mut self, outcome: Outcome<Option<Setting>>) {
        self.has_heard.set(&outcome.is_ok());
    }

    pub fn tell(&mut self) {
        self.is_told.set(&true);
    }

    pub fn progress(&self) -> (bool, bool) {
        (self.has_heard.get(), self.is_told.get())
    }
}

/// Whether the callback heard the setting, and whether the sender's next message arrived.
fn after_asking_for(value: Value) -> (bool, bool) {
    let world = World::new(App::new().with_class::<Store>());
    world.call("asker", Store::CALL.look_up(value)).unwrap();
    let progress = |id| world.call(id, Store::CALL.progress()).unwrap();
    (progress("asker").0, progress("store").1)
}

// The reply to an ask is `Some` of a newtype around a JSON null.
#[test]
fn a_json_null_in_a_newtype_holds_up_neither_its_callback_nor_its_sender() {
    assert_eq!(after_asking_for(json!(1)), (true, true));
    assert!(after_asking_for(Value::Null) == (true, true), "the ask is kept");
}
