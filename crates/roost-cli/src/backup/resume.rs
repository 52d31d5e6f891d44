//! `roost resume`: takes an operator's word that the old cluster has stopped, lets a restored tenant's
//! effects run, has its app reconcile, and only then opens it. It can be run again until it succeeds.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use roost_backup::Moment;
use roost_client::{Client, Method, Target};
use roost_config::{ConfigChange, ImportOutcome, Restore};
use roost_core::cluster::{MapChange, Restored};
use roost_core::owner::Inspection;
use roost_core::time::Timestamp;
use roost_node::admin::backup::{PutBackOrder, PutBackRequest};
use roost_node::admin::reconciling::{Hook, HookCall, Plan};
use roost_node::control::catalog::Name;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};
use tokio::time::Instant;

use super::occupancy::partly_imported;
use super::own_state::OwnState;
use super::shards::PAUSE;
use super::{readiness, since};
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
    /// A time before the export, such as 2027-01-05T09:30:00Z, for `after_restore`. Needed if the old
    /// cluster's clocks were ahead
    #[arg(long, value_name = "TIME")]
    since: Option<Moment>,
    /// More arguments for `after_restore`, as a JSON object
    #[arg(long, value_name = "JSON", value_parser = parse_object, default_value = "{}")]
    args: Map<String, Value>,
}

fn parse_object(json: &str) -> Result<Map<String, Value>, serde_json::Error> {
    serde_json::from_str(json)
}

pub async fn run(args: Args, doubts: &Doubts) -> Result<()> {
    let mut remote = Remote::connect_agreed(args.target.clone()).await?;
    ensure!(
        remote.config.has_had_restore(),
        "nothing has been imported into this cluster. Run `roost import` until it succeeds"
    );
    let tenants = choose_tenants(&remote, &args)?;
    if tenants.is_empty() {
        return output::print(&"No tenant is shut.\n");
    }
    let (own, mut openings) = (OwnState::of(&remote).await?, Vec::new());
    for tenant in &tenants {
        openings.push(prepare(&remote, &own, tenant, &args, doubts).await?);
    }
    doubts.settle()?;
    for (tenant, opening) in tenants.iter().zip(openings) {
        if let Some(opening) = opening {
            open(&mut remote, &own, tenant, opening, &args, doubts).await?;
        }
        output::print(&format_args!("The tenant `{tenant}` is open.\n"))?;
    }
    Ok(())
}

struct Opening {
    since: Timestamp,
    hooks: Vec<Hook>,
    /// What an unfinished import has left of some objects, which would never answer.
    leftovers: Vec<Name>,
    /// The state that the doubts were about.
    restore: Restore,
}

/// Raises every doubt about the tenant, and changes nothing. `None` if it is open.
async fn prepare(
    remote: &Remote,
    own: &OwnState,
    tenant: &str,
    args: &Args,
    doubts: &Doubts,
) -> Result<Option<Opening>> {
    let config = &remote.config;
    let Some((stage, restore)) = config.map.restored(tenant).zip(config.restore_of(tenant)) else {
        return Ok(None);
    };
    let mut since = stage.since().with_context(|| stage.advice(tenant))?;
    let plan: Plan = ask(&remote.client()?, "/v1/admin/reconciling/plan", &tenant).await?;
    match args.since.map(Moment::timestamp) {
        Some(given) if since == since::UNKNOWN || given <= since => since = given,
        Some(_) => bail!(
            "requests were lost from {} on, so `--since` can be no later",
            output::date(since)
        ),
        None => ensure!(
            since != since::UNKNOWN
                || !plan.hooks.iter().any(|it| it.arguments.iter().any(|it| it == "since")),
            "the old cluster's clocks were ahead, so the file does not say from when requests were lost. \
             Add `--since TIME`, with a true time before the export"
        ),
    }
    let leftovers = match restore {
        Restore::Filling(_) => partly_imported(remote, own, tenant).await?,
        _ => Vec::new(),
    };
    readiness::doubt_import(tenant, &restore, &leftovers, doubts);
    readiness::doubt_setup(remote, own, tenant, args.accept_repeats, doubts).await?;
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
    Ok(Some(Opening { since, hooks: plan.hooks, leftovers, restore }))
}

