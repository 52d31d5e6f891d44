//! A client's write is refused if a `Value` would hold one of its numbers as another.

use roost_sdk::testing::World;
use roost_sdk::{App, Failure, Json, State, class, data};
use serde_json::Value;

#[data]
#[serde(tag = "kind")]
enum Field {
    Price { value: f64 },
    Custom { value: Value },
}

#[data]
struct Entry {
    fields: Option<Vec<Field>>,
    price: Option<f64>,
    exact: Option<Json>,
    loose: Option<Value>,
    pairs: Option<Vec<(f64, Value)>>,
}

#[derive(State)]
struct Book {}

#[class]
impl Book {
    pub fn put(&mut self, entry: Entry) {
        drop(entry);
    }
}

#[test]
fn only_a_number_that_any_json_would_round_is_refused() {
    let world = World::new(App::new().with_class::<Book>());
    for (entry, is_refused) in [
        (r#"{"loose":LONG}"#, true),
        (r#"{"price":LONG,"l\u006fose":{"a\"]":[1,{"b":-LONG}]}}"#, true),
        (r#"{"loose":[18446744073709551617]}"#, true),
        (r#"{"loose":1e-400}"#, true),
        (r#"{"loose":9007199254740993.0}"#, true),
        (r#"{"loose":0.10000000000000002e-323}"#, true),
        (r#"{"loose":[720.1726684570312,720.1726684570313,-72.621170043945313,4.9e-324]}"#, false),
        (r#"{"fields":[{"kind":"Price","value":1},{"value":LONG,"kind":"Custom"}]}"#, true),
        (r#"{"fields":[{"kind":"Custom","value":1},{"value":LONG,"kind":"Price"}]}"#, false),
        (r#"{"pairs":[[1,2],[3,LONG]]}"#, true),
        (r#"{"pairs":[[LONG,2],[LONG,"LONG"]]}"#, false),
        (
            r#"{"loose":[0.10000000000000001,1.5e300,18446744073709551615,2.50000000000000000000]}"#,
            false,
        ),
        (r#"{"loose":{},"price":LONG,"exact":[LONG]}"#, false),
    ] {
        let args = format!(r#"{{"entry":{entry}}}"#).replace("LONG", "0.1234567890123456789012");
        match world.call_json("book", "b", "put", &args) {
            Err(Failure::BadArguments(why)) if is_refused => {
                assert!(why.contains("rounded"), "{why}")
            }
            ended => assert!(ended.is_ok() && !is_refused, "{entry}: {ended:?}"),
        }
    }
}
