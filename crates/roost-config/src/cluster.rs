//! What every node knows of its cluster: the map, the addresses, whom to trust, and the shapes of
//! the stored data.
//!
//! It is the founding state, plus a list of changes that the cluster agreed on in order,
//! plus the nodes that are lost and the waivers. All only grow, so two configurations merge without
//! conflict, and news may come from any peer, late or twice.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use roost_core::cluster::{ClusterMap, Landmarks, MapChange, NodeState, Restored, Waiver};
use roost_core::ids::{NodeId, ShardId, SiteId};
use roost_core::owner::backup::FileId;
use roost_core::time::Timestamp;
use roost_sdk::shape::{Description, Manifest, Misfit, ShapeRecord};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::format::{ConfigFormat, NEWEST};
use super::{
    AppChange, BackupChange, ClusterSettings, ImportOutcome, ImportedFile, KeySet, Setting,
    TenantApp, files,
};

/// Always exists. A request with no token is for it.
pub const DEFAULT_TENANT: &str = "default";
/// No tenant's name starts with an underscore.
pub const SYSTEM_TENANT: &str = "_roost";
/// The name that Roost goes by in a token's `aud`, unless the token's key gives it another.
pub const DEFAULT_AUDIENCE: &str = "roost";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterConfig {
    pub(super) format: ConfigFormat,
    /// Random. Every certificate names it.
    pub id: String,
    pub mode: Mode,
    pub map: Arc<ClusterMap>,
    /// By [`NodeId`].
    pub addresses: Vec<Addresses>,
    /// PEM certificates. There are two while one replaces the other.
    pub authorities: Vec<String>,
    pub token_keys: Vec<TokenKey>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub key_sets: Vec<KeySet>,
    pub tenants: BTreeMap<String, Quota>,
    /// By tenant: when it was added again. Its tokens must be newer, unless its own key has signed them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub tokens_void_before: BTreeMap<String, Timestamp>,
    /// By node: its certificates are good only if they were issued after this.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub certificates_void_before: BTreeMap<NodeId, Timestamp>,
    #[serde(default, skip_serializing_if = "ClusterSettings::is_unset")]
    pub settings: ClusterSettings,
    /// What the builds of the app have stored.
    #[serde(default)]
    pub shapes: ShapeRecord,
    /// By tenant. One stays after its tenant is removed, as the objects do.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub apps: BTreeMap<String, TenantApp>,
    #[serde(rename = "amendments")]
    pub(super) changes: Vec<ConfigChange>,
    pub(super) lost: BTreeSet<NodeId>,
}

/// Fixed at founding: no change or setting can open a production cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    Dev,
    TestBed,
    Production,
}

