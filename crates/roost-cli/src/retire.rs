//! `roost retire`: says that a part of the app is dropped on purpose, so builds may leave it out.

use anyhow::Result;
use roost_client::Target;
use roost_node::config::ConfigChange;

use crate::output;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// CLASS, CLASS.FIELD, CLASS.FIELD.MEMBER, 'CLASS.METHOD()' or a route, such as 'GET /sales/{sale}'
    name: String,
}

pub async fn run(Args { target, name }: Args) -> Result<()> {
    let mut remote = Remote::connect_agreed(target).await?;
    remote.propose(ConfigChange::Retire(name.clone())).await?;
    output::print(&format_args!("Builds may now leave out {name}. Nothing stored was removed.\n"))
}
