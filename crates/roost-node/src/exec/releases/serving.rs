//! The releases that a node runs at one deploy number, and which object has which.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_config::{Bundle, ClusterConfig, Share, TenantApp};
use roost_sdk::App;
use roost_sdk::runtime::{Classes, DeployNumber};

use super::{Running, Tenant};

#[derive(Default)]
pub struct Serving {
    pub deploy: DeployNumber,
    /// By tenant.
    pub apps: BTreeMap<String, ServedApp>,
    /// For the objects that may run no code here.
    pub nothing: Arc<Running>,
}

#[derive(Clone)]
pub struct ServedApp {
    /// The app's last change, or none if a release of it is not loaded. It then runs neither.
    pub deploy: DeployNumber,
    agreed: Arc<TenantApp>,
    pub live: Option<Arc<Running>>,
    trial: Option<(Arc<Running>, Share)>,
}

impl Serving {
    /// A tenant whose app has not changed keeps its counts.
    pub fn next(
        &self,
        config: &ClusterConfig,
        loaded: impl Fn(&Bundle) -> Option<Arc<App>>,
        tenant: impl Fn(&str) -> Arc<Tenant>,
    ) -> Self {
        let serve = |(name, agreed): (&String, &TenantApp)| {
            let run = |bundle: &Bundle| {
                Some(Arc::new(Running::new(bundle.id(), loaded(bundle)?, agreed, tenant(name))))
            };
            let unchanged = self.apps.get(name).filter(|it| it.deploy == agreed.deploy);
            (name.clone(), unchanged.cloned().unwrap_or_else(|| ServedApp::of(agreed, run)))
        };
        let (apps, nothing) = (config.apps.iter().map(serve).collect(), Arc::clone(&self.nothing));
        Self { deploy: config.latest_deploy(), apps, nothing }
    }

    /// `None` if the object is for compiled-in code.
    pub fn choose(&self, tenant: &str, class: &str, id: &str) -> Option<&Arc<Running>> {
        let app = self.apps.get(tenant)?;
        match app.agreed.owns(class) {
            true => app.choose(class, id).or(Some(&self.nothing)),
            false => (!app.agreed.is_compiled_in(class)).then_some(&self.nothing),
        }
    }
}

impl ServedApp {
    fn of(agreed: &TenantApp, run: impl Fn(&Bundle) -> Option<Arc<Running>>) -> Self {
        let all = agreed.running().map(run).collect::<Option<Vec<_>>>();
        let deploy = if all.is_some() { agreed.deploy } else { DeployNumber::NONE };
        let mut all = all.into_iter().flatten();
        let (live, trial) =
            (all.next(), all.next().zip(agreed.trial.as_ref().map(|it| it.share())));
        Self { deploy, agreed: agreed.clone().into(), live, trial }
    }

    /// The one on trial comes last.
    pub fn running(&self) -> impl Iterator<Item = &Arc<Running>> {
        self.live.iter().chain(self.trial.iter().map(|it| &it.0))
    }

    /// A class that only one of the two releases has runs in that one.
    fn choose(&self, class: &str, id: &str) -> Option<&Arc<Running>> {
        let has_class = |running: &&Arc<Running>| running.class(class).is_some();
        let live = self.live.as_ref().filter(has_class);
        let Some((trial, share)) = self.trial.as_ref().filter(|it| has_class(&&it.0)) else {
            return live;
        };
        live.filter(|_| !share.has(class, id)).or(Some(trial))
    }
}
