//! The CPU time of one call, at this client and at its gateway, by interface and size. Linux only.
//!
//! ```sh
//! cargo run --release -p roost-client --features clap --example call_cost -- --dir .roost
//! ```
//!
//! Each caller has one call in flight to a register of its own, and checks what it reads.

use std::error::Error;
use std::fs;
use std::time::{Duration, Instant};

use clap::Parser;
use roost_client::{Client, Protocol, Target};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    target: Target,
    /// The gateway's process, unless `--dir` names it
    #[arg(long)]
    pid: Option<u32>,
    #[arg(long, value_delimiter = ',', default_value = "http1,http2,websocket,auto")]
    protocols: Vec<Protocol>,
    #[arg(long, value_delimiter = ',', default_value = "1,64")]
    in_flight: Vec<usize>,
    /// Roughly how long the value is as JSON
    #[arg(long, value_delimiter = ',', default_value = "100,100000")]
    bytes: Vec<usize>,
    #[arg(long, default_value_t = 2000)]
    millis: u64,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Write,
    Read,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Row {
    note: String,
    seat: usize,
}

#[derive(Serialize)]
struct Put<'a> {
    value: &'a [Row],
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let cluster = args.target.discover().await?;
    let listed = cluster.nodes[0].process.as_ref().map(|process| process.pid);
    let pids = [std::process::id(), args.pid.or(listed).ok_or("name the gateway's --pid")?];
    let span = Duration::from_millis(args.millis);
    for &protocol in &args.protocols {
        let client = cluster.client().protocol(protocol).build()?;
        for &callers in &args.in_flight {
            for &bytes in &args.bytes {
                let suffix = client.mint_id().await?;
                for kind in [Kind::Write, Kind::Read] {
                    let run = |span| run(&client, kind, callers, bytes, &suffix, span);
                    run(span / 4).await?;
                    let before = pids.map(cpu_time);
                    let calls = run(span).await?;
                    let [ours, its] = [0, 1].map(|n| (cpu_time(pids[n]) - before[n]) / calls);
                    println!(
                        "{protocol:?} {kind:?} of {bytes} bytes, {callers} in flight: \
                         client {ours:.1?}, gateway {its:.1?}"
                    );
                }
            }
        }
    }
    Ok(())
}

/// Returns how many calls were made.
async fn run(
    client: &Client,
    kind: Kind,
    callers: usize,
    bytes: usize,
    suffix: &str,
    span: Duration,
) -> Result<u32, roost_client::Error> {
    let (end, mut tasks) = (Instant::now() + span, JoinSet::new());
    for caller in 0..callers {
        let (client, id) = (client.clone(), format!("{caller}-{suffix}"));
        let row = |seat| Row { note: format!("{seat:>80}"), seat };
        let value: Vec<_> = (0..bytes.div_ceil(100)).map(row).collect();
        tasks.spawn(async move {
            let (register, mut calls) = (client.object("register", &id), 0);
            while calls == 0 || Instant::now() < end {
                match kind {
                    Kind::Write => register.call("put", &Put { value: &value }).await?.result,
                    Kind::Read => {
                        assert_eq!(register.read::<Vec<Row>>("get", &()).await?.result, value);
                    }
                }
                calls += 1;
            }
            Ok(calls)
        });
    }
    tasks.join_all().await.into_iter().sum()
}

/// Of all the threads that the process has now.
fn cpu_time(pid: u32) -> Duration {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).expect("the process runs here");
    let nanos = threads.filter_map(|thread| {
        let stat = fs::read_to_string(thread.ok()?.path().join("schedstat")).ok()?;
        stat.split(' ').next()?.parse::<u64>().ok()
    });
    Duration::from_nanos(nanos.sum())
}
