//! What a run cost the cluster, from each node's `/metrics` as measuring starts and ends.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use procfs::process::StatFlags;
use roost_client::{Client, Method};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::run::Stage;
use crate::threads::{ThreadKind, ThreadTimes};

const BUSIEST_NODES: usize = 4;
const SCRAPES_AT_ONCE: usize = 64;
const SCRAPE_PATIENCE: Duration = Duration::from_secs(2);
/// The longest gap between two readings of a node's memory.
const MEMORY_PERIOD_SECONDS: f64 = 10.0;

/// Sums over the nodes that ran from start to end, replicas included.
#[derive(Debug, Default, Serialize)]
pub struct Usage {
    pub nodes: usize,
    pub cpu_seconds: f64,
    pub busiest_node_cpu_seconds: f64,
    pub packets: f64,
    pub fsyncs: f64,
    pub elections: f64,
    pub moves: f64,
    pub links: f64,
    pub threads: f64,
    /// One reading at the start, every ten seconds, and at the end.
    pub resident_mib: Vec<f64>,
    pub cpu_seconds_by_node: BTreeMap<String, f64>,
    pub thread_kinds: BTreeMap<String, ThreadKind>,
    /// Every counter that rose, by its name in `/metrics`.
    pub counters: BTreeMap<String, Rise>,
    /// The same for each of the nodes that used the most CPU, busiest first.
    pub busiest_nodes: Vec<NodeCounters>,
}

#[derive(Debug, Serialize)]
pub struct NodeCounters {
    pub node: String,
    pub counters: BTreeMap<String, f64>,
}

#[derive(Debug, Default, Serialize)]
pub struct Rise {
    pub total: f64,
    pub most: f64,
    /// The node on which it rose most.
    pub node: String,
}

/// Each metric, summed over its labels.
struct Metrics(BTreeMap<String, f64>);

impl Metrics {
    fn parse(text: &str) -> Self {
        let mut sums = BTreeMap::new();
        for line in text.lines().filter(|line| !line.starts_with('#')) {
            let name = line.split(['{', ' ']).next().unwrap_or_default();
            if let Some(Ok(value)) = line.rsplit(' ').next().map(str::parse::<f64>) {
                *sums.entry(name.to_owned()).or_default() += value;
            }
        }
        Self(sums)
    }

    fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or_default()
    }
}

/// `None` if no node could be measured.
pub async fn of_cluster(stage: &Stage<'_>) -> Option<Usage> {
    let cluster = &stage.world().cluster;
    let clients = stage.world().client_of_each_node(SCRAPE_PATIENCE).ok()?;
    // This opens the connections, so that doing so is not measured.
    scrape(&clients).await;
    stage.reach(0.0).await;
    let (threads_before, began) = (ThreadTimes::of(&cluster.nodes), stage.second());
    let first = scrape(&clients).await;
    let mut usage = Usage { resident_mib: vec![resident_mib(&first)], ..Usage::default() };
    let mut second = 0.0;
    let last = loop {
        second = stage.window.seconds().min(second + MEMORY_PERIOD_SECONDS);
        stage.reach(second).await.then_some(())?;
        let (threads, seconds) = (ThreadTimes::of(&cluster.nodes), stage.second() - began);
        usage.thread_kinds = threads.since(&threads_before, seconds);
        let latest = scrape(&clients).await;
        usage.resident_mib.push(resident_mib(&latest));
        if second >= stage.window.seconds() {
            break latest;
        }
    };
    for (node, readings) in cluster.nodes.iter().zip(first.iter().zip(&last)) {
        if let (Some(first), Some(last)) = readings {
            usage.add(&node.name, first, last);
        }
    }
    let cpu_seconds = |it: &NodeCounters| usage.cpu_seconds_by_node[&it.node];
    usage.busiest_nodes.sort_by(|a, b| cpu_seconds(b).total_cmp(&cpu_seconds(a)));
    usage.busiest_nodes.truncate(BUSIEST_NODES);
    (usage.nodes > 0).then_some(usage)
}

impl Usage {
    fn add(&mut self, node: &str, first: &Metrics, last: &Metrics) {
        let rise = |name: &str| last.get(name) - first.get(name);
        let cpu_seconds = rise("process_cpu_seconds_total");
        let restarted = cpu_seconds < 0.0 || rise("process_start_time_seconds") > 0.0;
        if restarted {
            return;
        }
        self.nodes += 1;
        self.cpu_seconds += cpu_seconds;
        self.busiest_node_cpu_seconds = self.busiest_node_cpu_seconds.max(cpu_seconds);
        self.cpu_seconds_by_node.insert(node.to_owned(), cpu_seconds);
        self.packets += rise("roost_packets_sent_total");
        self.fsyncs += rise("roost_fsyncs_total");
        self.elections += rise("roost_elections_total");
        self.moves += rise("roost_moves_total");
        self.links += last.get("roost_links");
        self.threads += last.get("process_threads");
        let names = last.0.keys().filter(|name| name.ends_with("_total") && rise(name) > 0.0);
        let counters = BTreeMap::from_iter(names.map(|name| (name.clone(), rise(name))));
        for (name, &rise) in &counters {
            let counter = self.counters.entry(name.clone()).or_default();
            counter.total += rise;
            if rise > counter.most {
                (counter.most, counter.node) = (rise, node.to_owned());
            }
        }
        self.busiest_nodes.push(NodeCounters { node: node.to_owned(), counters });
    }
}

fn resident_mib(readings: &[Option<Metrics>]) -> f64 {
    let bytes = readings.iter().flatten().map(|it| it.get("process_resident_memory_bytes"));
    (bytes.sum::<f64>() / f64::from(1 << 20)).round()
}

async fn scrape(clients: &[Client]) -> Vec<Option<Metrics>> {
    let read = async |client: &Client| {
        let text = client.request_bytes(Method::GET, "/metrics", &()).await.ok()?;
        Some(Metrics::parse(&String::from_utf8_lossy(&text)))
    };
    stream::iter(clients).map(read).buffered(SCRAPES_AT_ONCE).collect().await
}

/// CPU time on a generator's machine that no node's process is charged with.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct SideCpu {
    pub generator_seconds: f64,
    /// The kernel's own threads, which finish the nodes' syncs and pass on some of their packets.
    pub kernel_seconds: f64,
}

/// What is spent while the run is measured.
pub async fn of_generator(stage: &Stage<'_>) -> SideCpu {
    let own = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    stage.reach(0.0).await;
    let (own_before, kernel_before) = (own(), kernel_threads());
    stage.reach(stage.window.seconds()).await;
    let rise =
        |(pid, ticks): (_, u64)| ticks.saturating_sub(*kernel_before.get(&pid).unwrap_or(&0));
    let ticks: u64 = kernel_threads().into_iter().map(rise).sum();
    SideCpu {
        generator_seconds: (own() - own_before).as_secs_f64(),
        kernel_seconds: ticks as f64 / procfs::ticks_per_second() as f64,
    }
}

/// The clock ticks that each has run for, by its id. A container shows none.
fn kernel_threads() -> BTreeMap<i32, u64> {
    let processes = procfs::process::all_processes().into_iter().flatten().flatten();
    let stats = processes.filter_map(|process| process.stat().ok());
    let threads = stats.filter(|stat| stat.flags & StatFlags::PF_KTHREAD.bits() != 0);
    threads.map(|stat| (stat.pid, stat.stime)).collect()
}
