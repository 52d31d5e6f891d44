//! How a map comes to be, and how it changes.
//!
//! A change is a pure function of the map, so nodes that apply the same changes in the same order
//! have the same map. Ids are never reused, and no shard that has held anything ends, so an old map is only ever a
//! worse hint, and never names the wrong thing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::paths;
use super::topology::MAX_SITES;
use super::{ClusterMap, Landmarks, MEMBERS, NodeInfo, NodeState, ShardInfo, SiteInfo};
use super::{Restored, Slot, Topology, TopologyError, TopologySite};
use crate::codec::WIRE_VERSION;
use crate::ids::{NodeId, ShardId, SiteId};

/// Enough for a lost node's shards to go to four different successors.
const SHARDS_PER_NODE: usize = 4;

/// Sites within this round trip of a region's centre belong to the region.
const REGION_RADIUS: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MapChange {
    /// A site with no nodes yet, and its round trip to each earlier site.
    AddSite { site: TopologySite, rtt_micros: Vec<u32> },
    /// A node with new shards of its own. Nothing is routed to it until it is enlisted.
    /// `absent` lists the nodes that its proposer knew to be down or lost.
    AddNode { site: SiteId, absent: Vec<NodeId> },
    /// Puts a node in service, once its shards are founded. Slots and objects then come to it.
    Enlist(NodeId),
    /// Takes nodes out of service. Their shards get new anchors, and every shard replaces them.
    Retire(Vec<NodeId>),
    /// What one site has measured.
    RoundTrips { from: SiteId, rtt_micros: Vec<(SiteId, u32)> },
    /// From here on, distances are those of the best paths. Founders and new anchors follow from
    /// distances, so an upgraded node must apply all earlier changes as its peers once did.
    UseRelays,
    /// Every node has been seen to speak this version.
    RaiseWireVersion(u16),
    /// Voids the shards of a node that was never enlisted, which therefore
    /// hold nothing. Unless it has been retired, it gets new ones, founded without the `absent`.
    Refound { node: NodeId, absent: Vec<NodeId> },
    /// The founders of each [wide shard](ClusterMap::plan_wide_shards), with its anchor first.
    AddWideShards(Vec<Vec<NodeId>>),
    /// Makes a wide shard a registrar, once it is founded.
    EnlistWideShard(ShardId),
    /// Takes a restored tenant to its next stage. `None` opens it. From wire version 8 on.
    Restore { tenant: String, stage: Option<Restored> },
}

#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    #[error(transparent)]
    Site(#[from] TopologyError),
    #[error("there is already a site named {0}")]
    SiteExists(String),
    #[error("the change does not fit the cluster's sites and nodes")]
    Misfit,
    #[error("{0} is leaving or gone, and cannot be put in service")]
    Retired(String),
    #[error("fewer than five sites would be left; add a site first")]
    TooFewSites,
    #[error("too few other sites are up to found a new node's shards")]
    TooManyAbsent,
    #[error("{0} has no shards that are sure to be empty")]
    NothingToVoid(String),
    #[error("another import or `roost resume` has changed the tenant `{0}` meanwhile")]
    RestoreOvertaken(String),
}

impl ClusterMap {
    /// The first map of a cluster with `nodes_per_site` nodes in each site of a checked topology.
    pub fn found(topology: &Topology, nodes_per_site: u16) -> Self {
        Self::found_with(topology, &vec![nodes_per_site; topology.sites.len()])
    }

