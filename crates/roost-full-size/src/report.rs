//! The generator's report, with what only the instrument saw added under `dilated`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use roost_dilation::{Host, SECOND};
use serde::Serialize;
use serde_json::Value;

use crate::cluster::Node;
use crate::doubts::{self, Evidence};
use crate::fit::Fit;
use crate::floor::Floor;
use crate::generator::BenchReport;
use crate::load::Load;
use crate::machine::GIB;
use crate::meter::Work;
use crate::options::{Ailment, Options};
use crate::threads::{self, KindLoad, NodeLoad};

const NODES_SHOWN: usize = 8;

/// What the run saw in the measured time. Processes go by their ids.
pub struct Measured {
    pub work: Work,
    pub peaks: BTreeMap<u32, f64>,
    pub nodes: Vec<Node>,
    /// One for each node, if hosts are shared.
    pub hosts: Vec<Host>,
    pub limped: Vec<String>,
    pub generator: u32,
    pub canary: Option<Vec<u32>>,
    pub checkpointed: BTreeSet<u32>,
    pub slowed: Option<String>,
    pub lost_nodes: usize,
    pub memory_bytes: u64,
}

#[derive(Serialize)]
pub struct Sitting {
    /// That of the nodes.
    pub commit: String,
    pub real_cores: usize,
    /// Of the whole machine, just before the run.
    pub load_average: f32,
}

pub struct Report {
    /// Every answer was right, the canary's too.
    pub passed: bool,
    pub bench: BenchReport,
    pub dilated: Dilated,
    /// Busiest first.
    nodes: Vec<NodeLoad>,
}

#[derive(Serialize)]
pub struct Dilated {
    /// Reasons not to quote the figures. It is empty in a sound run.
    pub doubts: Vec<String>,
    #[serde(flatten)]
    pub sitting: Sitting,
    pub k: f64,
    pub dearer: f64,
    pub cores_per_node: u32,
    pub slowdown: f64,
    pub wakes_late_micros: f64,
    /// Of the nodes' working time, by waiting for a real core.
    pub lost_share: f64,
    pub memory_gib: f64,
    pub slow_machine: Option<(String, Ailment)>,
    pub shared_hosts: Option<SharedHosts>,
    /// At any time up to the last answer.
    pub nodes_that_limped: Vec<String>,
    pub cpu_micros_per_request: f64,
    pub bytes_between_nodes_per_request: f64,
    pub packets_per_request: f64,
    pub checkpoints: Checkpoints,
    pub thread_kinds: Vec<KindLoad>,
    pub busiest_nodes: Vec<NodeLoad>,
    pub canary: Option<Canary>,
    pub fit: Option<Fit>,
}

#[derive(Serialize)]
pub struct SharedHosts {
    /// Of the time for which the nodes' threads wanted to run.
    pub withheld_share: f64,
    /// The nodes that lost most of it.
    pub starved: Vec<String>,
    pub floor: Option<Floor>,
}

/// How many nodes ended one in the measured time.
#[derive(Serialize)]
pub struct Checkpoints {
    pub nodes: usize,
    pub among_busiest_tenth: usize,
}

#[derive(Serialize)]
pub struct Canary {
    pub passed: bool,
    pub cpu_micros_per_request: f64,
    pub near_writes_p50_ms: f64,
    pub near_writes_p99_ms: f64,
}

