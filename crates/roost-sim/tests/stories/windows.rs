//! A node that is offered more than it can do goes on doing all that it can, and one that is offered
//! less refuses nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use roost_core::cluster::{Slot, Topology};
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::io::ClientId;
use roost_core::request::{Operation, Problem, Rank, Request};
use roost_sdk::runtime::Call;
use roost_sim::{
    CpuCosts, Seed, Sim, diarist_key, first_sites, metros, ms, object_key, plain_request, secs, us,
};
use serde_json::json;

use crate::known_bugs::setup::put_off_checkpoints;
use crate::raw::{answer, pinned, place, write, write_request};

/// Only writes cost much, so the owner is full at a little under 4,000 a second and no gateway is.
const WRITE: Duration = us(250);
const CAPACITY: u32 = 4000;

/// Clients that never hold back.
#[derive(Clone)]
struct Stream {
    objects: Vec<ObjectKey>,
    gateways: Vec<NodeId>,
    rate: u32,
    rank: Rank,
    call: fn(&ObjectKey, u32) -> Request,
}

fn put(register: &ObjectKey, value: u32) -> Request {
    write_request(register, "put", json!({"value": value}))
}

/// What became of a stream's calls.
#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    answered: u32,
    refused: u32,
    unavailable: u32,
    slowest: Duration,
    /// As `slowest`, of the calls that failed too.
    longest_wait: Duration,
}

struct Bed {
    sim: Sim,
    owner: NodeId,
    random: Rng,
    costs: CpuCosts,
    /// Each with its tally and when it was sent.
    open: BTreeMap<ClientId, (usize, Duration)>,
    tallies: Vec<Tally>,
}

impl Bed {
    fn new(world: &Topology) -> Self {
        Self::of(Sim::in_world(Seed(7), world, 1))
    }

    fn of(sim: Sim) -> Self {
        let (owner, random, costs) = (sim.node("nyc1"), Rng::with_seed(7), CpuCosts::MEASURED);
        Self { sim, owner, random, costs, open: BTreeMap::new(), tallies: Vec::new() }
    }

    /// To so many new objects that are pinned in the site, through every node but the owner.
    fn stream(&mut self, site: &str, objects: usize, rate: u32) -> Stream {
        let keys = Vec::from_iter(self.keys(site).take(objects));
        self.stream_to(site, keys, rate)
    }

    /// The same, all in one shard of the owner, which therefore has nothing to hand to a neighbour.
    fn narrow_stream(&mut self, objects: usize, rate: u32) -> Stream {
        let (keys, map) = (self.keys("nyc1"), self.sim.map());
        let shard = map.site(self.sim.site("nyc1")).shards[0];
        let keys = keys.filter(|key| map.registrar(Slot::of(key)) == shard).take(objects);
        self.stream_to("nyc1", Vec::from_iter(keys), rate)
    }

    fn keys(&mut self, site: &str) -> impl Iterator<Item = ObjectKey> + use<> {
        let (name, site) = (self.random.u32(..), site.to_owned());
        (0..).map(move |nth| object_key("register", &format!("{name}-{nth}@{site}")))
    }

    fn stream_to(&mut self, site: &str, objects: Vec<ObjectKey>, rate: u32) -> Stream {
        let sim = &mut self.sim;
        for object in &objects {
            write(sim, sim.node(site), object, "put", json!({"value": 0}));
            let pin = plain_request(object, Operation::Place(pinned(true)));
            answer(sim, sim.node(site), pin).result.unwrap();
        }
        Stream { objects, gateways: sim.others(&[self.owner]), rate, rank: Rank::New, call: put }
    }

    /// Returns the number of each stream's tally.
    fn run<const N: usize>(&mut self, span: Duration, streams: [&Stream; N]) -> [usize; N] {
        let free = self.costs.scaled(0.02);
        self.sim.charge_for_cpu(CpuCosts { write: WRITE, ..free });
        let first = self.tallies.len();
        self.tallies.extend([Tally::default(); N]);
        for tick in 0..span.as_millis() as u32 {
            for (stream, tally) in streams.iter().zip(first..) {
                for _ in stream.rate * tick / 1000..stream.rate * (tick + 1) / 1000 {
                    let object = self.random.choice(&stream.objects).unwrap();
                    let gateway = *self.random.choice(&stream.gateways).unwrap();
                    let request = Request { rank: stream.rank, ..(stream.call)(object, tick) };
                    let client = self.sim.begin_request(gateway, request);
                    self.open.insert(client, (tally, self.sim.now()));
                }
            }
            self.step();
        }
        std::array::from_fn(|nth| first + nth)
    }

