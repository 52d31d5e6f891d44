//! Puts a stored release in force. Nothing changes until most nodes of the metros that answer have loaded
//! it, and the cluster has agreed that it fits the stored data. The others catch up by themselves.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use roost_client::Method;
use roost_config::{AppChange, Bundle, ClusterConfig, ConfigChange, Deploy, TenantApp};
use roost_core::ids::{NodeId, SiteId};
use roost_node::admin::apps;
use roost_node::admin::releases::LoadState;
use roost_node::exec::releases::LoadFailure;
use roost_sdk::old_sdk::OldSdk;
use roost_sdk::shape::Description;

use super::{changes, class_names};
use crate::remote::Remote;

/// A node's first release has it compile the engine, which takes seconds even on an idle machine.
const LOADS_WITHIN: Duration = Duration::from_secs(120);
/// Once enough nodes are ready, the rest get as long again and this much. One may have a hung disk.
const STRAGGLERS_WITHIN: Duration = Duration::from_secs(10);

pub struct Rollout<'a> {
    pub tenant: &'a str,
    pub bundle: Bundle,
    pub percent: u8,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Deploy,
    Rollback,
    /// It takes a release with an old SDK too, whose data then waits for a deploy.
    Import,
}

pub struct RolledOut {
    /// The nodes that do not serve it yet.
    pub absent: Vec<NodeId>,
    description: Description,
}

impl RolledOut {
    /// What the tenant's other releases have brought and this one lacks. Nothing else tells of it until work waits.
    pub fn lacks(&self, remote: &Remote, tenant: &str) -> Option<String> {
        lacks_of("It", &self.description, remote.config.apps.get(tenant)?)
    }

    /// The same of the live release, beside one on trial.
    pub async fn live_lacks(remote: &Remote, tenant: &str) -> Option<String> {
        let app = remote.config.apps.get(tenant).filter(|it| it.trial.is_some())?;
        match Rollout::describe_live(remote, tenant, app).await {
            Some(live) => lacks_of("The live release", &live, app),
            None => Some("`roost status` names what the live release lacks.".into()),
        }
    }
}

fn lacks_of(subject: &str, release: &Description, app: &TenantApp) -> Option<String> {
    let missing = app.shapes.gaps_of(release).missing_with_work();
    (!missing.is_empty()).then(|| {
        format!(
            "{subject} lacks what other releases have: {}. Work for those, and calls that could lose \
             such a property, wait for a release that has them. `roost retire` lets a property or an argument go.",
            missing.join(", ")
        )
    })
}

impl Rollout<'_> {
    pub async fn describe(remote: &Remote, tenant: &str, bundle: &Bundle) -> Result<Description> {
        Ok(load_everywhere(remote, tenant, bundle, Purpose::Import).await?.0)
    }

    /// `None` if there is no live release, or the node that is asked has not loaded it.
    pub async fn describe_live(
        remote: &Remote,
        tenant: &str,
        app: &TenantApp,
    ) -> Option<Description> {
        match super::ask(remote, tenant, "load", app.live.as_ref()?).await {
            Ok(LoadState::Loaded(live) | LoadState::OldSdk(live)) => Some(*live),
            _ => None,
        }
    }

    pub async fn live_has_old_sdk(remote: &Remote, tenant: &str) -> bool {
        let Some(live) = remote.config.apps.get(tenant).and_then(|it| it.live.as_ref()) else {
            return false;
        };
        matches!(super::ask(remote, tenant, "load", live).await, Ok(LoadState::OldSdk(_)))
    }

    /// Makes the checks of [`Self::carry_out`], and returns the configuration that it would leave.
    pub async fn rehearse(&self, remote: &Remote) -> Result<ClusterConfig> {
        let (description, _) =
            load_everywhere(remote, self.tenant, &self.bundle, self.purpose).await?;
        let (contested, supposed) = self.suppose(&remote.config, &description)?;
        class_names::check(remote, self.tenant, &contested).await?;
        Ok(supposed)
    }

    pub async fn carry_out(self, remote: &mut Remote) -> Result<RolledOut> {
        const UNCHANGED: &str = "nothing was changed";

        let tenant = self.tenant;
        let (description, ready) =
            load_everywhere(remote, tenant, &self.bundle, self.purpose).await.context(UNCHANGED)?;
        let (contested, _) = self.suppose(&remote.config, &description).context(UNCHANGED)?;
        let recorded = with_replaced_results(remote, tenant, &description).await;
        let record = async |remote: &mut Remote| {
            let change = self.change(&remote.config, &recorded).context(UNCHANGED)?;
            let unknown = "it may or may not have been deployed: `roost releases` tells";
            changes::record(remote, tenant, change).await.context(unknown)
        };
        class_names::take(remote, tenant, &contested, record).await?;
        Ok(RolledOut { absent: changes::nodes_behind(remote, tenant, ready).await, description })
    }

    /// The names that the release must take first, and `config` as it would be with the release.
    fn suppose(
        &self,
        config: &ClusterConfig,
        description: &Description,
    ) -> Result<(Vec<String>, ClusterConfig)> {
        let (tenant, classes) = (self.tenant, description.manifest.classes.keys());
        let contested = class_names::contested(config, tenant, classes);
        let mut supposed = config.clone();
        class_names::suppose_taken(&mut supposed, tenant, &contested)?;
        let change = self.change(&supposed, description)?;
        supposed.apply(ConfigChange::App { tenant: tenant.into(), change })?;
        Ok((contested, supposed))
    }

    /// Fails if the cluster would refuse it.
    fn change(&self, config: &ClusterConfig, description: &Description) -> Result<AppChange> {
        let Self { tenant, ref bundle, percent, purpose } = *self;
        let is_rollback = purpose == Purpose::Rollback;
        let TenantApp { deploy: after, shapes, .. } =
            config.apps.get(tenant).cloned().unwrap_or_default();
        let change = |description| {
            let (bundle, ends) = (bundle.clone(), Default::default());
            AppChange::Deploy(
                Deploy {
                    after,
                    bundle,
                    description,
                    percent,
                    is_rollback,
                    ends,
                    author: None,
                    precedes_import: false,
                }
                .into(),
            )
        };
        let description = description.clone();
        // With its keys, a release would be another build to a record that 0.3.0 made.
        let keyless = description.without_keys();
        let is_of_0_3 = shapes.has_details_of(&keyless);
        let described = change(Some(if is_of_0_3 { keyless } else { description }));
        let proposal = ConfigChange::App { tenant: tenant.into(), change: described.clone() };
        let with_it = config.with_proposal(&proposal)?;
        Ok(if with_it.apps[tenant].shapes == shapes { change(None) } else { described })
    }
}

