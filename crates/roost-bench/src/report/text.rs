//! A report, for people.

use std::fmt::{self, Display, Formatter};

use super::figures::{row, words};
use super::{Costs, Report, Setting};
use crate::language::Language;
use crate::trace::Traces;

const VIOLATIONS_SHOWN: usize = 10;

impl Report {
    fn write_setting(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Setting { workload, seed, sites, nodes, protocol, measured_seconds, .. } =
            &self.setting;
        let lanes = if self.setting.by_lane { ", by lane" } else { "" };
        let buyers = self.setting.buyers.map(|it| format!(", {it} buyers at each node"));
        let buyers = buyers.unwrap_or_default();
        let load = if self.setting.peak { "peak" } else { "below peak" };
        let rough = if self.setting.rough { "rough " } else { "" };
        let language = match self.setting.language {
            Language::Rust => "",
            Language::TypeScript => " in TypeScript",
        };
        writeln!(
            f,
            "{rough}{workload}{language}, seed {seed}: {nodes} nodes in {sites} sites, \
             {protocol}{lanes}{buyers}"
        )?;
        writeln!(
            f,
            "{:.0} answers/s for {measured_seconds} s ({load}), {} unanswered, {} unsent, \
             {:.1}% of links slow ({:.1} aimed)",
            self.rate,
            self.figures.unanswered,
            self.figures.unsent,
            self.setting.slow_links_percent,
            self.setting.slow_links_aimed
        )?;
        self.events.iter().try_for_each(|it| writeln!(f, "{:8.2} s  {}", it.second, it.what))
    }

    fn write_trace(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Traces { trace, busiest_owners, .. } = &self.traces;
        if trace.is_empty() {
            return Ok(());
        }
        writeln!(f, "\ninside the nodes, in the columns of the first table")?;
        trace.iter().try_for_each(|(step, times)| row(f, &words(step)?, times))?;
        write!(f, "\n{:26}", "busiest owners, p50 / p99")?;
        busiest_owners.iter().try_for_each(|it| write!(f, "{:>17}", it.node))?;
        for step in trace.keys() {
            write!(f, "\n{:26}", words(step)?)?;
            for times in busiest_owners.iter().map(|it| it.trace.get(step)) {
                let times = times.map(|it| format!("{:.2} / {:.2}", it.p50_ms, it.p99_ms));
                write!(f, "{:>17}", times.unwrap_or_default())?;
            }
        }
        writeln!(f, "\n")
    }

    fn write_costs(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if let Some(costs @ Costs { usage, .. }) = &self.costs {
            let (nodes, seconds) = (usage.nodes as f64, f64::from(self.setting.measured_seconds));
            writeln!(
                f,
                "each of {nodes} nodes: {:.1}% of a core (busiest {:.1}%), {:.0} MiB, {:.0} threads, \
                 {:.0} links; {} elections in all",
                usage.cpu_seconds / nodes / seconds * 100.0,
                usage.busiest_node_cpu_seconds / seconds * 100.0,
                usage.resident_mib.last().unwrap_or(&0.0) / nodes,
                usage.threads / nodes,
                usage.links / nodes,
                usage.elections,
            )?;
            writeln!(
                f,
                "{:.0} requests/s for each server core ({:.0} with the kernel's threads); \
                 {:.2} packets and {:.2} fsyncs for each write",
                costs.requests_per_core_second,
                costs.requests_per_core_second_with_kernel,
                costs.packets_per_write,
                costs.fsyncs_per_write
            )?;
        }
        let (generator, delay) = (&self.generator, self.figures.send_delay.p99_ms);
        writeln!(
            f,
            "generator: {} threads, {:.0} µs of CPU a request, sent {delay:.2} ms late at p99",
            generator.threads, generator.cpu_micros_per_request
        )?;
        if !generator.kept_up {
            let unsent = self.troubles.unsent;
            writeln!(
                f,
                "THE GENERATOR FELL BEHIND ({unsent} unsent), which is in these latencies"
            )?;
        }
        Ok(())
    }

    pub fn write_verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let roost_check::Report { objects, operations, unconfirmed_writes, violations } =
            &self.check;
        for (code, count) in &self.troubles.counts {
            writeln!(f, "{code}: {count}")?;
        }
        if let Some(error) = &self.troubles.unexpected {
            writeln!(f, "FAILED with an error that no fault excuses: {error}")?;
        }
        if *unconfirmed_writes > 0 {
            writeln!(f, "FAILED to read back {unconfirmed_writes} acknowledged writes")?;
        }
        violations.iter().take(VIOLATIONS_SHOWN).try_for_each(|it| writeln!(f, "{it}"))?;
        match violations.len() {
            0 => writeln!(f, "checked {operations} requests to {objects} objects: no wrong answer"),
            wrong => writeln!(f, "FAILED: wrong answers from {wrong} of {objects} objects"),
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_setting(f)?;
        self.figures.fmt(f)?;
        self.findings.iter().try_for_each(|(name, value)| writeln!(f, "{name}: {value:.3}"))?;
        self.write_trace(f)?;
        self.write_costs(f)?;
        self.write_verdict(f)
    }
}
