//! `roost inspect`: one object's owner, copies, size, timers, demand and moves.

use std::fmt::{self, Display};
use std::time::Duration;

use anyhow::{Context, Result};
use roost_core::owner::Inspection;
use serde::Deserialize;

use super::named::Named;
use crate::output::{self, Table, date};

/// Outlasts a failover, and the time that a gateway takes to say that it finds no owner.
const PATIENCE: Duration = Duration::from_secs(6);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    object: Named,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
struct Report(Inspection);

pub async fn run(args: Args) -> Result<()> {
    let client = args.object.connect_with_patience(PATIENCE).await?;
    let report: Report = match args.object.on(&client).inspect().await {
        Err(error) if error.problem().is_none_or(|problem| problem.status == 503) => {
            let why = "its shard may be waiting, and `roost status` says for what";
            return Err(error).context(format!("no owner of {} answers: {why}", args.object));
        }
        answer => answer?,
    };
    if args.json {
        output::print_json(&report.0)
    } else if report.0.exists {
        output::print(&report)
    } else {
        output::print(&format_args!("{} does not exist.\n", args.object))
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_facts(f)?;
        let Inspection { timers, effects, moves, .. } = &self.0;

        let mut table = Table::new(["TIMER", "CALLS", "DUE", "FAILURES", ""]);
        for timer in timers {
            let [name, failure] = [&timer.name, &timer.last_failure].map(or_blank);
            table.row([&name, &timer.method, &date(timer.due), &timer.failures, &failure]);
        }
        table.write_unless_empty(f)?;

        let mut table = Table::new(["EFFECT", "KEY", "RUNS", "STATE", ""]);
        for effect in effects {
            let state = if effect.failed { "failed" } else { "pending" };
            table.row([
                &effect.name,
                &effect.key,
                &effect.runs,
                &state,
                &or_blank(&effect.last_error),
            ]);
        }
        table.write_unless_empty(f)?;

        let mut table = Table::new(["MOVED", "FROM", "TO", "REASON"]);
        for leg in moves {
            table.row([&date(leg.at), &leg.from, &leg.to, &leg.reason]);
        }
        table.write_unless_empty(f)
    }
}

impl Report {
    fn write_facts(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let it = &self.0;
        let pin = if it.pinned { ", pinned" } else { "" };
        let at_least = if it.size_is_exact { "" } else { "more than " };
        let mut demand: Vec<_> = it.demand.iter().collect();
        demand.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
        let demand: Vec<_> = demand.iter().map(|(site, count)| format!("{site} {count}")).collect();
        let facts = [
            ("Owner", format!("{}, in shard {} of {}{pin}", it.owner, it.shard, it.site)),
            ("Moving to", describe_move(it).unwrap_or_default()),
            ("Last move", it.move_given_up.iter().map(|why| format!("given up: {why}")).collect()),
            ("Copies", it.copies.join(" ")),
            ("Lagging", it.lagging.join(" ")),
            ("Confined to", it.confined_to.join(" ")),
            ("Version", format!("{}, of schema {}", it.version, it.schema.unwrap_or(0))),
            ("Size", format!("{at_least}{} bytes in {} rows", it.bytes, it.rows)),
            (
                "Load",
                format!(
                    "{} turns/s, and {} messages unsent",
                    it.turns_per_second, it.unsent_messages
                ),
            ),
            ("Demand", demand.join(", ")),
        ];
        output::write_facts(f, facts)
    }
}

/// Where the object is going and how far it has come, if it is moving.
pub fn describe_move(it: &Inspection) -> Option<String> {
    let (site, progress) = it.moving_to.as_ref().zip(it.move_progress.as_ref())?;
    let copied = progress.copied_bytes as f64 / f64::from(1 << 20);
    let slowed =
        if progress.slows_writes { ", and its writes are slowed to let it catch up" } else { "" };
    Some(format!("{site}: {copied:.1} MiB copied{slowed}"))
}

fn or_blank(text: &Option<String>) -> &str {
    text.as_deref().unwrap_or("")
}
