//! `roost deploy`, `rollback` and `releases`: a tenant's TypeScript app on a running cluster.

mod bundle;
pub mod changes;
pub mod class_names;
pub mod deploy;
pub mod on_sale;
pub mod releases;
mod rollout;
pub mod secrets;
pub mod tail;
mod watch;

use anyhow::Result;
use roost_client::Method;
use roost_config::{ClusterConfig, DEFAULT_TENANT};
use roost_node::admin::apps;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::bundle::{Files, download};
pub use self::rollout::{Purpose, Rollout};
pub use self::watch::Saves;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct Tenant {
    /// The tenant whose app it is [default: that of a deployer's token, or else `default`]
    #[arg(id = "tenant", long, value_name = "NAME")]
    name: Option<String>,
}

impl Tenant {
    /// A deployer is shown no tenant but its own.
    pub fn name_in(self, config: &ClusterConfig) -> Result<String> {
        let only = config.tenants.keys().next().filter(|_| config.tenants.len() == 1);
        let name = self.name.or(only.cloned()).unwrap_or(DEFAULT_TENANT.into());
        config.require_tenant(&name).map(|()| name)
    }
}

/// Asks any node about the tenant's app.
pub async fn ask<R: DeserializeOwned>(
    remote: &Remote,
    tenant: &str,
    action: &str,
    body: &impl Serialize,
) -> Result<R> {
    Ok(remote.client()?.request(Method::PUT, &apps::path(tenant, action), body).await?)
}

/// The other end of `roost-sdk/testing`.
#[cfg(feature = "typescript")]
pub fn serve_worlds() -> anyhow::Result<()> {
    use std::io;

    // The test gets each panic as an error.
    std::panic::set_hook(Box::new(|_| ()));
    tracing_subscriber::fmt().with_writer(io::stderr).without_time().with_target(false).init();
    Ok(roost_sandbox::world::serve(io::stdin().lock(), io::stdout().lock())?)
}
