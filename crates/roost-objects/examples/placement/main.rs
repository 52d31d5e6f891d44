//! Runs placement policies on the same traces, and prints mean latency and moves for each.
//!
//! `cargo run --release -p roost-objects --example placement -- [SEED]`

mod policies;
#[cfg(test)]
mod promises;
mod traces;

use std::time::Duration;

use policies::{Majority, Never, Roost, Score, best_fixed, hindsight, replay};
use traces::{Trace, World};

fn main() {
    let seed = std::env::args().nth(1).map_or(1, |seed| seed.parse().expect("SEED is a number"));
    let mut world = World::new(seed);
    println!(
        "| Trace | Never | Majority, 1 s | Majority, 5 s | Roost | Large | Best fixed | Hindsight |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for (name, trace) in all_traces(&mut world) {
        let map = &world.map;
        let scores = [
            replay(map, &trace, Never),
            replay(map, &trace, Majority::over(Duration::from_secs(1))),
            replay(map, &trace, Majority::over(Duration::from_secs(5))),
            replay(map, &trace, Roost::default()),
            replay(map, &trace, Roost::large()),
            best_fixed(map, &trace),
            hindsight(map, &trace),
        ];
        let cell = |score: Score| format!("{:.1} ms ({})", score.mean_ms, score.moves.len());
        println!("| {name} | {} |", scores.map(cell).join(" | "));
    }
}

fn all_traces(world: &mut World) -> Vec<(String, Trace)> {
    let mut traces = vec![
        ("Shift, 200/s".to_owned(), world.shift(200.0)),
        ("Shift, 2/s".to_owned(), world.shift(2.0)),
        ("Even, 500/s".to_owned(), world.even(500.0)),
        ("Even, 2/s".to_owned(), world.even(2.0)),
        ("One traveller".to_owned(), world.traveller()),
        ("Drift round the world".to_owned(), world.drift()),
        ("Rush, 100/s".to_owned(), world.rush(100.0)),
        ("Round of five continents".to_owned(), world.round(1.0, 100.0)),
        ("Swings of 5 s and 2 s".to_owned(), world.lopsided_swings(5.0, 0.4, 100.0)),
        ("Stays of random length".to_owned(), world.irregular_swings()),
    ];
    for stay in [0.25, 0.5, 1.0, 2.0, 4.0, 8.0, 30.0] {
        traces.push((format!("Swings of {stay} s"), world.swings(stay, 200.0)));
    }
    traces
}