impl Mode {
    /// Whether links are emulated, faults may be injected, and calls need no token.
    pub fn is_open(self) -> bool {
        self != Self::Production
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Addresses {
    /// For clients, with no trailing slash.
    pub url: String,
    /// For other nodes, as `host:port`.
    pub peer: String,
}

impl Addresses {
    /// The URL's `host:port`.
    pub fn client(&self) -> &str {
        self.url.rsplit('/').next().unwrap_or_default()
    }
}

/// A public key that tokens may be signed with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenKey {
    /// A token's `kid`.
    pub id: String,
    /// The only tenant that it speaks for. `None` is any tenant, and admins too.
    pub tenant: Option<String>,
    pub jwk: serde_json::Value,
    /// What its tokens must have in `aud`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audience: Option<String>,
    /// What its tokens must have as `iss`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issuer: Option<String>,
    /// It is an outside service's, so `role` and `tenant` in its tokens are that service's own claims.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub users_only: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// At each node.
    pub requests_per_second: Option<u32>,
    /// Of one core, for its deployed app at each node. From wire version 6 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cpu_percent: Option<NonZeroU32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ConfigChange {
    Map(MapChange),
    AddNode {
        site: SiteId,
        absent: Vec<NodeId>,
        addresses: Addresses,
        /// Drawn by each run of `roost add`. The ledger takes an equal change for a repeat, and
        /// two runs would then both hand out the one node's identity.
        #[serde(default)]
        nonce: u32,
    },
    SetAuthorities(Vec<String>),
    AddTokenKey(TokenKey),
    RemoveTokenKey(String),
    /// Says whether a tenant's key signs for users only. From wire version 8 on.
    LimitTokenKey {
        id: String,
        users_only: bool,
    },
    /// Shuts nodes out until they get new keys, and fences nobody. From wire version 8 on.
    VoidCertificates {
        nodes: Vec<NodeId>,
        before: Timestamp,
    },
    /// From wire version 8 on.
    Set(Setting),
    SetTenant {
        name: String,
        quota: Quota,
        /// Whether it may use what is compiled in. With `None` it may, unless an earlier change has said
        /// otherwise. From wire version 6 on.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        compiled_in: Option<bool>,
    },
    RemoveTenant(String),
    /// A build, as it was recorded before wire version 5. It is only replayed.
    RecordBuild(Manifest),
    /// The shapes of an export, before its objects come in. Or just news of members that no shape shows.
    RecordImport(ShapeRecord),
    /// A class, field, property or method that builds may leave out.
    Retire(String),
    /// A build to which a node is changing.
    RecordDeploy(Description),
    /// The details of a build that was recorded by its manifest alone.
    RecordRunning(Description),
    /// Before all that an import brings, and after its tenants are shut.
    BeginImport(ImportedFile),
    /// An import has left no id partly imported, or the operator has given it up.
    EndImport {
        file: FileId,
        outcome: ImportOutcome,
    },
    /// From wire version 6 on.
    App {
        tenant: String,
        change: AppChange,
    },
    /// From wire version 6 on.
    Backup(BackupChange),
    /// Before a removed tenant is added again. From wire version 7 on.
    VoidTokens {
        tenant: String,
        before: Timestamp,
    },
    /// From wire version 8 on.
    AddKeySet(KeySet),
    /// For all its audiences. From wire version 8 on.
    RemoveKeySet {
        tenant: String,
        url: String,
    },
}

/// Tells configurations of one cluster apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigVersion {
    #[serde(rename = "amendments")]
    pub changes: usize,
    /// Of the fences and the waivers.
    lost_digest: u64,
}

impl ConfigVersion {
    /// Whether the holder of this version may know something that the other's does not.
    pub fn may_have_news_for(self, other: Self) -> bool {
        self.changes > other.changes || self.lost_digest != other.lost_digest
    }
}

/// What one configuration has that an earlier version may lack.
#[derive(Serialize, Deserialize)]
struct News {
    /// How many changes come before these.
    after: usize,
    #[serde(rename = "amendments")]
    changes: Vec<ConfigChange>,
    lost: BTreeSet<NodeId>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    waivers: Vec<Waiver>,
    /// They go with each fence or waiver, since it takes a witness away. Otherwise each node keeps its own.
    #[serde(default, skip_serializing_if = "Landmarks::is_empty")]
    landmarks: Landmarks,
}

impl ClusterConfig {
    pub fn found(id: String, mode: Mode, map: ClusterMap, addresses: Vec<Addresses>) -> Self {
        assert_eq!(addresses.len(), map.nodes.len(), "every node has addresses");
        Self {
            format: ConfigFormat::of(&map),
            id,
            mode,
            map: Arc::new(map),
            addresses,
            authorities: Vec::new(),
            token_keys: Vec::new(),
            key_sets: Vec::new(),
            tenants: BTreeMap::from([(DEFAULT_TENANT.to_owned(), Quota::default())]),
            tokens_void_before: BTreeMap::new(),
            certificates_void_before: BTreeMap::new(),
            settings: ClusterSettings::default(),
            shapes: ShapeRecord::default(),
            apps: BTreeMap::new(),
            changes: Vec::new(),
            lost: BTreeSet::new(),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            format: u16,
        }

        let text = files::read_text(path)?;
        let damaged = || format!("{} is damaged; copy another node's", path.display());
        let Header { format } = serde_json::from_str(&text).with_context(damaged)?;
        let path = path.display();
        ensure!(
            (1..=NEWEST).contains(&format),
            "{path} has format {format}, and this release knows 1 to {NEWEST}"
        );
        let config: Self = serde_json::from_str(&text).with_context(damaged)?;
        Ok(Self { format: ConfigFormat::of(&config.map), ..config })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let stored = Self { format: self.format.in_folder(), ..self.clone() };
        files::write(path, serde_json::to_vec(&stored)?)
    }

