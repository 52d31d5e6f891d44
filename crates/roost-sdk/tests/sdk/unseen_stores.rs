//! A read waits if the object may keep a client's member where no row's type shows it.

use roost_sdk::serde_json::{Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Failure, State, class};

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
