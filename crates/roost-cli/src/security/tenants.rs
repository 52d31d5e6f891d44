//! `roost tenant`: separate namespaces of objects, each with its own tokens and quota.

use std::num::NonZeroU32;

use anyhow::{Context, Result};
use clap::builder::BoolishValueParser;
use roost_node::config::{ConfigChange, Quota};

use super::withdrawal::withdraw;
use crate::apps::class_names;
use crate::output::{self, Table};
use crate::remote::{Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the tenants
    List,
    /// Add a tenant, or replace its quotas. With only --compiled-in, they stay as they are
    Set {
        name: String,
        /// The most that each node takes from it [default: no limit]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        requests_per_second: Option<u32>,
        /// The CPU time that its deployed app may take at each node, where 100 is one core [default: no limit]
        #[arg(long, value_name = "N")]
        cpu_percent: Option<NonZeroU32>,
        /// Whether it may use the classes, effects and routes that are compiled into the nodes, which act with
        /// the nodes' own keys [default: no for a new tenant, and otherwise as before]
        #[arg(long, value_name = "yes|no", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        compiled_in: Option<bool>,
    },
    /// Refuse the tenant's tokens and forget its keys. Its objects stay. Fails until every node has heard
    Remove { name: String },
}

pub async fn run(args: Targeted<Action>) -> Result<()> {
    let mut remote = Remote::connect_agreed(args.target).await?;
    match args.action {
        Action::List => {}
        Action::Set { name, requests_per_second, cpu_percent, compiled_in } => {
            set(&mut remote, &name, Quota { requests_per_second, cpu_percent }, compiled_in)
                .await?;
        }
        Action::Remove { name } => {
            let is_there = remote.config.tenants.contains_key(&name);
            withdraw(&mut remote, ConfigChange::RemoveTenant(name), is_there).await?;
        }
    }
    let mut table =
        Table::new(["TENANT", "REQUESTS/S AT EACH NODE", "CPU % AT EACH NODE", "COMPILED-IN"]);
    for (name, quota) in &remote.config.tenants {
        let [requests, cpu] = [quota.requests_per_second, quota.cpu_percent.map(NonZeroU32::get)]
            .map(|limit| limit.map_or("no limit".to_owned(), |it| it.to_string()));
        let compiled_in = if remote.config.may_use_compiled_in(name) { "yes" } else { "no" };
        table.row([name, &requests, &cpu, &compiled_in]);
    }
    output::print(&table)
}

async fn set(remote: &mut Remote, name: &str, mut quota: Quota, asked: Option<bool>) -> Result<()> {
    let config = &remote.config;
    let is_new = !config.tenants.contains_key(name)
        && !config.has_made(&ConfigChange::RemoveTenant(name.into()));
    // One who changes only the right does not mean to lift the quotas.
    if asked.is_some() && quota == Quota::default() {
        quota = config.tenants.get(name).cloned().unwrap_or_default();
    }
    let compiled_in = match config.map.wire_6_in_force() {
        true => asked.or(is_new.then_some(false)),
        // Nodes of the last release serve every tenant.
        false => asked.filter(|is_open| !is_open),
    };
    remote.propose(ConfigChange::SetTenant { name: name.into(), quota, compiled_in }).await?;
    match compiled_in {
        Some(false) if is_new => {
            if let Err(why) = class_names::take_all_for_new(remote, name).await {
                eprintln!(
                    "Only an admin can give its app a class with the name of a compiled-in one, since {why:#}"
                );
            }
            Ok(())
        }
        Some(_) if !is_new => {
            let heard = class_names::require_every_node(remote, name).await;
            heard.context("the change is recorded, but is not in force everywhere; run it again")
        }
        _ => Ok(()),
    }
}
