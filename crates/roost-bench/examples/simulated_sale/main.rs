//! The on-sale in the simulator, free of any machine's noise: how long requests take, why the
//! slowest are slow, and which packets they cost.
//!
//! `cargo run --profile sim -p roost-bench --example simulated_sale -- --help`

mod cluster;
mod packets;

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use roost_bench::OnSale;
use roost_bench::rehearsal::Rehearsal;
use roost_core::cluster::Topology;
use roost_sim::CpuCosts;

use crate::cluster::Cluster;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value = "topologies/world-30.json")]
    topology: PathBuf,
    #[arg(long, default_value_t = 1)]
    nodes_per_site: u16,
    /// Requests a second, from all sites together
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    #[arg(long, default_value_t = 15, default_value_if("rough", "true", "60"))]
    seconds: u32,
    #[arg(long, default_value_t = 3)]
    warmup: u32,
    /// Make work take time: this many times what it took real processes
    #[arg(long, value_name = "FACTOR", num_args = 0..=1, default_missing_value = "1", value_parser = factor)]
    cpu: Option<f64>,
    /// The most packets that a node can send in a second, beyond which they queue
    #[arg(long, value_name = "PACKETS")]
    network_cap: Option<NonZeroU32>,
    /// Keep the registrars in ordinary shards, as before `roost finish-upgrade`
    #[arg(long)]
    no_wide_shards: bool,
    /// [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Also write every request and its answer to this file, as lines of JSON
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Print the figures as one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    sale: OnSale,
}

fn factor(text: &str) -> Result<f64> {
    let factor = text.parse()?;
    ensure!((0.01..=100.0).contains(&factor), "it must be from 0.01 to 100");
    Ok(factor)
}

fn main() -> Result<ExitCode> {
    let options = Options::parse();
    let path = options.topology.display();
    let json = std::fs::read_to_string(&options.topology).with_context(|| format!("{path}"))?;
    let topology = Topology::parse(&json).with_context(|| format!("{path}"))?;
    let seed = options.seed.unwrap_or_else(|| fastrand::u32(..).into());
    let mut cluster =
        Cluster::start(&topology, options.nodes_per_site, seed, !options.no_wide_shards);
    cluster.limit(options.cpu.map(|it| CpuCosts::DETAILED.scaled(it)), options.network_cap);
    let rehearsal = Rehearsal {
        sale: &options.sale,
        topology: &topology,
        rate: options.rate.into(),
        warmup: options.warmup.into(),
        seconds: options.seconds.into(),
        seed,
        history: options.history.as_deref(),
    };
    let outcome = rehearsal.run(&mut cluster)?;
    let (figures, check) = (&outcome.figures, &outcome.check);
    let costs = cluster.costs(figures.acknowledged_writes);
    if options.json {
        println!("{}", serde_json::json!({"seed": seed, "figures": figures, "costs": costs}));
    } else {
        println!("{path}, seed {seed}, {} requests/s\n{figures}\n{costs}", options.rate);
    }
    check.violations.iter().for_each(|violation| eprintln!("{violation}"));
    let passed = check.passed() && check.unconfirmed_writes == 0;
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
