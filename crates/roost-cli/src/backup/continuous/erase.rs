//! `roost backup erase`: hides a deleted id's past, and fails if copies may be left beyond its reach.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use roost_backup::Erasure;
use roost_config::ClusterConfig;
use roost_core::owner::backup::Filter;

use super::erased;
use super::past::{ObjectArgs, cluster_time, inspect, store_of};
use super::source::config_of;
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
    let found = inspect(remote, &name).await?;
    ensure!(
        !found.exists && found.importing != Some(true),
        "{name} still has data, which a restore of the cluster would then lack. Delete it first"
    );
    ensure!(
        found.has_work != Some(true),
        "{name} still has messages or effects to see through, which the backup must keep. Wait for \
         them, or discard those that `roost failed list` shows"
    );
    // The first inspection may have seen an entry that had no stamp yet.
    let through = inspect(remote, &name).await?.backup_stamp;
    let erasure = Erasure { through, version: found.version };
    let key = object.key()?;
    let file = reader.erase(&key, erasure, cluster_time(remote).await?).await?;
    // Another cluster's runs have other numbers, so its file could hide a later use of the id here.
    if reader.cluster() == remote.config.id {
        let noted = erased::note(remote, &key, file, erasure.version).await;
        noted.context("only the store has the erasure so far; run this again")?;
    }
    for why in dropped {
        let reason = format!("a store that was dropped has not been told of the erasure: {why:#}");
        doubts.raise(Doubt::KeptCopies, reason);
    }
    doubt_nodes_folders(remote, doubts).await;
    doubts.settle()?;
    println!("No command will read from {store} anything that {name} has had so far.");
    let earlier = remote.config.plans_from_last().filter(|it| it.store != store);
    for other in BTreeSet::from_iter(earlier.map(|it| it.store.to_string())) {
        eprintln!("If you still keep {other}, run this with `--from` that store too.");
    }
    Ok(())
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
