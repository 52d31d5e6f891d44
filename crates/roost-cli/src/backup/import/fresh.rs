//! Lets a whole file into a cluster only if that has nothing which the file's work could reach.
//!
//! Messages stay within a tenant, so other tenants may be live. The import is in the cluster's ledger
//! from before its first object. That lets a later run of the same file go on, and keeps other files
//! out meanwhile.

use anyhow::{Result, bail, ensure};
use roost_client::Method;
use roost_config::{ConfigChange, ImportOutcome, ImportedFile};
use roost_core::owner::backup::Filter;
use roost_node::control::catalog::Name;

use crate::objects::{Batch, Catalog};
use crate::remote::{Gateways, Remote};

/// Shows that a file could begin, when the ledger had this many changes.
pub struct Clearance {
    changes: usize,
}

pub async fn require(remote: &Remote, file: &ImportedFile, abandons: bool) -> Result<Clearance> {
    let clearance = Clearance { changes: remote.config.change_count() };
    if remote.config.is_importing(file.id) {
        return Ok(clearance);
    }
    let others = remote.config.unfinished_imports_beside(file);
    let times = Vec::from_iter(others.into_iter().map(|other| other.began));
    ensure!(
        abandons || times.is_empty(),
        "an import of the export of {} has not ended, or has left objects out. Run it until all are \
         in, or use a fresh cluster. Or delete what it brought, and add `--abandon-unfinished`",
        times.join(" and of ")
    );
    if let Some(name) = first_in_use(remote, |it| file.covers(&it.tenant, &it.class)).await? {
        bail!(
            "this cluster is not fresh: it has {name}. A whole file would bring back objects that \
             were deleted, and do work again that has been done. Use a fresh cluster, or put one \
             object's data back with `--only CLASS/ID`"
        );
    }
    Ok(clearance)
}

pub async fn is_in_use(remote: &Remote, tenant: &str) -> Result<bool> {
    Ok(first_in_use(remote, |name| name.tenant == tenant).await?.is_some())
}

async fn first_in_use(remote: &Remote, counts: impl Fn(&Name) -> bool) -> Result<Option<Name>> {
    let gateways = Gateways::new(remote);
    for batch in Catalog::gather(remote, &Filter::default()).await?.batches() {
        let Batch { node, mut names } = batch?;
        names.retain(&counts);
        if names.is_empty() {
            continue;
        }
        let in_use: Vec<Name> =
            gateways.near(node)?.request(Method::PUT, "/v1/admin/in-use", &names).await?;
        if let Some(name) = in_use.into_iter().next() {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

pub async fn begin(remote: &mut Remote, file: &ImportedFile, clearance: Clearance) -> Result<()> {
    const OVERTAKEN: &str = "an import of another export began at the same time";

    let is_alone =
        |remote: &Remote| !remote.config.has_begun_import_beside(file, clearance.changes);
    ensure!(is_alone(remote), OVERTAKEN);
    if remote.config.is_importing(file.id) {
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
    Ok(())
}

pub async fn end(remote: &mut Remote, file: &ImportedFile, outcome: ImportOutcome) -> Result<()> {
    remote.propose(ConfigChange::EndImport { file: file.id, outcome }).await
}
