//! Holds a cluster's builds to the shapes of the data that a backup brings.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use roost_config::ConfigChange;
use roost_core::owner::backup::Filter;
use roost_sdk::shape::ShapeRecord;

use super::put_back::Options;
use crate::objects::Catalog;
use crate::remote::Remote;

/// Fails if the cluster's build would misread the file. Later builds are then held to it too.
pub async fn admit(
    remote: &mut Remote,
    shapes: Option<ShapeRecord>,
    options: &Options,
) -> Result<()> {
    let Some(mut shapes) = shapes else { return Ok(()) }; // Format 1 has none.
    let retired = &options.retire;
    for name in retired {
        ensure!(
            retire(&mut shapes, name),
            "the file has no field, property, method or effect named {name:?}"
        );
    }
    spare_hidden_members(remote, &mut shapes, retired).await?;
    let with_the_file = with_file(&remote.config.shapes, &shapes)?;
    if options.dry_run {
        return Ok(());
    }
    if with_the_file != remote.config.shapes {
        remote.propose(ConfigChange::RecordImport(shapes.clone())).await?;
    }
    let builds = remote.config.changes_after(0).iter().filter_map(|change| match change {
        ConfigChange::RecordDeploy(build) | ConfigChange::RecordRunning(build) => Some(build),
        _ => None,
    });
    for path in shapes.arguments_retired_beside(builds) {
        if remote.config.shapes.requires_argument(&path) {
            remote.propose(ConfigChange::Retire(path)).await?;
        }
    }
    Ok(())
}

/// As `roost retire` would have in the file's cluster. Returns whether the record has such a thing.
pub fn retire(shapes: &mut ShapeRecord, name: &str) -> bool {
    let is_known = shapes.retire(name);
    shapes.let_work_drop(name);
    is_known
}

/// A file of a lower schema leaves no trace in the record, so no node would get to check it.
pub fn with_file(ours: &ShapeRecord, file: &ShapeRecord) -> Result<ShapeRecord> {
    let mut both = ours.clone();
    if let Err(misfit) = both.import(file).and_then(|()| ours.check_proposed_import(file)) {
        bail!("{misfit}. To retire what only the file has, import it with `--retire NAME`");
    }
    Ok(both)
}

/// A retired member may be erased, and objects that are here already may hold one that no shape shows.
async fn spare_hidden_members(
    remote: &Remote,
    shapes: &mut ShapeRecord,
    retired: &[String],
) -> Result<()> {
    let mut members = remote.config.shapes_in_use().hidden_members_retired_in(shapes);
    members.retain(|(path, _)| !retired.contains(path));
    if members.is_empty() {
        return Ok(());
    }
    let mut classes = BTreeSet::new();
    for batch in Catalog::gather(remote, &Filter::default()).await?.batches() {
        classes.extend(batch?.names.into_iter().map(|name| name.class));
    }
    for (path, class) in members {
        if class.map_or(!classes.is_empty(), |class| classes.contains(&class)) {
            shapes.leave_out_retirement(&path);
            eprintln!(
                "{path} is retired in the file, but not here, where objects may hold it. If this \
                 cluster's build lacks it too, run `roost retire '{path}'`: values with it wait \
                 until then."
            );
        }
    }
    Ok(())
}
