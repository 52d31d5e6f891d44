//! Lets a tenant's app have the names of compiled-in classes. [`ClassNames`](roost_config::ClassNames) has the rule.

use std::collections::BTreeSet;
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use roost_client::Method;
use roost_config::{AppChange, Claim, ClusterConfig, ConfigChange, TenantApp};
use roost_core::owner::backup::Filter;
use roost_node::control::catalog::Name;
use roost_node::control::claims::CLAIM_LASTS;
use tokio::time::timeout;

use super::changes;
use crate::objects::{Batch, Catalog};
use crate::remote::{Gateways, Remote};

const IN_USE: &str = "/v1/admin/in-use";

/// Those of the names that the tenant's app may not have yet.
pub fn contested<'a>(
    config: &ClusterConfig,
    tenant: &str,
    classes: impl Iterator<Item = &'a String>,
) -> Vec<String> {
    let may_take = |class| config.apps.get(tenant).is_some_and(|it| it.may_take(class));
    classes
        .filter(|it| config.shapes.stored_class(it).is_some() && !may_take(it))
        .cloned()
        .collect()
}

/// Makes the configuration as [`take`] would, to try a change on it.
pub fn suppose_taken(config: &mut ClusterConfig, tenant: &str, classes: &[String]) -> Result<()> {
    for claim in [Claim::Asked, Claim::Granted].into_iter().filter(|_| !classes.is_empty()) {
        let change = step(config, tenant, classes, Some(claim));
        config.apply(ConfigChange::App { tenant: tenant.into(), change })?;
    }
    Ok(())
}

/// Gets the names granted, for `make_use` to record a change that has them. If either fails, the tenant
/// keeps the compiled-in classes.
pub async fn take(
    remote: &mut Remote,
    tenant: &str,
    classes: &[String],
    make_use: impl AsyncFnOnce(&mut Remote) -> Result<()>,
) -> Result<()> {
    if classes.is_empty() {
        return make_use(remote).await;
    }
    // This first look keeps a class from being closed even for a moment, if that could lead nowhere.
    check(remote, tenant, classes).await?;
    let taken = async {
        obtain_grant(remote, tenant, classes).await.with_context(|| rule_for(classes))?;
        make_use(remote).await
    };
    let taken = taken.await;
    if taken.is_err()
        && let Err(why) = give_up(remote, tenant, classes).await
    {
        eprintln!("The nodes will open the compiled-in classes again, since this cannot: {why:#}");
    }
    taken
}

async fn obtain_grant(remote: &mut Remote, tenant: &str, classes: &[String]) -> Result<()> {
    let claim =
        |after, claim| AppChange::Claim { after, classes: classes.into(), claim: Some(claim) };
    changes::record(remote, tenant, step(&remote.config, tenant, classes, Some(Claim::Asked)))
        .await?;
    let mut after = remote.config.apps[tenant].deploy;
    {
        let mut verdict = pin!(async {
            require_every_node(remote, tenant).await?;
            require_unused(remote, tenant, classes).await
        });
        loop {
            if let Ok(verdict) = timeout(CLAIM_LASTS / 2, &mut verdict).await {
                break verdict?;
            }
            let again = claim(after, Claim::Asked);
            after = super::ask::<TenantApp>(remote, tenant, "change", &again).await?.deploy;
        }
    }
    changes::record(remote, tenant, claim(after, Claim::Granted)).await
}

async fn give_up(remote: &mut Remote, tenant: &str, classes: &[String]) -> Result<()> {
    // Another change of the app may be what went wrong.
    remote.config = remote.agreed_config().await?;
    changes::make(remote, tenant, step(&remote.config, tenant, classes, None)).await.map(drop)
}

/// Fails if [`take`] would now, and changes nothing.
pub async fn check(remote: &Remote, tenant: &str, classes: &[String]) -> Result<()> {
    if classes.is_empty() {
        return Ok(());
    }
    require_unused(remote, tenant, classes).await.with_context(|| rule_for(classes))?;
    require_every_node(remote, tenant).await.with_context(|| rule_for(classes))
}

fn rule_for(classes: &[String]) -> String {
    format!(
        "the nodes have a compiled-in `{}`. An app can take such a name only by an admin's command, with \
         every node up, and while its tenant has no object of that class",
        classes.join("` and `")
    )
}

/// For a tenant that has never had an object, and to which compiled-in classes are closed. Its deployers
/// can then use any of their names.
pub async fn take_all_for_new(remote: &mut Remote, tenant: &str) -> Result<()> {
    let classes = contested(&remote.config, tenant, remote.config.shapes.all_class_names());
    changes::record(remote, tenant, step(&remote.config, tenant, &classes, Some(Claim::Asked)))
        .await?;
    require_every_node(remote, tenant).await?;
    changes::record(remote, tenant, step(&remote.config, tenant, &classes, Some(Claim::Granted)))
        .await
}

/// Fails if objects that compiled-in code has written would not be run by it.
pub fn require_compiled_in(config: &ClusterConfig, tenant: &str, class: &str) -> Result<()> {
    ensure!(
        config.apps.get(tenant).is_none_or(|it| !it.owns(class)),
        "its `{class}` of the tenant `{tenant}` is the compiled-in class, and here that tenant's app has the name"
    );
    ensure!(
        config.is_compiled_in(tenant, class),
        "it has objects of the compiled-in class `{class}`: run `roost tenant set {tenant} --compiled-in yes` first"
    );
    Ok(())
}

fn step(
    config: &ClusterConfig,
    tenant: &str,
    classes: &[String],
    claim: Option<Claim>,
) -> AppChange {
    let after = config.apps.get(tenant).map(|it| it.deploy).unwrap_or_default();
    AppChange::Claim { after, classes: classes.into(), claim }
}

pub async fn require_every_node(remote: &Remote, tenant: &str) -> Result<()> {
    let behind = changes::nodes_behind(remote, tenant, remote.config.nodes().collect()).await;
    ensure!(behind.is_empty(), "these nodes are down or behind: {}", remote.names(&behind));
    Ok(())
}

async fn require_unused(remote: &Remote, tenant: &str, classes: &[String]) -> Result<()> {
    // A listing would try for a long time with a token that cannot make one.
    let no_names: [Name; 0] = [];
    remote.client()?.request::<Vec<Name>>(Method::PUT, IN_USE, &no_names).await?;
    let (gateways, classes) = (Gateways::new(remote), BTreeSet::from_iter(classes));
    let filter = Filter { tenant: Some(tenant.into()), ..Filter::default() };
    for batch in Catalog::gather(remote, &filter).await?.batches() {
        let Batch { node, mut names } = batch?;
        names.retain(|name| classes.contains(&name.class));
        if !names.is_empty()
            && let [name, ..] =
                &gateways.near(node)?.request::<Vec<Name>>(Method::PUT, IN_USE, &names).await?[..]
        {
            bail!("{} exists", crate::output::printable(&name.to_string()));
        }
    }
    Ok(())
}
