//! Hot objects whose ids all hash to one shard.

use std::collections::BTreeSet;
use std::time::Duration;

use roost_core::cluster::Topology;
use roost_core::ids::{NodeId, ShardId};
use roost_sim::{Ask, Call, Class, CpuCosts, Object, Seed, Sim, ms, secs, us};

/// Of each object. The simulator's handlers take no time, so only its calls make an object hot.
const HOT_RATE: u32 = 16_000;

struct Sale {
    sim: Sim,
    objects: Vec<Object>,
    gateways: Vec<NodeId>,
}

impl Sale {
    fn new(objects: usize, nodes_per_site: u16, shard_threads: usize) -> Self {
        Self::born_in(&vec!["nyc1"; objects], nodes_per_site, shard_threads)
    }

    /// One object in each of these sites.
    fn born_in(sites: &[&str], nodes_per_site: u16, shard_threads: usize) -> Self {
        let world = Topology::parse(include_str!("../../../../topologies/one-metro.json"));
        let mut sim = Sim::threaded(Seed(7), &world.unwrap(), nodes_per_site, shard_threads);
        let site = sim.site("nyc1");
        let shard = sim.map().site(site).shards.first().copied();
        let mut numbers = 0..;
        let objects = Vec::from_iter(sites.iter().map(|name| {
            let named = |nth| Object::new(Class::Register, &format!("r{nth}@{name}"));
            let mut all = numbers.by_ref().map(named);
            all.find(|it| sim.map().home_shard(site, &it.key) == shard).unwrap()
        }));
        for object in &objects {
            sim.call(sim.node("nyc1"), object, Call::Put { value: 0 }).expect("it is born");
        }
        Self { gateways: vec![sim.node("nyc1")], sim, objects }
    }

    /// One call in eight writes. Every call must be answered. Returns the moves.
    fn call(&mut self, span: Duration, rate: u32) -> u64 {
        let Self { sim, objects, gateways } = self;
        let (mut gateways, moves) = (gateways.iter().cycle(), sim.total(|counters| counters.moves));
        let mut clients = Vec::new();
        for _ in 0..span.as_millis() {
            for nth in 0..rate / 1000 {
                for object in &*objects {
                    let value = sim.now().as_micros() as u64 + u64::from(nth);
                    let call = if nth % 8 == 0 { Call::Put { value } } else { Call::Get };
                    clients.push(sim.begin(*gateways.next().unwrap(), Ask::new(object, call)));
                }
            }
            sim.run_for(ms(1));
        }
        for client in clients {
            assert!(sim.wait_for(client).is_some_and(|it| it.answer.is_ok()));
        }
        sim.total(|counters| counters.moves) - moves
    }

    /// How many shards hold them, and how many nodes.
    fn spread(&self) -> (usize, usize) {
        let places = self.objects.iter().map(|it| self.sim.holding_lease(&it.key).unwrap());
        let (shards, nodes): (BTreeSet<ShardId>, BTreeSet<NodeId>) = places.unzip();
        assert!(nodes.iter().all(|&node| self.sim.site_of(node) == self.sim.site("nyc1")));
        (shards.len(), nodes.len())
    }
}

#[test]
fn hot_objects_each_get_a_shard_of_their_node_and_stay_there() {
    let mut sale = Sale::new(3, 1, 3);
    assert_eq!(sale.call(ms(500), HOT_RATE), 2);
    assert_eq!(sale.spread(), (3, 1));
    assert_eq!(sale.call(ms(700), HOT_RATE), 0);
}

#[test]
fn so_they_do_where_another_site_leads_their_shard() {
    let mut sale = Sale::new(2, 1, 3);
    let anchor = sale.sim.node("nyc1");
    sale.sim.drain(anchor);
    sale.sim.run_for(secs(2));
    sale.gateways = vec![sale.sim.node("nyc2")];
    let places = |sale: &Sale| {
        Vec::from_iter(sale.objects.iter().map(|it| sale.sim.holding_lease(&it.key).unwrap()))
    };
    assert!(places(&sale).iter().all(|&(_, leader)| leader != anchor));
    assert_eq!(sale.call(ms(400), HOT_RATE), 1);
    assert_ne!(places(&sale)[0].0, places(&sale)[1].0);
}

#[test]
fn hot_objects_each_get_a_node_of_their_site_and_stay_there_as_they_cool() {
    let mut sale = Sale::new(3, 3, 0);
    assert_eq!(sale.call(ms(500), HOT_RATE), 2);
    assert_eq!(sale.spread(), (3, 3));
    assert_eq!(sale.call(ms(700), HOT_RATE) + sale.call(secs(1), 1000), 0);
}

#[test]
fn a_hot_object_comes_to_its_users_site_if_any_node_there_has_room() {
    let mut sale = Sale::born_in(&["nyc1", "nyc3"], 2, 0);
    let costs = CpuCosts { read: us(35), write: us(35), ..CpuCosts::MEASURED.scaled(0.02) };
    sale.sim.charge_for_cpu(costs);
    assert_eq!(sale.call(ms(2500), HOT_RATE), 1);
    assert_eq!(sale.spread(), (2, 2));
}

#[test]
fn hot_objects_that_have_a_thread_each_stay_in_their_site_though_others_would_serve_as_well() {
    let mut sale = Sale::new(3, 1, 3);
    sale.gateways = sale.sim.nodes().collect();
    assert_eq!(sale.call(ms(500), 2 * HOT_RATE), 2);
    assert_eq!(sale.spread(), (3, 1));
    assert_eq!(sale.call(ms(1500), HOT_RATE), 0);
}

#[test]
fn more_hot_objects_than_nodes_come_to_rest() {
    let mut sale = Sale::new(3, 2, 0);
    assert_eq!(sale.call(ms(500), HOT_RATE) + sale.call(secs(1), HOT_RATE), 1);
}

#[test]
fn nothing_moves_for_a_burst_or_where_one_thread_runs_all_shards() {
    assert_eq!(Sale::new(2, 1, 3).call(ms(120), HOT_RATE), 0);
    assert_eq!(Sale::new(2, 1, 0).call(ms(500), HOT_RATE), 0);
}
