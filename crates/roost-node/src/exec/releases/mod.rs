//! Runs the apps that tenants have deployed, beside the classes that are compiled in.
//!
//! The configuration says which releases are in use. A node switches to each deploy as it hears of it,
//! and the core keeps each object from going back to an earlier one. A tenant whose release the node has
//! not loaded runs no code there until it has, and holds up no other tenant.

pub mod console;
mod cpu_quota;
pub(crate) mod fetch;
mod loader;
mod running;
mod serving;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use roost_config::{ClusterConfig, NodeFolder};
use roost_sdk::App;
use roost_sdk::runtime::{
    Call, Caller, Claims, ClassInfo, Classes, Completion, DeployNumber, Failure, Invocation,
    Release,
};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use self::loader::Loader;
pub use self::loader::{LoadFailure, Loaded, tenants_with_old_sdk};
pub use self::running::Usage;
pub(crate) use self::running::{Running, Tenant};
use self::serving::Serving;

pub(crate) struct Releases {
    pub compiled: App,
    serving: ArcSwap<Serving>,
    /// That of `serving`, and set just after it. While nothing is deployed, this is all that a call reads.
    latest: AtomicU64,
    /// How often `serving` has changed. It is set last.
    revision: AtomicU64,
    has_switched: Notify,
    tenants: Mutex<BTreeMap<String, Arc<Tenant>>>,
    /// By tenant: why a release that it runs could not be loaded.
    pub failures: Mutex<BTreeMap<String, LoadFailure>>,
    pub loader: Loader,
    /// At some time since the node started.
    pub were_all_loaded: AtomicBool,
}

/// What a node runs of one tenant's app.
#[derive(Serialize, Deserialize)]
pub struct ReleaseReport {
    /// The app's last change, if the node serves that.
    pub deploy: DeployNumber,
    /// By release, since that change or the node's start.
    pub usage: BTreeMap<String, Usage>,
}

/// Why some of a tenant's work waits on a node.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AppTrouble {
    CannotLoad(String),
    /// The release in use lacks these, which another has brought.
    LacksMembers(Vec<String>),
}

impl Releases {
    /// Loads the releases in use whose files the folder has. So a node that has only restarted never
    /// leads a shard without them.
    pub fn open(folder: &NodeFolder, compiled: App) -> Self {
        let (serving, latest, revision, has_switched, tenants, failures, were_all_loaded) =
            Default::default();
        let (loader, config) = (Loader::of(folder), folder.config());
        for (tenant, app) in &config.apps {
            if let Err(why) = app.running().try_for_each(|it| loader.load_local(it).map(drop)) {
                tracing::info!(tenant, %why, "an app waits until peers have sent it");
            }
        }
        let releases = Self {
            compiled,
            serving,
            latest,
            revision,
            has_switched,
            tenants,
            failures,
            loader,
            were_all_loaded,
        };
        releases.switch(&config);
        releases
    }

    /// Runs what the configuration says, as far as that is loaded. Returns whether any code has changed.
    /// One caller at a time may call it.
    pub fn switch(&self, config: &ClusterConfig) -> bool {
        for name in config.apps.keys() {
            self.tenant(name).cpu.set(config.quota_of(name).cpu_percent);
        }
        let old = self.serving.load_full();
        let new = old.next(config, |it| self.loader.loaded(it), |it| self.tenant(it));
        let deploys =
            |it: &Serving| (it.deploy, Vec::from_iter(it.apps.values().map(|it| it.deploy)));
        if deploys(&new) == deploys(&old) {
            return false;
        }
        self.serving.store(new.into());
        self.latest.store(config.latest_deploy().0, Ordering::Release);
        self.revision.fetch_add(1, Ordering::Release);
        self.has_switched.notify_waiters();
        true
    }

    /// The last change of the tenant's app that this node serves.
    pub fn deploy_of(&self, tenant: &str) -> DeployNumber {
        self.serving.load().apps.get(tenant).map_or(DeployNumber::NONE, |it| it.deploy)
    }