    fn step(&mut self) {
        self.sim.run_for(ms(1));
        for (client, response) in self.sim.poll_all() {
            let (tally, sent) = self.open.remove(&client).unwrap();
            let tally = &mut self.tallies[tally];
            tally.longest_wait = tally.longest_wait.max(self.sim.now() - sent);
            match response.unwrap().answer {
                Ok(_) => {
                    tally.answered += 1;
                    tally.slowest = tally.slowest.max(self.sim.now() - sent);
                }
                Err((Problem::Overloaded, _)) => tally.refused += 1,
                Err(_) => tally.unavailable += 1,
            }
        }
    }

    fn tally(&mut self, number: usize) -> Tally {
        while !self.open.is_empty() {
            self.step();
        }
        self.tallies[number]
    }

    fn shed_by_owner(&self) -> u64 {
        self.sim.core(self.owner).unwrap().context().counters.shed
    }

    #[track_caller]
    fn assert_all_answered(&mut self) {
        for number in 0..self.tallies.len() {
            let tally = self.tally(number);
            assert!(tally.refused + tally.unavailable == 0, "spell {number}: {tally:?}");
        }
    }
}

fn five_times_its_capacity(world: &Topology, objects: usize) {
    let mut bed = Bed::new(world);
    let mut flood = bed.narrow_stream(objects, 5 * CAPACITY);
    let mut bystanders = bed.stream("nyc2", 5, 100);
    bystanders.gateways.truncate(4);
    let elections = bed.sim.total(|counters| counters.elections);
    let [onset, early] = bed.run(secs(1), [&flood, &bystanders]);
    let shed_at_onset = bed.shed_by_owner();
    let [standing, late] = bed.run(secs(2), [&flood, &bystanders]);
    flood.rate = CAPACITY / 4;
    bed.run(secs(1), [&flood]);
    let [after] = bed.run(ms(500), [&flood]);

    let [onset, standing, after] = [onset, standing, after].map(|it| bed.tally(it));
    assert!(standing.answered > 2 * CAPACITY * 9 / 10, "{standing:?}");
    assert!(standing.slowest < secs(1) && onset.unavailable == 0, "{onset:?}, {standing:?}");
    let by_owner = bed.shed_by_owner() - shed_at_onset;
    assert!(by_owner < u64::from(standing.refused) / 50, "the owner refused {by_owner} itself");
    for tally in [early, late].map(|it| bed.tally(it)) {
        assert!(tally.refused + tally.unavailable == 0 && tally.slowest < ms(50), "{tally:?}");
    }
    let furthest = world.sites.len() > 5;
    assert!(after.refused == 0 && (furthest || after.slowest < ms(20)), "{after:?}");
    assert_eq!(bed.sim.total(|counters| counters.elections), elections);
    assert!(bed.sim.total(|counters| counters.retries) < 1000);
}

#[test]
fn a_node_with_one_hot_object_answers_all_that_it_can_at_five_times_its_capacity() {
    five_times_its_capacity(&metros(&[5]), 1);
}

#[test]
fn so_does_one_with_ten_objects() {
    five_times_its_capacity(&metros(&[5]), 10);
}

#[test]
fn so_does_one_with_hundreds() {
    five_times_its_capacity(&metros(&[5]), 600);
}

#[test]
fn so_does_one_whose_gateways_are_all_over_the_world() {
    five_times_its_capacity(&first_sites(60), 100);
}

fn neighbours_keep_their_calls(bed: Bed) {
    let hot = flood_beside_neighbours(bed);
    assert!(hot.refused > hot.answered && hot.answered > 2 * CAPACITY * 3 / 4, "{hot:?}");
}

/// Checks the neighbours' calls, and returns the hot object's.
fn flood_beside_neighbours(mut bed: Bed) -> Tally {
    let (hot, neighbours) = (bed.narrow_stream(1, 5 * CAPACITY), bed.narrow_stream(40, 400));
    bed.run(secs(1), [&hot, &neighbours]);
    let [hot, neighbours] = bed.run(secs(2), [&hot, &neighbours]).map(|it| bed.tally(it));
    assert!(neighbours.answered == 800 && neighbours.slowest < ms(100), "{neighbours:?}");
    hot
}

