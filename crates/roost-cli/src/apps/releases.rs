//! `roost releases`: which releases a tenant has, and how those in use are doing.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use roost_client::{Method, Target};
use roost_config::Bundle;
use roost_node::admin::apps;
use roost_node::exec::releases::{ReleaseReport, Usage};
use roost_sdk::runtime::DeployNumber;
use serde::Serialize;
use tokio::time::timeout;

use super::Tenant;
use crate::output::{self, Table, printable};
use crate::remote::Remote;

const LEDGER_ANSWERS_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    tenant: Tenant,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Listing {
    /// The newest first, and then those that a rollback has undone.
    releases: Vec<Line>,
    /// The nodes that do not answer, or have yet to load the latest deploy.
    nodes_behind: Vec<String>,
}

#[derive(Serialize)]
struct Line {
    release: String,
    state: &'static str,
    /// Of the objects.
    percent: u8,
    turns: u64,
    errors: u64,
    cpu_micros_per_turn: Option<f64>,
    /// Of its last deploy or rollback. Neither is known of one from before 0.5.0.
    deployed_by: Option<String>,
    deployed_at: Option<String>,
}

pub async fn run(Args { target, tenant, json }: Args) -> Result<()> {
    let mut remote = Remote::connect_for_app(target).await?;
    // With the ledger out of reach, the first node's own knowledge must do.
    if let Ok(Ok(agreed)) = timeout(LEDGER_ANSWERS_WITHIN, remote.agreed_config()).await {
        remote.config = agreed;
    }
    let tenant = tenant.name_in(&remote.config)?;
    let (nodes, path) = (remote.config.nodes(), apps::path(&tenant, "report"));
    let reports = remote.call_each(nodes, Method::PUT, &path, &DeployNumber::NONE).await;
    let listing = Listing::of(&remote, &tenant, &reports);
    if json { output::print_json(&listing) } else { output::print(&listing.text()) }
}

impl Listing {
    fn of(
        remote: &Remote,
        tenant: &str,
        reports: &[(roost_core::ids::NodeId, Result<ReleaseReport, roost_client::Error>)],
    ) -> Self {
        let app = remote.config.apps.get(tenant).cloned().unwrap_or_default();
        let current = reports.iter().filter_map(|(node, it)| Some((*node, it.as_ref().ok()?)));
        let current = Vec::from_iter(current.filter(|(_, it)| it.deploy >= app.deploy));
        let line = |bundle: &Bundle, state, percent| {
            let release = bundle.id();
            let usages = current.iter().filter_map(|(_, it)| it.usage.get(&release));
            let Usage { turns, errors, timed_turns, cpu } =
                usages.filter(|_| percent > 0).copied().sum();
            let cpu_micros_per_turn =
                (timed_turns > 0).then(|| cpu.as_secs_f64() * 1e6 / timed_turns as f64);
            let author = app.authors.get(&release);
            let deployed_by = author.map(|it| it.name.clone()).filter(|it| !it.is_empty());
            let at = author.map(|it| SystemTime::UNIX_EPOCH + Duration::from_millis(it.at.0));
            let deployed_at = at.map(|at| humantime::format_rfc3339_seconds(at).to_string());
            Line {
                release,
                state,
                percent,
                turns,
                errors,
                cpu_micros_per_turn,
                deployed_by,
                deployed_at,
            }
        };
        let tried = app.trial.as_ref().map_or(0, |it| it.percent);
        let releases = (app.trial.iter().map(|it| line(&it.bundle, "trial", tried)))
            .chain(app.live.iter().map(|it| line(it, "live", 100 - tried)))
            .chain(app.earlier.iter().rev().map(|it| line(it, "earlier", 0)))
            .chain(app.undone.iter().rev().map(|it| line(it, "undone", 0)));
        let behind = remote.config.nodes().filter(|&node| current.iter().all(|it| it.0 != node));
        let nodes_behind = behind.map(|node| remote.name(node).into()).collect();
        Self { releases: releases.collect(), nodes_behind }
    }

    fn text(&self) -> String {
        if self.releases.is_empty() {
            return "No app has been deployed.\n".into();
        }
        let mut table = Table::new([
            "release",
            "state",
            "objects",
            "turns",
            "errors",
            "CPU a turn",
            "deployed",
            "by",
        ]);
        for line @ Line { release, state, percent, turns, errors, cpu_micros_per_turn, .. } in
            &self.releases
        {
            let [at, by] = [&line.deployed_at, &line.deployed_by]
                .map(|it| printable(it.as_deref().unwrap_or("-")));
            let rate = 100.0 * *errors as f64 / (*turns).max(1) as f64;
            let cpu = cpu_micros_per_turn.map(|it| format!("{it:.0} µs")).unwrap_or_default();
            let errors = format!("{errors} ({rate:.2}%)");
            match percent {
                0 => table.row([release, state, &"", &"", &"", &"", &at, &by]),
                _ => table.row([
                    release,
                    state,
                    &format!("{percent}%"),
                    turns,
                    &errors,
                    &cpu,
                    &at,
                    &by,
                ]),
            }
        }
        match &self.nodes_behind[..] {
            [] => table.to_string(),
            behind => format!("{table}\nDown or behind: {}\n", behind.join(" ")),
        }
    }
}
