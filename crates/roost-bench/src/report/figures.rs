//! The figures that every workload has, for people.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::analysis::{Figures, Misses, Summary};

impl Display for Figures {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_latencies(f)?;
        self.write_misses(f)?;
        self.write_owners(f)?;
        self.write_shares(f)
    }
}

impl Figures {
    fn write_latencies(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { latency, near_writes_by_class, groups, .. } = self;
        writeln!(
            f,
            "\n{:36}{:>10}{:>9}{:>9}{:>9}{:>9}{:>9}",
            "ms", "count", "p50", "p90", "p99", "p99.9", "max"
        )?;
        for (kind, summary) in latency {
            row(f, &words(kind)?, summary)?;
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

    fn write_owners(&self, f: &mut Formatter<'_>) -> fmt::Result {
        if !self.most_misses.is_empty() {
            writeln!(
                f,
                "\nnear writes by owner, where most took over 10 ms, in the first table's columns"
            )?;
        }
        self.most_misses.iter().try_for_each(|owner| {
            row(f, &format!("{}: {} missed", owner.site, owner.misses), &owner.near_writes)?;
            row(f, "  beyond path", &owner.beyond_path)
        })
    }

    fn write_shares(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Figures { worst_second, owner_changes, .. } = self;
        writeln!(
            f,
            "\n{:.1}% of writes and owner reads were near; {:.1}% of all writes and {:.1}% of all \
             requests took under 10 ms",
            self.near_share * 100.0,
            self.writes_under_10_ms_share * 100.0,
            self.requests_under_10_ms_share * 100.0
        )?;
        let (second, p99) = (worst_second.second, worst_second.near_writes_p99_ms);
        writeln!(f, "worst second for near writes: p99 {p99:.2} ms, in second {second}")?;
        writeln!(
            f,
            "owner changes: {}, {:.4} for each object, at most {} for one",
            owner_changes.total, owner_changes.per_object, owner_changes.most_for_one_object
        )
    }

    fn write_misses(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "\n{:36}", "% over 10 ms")?;
        self.over_10_ms.keys().try_for_each(|kind| write!(f, "{:>18}", words(kind)?))?;
        let mut row = |name: &str, share: &dyn Fn(&Misses) -> f64| {
            write!(f, "\n{name:36}")?;
            self.over_10_ms.values().try_for_each(|it| write!(f, "{:18.3}", share(it) * 100.0))
        };
        row("in all", &|it| it.missed)?;
        row("avoidably, with three hops", &|it| it.avoidable_in_three_hops)?;
        row("avoidably, with four hops", &|it| it.avoidable_in_four_hops)?;
        let causes = self.over_10_ms.values().flat_map(|it| it.by_cause.keys());
        for cause in causes.collect::<BTreeSet<_>>() {
            let share = |it: &Misses| it.by_cause.get(cause).copied().unwrap_or_default();
            row(&format!("  {}", words(cause)?), &share)?;
        }
        writeln!(f)
    }
}

/// A variant's name in the JSON, with spaces.
pub fn words(variant: &impl Serialize) -> Result<String, fmt::Error> {
    let name = serde_json::to_string(variant).map_err(|_| fmt::Error)?;
    Ok(name.trim_matches('"').replace('_', " "))
}

pub fn row(f: &mut Formatter<'_>, name: &str, summary: &Summary) -> fmt::Result {
    match summary {
        Summary { count: 0, .. } => Ok(()),
        Summary { count, p50_ms, p90_ms, p99_ms, p999_ms, max_ms, .. } => {
            writeln!(
                f,
                "{name:36}{count:10}{p50_ms:9.2}{p90_ms:9.2}{p99_ms:9.2}{p999_ms:9.2}{max_ms:9.2}"
            )
        }
    }
}
