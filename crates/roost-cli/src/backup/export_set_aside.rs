//! `roost export --set-aside`: the data in a folder that a node has set aside.
//!
//! Each shard is as of the last entry that the node knew to be committed, so the file is no cut.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use roost_config::{CONFIG_FILE, ClusterConfig};
use roost_core::ids::Version;
use roost_core::owner::backup::{Epoch, Export, Filter};
use roost_core::time::Timestamp;
use roost_node::admin::backup::Record;

use super::format::Header;
use super::output::{OpenObject, Output, Sink};
use super::progress::Progress;

/// The configuration is in the node's folder around `folder`, or else in `dir`.
pub async fn write(folder: &Path, dir: Option<&Path>, filter: Filter, sink: Sink) -> Result<()> {
    let own = folder.join("../..").join(CONFIG_FILE);
    let charter = dir.filter(|_| !own.exists()).map_or(own, |dir| dir.join(CONFIG_FILE));
    let config = ClusterConfig::load(&charter).context("name a node's folder with --dir")?;
    super::export_past::check_filter(&config, &filter)?;
    let node = roost_disk::inspect_set_aside(folder, |owner, disk| {
        let is_known =
            owner.cluster == config.id && config.map.node_ids().any(|it| it == owner.node);
        ensure!(is_known, "{} does not know {owner}, whose data that is", charter.display());
        crate::replay::replay(&config, owner.node, disk, Default::default())
    })??;

    let mut header = Header::of_cut(&config, Epoch(0), Timestamp(0), Version(0), None);
    header.apps = super::apps::shapes_alone(&config);
    let (output, written) = Output::begin(sink, header, Progress::new("Exported", None));
    let read = async {
        let mut object = OpenObject::default();
        for shard in node.shards().held_whole() {
            let view = node.shards().storage().shard_view(shard);
            let mut export = Export::of_residents(shard);
            while let Some(query) = export.query(shard) {
                let pages = export.on_answer(shard, query.answer(&view))?.into_iter();
                let pages = pages.filter(|it| filter.admits(it.object.tenant(), it.object.class()));
                for record in pages.filter_map(|it| Record::of(it, &config.map)) {
                    object.pass(record, &output).await?;
                }
            }
        }
        output.end().await;
        Ok(())
    };
    let ((), (objects, progress)) = tokio::try_join!(read, written)?;
    progress.finish(&format!("Exported {objects} objects from {}", folder.display()));
    Ok(())
}