#[test]
fn an_object_that_is_offered_too_much_leaves_its_neighbours_their_calls() {
    neighbours_keep_their_calls(Bed::new(&metros(&[5])));
}

#[test]
fn so_it_does_whatever_the_seed_and_when_reads_and_followers_cost_time() {
    for seed in 1..=3 {
        let mut sim = Sim::in_world(Seed(seed), &metros(&[5]), 1);
        // These seeds draw checkpoints of a few KiB, with which the store would set the capacity.
        put_off_checkpoints(&mut sim);
        // For a while after that restart, gateways would wait for the shards to catch up.
        sim.run_for(secs(3));
        let (random, costs) = (Rng::with_seed(seed), CpuCosts::DETAILED);
        neighbours_keep_their_calls(Bed { random, costs, ..Bed::of(sim) });
    }
}

#[test]
fn so_it_does_when_small_checkpoints_let_the_store_set_the_capacity() {
    for seed in 1..=3 {
        let bed = || {
            let sim = Sim::in_world(Seed(seed), &metros(&[5]), 1);
            Bed { random: Rng::with_seed(seed), costs: CpuCosts::DETAILED, ..Bed::of(sim) }
        };
        // The processor could take all of this, so only the store refuses any.
        let mut calm = bed();
        let (hot, neighbours) = (calm.narrow_stream(1, 3400), calm.narrow_stream(40, 400));
        calm.run(secs(1), [&hot, &neighbours]);
        let [calm, _] = calm.run(secs(2), [&hot, &neighbours]).map(|it| calm.tally(it));
        let capacity = if calm.refused > 0 { calm.answered } else { 2 * CAPACITY };

        let hot = flood_beside_neighbours(bed());
        assert!(hot.refused > hot.answered && hot.answered > capacity * 3 / 4, "{hot:?} {calm:?}");
    }
}

/// So many objects of one shard have a crowd and some payers, and then four seconds of timers to work off.
fn neighbours_of_crowded_objects_with_timers(count: usize) -> Tally {
    let mut bed = Bed::new(&metros(&[5]));
    let (neighbours, sim) = (bed.narrow_stream(12, 100), &mut bed.sim);
    let (map, owner) = (sim.map(), bed.owner);
    let shard = map.registrar(Slot::of(&neighbours.objects[0]));
    let halls = (0..).map(|nth| diarist_key(&format!("{nth}@nyc1")));
    let halls = Vec::from_iter(halls.filter(|it| map.registrar(Slot::of(it)) == shard).take(count));
    let due = sim.now() + secs(30);
    for hall in &halls {
        for token in 0..400 {
            let args = json!({"token": token, "after_ms": (due - sim.now()).as_millis()});
            write(sim, owner, hall, "charge_after", args);
        }
        place(sim, hall, pinned(true));
    }
    sim.slow_down("charge", ms(10));
    sim.run_for(due - secs(1) - sim.now());

    let call = |hall: &ObjectKey, _| write_request(hall, "chime", json!({"times": 1}));
    let crowd = Stream { objects: halls, rate: 4 * CAPACITY, call, ..neighbours.clone() };
    let payers = Stream { rate: 100, rank: Rank::High, ..crowd.clone() };
    bed.run(secs(1), [&crowd, &payers, &neighbours]);
    let [crowd, _, neighbours] =
        bed.run(secs(4), [&crowd, &payers, &neighbours]).map(|it| bed.tally(it));
    assert!(crowd.slowest > secs(1) && crowd.refused > crowd.answered, "{crowd:?}");
    neighbours
}

#[test]
fn so_it_does_while_its_calls_are_stuck_behind_its_timers_and_so_do_two_such() {
    for tally in [1, 2].map(neighbours_of_crowded_objects_with_timers) {
        assert!(tally.answered == 400, "{tally:?}");
    }
}

#[test]
fn dozens_of_objects_that_share_a_crowd_leave_their_neighbours_their_calls() {
    let mut bed = Bed::new(&metros(&[5]));
    let (crowd, neighbours) = (bed.narrow_stream(60, 5 * CAPACITY), bed.narrow_stream(20, 100));
    bed.run(secs(1), [&crowd, &neighbours]);
    let [crowd, neighbours] = bed.run(secs(3), [&crowd, &neighbours]).map(|it| bed.tally(it));
    assert!(crowd.refused > crowd.answered && crowd.answered > 3 * CAPACITY * 3 / 4, "{crowd:?}");
    assert!(neighbours.answered == 300, "{neighbours:?}");
}

