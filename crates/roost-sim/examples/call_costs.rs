//! Many calls of one kind, for counting what a call costs on its shard's thread.
//!
//! Every run does the same work, so counts show a change that is far smaller than a clock's noise. They
//! do not show waits for memory, which are much of a release's time: see `journal/call-path.md`.
//!
//! ```sh
//! CARGO_PROFILE_RELEASE_LTO=off cargo build --release -p roost-sim --example call_costs
//! valgrind --tool=callgrind --toggle-collect='*Runner::'{handle,next_turn,finish_turn,flush} \
//!     --toggle-collect='*Turn::run_with_later' --zero-before=call_costs::measured \
//!     target/release/examples/call_costs join
//! ```

use clap::{Parser, ValueEnum};
use fastrand::Rng;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::request::{IdempotencyKey, Operation, Placement, Request};
use roost_sdk::runtime::Call;
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

const CARTS: usize = 3000;
const HALLS: usize = 50;
const SEATS: usize = 10_000;

#[derive(Parser)]
struct Options {
    kind: Kind,
    #[arg(long, default_value_t = 12_000)]
    calls: usize,
}

/// Each write has a fresh idempotency key.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Kind {
    /// Joins of one queue, at 100,000 a second. The other kinds come at 10,000
    Join,
    /// Additions to carts that exist
    Cart,
    /// Holds of free seats in a few halls
    Hold,
    /// Additions to carts that are new
    First,
    /// Owner reads of carts
    Read,
}

fn main() {
    let Options { kind, calls } = Options::parse();
    let (mut sim, mut random) = (Sim::threaded(Seed(7), &metros(&[5]), 1, 1), Rng::with_seed(7));
    sim.set_checkpoint_bytes(128 << 20);
    for id in sim.nodes() {
        sim.crash(id);
        sim.restart(id);
    }
    sim.wait_until_healthy();
    let site = Some(sim.site_of(NodeId(0)));
    let pin = Operation::Place(Placement { site, pin: Some(true), ..Placement::default() });
    let first_writes = kind.first_writes(&mut random);
    send(&mut sim, first_writes.iter().map(|it| plain_request(&it.object, pin.clone())), 2);
    send(&mut sim, first_writes.into_iter(), 10);

    let answered = measured(&mut sim, kind, calls, &mut random);
    println!("{answered} of {calls} calls were answered");
}

#[inline(never)]
fn measured(sim: &mut Sim, kind: Kind, calls: usize, random: &mut Rng) -> usize {
    let per_millisecond = if kind == Kind::Join { 100 } else { 10 };
    send(sim, (0..calls).map(|nth| kind.request(nth, random)), per_millisecond)
}

/// Returns how many succeeded.
fn send(sim: &mut Sim, requests: impl Iterator<Item = Request>, per_millisecond: usize) -> usize {
    for (nth, request) in requests.enumerate() {
        sim.begin_request(NodeId(1 + nth as u32 % 4), request);
        if nth % per_millisecond == 0 {
            sim.run_for(ms(1));
        }
    }
    sim.run_until(secs(5), |sim| sim.requests_in_flight() == 0);
    sim.poll_all().filter_map(|(_, response)| response?.answer.ok()?.result.ok()).count()
}

impl Kind {
    fn first_writes(self, random: &mut Rng) -> Vec<Request> {
        match self {
            Self::Join => vec![self.request(0, random)],
            Self::Cart | Self::Read => {
                (0..CARTS).map(|nth| Self::First.request(nth, random)).collect()
            }
            Self::Hold => {
                let create = || call("create", json!({"seats": SEATS}));
                (0..HALLS).map(|nth| write(numbered("seatmap", nth), create(), random)).collect()
            }
            Self::First => Vec::new(),
        }
    }

    fn request(self, nth: usize, random: &mut Rng) -> Request {
        let buyer = format!("b{}", random.u32(..));
        let add = call("add", json!({"item": format!("item{}", random.u8(..5)), "qty": 1}));
        let cart = numbered("cart", random.usize(..CARTS));
        match self {
            Self::Join => {
                write(numbered("queue", 0), call("join", json!({"buyer": buyer})), random)
            }
            Self::Cart => write(cart, add, random),
            Self::First => write(numbered("cart", nth), add, random),
            Self::Hold => {
                let seat = nth / HALLS * 7919 % SEATS;
                let hold = call("hold", json!({"buyer": buyer, "seats": [seat], "ttl_ms": 60_000}));
                write(numbered("seatmap", nth % HALLS), hold, random)
            }
            Self::Read => plain_request(&cart, Operation::Read(call("items", json!({})))),
        }
    }
}

fn numbered(class: &str, nth: usize) -> ObjectKey {
    object_key(class, &format!("n{nth}"))
}

fn call(method: &str, args: Value) -> Call {
    Call { method: method.into(), args: args.to_string().into() }
}

fn write(object: ObjectKey, call: Call, random: &mut Rng) -> Request {
    let key = IdempotencyKey { text: format!("{:032x}", random.u128(..)), sequence: 0 };
    Request { key: Some(key), ..plain_request(&object, Operation::Write(call)) }
}
