//! Objects with dear handlers, which fill threads. Under steady demand their moves come to an end, and no
//! thread stays overloaded beside an idle one that could take its work.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use roost_core::cluster::Topology;
use roost_core::ids::{NodeId, ObjectKey, ShardId};
use roost_core::request::Operation;
use roost_sdk::runtime::Call;
use roost_sim::{
    CpuCosts, Seed, Sim, Tally, metros, ms, object_key, plain_request, run_seeds, secs,
};
use serde_json::json;

use crate::known_bugs::setup::put_off_checkpoints;
use crate::raw::{answer, pinned, write, write_request};

struct Hall {
    key: ObjectKey,
    /// The share of a thread that its calls take.
    load: f64,
    is_pinned: bool,
}

struct Sale {
    sim: Sim,
    halls: Vec<Hall>,
    /// Each call draws one.
    gateways: Vec<NodeId>,
    /// What each call takes.
    handler: Duration,
    random: Rng,
}

#[derive(Debug, Default, PartialEq)]
struct Spell {
    moves: u64,
    elections: u64,
    failed: u64,
}

const CALM: Spell = Spell { moves: 0, elections: 0, failed: 0 };

/// A node, and one of its runners.
type Thread = (NodeId, usize);

fn one_metro() -> Topology {
    Topology::parse(include_str!("../../../../topologies/one-metro.json")).unwrap()
}

impl Sale {
    fn new(seed: u64, world: &Topology, nodes_per_site: u16, threads: usize) -> Self {
        let mut sim = Sim::threaded(Seed(seed), world, nodes_per_site, threads);
        put_off_checkpoints(&mut sim);
        sim.run_for(secs(3));
        Self {
            gateways: sim.nodes().collect(),
            sim,
            halls: Vec::new(),
            handler: ms(1),
            random: Rng::with_seed(seed),
        }
    }

    /// Adds one whose id hashes to the site's `nth` shard.
    fn add(&mut self, site: &str, nth: usize, load: f64) {
        let (map, number) = (self.sim.map(), self.halls.len());
        let shards = &map.site(self.sim.site(site)).shards;
        let mut keys = (0..).map(|it| object_key("log", &format!("{number}-{it}@{site}")));
        let is_there =
            |key: &_| map.home_shard(self.sim.site(site), key) == Some(shards[nth % shards.len()]);
        let (key, gateway) = (keys.find(is_there).unwrap(), self.sim.node(site));
        write(&mut self.sim, gateway, &key, "append", json!({"value": 0}));
        self.halls.push(Hall { key, load, is_pinned: false });
    }

    fn pin_last(&mut self) {
        let hall = self.halls.last_mut().unwrap();
        let order = plain_request(&hall.key, Operation::Place(pinned(true)));
        answer(&mut self.sim, self.gateways[0], order).result.unwrap();
        hall.is_pinned = true;
    }

    /// To more than the ration of moves pays for.
    fn grow_all(&mut self) {
        for Hall { key, .. } in &self.halls {
            for _ in 0..24 {
                let args = json!({"value": "x".repeat(500_000)});
                write(&mut self.sim, self.gateways[0], key, "append", args);
            }
        }
    }

    fn set_loads(&mut self, load: f64) {
        self.halls.iter_mut().for_each(|it| it.load = load);
    }

    fn kill(&mut self, node: NodeId) {
        self.sim.kill(node);
        self.gateways.retain(|&it| it != node);
    }

    /// Calls come at random, and one in eight writes.
    fn run(&mut self, span: Duration) -> Spell {
        let Self { sim, halls, gateways, handler, random } = self;
        sim.charge_for_cpu(CpuCosts::MEASURED.scaled(0.05));
        sim.charge_for_handlers(*handler);
        let counts = |sim: &Sim| [sim.total(|it| it.moves), sim.total(|it| it.elections)];
        let (before, mut failed) = (counts(sim), 0);
        for _ in 0..span.as_millis() {
            for Hall { key, load, .. } in halls.iter().flat_map(|it| [it; 4]) {
                if random.f64() < load / 4.0 / handler.as_millis() as f64 {
                    let length = Call { method: "length".into(), args: "{}".into() };
                    let request = match random.u8(..8) {
                        0 => write_request(key, "append", json!({"value": 1})),
                        _ => plain_request(key, Operation::Read(length)),
                    };
                    sim.begin_request(*random.choice(&*gateways).unwrap(), request);
                }
            }
            sim.run_for(ms(1));
            failed += sim
                .poll_all()
                .filter(|(_, it)| it.as_ref().is_none_or(|it| it.answer.is_err()))
                .count();
        }
        let [moves, elections] =
            std::array::from_fn(|nth| counts(sim)[nth].saturating_sub(before[nth]));
        Spell { moves, elections, failed: failed as u64 }
    }

