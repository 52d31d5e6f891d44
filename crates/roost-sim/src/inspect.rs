//! What a story can see of the cluster, beyond what a client could.

use std::fmt::Write;

use roost_core::cluster::{ClusterMap, NodeState, Slot};
use roost_core::ids::{NodeId, ObjectKey, ShardId, SiteId};
use roost_core::owner::{Header, Presence};
use roost_core::shard::ShardStatus;
use roost_core::{Counters, Node};

use crate::{Packet, Sim};

impl Sim {
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn site(&self, name: &str) -> SiteId {
        self.map.site_named(name).unwrap_or_else(|| panic!("there is no site {name}"))
    }

    /// The first node of the site with this name.
    pub fn node(&self, site: &str) -> NodeId {
        self.map.node_named(&format!("{site}-0")).unwrap_or_else(|| panic!("{site} has no node"))
    }

    pub fn site_of(&self, id: NodeId) -> SiteId {
        self.map.node(id).site
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.machines.len() as u32).map(NodeId)
    }

    pub fn others(&self, ids: &[NodeId]) -> Vec<NodeId> {
        self.nodes().filter(|id| !ids.contains(id)).collect()
    }

    pub fn any_node(&mut self) -> NodeId {
        NodeId(self.dice.u32(..self.machines.len() as u32))
    }

    /// A node in service, and most likely one that is up.
    pub fn any_gateway(&mut self) -> NodeId {
        loop {
            let id = self.any_node();
            if self.map.is_in_service(id) && (self.is_up(id) || self.dice.chance(0.1)) {
                return id;
            }
        }
    }

    pub fn last_stepped(&self) -> NodeId {
        self.last_stepped
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.core(id).is_some()
    }

    /// The node's own state, if it is running.
    pub fn core(&self, id: NodeId) -> Option<&Node> {
        self.machines[id.0 as usize].process.as_ref().map(|process| &process.node)
    }

    /// Tells the node that it is refusing clients. Returns the neighbours that it would name to them.
    pub fn fill_door(&mut self, id: NodeId) -> Vec<NodeId> {
        let process = self.machines[id.0 as usize].process.as_mut();
        process.expect("the node is running").node.on_door_full()
    }

    /// The sum of a counter over the running nodes.
    pub fn total(&self, counter: impl Fn(&Counters) -> u64) -> u64 {
        self.nodes().filter_map(|id| self.core(id)).map(|it| counter(&it.context().counters)).sum()
    }

    pub fn packets_sent(&self) -> u64 {
        self.packets
    }

    /// Sent by the node or to it.
    pub fn packets_at(&self, id: NodeId) -> u64 {
        self.machines[id.0 as usize].packets
    }

    /// How many links have carried a packet, counting each direction.
    pub fn links_used(&self) -> usize {
        self.network.links_used()
    }

    pub fn bytes_sent(&self) -> u64 {
        self.bytes_sent
    }

    /// Every packet that is sent during `story`.
    pub fn tap(&mut self, story: impl FnOnce(&mut Self)) -> Vec<Packet> {
        self.tapped = Some(Vec::new());
        story(self);
        self.tapped.take().unwrap_or_default()
    }

    /// The node that holds the object under a lease.
    pub fn owner(&self, object: &ObjectKey) -> Option<NodeId> {
        self.holding_lease(object).map(|(_, id)| id)
    }

    /// The node that holds the lease of the shard that should register the object.
    pub fn registrar(&self, object: &ObjectKey) -> Option<NodeId> {
        let registrar = self.map.registrar(Slot::of(object));
        self.leases().find(|(shard, _)| *shard == registrar).map(|(_, id)| id)
    }

    /// The members of the object's shard, as its owner knows them.
    pub fn members(&self, object: &ObjectKey) -> Vec<NodeId> {
        let Some((shard, owner)) = self.holding_lease(object) else { return Vec::new() };
        let status = self.statuses(owner).into_iter().find(|status| status.shard == shard);
        status.map(|status| status.members).unwrap_or_default()
    }

    pub fn holding_lease(&self, object: &ObjectKey) -> Option<(ShardId, NodeId)> {
        self.leases().find(|(shard, id)| self.header(*id, *shard, object).is_some())
    }

    /// Of the shards that serve.
    pub(crate) fn leases(&self) -> impl Iterator<Item = (ShardId, NodeId)> {
        let all = self.nodes().flat_map(|id| self.leases_of(id).map(move |shard| (shard, id)));
        all.filter(|&(shard, id)| self.core(id).is_some_and(|it| !it.shards().withholds(shard)))
    }

    /// Every lease that is in force by the node's own clock, though it may be paused.
    pub(crate) fn leases_of(&self, id: NodeId) -> impl Iterator<Item = ShardId> {
        let machine = &self.machines[id.0 as usize];
        let now = machine.clock.read(self.now).instant;
        let process = machine.process.iter().filter(|process| !process.missed_a_pause);
        process.map(|process| process.node.shards()).flat_map(move |shards| {
            shards.readable().filter(move |shard| shards.holds_lease(*shard, now))
        })
    }

    /// The object's header, if what the node has committed of the shard says that it is there.
    pub(crate) fn header(&self, id: NodeId, shard: ShardId, object: &ObjectKey) -> Option<Header> {
        match Presence::of(&self.core(id)?.shards().storage().committed(shard, &object.into())) {
            Presence::Here(header) => Some(header),
            Presence::Left(_) | Presence::Unknown => None,
        }
    }

    pub fn statuses(&self, id: NodeId) -> Vec<ShardStatus> {
        self.core(id).map(|node| node.shards().status(node.context()).shards).unwrap_or_default()
    }

    /// Whether every shard has a lease, and every running node counts in all its shards.
    pub fn health(&self) -> Result<(), String> {
        let mut unserved: Vec<_> =
            self.map.shard_ids().map(|it| self.map.is_live(it).then_some(it)).collect();
        self.leases().for_each(|(shard, _)| unserved[shard.0 as usize] = None);
        if let Some(shard) = unserved.into_iter().flatten().next() {
            return Err(format!("shard {shard} has no lease"));
        }
        let is_sick = |id: &NodeId| {
            self.map.node(*id).state != NodeState::Gone
                && self.core(*id).is_some_and(|node| !node.shards().is_confirmed(node.context()))
        };
        self.nodes().find(is_sick).map_or(Ok(()), |id| Err(format!("node {id} is not confirmed")))
    }

    /// A line for the clocks of each running node.
    pub(crate) fn describe_clocks(&self) -> String {
        let running = self.nodes().filter_map(|id| Some((id, &self.core(id)?.context().clock)));
        running.fold(String::new(), |mut text, (id, clock)| {
            let wall_ms = self.machines[id.0 as usize].clock.wall_offset_ms;
            let time = if clock.keeps_time() { "time" } else { "guess" };
            let error_ms = self.time_error_ms(id);
            _ = write!(
                text,
                "\nn{id}: its wall clock is {wall_ms} ms out, and its {time} {error_ms}"
            );
            text
        })
    }

    /// A line for each member of each shard.
    pub fn describe_shards(&self) -> String {
        let of_node = |id| self.statuses(id).into_iter().map(move |status| (id, status));
        let mut members: Vec<_> = self.nodes().flat_map(of_node).collect();
        members.sort_by_key(|(id, status)| (status.shard, *id));
        members.iter().fold(String::new(), |mut text, (id, status)| {
            _ = write!(text, "\nn{id} {status:?}");
            text
        })
    }
}
