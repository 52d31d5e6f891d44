//! A report, for people.

use std::fmt::{self, Display, Formatter};

use super::{Costs, Report, Setting};
use crate::analysis::{Figures, Summary};

const VIOLATIONS_SHOWN: usize = 10;

impl Report {
    fn write_setting(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Setting { workload, seed, sites, nodes, protocol, measured_seconds, .. } =
            &self.setting;
        let lanes = if self.setting.by_lane { ", by lane" } else { "" };
        let load = if self.setting.peak { "peak" } else { "below peak" };
        writeln!(f, "{workload}, seed {seed}: {nodes} nodes in {sites} sites, {protocol}{lanes}")?;
        writeln!(
            f,
            "{:.0} answers/s for {measured_seconds} s ({load}), {} unanswered, {:.1}% of links slow",
            self.rate, self.figures.unanswered, self.setting.slow_links_percent
        )?;
        self.events.iter().try_for_each(|it| writeln!(f, "{:8.2} s  {}", it.second, it.what))
    }

    fn write_latencies(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { latency, near_writes_by_class, groups, .. } = &self.figures;
        writeln!(
            f,
            "\n{:36}{:>10}{:>9}{:>9}{:>9}{:>9}",
            "ms", "count", "p50", "p99", "p99.9", "max"
        )?;
        for (kind, summary) in latency {
            let name = serde_json::to_string(kind).map_err(|_| fmt::Error)?;
            row(f, &name.trim_matches('"').replace('_', " "), summary)?;
        }
        for (class, summary) in near_writes_by_class {
            row(f, &format!("near writes: {}", class.name()), summary)?;
        }
        for (name, group) in groups {
            row(f, name, &group.all)?;
            row(f, "  its near writes", &group.near_writes)?;
        }
        Ok(())
    }

    fn write_shares(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { worst_second, owner_changes, .. } = &self.figures;
        writeln!(
            f,
            "\n{:.1}% of writes and owner reads were near, and {:.1}% of all writes took under 10 ms",
            self.figures.near_share * 100.0,
            self.figures.writes_under_10_ms_share * 100.0
        )?;
        let (second, p99) = (worst_second.second, worst_second.near_writes_p99_ms);
        writeln!(f, "worst second for near writes: p99 {p99:.2} ms, in second {second}")?;
        writeln!(
            f,
            "owner changes: {}, {:.4} for each object, at most {} for one",
            owner_changes.total, owner_changes.per_object, owner_changes.most_for_one_object
        )?;
        self.findings.iter().try_for_each(|(name, value)| writeln!(f, "{name}: {value:.3}"))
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
                "{:.0} requests/s for each server core; {:.2} packets and {:.2} fsyncs for each write",
                costs.requests_per_core_second, costs.packets_per_write, costs.fsyncs_per_write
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

fn row(f: &mut Formatter<'_>, name: &str, summary: &Summary) -> fmt::Result {
    match summary {
        Summary { count: 0, .. } => Ok(()),
        Summary { count, p50_ms, p99_ms, p999_ms, max_ms, .. } => {
            writeln!(f, "{name:36}{count:10}{p50_ms:9.2}{p99_ms:9.2}{p999_ms:9.2}{max_ms:9.2}")
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_setting(f)?;
        self.write_latencies(f)?;
        self.write_shares(f)?;
        self.write_costs(f)?;
        self.write_verdict(f)
    }
}