async fn open(
    remote: &mut Remote,
    own: &OwnState,
    tenant: &str,
    Opening { since, hooks, leftovers, restore }: Opening,
    args: &Args,
    doubts: &Doubts,
) -> Result<()> {
    ensure!(
        remote.config.restore_of(tenant) == Some(restore),
        "an import into `{tenant}` has gone on meanwhile; run this again"
    );
    for name in &leftovers {
        own.clear(name).await?;
        output::print(&format_args!("Not restored: {}\n", printable(&name.to_string())))?;
    }
    // The file's other tenants stay unfinished, and another run of it goes on with those.
    for file in remote.config.unfinished_imports_into(tenant) {
        let outcome = ImportOutcome::Abandoned;
        remote.propose(ConfigChange::EndImport { file: file.id, outcome }).await?;
    }
    if remote.config.map.is_shut(tenant) {
        own.set_hook_objects(tenant, &[]).await?;
        set_stage(remote, tenant, Some(Restored::Reconciling { since })).await?;
    }
    let (client, mut returned) = (remote.client()?, Vec::new());
    let stays_shut =
        || format!("`{tenant}` runs its effects, but stays shut until `roost resume` succeeds");
    for hook in hooks {
        // Each run has an object of its own, so that no state from an earlier one can pass for this one's.
        let id = format!("restore-{:016x}", u64::from_le_bytes(random_bytes()?));
        let object = Name { tenant: tenant.into(), class: hook.class.clone(), id };
        let all = [own.hook_objects(tenant).await?, vec![object.clone()]].concat();
        own.set_hook_objects(tenant, &all).await?;
        reconcile(&client, &object, hook, since, &args.args).await.with_context(stays_shut)?;
        returned.push(object);
    }
    for object in own.hook_objects(tenant).await?.iter().filter(|it| !returned.contains(it)) {
        wait_until_idle(&client, object, doubts).await?;
    }
    doubts.settle().with_context(stays_shut)?;
    set_stage(remote, tenant, None).await
}

/// In an open tenant, what an earlier run began could undo new requests too.
async fn wait_until_idle(client: &Client, object: &Name, doubts: &Doubts) -> Result<()> {
    let request =
        PutBackRequest { name: object.clone(), birth_site: None, order: PutBackOrder::Inspect };
    let is_idle = async || {
        let found: Inspection = ask(client, "/v1/admin/put-back", &request).await?;
        anyhow::Ok(found.has_work == Some(false) && found.timers.is_empty())
    };
    let (began, shown) = (Instant::now(), printable(&object.to_string()));
    if !is_idle().await? {
        eprintln!("Waiting for {shown}, which an earlier run began.");
    }
    while !is_idle().await? {
        if began.elapsed() > PATIENCE {
            let reason = format!(
                "{shown} still has work from an earlier `after_restore`, which would run in the open tenant. \
                 `roost inspect` shows it. Let it end, or retry or discard it with `roost failed`"
            );
            doubts.raise(Doubt::UnfinishedHook, reason);
            break;
        }
        tokio::time::sleep(PAUSE).await;
    }
    Ok(())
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

async fn reconcile(
    client: &Client,
    object: &Name,
    Hook { method, arguments, .. }: Hook,
    since: Timestamp,
    more: &Map<String, Value>,
) -> Result<()> {
    let shown = printable(&format!("{}/{}/{method}", object.class, object.id));
    let mut args = more.clone();
    args.insert("since".into(), since.0.into());
    args.retain(|name, _| arguments.contains(name));
    let call = HookCall { object: object.clone(), method, args };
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
