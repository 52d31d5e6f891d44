//! Runs the apps that tenants have deployed, beside the classes that are compiled in.
//!
//! The configuration says which releases are in use. A node loads them all and then switches at once,
//! so it is always at exactly one deploy number. The core keeps each object from going back to a
//! lower one. Until the node has switched, it serves with the releases that it had.

#[cfg(feature = "typescript")]
mod fetch;
mod loader;
mod returns;
mod serving;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use roost_sdk::App;
use roost_sdk::runtime::{
    ClassInfo, Classes, Completion, DeployNumber, Failure, Invocation, Release,
};
use serde::{Deserialize, Serialize};

pub use self::loader::LoadFailure;
use self::loader::Loader;
use self::returns::Returns;
use self::serving::Serving;
pub use self::serving::Usage;
pub(crate) use self::serving::{LoadedApps, Running};
use crate::config::{ClusterConfig, NodeFolder};

pub(crate) struct Releases {
    pub compiled: App,
    serving: ArcSwap<Serving>,
    /// That of `serving`, and set just after it. While nothing is deployed, this is all that a call reads.
    latest: AtomicU64,
    pub loader: Loader,
    pub returns: Arc<Returns>,
}

/// What a node runs.
#[derive(Serialize, Deserialize)]
pub struct ReleaseReport {
    pub deploy: DeployNumber,
    /// By tenant and by release, since the tenant's last deploy or the node's start.
    pub usage: BTreeMap<String, BTreeMap<String, Usage>>,
}

impl Releases {
    /// Loads the releases in use if the folder has their files, which takes seconds. So a node that has
    /// only restarted never leads a shard without them.
    pub fn open(folder: &NodeFolder, compiled: App) -> Self {
        let (serving, latest, returns) = Default::default();
        let releases = Self { compiled, serving, latest, loader: Loader::of(folder), returns };
        let config = folder.config();
        let bundles = config.apps.values().flat_map(|it| it.running());
        let apps = bundles.map(|it| Ok((it.clone(), releases.loader.load_local(it)?)));
        match apps.collect::<anyhow::Result<_>>() {
            Ok(apps) => releases.switch(&config, &apps),
            Err(why) => tracing::info!(%why, "the deployed apps wait until peers have sent them"),
        }
        releases
    }

    /// `apps` has each release that the configuration runs.
    pub fn switch(&self, config: &ClusterConfig, apps: &LoadedApps) {
        let serving = self.serving.load().next(config, apps, &self.returns);
        self.serving.store(serving.into());
        self.latest.store(config.latest_deploy().0, Ordering::Release);
    }

    /// The release that runs the object, unless its class is compiled in or unknown.
    pub fn of_object(&self, tenant: &str, class: &str, id: &str) -> Option<Arc<Running>> {
        self.choose(tenant, class, id).map(|(_, running)| running)
    }

    /// The release that serves the tenant's routes.
    pub fn live(&self, tenant: &str) -> Option<Arc<Running>> {
        self.serving.load().live(tenant).cloned()
    }

    pub fn all(&self) -> Vec<Arc<Running>> {
        self.serving.load().all().map(|(_, running)| Arc::clone(running)).collect()
    }

    pub fn report(&self) -> ReleaseReport {
        let (deploy, mut usage) = (self.latest_deploy(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for (tenant, running) in self.serving.load().all() {
            usage.entry(tenant.clone()).or_default().insert(running.id.clone(), running.usage());
        }
        ReleaseReport { deploy, usage }
    }

    fn choose(&self, tenant: &str, class: &str, id: &str) -> Option<(DeployNumber, Arc<Running>)> {
        if self.latest_deploy() == DeployNumber::NONE {
            return None;
        }
        let serving = self.serving.load();
        Some((serving.deploy, Arc::clone(serving.choose(tenant, class, id)?)))
    }
}

impl Classes for Releases {
    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.compiled.class(name)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        self.compiled.invoke(invocation)
    }

    fn latest_deploy(&self) -> DeployNumber {
        DeployNumber(self.latest.load(Ordering::Acquire))
    }

    fn release_of(&self, tenant: &str, class: &str, id: &str) -> Option<Release> {
        self.choose(tenant, class, id).map(|(deploy, classes)| Release { deploy, classes })
    }
}
