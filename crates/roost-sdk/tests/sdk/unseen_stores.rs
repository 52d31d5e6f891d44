//! A read waits if the object may keep a client's member where no row's type shows it.

use roost_sdk::serde_json::{Value, json};
use roost_sdk::shape::ShapeRecord;
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Failure, State, class, data};

mod old {
    use super::*;

    #[derive(State)]
    pub struct Till {
        row: Cell<Value>,
    }

    #[class]
    impl Till {
        pub fn put(&mut self, cents: u64) {
            self.row.set(&json!({"cents": cents}));
        }

        pub fn get(&self) -> Option<u64> {
            self.row.get()["cents"].as_u64()
        }
    }
}

mod new {
    use super::*;

    #[derive(State)]
    pub struct Till {
        row: Cell<Value>,
        mark: Cell<bool>,
    }

    #[class]
    impl Till {
        pub fn put(&mut self, cents: u64, scanned: Option<bool>, note: Option<String>) {
            self.row.set(&json!({"cents": cents, "note": note}));
            if let Some(scanned) = scanned {
                self.mark.set(&scanned);
            }
        }

        pub fn get(&self) -> (Value, bool) {
            (self.row.get(), self.mark.get())
        }
    }
}

#[test]
fn only_objects_with_such_data_wait_and_only_until_it_is_retired() {
    let world = World::new(App::new().with_class::<new::Till>());
    let put = |id, args: Value| world.call_json("till", id, "put", &args.to_string()).unwrap();
    put("plain", json!({"cents": 1}));
    put("field", json!({"cents": 1, "scanned": true}));
    put("json", json!({"cents": 1, "note": "aisle"}));
    world.deploy(App::new().with_class::<old::Till>());
    let reads = || ["plain", "field", "json"].map(|id| world.call(id, old::Till::CALL.get()));
    let (served, waits) = (|| Ok(Some(1)), || Err(Failure::NoSuchMethod));
    assert_eq!(reads(), [served(), waits(), waits()]);

    put("field", json!({"cents": 1}));
    world.retire("till.mark");
    assert_eq!(reads(), [served(), served(), waits()]);
    world.retire("till.put().note");
    assert_eq!(reads(), [served(), served(), served()]);
}

#[derive(State)]
pub struct Diary {
    page: Cell<Value>,
}

#[class]
impl Diary {
    pub fn put(&mut self, page: Value) {
        self.page.set(&page);
    }

    pub fn get(&self) -> Value {
        self.page.get()
    }
}

#[test]
fn a_dropped_argument_holds_up_no_other_class() {
    let world = World::new(App::new().with_class::<new::Till>().with_class::<Diary>());
    let page = json!({"note": "rain"});
    world.call("d", Diary::CALL.put(page.clone())).unwrap();
    world.deploy(App::new().with_class::<old::Till>().with_class::<Diary>());
    assert_eq!(world.call("d", Diary::CALL.get()), Ok(page));
}

#[data]
pub struct Price {
    cents: u64,
}

/// Has a class `gate` that takes any JSON, with more fields and methods.
macro_rules! gate {
    ({ $($fields:tt)* } { $($methods:tt)* }) => {{
        #[derive(State)]
        pub struct Gate {
            row: Cell<Value>,
            $($fields)*
        }

        #[class]
        impl Gate {
            pub fn put(&mut self, given: Value) {
                self.row.set(&given);
            }

            pub fn price(&self) -> Price {
                Price { cents: self.row.get()["cents"].as_u64().unwrap_or(0) }
            }

            $($methods)*
        }

        App::new().with_class::<Gate>()
    }};
}

fn older_gate() -> App {
    gate!({} {
        pub fn show(&self) -> Price {
            self.price()
        }

        pub fn dump(&self) -> Value {
            self.row.get()
        }
    })
}

fn newer_gate() -> App {
    #[data]
    pub struct Ticket {
        cents: u64,
        scanned: bool,
    }

    gate!({ mark: Cell<bool> } {
        pub fn scan(&mut self, at: u8) {
            self.mark.set(&(at > 0));
        }

        pub fn show(&self) -> Ticket {
            Ticket { cents: self.price().cents, scanned: self.row.get()["scanned"] == true }
        }

        pub fn dump(&self) -> Value {
            json!({"row": self.row.get(), "at": self.mark.get()})
        }
    })
}

#[test]
fn a_rollback_holds_up_only_the_methods_whose_answers_may_have_had_more() {
    let world = World::new(newer_gate());
    world.call_json("gate", "json", "put", r#"{"given": {"scanned": true}}"#).unwrap();
    world.call_json("gate", "field", "scan", r#"{"at": 1}"#).unwrap();
    world.deploy(older_gate());
    let waiting = |id| {
        let waits = |it: &&str| world.call_json("gate", id, it, "{}") == Err(Failure::NoSuchMethod);
        Vec::from_iter(["price", "show", "dump"].into_iter().filter(waits))
    };
    assert_eq!(["json", "field", "other"].map(waiting), [&["show"][..], &["show", "dump"], &[]]);

    world.retire("gate.show().scanned");
    assert_eq!(["json", "field"].map(waiting), [&[][..], &["dump"]]);
    world.deploy(newer_gate());
    world.deploy(older_gate());
    assert_eq!(waiting("json"), ["show"], "it is in use again");
}

#[test]
fn a_deploy_names_what_may_hold_up_answers() {
    let mut record = ShapeRecord::default();
    record.deploy(&newer_gate().description()).unwrap();
    let lacks = record.gaps_of(&older_gate().description()).missing_with_work();
    for path in ["gate.mark", "gate.show().scanned"] {
        assert!(lacks.contains(&path.into()), "{lacks:?}");
    }
}

#[test]
fn a_release_brings_the_results_of_one_that_was_recorded_without_them() {
    let (mut record, newer) = (ShapeRecord::default(), newer_gate().description());
    record.deploy(&newer.clone().without_results()).unwrap();
    let mut older = older_gate().description();
    record.bring_results(&mut older, &newer);
    record.deploy(&older).unwrap();
    assert!(record.has_results_of(&newer));
}
