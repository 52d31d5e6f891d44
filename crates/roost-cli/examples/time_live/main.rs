//! Times calls that a callback answers, and crowds that follow a list, listen or attend. Linux only.
//!
//! It is the `roost` command with one more class, and with a `bench` of its own:
//!
//! ```sh
//! cargo build --release -p roost-cli --example time_live
//! export ROOST=target/release/examples/time_live TOPOLOGY=topologies/one-metro.json
//! CORES_PER_NODE=8,2 scripts/bench transfers
//! CORES_PER_NODE=8,2 scripts/bench follow,listen,attend --crowds 10,1000,15000
//! ```

mod crowds;
mod transfers;

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{Parser, ValueEnum};
use roost_client::{Protocol, Target};

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    target: Target,
    #[arg(value_delimiter = ',', required = true)]
    jobs: Vec<Job>,
    #[arg(long, value_delimiter = ',', default_value = "http1,http2,websocket")]
    protocols: Vec<Protocol>,
    /// Each member has a connection of its own to the first node
    #[arg(long, value_delimiter = ',', default_value = "10,1000")]
    crowds: Vec<usize>,
    /// Posts or events each second
    #[arg(long, default_value_t = 20)]
    rate: u32,
    /// Of each
    #[arg(long, default_value_t = 80)]
    bytes: usize,
    #[arg(long, default_value_t = 4)]
    seconds: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Job {
    Transfers,
    Follow,
    Listen,
    Attend,
}

fn main() -> ExitCode {
    if std::env::args().nth(1).is_none_or(|command| command != "bench") {
        return roost_cli::main(larkspur::app().with_class::<transfers::Account>());
    }
    bench(&Args::parse_from(std::env::args().skip(1))).expect("the run failed");
    ExitCode::SUCCESS
}

#[tokio::main]
async fn bench(args: &Args) -> Result<()> {
    for &job in &args.jobs {
        for &protocol in &args.protocols {
            if job == Job::Transfers {
                let client = args.target.discover().await?.client().protocol(protocol).build()?;
                println!("{protocol:?}: {}", transfers::time(&client).await?);
                continue;
            }
            for &size in &args.crowds {
                let figures = crowds::time(args, job, protocol, size).await?;
                println!("{job:?} {protocol:?} {size}: {figures}");
            }
        }
    }
    Ok(())
}

/// The median and the 99th percentile.
fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let [p50, p99] = [50, 99].map(|it| times[times.len() * it / 100].as_secs_f64() * 1e3);
    format!("{p50:.1}/{p99:.1} ms")
}
