//! What an operator does. Each node hears of a new map in its own time.

use std::sync::Arc;

use roost_core::cluster::{ClusterMap, MapChange, TopologySite};
use roost_core::ids::{NodeId, SiteId};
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
        self.change_map(&MapChange::AddSite { site, rtt_micros });
        self.site(name)
    }

    /// Starts a new node. Nothing is routed to it until it is [enlisted](Self::enlist).
    pub fn add_node(&mut self, site: SiteId) -> NodeId {
        let id = NodeId(self.machines.len() as u32);
        self.change_map(&MapChange::AddNode(site));
        self.machines.push(Machine::new(self.map.clone(), founding_disk()));
        self.start(id);
        self.tally.note("nodes added");
        id
    }

    pub fn enlist(&mut self, id: NodeId) {
        self.change_map(&MapChange::Enlist(id));
    }

    /// Takes a node out of service, so that every shard replaces it.
    pub fn retire(&mut self, id: NodeId) {
        self.change_map(&MapChange::Retire(vec![id]));
        self.tally.note("nodes retired");
    }

    /// Makes the node hand over all that it leads, until its next start.
    pub fn drain(&mut self, id: NodeId) {
        self.deliver(id, Input::Drain.into());
        self.tally.note("drains");
    }

    /// Fences a node for good.
    pub fn declare_lost(&mut self, id: NodeId) {
        self.crash(id);
        self.publish(|map| map.fence(id));
        self.tally.note("nodes declared lost");
    }

    fn change_map(&mut self, change: &MapChange) {
        tracing::debug!("{change:?}");
        self.publish(|map| map.apply(change).expect("a change that fits the map"));
    }

    fn publish(&mut self, edit: impl FnOnce(&mut ClusterMap)) {
        edit(Arc::make_mut(&mut self.map));
        for id in self.nodes() {
            self.agenda.plan(self.now + self.dice.span(ms(1)..secs(2)), Event::MapNews(id));
        }
    }

    pub(crate) fn fetch_map(&mut self, id: NodeId) {
        if self.is_up(id) {
            self.machines[id.0 as usize].map = self.map.clone();
            self.deliver(id, Input::Map(self.map.clone()).into());
        } else {
            self.agenda.plan(self.now + secs(1), Event::MapNews(id));
        }
    }
}
