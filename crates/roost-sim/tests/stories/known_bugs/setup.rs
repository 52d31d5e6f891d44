//! What these stories share.

use std::time::Duration;

use roost_core::cluster::Slot;
use roost_core::ids::{NodeId, ObjectKey, ShardId};
use roost_core::request::{Operation, Placement};
use roost_core::shard::ShardStatus;
use roost_sim::{Call, Class, Object, Seed, Sim, metros, object_key, plain_request};

use crate::put;
use crate::raw::answer;

/// So many sites in each metro, and so many nodes in each site.
pub fn cluster(sites: &[usize], nodes_per_site: u16) -> Sim {
    Sim::in_world(Seed(7), &metros(sites), nodes_per_site)
}

/// Five sites in each. New York is the most central, so it leads the wide shards.
pub fn three_metros(nodes_per_site: u16) -> Sim {
    let mut topology = metros(&[5, 5, 5]);
    let metro_rtts_ms = [[0.0, 30.0, 70.0], [30.0, 0.0, 85.0], [70.0, 85.0, 0.0]];
    for (from, row) in topology.rtt_ms.iter_mut().enumerate() {
        for (to, rtt_ms) in row.iter_mut().enumerate().filter(|&(to, _)| to / 5 != from / 5) {
            *rtt_ms = metro_rtts_ms[from / 5][to / 5];
        }
    }
    let mut sim = Sim::wide(Seed(7), &topology, nodes_per_site, 0);
    sim.wait_until_healthy();
    sim
}

/// The nodes of a metro or a site.
pub fn nodes_in(sim: &Sim, place: &str) -> Vec<NodeId> {
    sim.nodes().filter(|&id| sim.map().site_of(id).name.starts_with(place)).collect()
}

pub fn crash_all_in(sim: &mut Sim, place: &str) {
    nodes_in(sim, place).into_iter().for_each(|id| sim.crash(id));
}

pub fn sibling_of(sim: &Sim, id: NodeId) -> NodeId {
    *sim.map().site_of(id).nodes.iter().find(|&&node| node != id).unwrap()
}

/// A plain id whose registrar is in the metro or site.
pub fn id_registered_in(sim: &Sim, class: &str, place: &str) -> String {
    let is_there = |id: &String| {
        let registrar = sim.map().registrar(Slot::of(&object_key(class, id)));
        sim.map().site(sim.map().shard_site(registrar)).name.starts_with(place)
    };
    (0..).map(|number| format!("plain{number}")).find(is_there).unwrap()
}

#[track_caller]
pub fn pin(sim: &mut Sim, object: &ObjectKey, site: &str) {
    let placement = Placement { site: Some(sim.site(site)), pin: Some(true), confine: None };
    let order = plain_request(object, Operation::Place(placement));
    answer(sim, sim.node(site), order).result.unwrap();
}

/// A register that holds 1, and is registered and pinned in the site.
pub fn register_in(sim: &mut Sim, site: &str) -> Object {
    let register = Object::new(Class::Register, &format!("price@{site}"));
    put(sim, sim.node(site), &register, 1);
    pin(sim, &register.key, site);
    register
}

/// Whether a write that is sent again and again is answered in time.
pub fn takes_a_write_within(
    sim: &mut Sim,
    limit: Duration,
    gateway: NodeId,
    register: &Object,
) -> bool {
    let end = sim.now() + limit;
    while sim.now() < end {
        if sim.call(gateway, register, Call::Put { value: 2 }).is_some() {
            return sim.now() <= end;
        }
        sim.run_for(Duration::from_millis(50));
    }
    false
}

pub fn status_at(sim: &Sim, id: NodeId, shard: ShardId) -> Option<ShardStatus> {
    sim.statuses(id).into_iter().find(|status| status.shard == shard)
}

/// What `/healthz` says.
pub fn is_healthy(sim: &Sim, id: NodeId) -> bool {
    sim.core(id).is_some_and(|node| node.shards().healthy(node.context()))
}

/// Each checkpoint copies the whole store, which is slow in a story with much data.
pub fn put_off_checkpoints(sim: &mut Sim) {
    sim.set_checkpoint_bytes(1 << 30);
    sim.nodes().for_each(|id| sim.restart(id));
    sim.wait_until_healthy();
}
