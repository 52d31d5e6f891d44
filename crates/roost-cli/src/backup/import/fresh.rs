//! Lets a whole file into a cluster only if that has nothing which the file's work could reach.
//!
//! Messages stay within a tenant, so other tenants may be live. The import is in the cluster's ledger
//! from before all that it brings. That lets a later run of the same file go on, and keeps other files
//! out meanwhile.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use roost_config::{ClusterConfig, ConfigChange, ImportOutcome, ImportedFile};
use roost_node::admin::restoring::Use;
use roost_node::control::catalog::Name;

use super::earlier;
use super::shutting::Tenants;
use crate::backup::occupancy::Occupancy;
use crate::doubts::{Doubt, Doubts};
use crate::remote::Remote;

/// Shows that a file could begin, when the ledger had this many changes.
pub struct Clearance {
    changes: usize,
}

pub fn require_alone(
    config: &ClusterConfig,
    file: &ImportedFile,
    abandons: bool,
) -> Result<Clearance> {
    let mut others = config.unfinished_imports_beside(file);
    // The ledger ends a file as soon as one of its tenants gives it up.
    others.extend(earlier::displaced(config, file).into_iter().map(|it| it.1));
    let times = Vec::from_iter(BTreeSet::from_iter(others.into_iter().map(|other| other.began)));
    ensure!(
        abandons || times.is_empty(),
        "an import of the export of {} has not ended, or has left objects out. Run it until all are \
         in, or use a fresh cluster. Or delete what it brought, and add `--abandon-unfinished`",
        times.join(" and of ")
    );
    Ok(Clearance { changes: config.change_count() })
}

/// Returns the objects of schedules that must make way, once their tenants are `shut`.
pub fn require(
    occupancy: &Occupancy,
    file: &ImportedFile,
    shut: &Tenants,
    doubts: &Doubts,
) -> Result<BTreeSet<Name>> {
    let is_covered = |name: &&Name| file.covers(&name.tenant, &name.class);
    let (of_shut, of_open): (Vec<_>, Vec<_>) =
        occupancy.of_schedules.iter().partition(|(name, _)| shut.contains(&name.tenant));
    if let Some(name) = occupancy.in_use().chain(of_open.iter().map(|it| &it.0)).find(is_covered) {
        bail!(
            "this cluster is not fresh: it has {name}. A whole file would bring back objects that \
             were deleted, and do work again that has been done. Use a fresh cluster, or put one \
             object's data back with `--only CLASS/ID`"
        );
    }
    let mut in_the_way = BTreeSet::new();
    for (name, found) in of_shut.into_iter().filter(|it| it.1 == Use::Bare || is_covered(&&it.0)) {
        if *found == Use::Scheduled {
            let reason = format!(
                "{name} has a schedule, and would be deleted to make way for the file. It holds data or \
                 work, which only that schedule should have made"
            );
            doubts.raise(Doubt::ScheduledObjects, reason);
        }
        in_the_way.insert(name.clone());
    }
    Ok(in_the_way)
}

pub async fn begin(
    remote: &mut Remote,
    file: &ImportedFile,
    shut: &Tenants,
    clearance: Clearance,
) -> Result<()> {
    const OVERTAKEN: &str = "an import of another export began at the same time";

    let is_alone =
        |remote: &Remote| !remote.config.has_begun_import_beside(file, clearance.changes);
    let fills_all = |remote: &Remote| shut.iter().all(|it| remote.config.is_filling(it, file.id));
    ensure!(is_alone(remote), OVERTAKEN);
    if remote.config.is_importing(file.id) && fills_all(remote) {
        return Ok(());
    }
    for other in remote.config.unfinished_imports_beside(file) {
        end(remote, &other, ImportOutcome::Abandoned).await?;
    }
    remote.propose(ConfigChange::BeginImport(file.clone())).await?;
    // The ledger refuses this beside an import that is running, but not after one that has ended.
    if !is_alone(remote) {
        end(remote, file, ImportOutcome::NothingIn).await?;
        bail!(OVERTAKEN);
    }
    ensure!(fills_all(remote), "another command has ended this import, or resumed its tenant");
    Ok(())
}

pub async fn end(remote: &mut Remote, file: &ImportedFile, outcome: ImportOutcome) -> Result<()> {
    remote.propose(ConfigChange::EndImport { file: file.id, outcome }).await
}
