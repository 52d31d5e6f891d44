//! What an operator does. Each node hears of a new map in its own time.

use std::sync::Arc;
use std::time::Duration;

use roost_core::cluster::{MapChange, NodeState, TopologySite};
use roost_core::ids::{NodeId, ShardId, SiteId};
use roost_core::io::Input;

use crate::dice::{ms, secs};
use crate::machine::Machine;
use crate::{Event, Sim, founding_disk};

impl Sim {
    /// Adds a site, as yet without nodes, a millisecond from `beside`.
    pub fn add_site(&mut self, name: &str, beside: SiteId) -> SiteId {
        let neighbour = self.map.site(beside);
        let site = TopologySite { name: name.to_owned(), ..neighbour.place() };
        let rtt_micros = neighbour.rtt_micros.iter().map(|rtt| rtt + 1000).collect();
        self.add_site_anywhere(site, rtt_micros)
    }

    /// The same, with these round trips to the sites that there are.
    pub fn add_site_anywhere(&mut self, site: TopologySite, rtt_micros: Vec<u32>) -> SiteId {
        let name = site.name.clone();
        self.change_map(&MapChange::AddSite { site, rtt_micros });
        self.site(&name)
    }

    /// Starts a new node. Nothing is routed to it until it is [enlisted](Self::enlist).
    pub fn add_node(&mut self, site: SiteId) -> NodeId {
        let id = NodeId(self.machines.len() as u32);
        let is_lost = |&node: &NodeId| self.map.node(node).state == NodeState::Gone;
        let absent = self.map.node_ids().filter(is_lost).collect();
        self.change_map(&MapChange::AddNode { site, absent });
        self.machines.push(Machine::new(self.map.clone(), founding_disk()));
        self.start(id);
        self.tally.note("nodes added");
        id
    }

    /// Puts a new node in service as soon as its shards serve, unless it has been retired by then.
    pub fn enlist(&mut self, id: NodeId) {
        self.eventually(secs(15), |sim| {
            sim.try_enlist(id).then_some(()).ok_or(format!("node {id}'s shards do not serve"))
        });
    }

    /// Returns false if that has to wait.
    pub fn try_enlist(&mut self, id: NodeId) -> bool {
        let Machine { process, joining, .. } = &mut self.machines[id.0 as usize];
        let node = process.as_mut().map(|process| &mut process.node);
        let node = node.filter(|node| node.context().map.shards.len() == self.map.shards.len());
        let change = node.and_then(|node| match node.shards().anchored_serve(node.context()) {
            true if !node.context().clock.shares_time_with_all_fellows() => None,
            true => Some(MapChange::Enlist(id)),
            false => node.refounding(joining),
        });
        if let Some(change) = change.filter(|_| self.map.is_joining(id)) {
            self.try_change_map(&change);
        }
        !self.map.is_joining(id)
    }

    /// Does what `roost finish-upgrade` does.
    pub fn put_new_wire_version_in_force(&mut self) {
        self.change_map(&MapChange::RaiseWireVersion(roost_core::codec::WIRE_VERSION));
    }

    /// Has each node propose its next step towards wide shards. Returns whether none is left.
    pub fn try_widen(&mut self) -> bool {
        for id in self.nodes() {
            let process = self.machines[id.0 as usize].process.as_mut();
            let node = process.map(|process| &mut process.node);
            let widening = self.widenings.entry(id).or_default();
            if let Some(change) = node.and_then(|node| node.widening(widening)) {
                self.try_change_map(&change);
            }
        }
        !roost_core::shard::Widening::is_due(&self.map)
    }

    /// Takes a node out of service, so that every shard replaces it, if five sites are left then.
    pub fn retire(&mut self, id: NodeId) {
        let retired = self.try_change_map(&MapChange::Retire(vec![id]));
        self.tally.add("nodes retired", retired.into());
        if retired {
            self.refound(id);
        }
    }

