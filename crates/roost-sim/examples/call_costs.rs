//! Keyed joins of one queue, for counting what a call costs on its shard's thread.
//!
//! Every run does the same work, so counts show a change that is far smaller than a clock's noise:
//!
//! ```sh
//! CARGO_PROFILE_RELEASE_LTO=off cargo build --release -p roost-sim --example call_costs
//! valgrind --tool=callgrind --toggle-collect='*Runner::'{handle,next_turn,finish_turn,flush} \
//!     --toggle-collect='*turn::Handler::run' target/release/examples/call_costs
//! ```

use clap::Parser;
use roost_core::ids::NodeId;
use roost_core::request::{IdempotencyKey, Operation, Placement};
use roost_sdk::runtime::Call;
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 12_000)]
    joins: usize,
    #[arg(long, default_value_t = 100)]
    per_millisecond: usize,
}

fn main() {
    let Options { joins, per_millisecond } = Options::parse();
    let mut sim = Sim::threaded(Seed(7), &metros(&[5]), 1, 1);
    sim.set_checkpoint_bytes(128 << 20);
    for id in sim.nodes() {
        sim.crash(id);
        sim.restart(id);
    }
    sim.wait_until_healthy();
    let (queue, mut random) = (object_key("queue", "hot"), fastrand::Rng::with_seed(7));
    let site = Some(sim.site_of(NodeId(0)));
    let pin = Operation::Place(Placement { site, pin: Some(true), ..Placement::default() });
    sim.request(NodeId(0), plain_request(&queue, pin)).expect("the queue is placed");

    for nth in 0..joins {
        let args = format!(r#"{{"buyer":"b{}"}}"#, random.u32(..)).into();
        let mut join =
            plain_request(&queue, Operation::Write(Call { method: "join".into(), args }));
        join.key = Some(IdempotencyKey { text: format!("{:032x}", random.u128(..)), sequence: 0 });
        sim.begin_request(NodeId(1 + nth as u32 % 4), join);
        if nth % per_millisecond == 0 {
            sim.run_for(ms(1));
        }
    }
    sim.run_until(secs(5), |sim| sim.requests_in_flight() == 0);
    let answered = sim.poll_all().filter_map(|(_, response)| response?.answer.ok()).count();
    println!("{answered} of {joins} joins were answered");
}