/// A release that was deployed before `finish-upgrade` has its results recorded by the one that replaces it.
async fn with_replaced_results(
    remote: &Remote,
    tenant: &str,
    release: &Description,
) -> Description {
    let mut release = release.clone();
    let Some(app) = remote.config.apps.get(tenant) else { return release };
    for bundle in app.running() {
        if let Ok(LoadState::Loaded(replaced)) = super::ask(remote, tenant, "load", bundle).await {
            app.shapes.bring_results(&mut release, &replaced);
        }
    }
    release
}

/// Returns what the release stores, and the nodes that have it ready.
async fn load_everywhere(
    remote: &Remote,
    tenant: &str,
    bundle: &Bundle,
    purpose: Purpose,
) -> Result<(Description, Vec<NodeId>)> {
    let (mut loading, began) = (Vec::from_iter(remote.config.nodes()), Instant::now());
    let (mut described, mut ready, mut absence, count) = (None, Vec::new(), None, loading.len());
    let (mut silent, mut has_asked_again) = (Vec::new(), false);
    let (mut answering, mut are_enough, mut limit) = (BTreeSet::new(), false, LOADS_WITHIN);
    while !loading.is_empty() && began.elapsed() < limit {
        let asked = std::mem::take(&mut loading);
        for (node, state) in
            remote.call_each(asked, Method::PUT, &apps::path(tenant, "load"), bundle).await
        {
            let name = remote.name(node);
            answering.extend(state.is_ok().then(|| remote.config.map.node(node).site));
            match state {
                Ok(LoadState::Loading) => loading.push(node),
                Ok(LoadState::OldSdk(_)) if purpose != Purpose::Import => bail!(OldSdk),
                Ok(LoadState::Loaded(description) | LoadState::OldSdk(description)) => {
                    described = Some(*description);
                    ready.push(node);
                }
                Ok(LoadState::Failed(LoadFailure::Unusable(why))) => {
                    bail!("the release does not load on {name}: {why}")
                }
                Ok(LoadState::Failed(why)) => absence = Some(format!("{name}: {why}")),
                Err(why) => {
                    absence = Some(format!("{name}: {why}"));
                    silent.push(node);
                }
            }
        }
        are_enough = 2 * ready.len() > nodes_in_metros_of(&remote.config, &answering);
        if are_enough {
            limit = limit.min(2 * began.elapsed() + STRAGGLERS_WITHIN);
        }
        // A node that is well closes all its connections once, after a pause or a jump of its clock.
        if loading.is_empty() && 2 * ready.len() <= count && !has_asked_again {
            (loading, has_asked_again) = (std::mem::take(&mut silent), true);
        }
    }
    let absence = absence.unwrap_or_else(|| format!("the others take over {LOADS_WITHIN:?}"));
    let described = described.filter(|_| are_enough);
    let too_few = || format!("only {} of {count} nodes have loaded it ({absence})", ready.len());
    Ok((described.with_context(too_few)?, ready))
}

fn nodes_in_metros_of(config: &ClusterConfig, sites: &BTreeSet<SiteId>) -> usize {
    let map = &config.map;
    let is_near =
        |&node: &NodeId| sites.iter().any(|&it| map.share_a_metro(it, map.node(node).site));
    config.nodes().filter(is_near).count()
}
