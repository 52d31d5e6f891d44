//! The command line of `scripts/full-size`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use clap::{Parser, ValueEnum, value_parser};
use serde::Serialize;

use crate::steering::MOST_SLOWDOWN;

/// Fitted by `--fit`. See journal/full-size.md before you change it: a lower one flatters every figure.
pub const K: f64 = 0.58;

/// Runs the on-sale on 240 sites on this machine, in dilated time, and checks every answer
#[derive(Parser)]
#[command(name = "scripts/full-size", bin_name = "scripts/full-size")]
pub struct Options {
    /// Fixes the traffic and the faults [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Requests a second, from all sites together [default: 8,333 for each site]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Make all of the nodes' work this many times dearer
    #[arg(long, value_name = "X", default_value_t = 1.0, value_parser = within(0.1..=10.0))]
    pub dearer: f64,
    /// A customer's network and traffic: jitter, loss, plain ids, fresh keys and sales that open
    #[arg(long)]
    pub rough: bool,
    /// In place of the on-sale, every request joins one queue, under a fresh key
    #[arg(long, conflicts_with_all = ["rough", "objects", "lose_site"], help_heading = "The load")]
    pub hot_object: bool,
    /// Load the TypeScript on-sale. The nodes are then built with the sandbox
    #[arg(long, conflicts_with_all = ["commit", "fit"])]
    pub typescript: bool,
    /// End with the report as one line of JSON. The text then goes to standard error
    #[arg(long)]
    pub json: bool,
    /// Run the nodes of this commit. The generator is always the working tree's
    #[arg(long, value_name = "REVISION")]
    pub commit: Option<String>,
    /// How long to measure, in emulated time
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=120))]
    pub seconds: u32,

    /// The sites [default: topologies/world-240.json, or rough-240.json with --rough]
    #[arg(long, value_name = "FILE", help_heading = "The cluster")]
    pub topology: Option<PathBuf>,
    /// How many cores each node has
    #[arg(long, value_name = "N", default_value_t = 8, help_heading = "The cluster")]
    #[arg(value_parser = value_parser!(u32).range(1..=8))]
    pub cores: u32,
    /// How many nodes each site has
    #[arg(long, value_name = "N", default_value_t = 1, help_heading = "The cluster")]
    #[arg(value_parser = value_parser!(u32).range(1..=16))]
    pub nodes_per_site: u32,
    /// Objects at the start [default: a million for 240 sites, and at least 100,000]
    #[arg(long, value_name = "N", help_heading = "The cluster")]
    pub objects: Option<u32>,
    /// Send as this many buyers at each node, who have a connection each
    #[arg(long, value_name = "N", help_heading = "The cluster")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub browsers: Option<u16>,
    /// Hosts withhold a third of each thread's time, and packets, wake-ups and syncs are dearer
    #[arg(long, conflicts_with = "fit", help_heading = "The cluster")]
    pub shared_hosts: bool,

    /// Lose the busiest sale's site and one more machine, half a second into the measured time
    #[arg(long, value_name = "HOW", help_heading = "Faults")]
    pub lose_site: Option<Loss>,
    /// Slow the busiest node's machine, for all of the measured time
    #[arg(long, value_name = "HOW", help_heading = "Faults")]
    pub slow_machine: Option<Ailment>,

    /// Do not wait for the cluster to reach the age at which nodes checkpoint
    #[arg(long, help_heading = "The instrument")]
    pub no_checkpoints: bool,
    /// Keep the report, every thread's load and the nodes' logs in this folder
    #[arg(long, value_name = "FOLDER", help_heading = "The instrument")]
    pub keep: Option<PathBuf>,
    /// Also keep a profile of the measured time there, by `perf record`
    #[arg(long, requires = "keep", help_heading = "The instrument")]
    pub profile: bool,
    /// The emulated time that is charged for each unit of real processor time
    #[arg(long, default_value_t = K, value_parser = within(0.1..=10.0), help_heading = "The instrument")]
    pub k: f64,
    /// Run one metro of the release beside the cluster, to show how dear the machine makes work
    #[arg(long, help_heading = "The instrument")]
    pub canary: bool,
    /// Find the K at which that canary costs what it does undilated, beside a cluster of the release.
    /// That cost is measured first, unless it is given
    #[arg(value_name = "MICROS", value_parser = within(1.0..=1e4))]
    #[arg(long, conflicts_with_all = ["commit", "dearer", "lose_site", "slow_machine"])]
    #[arg(help_heading = "The instrument")]
    pub fit: Option<Option<f64>>,
    /// Never run the clock slower than this, even if a busy machine then spoils the figures
    #[arg(long, value_name = "X", default_value_t = MOST_SLOWDOWN, value_parser = within(1.0..=MOST_SLOWDOWN))]
    #[arg(help_heading = "The instrument")]
    pub most_slowdown: f64,
    /// Build what the run needs, and stop
    #[arg(long, help_heading = "The instrument")]
    pub build_only: bool,
    /// Build nothing, and run this copy of an earlier `target/full-size/tree/release/roost` as the tree's
    #[arg(long, value_name = "FILE", help_heading = "The instrument")]
    pub built: Option<PathBuf>,

    /// Further options of `roost bench`, such as `--protocol websocket`
    #[arg(last = true, value_name = "BENCH OPTIONS")]
    pub bench: Vec<String>,

    /// The repository.
    #[arg(long, hide = true)]
    pub root: PathBuf,
    /// Where builds are kept.
    #[arg(long, hide = true)]
    pub builds: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Loss {
    /// Their connections close at once
    Killed,
    /// They close nothing, as when the power fails
    Silent,
}

#[derive(Clone, Copy, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ailment {
    /// Each thread gets a quarter of a core
    Starved,
    /// It stands still for 50 ms in every 200
    Paused,
}

fn within(
    range: RangeInclusive<f64>,
) -> impl Fn(&str) -> Result<f64, String> + Clone + Send + Sync {
    move |text| match text.parse() {
        Ok(number) if range.contains(&number) => Ok(number),
        _ => Err(format!("expected a number from {} to {}", range.start(), range.end())),
    }
}
