//! Shuts the tenants that an import restores, before it brings anything of theirs.
//!
//! A tenant that is in use is not being restored, and stays in service. Only a file of one class, or one
//! with nothing but its app, can go into such a tenant.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use roost_config::{ClusterConfig, DEFAULT_TENANT, ImportedFile};
use roost_core::cluster::{MEMBERS, Restored};
use roost_core::ids::NodeId;
use roost_core::time::Timestamp;
use roost_node::admin::restoring::Use;
use tokio::net::TcpStream;

use crate::backup::format::Header;
use crate::backup::occupancy::Occupancy;
use crate::backup::resume::set_stage;
use crate::doubts::{Doubt, Doubts};
use crate::output::printable;
use crate::remote::Remote;

const NO_REHEARSAL: &str =
    "the file's tenant runs its effects here, so it cannot be a rehearsal. Use a fresh cluster";
const REFUSES_WITHIN: Duration = Duration::from_secs(3);

pub type Tenants = BTreeSet<String>;

/// Those that the file may restore. One that had no object has still lost all that came after it.
pub fn tenants_of(config: &ClusterConfig, header: &Header, file: &ImportedFile) -> Tenants {
    let mut names = Tenants::from_iter(file.tenants.iter().chain(header.apps.keys()).cloned());
    if file.only_class.is_none() {
        names.extend(header.tenants.keys().cloned());
        // Earlier releases did not name them.
        names.extend(names.is_empty().then(|| DEFAULT_TENANT.into()));
    }
    names.retain(|name| config.require_tenant(name).is_ok());
    names
}

/// Whether the tenant is to be shut whatever it holds.
pub fn is_bound(config: &ClusterConfig, file: &ImportedFile, tenant: &str) -> bool {
    config.map.is_shut(tenant) || file.only_class.is_none() && file.tenants.contains(tenant)
}

/// Those of the tenants that are to be shut. It says why any other is not.
pub fn choose(
    config: &ClusterConfig,
    (tenants, occupancy): (&Tenants, &Occupancy),
    file: &ImportedFile,
    is_rehearsal: bool,
    doubts: &Doubts,
) -> Result<Tenants> {
    let mut chosen = tenants.clone();
    // Clients may have written these. That is enough to spare a tenant which gets no object.
    let scheduled = occupancy.of_schedules.iter().filter(|it| it.1 == Use::Scheduled);
    let (unsure, spared): (Vec<_>, Vec<_>) =
        scheduled.map(|it| &it.0).partition(|it| file.tenants.contains(&it.tenant));
    for name in occupancy.in_use().chain(spared).filter(|it| !is_bound(config, file, &it.tenant)) {
        let tenant = &name.tenant;
        if is_rehearsal && file.tenants.contains(tenant) {
            ensure!(config.map.restored(tenant) == Some(Restored::Rehearsal), NO_REHEARSAL);
        }
        if chosen.remove(tenant) {
            eprintln!(
                "The tenant `{tenant}` is in use, since it has {}. So it is not shut, and this file \
                 runs no `after_restore` there.",
                printable(&name.to_string())
            );
        }
    }
    for name in unsure {
        if chosen.contains(&name.tenant) && !is_bound(config, file, &name.tenant) {
            let reason = format!(
                "`{}` would be shut, but may be in use: {name} has a schedule, and data or work",
                name.tenant
            );
            doubts.raise(Doubt::ScheduledObjects, reason);
        }
    }
    Ok(chosen)
}

/// Fails as [`shut`] would. A node that is down hears of the import before it serves again, but one that
/// is cut off goes on with what it knows.
pub async fn check_nodes(remote: &Remote, tenants: &Tenants, doubts: &Doubts) -> Result<()> {
    if tenants.is_empty() {
        return Ok(());
    }
    let absent = remote.spread_news().await?;
    require_few(remote, &absent)?;
    // One that answers and cannot save the news serves no client once a peer has told it.
    let reports = remote.reports_of(absent).await;
    let absent = Vec::from_iter(reports.iter().filter(|it| it.1.is_err()).map(|it| it.0));
    let is_down = async |&node: &NodeId| {
        let connecting = TcpStream::connect(remote.config.addresses_of(node).client());
        let connected = tokio::time::timeout(REFUSES_WITHIN, connecting).await;
        matches!(connected, Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused)
    };
    let are_down = join_all(absent.iter().map(is_down)).await;
    let silent = absent.iter().zip(are_down).filter(|(_, is_down)| !is_down).map(|it| it.0);
    let silent = remote.names(silent);
    if !silent.is_empty() {
        let reason = format!(
            "these nodes do not answer, and if they run they would go on serving routes, which may \
             call outside services: {silent}. Reach them, or stop them"
        );
        doubts.raise(Doubt::SilentNodes, reason);
    }
    Ok(())
}

fn require_few(remote: &Remote, absent: &[NodeId]) -> Result<()> {
    ensure!(
        absent.len() <= MEMBERS / 2,
        "start or remove these nodes first: {}",
        remote.names(absent)
    );
    Ok(())
}

/// Returns once any majority of a shard has a node that knows. That tells its peers before it sends them
/// anything else, so no node can lead a restored object unawares.
pub async fn shut(
    remote: &mut Remote,
    tenants: &Tenants,
    since_of: impl Fn(&str) -> Timestamp,
) -> Result<()> {
    for tenant in tenants {
        let since = since_of(tenant);
        match remote.config.map.restored(tenant) {
            Some(Restored::Shut { since: earlier }) if earlier <= since => {}
            // What an earlier file has lost is not reconciled yet.
            stage => {
                let since = stage.and_then(Restored::since).map_or(since, |it| it.min(since));
                set_stage(remote, tenant, Some(Restored::Shut { since })).await?;
            }
        }
    }
    match tenants.is_empty() {
        true => Ok(()),
        false => require_few(remote, &remote.spread_news().await?),
    }
}

/// Once the whole file is in: begins any rehearsal, and says what comes next.
pub async fn end(remote: &mut Remote, tenants: &Tenants, is_rehearsal: bool) -> Result<()> {
    let mut has_rehearsal = false;
    for tenant in tenants {
        if remote.config.map.is_shut(tenant) && is_rehearsal {
            set_stage(remote, tenant, Some(Restored::Rehearsal)).await?;
        }
        has_rehearsal |= remote.config.map.restored(tenant) == Some(Restored::Rehearsal);
        remote.config.advice_on_restore(tenant).inspect(|advice| eprintln!("{advice}"));
    }
    ensure!(has_rehearsal || !is_rehearsal, NO_REHEARSAL);
    Ok(())
}
