//! Nothing that a cluster stores depends on the features of `serde_json`, which any crate of an app
//! can turn on. `scripts/test-json-features` runs this, and all the SDK's tests, with every one.

use std::collections::HashSet;

use roost_sdk::serde_json::{self, Map, Value, json};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Json, State, class, data, runtime};

#[data]
#[derive(Default)]
struct Post {
    url: String,
    body: Box<Value>,
    tags: HashSet<Value>,
    #[serde(flatten)]
    rest: Map<String, Value>,
    again: bool,
}

#[derive(State)]
struct Till {
    last: Cell<Post>,
}

#[class]
impl Till {
    pub fn post(&mut self, post: Post) {
        self.last.set(&post);
    }
}

#[test]
fn an_argument_has_the_same_bytes_in_whatever_order_its_values_were_filled() {
    let post = Post {
        body: json!({"z": [{"b": 1.5, "a": 2}], "y": 0}).into(),
        tags: [json!({"d": 0, "a": 0}), json!({"c": 0, "b": 0})].into(),
        rest: Map::from_iter([("x".into(), json!(1)), ("w".into(), json!(2))]),
        ..Post::default()
    };
    let expected = concat!(
        r#"{"post":{"url":"","body":{"y":0,"z":[{"a":2,"b":1.5}]},"#,
        r#""tags":[{"a":0,"d":0},{"b":0,"c":0}],"w":2,"x":1,"again":false}}"#
    );
    assert_eq!(runtime::Call::from(Till::CALL.post(post)).args, expected);
    let json = Json::from(json!({"b": 1, "a": 2}));
    assert_eq!(serde_json::to_string(&json).unwrap(), r#"{"a":2,"b":1}"#);
}

#[test]
fn no_build_takes_a_number_that_another_could_not_read() {
    assert!(serde_json::from_str::<Json>(r#"{"a":[1e999]}"#).is_err());
    let world = World::new(App::new().with_class::<Till>());
    let post = |body| {
        let args = format!(r#"{{"post":{{"url":"","body":{body},"tags":[],"again":false}}}}"#);
        world.call_json("till", "t", "post", &args)
    };
    assert!(post("1e99").is_ok() && post("1e999").is_err());
}

#[test]
fn an_app_has_the_manifest_that_release_0_2_0_gave_it() {
    assert_eq!(App::new().with_class::<Till>().manifest().digest(), "b340f0ca4e603ce8");
}