    /// As [`Self::found`], with a number of nodes, at least one, for each site.
    pub fn found_with(topology: &Topology, node_counts: &[u16]) -> Self {
        let mut map = Self {
            version: 1,
            wire_version: WIRE_VERSION,
            skipped_from: None,
            sites: Vec::new(),
            nodes: Vec::new(),
            shards: Vec::new(),
            founding_shards: Vec::new(),
            named_groups: BTreeMap::new(),
            next_hops: Some(Vec::new()),
            landmarks: Landmarks::new(),
            waivers: BTreeSet::new(),
            wide_shards: Vec::new(),
            wide_doublings: 0,
            was_founded_wide: false,
            restored: BTreeMap::new(),
        };
        for (site, rtt_ms) in topology.sites.iter().zip(&topology.rtt_ms) {
            map.push_site(site, rtt_ms.iter().map(|ms| (ms * 1000.0).round() as u32).collect());
        }
        for (site, &count) in map.site_ids().zip(node_counts) {
            map.site_mut(site).nodes = (0..count).map(|_| map.push_node(site)).collect();
        }
        map.find_all_paths();
        for site in map.site_ids() {
            let anchors = map.site(site).nodes.repeat(SHARDS_PER_NODE);
            let shards: Vec<_> =
                anchors.into_iter().map(|node| map.push_shard(node, &[])).collect();
            map.founding_shards.push(shards.clone());
            map.site_mut(site).shards = shards;
        }
        map
    }

    /// Makes the change and raises the version, or leaves the map as it was.
    pub fn apply(&mut self, change: &MapChange) -> Result<(), MembershipError> {
        match change {
            MapChange::AddSite { site, rtt_micros } => self.add_site(site, rtt_micros)?,
            MapChange::AddNode { site, absent } => self.add_node(*site, absent)?,
            &MapChange::Enlist(node) => self.enlist(node)?,
            MapChange::Retire(nodes) => self.retire(nodes)?,
            MapChange::RoundTrips { from, rtt_micros } => self.set_rtts(*from, rtt_micros)?,
            MapChange::UseRelays => self.find_all_paths(),
            &MapChange::RaiseWireVersion(to) => self.raise_wire_version(to),
            MapChange::Refound { node, absent } => self.refound(*node, absent)?,
            MapChange::AddWideShards(plan) => self.add_wide_shards(plan)?,
            &MapChange::EnlistWideShard(shard) => self.enlist_wide_shard(shard)?,
            MapChange::Restore { tenant, stage } => self.set_restored(tenant, *stage)?,
        }
        self.version += 1;
        Ok(())
    }

    /// Shuts a node out for good. No change depends on who is fenced, so fences need no order and
    /// no agreement, and can be set while the cluster agrees on nothing. What the node knew is lost
    /// with it, so [landmarks](Self::raise_landmarks) of every shard must go with the fence.
    pub fn fence(&mut self, node: NodeId) {
        self.nodes[node.0 as usize].state = NodeState::Gone;
        self.version += 1;
    }

    /// Takes in those that are later than its own.
    pub fn raise_landmarks(&mut self, landmarks: &Landmarks) {
        for (&shard, &entry) in landmarks {
            if entry > self.landmarks.get(&shard).copied().unwrap_or_default() {
                self.landmarks.insert(shard, entry);
                self.version += 1;
            }
        }
    }

    /// Whether requests, slots and new members of shards go to the node.
    pub fn is_in_service(&self, node: NodeId) -> bool {
        self.site_of(node).nodes.contains(&node)
    }

    /// Whether the node was added and has yet to be enlisted. Until then its shards are empty, and
    /// nothing waits for them.
    pub fn is_joining(&self, node: NodeId) -> bool {
        self.node(node).state == NodeState::Active && !self.is_in_service(node)
    }

    /// Whether the shard has yet to be put in service. Until then it is empty, and nothing waits for it.
    pub fn awaits_enlistment(&self, shard: ShardId) -> bool {
        let info = self.shard(shard);
        match self.is_wide(shard) {
            true => !self.is_founding_wide_shard(shard) && !info.was_enlisted,
            false => self.is_joining(info.anchor),
        }
    }

    /// Whether the shard may hold data now or later. Its node may yet have to join.
    pub fn is_live(&self, shard: ShardId) -> bool {
        self.shards.get(shard.0 as usize).is_some_and(|shard| !shard.is_void)
    }

