//! `roost backup start`: tests the stores, and has the nodes send to them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use roost_backup::{
    Access, Address, Archive, ErasureFiles, Key, NoBackup, Reader, Store, StoreLink,
};
use roost_client::Method;
use roost_config::{BackupChange, BackupPlan, ConfigChange, OtherStore, files};
use roost_core::owner::backup::StoreSites;
use roost_node::admin::confinements::{Page, Query};
use roost_node::control::secrets::SecretOrder;
use roost_node::control::shipping::BackupKeys;

use super::past::wait_for;
use super::source::{Also, Keys, config_of, link_to};
use super::{erased, status};
use crate::doubts::{Doubt, Doubts};
use crate::operator::{hex, random_bytes};
use crate::output::printable;
use crate::remote::shipping::{Shipping, nodes_catch_up, time_of_all_writes};
use crate::remote::{CALLS_AT_ONCE, Outdated, Remote};
use crate::status::Survey;

const DEFAULT_KEEP: Duration = Duration::from_hours(30 * 24);
const SHORTEST_KEEP: Duration = Duration::from_secs(10);
const FIRST_BASES_PATIENCE: Duration = Duration::from_secs(30);
const LARGE_FILE_PATIENCE: Duration = Duration::from_secs(10);
pub const EARLIER_STORE_PATIENCE: Duration = Duration::from_secs(10);
/// A busy node may miss one call.
const CHECKS_OF_A_NODE: usize = 3;

#[derive(clap::Args)]
pub struct StartArgs {
    /// `s3://BUCKET/PREFIX`, with the usual AWS_ variables, or a folder that every node has at this path
    store: Address,
    /// How far back a restore can go [default: as last set for this store, or 30d]
    #[arg(long, value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// The site that the store counts as lying in. Confined objects need it
    #[arg(long)]
    site: Option<String>,
    /// Send everything to this store, and no longer to those that --also has named
    #[arg(long, conflicts_with = "also")]
    alone: bool,
    #[command(flatten)]
    keys: Keys,
}

/// The address by which the backup knows the store, if it is in use by another path.
fn as_in_use(remote: &Remote, store: &Address) -> Address {
    let plan = remote.config.backup().plan;
    let mut in_use = plan.iter().flat_map(|plan| plan.stores().map(|it| plan.address_of(it)));
    in_use.find(|it| it.is_same_place(store)).unwrap_or(store).clone()
}

/// By the store's own word, which follows it to any address. The default would delete what is older.
async fn kept_so_far(remote: &Remote, store: &Address, keys: &Keys) -> Result<Option<Duration>> {
    let opened = Store::open(store, &keys.access(store, None))?;
    let archive = Archive::open(opened, keys.key(remote.dir())?).await?;
    let config = archive.charter_up_to(u64::MAX).await?.as_ref().map(config_of).transpose()?;
    Ok(config.and_then(|it| Some(it.plans_from_last().next()?.keep)))
}

/// An option that is left out stays as it last was for this store.
fn plan_of(remote: &Remote, args: &StartArgs) -> Result<BackupPlan> {
    let StartArgs { store, keep, site, alone, keys } = args;
    let store = &as_in_use(remote, store);
    let last = remote.config.plans_from_last().find(|it| it.store.is_same_place(store));
    let keep = keep.or(last.map(|plan| plan.keep)).unwrap_or(DEFAULT_KEEP);
    ensure!(keep >= SHORTEST_KEEP, "--keep is at least {SHORTEST_KEEP:?}");
    let site = site.as_ref().map(|name| remote.site_named(name)).transpose()?;
    let site = site.or(last.and_then(|plan| plan.site));
    let (mut others, mut named) = (Vec::<OtherStore>::new(), BTreeSet::new());
    for Also { sites, store: other } in &keys.also {
        let other = &as_in_use(remote, other);
        let is_new = other != store && others.iter().all(|it| it.store != *other);
        ensure!(is_new, "{other} is named twice");
        if let Some(twice) = sites.iter().find(|&site| !named.insert(site)) {
            bail!("--also names the site {twice:?} twice");
        }
        let sites = sites.iter().map(|name| remote.site_named(name)).collect::<Result<_>>()?;
        others.push(OtherStore { store: other.clone(), sites });
    }
    if let Some(last) = last.filter(|_| others.is_empty() && !alone) {
        others.clone_from(&last.others);
    }
    Ok(BackupPlan { store: store.clone(), keep, site, others, secret: hex(&random_bytes::<8>()?) })
}

