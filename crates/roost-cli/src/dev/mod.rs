//! `roost dev`: a whole cluster on this machine, one process for each node.
//!
//! It restarts nothing, so that whatever is killed stays dead until its `command` is run, and it
//! leaves no process behind.

mod folder;
mod ports;
mod processes;

use std::fs::{self, File};
use std::io::Write;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use roost_client::Target;
use roost_config::{ClusterConfig, files};
use roost_core::cluster::Topology;
use tokio::signal::unix::{Signal, SignalKind, signal};

use self::ports::Ports;
use self::processes::{Ended, Processes};
use crate::remote::{DEFAULT_DIR, Remote};
use crate::signals::StopSignals;
use crate::{accept_time, apps, founding, listing};

#[derive(clap::Args)]
pub struct Args {
    /// The sites and their round trips [default: ten sites around New York and London]
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    /// How many nodes each site has [default: 1]
    #[arg(long, value_name = "N", value_parser = crate::founding::init::nodes_per_site())]
    nodes_per_site: Option<u16>,
    /// How many cores each node starts threads for [default: an equal share of this machine's]
    #[arg(long, value_name = "N", env = "ROOST_CORES_PER_NODE")]
    cores_per_node: Option<NonZero<usize>>,
    /// Where the cluster keeps its data. The same folder resumes
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// The first node's port, or 0 for free ports [default: 7100, or those of the last run]
    #[arg(long, value_name = "FIRST")]
    port: Option<u16>,
    /// The folder of a TypeScript app, to deploy at the start and at each save
    #[arg(long, value_name = "APP")]
    app: Option<PathBuf>,
}

