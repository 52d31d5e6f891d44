//! `roost retire`: says that a part of the app is dropped on purpose, so builds may leave it out.

use anyhow::{Result, ensure};
use roost_client::Target;
use roost_node::config::{AppChange, ConfigChange};

use crate::apps::{Tenant, changes};
use crate::output;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// CLASS, CLASS.FIELD, CLASS.FIELD.MEMBER, 'CLASS.METHOD()', 'CLASS.METHOD().ARGUMENT.MEMBER',
    /// 'effect(NAME)', 'effect(NAME).MEMBER' or a route, such as 'GET /sales/{sale}'
    name: String,
    #[command(flatten)]
    tenant: Tenant,
}

pub async fn run(Args { target, name, tenant }: Args) -> Result<()> {
    let mut remote = Remote::connect_agreed_for_app(target).await?;
    let tenant = tenant.name_in(&remote.config)?;
    if remote.config.apps.get(&tenant).is_some_and(|app| app.shapes.clone().retire(&name)) {
        changes::make(&mut remote, &tenant, AppChange::Retire(name.clone())).await?;
    } else {
        let is_known = remote.config.shapes.clone().retire(&name);
        let change = match remote.config.shapes_in_use().retirement_of_unseen(&name) {
            Some(retirement) if !is_known && !remote.config.shapes.has_noted_return_of(&name) => {
                ConfigChange::RecordImport(retirement)
            }
            _ => ConfigChange::Retire(name.clone()),
        };
        // A slip of the pen must not retire a part of the compiled-in class of that name.
        let class = name.split('.').next().unwrap_or_default();
        ensure!(
            remote.config.apps.get(&tenant).is_none_or(|it| !it.names.is_own(class)),
            "no release of `{tenant}` has had {name:?}. For the compiled-in `{class}`, name another --tenant"
        );
        remote.propose(change).await?;
    }
    output::print(&format_args!("Builds may now leave out {name}. Nothing stored was removed.\n"))
}
