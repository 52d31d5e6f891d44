//! The list of sites, nodes and shards. Every node has a copy, possibly an old one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Restored, Slot, Topology, TopologySite, Waiver};
use crate::codec::OLDEST_WIRE_VERSION;
use crate::ids::{LogIndex, NodeId, ObjectKey, ShardId, SiteId, Term};

/// A shard's members, each in its own site.
pub const MEMBERS: usize = 5;

/// The longest path that leaves a write at local speed.
const NEAR: Duration = Duration::from_millis(7);

/// The longest that a quick request takes in all.
const QUICK: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    /// Every node speaks it. Nothing that a later version adds may be sent or stored. Only rises.
    #[serde(default = "first_recorded_wire_version")]
    pub wire_version: u16,
    /// The version from which `roost upgrade-folder` skipped to that one, until a change raises it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skipped_from: Option<u16>,
    pub sites: Vec<SiteInfo>,
    pub nodes: Vec<NodeInfo>,
    pub shards: Vec<ShardInfo>,
    /// Each founding site's founding shards, which first hold every slot. Never changes.
    pub(super) founding_shards: Vec<Vec<ShardId>>,
    /// The site of each slot group that is named after one. Only grows.
    pub(super) named_groups: BTreeMap<u64, SiteId>,
    /// From each site to each site. `None` in a cluster that was founded on direct links alone,
    /// until [`MapChange::UseRelays`](super::MapChange::UseRelays).
    #[serde(default)]
    pub(super) next_hops: Option<Vec<Vec<SiteId>>>,
    /// Each only rises. Nodes need not agree on them.
    #[serde(default, skip_serializing_if = "Landmarks::is_empty")]
    pub(super) landmarks: Landmarks,
    /// Only grows.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) waivers: BTreeSet<Waiver>,
    /// Sorted. Only grows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) wide_shards: Vec<ShardId>,
    /// How often their number has doubled.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(super) wide_doublings: u32,
    /// The first wide shards were the first to hold their slots. Never changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) was_founded_wide: bool,
    /// By tenant.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) restored: BTreeMap<String, Restored>,
}

/// For some shards, an entry that is known to be committed. No log that ends before it may lead.
/// The map is kept apart from the logs, so this holds when a disk is old, empty or fenced.
pub type Landmarks = BTreeMap<ShardId, (Term, LogIndex)>;