pub async fn start(mut remote: Remote, args: StartArgs, doubts: &Doubts) -> Result<()> {
    let (mut plan, StartArgs { keys, .. }) = (plan_of(&remote, &args)?, &args);
    check_confinements(&remote, &plan.sites()).await?;
    let (store, key_file, others) =
        (plan.store.clone(), keys.file(remote.dir())?, plan.others.clone());
    let for_nodes = claim_all(&remote, &plan, keys, doubts).await?;
    if args.keep.is_none() && remote.config.last_plan_for(&store).is_none() {
        plan.keep = kept_so_far(&remote, &store, keys).await?.unwrap_or(plan.keep);
    }
    let (keep, old) = (plan.keep, remote.config.backup().plan);
    // The same keys may not open the old store, so this goes by what the nodes say.
    if let Some(old) = old.as_ref().filter(|old| old.store != store)
        && !nodes_catch_up(&remote).await
    {
        let reason = format!(
            "{} may lack the last writes, whose times could then never be restored. The new store \
             would begin with the present state",
            old.store
        );
        doubts.raise(Doubt::MissingWrites, reason);
    }
    doubts.settle()?;
    if for_nodes.others.iter().chain([&for_nodes.access]).any(Access::will_expire) {
        eprintln!("The nodes get your AWS_SESSION_TOKEN, so run this again before it expires.");
    }

    set_secret(&remote, &plan.secret, Some(serde_json::to_string(&for_nodes)?)).await?;
    // The same address may now lead to an older copy of the store.
    let (reader, _) = keys.whole_reader(&store, remote.dir()).await?;
    let goes_on = old.as_ref().is_some_and(|old| old.store == store)
        && reader.has_run(remote.config.backup().number).await?;
    let secret = plan.secret.clone();
    let change = match goes_on {
        true => BackupChange::Revise(plan),
        false => remote.config.start_of_run(plan, reader.last_run().await?),
    };
    let proposed = remote.propose(ConfigChange::Backup(change)).await;
    if proposed.as_ref().is_err_and(anyhow::Error::is::<Outdated>) {
        set_secret(&remote, &secret, None).await?;
    }
    proposed?;
    if let Some(old) = old {
        set_secret(&remote, &old.secret, None).await?;
    }
    println!("Backing up to {store}, and keeping {}.", humantime::format_duration(keep));
    for other in &others {
        println!(
            "The shards of {} go to {}.",
            status::sites_of(&remote, other).join(","),
            other.store
        );
    }
    println!(
        "Keep a copy of {} elsewhere. Nothing can be restored without it.",
        key_file.display()
    );
    until_restorable(&remote, &reader, doubts).await
}

/// Large bases take long, so it waits for as long as nothing holds them up.
async fn until_restorable(remote: &Remote, reader: &Reader, doubts: &Doubts) -> Result<()> {
    let now = time_of_all_writes(remote).await?;
    loop {
        if let Some(from) = wait_for(reader, now, FIRST_BASES_PATIENCE).await? {
            println!("Any time from {from} on can be restored.");
            return Ok(());
        }
        if let Some(why) = Shipping::ask(remote, remote.config.nodes()).await.troubles.first() {
            let reason = format!("the backup runs, but cannot restore the present yet: {why}");
            doubts.raise(Doubt::MissingWrites, reason);
            return Ok(());
        }
        eprintln!("Waiting for the first bases. The backup goes on if you end this.");
    }
}

async fn claim_all(
    remote: &Remote,
    plan: &BackupPlan,
    keys: &Keys,
    doubts: &Doubts,
) -> Result<BackupKeys> {
    let place = |other: Option<usize>| {
        let link = link_to(&remote.config, plan, other);
        let access = keys.access(&link.address, other.and(link.site.as_deref()));
        (link, access)
    };
    let places = Vec::from_iter(plan.stores().map(place));
    require_same_places(remote, &places, keys).await?;
    let (mut stores, mut accesses) = (Vec::new(), Vec::new());
    for (link, access) in places {
        let claimed = claim(remote, &link.address, &access, keys, doubts).await;
        let archive = claimed.with_context(|| format!("cannot back up to {}", link.address))?;
        stores.push((link, archive));
        accesses.push(access.for_nodes());
    }
    let (key, access) = (keys.key(remote.dir())?, accesses.remove(0));
    carry_erasures_back(remote, plan, &stores[0].1, keys, doubts).await?;
    Archive::link(&stores).await?;
    Ok(BackupKeys { key, access, others: accesses })
}

/// Where an address leads depends on the command's variables and mounts. One that was used before and is now
/// empty may be another place, outside the confinements of what would be sent there.
async fn require_same_places(
    remote: &Remote,
    places: &[(StoreLink, Access)],
    keys: &Keys,
) -> Result<()> {
    let config = &remote.config;
    for (StoreLink { address, .. }, access) in places {
        if config.plans_from_last().any(|plan| plan.has_store(address)) {
            let is_ours = async {
                let store = Store::open(address, access)?;
                anyhow::Ok(
                    Archive::is_in(&store).await?
                        || Archive::restore_identity(store, keys.key(remote.dir())?, &config.id)
                            .await?,
                )
            };
            match is_ours.await {
                Ok(true) => {}
                Err(why) if !why.is::<NoBackup>() => {
                    return Err(why.context(format!("cannot back up to {address}")));
                }
                _ => bail!(
                    "{address} was a store of this backup, but now leads to an empty place. Give this \
                     command the same AWS_ variables and mounts as before. If that store is lost or was \
                     emptied, name another address"
                ),
            }
        }
    }
    Ok(())
}

