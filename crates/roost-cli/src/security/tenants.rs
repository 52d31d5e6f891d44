//! `roost tenant`: separate namespaces of objects, each with its own tokens and quota.

use std::num::NonZeroU32;
use std::time::SystemTime;

use anyhow::{Context, Result};
use clap::builder::BoolishValueParser;
use roost_config::{ConfigChange, Quota};
use roost_core::time::Timestamp;

use super::withdrawal::{connect, withdraw};
use crate::apps::class_names;
use crate::output::{self, Table};
use crate::remote::{Outdated, Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the tenants
    List,
    /// Add a tenant, or change what the options name. With no option, lift its quotas
    Set {
        name: String,
        /// The most that each node takes from it [default: none for a new tenant]
        #[arg(long, value_name = "N|none", value_parser = limit)]
        requests_per_second: Option<Limit>,
        /// The CPU time that its deployed app may take at each node, where 100 is one core [default: none for a new tenant]
        #[arg(long, value_name = "N|none", value_parser = limit)]
        cpu_percent: Option<Limit>,
        /// Whether it may use the classes, effects and routes that are compiled into the nodes, which act with
        /// the nodes' own keys [default: no for a new tenant]
        #[arg(long, value_name = "yes|no", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
        compiled_in: Option<bool>,
    },
    /// Refuse the tenant's tokens and forget its keys. Its objects stay. Fails until every node has heard
    Remove { name: String },
}

#[derive(Clone, Copy)]
pub struct Limit(Option<NonZeroU32>);

fn limit(text: &str) -> Result<Limit, &'static str> {
    let number = (text != "none").then(|| text.parse()).transpose();
    number.map(Limit).map_err(|_| "a limit is a whole number from 1, or `none`")
}

pub async fn run(args: Targeted<Action>) -> Result<()> {
    let mut remote = connect(args.target, matches!(args.action, Action::Remove { .. })).await?;
    match args.action {
        Action::List => {}
        Action::Set { name, requests_per_second, cpu_percent, compiled_in } => loop {
            let has_option = requests_per_second.or(cpu_percent).is_some() || compiled_in.is_some();
            let old = if has_option { remote.config.quota_of(&name) } else { Quota::default() };
            let quota = Quota {
                requests_per_second: requests_per_second
                    .map_or(old.requests_per_second, |it| it.0.map(NonZeroU32::get)),
                cpu_percent: cpu_percent.map_or(old.cpu_percent, |it| it.0),
            };
            match set(&mut remote, &name, quota, compiled_in).await {
                Err(error) if error.is::<Outdated>() => {}
                done => break done?,
            }
        },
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

async fn set(remote: &mut Remote, name: &str, quota: Quota, asked: Option<bool>) -> Result<()> {
    let config = &remote.config;
    let is_new = !config.tenants.contains_key(name)
        && !config.has_made(&ConfigChange::RemoveTenant(name.into()));
    let compiled_in = asked.or(is_new.then_some(false));
    if config.would_revive_tokens(name) {
        // Tokens are dated by the operator's clock too, and not by the cluster's.
        let before = Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed()?;
        remote.propose(ConfigChange::VoidTokens { tenant: name.into(), before }).await?;
    }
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