#[test]
fn a_nearly_full_node_refuses_nothing_through_pauses_and_slow_links() {
    let mut bed = Bed::new(&first_sites(30));
    let (load, owner) = (bed.stream("nyc1", 20, CAPACITY * 8 / 10), bed.owner);
    bed.run(secs(1), [&load]);
    for pause in [ms(50), ms(120)] {
        bed.sim.pause(owner);
        bed.run(pause, [&load]);
        bed.sim.resume(owner);
        bed.run(secs(1), [&load]);
    }
    assert!(bed.sim.total(|counters| counters.held) > 0, "no window was ever full");
    for peer in [bed.sim.node("nyc2"), NodeId(20)] {
        bed.sim.slow_link(owner, peer, ms(200));
    }
    bed.run(secs(1), [&load]);
    bed.assert_all_answered();
}

#[test]
fn nor_do_its_successors_when_it_is_lost() {
    let mut bed = Bed::new(&metros(&[5]));
    let load = bed.stream("nyc1", 20, CAPACITY * 7 / 10);
    bed.run(secs(1), [&load]);
    bed.sim.crash(bed.owner);
    bed.run(secs(3), [&load]);
    bed.assert_all_answered();
}

/// The deadline is 4 s, which leaves the rest of the promised 5 s for a slow clock or a starved node.
/// It is replaced before any gateway has found its link silent, so no call was ever parked.
#[test]
fn nor_does_the_successor_of_one_that_falls_silent() {
    let mut bed = Bed::new(&metros(&[5]));
    let load = bed.narrow_stream(20, CAPACITY * 8 / 10);
    bed.run(secs(2), [&load]);
    bed.sim.pause(bed.owner);
    bed.run(secs(3), [&load]);
    assert!(bed.sim.total(|counters| counters.held) > 0, "no window was ever full");
    bed.assert_all_answered();
}

#[test]
fn a_call_that_waited_for_a_leader_is_not_then_held_beyond_its_deadline() {
    let mut bed = Bed::new(&metros(&[5, 2]));
    let mut load = bed.narrow_stream(10, CAPACITY);
    load.gateways.drain(..4);
    let members = bed.sim.members(&load.objects[0]);
    members.iter().for_each(|&it| bed.sim.kill(it));
    let [outage] = bed.run(secs(4), [&load]);
    members.iter().for_each(|&it| bed.sim.revive(it));
    load.rate = 2 * CAPACITY;
    let is_held = (0..300).any(|_| {
        bed.run(ms(10), [&load]);
        bed.sim.total(|counters| counters.held) > 0
    });
    assert!(is_held, "no window was ever full");
    // Dearer writes keep the held calls waiting.
    bed.sim.charge_for_cpu(CpuCosts { write: 10 * WRITE, ..bed.costs.scaled(0.02) });
    let outage = bed.tally(outage);
    assert!(outage.answered > 0 && outage.longest_wait < ms(4030), "{outage:?}");
}

/// The simulator checks throughout that each place in a window is one call's, and that each call ends.
#[test]
fn a_flood_through_pauses_and_restarts_leaves_every_window_rightly_counted() {
    for seed in [1, 3, 6] {
        let mut random = Rng::with_seed(seed);
        let mut sim = Sim::threaded(Seed(seed), &metros(&[5, 2]), 1, random.usize(..3));
        sim.wait_until_healthy();
        let mut bed = Bed::of(sim);
        let mut hot = bed.stream("nyc1", random.usize(1..30), 3 * CAPACITY);
        let mut others = bed.stream("nyc1", 40, 600);
        [&mut hot, &mut others].into_iter().for_each(|it| drop(it.gateways.drain(..2)));
        for _ in 0..4 {
            bed.run(ms(random.u64(600..1500)), [&hot, &others]);
            let victim = bed.sim.node(["nyc1", "nyc1", "nyc2", "nyc3"][random.usize(..4)]);
            let is_paused = random.bool();
            if is_paused {
                bed.sim.pause(victim)
            } else {
                bed.sim.crash(victim)
            }
            bed.run(ms(random.u64(100..1500)), [&hot, &others]);
            if is_paused { bed.sim.resume(victim) } else { bed.sim.restart(victim) }
        }
        assert!(bed.tally(0).answered > 0 && bed.sim.total(|counters| counters.held) > 0);
    }
}