impl Args {
    /// The default cluster, on free ports.
    pub fn scratch(dir: &Path) -> Self {
        Self {
            topology: None,
            nodes_per_site: None,
            cores_per_node: None,
            dir: dir.to_owned(),
            port: Some(0),
            app: None,
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let mut stop = StopSignals::listen()?;
    if let Some(app) = args.app.as_ref().filter(|app| !app.is_dir()) {
        bail!("{} is not a folder; `roost new NAME --typescript` makes an app", app.display());
    }
    let mut cluster = LocalCluster::start(&args)?;
    tokio::select! {
        () = stop.arrive() => Ok(()),
        ended = serve(&mut cluster, args.app.as_deref()) => ended,
    }
}

async fn serve(cluster: &mut LocalCluster, app: Option<&Path>) -> Result<()> {
    cluster.until_serving().await?;
    let dir = cluster.dir.clone();
    let mut saves = app.map(|app| apps::Saves::of(app, &dir, &cluster.config));
    // Whoever waits for `cluster.json` can then call the app.
    if let Some(saves) = &mut saves {
        say(saves.deploy_next().await);
    }
    cluster.publish()?;
    cluster.greet();
    let deploys = async {
        while let Some(saves) = &mut saves {
            say(saves.deploy_next().await);
        }
    };
    let ends = async {
        loop {
            let Ended { log, status } = cluster.next_end().await;
            say(format!("A node has ended ({status}). Its log: {}", log.display()));
        }
    };
    tokio::join!(deploys, ends).1
}

/// Prints a line, if anyone still reads: a closed pipe must not end the cluster.
fn say(line: String) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// Dropping it stops the nodes, and only then lets go of their ports and folder.
pub struct LocalCluster {
    processes: Processes,
    child_ended: Signal,
    ended: Vec<Ended>,
    dir: PathBuf,
    config: ClusterConfig,
    nodes: Vec<roost_client::Node>,
    began: Instant,
    _ports: Ports,
    _lock: File,
}

impl LocalCluster {
    pub fn start(args: &Args) -> Result<Self> {
        let began = Instant::now();
        let topology =
            args.topology.as_ref().map(|path| founding::read_topology(path, Topology::parse));
        let topology = topology.transpose()?;
        let created = fs::create_dir_all(&args.dir).and_then(|()| args.dir.canonicalize());
        let dir = created.with_context(|| format!("cannot create {}", args.dir.display()))?;
        let lock = files::lock_folder(&dir)?;
        let mut ports = Ports::default();
        let config = folder::prepare(&dir, args, topology, &mut ports)?;

        let child_ended = signal(SignalKind::child())?;
        let (mut processes, mut nodes) = (Processes::default(), listing::of(&config));
        let share = (std::thread::available_parallelism()?.get() / nodes.len()).max(1);
        let cores = args.cores_per_node.map_or(share, NonZero::get);
        for node in &mut nodes {
            node.process = Some(processes.start(&dir.join(&node.name), cores)?);
        }
        let ended = Vec::new();
        Ok(Self {
            processes,
            child_ended,
            ended,
            dir,
            config,
            nodes,
            began,
            _ports: ports,
            _lock: lock,
        })
    }

    /// Waits until every shard serves, and writes `cluster.json`.
    pub async fn publish_once_serving(&mut self) -> Result<()> {
        self.until_serving().await?;
        self.publish()
    }

    fn publish(&self) -> Result<()> {
        listing::write(&self.dir, &self.nodes)
    }

    async fn until_serving(&mut self) -> Result<()> {
        let remote = Remote::new(Target::default(), self.config.clone());
        tokio::select! {
            () = until_serving(&remote) => {
                count_the_outage(&remote).await;
                Ok(())
            }
            Ended { log, status } = self.next_end() => {
                let tail = last_lines(&log)?;
                bail!("a node ended as it started ({status}). {}:\n{tail}", log.display())
            }
        }
    }

    pub async fn next_end(&mut self) -> Ended {
        loop {
            if let Some(ended) = self.ended.pop() {
                return ended;
            }
            self.child_ended.recv().await;
            self.ended = self.processes.reap();
        }
    }

    fn greet(&self) {
        const SHOWN: usize = 12;

        let (nodes, seconds) = (self.nodes.len(), self.began.elapsed().as_secs_f64());
        say(format!("{nodes} nodes are serving, after {seconds:.1} s.\n"));
        for node in self.nodes.iter().take(SHOWN) {
            say(format!("  {:<12} {}", node.name, node.url));
        }
        say(format!("\nEvery node is listed in {}.", self.dir.join(listing::FILE).display()));
        say(format!("The console is at {}/console. Ctrl-C stops the cluster.", self.nodes[0].url));
    }
}

fn last_lines(log: &Path) -> Result<String> {
    const SHOWN: usize = 8;
    let text = String::from_utf8_lossy(&fs::read(log)?).into_owned();
    let lines: Vec<_> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(SHOWN)..].join("\n"))
}

/// The machine's clock may have been set while the nodes were down. A real cluster's operator settles that.
async fn count_the_outage(remote: &Remote) {
    match accept_time::accept_any_jump(remote).await {
        Ok(None) => {}
        Ok(Some(seconds)) => {
            say(format!("The cluster's time jumped by {seconds} s, to this machine's."))
        }
        Err(error) => say(format!("The cluster's time may be late: {error:#}")),
    }
}

async fn until_serving(remote: &Remote) {
    const POLL: Duration = Duration::from_millis(100);
    const REMINDER: Duration = Duration::from_secs(15);

    let mut waiting: Vec<_> = remote.config.nodes().collect();
    let mut reminded = Instant::now();
    while !waiting.is_empty() {
        tokio::time::sleep(POLL).await;
        let reports = remote.reports_of(waiting).await;
        if reports.iter().flat_map(|it| &it.1).any(|it| it.clock_dispute_ms.is_some()) {
            count_the_outage(remote).await;
        }
        let unready = reports
            .into_iter()
            .filter(|(_, report)| !report.as_ref().is_ok_and(|it| it.is_ready()));
        waiting = unready.map(|(node, _)| node).collect();
        if reminded.elapsed() > REMINDER
            && let Some(&node) = waiting.first()
        {
            let (count, url) = (waiting.len(), &remote.config.addresses_of(node).url);
            say(format!("Still waiting for {count} nodes. For why: roost status --url {url}"));
            reminded = Instant::now();
        }
    }
}
