//! `roost retire`: says that a part of the app is dropped on purpose, so builds may leave it out.

use anyhow::Result;
use roost_client::Target;
use roost_node::config::{AppChange, ConfigChange};

use crate::apps::Tenant;
use crate::output;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// CLASS, CLASS.FIELD, CLASS.FIELD.MEMBER, 'CLASS.METHOD()' or a route, such as 'GET /sales/{sale}'
    name: String,
    #[command(flatten)]
    tenant: Tenant,
}

pub async fn run(Args { target, name, tenant }: Args) -> Result<()> {
    let mut remote = Remote::connect_agreed(target).await?;
    let is_known = remote.config.shapes.clone().retire(&name);
    let app = remote.config.apps.get(&tenant.name);
    let is_deployed = app.is_some_and(|app| app.shapes.clone().retire(&name));
    let change = match remote.config.shapes_in_use().retirement_of_unseen(&name) {
        _ if is_deployed => {
            ConfigChange::App { tenant: tenant.name, change: AppChange::Retire(name.clone()) }
        }
        Some(retirement) if !is_known && !remote.config.shapes.has_noted_return_of(&name) => {
            ConfigChange::RecordImport(retirement)
        }
        _ => ConfigChange::Retire(name.clone()),
    };
    remote.propose(change).await?;
    output::print(&format_args!("Builds may now leave out {name}. Nothing stored was removed.\n"))
}
