//! `roost secret`: values that a tenant's effects and routes read, and that change with no deploy.

use std::io::{self, IsTerminal, Read};

use anyhow::{Context, Result, ensure};
use roost_client::Target;
use roost_config::AppChange;
use roost_node::control::secrets::{MAX_VALUE_BYTES, SecretOrder};

use super::{Tenant, ask, changes};
use crate::output;
use crate::remote::{Remote, Targeted};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Set a secret to what is on standard input
    Set(Named),
    /// List the secrets' names
    List(Tenant),
    /// Remove a secret
    Remove(Named),
}

#[derive(clap::Args)]
pub struct Named {
    name: String,
    #[command(flatten)]
    tenant: Tenant,
}

pub async fn run(Targeted { target, action }: Targeted<Action>) -> Result<()> {
    match action {
        Action::Set(named) => change(target, named, Some(read_value()?)).await,
        Action::Remove(named) => change(target, named, None).await,
        Action::List(tenant) => {
            let (remote, tenant) = connect(target, tenant).await?;
            let names = names(&remote, &tenant).await?;
            output::print(&String::from_iter(names.into_iter().map(|name| name + "\n")))
        }
    }
}

/// Without the one line ending that `echo` or an editor adds.
fn read_value() -> Result<String> {
    if io::stdin().is_terminal() {
        eprintln!("Type the value, which is shown as you do, then Enter and Ctrl-D.");
    }
    let mut bytes = Vec::new();
    io::stdin().take(MAX_VALUE_BYTES as u64 + 3).read_to_end(&mut bytes)?;
    let line = bytes.strip_suffix(b"\r\n").or(bytes.strip_suffix(b"\n")).unwrap_or(&bytes);
    ensure!(
        (1..=MAX_VALUE_BYTES).contains(&line.len()),
        "standard input must have a value of 1 to {MAX_VALUE_BYTES} bytes"
    );
    Ok(str::from_utf8(line).context("a secret is UTF-8 text; encode bytes as base64")?.into())
}

async fn connect(target: Target, tenant: Tenant) -> Result<(Remote, String)> {
    let remote = Remote::connect_agreed_for_app(target).await?;
    let tenant = tenant.name_in(&remote.config)?;
    remote.config.require_tenant(&tenant)?;
    Ok((remote, tenant))
}

async fn names(remote: &Remote, tenant: &str) -> Result<Vec<String>> {
    ask(remote, tenant, "secret-names", &()).await
}

async fn change(
    target: Target,
    Named { name, tenant }: Named,
    value: Option<String>,
) -> Result<()> {
    let (mut remote, tenant) = connect(target, tenant).await?;
    // Removing one that is gone still tells the nodes, since an earlier run may have stopped halfway.
    let was_set = names(&remote, &tenant).await?.contains(&name);
    let done = match (&value, was_set) {
        (Some(_), _) => format!("{name} is set.\n"),
        (None, true) => format!("{name} is removed.\n"),
        (None, false) => format!("No secret is named {name:?}.\n"),
    };
    ask::<()>(&remote, &tenant, "secret", &SecretOrder { name, value }).await?;
    let change = AppChange::NewSecrets { nonce: fastrand::u32(..).into() };
    let told = changes::make(&mut remote, &tenant, change).await;
    told.context("some nodes may still use the old value; run the command again")?;
    output::print(&done)
}