#[test]
fn a_rush_from_every_continent_that_a_node_can_work_off_is_only_delayed() {
    let mut bed = Bed::new(&first_sites(30));
    let mut rush = bed.stream("nyc1", 1, 10);
    bed.run(secs(1), [&rush]);
    for (span, rate) in [(ms(150), 3 * CAPACITY), (secs(2), CAPACITY / 3)] {
        rush.rate = rate;
        bed.run(span, [&rush]);
    }
    bed.assert_all_answered();
}

#[test]
fn slow_handlers_close_no_window_on_other_objects() {
    let mut bed = Bed::new(&metros(&[5]));
    let slow = bed.stream("nyc1", 30, 1000);
    bed.sim.slow_down("put", ms(200));
    let [slow] = bed.run(secs(2), [&slow]).map(|it| bed.tally(it));
    assert!(slow.refused > 0 && bed.sim.total(|counters| counters.held) == 0, "{slow:?}");
}

/// The returned gateway had one call in flight when it was told that the shard is behind, so its window has
/// one place, and four for calls that pass. The flood has just ended, and all the objects are in that shard.
fn a_window_of_one() -> (Sim, NodeId, Vec<ObjectKey>) {
    let mut bed = Bed::new(&metros(&[5, 5]));
    let (mut flood, others) = (bed.narrow_stream(1, 3 * CAPACITY), bed.narrow_stream(6, 0).objects);
    flood.gateways.truncate(4);
    let quiet = flood.gateways.pop().unwrap();
    let one_call = Stream { gateways: vec![quiet], rate: 1000, ..flood.clone() };
    bed.run(secs(1), [&flood]);
    let [_, told] = bed.run(ms(1), [&flood, &one_call]);
    assert!(bed.tally(told).slowest > ms(25));
    (bed.sim, quiet, others)
}

#[test]
fn slow_calls_that_fill_a_small_window_get_no_other_refused() {
    let (ref mut sim, quiet, others) = a_window_of_one();
    sim.slow_down("get", secs(1));
    for object in &others[..5] {
        let get = Operation::Read(Call { method: "get".to_owned(), args: "{}".into() });
        sim.begin_request(quiet, plain_request(object, get));
    }
    write(sim, quiet, &others[5], "put", json!({"value": 1}));
    assert_eq!(sim.core(quiet).unwrap().context().counters.held, 1);
}

#[test]
fn an_order_that_waits_for_a_move_takes_no_place_in_its_gateways_window() {
    let (ref mut sim, quiet, others) = a_window_of_one();
    let london = ["lon1", "lon2", "lon3", "lon4", "lon5"];
    london.into_iter().for_each(|site| sim.pause(sim.node(site)));
    let orders: [_; 5] =
        std::array::from_fn(|it| sim.begin_move(quiet, &others[it], sim.site("lon1")));
    write(sim, quiet, &others[5], "put", json!({"value": 1}));
    assert!(orders.into_iter().all(|it| sim.poll(it).is_none()), "an order did not wait");
    assert_eq!(sim.core(quiet).unwrap().context().counters.held, 0);
}

impl Bed {
    fn leaders(&self, stream: &Stream) -> Vec<NodeId> {
        let mut leaders = Vec::from_iter(stream.objects.iter().filter_map(|it| self.sim.owner(it)));
        leaders.sort_unstable();
        leaders.dedup();
        leaders
    }

    fn elections(&self) -> u64 {
        self.sim.total(|counters| counters.elections)
    }
}

#[test]
fn a_full_node_hands_shards_to_its_neighbours_and_gets_them_back_only_once_it_has_room() {
    let mut bed = Bed::new(&metros(&[5, 5]));
    let mut load = bed.stream("nyc1", 100, 2 * CAPACITY);
    load.gateways.truncate(4);
    bed.run(secs(4), [&load]);
    let (elections, leaders) = (bed.elections(), bed.leaders(&load));
    let [spread] = bed.run(secs(20), [&load]);
    assert_eq!((bed.elections(), bed.leaders(&load)), (elections, leaders.clone()));
    assert!(leaders.iter().all(|&it| bed.sim.map().site_of(it).name.starts_with("nyc")));

    load.rate = CAPACITY / 4;
    bed.run(secs(4), [&load]);
    assert_eq!(bed.leaders(&load), [bed.owner]);
    let spread = bed.tally(spread);
    assert!(spread.refused == 0 && spread.slowest < ms(100), "{spread:?}");
    assert_eq!(bed.sim.total(|counters| counters.moves), 0);
}

