//! All that a tenant's behaviour rests on besides its objects, and what a restore does about each.
//!
//! What only restricts a tenant, or is its own record, comes back with the import. What lets anyone in or
//! out may have been withdrawn since the export, or may not suit the new network. So an export only notes
//! that, and `roost resume` names whatever the new cluster lacks.
//!
//! State lies in three places. [`ClusterConfig::setup_of`] takes the configuration and the nodes' settings
//! apart, so a new field does not compile until it has its line there. [`OWN_CLASSES`] has Roost's own
//! objects, and a test holds it to a node's. Blocks, in the nodes' folders, come back with the import.

use std::collections::BTreeSet;

use roost_core::time::Timestamp;
use serde::{Deserialize, Serialize};

use super::{ClusterConfig, ClusterSettings, KeySet, OwnSettings, Quota, TenantApp, TokenKey};

/// What a restore does about the objects of each of Roost's own classes.
pub const OWN_CLASSES: [(&str, &str); 7] = [
    ("roost_allowance", "nothing: it counts an hour's uploads to this cluster"),
    ("roost_bookmark", "brought: the places of `roost each`"),
    ("roost_file", "brought with the app, if a running release has it"),
    ("roost_files", "nothing: it lists the files that this cluster stores"),
    ("roost_key_set", "nothing: it is fetched again"),
    ("roost_ledger", "as the configuration is"),
    ("roost_secrets", "named, since no export holds a secret"),
];

/// Nothing is missing of the default, which stands for an unknown one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct TenantSetup {
    pub quota: Quota,
    pub uses_compiled_in: Option<bool>,
    /// The ids of its releases.
    pub live: Option<String>,
    pub trial: Option<String>,
    pub has_backup: bool,
    /// Its own. The operator's belong to a cluster.
    pub token_keys: Vec<TokenKey>,
    pub key_sets: Vec<KeySet>,
    pub cors_origins: BTreeSet<String>,
    pub trusted_proxies: BTreeSet<String>,
    pub private_hosts: BTreeSet<String>,
    /// Their names.
    pub secrets: BTreeSet<String>,
    /// The import brings this.
    pub tokens_void_before: Option<Timestamp>,
}

/// Something that a tenant had, and has not now.
#[derive(Debug, PartialEq)]
pub enum Missing {
    Release,
    /// By its id. The release that was live beside it still is.
    Trial(String),
    Backup,
    /// By its id, or a key set by its URL.
    Key(String),
    Secret(String),
    /// As the command that sets it, after `roost`.
    Setting(String),
}