    /// Runs until nothing has moved or changed its leader for 4 s. Returns all the moves until then, and the
    /// calls that failed in the last two seconds.
    fn come_to_rest(&mut self) -> Option<(u64, u64)> {
        let mut seconds = Vec::new();
        let is_still = |it: &Spell| it.moves + it.elections == 0;
        while !seconds.last_chunk::<4>().is_some_and(|last| last.iter().all(is_still)) {
            if seconds.len() == 25 {
                return None;
            }
            seconds.push(self.run(secs(1)));
        }
        let failed = seconds.iter().rev().take(2).map(|it| it.failed).sum();
        Some((seconds.iter().map(|it| it.moves).sum(), failed))
    }

    fn thread_of(&self, shard: ShardId) -> Option<Thread> {
        let runner = |node| Some((node, self.sim.core(node)?.shards().runner_of(shard)?.0));
        self.sim.nodes().find_map(runner)
    }

    fn shard_of(&self, hall: &Hall) -> ShardId {
        self.sim.holding_lease(&hall.key).expect("it is not moving").0
    }

    fn site_of(&self, hall: &Hall) -> &str {
        &self.sim.map().site(self.sim.map().shard_site(self.shard_of(hall))).name
    }

    fn loads(&self) -> BTreeMap<Thread, f64> {
        let mut loads = BTreeMap::new();
        for hall in &self.halls {
            *loads.entry(self.thread_of(self.shard_of(hall)).unwrap()).or_default() += hall.load;
        }
        loads
    }

    /// An object that shares an overloaded thread, and the shard of an idle one that it may go to.
    fn missed_relief(&self, may_change_site: bool) -> Option<(&ObjectKey, ShardId)> {
        let (map, loads) = (self.sim.map(), self.loads());
        self.halls.iter().find_map(|hall| {
            let (shard, sites) =
                (self.shard_of(hall), self.sim.nodes().map(|it| self.sim.site_of(it)));
            let load = loads[&self.thread_of(shard)?];
            let may_go =
                |&site: &_| site == map.shard_site(shard) || may_change_site && !hall.is_pinned;
            let is_idle =
                |&shard: &_| self.thread_of(shard).is_some_and(|it| !loads.contains_key(&it));
            let idle =
                sites.filter(may_go).flat_map(|it| map.site(it).shards.clone()).find(is_idle)?;
            (load > 1.0 && hall.load < load && hall.load >= 0.15).then_some((&hall.key, idle))
        })
    }
}

#[test]
fn hot_objects_whose_users_are_mostly_in_their_site_are_parted_once_and_stay_in_it() {
    let mut close = one_metro();
    close.rtt_ms.iter_mut().flatten().for_each(|rtt| *rtt = rtt.min(1.0));
    let mut sale = Sale::new(7, &close, 1, 4);
    (0..3).for_each(|_| sale.add("nyc1", 0, 0.02));
    sale.gateways.extend([sale.sim.node("nyc1"); 8]);
    sale.run(secs(4));
    sale.set_loads(0.4);
    assert_eq!(sale.run(secs(6)), Spell { moves: 2, ..CALM });
    assert!(sale.loads().len() == 3 && sale.halls.iter().all(|it| sale.site_of(it) == "nyc1"));
}

#[test]
fn equal_hot_objects_that_outnumber_the_threads_come_to_rest() {
    for (nodes_per_site, threads) in [(1, 4), (4, 1)] {
        let mut sale = Sale::new(7, &one_metro(), nodes_per_site, threads);
        (0..7).for_each(|_| sale.add("nyc1", 0, 0.2));
        sale.run(secs(3));
        assert_eq!(sale.run(secs(10)), CALM, "with {nodes_per_site} nodes a site");
        assert!(sale.loads().values().all(|&load| load < 0.5), "{:?}", sale.loads());
    }
}

#[test]
fn hot_objects_do_not_pile_up_in_the_shards_of_a_dead_site_or_a_dead_sibling() {
    for (nodes_per_site, threads, dead) in [(1, 4, "nyc5"), (3, 1, "nyc1")] {
        let mut sale = Sale::new(7, &one_metro(), nodes_per_site, threads);
        (0..9).for_each(|nth| sale.add("nyc1", nth, 0.0));
        sale.kill(sale.sim.node(dead));
        sale.run(secs(2));
        for nth in 0..9 {
            sale.halls[nth].load = 0.25;
            sale.run(ms(400));
        }
        sale.run(secs(3));
        assert_eq!(sale.run(secs(3)), CALM, "without {dead}");
        assert!(sale.loads().values().all(|&load| load < 0.8), "{:?}", sale.loads());
    }
}