/// A cluster whose map names none was stopped as a whole to upgrade to this one.
fn first_recorded_wire_version() -> u16 {
    4
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteInfo {
    pub name: String,
    pub lat: f64,
    pub lon: f64,
    /// Those in service, by lane. Empty before the first has joined and once the site is removed.
    pub nodes: Vec<NodeId>,
    /// Anchored here, ordered so that a slot picks a shard on the node that it picks.
    pub shards: Vec<ShardId>,
    /// Of the direct link to each site.
    pub rtt_micros: Vec<u32>,
    /// The other sites that have nodes, nearest first.
    pub nearest: Vec<SiteId>,
    /// The centre of its region.
    pub region: SiteId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: String,
    pub site: SiteId,
    /// Its shards' members have the same lane, where their sites do. Never changes.
    pub lane: u16,
    pub state: NodeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeState {
    Active,
    /// Still votes, but its shards replace it.
    Leaving,
    /// Fenced for good.
    Gone,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardInfo {
    /// Leads when it can.
    pub anchor: NodeId,
    /// The first members. The shard's own log says who they are now.
    pub founders: Vec<NodeId>,
    /// It was added and then enlisted, so every founder that is not fenced has logged an entry.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_enlisted: bool,
    /// It never held anything and never will, so no node takes part in it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_void: bool,
}

impl ClusterMap {
    /// Whether every node has this release, for good. Until then, nodes send and store only what
    /// 0.5.0 reads and applies in the same way.
    pub fn wire_9_in_force(&self) -> bool {
        self.wire_version >= 9
    }

    /// From a stop and start of a cluster that is older than 0.5.0, until its upgrade is finished.
    pub fn has_skipped_0_5(&self) -> bool {
        self.recorded_wire_version() < 8
    }

    /// The version whose rules apply the next recorded change. A skip leaves it alone, since one folder
    /// may have applied a change before its skip, and another will after it.
    pub fn recorded_wire_version(&self) -> u16 {
        self.skipped_from.unwrap_or(self.wire_version)
    }

    /// For a stopped node of a cluster that is too old to agree on this as a change.
    pub fn skip_to_oldest_wire_version(&mut self) {
        if self.wire_version < OLDEST_WIRE_VERSION {
            self.skipped_from = Some(self.recorded_wire_version());
            self.wire_version = OLDEST_WIRE_VERSION;
        }
    }

    pub(super) fn raise_wire_version(&mut self, to: u16) {
        let recorded = self.recorded_wire_version().max(to);
        self.wire_version = self.wire_version.max(to);
        self.skipped_from = Some(recorded).filter(|&it| it < self.wire_version);
    }

    pub fn site(&self, site: SiteId) -> &SiteInfo {
        &self.sites[usize::from(site.0)]
    }

    pub fn node(&self, node: NodeId) -> &NodeInfo {
        &self.nodes[node.0 as usize]
    }

    pub fn shard(&self, shard: ShardId) -> &ShardInfo {
        &self.shards[shard.0 as usize]
    }

    pub fn landmarks(&self) -> &Landmarks {
        &self.landmarks
    }

    /// The node's site.
    pub fn site_of(&self, node: NodeId) -> &SiteInfo {
        self.site(self.node(node).site)
    }

    /// For an id that came from a peer, whose map may be newer than this one.
    pub fn find_node(&self, node: NodeId) -> Option<&NodeInfo> {
        self.nodes.get(node.0 as usize)
    }

    /// Whether this map is new enough to know the site.
    pub fn has_site(&self, site: SiteId) -> bool {
        usize::from(site.0) < self.sites.len()
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.find_node(node).is_some()
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        (shard.0 as usize) < self.shards.len()
    }

    pub fn site_ids(&self) -> impl Iterator<Item = SiteId> + use<> {
        (0..self.sites.len() as u16).map(SiteId)
    }

    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        self.site_ids().find(|&site| self.site(site).name == name)
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.node_ids().find(|&node| self.node(node).name == name)
    }

    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u32).map(ShardId)
    }

    /// Every site that there has been, in the order of their ids.
    pub fn topology(&self) -> Topology {
        let row = |site: &SiteInfo| site.rtt_micros.iter().map(|&us| f64::from(us) / 1e3).collect();
        Topology {
            sites: self.sites.iter().map(SiteInfo::place).collect(),
            rtt_ms: self.sites.iter().map(row).collect(),
        }
    }

    /// The site of the shard's anchor.
    pub fn shard_site(&self, shard: ShardId) -> SiteId {
        self.node(self.shard(shard).anchor).site
    }

    /// The distance between two sites: the round trip by their best path.
    pub fn rtt(&self, from: SiteId, to: SiteId) -> Duration {
        match self.relay(from, to) {
            Some(relay) => self.direct_rtt(from, relay) + self.direct_rtt(relay, to),
            None => self.direct_rtt(from, to),
        }
    }

    /// To the site's second-nearest, which each commit of its shards takes.
    pub fn commit_rtt(&self, site: SiteId) -> Duration {
        self.site(site).nearest.get(1).map(|&second| self.rtt(site, second)).unwrap_or_default()
    }

    /// The site that the best path goes through, if the direct link is a poor one.
    pub fn relay(&self, from: SiteId, to: SiteId) -> Option<SiteId> {
        let hop = self.next_hops.as_ref()?[usize::from(from.0)][usize::from(to.0)];
        (hop != to).then_some(hop)
    }

    pub fn uses_relays(&self) -> bool {
        self.next_hops.is_some()
    }

    /// The round trip of the link itself, however poor.
    pub fn direct_rtt(&self, from: SiteId, to: SiteId) -> Duration {
        Duration::from_micros(self.site(from).rtt_micros[usize::from(to.0)].into())
    }

    /// Whether the round trip alone is short enough for a write at local speed.
    pub fn is_nearby(&self, from: SiteId, to: SiteId) -> bool {
        self.rtt(from, to) <= NEAR
    }

    /// Whether it still is with the owner's commit, which waits for its second-nearest site.
    pub fn writes_locally(&self, client: SiteId, owner: SiteId) -> bool {
        let commit = self.site(owner).nearest.get(1).map(|&second| self.rtt(owner, second));
        self.rtt(client, owner) + commit.unwrap_or_default() <= NEAR
    }

    /// The site itself, and those from which a read of its objects could be quick, nearest first.
    pub fn neighbourhood(&self, site: SiteId) -> impl Iterator<Item = SiteId> {
        let others = self.site(site).nearest.iter().copied();
        std::iter::once(site).chain(others.take_while(move |&other| self.rtt(site, other) < QUICK))
    }

    /// Whether nothing quick can pass between the two: neither is in the other's
    /// [neighbourhood](Self::neighbourhood), nor so near that it would be a member of its shards.
    /// Each hop of a detour that is quick is quick too, so it takes no far link.
    pub fn is_far_link(&self, a: NodeId, b: NodeId) -> bool {
        let (Some(a), Some(b)) = (self.find_node(a), self.find_node(b)) else { return false };
        let is_member =
            |home, site| self.site(home).nearest.iter().take(MEMBERS - 1).any(|it| it == site);
        self.rtt(a.site, b.site) >= QUICK
            && !is_member(a.site, &b.site)
            && !is_member(b.site, &a.site)
    }

    /// The node of `site` in the same lane as `node`.
    pub fn counterpart(&self, node: NodeId, site: SiteId) -> Option<NodeId> {
        let nodes = &self.site(site).nodes;
        let lane = self.node(node).lane;
        let position = nodes.binary_search_by_key(&lane, |&other| self.node(other).lane).ok();
        position.or(usize::from(lane).checked_rem(nodes.len())).map(|position| nodes[position])
    }

    /// The anchor and then its counterparts, nearest first: the nodes that its shards would choose
    /// as members, and so the order in which to look for their leaders.
    pub fn candidates(&self, anchor: NodeId) -> impl Iterator<Item = NodeId> {
        let nearest = self.site_of(anchor).nearest.iter();
        std::iter::once(anchor)
            .chain(nearest.filter_map(move |&site| self.counterpart(anchor, site)))
    }

    /// The node of `site` that forwards the object's requests.
    pub fn lane_node(&self, site: SiteId, object: &ObjectKey) -> Option<NodeId> {
        Slot::of(object).pick(&self.site(site).nodes)
    }

    /// The shard that an object normally has when it is in `site`.
    pub fn home_shard(&self, site: SiteId, object: &ObjectKey) -> Option<ShardId> {
        Slot::of(object).pick(&self.site(site).shards)
    }

    /// The shard that held the slot when the cluster was founded. If the slot has left, that shard
    /// knows where it went.
    pub fn founding_registrar(&self, slot: Slot) -> ShardId {
        let founding_sites = self.founding_shards.len();
        let named = self.named_groups.get(&slot.group).map(|site| usize::from(site.0));
        let named = named.filter(|&site| site < founding_sites);
        if named.is_none() && self.was_founded_wide {
            return self.wide_registrars(slot).next_back().expect("they serve from the start");
        }
        let site = named.unwrap_or((slot.group % founding_sites as u64) as usize);
        slot.pick(&self.founding_shards[site]).expect("a founding site has shards")
    }

    /// Those of which it is the [founding registrar](Self::founding_registrar), unless it is wide.
    pub(super) fn plain_slots_founded_in(&self, shard: ShardId) -> Vec<Slot> {
        let site = self.founding_shards.iter().position(|shards| shards.contains(&shard));
        let slots = site.into_iter().flat_map(|site| Slot::plain(site, self.founding_shards.len()));
        slots.filter(|&slot| self.founding_registrar(slot) == shard).collect()
    }

    /// The slots of added sites of which it is the [founding registrar](Self::founding_registrar).
    pub fn added_sites_slots_founded_in(&self, shard: ShardId) -> Vec<Slot> {
        let is_added = |site: SiteId| usize::from(site.0) >= self.founding_shards.len();
        let groups = self.named_groups.iter().filter(|(_, site)| is_added(**site));
        // One site has all of a group's founding registrars.
        let is_founded_here = |&group: &u64| {
            let registrar = self.founding_registrar(Slot { group, spread: 0 });
            self.shard_site(registrar) == self.shard_site(shard)
        };
        let slots =
            groups.map(|(&group, _)| group).filter(is_founded_here).flat_map(Slot::in_group);
        slots.filter(|&slot| self.founding_registrar(slot) == shard).collect()
    }

    /// Rises whenever shards enter or leave service, which gives slots other registrars. It is zero in
    /// a cluster that is as it was founded.
    pub fn layout_changes(&self) -> usize {
        let enlisted = self.shards.iter().filter(|shard| shard.was_enlisted).count();
        enlisted + self.shards.iter().filter(|shard| shard.anchor != shard.founders[0]).count()
    }

    pub fn names_a_site(&self, slot: Slot) -> bool {
        self.named_groups.contains_key(&slot.group)
    }

    /// The shard that should hold the slot. One that lacks it passes requests on.
    pub fn registrar(&self, slot: Slot) -> ShardId {
        let named = self.named_groups.get(&slot.group).copied();
        if let Some(wide) = self.wide_registrar(slot).filter(|_| named.is_none()) {
            return wide;
        }
        let site = named.unwrap_or_else(|| slot.site(self.founding_shards.len(), self.sites.len()));
        let shards = &self.site(self.site_in_service(site)).shards;
        slot.pick(shards).expect("a site in service has shards")
    }

    /// The site itself if it has nodes, or else the nearest that has.
    pub fn site_in_service(&self, site: SiteId) -> SiteId {
        let info = self.site(site);
        if info.nodes.is_empty() { info.nearest[0] } else { site }
    }
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl SiteInfo {
    pub fn place(&self) -> TopologySite {
        TopologySite { name: self.name.clone(), lat: self.lat, lon: self.lon }
    }
}
