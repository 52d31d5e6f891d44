//! `roost backup erase`: hides a deleted id's past, and fails if copies may be left beyond its reach.

use anyhow::{Context, Result, ensure};
use roost_backup::{Address, Erasure, NoBackup, Reader};
use roost_config::ClusterConfig;
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::Inspection;
use roost_core::owner::backup::Filter;
use roost_node::control::catalog::Name;

use super::erased;
use super::past::{ObjectArgs, inspect, store_of};
use super::source::config_of;
use super::start::EARLIER_STORE_PATIENCE;
use crate::doubts::{Doubt, Doubts};
use crate::objects::check_filter;
use crate::remote::Remote;

/// It erases what it can before its doubts are settled, since that only hides more.
pub async fn run(remote: &Remote, object: &ObjectArgs, doubts: &Doubts) -> Result<()> {
    let (name, store) = (object.name(), store_of(remote, object.from.as_ref())?);
    let (reader, dropped) = object.keys.whole_reader(&store, remote.dir()).await?;
    remote.config.require_tenant_ever(&name.tenant)?;
    let has_class = |config: &ClusterConfig| {
        config.shapes_of(&name.tenant, &name.class).0.stored_class(&name.class).is_some()
    };
    if !has_class(&remote.config) && !has_class(&config_of(&reader.newest_charter().await?)?) {
        check_filter(remote, &Filter { tenant: None, class: Some(name.class.clone()) }).await?;
    }
    let (key, erasure) = (object.key()?, erasure_of(remote, &name).await?);
    // Another cluster's runs have other numbers, so its file could hide a later use of the id here.
    if let Some(file) = erase_in(&reader, remote, &key, erasure).await? {
        let noted = erased::note(remote, &key, file, erasure.version).await;
        noted.context("only the store has the erasure so far; run this again")?;
    }
    doubt_dropped_stores(dropped, doubts);
    let mut told = vec![&store];
    for other in remote.config.plans_from_last().map(|it| &it.store) {
        if !told.contains(&other) {
            erase_in_another(other, remote, object, erasure, doubts).await;
            told.push(other);
        }
    }
    doubt_nodes_folders(remote, doubts).await;
    doubts.settle()?;
    println!("No command will read from {store} anything that {name} has had so far.");
    Ok(())
}

/// An inspection may see an entry that has no stamp yet. So the stamp is that of the next, which must find
/// the id as empty, and at the same version.
async fn erasure_of(remote: &Remote, name: &Name) -> Result<Erasure> {
    let mut seen = None;
    loop {
        let Inspection { exists, importing, has_work, version, backup_stamp, .. } =
            inspect(remote, name).await?;
        ensure!(
            !exists && importing != Some(true),
            "{name} still has data, which a restore of the cluster would then lack. Delete it first"
        );
        ensure!(
            has_work != Some(true),
            "{name} still has messages or effects to see through, which the backup must keep. Wait \
             for them, or discard those that `roost failed list` shows"
        );
        if seen.replace(version) == Some(version) {
            return Ok(Erasure { through: backup_stamp, version });
        }
    }
}

/// Returns the erasure's file, if the store is this cluster's.
async fn erase_in(
    reader: &Reader,
    remote: &Remote,
    key: &ObjectKey,
    erasure: Erasure,
) -> Result<Option<String>> {
    let (end, is_ours) = (reader.end().await?, reader.cluster() == remote.config.id);
    // The cluster's stamps say nothing of another's, or of runs that it has forgotten.
    if !is_ours || end.run > remote.agreed_config().await?.backup().number {
        reader.erase(key, Erasure { through: end, version: Version(0) }).await?;
    }
    Ok(if is_ours { Some(reader.erase(key, erasure).await?) } else { None })
}

/// One that the backup has left is meant to be removed in time.
async fn erase_in_another(
    store: &Address,
    remote: &Remote,
    object: &ObjectArgs,
    erasure: Erasure,
    doubts: &Doubts,
) {
    let open = object.keys.whole_reader(store, remote.dir());
    let erase = async {
        let opened = tokio::time::timeout(EARLIER_STORE_PATIENCE, open).await;
        let (reader, dropped) = opened.ok().context("it does not answer")??;
        doubt_dropped_stores(dropped, doubts);
        erase_in(&reader, remote, &object.key()?, erasure).await
    };
    let is_in_use = remote.config.backup().plan.is_some_and(|it| it.has_store(store));
    match erase.await {
        Ok(_) => {}
        Err(why) if why.is::<NoBackup>() && !is_in_use => {
            eprintln!("{store} is empty. If it has only moved, run this with `--from` it too.");
        }
        Err(why) => {
            let reason = format!("{store} has not been told of the erasure: {why:#}");
            doubts.raise(Doubt::KeptCopies, reason);
        }
    }
}

fn doubt_dropped_stores(dropped: Vec<anyhow::Error>, doubts: &Doubts) {
    for why in dropped {
        let reason = format!("a store that was dropped has not been told of the erasure: {why:#}");
        doubts.raise(Doubt::KeptCopies, reason);
    }
}

/// Nothing tells which ids such folders have.
async fn doubt_nodes_folders(remote: &Remote, doubts: &Doubts) {
    for (node, report) in remote.reports_of(remote.config.nodes()).await {
        let what = match report.ok().and_then(|it| it.disk) {
            Some(disk) if disk.set_aside_bytes == 0 && !disk.has_abandoned_writes => continue,
            Some(_) => "keeps data/set-aside* or data/abandoned-writes, which may have it",
            None => "does not say what its disk has, which may be a copy of it",
        };
        let name = remote.name(node);
        doubts.raise(Doubt::KeptCopies, format!("the backup hides the id now, but {name} {what}"));
    }
}
