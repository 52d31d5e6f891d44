//! What earlier imports into its tenants mean for a file.

use anyhow::{Result, bail, ensure};
use roost_config::{ClusterConfig, ConfigChange, ImportOutcome, ImportedFile, Restore};
use roost_core::cluster::{MapChange, Restored};

use crate::backup::occupancy::Occupancy;

/// The unfinished files whose place this one would take, each with the tenant in which it would.
pub fn displaced<'a>(
    config: &ClusterConfig,
    file: &'a ImportedFile,
) -> Vec<(&'a String, ImportedFile)> {
    let mut found = Vec::new();
    for tenant in &file.tenants {
        if let Some(Restore::Filling(others)) = config.restore_of(tenant) {
            let others = others.into_iter().filter(|it| competes(it, file, tenant));
            found.extend(others.map(|it| (tenant, it)));
        }
    }
    found
}

/// A tenant stops counting as unfinished for such a file, so nothing of that may be left.
pub fn require_displaced_gone(
    config: &ClusterConfig,
    file: &ImportedFile,
    occupancy: &Occupancy,
) -> Result<()> {
    for (tenant, other) in displaced(config, file) {
        let mut names = occupancy.in_use();
        if let Some(name) = names.find(|it| it.tenant == *tenant && other.covers(tenant, &it.class))
        {
            bail!(
                "this cluster is not fresh: it has {name}, from the unfinished import of the export of \
                 {}. Delete all that it brought to `{tenant}`, or use a fresh cluster",
                other.began
            );
        }
    }
    Ok(())
}

/// Each id takes a file only once, even if it is deleted, so a second start would leave objects out.
pub fn require_not_given_up(config: &ClusterConfig, file: &ImportedFile) -> Result<()> {
    for tenant in file.tenants.iter().filter(|it| !config.is_filling(it, file.id)) {
        let begun = begun_in(config.changes_after(0), tenant);
        let Some(last) = begun.iter().rposition(|it| it.id == file.id) else { continue };
        ensure!(
            !begun[last..].iter().any(|it| competes(it, file, tenant))
                && !config.was_resumed_after(tenant, file.id),
            "an import of this file into `{tenant}` was given up here, and what it had brought cannot \
             be brought again. Use a fresh cluster"
        );
    }
    Ok(())
}

/// Whether all of some file has come into the tenant since it was shut.
pub fn has_a_file_in(config: &ClusterConfig, tenant: &str) -> bool {
    let opens = |change: &ConfigChange| {
        matches!(change, ConfigChange::Map(MapChange::Restore { tenant: its, stage })
            if its == tenant && !matches!(stage, Some(Restored::Shut { .. })))
    };
    let since = config.changes_after(0).rsplit(opens).next().unwrap_or_default();
    begun_in(since, tenant).iter().any(|it| config.has_imported_all_of(it.id))
}

fn competes(other: &ImportedFile, file: &ImportedFile, tenant: &str) -> bool {
    other.id != file.id && file.only_class.as_ref().is_none_or(|it| other.covers(tenant, it))
}

/// In order, and without those that brought nothing.
fn begun_in<'a>(changes: &'a [ConfigChange], tenant: &str) -> Vec<&'a ImportedFile> {
    let mut files = Vec::<&ImportedFile>::new();
    for change in changes {
        match change {
            ConfigChange::BeginImport(file) if file.tenants.contains(tenant) => files.push(file),
            ConfigChange::EndImport { file, outcome: ImportOutcome::NothingIn } => {
                files.pop_if(|it| it.id == *file);
            }
            _ => {}
        }
    }
    files
}
