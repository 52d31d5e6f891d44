//! `roost retire`: says that a part of the app is dropped on purpose, so builds may leave it out.

use anyhow::{Result, ensure};
use roost_client::Target;
use roost_config::{AppChange, ClusterConfig, ConfigChange, DEFAULT_TENANT};

use crate::apps::{Tenant, changes};
use crate::output;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// CLASS, CLASS.FIELD, CLASS.FIELD.PROPERTY, 'CLASS.METHOD()', 'CLASS.METHOD().ARGUMENT.PROPERTY',
    /// 'effect(NAME)', 'effect(NAME).PROPERTY' or a route, such as 'GET /sales/{sale}'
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
        require_compiled_in_is_meant(&remote.config, &tenant, &name)?;
        remote.propose(change).await?;
    }
    output::print(&format_args!("Builds may now leave out {name}. Nothing stored was removed.\n"))
}

/// What is compiled in is retired for every tenant, which a slip of the pen must not do.
fn require_compiled_in_is_meant(config: &ClusterConfig, tenant: &str, name: &str) -> Result<()> {
    let class = name.split('.').next().unwrap_or_default();
    let is_hidden_from = |tenant| {
        config.apps.get(tenant).is_some_and(|it| it.owns(class) || it.shapes.clone().retire(name))
    };
    let unknown = format!("no release of `{tenant}` has had {name:?}");
    ensure!(
        !is_hidden_from(tenant),
        "{unknown}. For the compiled-in `{class}`, name another --tenant"
    );
    ensure!(
        tenant == DEFAULT_TENANT || is_hidden_from(DEFAULT_TENANT),
        "{unknown}. To retire what is compiled in, for every tenant, leave out --tenant"
    );
    Ok(())
}
