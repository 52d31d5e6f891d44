//! A report in one line, so that many runs can be compared at a glance.

use std::fmt::{self, Display, Formatter};

use super::Report;
use super::figures::words;
use crate::analysis::Kind;

/// A kind of thread that is never busier than this is left out.
const IDLE_SHARE: f64 = 0.03;

pub struct Line<'a>(pub &'a Report);

impl Display for Line<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Report { setting, figures, costs, generator, passed, .. } = self.0;
        write!(f, "{:.0}/site:", setting.asked_rate / setting.sites as f64)?;
        let kinds = [
            ("write", Kind::NearWrites),
            ("read", Kind::NearOwnerReads),
            ("snapshot", Kind::SnapshotReads),
        ];
        for (name, kind) in kinds {
            if let Some(it) = figures.latency.get(&kind).filter(|it| it.count > 0) {
                write!(f, " {name} {:.2}/{:.2}", it.p50_ms, it.p99_ms)?;
            }
        }
        for (name, group) in &figures.groups {
            write!(f, " [{name}] {:.2}/{:.2}", group.near_writes.p50_ms, group.near_writes.p99_ms)?;
        }
        let (shed, late) = (figures.unanswered + figures.unsent, figures.send_delay.p99_ms);
        let cpu = generator.cpu_micros_per_request;
        write!(f, " ms, shed {shed} | generator {late:.2} ms late, {cpu:.1} µs")?;
        if let Some(costs) = costs {
            write!(
                f,
                " | {:.0}/core, {:.2} packets, {:.2} syncs |",
                costs.requests_per_core_second, costs.packets_per_write, costs.fsyncs_per_write
            )?;
            let kinds = costs.usage.thread_kinds.iter();
            for (name, kind) in kinds.filter(|(_, kind)| kind.busiest >= IDLE_SHARE) {
                write!(f, " {name} {:.0}/{:.0}%", kind.cores * 100.0, kind.busiest * 100.0)?;
            }
        }
        for (nth, (step, it)) in self.0.traces.trace.iter().enumerate() {
            let gap = if nth == 0 { " |" } else { "," };
            write!(f, "{gap} {} {:.2}/{:.2}", words(step)?, it.p50_ms, it.p99_ms)?;
        }
        writeln!(f, " | {}", if *passed { "right" } else { "FAILED" })
    }
}
