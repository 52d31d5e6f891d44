//! Whatever a turn does, it fails alone and leaves nothing behind.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_sandbox::{Sandbox, thread_cpu_time, unrestored_bytes};
use roost_sdk::testing::World;
use roost_sdk::{Failure, Outcome};
use serde_json::{Value, json};

use crate::support::{SDK, bundle, load};

/// What `litter` returns if no earlier turn has left anything in memory or in its object.
const UNTOUCHED: &str = "[0,0,0,false,false,0]";

fn call(world: &World, method: &str, args: Value) -> Outcome<String> {
    world.call_json("mistakes", "m", method, &args.to_string())
}

fn error_of(world: &World, method: &str, args: Value) -> String {
    match call(world, method, args) {
        Err(Failure::Panicked(error)) => error,
        other => panic!("`{method}` gave {other:?}"),
    }
}

#[test]
fn nothing_in_memory_outlasts_a_turn() {
    let (world, mut random) = (World::new(load("mistakes")), fastrand::Rng::with_seed(1));
    // The largest make the memory grow, which costs the instance.
    let sizes = (0..150).map(|nth| random.usize(..2 << (nth % 23)));
    let mut compared = 0;
    for bytes in sizes {
        assert_eq!(call(&world, "litter", json!({"bytes": bytes})).unwrap(), UNTOUCHED);
        let differences = unrestored_bytes();
        assert!(differences.iter().all(|&it| it == 0), "{differences:?} after {bytes} bytes");
        compared += differences.len();
    }
    assert!((130..150).contains(&compared), "{compared} of 150 turns kept their instance");
}

#[test]
fn runaway_code_fails_its_own_turn_with_its_source_line() {
    const CPU: &[&str] = &["its limit of 35 ms of CPU time"];
    const STACK: &[&str] = &["Maximum call stack size exceeded"];
    const THREAD_STACK: &[&str] = &["call stack exhausted"];
    const MEMORY: &[&str] = &["out of memory"];
    const EITHER: &[&str] = &[CPU[0], MEMORY[0]];

    let world = World::new(load("mistakes"));
    let source = std::fs::read_to_string(format!("{SDK}/test/apps/mistakes.ts")).unwrap();
    for (name, causes) in [
        ("loop", CPU),
        ("caught_loop", CPU),
        ("regex", CPU),
        ("search", CPU),
        ("sort", CPU),
        ("bigint", CPU),
        ("copies", CPU),
        ("doubling", CPU),
        ("recursion", STACK),
        ("nesting", STACK),
        ("groups", THREAD_STACK),
        ("one_buffer", MEMORY),
        ("large_buffers", EITHER),
        ("small_objects", EITHER),
    ] {
        let start = thread_cpu_time();
        let error = error_of(&world, "run_away", json!({"name": name}));
        println!(
            "{name}: {:.1?} of CPU time: {:?}",
            thread_cpu_time() - start,
            error.lines().next()
        );
        let is_marked =
            |line: &str| ["//", "/*"].iter().any(|it| line.contains(&format!("{it} {name}")));
        let line = 1 + source.lines().position(is_marked).unwrap();
        assert!(causes.iter().any(|cause| error.contains(cause)), "{name}: {error}");
        assert!(
            error.contains(&format!("test/apps/mistakes.ts:{line}:")),
            "{name}, line {line}: {error}"
        );

        assert!(unrestored_bytes().iter().all(|&it| it == 0), "{name}");
        assert_eq!(call(&world, "litter", json!({"bytes": 1})).unwrap(), UNTOUCHED, "{name}");
    }
}

#[test]
fn code_that_is_stopped_uses_up_none_of_the_next_turns_stack() {
    let world = World::new(load("mistakes"));
    let depth = || call(&world, "depth", json!({})).unwrap().parse::<u32>().unwrap();
    let at_first = depth();
    assert!(at_first > 1000, "calls nest only {at_first} deep");
    for _ in 0..10 {
        error_of(&world, "read_time", json!({}));
    }
    assert_eq!(depth(), at_first);
}

#[test]
fn time_and_randomness_come_from_the_host_and_only_to_writing_methods() {
    let world = World::new(load("mistakes"));
    let draw = |_| {
        serde_json::from_str::<[Value; 3]>(&call(&world, "random", json!({})).unwrap()).unwrap()
    };
    assert_eq!(BTreeSet::from_iter((0..20).flat_map(draw).map(|it| it.to_string())).len(), 60);

    world.advance(Duration::from_millis(1234));
    assert_eq!(call(&world, "date", json!({})).unwrap(), format!("[{},0]", world.now().0));
    assert!(
        error_of(&world, "read_time", json!({}))
            .starts_with("a read-only method may not read the time")
    );
    assert!(
        error_of(&world, "read_random", json!({}))
            .starts_with("a read-only method may not use randomness")
    );
}

#[test]
fn a_turn_that_would_commit_half_of_what_it_meant_changes_nothing() {
    let world = World::new(load("mistakes"));
    assert!(error_of(&world, "unawaited", json!({})).starts_with("a turn cannot wait"));
    assert!(
        error_of(&world, "timeout", json!({})).starts_with("only an effect or a route can wait")
    );
    assert!(error_of(&world, "microtask", json!({})).starts_with("a turn cannot wait"));
    assert!(error_of(&world, "unthrown", json!({})).contains("returned a Refusal"));
    assert!(!world.exists_in("mistakes", "m"));
}

#[test]
fn a_threads_instance_does_not_keep_a_dropped_app_alive() {
    let [old, new] = [(); 2].map(|()| World::new(load("mistakes")));
    for world in [&old, &new] {
        call(world, "date", json!({})).unwrap();
    }
    assert_eq!(unrestored_bytes().len(), 2);
    drop(old);
    assert_eq!(unrestored_bytes().len(), 1);
}

#[test]
fn a_damaged_engine_is_refused_by_its_file() {
    let folder = bundle("seats");
    std::fs::write(folder.path().join("crypto.so"), b"\0asm\x01\0\0\0\x01").unwrap();
    let refusal = Sandbox::compile(folder.path()).err().unwrap().to_string();
    assert!(refusal.contains("crypto.so\" is not a usable module"), "{refusal}");
}

#[test]
fn a_valid_module_that_is_not_the_published_one_is_refused() {
    const CUSTOM_SECTION: &[u8] = b"\0\x02\x01x";

    for name in ["quickjs.wasm", "crypto.so"] {
        let folder = bundle("seats");
        let path = folder.path().join(name);
        std::fs::write(&path, [&std::fs::read(&path).unwrap(), CUSTOM_SECTION].concat()).unwrap();
        let refusal = Sandbox::compile(folder.path()).err().expect(name).to_string();
        assert!(refusal.contains(name) && refusal.contains("`quickjs-wasi`"), "{refusal}");
    }
}

#[test]
fn math_random_does_not_draw_from_the_generator_of_its_thread() {
    let (world, state) = (World::new(load("mistakes")), fastrand::get_seed());
    let draw = |_| {
        let drawn = call(&world, "random", json!({})).unwrap();
        (serde_json::from_str::<Value>(&drawn).unwrap()[0].as_f64().unwrap() * 4.0).floor() as i32
    };
    assert_eq!(BTreeSet::from_iter((0..200).map(draw)), [0, 1, 2, 3].into());
    assert_eq!(fastrand::get_seed(), state);
}
