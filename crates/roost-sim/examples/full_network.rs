//! Caps every node's packets, and for five seconds raises the load or lowers the cap.
//!
//! `cargo run --profile sim -p roost-sim --example full_network -- --surge 90`

use std::time::Duration;

use clap::Parser;
use roost_sim::{Second, Seed, Sim, Strangers, first_sites, secs};

/// Seconds before, in and after the surge.
const SPELLS: [usize; 3] = [3, 5, 15];

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 7)]
    seed: u64,
    /// Of two nodes each
    #[arg(long, default_value_t = 60)]
    sites: usize,
    /// Packets a second that each node can send
    #[arg(long, default_value_t = 500)]
    cap: u32,
    /// The cap during the surge, if it differs
    #[arg(long)]
    dip: Option<u32>,
    /// Requests a second for each node, before and after the surge
    #[arg(long, default_value_t = 8)]
    rate: usize,
    #[arg(long, default_value_t = 90)]
    surge: usize,
}

fn main() {
    let Options { seed, sites, cap, dip, rate, surge } = Options::parse();
    let mut sim = Sim::in_world(Seed(seed), &first_sites(sites), 2);
    sim.run_for(secs(3));
    let elections = sim.total(|counters| counters.elections);

    let mut load = Strangers::default();
    let phases = [(cap, rate), (dip.unwrap_or(cap), surge), (cap, rate)];
    for ((cap, rate), seconds) in phases.into_iter().zip(SPELLS) {
        sim.nodes().for_each(|id| sim.cap_network(id, cap));
        load.run(&mut sim, rate, seconds);
    }
    // The last requests need time for their answers.
    load.run(&mut sim, 0, 5);

    let seconds = &load.seconds[..SPELLS.iter().sum()];
    println!("second  requests  answers   p99 ms  shards without a lease");
    for (nth, second @ Second { requests, answers, shards_without_lease, .. }) in
        seconds.iter().enumerate()
    {
        let p99 = second.p99().map_or("none".to_owned(), |it| it.as_millis().to_string());
        println!("{nth:>6} {requests:>9} {answers:>8} {p99:>8} {shards_without_lease:>23}");
    }
    summarize(seconds, sim.total(|counters| counters.elections) - elections);
}

/// Normal is as in the `surge` workload: within 1.5 times the worst p99 before.
fn summarize(seconds: &[Second], elections: u64) {
    let (before, rest) = seconds.split_at(SPELLS[0]);
    let (during, after) = rest.split_at(SPELLS[1]);
    let normal = before.iter().filter_map(Second::p99).fold(Duration::ZERO, Duration::max) * 3 / 2;
    let until = |is_well: &dyn Fn(&Second) -> bool| {
        after.iter().position(is_well).map_or("never".to_owned(), |it| format!("{it} s"))
    };
    println!(
        "{} answers/s in the surge; {elections} elections; at most {} shards without a lease; \
         all leased after {}; normal after {}",
        during.iter().map(|it| it.answers).sum::<usize>() / during.len(),
        seconds.iter().map(|it| it.shards_without_lease).fold(0, usize::max),
        until(&|it| it.shards_without_lease == 0),
        until(&|it| it.p99().is_some_and(|p99| p99 <= normal)),
    );
}