    pub fn live_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shard_ids().filter(|&shard| self.is_live(shard))
    }

    /// A joining node holds no data, unless it has helped to found another's shards.
    pub fn may_hold_data(&self, node: NodeId) -> bool {
        let founded = |it: &ShardInfo| !it.is_void && it.founders[1..].contains(&node);
        !self.is_joining(node) || self.shards.iter().any(founded)
    }

    /// Whether all that it was to found is void. Then it never entered service, so no shard chose it.
    pub fn has_never_held_data(&self, node: NodeId) -> bool {
        self.shards.iter().all(|it| it.is_void || !it.founders.contains(&node))
    }

    /// The node and one in each of the four nearest sites that have one which is not `absent`. A
    /// site with none in service may give a joining node.
    pub fn running_founders(&self, node: NodeId, absent: &[NodeId]) -> Option<Vec<NodeId>> {
        let home = self.node(node).site;
        let mut sites: Vec<_> = self.site_ids().filter(|&site| site != home).collect();
        sites.sort_by_cached_key(|&site| self.rtt(home, site));
        let in_service = |site| {
            let nodes =
                self.counterpart(node, site).into_iter().chain(self.site(site).nodes.clone());
            nodes.into_iter().find(|it| !absent.contains(it))
        };
        // Not by `is_joining`, since no change may depend on who is fenced.
        let unenlisted = |site| {
            let is_there = |&it: &NodeId| self.node(it).site == site && !absent.contains(&it);
            self.node_ids().filter(is_there).find(|&it| !self.has_retired(it))
        };
        let others = sites.into_iter().filter_map(|it| in_service(it).or_else(|| unenlisted(it)));
        let founders: Vec<_> = std::iter::once(node).chain(others).take(MEMBERS).collect();
        (founders.len() == MEMBERS).then_some(founders)
    }

    /// Whether the node has live shards, and this map shows that they hold nothing.
    pub fn may_void(&self, node: NodeId) -> bool {
        let has_served = |it: ShardId| {
            self.shard(it).was_enlisted || self.founding_shards.iter().any(|all| all.contains(&it))
        };
        !self.is_in_service(node)
            && !self.own_shards(node).any(has_served)
            && self.own_shards(node).any(|shard| self.is_live(shard))
    }

    fn refound(&mut self, node: NodeId, absent: &[NodeId]) -> Result<(), MembershipError> {
        let name = self.require_node(node)?.name.clone();
        let own: Vec<_> = self.own_shards(node).collect();
        if !self.may_void(node) {
            return Err(MembershipError::NothingToVoid(name));
        }
        if !self.has_retired(node) {
            let founders =
                self.running_founders(node, absent).ok_or(MembershipError::TooManyAbsent)?;
            let shard = ShardInfo { anchor: node, founders, was_enlisted: false, is_void: false };
            self.shards.extend(std::iter::repeat_n(shard, SHARDS_PER_NODE));
        }
        own.into_iter().for_each(|shard| self.shards[shard.0 as usize].is_void = true);
        Ok(())
    }

    fn has_retired(&self, node: NodeId) -> bool {
        self.own_shards(node).any(|shard| self.shard(shard).anchor != node)
    }

    fn add_site(&mut self, site: &TopologySite, rtt_micros: &[u32]) -> Result<(), MembershipError> {
        site.check()?;
        if self.sites.iter().any(|other| other.name.eq_ignore_ascii_case(&site.name)) {
            return Err(MembershipError::SiteExists(site.name.clone()));
        } else if self.sites.len() == MAX_SITES {
            return Err(TopologyError::TooManySites(MAX_SITES + 1).into());
        } else if rtt_micros.len() != self.sites.len() {
            return Err(MembershipError::Misfit);
        }
        for (other, &rtt) in self.sites.iter_mut().zip(rtt_micros) {
            other.rtt_micros.push(rtt);
        }
        self.push_site(site, [rtt_micros, &[0]].concat());
        self.on_site_changed(SiteId(rtt_micros.len() as u16));
        Ok(())
    }

    fn add_node(&mut self, site: SiteId, absent: &[NodeId]) -> Result<(), MembershipError> {
        self.require_site(site)?;
        absent.iter().try_for_each(|&node| self.require_node(node).map(drop))?;
        let is_present =
            |other: &&SiteId| self.site(**other).nodes.iter().any(|it| !absent.contains(it));
        if self.site(site).nearest.iter().filter(is_present).count() < MEMBERS / 2 {
            return Err(MembershipError::TooManyAbsent);
        }
        let node = self.push_node(site);
        for _ in 0..SHARDS_PER_NODE {
            self.push_shard(node, absent);
        }
        Ok(())
    }

    fn enlist(&mut self, node: NodeId) -> Result<(), MembershipError> {
        let NodeInfo { name, site, .. } = self.require_node(node)?.clone();
        if self.has_retired(node) {
            return Err(MembershipError::Retired(name));
        }
        if !self.is_in_service(node) {
            self.set_service(site, [&self.site(site).nodes[..], &[node]].concat());
            for shard in Vec::from_iter(self.own_shards(node)) {
                self.shards[shard.0 as usize].was_enlisted = true;
            }
            if self.site(site).nodes == [node] {
                self.on_site_changed(site);
            }
        }
        Ok(())
    }

    fn retire(&mut self, nodes: &[NodeId]) -> Result<(), MembershipError> {
        nodes.iter().try_for_each(|&node| self.require_node(node).map(drop))?;
        let stays = |node: &NodeId| !nodes.contains(node);
        if self.sites.iter().filter(|site| site.nodes.iter().any(stays)).count() < MEMBERS {
            return Err(MembershipError::TooFewSites);
        }
        for &node in nodes {
            let info = &mut self.nodes[node.0 as usize];
            if info.state == NodeState::Active {
                info.state = NodeState::Leaving;
            }
            let site = info.site;
            self.set_service(site, self.site(site).nodes.iter().copied().filter(stays).collect());
            if self.site(site).nodes.is_empty() {
                self.on_site_changed(site);
            }
        }
        for shard in self.shard_ids() {
            let anchor = self.shard(shard).anchor;
            if !stays(&anchor) {
                let site = self.site_in_service(self.node(anchor).site);
                let successor =
                    self.counterpart(anchor, site).expect("a site in service has nodes");
                self.shards[shard.0 as usize].anchor = successor;
            }
        }
        Ok(())
    }

    fn set_rtts(&mut self, from: SiteId, rtts: &[(SiteId, u32)]) -> Result<(), MembershipError> {
        self.require_site(from)?;
        rtts.iter().try_for_each(|&(to, _)| self.require_site(to))?;
        for &(to, rtt) in rtts.iter().filter(|(to, _)| *to != from) {
            self.site_mut(from).rtt_micros[usize::from(to.0)] = rtt;
            self.site_mut(to).rtt_micros[usize::from(from.0)] = rtt;
        }
        self.on_site_changed(from);
        Ok(())
    }

    /// Interleaves the nodes' own shards, so that a slot picks a shard on the same node that it
    /// picks. Shards that a node inherited are left out: they get nothing new, and empty as objects
    /// move on.
    fn set_service(&mut self, site: SiteId, mut nodes: Vec<NodeId>) {
        nodes.sort_by_key(|&node| self.node(node).lane);
        let live = |&node| self.own_shards(node).filter(|&it| self.is_live(it)).collect();
        let own: Vec<Vec<_>> = nodes.iter().map(live).collect();
        let deal = |round: usize| own.iter().map(move |shards| shards[round]);
        let info = self.site_mut(site);
        (info.nodes, info.shards) = (nodes, (0..SHARDS_PER_NODE).flat_map(deal).collect());
    }

    /// The shards that were founded for the node, void ones included.
    fn own_shards(&self, node: NodeId) -> impl Iterator<Item = ShardId> {
        self.shard_ids()
            .filter(move |&shard| self.shard(shard).founders[0] == node && !self.is_wide(shard))
    }

    fn push_site(&mut self, site: &TopologySite, rtt_micros: Vec<u32>) {
        let id = SiteId(self.sites.len() as u16);
        self.named_groups.insert(Slot::group_of_site(&site.name), id);
        self.sites.push(SiteInfo {
            name: site.name.clone(),
            lat: site.lat,
            lon: site.lon,
            nodes: Vec::new(),
            shards: Vec::new(),
            rtt_micros,
            nearest: Vec::new(),
            region: id,
        });
    }

    /// Gives the node the site's next number, and its lowest free lane.
    fn push_node(&mut self, site: SiteId) -> NodeId {
        let siblings: Vec<_> = self.node_ids().filter(|&id| self.node(id).site == site).collect();
        let holds = |node, lane| self.node(node).lane == lane && !self.has_retired(node);
        let lane = (0..).find(|&lane| !siblings.iter().any(|&node| holds(node, lane)));
        self.nodes.push(NodeInfo {
            name: format!("{}-{}", self.site(site).name, siblings.len()),
            site,
            lane: lane.expect("lanes outnumber nodes"),
            state: NodeState::Active,
        });
        NodeId(self.nodes.len() as u32 - 1)
    }

    /// Founding needs every founder that is not declared lost, so an absent node is a last resort.
    fn push_shard(&mut self, anchor: NodeId, absent: &[NodeId]) -> ShardId {
        let or_sibling = |node: NodeId| {
            let siblings = self.site_of(node).nodes.iter().copied();
            std::iter::once(node).chain(siblings).find(|it| !absent.contains(it))
        };
        let present = self.candidates(anchor).filter_map(or_sibling);
        let last_resorts = self.candidates(anchor).filter(|&node| or_sibling(node).is_none());
        let founders = present.chain(last_resorts).take(MEMBERS).collect();
        self.shards.push(ShardInfo { anchor, founders, was_enlisted: false, is_void: false });
        ShardId(self.shards.len() as u32 - 1)
    }

    /// Its time grows with the cube of the sites, so it is done only once.
    pub(super) fn find_all_paths(&mut self) {
        self.next_hops = Some(paths::next_hops(&self.sites));
        self.rank_sites();
    }

    /// The site is new, has other round trips, or has come into service or left it.
    fn on_site_changed(&mut self, site: SiteId) {
        if let Some(hops) = &mut self.next_hops {
            paths::update_next_hops(hops, &self.sites, site);
        }
        self.rank_sites();
    }

    /// Works out all that follows from the best paths.
    fn rank_sites(&mut self) {
        let serves = Vec::from_iter(self.sites.iter().map(|site| !site.nodes.is_empty()));
        let mut centres: Vec<SiteId> = Vec::new();
        for site in self.site_ids() {
            let nearest = self.ranked_from(site, serves.clone());
            let closest = centres.iter().copied().min_by_key(|&centre| self.rtt(site, centre));
            let region = closest.filter(|&centre| self.rtt(site, centre) <= REGION_RADIUS);
            if region.is_none() && serves[usize::from(site.0)] {
                centres.push(site);
            }
            let info = self.site_mut(site);
            (info.nearest, info.region) = (nearest, region.unwrap_or(site));
        }
    }

    /// The other sites that are `wanted`, nearest first.
    fn ranked_from(&self, site: SiteId, mut wanted: Vec<bool>) -> Vec<SiteId> {
        wanted[usize::from(site.0)] = false;
        // The last ranking is nearly right, which makes the sort quick.
        let candidates = self.site(site).nearest.iter().copied().chain(self.site_ids());
        let others = candidates.filter(|other| std::mem::take(&mut wanted[usize::from(other.0)]));
        let mut ranked = Vec::from_iter(others.map(|other| (self.rtt(site, other), other)));
        ranked.sort();
        ranked.iter().map(|&(_, other)| other).collect()
    }

    fn require_site(&self, site: SiteId) -> Result<(), MembershipError> {
        self.has_site(site).then_some(()).ok_or(MembershipError::Misfit)
    }

    fn require_node(&self, node: NodeId) -> Result<&NodeInfo, MembershipError> {
        self.find_node(node).ok_or(MembershipError::Misfit)
    }

    fn site_mut(&mut self, site: SiteId) -> &mut SiteInfo {
        &mut self.sites[usize::from(site.0)]
    }
}
