//! Shuts the tenants that an import restores, before any of their objects is in.
//!
//! A tenant that is in use is not being restored, and stays in service. Only a file of one class, or one
//! with nothing but its app, can go into such a tenant.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use roost_config::{DEFAULT_TENANT, ImportedFile};
use roost_core::cluster::{MEMBERS, Restored};
use roost_core::time::Timestamp;

use super::fresh;
use crate::backup::format::Header;
use crate::backup::resume::set_stage;
use crate::remote::Remote;

/// Those that the file may restore. A file with no object still loses all that came after it.
pub fn tenants_of(remote: &Remote, header: &Header, file: &ImportedFile) -> BTreeSet<String> {
    let mut tenants = file.tenants.clone();
    tenants.extend(header.apps.keys().cloned());
    if tenants.is_empty() && file.only_class.is_none() {
        tenants.insert(DEFAULT_TENANT.into());
    }
    tenants.retain(|tenant| remote.config.require_tenant(tenant).is_ok());
    tenants
}

/// Those of the tenants that are to be shut. The cluster must be fresh for the file.
pub async fn choose(
    remote: &Remote,
    tenants: &BTreeSet<String>,
    file: &ImportedFile,
    is_rehearsal: bool,
) -> Result<Vec<String>> {
    let mut chosen = Vec::new();
    for tenant in tenants {
        let stage = remote.config.map.restored(tenant);
        let is_whole = file.only_class.is_none() && file.tenants.contains(tenant);
        let is_shut = matches!(stage, Some(Restored::Shut { .. }));
        if is_whole || is_shut || !fresh::is_in_use(remote, tenant).await? {
            chosen.push(tenant.clone());
        } else {
            require_fit(tenant, stage, is_rehearsal)?;
        }
    }
    Ok(chosen)
}

/// Returns once any majority of a shard has a node that knows. That tells its peers before it sends them
/// anything else, so no node can lead a restored object unawares.
pub async fn shut(
    remote: &mut Remote,
    tenants: &[String],
    file: &ImportedFile,
    since: Timestamp,
) -> Result<()> {
    let mut is_known = remote.config.is_importing(file.id);
    for tenant in tenants {
        match remote.config.map.restored(tenant) {
            Some(Restored::Shut { since: earlier }) if earlier <= since => {}
            _ => {
                set_stage(remote, tenant, Some(Restored::Shut { since })).await?;
                is_known = false;
            }
        }
    }
    if is_known || tenants.is_empty() {
        return Ok(());
    }
    let absent = remote.spread_news().await?;
    ensure!(
        absent.len() <= MEMBERS / 2,
        "start or remove these nodes first: {}",
        remote.names(&absent)
    );
    Ok(())
}

/// Once the whole file is in: begins any rehearsal, and says what comes next.
pub async fn end(
    remote: &mut Remote,
    tenants: &BTreeSet<String>,
    is_rehearsal: bool,
) -> Result<()> {
    for tenant in tenants {
        match remote.config.map.restored(tenant) {
            Some(Restored::Shut { .. }) if is_rehearsal => {
                set_stage(remote, tenant, Some(Restored::Rehearsal)).await?;
            }
            stage => require_fit(tenant, stage, is_rehearsal)?,
        }
        remote.config.map.restored(tenant).inspect(|stage| eprintln!("{}", stage.advice(tenant)));
    }
    Ok(())
}

fn require_fit(tenant: &str, stage: Option<Restored>, is_rehearsal: bool) -> Result<()> {
    ensure!(
        !is_rehearsal || stage == Some(Restored::Rehearsal),
        "the tenant `{tenant}` runs its effects here, so it cannot be a rehearsal. Use a fresh cluster"
    );
    Ok(())
}