#[test]
fn parted_objects_stay_apart_as_they_follow_their_users() {
    let mut sale = Sale::new(7, &metros(&[5, 5]), 1, 4);
    (0..2).for_each(|_| sale.add("nyc1", 0, 0.4));
    sale.gateways = vec![sale.sim.node("nyc1")];
    assert_eq!(sale.run(secs(1)).moves, 1);
    sale.grow_all();
    sale.run(secs(1));
    sale.gateways = vec![sale.sim.node("lon1")];
    assert_eq!(sale.run(secs(6)), Spell { moves: 2, ..CALM });
    assert!(sale.loads().len() == 2 && sale.halls.iter().all(|it| sale.site_of(it) == "lon1"));
}

#[test]
fn large_objects_share_a_thread_only_while_it_keeps_up() {
    let mut sale = Sale::new(7, &one_metro(), 1, 4);
    (0..2).for_each(|_| sale.add("nyc1", 0, 0.3));
    sale.gateways = vec![sale.sim.node("nyc1")];
    sale.grow_all();
    assert_eq!(sale.run(secs(3)), CALM);
    sale.set_loads(0.7);
    assert_eq!(sale.run(secs(3)).moves, 1);
    assert_eq!(sale.run(secs(2)), CALM);
}

#[test]
fn an_object_that_its_site_has_no_thread_for_goes_next_door_until_it_has_one() {
    let mut sale = Sale::new(7, &metros(&[5]), 1, 4);
    (0..7).for_each(|nth| sale.add("nyc1", nth, 0.7));
    sale.gateways = vec![sale.sim.node("nyc1")];
    sale.run(secs(3));
    assert_eq!((sale.run(secs(5)), sale.loads().len()), (CALM, 7));
    let is_home = |sale: &Sale, nth: usize| sale.site_of(&sale.halls[nth]) == "nyc1";
    let (home, away): (Vec<_>, Vec<_>) = (0..7).partition(|&nth| is_home(&sale, nth));
    home.iter().for_each(|&nth| sale.halls[nth].load = 0.0);
    sale.run(secs(12));
    assert!(away.len() == 3 && away.iter().any(|&nth| is_home(&sale, nth)));
}

#[test]
fn pinned_objects_that_overload_their_nodes_only_thread_end_on_two_nodes() {
    let mut sale = Sale::new(7, &one_metro(), 1, 1);
    for _ in 0..2 {
        sale.add("nyc1", 0, 0.7);
        sale.pin_last();
    }
    assert_eq!(sale.run(secs(4)).moves, 1);
    assert_eq!(sale.run(secs(3)), CALM);
    assert!(sale.loads().len() == 2 && sale.halls.iter().all(|it| sale.site_of(it) == "nyc1"));
}

#[test]
fn a_shard_that_a_full_refuge_gives_away_does_not_flee_back_to_it() {
    let world = Topology::parse(include_str!("../../../../topologies/rough-30.json")).unwrap();
    let mut sale = Sale::new(7, &world, 1, 1);
    for nth in 0..4 {
        sale.add("osa1", nth, 0.05);
        sale.pin_last();
    }
    let [home, other, refuge] = ["osa1", "osa2", "tyo1"].map(|it| sale.sim.node(it));
    sale.gateways = vec![home, other];
    sale.sim.slow_link(home, other, ms(200));
    sale.run(secs(2));
    assert!(sale.loads().keys().all(|&(node, _)| node == refuge), "{:?}", sale.loads());
    sale.set_loads(0.35);
    let parting = sale.run(secs(4));
    assert!(parting.moves <= 2 && parting.elections <= 4, "{parting:?}");
    assert_eq!(sale.run(secs(5)), CALM);
}

