//! The command line of `roost bench`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use clap::{Args, Subcommand, value_parser};
use roost_client::{Protocol, Target};

use crate::plan::Workload;
use crate::workloads::{
    Aimed, Chaos, Demand, Drift, FarReads, HotObject, Idle, KeyExpiry, LargeObject, Limp,
    MassDelete, MassLapse, OnSale, Register, SiteLoss, Surge, Watchers,
};

/// Load a cluster, check every answer and report the figures
#[derive(Args)]
#[command(subcommand_value_name = "WORKLOAD", subcommand_help_heading = "Workloads")]
pub struct BenchArgs {
    #[command(subcommand)]
    workload: Choice,
}

#[derive(Subcommand)]
enum Choice {
    /// The main job: buyers queue, watch seat maps, hold and buy seats, keep carts and chat
    OnSale(With<OnSale>),
    /// Puts and linearizable gets of registers, by a Zipf law
    Register(With<Register>),
    /// Joins of one queue from many sites, 100,000 a second by default, beside other objects
    HotObject(With<HotObject>),
    /// The on-sale under kills, pauses, partitions, bad disks and moves
    Chaos(With<Chaos>),
    /// The on-sale while a site and one more machine are destroyed
    SiteLoss(With<SiteLoss>),
    /// The on-sale while a site keeps pausing, restarting or losing its links
    Limp(With<Limp>),
    /// Registers whose users shift, swing or spread, each at 100 requests/s by default
    Demand(With<Demand>),
    /// Many lukewarm registers whose users drift round the world
    Drift(With<Drift>),
    /// One object that moves while it takes, by default, 2,000 requests/s
    LargeObject(With<LargeObject>),
    /// The on-sale with slow links aimed at an object's neighbours, and at another's client
    Aimed(With<Aimed>),
    /// Snapshot reads of one register from far away, by default 200 a second from each site
    FarReads(With<FarReads>),
    /// The on-sale with a surge of overload
    Surge(With<Surge>),
    /// Watchers of one seat map, which by default changes twice a second
    Watchers(With<Watchers>),
    /// A million holds that lapse together, on one hall or on many, beside other objects
    MassLapse(With<MassLapse>),
    /// A long log that is deleted while it takes, by default, 20,000 appends a second
    MassDelete(With<MassDelete>),
    /// Appends with fresh keys, 90,000 a second by default, and then the wait until those expire
    KeyExpiry(With<KeyExpiry>),
    /// No load: what a node costs at rest
    Idle(With<Idle>),
}

impl BenchArgs {
    /// The cluster to load, for a caller that knows more of it than the command line said.
    pub fn target_mut(&mut self) -> &mut Target {
        &mut self.parts().2.target
    }

    pub(crate) fn parts(&mut self) -> (&'static str, &dyn Workload, &mut Options) {
        match &mut self.workload {
            Choice::OnSale(it) => it.named("on-sale"),
            Choice::Register(it) => it.named("register"),
            Choice::HotObject(it) => it.named("hot-object"),
            Choice::Chaos(it) => it.named("chaos"),
            Choice::SiteLoss(it) => it.named("site-loss"),
            Choice::Limp(it) => it.named("limp"),
            Choice::Demand(it) => it.named("demand"),
            Choice::Drift(it) => it.named("drift"),
            Choice::LargeObject(it) => it.named("large-object"),
            Choice::Aimed(it) => it.named("aimed"),
            Choice::FarReads(it) => it.named("far-reads"),
            Choice::Surge(it) => it.named("surge"),
            Choice::Watchers(it) => it.named("watchers"),
            Choice::MassLapse(it) => it.named("mass-lapse"),
            Choice::MassDelete(it) => it.named("mass-delete"),
            Choice::KeyExpiry(it) => it.named("key-expiry"),
            Choice::Idle(it) => it.named("idle"),
        }
    }
}

#[derive(Args)]
struct With<W: Args> {
    #[command(flatten)]
    workload: W,
    #[command(flatten)]
    options: Options,
}

impl<W: Args + Workload> With<W> {
    fn named(&mut self, name: &'static str) -> (&'static str, &dyn Workload, &mut Options) {
        (name, &self.workload, &mut self.options)
    }
}

/// What every workload takes.
#[derive(Args)]
pub(crate) struct Options {
    #[command(flatten)]
    pub target: Target,
    /// Requests a second, from all sites together [default: 2,000 for each node]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// How long to measure. With `--rough` the default is 60
    #[arg(long, default_value_t = 30, default_value_if("rough", "true", "60"))]
    #[arg( value_parser = value_parser!(u32).range(1..=86_400))]
    pub seconds: u32,
    /// Seconds of load before measuring
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(0..=3_600))]
    pub warmup: u32,
    /// Fixes the traffic and the faults [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Print the report as one line of JSON
    #[arg(long)]
    pub json: bool,
    /// Also write every request and its answer to this file, as lines of JSON
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
    /// How requests reach the gateways
    #[arg(long, value_enum, default_value_t = Protocol::Http2)]
    pub protocol: Protocol,
    /// Send each request to its object's node in the site, as a tenant's server can, not to any
    #[arg(long, value_name = "TENANT", num_args = 0..=1, default_missing_value = "default")]
    pub by_lane: Option<String>,
    /// Start measuring no sooner than this, so that faults from outside can be timed
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = within(0.0..=1e10))]
    pub start_at: Option<f64>,
    /// Threads that send requests [default: enough for the rate]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// Print no progress
    #[arg(long)]
    pub quiet: bool,
    #[command(flatten)]
    pub fleet: FleetOptions,
}

#[derive(Args, Default)]
#[command(next_help_heading = "Several generators")]
pub(crate) struct FleetOptions {
    /// Lead a run: wait here for the other generators, then check and report for all
    #[arg(long, value_name = "HOST:PORT", requires = "followers")]
    pub lead: Option<String>,
    /// How many other generators to wait for
    #[arg(long, value_name = "N", requires = "lead")]
    pub followers: Option<u16>,
    /// Follow the generator at this address, given the same workload and options
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "lead", requires = "sites")]
    pub follow: Option<String>,
    /// The sites whose requests this follower sends. The leader sends the rest
    #[arg(long, value_delimiter = ',', requires = "follow")]
    pub sites: Vec<String>,
}

/// Parses a number that must lie in `range`.
pub(crate) fn within(
    range: RangeInclusive<f64>,
) -> impl Fn(&str) -> Result<f64, String> + Clone + Send + Sync {
    move |text| match text.parse() {
        Ok(number) if range.contains(&number) => Ok(number),
        _ => Err(format!("expected a number from {} to {}", range.start(), range.end())),
    }
}