    pub async fn until_serving(&self, tenant: &str, deploy: DeployNumber) {
        while let has_switched = self.has_switched.notified()
            && self.deploy_of(tenant) < deploy
        {
            has_switched.await;
        }
    }

    pub fn tenant(&self, name: &str) -> Arc<Tenant> {
        let new = || Tenant { name: name.into(), ..Tenant::default() }.into();
        Arc::clone(self.tenants.lock().entry(name.into()).or_insert_with(new))
    }

    /// The tenant, if its app has used up its share of CPU time for now.
    pub fn over_quota(&self, tenant: &str) -> Option<Arc<Tenant>> {
        let serving = self.serving.load();
        Some(&serving.apps.get(tenant)?.live.as_ref()?.tenant)
            .filter(|it| it.cpu.is_used_up())
            .cloned()
    }

    /// The release for the object, which may lack its class. `None` if it is for compiled-in code.
    pub fn of_object(&self, tenant: &str, class: &str, id: &str) -> Option<Arc<Running>> {
        self.choose(tenant, class, id).map(|(_, running)| running)
    }

    /// The release that serves the tenant's routes.
    pub fn live(&self, tenant: &str) -> Option<Arc<Running>> {
        self.serving.load().apps.get(tenant)?.live.clone()
    }

    /// A release with no code.
    pub fn nothing(&self) -> Arc<Running> {
        Arc::clone(&self.serving.load().nothing)
    }

    pub fn all(&self) -> Vec<Arc<Running>> {
        self.serving.load().apps.values().flat_map(|it| it.running().cloned()).collect()
    }

    pub fn report(&self, tenant: &str) -> ReleaseReport {
        let serving = self.serving.load();
        let app = serving.apps.get(tenant);
        let usage = app.iter().flat_map(|it| it.running()).map(|it| (it.id.clone(), it.usage()));
        ReleaseReport {
            deploy: app.map_or(DeployNumber::NONE, |it| it.deploy),
            usage: usage.collect(),
        }
    }

    /// By tenant.
    pub fn troubles(&self) -> BTreeMap<String, AppTrouble> {
        let mut troubles = BTreeMap::new();
        for (tenant, app) in &self.serving.load().apps {
            let members = app.running().last().map(|it| it.gaps.missing_members());
            let lack = members.filter(|it| !it.is_empty()).map(AppTrouble::LacksMembers);
            let failure = self.failures.lock().get(tenant).map(ToString::to_string);
            let failure = failure.filter(|_| app.deploy == DeployNumber::NONE);
            troubles.extend(
                failure.map(AppTrouble::CannotLoad).or(lack).map(|it| (tenant.clone(), it)),
            );
        }
        troubles
    }

    /// By tenant: all that the live release or the one on trial lacks of the others.
    pub fn lacks(&self) -> BTreeMap<String, BTreeSet<String>> {
        let mut lacks = BTreeMap::<_, BTreeSet<_>>::new();
        for (tenant, app) in &self.serving.load().apps {
            for part in app.running().flat_map(|it| it.gaps.missing_with_work()) {
                lacks.entry(tenant.clone()).or_default().insert(part);
            }
        }
        lacks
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
    fn effect_timeout(&self, name: &str) -> std::time::Duration {
        self.compiled.effect_timeout(name)
    }

    fn effect_limits(&self, name: &str) -> roost_sdk::runtime::EffectLimits {
        self.compiled.effect_limits(name)
    }

    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.compiled.class(name)
    }

    fn admits(&self, object: (&str, &str), call: &Call, asker: (&Caller, &Claims)) -> bool {
        self.compiled.admits(object, call, asker)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        self.compiled.invoke(invocation)
    }

    fn latest_deploy(&self) -> DeployNumber {
        DeployNumber(self.latest.load(Ordering::Acquire))
    }

    fn revision(&self) -> u64 {
        self.revision.load(Ordering::Acquire)
    }

    fn release_of(&self, tenant: &str, class: &str, id: &str) -> Option<Release> {
        self.choose(tenant, class, id).map(|(deploy, classes)| Release { deploy, classes })
    }
}
