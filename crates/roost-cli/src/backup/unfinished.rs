//! Keeps an import in the cluster's ledger while it runs, so that no other export takes its place
//! unnoticed if it is stopped or leaves objects out.

use anyhow::{Result, ensure};
use roost_node::config::{ConfigChange, ImportOutcome, ImportedFile};

use crate::remote::Remote;

/// Fails if the file would join the objects of an unfinished import.
pub fn require_none_beside(remote: &Remote, file: &ImportedFile) -> Result<()> {
    let others = remote.config.unfinished_imports_beside(file);
    let times = Vec::from_iter(others.into_iter().map(|other| other.began));
    ensure!(
        times.is_empty(),
        "an import of the export of {} has not ended, or has left objects out. Those that it \
         brought would stay beside this file's. Run it until all are in, or use a fresh cluster. To \
         go on all the same, delete what it brought, unless you mean to keep that, and add \
         `--abandon-unfinished`",
        times.join(" and of ")
    );
    Ok(())
}

pub async fn abandon_those_beside(remote: &mut Remote, file: &ImportedFile) -> Result<()> {
    for other in remote.config.unfinished_imports_beside(file) {
        end(remote, &other, ImportOutcome::Abandoned).await?;
    }
    Ok(())
}

pub async fn begin(remote: &mut Remote, file: &ImportedFile) -> Result<()> {
    record(remote, file, ConfigChange::BeginImport(file.clone())).await
}

pub async fn end(remote: &mut Remote, file: &ImportedFile, outcome: ImportOutcome) -> Result<()> {
    record(remote, file, ConfigChange::EndImport { file: file.id, outcome }).await
}

async fn record(remote: &mut Remote, file: &ImportedFile, change: ConfigChange) -> Result<()> {
    if remote.config.has_imported_all_of(file.id) {
        return Ok(());
    }
    remote.propose(change).await
}
