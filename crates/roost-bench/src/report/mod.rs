//! The result of a run. Its fields are those of the JSON.

mod figures;
mod line;
mod text;

use roost_check::Micros;
use serde::{Deserialize, Serialize};

pub use self::line::Line;
use crate::analysis::{Figures, Findings, Outcome};
use crate::costs::{SideCpu, Usage};
use crate::language::Language;
use crate::options::Options;
use crate::plan::{PEAK_RATE_PER_NODE, Plan};
use crate::run::{Event, Troubles, Window};
use crate::trace::Traces;
use crate::world::World;

/// What the load phase leaves behind besides its samples.
pub struct Observed {
    pub window: Window,
    pub start_unix: f64,
    pub usage: Option<Usage>,
    pub traces: Traces,
    pub events: Vec<Event>,
}

/// What a generator adds to the report besides its samples.
#[derive(Default, Serialize, Deserialize)]
pub struct Account {
    pub troubles: Troubles,
    pub cpu: SideCpu,
    pub threads: usize,
    /// How far any generator's clock may have been from the leader's.
    pub clock_error: Micros,
}

/// A generator that sends later than this at the 99th percentile adds too much of its own.
const MAX_SEND_DELAY_MS: f64 = 1.0;

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    pub setting: Setting,
    /// Every answer was right, and every acknowledged write was seen to last.
    pub passed: bool,
    /// When measuring began, in seconds since 1970.
    pub start_unix: f64,
    /// Answers a second.
    pub rate: f64,
    #[serde(flatten)]
    pub figures: Figures,
    pub findings: Findings,
    pub costs: Option<Costs>,
    #[serde(flatten)]
    pub traces: Traces,
    pub generator: Generator,
    pub troubles: Troubles,
    pub events: Vec<Event>,
    pub check: roost_check::Report,
}

#[derive(Serialize)]
pub struct Setting {
    workload: &'static str,
    language: Language,
    seed: u64,
    sites: usize,
    nodes: usize,
    protocol: String,
    by_lane: bool,
    /// At each node, with a connection each.
    buyers: Option<u16>,
    measured_seconds: u32,
    asked_rate: f64,
    /// Whether the rate is at least the customer's peak for this many nodes.
    peak: bool,
    rough: bool,
    slow_links_percent: f64,
    /// How many of those are aimed at busy sites, on average.
    slow_links_aimed: f64,
}

#[derive(Serialize)]
pub struct Costs {
    requests_per_core_second: f64,
    /// Counting the kernel's own threads on the generators' machines too.
    requests_per_core_second_with_kernel: f64,
    packets_per_write: f64,
    fsyncs_per_write: f64,
    #[serde(flatten)]
    usage: Usage,
}

#[derive(Serialize)]
pub struct Generator {
    /// If not, the latencies are partly the generator's own.
    kept_up: bool,
    threads: usize,
    cpu_micros_per_request: f64,
    clock_error_ms: f64,
}

impl Setting {
    pub fn new(
        name: &'static str,
        seed: u64,
        world: &World,
        plan: &Plan,
        options: &Options,
    ) -> Self {
        let nodes = world.cluster.nodes.len();
        let asked_rate = plan.streams.iter().map(|stream| stream.rate(0.0)).sum();
        Self {
            workload: name,
            language: world.language,
            seed,
            sites: world.map.sites().len(),
            nodes,
            protocol: format!("{:?}", options.protocol).to_lowercase(),
            by_lane: options.by_lane.is_some(),
            buyers: options.browsers,
            measured_seconds: options.seconds,
            asked_rate,
            peak: asked_rate >= PEAK_RATE_PER_NODE * nodes as f64,
            rough: plan.noise.is_some(),
            slow_links_percent: plan.slow_links.percent(),
            slow_links_aimed: plan.slow_links.aimed(),
        }
    }
}

impl Report {
    pub fn new(setting: Setting, observed: Observed, account: Account, outcome: Outcome) -> Self {
        let (Outcome { figures, findings, check }, troubles) = (outcome, account.troubles);
        let answered = (figures.requests - figures.unanswered - figures.unsent) as f64;
        let writes = figures.acknowledged_writes.max(1) as f64;
        let costs = observed.usage.map(|usage| Costs {
            requests_per_core_second: answered / usage.cpu_seconds,
            requests_per_core_second_with_kernel: answered
                / (usage.cpu_seconds + account.cpu.kernel_seconds),
            packets_per_write: usage.packets / writes,
            fsyncs_per_write: usage.fsyncs / writes,
            usage,
        });
        let generator = Generator {
            kept_up: troubles.unsent == 0 && figures.send_delay.p99_ms <= MAX_SEND_DELAY_MS,
            threads: account.threads,
            cpu_micros_per_request: account.cpu.generator_seconds * 1e6
                / figures.requests.max(1) as f64,
            clock_error_ms: account.clock_error as f64 / 1e3,
        };
        Self {
            setting,
            passed: check.passed()
                && check.unconfirmed_writes == 0
                && troubles.unexpected.is_none(),
            start_unix: observed.start_unix,
            rate: answered / observed.window.seconds(),
            figures,
            findings,
            costs,
            traces: observed.traces,
            generator,
            troubles,
            events: observed.events,
            check,
        }
    }
}
