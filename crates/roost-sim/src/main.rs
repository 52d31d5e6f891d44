//! Runs a range of seeds, and reports what they covered and which failed.

use std::num::NonZero;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use roost_sim::{Seed, run_rush, run_seed, run_seeds};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs Roost clusters under random faults. ROOST_SIM_LOG=debug or trace tells a seed's story.
#[derive(Parser)]
struct Options {
    /// The first seed
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Stop once this many seeds have failed
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// Give every seed the story of a node that is offered too much
    #[arg(long)]
    rushes: bool,
}

fn main() -> ExitCode {
    let Options { seed, count, threads, max_failures, rushes } = Options::parse();
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    if count > 1 {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let began = Instant::now();
    let story = if rushes { run_rush } else { run_seed };
    let summary = run_seeds(seed..seed.saturating_add(count), threads, max_failures, story);

    for (name, count) in summary.tally.iter() {
        println!("{count:>14}  {name}");
    }
    for (Seed(seed), reason) in &summary.failures {
        println!("seed {seed} failed: {}", reason.lines().next().unwrap_or_default());
    }
    let hours = summary.tally.get("simulated milliseconds") as f64 / 3.6e6;
    println!(
        "{} seeds passed and {} failed: {hours:.2} simulated hours in {:.1?} on {threads} threads",
        summary.passed,
        summary.failures.len(),
        began.elapsed()
    );
    ExitCode::from(u8::from(!summary.failures.is_empty()))
}