    /// For a stopped node of a cluster that is too old to agree on this as a change.
    pub fn skip_to_oldest_wire_version(&mut self) {
        Arc::make_mut(&mut self.map).skip_to_oldest_wire_version();
        self.format = ConfigFormat::of(&self.map);
    }

    /// Whether the next change has the effect that it has on 0.3.0, which other folders may have applied.
    pub(super) fn is_recorded_as_by_0_3(&self) -> bool {
        self.map.recorded_wire_version() < 7
    }

    /// What a tenant's deployer may see: nothing of keys, or of other tenants.
    pub fn as_seen_by(&self, tenant: &str) -> Self {
        let mut seen =
            Self::found(self.id.clone(), self.mode, (*self.map).clone(), self.addresses.clone());
        Arc::make_mut(&mut seen.map).hide_restores_of_all_but(tenant);
        seen.shapes = self.shapes.clone();
        seen.tenants =
            self.tenants.get(tenant).map(|it| (tenant.into(), it.clone())).into_iter().collect();
        seen.apps.extend(self.apps.get(tenant).map(|it| (tenant.into(), it.clone())));
        seen
    }

    /// Whether it is only [what a deployer sees](Self::as_seen_by).
    pub fn is_deployers_view(&self) -> bool {
        !self.mode.is_open() && self.token_keys.is_empty()
    }

