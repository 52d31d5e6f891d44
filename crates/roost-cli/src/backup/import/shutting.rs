//! Shuts the tenants that an import restores, before any of their objects is in.
//!
//! A tenant that is in use is not being restored, and stays in service. Only a file of one class, or one
//! with nothing but its app, can go into such a tenant.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use roost_config::{DEFAULT_TENANT, ImportedFile};
use roost_core::cluster::{MEMBERS, Restored};
use roost_core::time::Timestamp;

use super::fresh;
use crate::backup::format::Header;
use crate::backup::resume::set_stage;
use crate::remote::Remote;

const NO_REHEARSAL: &str =
    "the file's tenant runs its effects here, so it cannot be a rehearsal. Use a fresh cluster";

/// Each with the time from which its file says that it must reconcile, if it says.
pub type Tenants = BTreeMap<String, Option<Timestamp>>;

/// Those that the file may restore. One that had no object has still lost all that came after it.
pub fn tenants_of(remote: &Remote, header: &Header, file: &ImportedFile) -> Tenants {
    let mut names =
        Vec::from_iter(file.tenants.iter().chain(header.apps.keys()).map(String::as_str));
    if file.only_class.is_none() {
        names.extend(header.tenants.keys().map(String::as_str));
        // Earlier releases did not name them.
        names.extend(names.is_empty().then_some(DEFAULT_TENANT));
    }
    names.retain(|name| remote.config.require_tenant(name).is_ok());
    names.into_iter().map(|name| (name.into(), header.tenants.get(name).copied())).collect()
}

/// Those of the tenants that are to be shut. The cluster must be fresh for the file.
pub async fn choose(
    remote: &Remote,
    tenants: &Tenants,
    file: &ImportedFile,
    is_rehearsal: bool,
) -> Result<Tenants> {
    let mut chosen = Tenants::new();
    for (tenant, &since) in tenants {
        let stage = remote.config.map.restored(tenant);
        let is_whole = file.only_class.is_none() && file.tenants.contains(tenant);
        let is_shut = matches!(stage, Some(Restored::Shut { .. }));
        if is_whole || is_shut || !fresh::is_in_use(remote, tenant).await? {
            chosen.insert(tenant.clone(), since);
        } else if is_rehearsal && file.tenants.contains(tenant) {
            ensure!(stage == Some(Restored::Rehearsal), NO_REHEARSAL);
        }
    }
    Ok(chosen)
}

/// Returns once any majority of a shard has a node that knows. That tells its peers before it sends them
/// anything else, so no node can lead a restored object unawares.
pub async fn shut(
    remote: &mut Remote,
    tenants: &Tenants,
    file: &ImportedFile,
    since: Timestamp,
) -> Result<()> {
    let mut is_known = remote.config.is_importing(file.id);
    for (tenant, own) in tenants {
        let since = own.map_or(since, |own| own.min(since));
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
pub async fn end(remote: &mut Remote, tenants: &Tenants, is_rehearsal: bool) -> Result<()> {
    let mut has_rehearsal = false;
    for tenant in tenants.keys() {
        let is_shut = matches!(remote.config.map.restored(tenant), Some(Restored::Shut { .. }));
        if is_shut && is_rehearsal {
            set_stage(remote, tenant, Some(Restored::Rehearsal)).await?;
        }
        if let Some(stage) = remote.config.map.restored(tenant) {
            has_rehearsal |= stage == Restored::Rehearsal;
            eprintln!("{}", stage.advice(tenant));
        }
    }
    ensure!(has_rehearsal || !is_rehearsal, NO_REHEARSAL);
    Ok(())
}
