//! `roost set` and `roost settings`: what holds for every node, those that join later included.

use anyhow::{Context, Result, anyhow, ensure};
use roost_client::Target;
use roost_config::{ConfigChange, DEFAULT_TENANT, Setting};

use crate::output::{self, Table};
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct SetArgs {
    #[command(flatten)]
    target: Target,
    name: Name,
    /// The whole list, which replaces the last one and each node's own. `none` empties it
    #[arg(value_name = "VALUE", required = true, value_delimiter = ',')]
    values: Vec<String>,
    /// Whose app may call the private hosts [default: default]
    #[arg(long)]
    tenant: Option<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
#[value(rename_all = "snake_case")]
enum Name {
    /// The web origins whose pages may call the nodes
    CorsOrigins,
    /// The proxies whose X-Forwarded-For is believed
    TrustedProxies,
    /// The hosts with private addresses that one tenant's app may call
    PrivateHosts,
}

#[derive(clap::Args)]
pub struct ShowArgs {
    #[command(flatten)]
    target: Target,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn set(SetArgs { target, name, values, tenant }: SetArgs) -> Result<()> {
    ensure!(
        tenant.is_none() || name == Name::PrivateHosts,
        "only private_hosts is set for one tenant"
    );
    let mut values = Vec::from_iter(values.iter().map(|it| it.trim().to_owned()));
    // As in `a, b`, which the shell has split after the comma.
    values.retain(|it| !it.is_empty());
    ensure!(!values.is_empty(), "give a value, or `none` to empty the list");
    if values.iter().any(|it| it == "none") {
        ensure!(values.len() == 1, "`none` empties the list, so it stands alone");
        values.clear();
    }
    let setting = match name {
        Name::CorsOrigins => Setting::CorsOrigins(values),
        Name::TrustedProxies => {
            Setting::TrustedProxies(values.try_into().map_err(|why: String| anyhow!(why))?)
        }
        Name::PrivateHosts => {
            Setting::PrivateHosts { tenant: tenant.unwrap_or(DEFAULT_TENANT.into()), hosts: values }
        }
    };
    setting.check()?;
    let mut remote = Remote::connect_agreed(target).await?;
    remote.propose(ConfigChange::Set(setting)).await?;
    let heard = remote.tell_every_node().await;
    heard.context("the setting is recorded, but is not in force everywhere; run it again")?;
    output::print(&table(&remote))
}

pub async fn show(args: ShowArgs) -> Result<()> {
    let remote = Remote::connect_agreed(args.target).await?;
    match args.json {
        true => output::print_json(&remote.config.settings),
        false => output::print(&table(&remote)),
    }
}

fn table(remote: &Remote) -> impl std::fmt::Display {
    let settings = &remote.config.settings;
    let mut table = Table::new(["SETTING", "TENANT", "VALUE"]);
    let mut add = |name: &str, tenant: &str, list: Option<Vec<String>>| {
        let value = match list {
            None => "as in each node.toml".to_owned(),
            Some(list) if list.is_empty() => "none".to_owned(),
            Some(list) => list.join(" "),
        };
        table.row([&name, &tenant, &value]);
    };
    add("cors_origins", "-", settings.cors_origins.clone());
    add("trusted_proxies", "-", settings.trusted_proxies.clone().map(Vec::from));
    for tenant in remote.config.tenants.keys() {
        add("private_hosts", tenant, settings.private_hosts.get(tenant).cloned());
    }
    table
}