    /// If the node has never been in service, voids its shards, as `roost remove` may at any moment.
    pub fn refound(&mut self, id: NodeId) {
        let is_absent =
            |&node: &NodeId| !self.is_up(node) || self.map.node(node).state == NodeState::Gone;
        let absent = self.nodes().filter(is_absent).collect();
        let is_voided = self.try_change_map(&MapChange::Refound { node: id, absent });
        self.tally.add("nodes whose shards were voided", is_voided.into());
    }

    /// Changes the round trip between two sites, and with it who is nearest to whom.
    pub fn reroute(&mut self, from: SiteId, to: SiteId, round_trip: Duration) {
        let rtt_micros = vec![(to, round_trip.as_micros() as u32)];
        self.change_map(&MapChange::RoundTrips { from, rtt_micros });
        self.tally.note("round trips changed");
    }

    /// Makes the node hand over all that it leads, until its next start.
    pub fn drain(&mut self, id: NodeId) {
        self.deliver(id, Input::Drain.into());
        self.fault(id, "drains");
    }

    pub fn undrain(&mut self, id: NodeId) {
        self.deliver(id, Input::Undrain.into());
    }

    /// Fences a node for good, though it may only be paused or cut off.
    pub fn declare_lost(&mut self, id: NodeId) {
        self.invariants.doubt(id);
        self.fence(id);
        self.fault(id, "fault: lost for good");
    }

    /// Ends `roost remove`: stops and fences a retired node, if every shard serves without it. That
    /// is no fault, so it leaves room for two bad disks. Returns whether the node is fenced.
    pub fn try_remove(&mut self, id: NodeId) -> bool {
        let is_spared = |(shard, leader): &(ShardId, NodeId)| {
            let status = self.statuses(*leader).into_iter().find(|it| it.shard == *shard);
            status.is_some_and(|it| {
                it.electorate.iter().flatten().chain(&it.members).all(|it| *it != id)
            })
        };
        let spared = self.leases().filter(is_spared).count();
        if self.map.node(id).state == NodeState::Leaving && spared == self.map.live_shards().count()
        {
            self.kill(id);
            self.fence(id);
            self.tally.note("nodes removed");
        }
        self.map.node(id).state == NodeState::Gone
    }

    /// Until it is revived, the node takes up no new map, but hears from those that have.
    pub fn keep_old_map(&mut self, id: NodeId) {
        self.machines[id.0 as usize].keeps_old_map = true;
    }

    fn fence(&mut self, id: NodeId) {
        self.gather_landmarks();
        Arc::make_mut(&mut self.map).fence(id);
        self.publish_map();
    }

    pub(crate) fn gather_landmarks(&mut self) {
        let statuses: Vec<_> = self.nodes().flat_map(|node| self.statuses(node)).collect();
        let map = Arc::make_mut(&mut self.map);
        for status in statuses {
            map.raise_landmarks(&[(status.shard, (status.commit_term, status.commit))].into());
        }
    }

    pub(crate) fn change_map(&mut self, change: &MapChange) {
        assert!(self.try_change_map(change), "{change:?} does not fit the map");
    }

    fn try_change_map(&mut self, change: &MapChange) -> bool {
        let result = Arc::make_mut(&mut self.map).apply(change);
        tracing::debug!("{change:?}: {result:?}");
        self.publish_map();
        result.is_ok()
    }

    pub(crate) fn publish_map(&mut self) {
        for id in self.nodes() {
            self.events.plan(self.now + self.dice.span(ms(1)..secs(4)), Event::MapNews(id));
        }
    }

    pub(crate) fn fetch_map(&mut self, id: NodeId) {
        if self.is_up(id) && !self.machines[id.0 as usize].keeps_old_map {
            self.machines[id.0 as usize].map = self.map.clone();
            self.deliver(id, Input::Map(self.map.clone()).into());
        } else {
            self.events.plan(self.now + secs(1), Event::MapNews(id));
        }
    }
}
