//! The options that every workload takes.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use clap::{Args, value_parser};
use roost_client::{Protocol, Target};

/// Makes a server's token for a subject.
pub type MintToken = Box<dyn Fn(&str) -> anyhow::Result<String> + Send + Sync>;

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
    #[arg(long, default_value_t = 3.0, value_parser = within(0.0..=3_600.0))]
    pub warmup: f64,
    /// Fixes the traffic and the faults [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Print the report as one line of JSON
    #[arg(long)]
    pub json: bool,
    /// Also write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    /// Print the main figures in one line, and the whole report only if the run fails
    #[arg(long, conflicts_with = "json")]
    pub line: bool,
    // Off by default, since each message then takes a lock in its node, which was not timed. Turn it
    // on to find where a write waits. See journal/hop-trace.md.
    /// Have the nodes record where writes' time goes, hop by hop, which costs them a little
    #[arg(long)]
    pub trace: bool,
    /// Trace the end of the warm-up instead, so that the figures do not pay for it
    #[arg(long, conflicts_with = "trace")]
    pub trace_warmup: bool,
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
    /// Read that time from standard input, once the objects are set up
    #[arg(long, conflicts_with = "start_at")]
    pub ask_start: bool,
    /// Threads that send requests [default: enough for the rate]
    #[arg(long, value_parser = value_parser!(u16).range(1..=256))]
    pub threads: Option<u16>,
    /// Connections to each node [default: from 1 to 24, by the rate]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    pub connections: Option<u16>,
    // Off by default, so that figures compare with earlier ones. It gains realism, and halves the load
    // for each core. Run it beside the headline. See journal/generator-rounds.md.
    /// Send as this many buyers at each node, who have a connection and a token each
    #[arg(long, value_name = "N", conflicts_with_all = ["connections", "by_lane"])]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub browsers: Option<u16>,
    /// Without it, buyers share the target's token.
    #[arg(skip)]
    pub mint_token: Option<MintToken>,
    /// Deploy the TypeScript on-sale, and load its classes in place of the compiled-in ones
    #[arg(long)]
    pub typescript: bool,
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
