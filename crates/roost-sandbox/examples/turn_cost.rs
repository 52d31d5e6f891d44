//! Prints the CPU time of a turn in TypeScript and in Rust. `docs/internals/sandbox.md` has the command.
//!
//! The argument is the folder of a bundle of `sdk/typescript/test/apps/seats.ts`.

#[path = "../tests/sandbox/rust_seats.rs"]
mod rust_seats;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use roost_sandbox::{LoadError, NoFetch, Sandbox, thread_cpu_time};
use roost_sdk::runtime::{Call, Classes, Completion, Invocation, Rows};
use roost_sdk::{App, Caller, Outcome, Timestamp};
use serde_json::{Value, json};

const BATCHES: usize = 21;
const BATCH_TIME: Duration = Duration::from_millis(10);

fn main() -> Result<(), LoadError> {
    let folder = PathBuf::from(std::env::args_os().nth(1).expect("usage: turn_cost FOLDER"));
    let (sandbox, compiling) = timed(|| Sandbox::compile(&folder));
    let (typescript, loading) = timed(|| sandbox?.load(&folder, Arc::new(NoFetch)));
    let (typescript, rust) = (typescript?, App::new().with_class::<rust_seats::Seats>());

    let hold = |buyer, seat| json!({"buyer": buyer, "seat": seat, "ttl_ms": 60_000});
    let empty: Arc<dyn Rows> = Arc::new(BTreeMap::new());
    let held = (0..5000).map(|seat| turn(&rust, &empty, &call("hold", &hold("ann", seat))));
    let rows = held.flat_map(|it| it.expect("the seat is free").changes.rows);
    let rows = rows.filter_map(|(key, value)| Some((key, value?)));
    let rows: Arc<dyn Rows> = Arc::new(BTreeMap::from_iter(rows));
    let (_, first) = timed(|| turn(&typescript, &rows, &call("nothing", &json!({}))));
    println!("compile {compiling:.1?}, load {loading:.1?}, a thread's first turn {first:.1?}");

    let claims =
        |count| json!({"claims": vec![json!({"buyer": "ann", "until": 1u64 << 40}); count]});
    for (label, method, args) in [
        ("an empty turn", "nothing", json!({})),
        ("a hold", "hold", hold("bob", 9000)),
        ("a refused hold", "hold", hold("bob", 7)),
        ("a scan of 10 rows", "scan", json!({"rows": 10})),
        ("a scan of 1,000 rows", "scan", json!({"rows": 1000})),
        ("1 KB of text", "swap_text", json!({"text": "x".repeat(1000)})),
        ("1 MB of text", "swap_text", json!({"text": "x".repeat(1_000_000)})),
        ("10 objects", "swap_claims", claims(10)),
        ("1,000 objects", "swap_claims", claims(1000)),
    ] {
        let call = call(method, &args);
        let result = |app| turn(app, &rows, &call).map(|it| it.result);
        assert!(result(&typescript) == result(&rust), "{label}: {:?}", result(&typescript).err());
        let [typescript, rust] = [&typescript, &rust].map(|app| median(|| drop(result(app))));
        println!("{label:<22} TypeScript {typescript:>9.1?}   Rust {rust:>9.1?}");
    }
    Ok(())
}

fn call(method: &str, args: &Value) -> Call {
    Call { method: method.into(), args: args.to_string().into() }
}

fn turn(app: &App, rows: &Arc<dyn Rows>, call: &Call) -> Outcome<Completion> {
    app.invoke(Invocation {
        class: "seats",
        id: "hall",
        call,
        caller: &Caller::Server(String::new()),
        claims: None,
        time: Timestamp(1_800_000_000_000),
        version: 1,
        schema: Some(1),
        rows: Arc::clone(rows),
    })
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = thread_cpu_time();
    (work(), thread_cpu_time() - start)
}

fn median(work: impl Fn()) -> Duration {
    let repeats = BATCH_TIME.div_duration_f64(timed(&work).1).ceil() as u32;
    let batch = |_| timed(|| (0..repeats).for_each(|_| work())).1 / repeats;
    let mut batches = Vec::from_iter((0..BATCHES).map(batch));
    batches.sort();
    batches[BATCHES / 2]
}
