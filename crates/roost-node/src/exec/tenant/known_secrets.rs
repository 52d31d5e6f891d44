//! The secrets that this node has read, for as long as the configuration shows no later change.

use arc_swap::ArcSwap;
use foldhash::HashMap;
use roost_config::ClusterConfig;
use roost_sdk::{HiddenSecrets, Secrets};

/// By tenant, each as of that many changes.
#[derive(Default)]
pub struct KnownSecrets(ArcSwap<HashMap<String, (u64, Secrets)>>);

impl KnownSecrets {
    /// `None` if the tenant has never had any.
    pub fn changes_in(config: &ClusterConfig, tenant: &str) -> Option<u64> {
        config.apps.get(tenant).map(|it| it.secret_changes).filter(|&it| it > 0)
    }

    pub fn get(&self, tenant: &str, changes: u64) -> Option<Secrets> {
        let all = self.0.load();
        all.get(tenant).filter(|(as_of, _)| *as_of >= changes).map(|(_, secrets)| secrets.clone())
    }

    pub fn keep(&self, tenant: &str, changes: u64, secrets: &Secrets) {
        self.0.rcu(|all| {
            let mut all = (**all).clone();
            if all.get(tenant).is_none_or(|(as_of, _)| *as_of < changes) {
                all.insert(tenant.into(), (changes, secrets.clone()));
            }
            all
        });
    }

    pub fn to_hide(&self, config: &ClusterConfig, tenant: &str) -> Option<HiddenSecrets> {
        let known = self.get(tenant, Self::changes_in(config, tenant)?);
        Some(known.map_or(HiddenSecrets::Unknown, HiddenSecrets::Known))
    }
}
