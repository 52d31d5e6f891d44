//! An app carries its own SDK, so the host guards those that 0.3.0 deployed.

use std::fs;
use std::sync::Arc;

use roost_sandbox::NoFetch;
use roost_sdk::testing::World;

use crate::support::{bundle, sandbox};

/// Its bundle lacks the two checks that the SDK has gained since.
fn world_with_sdk_of_0_3() -> World {
    let folder = bundle("forgetful");
    let path = folder.path().join("app.js");
    let mut code = fs::read_to_string(&path).unwrap();
    for (check, without) in [
        ("function seal(name, holder, others) {", "function seal() { return;"),
        ("value === void 0 && stored !== void 0", "false"),
    ] {
        assert!(code.contains(check), "{check}");
        code = code.replace(check, without);
    }
    fs::write(path, code).unwrap();
    World::new(sandbox(&folder).load(folder.path(), Arc::new(NoFetch)).unwrap())
}

#[test]
fn an_update_that_forgets_to_return_erases_nothing() {
    let world = world_with_sdk_of_0_3();
    let call = |method, args| world.call_json("desk", "d", method, args);
    call("place", "{}").unwrap();
    for args in [r#"{"seats":2}"#, r#"{"seats":1}"#] {
        let failure = call("resize", args).unwrap_err().to_string();
        assert!(failure.contains("`update` got nothing back"), "{failure}");
        assert_eq!(call("seats", "{}").unwrap(), "1");
    }
    for clearing in ["cancel", "shrink", "release", "drop", "pick"] {
        call("place", "{}").unwrap();
        call(clearing, "{}").unwrap();
        assert_eq!(call("seats", "{}").unwrap(), "0");
    }
}

#[test]
fn a_write_that_leaves_a_private_field_changed_fails() {
    let world = world_with_sdk_of_0_3();
    for (method, field) in [("buy", "#sold"), ("name", "#buyers"), ("open", "#opened")] {
        let failure = world.call_json("hall", "h", method, "{}").unwrap_err().to_string();
        assert!(failure.contains(&format!("`{field}` would be forgotten")), "{failure}");
    }
    assert_eq!(world.call_json("hall", "h", "count", "{}").unwrap(), "2");
}

#[test]
fn a_write_does_not_walk_a_constant() {
    assert_eq!(world_with_sdk_of_0_3().call_json("till", "t", "price", "{}").unwrap(), "40");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_update_that_returns_on_another_path_erases_nothing() {
    let world = world_with_sdk_of_0_3();
    let call = |method| world.call_json("desk", "d", method, "{}");
    call("place").unwrap();
    _ = call("grow");
    assert_ne!(call("seats").unwrap(), "0", "KNOWN BUG");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_write_that_changes_the_inside_of_a_private_field_fails() {
    let held = world_with_sdk_of_0_3().call_json("hall", "h", "hold", "{}");
    assert!(held.is_err(), "KNOWN BUG: the change is forgotten in silence");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_write_that_changes_a_static_property_fails() {
    let visited = world_with_sdk_of_0_3().call_json("hall", "h", "visit", "{}");
    assert!(visited.is_err(), "KNOWN BUG: the change is forgotten in silence");
}
