//! `roost node`: runs one node until it is told to stop.

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use roost_config::NodeFolder;
use roost_process::log_queue;
use roost_sdk::App;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use tracing_subscriber::filter::LevelFilter;

use crate::node_log;

/// In the environment, so that a dev node's command line is the one that `cluster.json` lists.
pub const PARENT_VARIABLE: &str = "ROOST_PARENT";

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, as `roost init`, `roost join` or `roost dev` wrote it
    #[arg(long)]
    dir: PathBuf,
    /// How many cores to start threads for, on a shared machine [default: all that it may use]
    #[arg(long, value_name = "N")]
    cores: Option<NonZero<usize>>,
    /// The least important lines to log: error, warn, info or debug
    #[arg(long, env = "ROOST_LOG", default_value = "info")]
    log_level: LevelFilter,
    /// How to write the log to standard error
    #[arg(long, env = "ROOST_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// Die with this parent process, however it ends
    #[arg(long, env = PARENT_VARIABLE, hide = true)]
    parent: Option<i32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// A message and key=value fields on each line
    Text,
    /// One JSON object on each line
    Json,
}

pub fn run(args: Args, app: App) -> Result<()> {
    if let Some(parent) = args.parent {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(getppid() == Pid::from_raw(parent), "the parent process has already ended");
    }
    let log = tracing_subscriber::fmt().with_writer(node_log::writer).log_internal_errors(false);
    let log = log.with_max_level(args.log_level);
    match args.log_format {
        LogFormat::Text => log.init(),
        LogFormat::Json => log.json().flatten_event(true).init(),
    }
    let ran = NodeFolder::open(&args.dir).and_then(|mut folder| {
        let threads = &mut folder.settings.threads;
        threads.cores = threads.cores.or(args.cores);
        roost_node::run(folder, app)
    });
    log_queue::flush();
    ran
}
