//! `/metrics`, as Prometheus text. No label names an object, a caller or a peer, so the number of
//! series does not grow with the data, the traffic or the cluster.

use std::fmt::{Display, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::Handle;

const LATENCY_BUCKETS_MICROS: [u64; 13] = [
    250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    5_000_000,
];
const STATUSES: [u16; 11] = [200, 400, 401, 403, 404, 409, 413, 422, 429, 500, 503];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Write,
    Read,
    SnapshotRead,
}

const KINDS: [&str; 3] = ["write", "read", "snapshot_read"];

#[derive(Default)]
pub struct Counter(AtomicU64);

impl Counter {
    /// Returns the new total.
    pub fn add(&self, amount: u64) -> u64 {
        self.0.fetch_add(amount, Relaxed) + amount
    }

    pub fn set(&self, total: u64) {
        self.0.store(total, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub struct Metrics {
    pub batches: Counter,
    pub packets_sent: Counter,
    pub messages_dropped: Counter,
    pub peers_refused: Counter,
    pub calls_refused: Counter,
    pub fsyncs: Counter,
    /// The last is any other status.
    responses: [Counter; STATUSES.len() + 1],
    latencies: [Histogram; KINDS.len()],
}

#[derive(Default)]
struct Histogram {
    buckets: [Counter; LATENCY_BUCKETS_MICROS.len() + 1],
    sum_micros: Counter,
}

impl Metrics {
    pub fn count_response(&self, status: u16) {
        let position = STATUSES.iter().position(|&known| known == status);
        self.responses[position.unwrap_or(STATUSES.len())].add(1);
    }

    pub fn count_call(&self, kind: Kind, took: Duration) {
        let (histogram, micros) = (&self.latencies[kind as usize], took.as_micros() as u64);
        histogram.buckets[LATENCY_BUCKETS_MICROS.partition_point(|&bound| bound < micros)].add(1);
        histogram.sum_micros.add(micros);
    }
}

pub async fn render(node: &Handle) -> String {
    let mut page = Page::default();
    page.process(node);
    page.core(node);
    page.links(node, node.open_links().await);
    page.clients(node);
    page.handlers(node);
    page.0
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn process(&mut self, node: &Handle) {
        self.one("process_start_time_seconds", node.shared().started.0 as f64 / 1e3);
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        self.one("process_cpu_seconds_total", cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9);
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let field = |name: &str| -> Option<u64> {
            let line = status.lines().find_map(|line| line.strip_prefix(name))?;
            line.split_whitespace().next()?.parse().ok()
        };
        if let (Some(resident_kib), Some(threads)) = (field("VmRSS:"), field("Threads:")) {
            self.one("process_resident_memory_bytes", resident_kib * 1024);
            self.one("process_threads", threads);
        }
    }

    fn core(&mut self, node: &Handle) {
        let (counters, copies) =
            node.with_node(|core| (core.context().counters.clone(), core.snapshots().census()));
        let counters = serde_json::to_value(counters).expect("counters are numbers");
        for (name, total) in counters.as_object().into_iter().flatten() {
            self.one(&format!("roost_{name}_total"), total);
        }
        self.one("roost_snapshot_copies", copies.whole_copies);
        self.one("roost_snapshot_bytes", copies.bytes);
        self.one("roost_snapshot_subscribers", copies.subscribers);
        self.one("roost_healthy", u8::from(crate::http::is_healthy(node)));
        self.one("roost_batches_total", node.shared().metrics.batches.get());
        self.one("roost_fsyncs_total", node.shared().metrics.fsyncs.get());
        if let Ok(expiry) = crate::config::expiry_of(&node.folder().certificate()) {
            self.one("roost_certificate_expiry_timestamp_seconds", expiry);
        }
    }

    fn links(&mut self, node: &Handle, open: usize) {
        let metrics = &node.shared().metrics;
        self.one("roost_links", open);
        self.one("roost_packets_sent_total", metrics.packets_sent.get());
        self.one("roost_messages_dropped_total", metrics.messages_dropped.get());
        self.one("roost_peers_refused_total", metrics.peers_refused.get());
    }

    fn clients(&mut self, node: &Handle) {
        let shared = node.shared();
        let (watches, watchers) = shared.watches.count();
        self.one("roost_connections", shared.clients.connections.count());
        self.one("roost_watches", watches);
        self.one("roost_watchers", watchers);
        self.one("roost_calls_refused_total", shared.metrics.calls_refused.get());
        self.family("roost_responses_total");
        let statuses = STATUSES.iter().map(u16::to_string).chain(["other".into()]);
        for (status, total) in statuses.zip(&shared.metrics.responses) {
            self.line(format_args!("roost_responses_total{{status=\"{status}\"}}"), total.get());
        }
        self.0.push_str("# TYPE roost_call_seconds histogram\n");
        for (kind, histogram) in KINDS.iter().zip(&shared.metrics.latencies) {
            self.histogram(kind, histogram);
        }
    }

    fn histogram(&mut self, kind: &str, histogram: &Histogram) {
        let seconds = LATENCY_BUCKETS_MICROS.iter().map(|&bound| (bound as f64 / 1e6).to_string());
        let mut count = 0;
        for (bound, bucket) in seconds.chain(["+Inf".into()]).zip(&histogram.buckets) {
            count += bucket.get();
            self.line(
                format_args!("roost_call_seconds_bucket{{kind=\"{kind}\",le=\"{bound}\"}}"),
                count,
            );
        }
        let sum = histogram.sum_micros.get() as f64 / 1e6;
        self.line(format_args!("roost_call_seconds_sum{{kind=\"{kind}\"}}"), sum);
        self.line(format_args!("roost_call_seconds_count{{kind=\"{kind}\"}}"), count);
    }

    /// Classes and methods are identifiers in the tenant's code, so they need no escaping.
    fn handlers(&mut self, node: &Handle) {
        let slow = node.shared().turns.slow_methods();
        let labels = |(class, method)| format!("{{class=\"{class}\",method=\"{method}\"}}");
        self.family("roost_slow_turns_total");
        for &(method, turns, _) in &slow {
            self.line(format_args!("roost_slow_turns_total{}", labels(method)), turns);
        }
        self.family("roost_slow_threads");
        for &(method, _, threads) in &slow {
            self.line(format_args!("roost_slow_threads{}", labels(method)), threads);
        }
    }

    fn one(&mut self, name: &str, value: impl Display) {
        self.family(name);
        self.line(name, value);
    }

    fn family(&mut self, name: &str) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        self.line(format_args!("# TYPE {name}"), kind);
    }

    fn line(&mut self, name: impl Display, value: impl Display) {
        writeln!(self.0, "{name} {value}").expect("a string takes any text");
    }
}