impl Report {
    /// Takes the main cluster's report, and then the canary's if there is one.
    pub fn new(
        options: &Options,
        load: &Load,
        sitting: Sitting,
        measured: Measured,
        reports: Vec<BenchReport>,
        fit: Option<Fit>,
    ) -> Result<Self> {
        let mut reports = reports.into_iter();
        let (bench, work) = (reports.next().context("there is no report")?, &measured.work);
        let canary = reports.next().zip(measured.canary.as_ref());
        let canary = canary.map(|(report, pids)| Canary::new(&report, work, pids)).transpose()?;
        let (pids, nodes) =
            (Vec::from_iter(measured.nodes.iter().map(|it| it.pid)), measured.node_loads());
        let (totals, requests) = (work.of(pids.iter().copied()), answers_during(work, &bench)?);
        let bytes_to_clients = work.of([measured.generator]).bytes_received;
        let checkpointed = |nodes: &[NodeLoad]| nodes.iter().filter(|it| it.checkpointed).count();
        let packets = bench.json["costs"]["packets"].as_f64().unwrap_or(f64::NAN);
        let evidence = Evidence {
            k: options.k,
            cores_per_node: options.cores,
            totals,
            nodes: &nodes,
            generator_kept_up: bench.json["generator"]["kept_up"] == true,
            nodes_that_lasted: bench.json["costs"]["nodes"].as_u64().unwrap_or(0) as usize
                + measured.lost_nodes,
        };
        let dilated = Dilated {
            doubts: doubts::about(&evidence),
            sitting,
            k: fit.as_ref().map_or(options.k, Fit::k),
            dearer: options.dearer,
            cores_per_node: options.cores,
            slowdown: work.real_span as f64 / work.span as f64,
            wakes_late_micros: totals.lateness() as f64 / 1e3,
            lost_share: totals.lost_share(),
            memory_gib: measured.memory_bytes as f64 / GIB,
            slow_machine: measured.slowed.clone().zip(options.slow_machine),
            shared_hosts: options.shared_hosts.then(|| measured.shared_hosts(load)),
            nodes_that_limped: measured.limped.clone(),
            cpu_micros_per_request: totals.charged as f64 / 1e3 / requests,
            bytes_between_nodes_per_request: (totals.bytes_sent - bytes_to_clients) as f64
                / requests,
            packets_per_request: packets / bench.number("/rate")? / f64::from(options.seconds),
            checkpoints: Checkpoints {
                nodes: checkpointed(&nodes),
                among_busiest_tenth: checkpointed(&nodes[..nodes.len().div_ceil(10)]),
            },
            thread_kinds: threads::by_kind(work, &pids, requests),
            busiest_nodes: nodes.iter().take(NODES_SHOWN).cloned().collect(),
            canary,
            fit,
        };
        let passed = bench.passed() && dilated.canary.as_ref().is_none_or(|it| it.passed);
        Ok(Self { passed, bench, dilated, nodes })
    }

    pub fn to_json(&self) -> Value {
        let mut json = self.bench.json.clone();
        json["dilated"] = serde_json::json!(self.dilated);
        // The generator takes these from the kernel, which counts real time.
        if let Some(costs) = json["costs"].as_object_mut() {
            costs.remove("thread_kinds");
            costs.remove("requests_per_core_second_with_kernel");
        }
        json
    }

    pub fn keep(&self, folder: &Path) -> Result<()> {
        fs::write(folder.join("report.json"), format!("{:#}\n", self.to_json()))?;
        fs::write(folder.join("report.txt"), self.to_string())?;
        Ok(fs::write(folder.join("threads.json"), serde_json::to_string_pretty(&self.nodes)?)?)
    }
}

impl Measured {
    fn shared_hosts(&self, load: &Load) -> SharedHosts {
        let starved = self.nodes.iter().filter(|it| self.work.of([it.pid]).withheld_share() > 0.5);
        // Nodes are listed site by site, and the floor has one in each.
        let hosts =
            Vec::from_iter(self.hosts.iter().copied().step_by(load.nodes_per_site as usize));
        SharedHosts {
            withheld_share: self.work.of(self.nodes.iter().map(|it| it.pid)).withheld_share(),
            starved: starved.map(|node| node.name.clone()).collect(),
            floor: Floor::compute(load, &hosts),
        }
    }

    /// Busiest first.
    fn node_loads(&self) -> Vec<NodeLoad> {
        let load = |Node { name, pid, .. }: &Node| {
            let cores = self.work.load(self.work.of([*pid]));
            NodeLoad {
                node: name.clone(),
                cores,
                peak_cores: self.peaks.get(pid).map_or(cores, |peak| peak.max(cores)),
                checkpointed: self.checkpointed.contains(pid),
                threads: threads::of_node(&self.work, *pid),
            }
        };
        let mut nodes = Vec::from_iter(self.nodes.iter().map(load));
        nodes.sort_by(|a, b| b.cores.total_cmp(&a.cores));
        nodes
    }
}

impl Canary {
    fn new(report: &BenchReport, work: &Work, pids: &[u32]) -> Result<Self> {
        let charged = work.of(pids.iter().copied()).charged;
        Ok(Self {
            passed: report.passed(),
            cpu_micros_per_request: charged as f64 / 1e3 / answers_during(work, report)?,
            near_writes_p50_ms: report.number("/latency/near_writes/p50_ms")?,
            near_writes_p99_ms: report.number("/latency/near_writes/p99_ms")?,
        })
    }
}

fn answers_during(work: &Work, report: &BenchReport) -> Result<f64> {
    Ok(report.number("/rate")? * work.span as f64 / SECOND as f64)
}
