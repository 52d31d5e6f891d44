//! The list of sites, nodes and shards. Every node has a copy, possibly an old one.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Slot, Topology};
use crate::ids::{NodeId, ObjectKey, ShardId, SiteId};

/// A shard's members, each in its own site.
pub const MEMBERS: usize = 5;

/// Enough for a lost node's shards to go to four different successors.
const SHARDS_PER_NODE: usize = 4;

/// Sites within this round trip of a region's centre belong to the region.
const REGION_RADIUS: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterMap {
    pub version: u64,
    pub sites: Vec<SiteInfo>,
    pub nodes: Vec<NodeInfo>,
    pub shards: Vec<ShardInfo>,
    /// Each founding site's founding shards, which first hold every slot. Never changes.
    founding_shards: Vec<Vec<ShardId>>,
    /// The founding site of each slot group that is named after one. Never changes.
    named_groups: BTreeMap<u64, SiteId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteInfo {
    pub name: String,
    pub lat: f64,
    pub lon: f64,
    /// By lane. Empty once the site is removed.
    pub nodes: Vec<NodeId>,
    /// Anchored here, ordered so that a slot picks a shard on the node that it picks.
    pub shards: Vec<ShardId>,
    /// To each site.
    pub rtt_micros: Vec<u32>,
    /// The other sites, nearest first.
    pub nearest: Vec<SiteId>,
    /// The centre of its region.
    pub region: SiteId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: String,
    pub site: SiteId,
    /// Its position among its site's nodes.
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
}

impl ClusterMap {
    /// The first map of a cluster with `nodes_per_site` nodes in each site of a checked topology.
    pub fn found(topology: &Topology, nodes_per_site: u16) -> Self {
        let mut map = Self {
            version: 1,
            sites: Vec::new(),
            nodes: Vec::new(),
            shards: Vec::new(),
            founding_shards: Vec::new(),
            named_groups: BTreeMap::new(),
        };
        for (site, rtt_ms) in topology.sites.iter().zip(&topology.rtt_ms) {
            let id = SiteId(map.sites.len() as u16);
            let first_node = map.nodes.len() as u32;
            map.nodes.extend((0..nodes_per_site).map(|lane| NodeInfo {
                name: format!("{}-{lane}", site.name),
                site: id,
                lane,
                state: NodeState::Active,
            }));
            map.named_groups.insert(Slot::group_of_site(&site.name), id);
            map.sites.push(SiteInfo {
                name: site.name.clone(),
                lat: site.lat,
                lon: site.lon,
                nodes: (first_node..map.nodes.len() as u32).map(NodeId).collect(),
                shards: Vec::new(),
                rtt_micros: rtt_ms.iter().map(|ms| (ms * 1000.0).round() as u32).collect(),
                nearest: Vec::new(),
                region: id,
            });
        }
        map.rank_sites();
        for site in map.site_ids() {
            map.found_shards(site);
        }
        map.founding_shards = map.sites.iter().map(|site| site.shards.clone()).collect();
        map
    }

    fn rank_sites(&mut self) {
        let mut centres: Vec<SiteId> = Vec::new();
        for site in self.site_ids() {
            let mut nearest: Vec<_> = self.site_ids().filter(|&other| other != site).collect();
            nearest.sort_by_key(|&other| self.rtt(site, other));
            let closest = centres.iter().copied().min_by_key(|&centre| self.rtt(site, centre));
            let region = closest.filter(|&centre| self.rtt(site, centre) <= REGION_RADIUS);
            if region.is_none() {
                centres.push(site);
            }
            let info = &mut self.sites[usize::from(site.0)];
            (info.nearest, info.region) = (nearest, region.unwrap_or(site));
        }
    }

    fn found_shards(&mut self, site: SiteId) {
        for anchor in self.site(site).nodes.repeat(SHARDS_PER_NODE) {
            let founders = self.candidates(anchor).take(MEMBERS).collect();
            self.sites[usize::from(site.0)].shards.push(ShardId(self.shards.len() as u32));
            self.shards.push(ShardInfo { anchor, founders });
        }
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

    pub fn site_ids(&self) -> impl Iterator<Item = SiteId> + use<> {
        (0..self.sites.len() as u16).map(SiteId)
    }

    pub fn site_named(&self, name: &str) -> Option<SiteId> {
        self.site_ids().find(|&site| self.site(site).name == name)
    }

    /// The site of the shard's anchor.
    pub fn shard_site(&self, shard: ShardId) -> SiteId {
        self.node(self.shard(shard).anchor).site
    }

    pub fn rtt(&self, from: SiteId, to: SiteId) -> Duration {
        Duration::from_micros(self.site(from).rtt_micros[usize::from(to.0)].into())
    }

    /// The node of `site` in the same lane as `node`.
    pub fn counterpart(&self, node: NodeId, site: SiteId) -> Option<NodeId> {
        let nodes = &self.site(site).nodes;
        usize::from(self.node(node).lane).checked_rem(nodes.len()).map(|lane| nodes[lane])
    }

    /// The anchor and then its counterparts, nearest first: the nodes that its shards would choose
    /// as members, and so the order in which to look for their leaders.
    pub fn candidates(&self, anchor: NodeId) -> impl Iterator<Item = NodeId> {
        let nearest = self.site(self.node(anchor).site).nearest.iter();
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
        let site = match self.named_groups.get(&slot.group) {
            Some(site) => usize::from(site.0),
            None => (slot.group % self.founding_shards.len() as u64) as usize,
        };
        slot.pick(&self.founding_shards[site]).expect("a founding site has shards")
    }

    /// The shard that should hold the slot. One that lacks it passes requests on.
    pub fn registrar(&self, slot: Slot) -> ShardId {
        self.founding_registrar(slot)
    }
}