#[test]
fn the_shard_of_an_object_that_would_fill_any_node_stays_and_the_others_go() {
    let mut bed = Bed::new(&metros(&[5]));
    let (hot, others) = (bed.stream("nyc1", 1, 2 * CAPACITY), bed.stream("nyc1", 40, 800));
    bed.run(secs(5), [&hot, &others]);
    let elections = bed.elections();
    bed.run(secs(5), [&hot, &others]);
    assert_eq!((bed.leaders(&hot), bed.elections()), (vec![bed.owner], elections));
    assert!(bed.leaders(&others).len() > 1);
}

#[test]
fn neighbours_take_shards_though_many_short_rounds_keep_them_running() {
    let mut bed = Bed::new(&metros(&[5]));
    bed.costs.wake_up = us(450) * 50;
    let load = bed.stream("nyc1", 100, CAPACITY);
    bed.run(secs(5), [&load]);
    assert!(bed.leaders(&load).len() > 1, "no shard was handed over");
}

#[test]
fn a_starved_node_gives_shards_away() {
    let mut bed = Bed::new(&metros(&[5]));
    let load = bed.stream("nyc1", 40, CAPACITY / 3);
    bed.sim.starve(bed.owner, 2);
    bed.run(secs(5), [&load]);
    let elections = bed.elections();
    let [later] = bed.run(secs(10), [&load]).map(|it| bed.tally(it));
    assert!(later.refused == 0 && later.slowest < ms(20), "{later:?}");
    assert_eq!(bed.elections(), elections);
}

/// One object gets half of what its node could do. The site's node then has a fifth of a core.
fn refusals_of_a_hot_object_beside_starved(site: &str) -> u32 {
    let mut bed = Bed::new(&metros(&[5]));
    let load = bed.stream("nyc1", 1, CAPACITY / 2);
    bed.sim.starve(bed.sim.node(site), 4);
    bed.run(secs(10), [&load]);
    let [later] = bed.run(secs(2), [&load]).map(|it| bed.tally(it));
    assert!(later.unavailable == 0 && later.longest_wait < secs(1), "{later:?}");
    later.refused
}

#[test]
fn a_starved_follower_gets_no_call_refused() {
    assert_eq!(refusals_of_a_hot_object_beside_starved("nyc2"), 0);
}

#[test]
fn a_starved_node_gives_its_only_busy_shard_to_an_idle_neighbour() {
    assert_eq!(refusals_of_a_hot_object_beside_starved("nyc1"), 0);
}

#[test]
fn a_hot_shard_stays_where_all_nodes_are_starved_alike() {
    let mut bed = Bed::new(&metros(&[5]));
    let load = bed.stream("nyc1", 1, CAPACITY / 3);
    bed.sim.nodes().for_each(|node| bed.sim.starve(node, 2));
    let elections = bed.elections();
    bed.run(secs(8), [&load]);
    assert_eq!(bed.elections(), elections);
}

#[test]
fn no_shard_leaves_for_another_metro_or_for_a_neighbour_that_is_full_too() {
    let mut bed = Bed::new(&metros(&[3, 5]));
    let loads = ["nyc1", "nyc2", "nyc3"].map(|site| bed.stream(site, 40, 3 * CAPACITY / 2));
    let elections = bed.elections();
    bed.run(secs(4), loads.each_ref());
    assert_eq!(bed.elections(), elections);
}

#[test]
fn a_flood_that_follows_its_shards_to_their_new_leaders_stays_at_the_gateways() {
    let mut bed = Bed::new(&metros(&[5, 5]));
    let mut flood = bed.stream("nyc1", 200, 5 * CAPACITY);
    flood.gateways.drain(..4);
    bed.run(secs(1), [&flood]);
    let shed_at_onset = bed.shed_by_owner();
    let seconds = [(); 3].map(|()| bed.run(secs(1), [&flood])[0]);
    assert!(bed.leaders(&flood).len() > 1, "no shard was handed over");
    for tally in seconds.map(|it| bed.tally(it)) {
        assert!(tally.answered > CAPACITY * 9 / 10 && tally.slowest < secs(1), "{tally:?}");
    }
    assert!(bed.shed_by_owner() - shed_at_onset < 500, "the old leader refused the excess itself");
}
