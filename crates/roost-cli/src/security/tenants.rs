//! `roost tenant`: separate namespaces of objects, each with its own tokens and quota.

use anyhow::Result;
use roost_node::config::{ConfigChange, Quota};

use super::withdrawal::withdraw;
use crate::output::{self, Table};
use crate::remote::{Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the tenants
    List,
    /// Add a tenant, or replace its quota
    Set {
        name: String,
        /// The most that each node takes from it [default: no limit]
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        requests_per_second: Option<u32>,
    },
    /// Refuse the tenant's tokens and forget its keys. Its objects stay. Fails until every node has heard
    Remove { name: String },
}

pub async fn run(args: Targeted<Action>) -> Result<()> {
    let mut remote = Remote::connect_agreed(args.target).await?;
    match args.action {
        Action::List => {}
        Action::Set { name, requests_per_second } => {
            let quota = Quota { requests_per_second };
            remote.propose(ConfigChange::SetTenant { name, quota }).await?;
        }
        Action::Remove { name } => {
            let is_there = remote.config.tenants.contains_key(&name);
            withdraw(&mut remote, ConfigChange::RemoveTenant(name), is_there).await?;
        }
    }
    let mut table = Table::new(["TENANT", "REQUESTS/S AT EACH NODE"]);
    for (name, quota) in &remote.config.tenants {
        let limit = quota.requests_per_second.map_or("no limit".to_owned(), |n| n.to_string());
        table.row([name, &limit]);
    }
    output::print(&table)
}