    /// The nodes that are not gone.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.map.node_ids().filter(|&node| self.admits(node))
    }

    pub fn addresses_of(&self, node: NodeId) -> &Addresses {
        &self.addresses[node.0 as usize]
    }

    /// False once the node is removed or declared lost, whatever certificate it shows. A node that
    /// is newer than this configuration is let in, since it brings the news of itself.
    pub fn admits(&self, node: NodeId) -> bool {
        self.map.find_node(node).is_none_or(|info| info.state != NodeState::Gone)
    }

    pub fn change_count(&self) -> usize {
        self.changes.len()
    }

    /// What the key's tokens must have in `aud`. A tenant's key often signs for other services too,
    /// so it needs one. A release before 0.2.0 may have added it with none.
    pub fn required_audience<'a>(&self, key: &'a TokenKey) -> Option<&'a str> {
        let needs_one = key.tenant.is_some();
        key.audience.as_deref().or(needs_one.then_some(DEFAULT_AUDIENCE))
    }

    pub fn has_made(&self, change: &ConfigChange) -> bool {
        self.changes.contains(change)
    }

    /// The change that voids a retired node's shards, if it was never in service and they are live.
    pub fn voiding(&self, node: NodeId) -> Option<ConfigChange> {
        let was_enlisted = || self.has_made(&ConfigChange::Map(MapChange::Enlist(node)));
        let change = ConfigChange::Map(MapChange::Refound { node, absent: Vec::new() });
        (self.map.may_void(node) && !was_enlisted()).then_some(change)
    }

    /// Whether the shard may hold data. Others may be voided at any moment.
    pub fn is_in_use(&self, shard: ShardId) -> bool {
        let info = self.map.shard(shard);
        !info.is_void
            && !self.map.awaits_enlistment(shard)
            && self.voiding(info.founders[0]).is_none()
    }

    pub fn changes_after(&self, count: usize) -> &[ConfigChange] {
        self.changes.get(count..).unwrap_or_default()
    }

    pub fn config_version(&self) -> ConfigVersion {
        let digest = |node: &NodeId| xxh3_64(&node.0.to_le_bytes());
        let waivers = self.map.waivers().map(|it| xxh3_64(&roost_core::codec::encode(it)));
        let lost_digest = self.lost.iter().map(digest).chain(waivers).fold(0, u64::wrapping_add);
        ConfigVersion { changes: self.changes.len(), lost_digest }
    }

    /// What to tell the holder of that version, if anything.
    pub fn news_since(&self, theirs: ConfigVersion) -> Option<Bytes> {
        let ours = self.config_version();
        if !ours.may_have_news_for(theirs) {
            return None;
        }
        let after = theirs.changes.min(ours.changes);
        let changes = self.changes[after..].to_vec();
        let has_fence = ours.lost_digest != theirs.lost_digest;
        let landmarks = if has_fence { self.map.landmarks().clone() } else { Landmarks::new() };
        let waivers = self.map.waivers().cloned().collect();
        let news = News { after, changes, lost: self.lost.clone(), waivers, landmarks };
        Some(serde_json::to_vec(&news).expect("news has string keys").into())
    }

    /// Takes in the result of a peer's [`Self::news_since`].
    pub fn learn(&mut self, news: &[u8]) -> Result<()> {
        let News { after, changes, lost, waivers, landmarks } = serde_json::from_slice(news)?;
        self.extend(after, changes)?;
        self.raise_landmarks(&landmarks);
        waivers.into_iter().for_each(|waiver| self.add_waiver(waiver));
        lost.into_iter().try_for_each(|node| self.declare_lost(node))
    }

    /// Whether to [learn](Self::learn) it would change nothing. Every peer tells the same news.
    pub fn knows(&self, news: &[u8]) -> bool {
        serde_json::from_slice(news).is_ok_and(|news: News| {
            news.after.saturating_add(news.changes.len()) <= self.changes.len()
                && news.lost.is_subset(&self.lost)
                && news.waivers.iter().all(|waiver| self.has_waiver(waiver))
                && self.has_landmarks(&news.landmarks)
        })
    }

    /// How many changes a configuration has once it knows of each tenant that the news shuts.
    pub fn changes_to_last_shutting(news: &[u8]) -> Option<usize> {
        let News { after, changes, .. } = serde_json::from_slice(news).ok()?;
        let shuts = |change: &ConfigChange| {
            use MapChange::Restore;
            matches!(change, ConfigChange::Map(Restore { stage: Some(Restored::Shut { .. }), .. }))
        };
        changes.iter().rposition(shuts).map(|position| after.saturating_add(position + 1))
    }

    fn has_waiver(&self, waiver: &Waiver) -> bool {
        self.map.waivers().any(|known| known == waiver)
    }

    fn has_landmarks(&self, landmarks: &Landmarks) -> bool {
        let known = |shard| self.map.landmarks().get(shard).copied().unwrap_or_default();
        landmarks.iter().all(|(shard, &entry)| entry <= known(shard))
    }

    /// As [`Self::learn`], but it only counts the changes of sites and nodes, which are slow to make
    /// in a large cluster. The result must not be saved, nor its map used.
    pub fn skim(&mut self, news: &[u8]) -> Result<()> {
        let News { after, changes, .. } = serde_json::from_slice(news)?;
        let known = self.changes.len().checked_sub(after).context("changes are missing")?;
        for change in changes.into_iter().skip(known) {
            match change {
                ConfigChange::Map(MapChange::RaiseWireVersion(_)) => self.apply(change)?,
                ConfigChange::Map(_) | ConfigChange::AddNode { .. } => self.changes.push(change),
                _ => self.apply(change)?,
            }
        }
        Ok(())
    }

    /// Takes in all that another configuration of the same cluster has.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        ensure!(other.id == self.id, "{} and {} are different clusters", self.id, other.id);
        other.news_since(self.config_version()).map_or(Ok(()), |news| self.learn(&news))
    }

    /// Applies those of the changes that are new. `after` counts the ones before them.
    pub fn extend(&mut self, after: usize, changes: Vec<ConfigChange>) -> Result<()> {
        let known = self.changes.len().checked_sub(after).context("changes are missing")?;
        changes.into_iter().skip(known).try_for_each(|change| self.apply(change))
    }

    pub fn declare_lost(&mut self, node: NodeId) -> Result<()> {
        ensure!(self.map.has_node(node), "there is no node {node}");
        if self.lost.insert(node) {
            Arc::make_mut(&mut self.map).fence(node);
        }
        Ok(())
    }

    pub fn add_waiver(&mut self, waiver: Waiver) {
        if !self.has_waiver(&waiver) {
            Arc::make_mut(&mut self.map).add_waiver(waiver);
        }
    }

    pub fn raise_landmarks(&mut self, landmarks: &Landmarks) {
        // To change a map that is shared is to copy it.
        if !self.has_landmarks(landmarks) {
            Arc::make_mut(&mut self.map).raise_landmarks(landmarks);
        }
    }

    /// Applies the next change, or says why not and stays as it was.
    pub fn apply(&mut self, change: ConfigChange) -> Result<()> {
        match &change {
            ConfigChange::Map(change) => {
                ensure!(!matches!(change, MapChange::AddNode { .. }), "a node needs addresses");
                // A map from before 0.2.0 does not show who has been enlisted.
                if let &MapChange::Refound { node, .. } = change {
                    let enlistment = ConfigChange::Map(MapChange::Enlist(node));
                    ensure!(!self.has_made(&enlistment), "node {node} has been in service");
                }
                Arc::make_mut(&mut self.map).apply(change)?;
                self.format = ConfigFormat::of(&self.map);
            }
            ConfigChange::AddNode { site, absent, addresses, .. } => {
                Arc::make_mut(&mut self.map)
                    .apply(&MapChange::AddNode { site: *site, absent: absent.clone() })?;
                self.addresses.push(addresses.clone());
            }
            ConfigChange::SetAuthorities(authorities) => {
                super::tls::roots(authorities)?;
                self.authorities.clone_from(authorities);
            }
            ConfigChange::AddTokenKey(key) => self.add_token_key(key)?,
            ConfigChange::RemoveTokenKey(id) => self.remove_token_key(id)?,
            ConfigChange::AddKeySet(set) => self.add_key_set(set)?,
            ConfigChange::RemoveKeySet { tenant, url } => self.remove_key_set(tenant, url)?,
            ConfigChange::LimitTokenKey { id, users_only } => {
                self.limit_token_key(id, *users_only)?
            }
            ConfigChange::VoidCertificates { nodes, before } => {
                self.void_certificates(nodes, *before)?
            }
            ConfigChange::Set(setting) => self.set(setting)?,
            ConfigChange::SetTenant { name, quota, compiled_in } => {
                self.set_tenant(name, quota)?;
                compiled_in.inspect(|&is_open| self.open_compiled_in(name, is_open));
            }
            ConfigChange::RemoveTenant(name) => self.remove_tenant(name)?,
            ConfigChange::VoidTokens { tenant, before } => {
                let known = self.tokens_void_before.entry(tenant.clone()).or_default();
                *known = (*before).max(*known);
            }
            ConfigChange::RecordBuild(manifest) => self.shapes.admit(manifest)?,
            ConfigChange::RecordDeploy(build) => self.shapes = self.shapes_with(build)?,
            ConfigChange::App { tenant, change } => self.change_app(tenant, change)?,
            ConfigChange::RecordRunning(build) => self.shapes.add_running(build),
            ConfigChange::RecordImport(shapes) => self.shapes.import(shapes)?,
            ConfigChange::BeginImport(file) => ensure!(
                self.unfinished_imports_beside(file).is_empty(),
                "an import of another export has not ended, or has left objects out"
            ),
            ConfigChange::Backup(change) => self.check_backup_change(change)?,
            ConfigChange::EndImport { .. } => {}
            ConfigChange::Retire(name) => {
                ensure!(
                    self.shapes.retire(name),
                    "no build has had a class, field, property, method or effect named {name:?}"
                );
                if !self.is_recorded_as_by_0_3() {
                    self.shapes.let_work_drop(name);
                }
            }
        }
        self.changes.push(change);
        Ok(())
    }

    /// The record of the compiled-in classes, once a node has changed to the build.
    pub fn shapes_with(&self, build: &Description) -> Result<ShapeRecord, Misfit> {
        let (taken, mut shapes) = (self.classes_taken_from(build), self.shapes.clone());
        if !taken.is_empty() {
            return Err(Misfit(taken));
        }
        shapes.deploy(build)?;
        Ok(shapes)
    }

    fn add_token_key(&mut self, key: &TokenKey) -> Result<()> {
        let is_taken = self.token_keys.iter().any(|other| other.id == key.id);
        ensure!(!is_taken, "there is already a token key with the id {:?}", key.id);
        key.tenant.iter().try_for_each(|tenant| self.require_tenant(tenant))?;
        self.token_keys.push(key.clone());
        Ok(())
    }

    fn remove_token_key(&mut self, id: &str) -> Result<()> {
        ensure!(self.token_keys.iter().any(|key| key.id == id), "no token key has the id {id:?}");
        let admins_remain = self.token_keys.iter().any(|key| key.id != id && key.tenant.is_none());
        ensure!(admins_remain, "{id} is the last key that admin tokens can be signed with");
        self.token_keys.retain(|key| key.id != id);
        Ok(())
    }

    fn set_tenant(&mut self, name: &str, quota: &Quota) -> Result<()> {
        const MAX_NAME_BYTES: usize = 48;
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let is_usable = name.starts_with(|first: char| first.is_ascii_alphanumeric())
            && name.len() <= MAX_NAME_BYTES
            && name.bytes().all(is_plain);
        ensure!(
            is_usable,
            "a tenant's name has 1 to {MAX_NAME_BYTES} ASCII letters, digits, `-` or `_`, and \
             starts with a letter or digit"
        );
        if self.tenants.insert(name.to_owned(), quota.clone()).is_none() {
            self.close_private_hosts_to_new(name);
        }
        Ok(())
    }

    fn remove_tenant(&mut self, name: &str) -> Result<()> {
        self.require_tenant(name)?;
        ensure!(name != DEFAULT_TENANT, "admins' tokens name the {name} tenant");
        self.tenants.remove(name);
        self.token_keys.retain(|key| key.tenant.as_deref() != Some(name));
        self.key_sets.retain(|set| set.tenant != name);
        Ok(())
    }

    pub fn require_tenant(&self, name: &str) -> Result<()> {
        ensure!(self.tenants.contains_key(name), "there is no tenant named {name:?}");
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use roost_core::cluster::Topology;

    use super::*;

    use crate::{Bundle, Deploy, FileHash};

    pub(crate) fn founding() -> ClusterConfig {
        let topology = Topology::parse(include_str!("../../../topologies/world-10.json"));
        let addresses = Addresses { url: "http://a:1".into(), peer: "a:2".into() };
        let map = ClusterMap::found(&topology.unwrap(), 1);
        ClusterConfig::found("c".into(), Mode::Production, map, vec![addresses; 10])
    }

    fn tell(from: &ClusterConfig, to: &mut ClusterConfig) {
        to.learn(&from.news_since(to.config_version()).expect("there is news")).unwrap();
    }

    #[test]
    fn a_folder_that_is_behind_as_it_is_upgraded_reaches_the_same_configuration() {
        // Only from wire version 7 on does a rollback keep the release that it undoes.
        fn deploy_and_roll_back(config: &mut ClusterConfig) {
            for (code, is_rollback) in [("a", false), ("b", false), ("a", true)] {
                let after = config.apps.get(DEFAULT_TENANT).map(|it| it.deploy).unwrap_or_default();
                let bundle = Bundle([("app.js".into(), FileHash::of(code.as_bytes()))].into());
                let (description, ends) = Default::default();
                let deploy = Deploy {
                    after,
                    bundle,
                    description,
                    percent: 100,
                    is_rollback,
                    ends,
                    author: None,
                    precedes_import: false,
                };
                let (tenant, change) = (DEFAULT_TENANT.into(), AppChange::Deploy(deploy.into()));
                config.apply(ConfigChange::App { tenant, change }).unwrap();
            }
        }
        let raise = |to| ConfigChange::Map(MapChange::RaiseWireVersion(to));
        for had_finished_upgrade in [false, true] {
            let mut level = founding();
            Arc::make_mut(&mut level.map).wire_version = 6;
            let mut behind = level.clone();
            deploy_and_roll_back(&mut level);
            if had_finished_upgrade {
                level.apply(raise(7)).unwrap();
            }
            level.skip_to_oldest_wire_version();
            behind.skip_to_oldest_wire_version();
            tell(&level, &mut behind);
            assert_eq!(behind, level);

            level.apply(raise(9)).unwrap();
            deploy_and_roll_back(&mut level);
            tell(&level, &mut behind);
            assert_eq!(behind, level);
            assert_eq!(
                (level.map.skipped_from, level.apps[DEFAULT_TENANT].undone.len()),
                (None, 1)
            );
        }
    }

    #[test]
    fn configs_that_heard_different_news_merge_into_one() {
        let (mut east, mut west) = (founding(), founding());
        let addresses = east.addresses[0].clone();
        east.apply(ConfigChange::AddNode {
            site: SiteId(0),
            absent: Vec::new(),
            addresses,
            nonce: 0,
        })
        .unwrap();
        east.declare_lost(NodeId(10)).unwrap();
        west.declare_lost(NodeId(3)).unwrap();

        tell(&west, &mut east);
        tell(&east, &mut west);
        assert_eq!(east, west);
        assert_eq!(east.news_since(west.config_version()), None);
        assert!(!west.admits(NodeId(10)) && !east.admits(NodeId(3)) && east.admits(NodeId(4)));
    }

    #[test]
    fn no_command_reads_the_configuration_of_a_finished_upgrade_past_its_release() {
        let as_0_3_reads = |json: &serde_json::Value| json["format"].as_u64();
        let mut config = founding();
        let mut sent = serde_json::to_value(&config).unwrap();
        assert_eq!(as_0_3_reads(&sent), None);
        assert_eq!(ClusterConfig::deserialize(&sent).unwrap(), config);
        sent["format"] = "8: any advice".into();
        let refusal = ClusterConfig::deserialize(&sent).unwrap_err().to_string();
        assert!(refusal.contains("has been upgraded"), "{refusal}");

        let file = tempfile::NamedTempFile::new().unwrap();
        config.save(file.path()).unwrap();
        let stored = serde_json::from_slice(&std::fs::read(file.path()).unwrap()).unwrap();
        assert_eq!(as_0_3_reads(&stored), Some(7));

        Arc::make_mut(&mut config.map).wire_version = 8;
        let upgrading = serde_json::to_value(config.as_seen_by(DEFAULT_TENANT)).unwrap();
        assert!(upgrading["format"].as_str().unwrap().starts_with("6:"), "0.5.0 reads it");
    }

    #[test]
    fn news_heard_twice_counts_once() {
        let (mut sender, mut receiver) = (founding(), founding());
        let addresses = sender.addresses[0].clone();
        sender
            .apply(ConfigChange::AddNode {
                site: SiteId(0),
                absent: Vec::new(),
                addresses,
                nonce: 0,
            })
            .unwrap();
        let news = sender.news_since(receiver.config_version()).unwrap();
        assert!(!receiver.knows(&news));
        receiver.learn(&news).unwrap();
        assert!(receiver.knows(&news));
        receiver.learn(&news).unwrap();
        assert_eq!(receiver, sender);
    }

    #[test]
    fn a_removed_tenants_quota_is_still_known() {
        let mut config = founding();
        for percent in [50, 2] {
            let quota = Quota { cpu_percent: NonZeroU32::new(percent), ..Quota::default() };
            config
                .apply(ConfigChange::SetTenant { name: "acme".into(), quota, compiled_in: None })
                .unwrap();
        }
        config.apply(ConfigChange::RemoveTenant("acme".into())).unwrap();
        assert_eq!(config.quota_of("acme").cpu_percent, NonZeroU32::new(2));
        assert_eq!(config.quota_of(DEFAULT_TENANT).cpu_percent, None);
    }

    #[test]
    fn admins_cannot_lock_themselves_out() {
        let mut config = founding();
        let key = TokenKey { id: "only".into(), ..TokenKey::default() };
        config.apply(ConfigChange::AddTokenKey(key)).unwrap();
        assert!(config.apply(ConfigChange::RemoveTokenKey("only".into())).is_err());
        assert!(config.apply(ConfigChange::SetAuthorities(Vec::new())).is_err());
    }
}
