//! `roost deploy` and `roost rollback`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use roost_client::Target;

use super::rollout::RolledOut;
use super::{Files, Purpose, Rollout, Tenant};
use crate::output;
use crate::remote::Remote;

#[derive(clap::Args)]
pub struct DeployArgs {
    #[command(flatten)]
    target: Target,
    /// The app's folder
    #[arg(default_value = ".")]
    app: PathBuf,
    #[command(flatten)]
    tenant: Tenant,
    /// Try the release on this share of the objects only
    #[arg(long, value_name = "PERCENT", default_value = "100%", value_parser = percent)]
    share: u8,
}

#[derive(clap::Args)]
pub struct RollbackArgs {
    #[command(flatten)]
    target: Target,
    /// As `roost releases` names it [default: the last before this one, or the live one after a trial]
    release: Option<String>,
    #[command(flatten)]
    tenant: Tenant,
}

fn percent(text: &str) -> Result<u8, &'static str> {
    let number = text.strip_suffix('%').unwrap_or(text).parse().ok();
    number.filter(|it| (1..=100).contains(it)).ok_or("a share is a whole number from 1% to 100%")
}

pub async fn deploy(DeployArgs { target, app, tenant, share }: DeployArgs) -> Result<()> {
    let began = Instant::now();
    let (files, mut remote) =
        tokio::try_join!(Files::of_app(&app), Remote::connect_agreed_for_app(target))?;
    let tenant = tenant.name_in(&remote.config)?;
    output::print(&(deploy_files(&mut remote, &tenant, &files, share, began).await? + "\n"))
}

/// Returns what to tell the user.
pub(super) async fn deploy_files(
    remote: &mut Remote,
    tenant: &str,
    files: &Files,
    percent: u8,
    began: Instant,
) -> Result<String> {
    remote.config.require_tenant(tenant)?;
    let bundle = files.upload(remote, tenant).await?;
    roll_out(remote, Rollout { tenant, bundle, percent, purpose: Purpose::Deploy }, began).await
}

pub async fn rollback(RollbackArgs { target, release, tenant }: RollbackArgs) -> Result<()> {
    let began = Instant::now();
    let mut remote = Remote::connect_agreed_for_app(target).await?;
    let tenant = &tenant.name_in(&remote.config)?;
    remote.config.require_tenant(tenant)?;
    let app = remote.config.apps.get(tenant).context("no app has been deployed")?;
    let bundle = match release {
        Some(id) => (app.former().chain(&app.live).find(|it| it.id() == id))
            .with_context(|| format!("no release is named {id:?}; `roost releases` lists them"))?,
        None => (app.live.as_ref().filter(|_| app.trial.is_some()).or(app.earlier.last()))
            .context("there is no earlier release")?,
    };
    let rollout =
        Rollout { tenant, bundle: bundle.clone(), percent: 100, purpose: Purpose::Rollback };
    output::print(&(roll_out(&mut remote, rollout, began).await? + "\n"))
}

async fn roll_out(remote: &mut Remote, rollout: Rollout<'_>, began: Instant) -> Result<String> {
    let (id, percent, tenant) = (rollout.bundle.id(), rollout.percent, rollout.tenant);
    let done = rollout.carry_out(remote).await?;
    let absent = &done.absent;
    let (nodes, seconds) =
        (remote.config.nodes().count() - absent.len(), began.elapsed().as_secs_f64());
    let state =
        if percent < 100 { format!("runs {percent}% of the objects") } else { "is live".into() };
    let mut told = format!("Release {id} {state} on {nodes} nodes, after {seconds:.1} s.");
    if !absent.is_empty() {
        told += &format!("\nThese will load it when they can: {}", remote.names(absent));
    }
    let of_live = RolledOut::live_lacks(remote, tenant).await;
    for lacks in done.lacks(remote, tenant).into_iter().chain(of_live) {
        told += &format!("\n{lacks}");
    }
    Ok(told)
}
