//! `roost export --set-aside`: the data in a folder that a node has set aside.
//!
//! Each shard is as of the last entry that the node knew to be committed, so the file is no cut.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use roost_backup::{Address, Reader};
use roost_config::{CONFIG_FILE, ClusterConfig};
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::{Epoch, Export, Filter, stamp_of_view};
use roost_core::time::Timestamp;
use roost_node::admin::backup::Record;

use super::continuous::Keys;
use super::format::Header;
use super::output::{OpenObject, Output, Sink};
use super::progress::Progress;
use crate::doubts::{Doubt, Doubts};

/// The configuration is in the node's folder around `folder`, or else in `dir`.
pub async fn write(
    (folder, dir): (&Path, Option<&Path>),
    filter: Filter,
    keys: &Keys,
    sink: Sink,
    doubts: &Doubts,
) -> Result<()> {
    let own = folder.join("../..").join(CONFIG_FILE);
    let charter = dir.filter(|_| !own.exists()).map_or(own, |dir| dir.join(CONFIG_FILE));
    let config = ClusterConfig::load(&charter).context("name a node's folder with --dir")?;
    super::export_past::check_filter(&config, &filter)?;
    let erasures = match config.plans_from_last().next() {
        Some(plan) => erasures_in(&plan.store, keys, dir, doubts).await,
        None => None,
    };
    doubts.settle()?;
    let node = roost_disk::inspect_set_aside(folder, |owner, disk| {
        let is_known =
            owner.cluster == config.id && config.map.node_ids().any(|it| it == owner.node);
        ensure!(is_known, "{} does not know {owner}, whose data that is", charter.display());
        crate::replay::replay(&config, owner.node, disk, Default::default())
    })??;

    let mut header = Header::of_cut(&config, Epoch(0), Timestamp(0), Version(0), &filter);
    header.apps = super::apps::shapes_alone(&config);
    let (output, written) = Output::begin(sink, header, Progress::new("Exported", None));
    let read = async {
        let (mut object, mut erased) = (OpenObject::default(), 0);
        for shard in node.shards().held_whole() {
            let view = node.shards().storage().shard_view(shard);
            let is_erased = |object: &ObjectKey| {
                let erasure = erasures.as_ref().and_then(|it| it.erasure(object));
                erasure.is_some_and(|it| it.hides(stamp_of_view(&view)))
            };
            let mut export = Export::of_residents(shard);
            while let Some(query) = export.query(shard) {
                let pages = export.on_answer(shard, query.answer(&view))?.into_iter();
                let pages = pages.filter(|it| filter.admits(it.object.tenant(), it.object.class()));
                let (hidden, pages): (Vec<_>, _) = pages.partition(|it| is_erased(&it.object));
                erased += hidden.iter().filter(|it| it.page.first).count();
                for record in pages.into_iter().filter_map(|it| Record::of(it, &config.map)) {
                    object.pass(record, &output).await?;
                }
            }
        }
        output.end().await;
        Ok(erased)
    };
    let (erased, (objects, progress)) = tokio::try_join!(read, written)?;
    progress.finish(&format!("Exported {objects} objects from {}", folder.display()));
    super::export_past::mention_erased(erased as u64);
    Ok(())
}

async fn erasures_in(
    store: &Address,
    keys: &Keys,
    dir: Option<&Path>,
    doubts: &Doubts,
) -> Option<Reader> {
    let doubt = |why| {
        let reason = format!("the file may show erased ids, since {store} cannot be read: {why:#}");
        doubts.raise(Doubt::UnreadErasures, reason);
    };
    keys.reader(store, dir).await.map_err(doubt).ok()
}