impl ClusterConfig {
    /// With all that any of `nodes` has in its own settings, where those hold.
    pub fn setup_of(
        &self,
        tenant: &str,
        nodes: &[OwnSettings],
        secrets: BTreeSet<String>,
    ) -> TenantSetup {
        let Self {
            token_keys,
            key_sets,
            tokens_void_before,
            settings: ClusterSettings { cors_origins, trusted_proxies, private_hosts },
            apps,
            // As `quota_of` reads it.
            tenants: _,
            // As `backup` reads it. The others are history.
            changes: _,
            // The import brings these, with all that is retired in them.
            shapes: _,
            // The export has the floor of versions, each object's place and each tenant's `since`.
            map: _,
            // These are of the cluster's machines.
            format: _,
            id: _,
            mode: _,
            addresses: _,
            authorities: _,
            certificates_void_before: _,
            lost: _,
        } = self;
        let TenantApp {
            // The import brings it, unless the file has only one class.
            live,
            // As `may_use_compiled_in` reads it. The import takes the classes' names anew.
            names: _,
            // The import ends it, and keeps the spans that it gave.
            trial,
            // The import brings these.
            shapes: _,
            past_spans: _,
            // These are history.
            deploy: _,
            earlier: _,
            undone: _,
            authors: _,
            secret_changes: _,
        } = apps.get(tenant).cloned().unwrap_or_default();
        let mut own = [const { BTreeSet::new() }; 3];
        for OwnSettings { cors_origins, trusted_proxies, private_hosts } in nodes.iter().cloned() {
            own[0].extend(cors_origins);
            own[1].extend(Vec::from(trusted_proxies));
            own[2].extend(private_hosts);
        }
        let [own_origins, own_proxies, own_hosts] = own;
        let agreed_or = |agreed: Option<Vec<String>>, own| agreed.map_or(own, BTreeSet::from_iter);
        let hosts = agreed_or(private_hosts.get(tenant).cloned(), own_hosts);
        let own_keys = token_keys.iter().filter(|it| it.tenant.as_deref() == Some(tenant));
        TenantSetup {
            quota: self.quota_of(tenant),
            uses_compiled_in: Some(self.may_use_compiled_in(tenant)),
            live: live.map(|it| it.id()),
            trial: trial.map(|it| it.bundle.id()),
            has_backup: self.backup().plan.is_some(),
            token_keys: own_keys.cloned().collect(),
            key_sets: key_sets.iter().filter(|it| it.tenant == tenant).cloned().collect(),
            cors_origins: agreed_or(cors_origins.clone(), own_origins),
            trusted_proxies: agreed_or(trusted_proxies.clone().map(Vec::from), own_proxies),
            private_hosts: hosts.iter().map(|it| it.to_ascii_lowercase()).collect(),
            secrets,
            tokens_void_before: tokens_void_before.get(tenant).copied(),
        }
    }
}

impl TenantSetup {
    /// What this has, and `now` has not.
    pub fn missing_from(&self, tenant: &str, now: &Self) -> Vec<Missing> {
        let Self {
            quota: Quota { requests_per_second, cpu_percent },
            uses_compiled_in,
            live,
            trial,
            has_backup,
            token_keys,
            key_sets,
            cors_origins,
            trusted_proxies,
            private_hosts,
            secrets,
            tokens_void_before: _,
        } = self;
        let mut missing = Vec::new();
        missing.extend((live.is_some() && now.live.is_none()).then_some(Missing::Release));
        missing.extend(trial.clone().filter(|_| *live == now.live).map(Missing::Trial));
        missing.extend((*has_backup && !now.has_backup).then_some(Missing::Backup));
        let keys = token_keys.iter().filter(|key| !now.token_keys.iter().any(|it| it.id == key.id));
        let is_same = |a: &KeySet, b: &KeySet| a.url == b.url && a.audience == b.audience;
        let sets = key_sets.iter().filter(|set| !now.key_sets.iter().any(|it| is_same(it, set)));
        missing
            .extend(keys.map(|it| &it.id).chain(sets.map(|it| &it.url)).cloned().map(Missing::Key));
        missing.extend(secrets.difference(&now.secrets).cloned().map(Missing::Secret));

        let mut commands = Vec::new();
        for (name, then, now) in [
            ("cors_origins", cors_origins, &now.cors_origins),
            ("trusted_proxies", trusted_proxies, &now.trusted_proxies),
            (&format!("private_hosts --tenant {tenant}"), private_hosts, &now.private_hosts),
        ] {
            if !then.is_subset(now) && !now.contains("*") {
                commands.push(format!(
                    "set {name} {}",
                    Vec::from_iter(then.union(now).cloned()).join(",")
                ));
            }
        }
        if let (Some(limit), None) = (requests_per_second, now.quota.requests_per_second) {
            commands.push(format!("tenant set {tenant} --requests-per-second {limit}"));
        }
        if let (Some(limit), None) = (cpu_percent, now.quota.cpu_percent) {
            commands.push(format!("tenant set {tenant} --cpu-percent {limit}"));
        }
        if let Some(did) = uses_compiled_in.filter(|&it| Some(it) != now.uses_compiled_in) {
            let word = if did { "yes" } else { "no" };
            commands.push(format!("tenant set {tenant} --compiled-in {word}"));
        }
        missing.extend(commands.into_iter().map(Missing::Setting));
        missing
    }
}