#[test]
fn hot_shards_that_flee_a_slow_link_together_share_out_the_refuges_that_are_nearly_as_good() {
    // The buyers are in the first two sites. The third is the best refuge, and the fourth close behind.
    let rtt_ms = vec![
        vec![0.0, 1.0, 4.0, 4.3, 6.0],
        vec![1.0, 0.0, 4.0, 4.3, 6.0],
        vec![4.0, 4.0, 0.0, 1.0, 3.0],
        vec![4.3, 4.3, 1.0, 0.0, 3.0],
        vec![6.0, 6.0, 3.0, 3.0, 0.0],
    ];
    let mut sale = Sale::new(7, &Topology { rtt_ms, ..one_metro() }, 1, 4);
    for nth in 0..4 {
        sale.add("nyc1", nth, 0.5);
        sale.pin_last();
    }
    let [home, other, best, next] = ["nyc1", "nyc2", "nyc3", "nyc4"].map(|it| sale.sim.node(it));
    sale.gateways = vec![home, other];
    sale.run(secs(1));
    let leaders = |sale: &Sale| Vec::from_iter(sale.loads().keys().map(|it| it.0));
    sale.sim.slow_link(home, other, ms(200));
    let flight = sale.run(secs(2));
    assert!(flight.elections <= 6 && flight.moves + flight.failed == 0, "{flight:?}");
    assert_eq!((sale.run(secs(3)), leaders(&sale)), (CALM, vec![best, best, next, next]));
    sale.sim.mend_links();
    assert_eq!((sale.run(secs(2)).moves, leaders(&sale)), (0, vec![home; 4]));
}

#[test]
fn objects_are_parted_whose_few_calls_take_several_milliseconds_each() {
    let mut sale = Sale::new(7, &one_metro(), 1, 4);
    (0..3).for_each(|_| sale.add("nyc1", 0, 0.5));
    (sale.handler, sale.gateways) = (ms(6), vec![sale.sim.node("nyc1")]);
    assert_eq!(sale.run(secs(2)).moves, 2);
    assert_eq!((sale.run(secs(5)).moves, sale.loads().len()), (0, 3));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_so_are_many_that_overload_one_shard_though_none_is_hot() {
    let mut sale = Sale::new(7, &one_metro(), 1, 4);
    (0..40).for_each(|_| sale.add("nyc1", 0, 0.04));
    sale.gateways = vec![sale.sim.node("nyc1")];
    sale.run(secs(4));
    assert!(sale.run(secs(1)).failed == 0, "KNOWN BUG: only a tenth of a thread moves an object");
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    Drain,
    SlowLink,
    Pause,
    None,
}

const FAULTS: [Fault; 5] = [Fault::Kill, Fault::Drain, Fault::SlowLink, Fault::Pause, Fault::None];

/// Draws a metro's machines, its hot objects and their users, and then a fault.
fn comes_to_rest(Seed(seed): Seed) -> Tally {
    let mut random = Rng::with_seed(seed);
    let (nodes_per_site, threads) = (random.u16(1..=2), *random.choice(&[1, 2, 4, 4]).unwrap());
    let mut sale = Sale::new(seed, &one_metro(), nodes_per_site, threads);
    let (sites, equal) = (["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"], 0.1 + 0.5 * random.f64());
    let (homes, shards, are_equal) = (random.usize(1..=3), random.usize(1..=8), random.bool());
    for _ in 0..random.usize(2..=9) {
        let load = if are_equal { equal } else { 0.03 + 0.7 * random.f64() };
        sale.add(sites[random.usize(..homes)], random.usize(..shards), load);
        if random.u8(..6) == 0 {
            sale.pin_last();
        }
    }
    let favourite = sale.sim.node(sites[random.usize(..5)]);
    sale.gateways.extend(vec![favourite; random.usize(..3) * 10]);
    sale.run(ms(random.u64(..3000)));

    let (victim, fault) =
        (sale.sim.node(sites[random.usize(..3)]), FAULTS[usize::from(random.u8(..5))]);
    let beyond = sale.sim.node(sites[random.usize(3..5)]);
    match fault {
        Fault::Kill => sale.kill(victim),
        Fault::Drain => sale.sim.drain(victim),
        Fault::SlowLink => sale.sim.slow_link(victim, beyond, ms(200)),
        Fault::Pause => {
            sale.sim.pause(victim);
            sale.run(ms(random.u64(100..2000)));
            sale.sim.resume(victim);
        }
        Fault::None => {}
    }
    let (moves, failed) = sale.come_to_rest().expect("the moves never end");
    let loads = sale.loads();
    assert!(moves <= 3 * sale.halls.len() as u64, "{moves} moves, to {loads:.2?}");
    // No object goes to a site that has a slow link to one of its members.
    assert_eq!(sale.missed_relief(fault != Fault::SlowLink), None, "{loads:.2?}");
    assert!(failed == 0 || loads.values().any(|&load| load > 0.85), "{failed} failed, {loads:.2?}");
    Tally::default()
}

#[test]
fn under_any_steady_demand_moves_end_and_no_thread_stays_overloaded_beside_an_idle_one() {
    assert_eq!(run_seeds(0..12, 4, 1, comes_to_rest).failures, []);
}
