//! A report, for people.

use std::fmt::{self, Display, Formatter};

use serde_json::Value;

use crate::floor::Floor;
use crate::report::{Canary, Dilated, Report, SharedHosts};
use crate::threads::KindLoad;

const THREADS_SHOWN: usize = 7;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "DILATED {}", self.bench.text)?;
        self.write_counters(f)?;
        self.dilated.write_kinds(f)?;
        self.dilated.write_nodes(f)?;
        self.dilated.write_instrument(f)?;
        self.write_headline(f)
    }
}

impl Report {
    fn figure(&self, pointer: &str) -> f64 {
        self.bench.number(pointer).unwrap_or(f64::NAN)
    }

    fn write_counters(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (rate, seconds) = (self.figure("/rate"), self.figure("/measured_seconds"));
        let per_second = |rise: &Value| rise.as_f64().unwrap_or(0.0) / seconds;
        let costs = &self.bench.json["costs"];
        let busiest = costs["busiest_nodes"].as_array().map_or(&[][..], |it| it);
        write!(f, "\n{:32}{:>11}{:>10}", "counters, a second", "in all", "a request")?;
        busiest.iter().try_for_each(|it| write!(f, "{:>10}", it["node"].as_str().unwrap_or("")))?;
        writeln!(f, "{:>10}", "most")?;
        for (name, rise) in costs["counters"].as_object().into_iter().flatten() {
            let words =
                name.trim_start_matches("roost_").trim_end_matches("_total").replace('_', " ");
            let total = per_second(&rise["total"]);
            write!(f, "{words:32}{total:11.1}{:10.3}", total / rate)?;
            busiest
                .iter()
                .try_for_each(|it| write!(f, "{:10.1}", per_second(&it["counters"][name])))?;
            writeln!(
                f,
                "{:10.1} {}",
                per_second(&rise["most"]),
                rise["node"].as_str().unwrap_or("")
            )?;
        }
        Ok(())
    }

    fn write_headline(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let [p50, p99, beyond_p50, beyond_p99] =
            ["/p50", "/p99", "_beyond_path/p50", "_beyond_path/p99"]
                .map(|it| self.figure(&format!("/latency/near_writes{it}_ms")));
        let Dilated {
            cpu_micros_per_request,
            bytes_between_nodes_per_request,
            packets_per_request,
            ..
        } = self.dilated;
        writeln!(
            f,
            "\nnear writes, dilated: p50 {p50:.1} ms, p99 {p99:.1} ms; beyond their path {beyond_p50:.1} and {beyond_p99:.1}\n\
             a request: {cpu_micros_per_request:.0} µs of CPU, {bytes_between_nodes_per_request:.0} bytes and \
             {packets_per_request:.2} packets between nodes"
        )?;
        if let Some(SharedHosts { withheld_share, starved, floor }) = &self.dilated.shared_hosts {
            let (percent, starved) = (withheld_share * 100.0, starved.join(", "));
            writeln!(f, "shared hosts withheld {percent:.0}%, and over half from: {starved}")?;
            if let Some(Floor { p50_ms, p99_ms }) = floor {
                let times = p99 / p99_ms;
                writeln!(
                    f,
                    "the floor, stalled alike: p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms; \
                     this run's p99 is {times:.2} times that"
                )?;
            }
        }
        if let limped @ [_, ..] = &self.dilated.nodes_that_limped[..] {
            writeln!(f, "judged to limp: {}", limped.join(", "))?;
        }
        self.dilated.doubts.iter().try_for_each(|doubt| writeln!(f, "DOUBTFUL: {doubt}"))?;
        writeln!(f, "{}", if self.passed { "every answer was right" } else { "FAILED" })
    }
}

impl Dilated {
    fn write_kinds(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "\n{:18}{:>18}{:>44}",
            "", "for each request", "% busy: each node's busiest of the kind"
        )?;
        let heads = ["µs", "wakes", "median", "p90", "most", "nodes over 70", "% unpaced"];
        let [micros, wakes, median, p90, most, over, unpaced] = heads;
        writeln!(
            f,
            "{:18}{micros:>9}{wakes:>9}{median:>11}{p90:>9}{most:>9}{over:>15}{unpaced:>12}",
            "threads"
        )?;
        for load @ KindLoad {
            kind, cpu_micros_per_request: micros, wakes_per_request: wakes, ..
        } in &self.thread_kinds
        {
            let [median, p90, most, unpaced] =
                [load.median, load.p90, load.most, load.unpaced].map(|it| it * 100.0);
            let over = load.nodes_over_70_percent;
            writeln!(
                f,
                "{kind:18}{micros:9.1}{wakes:9.2}{median:11.0}{p90:9.0}{most:9.0}{over:15}{unpaced:12.0}"
            )?;
        }
        Ok(())
    }

    fn write_nodes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "\n{:14}{:>6}{:>6}  % busy", "busiest nodes", "cores", "peak")?;
        for node in &self.busiest_nodes {
            let threads = node.threads.iter().take(THREADS_SHOWN);
            let threads =
                Vec::from_iter(threads.map(|it| format!("{} {:.0}", it.name, it.load * 100.0)));
            let note = if node.checkpointed { "; checkpointed" } else { "" };
            writeln!(
                f,
                "{:14}{:6.2}{:6.2}  {}{note}",
                node.node,
                node.cores,
                node.peak_cores,
                threads.join(", ")
            )?;
        }
        let (all, busiest) = (self.checkpoints.nodes, self.checkpoints.among_busiest_tenth);
        writeln!(f, "nodes that checkpointed: {all}, with {busiest} of the busiest tenth")?;
        self.slow_machine.iter().try_for_each(|(node, _)| writeln!(f, "the slow machine: {node}"))
    }

    fn write_instrument(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            sitting,
            k,
            dearer,
            cores_per_node,
            slowdown,
            wakes_late_micros,
            memory_gib,
            ..
        } = self;
        writeln!(
            f,
            "\nnodes of {} with {cores_per_node} cores each; K {k:.3}, and work {dearer} times as dear\n\
             {slowdown:.1} times slower than real time, on {} cores and {memory_gib:.1} GiB; threads woke \
             {wakes_late_micros:.0} µs late; load average {:.1} before the run",
            sitting.commit, sitting.real_cores, sitting.load_average
        )?;
        if let Some(Canary {
            cpu_micros_per_request: micros,
            near_writes_p50_ms: p50,
            near_writes_p99_ms: p99,
            passed,
        }) = self.canary
        {
            let verdict = if passed { "" } else { ". IT FAILED ITS CHECK" };
            writeln!(
                f,
                "canary: {micros:.0} µs a request; near writes p50 {p50:.1} ms, p99 {p99:.1} ms{verdict}"
            )?;
        }
        if let Some(fit) = &self.fit {
            writeln!(
                f,
                "undilated it cost {:.0?} µs, so the fitted K is {k:.3}",
                fit.undilated_micros
            )?;
        }
        Ok(())
    }
}
