//! The secrets that this node has read, for as long as the configuration shows no later change.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use foldhash::HashMap;
use roost_config::ClusterConfig;
use roost_sdk::{HiddenSecrets, Secrets};

#[derive(Default)]
pub struct KnownSecrets {
    /// Each as of that many changes.
    by_tenant: ArcSwap<HashMap<String, (u64, Secrets)>>,
    were_all_read: AtomicBool,
}

impl KnownSecrets {
    /// `None` if the tenant has never had any.
    pub fn changes_in(config: &ClusterConfig, tenant: &str) -> Option<u64> {
        config.apps.get(tenant).map(|it| it.secret_changes).filter(|&it| it > 0)
    }

    pub fn get(&self, tenant: &str, changes: u64) -> Option<Secrets> {
        let all = self.by_tenant.load();
        all.get(tenant).filter(|(as_of, _)| *as_of >= changes).map(|(_, secrets)| secrets.clone())
    }

    /// Returns those, or any later ones.
    pub fn keep(&self, tenant: &str, changes: u64, values: &BTreeMap<String, String>) -> Secrets {
        self.by_tenant.rcu(|all| {
            let mut all = (**all).clone();
            let (as_of, secrets) = all.entry(tenant.into()).or_default();
            if *as_of < changes {
                (*as_of, *secrets) = (changes, secrets.changed_to(values.clone()));
            }
            all
        });
        self.get(tenant, changes).expect("a count of changes never falls here")
    }

    /// Whether it has had every tenant's since it started. A later change reaches all nodes at once, and
    /// must not make them all unready.
    pub fn has_had_all(&self, config: &ClusterConfig) -> bool {
        let lacks = |tenant: &String| {
            Self::changes_in(config, tenant).is_some_and(|it| self.get(tenant, it).is_none())
        };
        if !self.were_all_read.load(Relaxed) && !config.apps.keys().any(lacks) {
            self.were_all_read.store(true, Relaxed);
        }
        self.were_all_read.load(Relaxed)
    }

    pub fn to_hide(&self, config: &ClusterConfig, tenant: &str) -> Option<HiddenSecrets> {
        let known = self.get(tenant, Self::changes_in(config, tenant)?);
        Some(known.map_or(HiddenSecrets::Unknown, HiddenSecrets::Known))
    }
}