/// A store that is taken up again has the past of any id that was erased while others were in use, and a
/// new one gets the answers that such an id still keeps. One of those others that is gone for good must
/// not keep the backup from starting.
async fn carry_erasures_back(
    remote: &Remote,
    plan: &BackupPlan,
    to: &Archive,
    keys: &Keys,
    doubts: &Doubts,
) -> Result<()> {
    let plans_since_use =
        |store: &Address| remote.config.plans_from_last().position(|it| it.has_store(store));
    let missed = plan.stores().filter_map(|other| plans_since_use(plan.address_of(other))).max();
    let plans = remote.config.plans_from_last().take(missed.unwrap_or(1));
    let mut since = Vec::from_iter(plans.map(|it| &it.store));
    since.dedup();
    if !since.is_empty() {
        let files = erased::notes(remote).await?.into_iter().map(|it| it.file).collect();
        to.add_erasures(ErasureFiles(files)).await?;
    }
    for store in since {
        let list = async {
            let other = Store::open(store, &keys.access(store, None))?;
            Archive::open_even_without_identity(other, keys.key(remote.dir())?)
                .await?
                .list_erasures()
                .await
        };
        let listed = tokio::time::timeout(EARLIER_STORE_PATIENCE, list).await;
        match listed.ok().context("it does not answer").flatten() {
            Ok(files) => to.add_erasures(files).await?,
            Err(why) if remote.config.has_upgraded_since_using(store) => {
                let reason = format!(
                    "any id that was erased under release 0.3.0 may come back, since {store} cannot \
                     be read: {why:#}"
                );
                doubts.raise(Doubt::UnreadErasures, reason);
            }
            Err(why) => eprintln!(
                "This cannot copy the erasures of {store}, but the cluster knew them all: {why:#}."
            ),
        }
    }
    Ok(())
}

/// Fails unless this command and every node that answers can use the store.
async fn claim(
    remote: &Remote,
    store: &Address,
    access: &Access,
    keys: &Keys,
    doubts: &Doubts,
) -> Result<Archive> {
    if let Address::Folder(folder) = store {
        std::fs::create_dir_all(folder)?;
    }
    let (key_file, opened) = (keys.file(remote.dir())?, Store::open(store, access)?);
    if !key_file.try_exists()? {
        ensure!(
            !Archive::is_in(&opened).await?,
            "it holds a backup already. Unless that is of another cluster, put its key back as {}",
            key_file.display()
        );
        files::write_secret(&key_file, String::from(Key::generate()?))?;
    }
    let key = keys.key(remote.dir())?;
    let archive = Archive::claim(opened.clone(), key.clone(), &remote.config.id).await?;
    for remark in opened.try_limits(LARGE_FILE_PATIENCE).await? {
        eprintln!("Note: {store} {remark}.");
    }
    let check = (store, BackupKeys { key, access: access.clone().for_nodes(), others: Vec::new() });
    let (mut untried, path) = (Vec::from_iter(remote.config.nodes()), "/v1/admin/backup/check");
    for _ in 0..CHECKS_OF_A_NODE {
        let nodes = std::mem::take(&mut untried);
        for (node, answer) in remote.call_each::<()>(nodes, Method::POST, path, &check).await {
            let (name, Err(error)) = (remote.name(node), answer) else { continue };
            match error.problem().filter(|problem| problem.code == "bad_store") {
                Some(problem) => bail!("{name} cannot use it: {}", printable(&problem.detail)),
                None => untried.push(node),
            }
        }
    }
    if !untried.is_empty() {
        let reason =
            format!("these do not answer, and have not tried {store}: {}", remote.names(&untried));
        doubts.raise(Doubt::SilentNodes, reason);
    }
    Ok(archive)
}

/// A shard that does not answer now holds its log back by itself, if it must.
async fn check_confinements(remote: &Remote, stores: &StoreSites) -> Result<()> {
    let check = async |(shard, leader)| {
        for with_names in [false, true] {
            let query = Query { shard, with_names, after: None };
            let page = remote.call::<Page>(leader, Method::POST, "/v1/admin/confinements", &query);
            let mut all = page.await.into_iter().flat_map(|page| page.confinements);
            let found = all.find(|it| !stores.respect(&it.sites));
            if with_names {
                let name =
                    found.and_then(|it| it.names.first().map(|it| printable(&it.to_string())));
                bail!(
                    "{} is confined, so each of its sites must send to a store that lies within them. \
                     Say where the store lies with --site, or give those sites their own with --also",
                    name.unwrap_or(format!("an object of shard {shard}"))
                );
            } else if found.is_none() {
                break;
            }
        }
        Ok(())
    };
    let shards = Survey::take(remote).await.shards.into_iter();
    let led = shards.filter_map(|(shard, view)| Some((shard, view.leader?)));
    stream::iter(led).map(check).buffer_unordered(CALLS_AT_ONCE).try_collect().await
}

pub async fn set_secret(remote: &Remote, name: &str, value: Option<String>) -> Result<()> {
    let order = SecretOrder { name: name.into(), value };
    Ok(remote.client()?.request(Method::PUT, "/v1/admin/backup/secret", &order).await?)
}
