//! `roost resume`: takes an operator's word that the old cluster has stopped, lets a restored tenant's
//! effects run, has its app reconcile, and only then opens it. It can be run again until it succeeds.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roost_client::{Client, Method, Target};
use roost_config::{ConfigChange, ImportOutcome, ImportedFile};
use roost_core::cluster::{MapChange, Restored};
use roost_core::time::Timestamp;
use roost_node::admin::reconciling::{Hook, HookCall, Plan};
use roost_node::control::catalog::Name;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tokio::time::Instant;

use super::shards::PAUSE;
use crate::doubts::{Doubt, Doubts};
use crate::operator::random_bytes;
use crate::output::{self, printable};
use crate::remote::Remote;

/// For each request: longer than any failover.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The tenant to open [default: all that are shut, if they come from one export]
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Open an app that has effects and no `after_restore`, as `--accept repeats` does
    #[arg(long)]
    accept_repeats: bool,
    /// More arguments for `after_restore`, as a JSON object
    #[arg(long, value_name = "JSON", value_parser = parse_object, default_value = "{}")]
    args: Map<String, Value>,
}

fn parse_object(json: &str) -> Result<Map<String, Value>, serde_json::Error> {
    serde_json::from_str(json)
}

pub async fn run(args: Args, doubts: &Doubts) -> Result<()> {
    let mut remote = Remote::connect_agreed(args.target.clone()).await?;
    let tenants = choose_tenants(&remote, &args)?;
    if tenants.is_empty() {
        return output::print(&"No tenant is shut.\n");
    }
    for tenant in tenants {
        resume(&mut remote, tenant, &args, doubts).await?;
    }
    Ok(())
}

async fn resume(remote: &mut Remote, tenant: String, args: &Args, doubts: &Doubts) -> Result<()> {
    let Some(stage) = remote.config.map.restored(&tenant) else {
        return output::print(&format_args!("The tenant `{tenant}` is open.\n"));
    };
    let since = stage.since().with_context(|| stage.advice(&tenant))?;
    let unfinished = remote.config.unfinished_imports_into(&tenant);
    for ImportedFile { began, .. } in &unfinished {
        let reason = format!(
            "the import of the export of {began} has not ended, or has left objects out. Run it until all are in"
        );
        doubts.raise(Doubt::UnfinishedImport, reason);
    }
    let client = remote.client()?;
    let plan: Plan = ask(&client, "/v1/admin/reconciling/plan", &tenant).await?;
    for name in args.args.keys() {
        let is_taken = plan.hooks.iter().any(|hook| hook.arguments.contains(name));
        ensure!(is_taken, "no `after_restore` of `{tenant}` has the argument {name:?}");
    }
    if !plan.unreconciled_effects.is_empty() && !args.accept_repeats {
        let (effects, since) = (plan.unreconciled_effects.join(", "), output::date(since));
        let reason = format!(
            "the app of `{tenant}` has effects ({effects}), and no `after_restore` method. What \
             they did in the old cluster after {since} stays done, and may be done again under new \
             keys. Deploy such a method, or add `--accept-repeats`"
        );
        doubts.raise(Doubt::Repeats, reason);
    }
    doubts.settle()?;
    for file in unfinished {
        let outcome = ImportOutcome::Abandoned;
        remote.propose(ConfigChange::EndImport { file: file.id, outcome }).await?;
    }
    if stage == (Restored::Shut { since }) {
        set_stage(remote, &tenant, Some(Restored::Reconciling { since })).await?;
    }
    for hook in plan.hooks {
        reconcile(&client, &tenant, hook, since, &args.args).await.with_context(|| {
            format!("`{tenant}` runs its effects, but stays shut until `roost resume` succeeds")
        })?;
    }
    set_stage(remote, &tenant, None).await?;
    output::print(&format_args!("The tenant `{tenant}` is open.\n"))
}

/// The operator's word is about one old cluster, and arguments are for one tenant's app.
fn choose_tenants(remote: &Remote, args: &Args) -> Result<Vec<String>> {
    if let Some(tenant) = &args.tenant {
        return remote.config.require_tenant(tenant).map(|()| vec![tenant.clone()]);
    }
    let mut restored = Vec::from_iter(remote.config.restored_tenants());
    if restored.iter().any(|&(_, stage)| stage != Restored::Rehearsal) {
        restored.retain(|&(_, stage)| stage != Restored::Rehearsal);
    }
    let (names, stages): (Vec<_>, Vec<_>) =
        restored.into_iter().map(|(name, stage)| (name.to_owned(), stage)).unzip();
    let are_of_one_export = stages.iter().all(|&it| it.since() == stages[0].since());
    ensure!(
        names.len() <= 1 || are_of_one_export && args.args.is_empty(),
        "name one of these tenants with `--tenant`: {}",
        names.join(", ")
    );
    Ok(names)
}

pub async fn set_stage(remote: &mut Remote, tenant: &str, stage: Option<Restored>) -> Result<()> {
    remote.propose(ConfigChange::Map(MapChange::Restore { tenant: tenant.into(), stage })).await
}

/// Each run has an object of its own, so that no state from an earlier one can pass for this one's.
async fn reconcile(
    client: &Client,
    tenant: &str,
    Hook { class, method, arguments }: Hook,
    since: Timestamp,
    more: &Map<String, Value>,
) -> Result<()> {
    let id = format!("restore-{:016x}", u64::from_le_bytes(random_bytes()?));
    let shown = printable(&format!("{class}/{id}/{method}"));
    let mut args = more.clone();
    args.insert("since".into(), since.0.into());
    args.retain(|name, _| arguments.contains(name));
    let call = HookCall { object: Name { tenant: tenant.into(), class, id }, method, args };
    eprintln!("Waiting for {shown}.");
    loop {
        let answer = ask(client, "/v1/admin/reconciling/call", &call).await;
        match answer.map_err(|why| anyhow!("{shown} failed: {}", printable(&why.to_string())))? {
            Value::Bool(true) => return Ok(()),
            Value::Bool(false) => tokio::time::sleep(PAUSE).await,
            _ => bail!("{shown} must return true once it has ended, and false until then"),
        }
    }
}

async fn ask<R: DeserializeOwned>(client: &Client, path: &str, body: &impl Serialize) -> Result<R> {
    let began = Instant::now();
    loop {
        match client.request(Method::PUT, path, body).await {
            Err(error) if error.is_passing() && began.elapsed() < PATIENCE => {
                tokio::time::sleep(PAUSE).await;
            }
            answer => return Ok(answer?),
        }
    }
}
