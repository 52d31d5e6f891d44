//! Links between the ten sites of the default world, on a hand-driven clock.

use std::collections::BTreeMap;
use std::sync::Arc;

use roost_types::cluster::{ClusterMap, Topology};
use roost_types::ids::{Incarnation, ShardId, SiteId};
use roost_types::wire::Address;
use roost_types::wire::envelope::{Content, LeaderLookup};

use super::*;

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
/// 85 ms from `A`.
const OVERSEAS: NodeId = NodeId(9);
const STEP: Duration = Duration::from_micros(100);
const MS: Duration = Duration::from_millis(1);

struct World {
    map: Arc<ClusterMap>,
    now: Instant,
    nodes: Vec<(Context, Links)>,
    in_flight: BTreeMap<(Instant, usize), (NodeId, Datagram)>,
    datagrams: usize,
    /// One-way delays that differ from the map's. `None` is a cut.
    delays: Map<(NodeId, NodeId), Option<Duration>>,
    repeats_datagrams: bool,
    /// For each envelope, when it was sent and how long each of its arrivals took.
    journeys: Vec<(Instant, Vec<Duration>)>,
    breaks: Vec<(NodeId, Instant)>,
}

impl World {
    /// `A` and `B` have met.
    fn new() -> Self {
        Self::of(include_str!("../../../topologies/world-10.json"))
    }

    fn of(topology: &str) -> Self {
        let topology = Topology::parse(topology);
        let mut world = Self {
            map: Arc::new(ClusterMap::found(&topology.unwrap(), 1)),
            now: Instant::default(),
            nodes: Vec::new(),
            in_flight: BTreeMap::new(),
            datagrams: 0,
            delays: Map::default(),
            repeats_datagrams: false,
            journeys: Vec::new(),
            breaks: Vec::new(),
        };
        world.nodes = world.map.node_ids().map(|node| world.start(node, node.0.into())).collect();
        world.stream(20);
        world.run_for(10 * MS);
        world.journeys.clear();
        world
    }

    fn start(&self, node: NodeId, incarnation: u128) -> (Context, Links) {
        let (map, classes) = (Arc::clone(&self.map), Arc::new(roost_sdk::App::new()));
        let mut cx = Context::new(node, Incarnation(incarnation), Default::default(), map, classes);
        let links = Links::new(&mut cx);
        (cx, links)
    }

    fn set_delay(&mut self, a: NodeId, b: NodeId, delay: Option<Duration>) {
        self.delays.extend([((a, b), delay), ((b, a), delay)]);
    }

    /// Sends an envelope from `A` to `B` every millisecond.
    fn stream(&mut self, count: usize) {
        self.stream_on(&[(A, B)], count);
    }

    fn stream_on(&mut self, links: &[(NodeId, NodeId)], count: usize) {
        for _ in 0..count {
            links.iter().for_each(|&(from, to)| self.send(from, to));
            self.run_for(MS);
        }
    }

    fn send(&mut self, origin: NodeId, target: NodeId) {
        let lookup =
            LeaderLookup::WhoLeads { shard: ShardId(self.journeys.len() as u32), asker: origin };
        let (to, content) = (Address::Node(target), Content::Lookup(lookup));
        let envelope = Envelope { origin, to, target, hops: 1, from_leader: false, content };
        self.journeys.push((self.now, Vec::new()));
        let (cx, links) = &mut self.nodes[origin.0 as usize];
        links.send(cx, target, envelope, Duration::ZERO);
    }

    fn extra_packets(&self) -> u64 {
        self.nodes.iter().map(|(cx, _)| cx.counters.hedges + cx.counters.probes).sum()
    }

    fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            (0..self.nodes.len()).for_each(|node| self.flush(node));
            self.now = self.now + STEP;
            self.nodes.iter_mut().for_each(|(cx, _)| cx.now.instant = self.now);
            while let Some(first) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now) {
                let (to, datagram) = first.remove();
                self.deliver(to, datagram);
            }
        }
    }

    fn flush(&mut self, node: usize) {
        let (cx, links) = &mut self.nodes[node];
        links.tick(cx);
        for (to, report) in links.drain_reports() {
            if to == cx.me {
                cx.distances.on_report(&cx.map, self.now, report);
            }
        }
        self.breaks.extend(std::iter::from_fn(|| links.next_break()).map(|it| (it.peer, self.now)));
        links.flush(cx);
        assert!(links.wake_at().is_none_or(|at| at >= self.now), "a timer was left overdue");
        for (to, message) in links.drain_outgoing() {
            let PeerMessage::Route(datagram) = message else { unreachable!() };
            let usual = self.map.rtt(SiteId(cx.me.0 as u16), SiteId(to.0 as u16)) / 2;
            let Some(delay) = self.delays.get(&(cx.me, to)).copied().unwrap_or(Some(usual)) else {
                continue;
            };
            for _ in 0..=u8::from(self.repeats_datagrams) {
                self.datagrams += 1;
                self.in_flight.insert((self.now + delay, self.datagrams), (to, datagram.clone()));
            }
        }
    }

    fn deliver(&mut self, to: NodeId, datagram: Datagram) {
        let ((cx, links), mut arrived) = (&mut self.nodes[to.0 as usize], VecDeque::new());
        links.on_datagram(cx, datagram, &mut arrived);
        for envelope in arrived {
            let Content::Lookup(LeaderLookup::WhoLeads { shard, .. }) = envelope.content else {
                unreachable!()
            };
            let (sent_at, took) = &mut self.journeys[shard.0 as usize];
            took.push(self.now - *sent_at);
        }
    }

    /// How long each envelope took. Each must have arrived exactly once.
    fn times(&mut self) -> Vec<Duration> {
        self.run_for(300 * MS);
        let once = |(_, took): (_, Vec<_>)| <[_; 1]>::try_from(took).expect("one arrival")[0];
        self.journeys.drain(..).map(once).collect()
    }

    fn state(&self) -> LinkState {
        let (cx, links) = &self.nodes[0];
        links.health(cx)[0].state
    }
}

#[test]
fn a_healthy_link_is_neither_probed_nor_hedged() {
    let mut world = World::new();
    let before = world.datagrams;
    world.stream(300);
    assert!(world.times().iter().all(|&time| time < 2 * MS));
    assert!(
        world.datagrams - before <= 400,
        "a packet each, and an acknowledgement for every three"
    );
}

#[test]
fn packets_caught_by_a_link_turning_slow_go_round_and_the_rest_follow() {
    let mut world = World::new();
    world.set_delay(A, B, Some(100 * MS));
    world.stream(200);
    assert!(matches!(world.state(), LinkState::Detoured(_)));
    let times = world.times();
    assert!(times.iter().all(|&time| time < 9 * MS), "{times:?}");
    assert!(times[7..].iter().all(|&time| time <= 2 * MS), "{times:?}");
}

#[test]
fn a_slow_relay_is_passed_over() {
    let mut world = World::new();
    world.set_delay(A, B, Some(100 * MS));
    world.set_delay(NodeId(3), B, Some(100 * MS));
    world.stream(200);
    assert_eq!(world.state(), LinkState::Detoured(NodeId(2)));
    assert!(world.times().iter().all(|&time| time < 20 * MS));
}

#[test]
fn a_detour_moves_to_a_better_relay_that_is_well_again() {
    let mut world = World::new();
    [A, NodeId(2), NodeId(3)].into_iter().for_each(|it| world.set_delay(it, B, Some(100 * MS)));
    world.stream(200);
    assert_eq!(world.state(), LinkState::Detoured(NodeId(4)));
    world.delays.retain(|&(from, to), _| from == A || to == A);
    world.stream(100);
    assert!(matches!(world.state(), LinkState::Detoured(NodeId(2 | 3))));
}

#[test]
fn traffic_returns_to_a_link_that_is_well_again() {
    let mut world = World::new();
    world.set_delay(A, B, Some(100 * MS));
    world.stream(300);
    world.delays.clear();
    world.stream(120);
    assert_eq!(world.state(), LinkState::Healthy);
    assert!(world.times().last().is_some_and(|&time| time < MS + 2 * STEP));
}

#[test]
fn nothing_is_left_on_a_relay_that_turns_slow_just_as_its_detour_ends() {
    for millis in 0..25 {
        let mut world = World::new();
        world.set_delay(A, B, Some(100 * MS));
        world.stream(300);
        world.delays.clear();
        world.stream(millis);
        world.set_delay(NodeId(3), B, Some(100 * MS));
        world.stream(50);
        assert!(world.times().iter().all(|&time| time < 20 * MS), "after {millis} ms");
    }
}

#[test]
fn a_busy_detour_ends_soon_however_long_it_has_lasted() {
    for spell in [1000, 1200, 1400] {
        let mut world = World::new();
        world.set_delay(A, B, Some(100 * MS));
        world.stream(spell);
        world.delays.clear();
        world.stream(50);
        assert_eq!(world.state(), LinkState::Healthy);
    }
}

#[test]
fn a_long_link_that_turns_slow_is_left_within_two_round_trips() {
    for slow in [80 * MS, 100 * MS, 400 * MS] {
        let mut world = World::new();
        world.stream_on(&[(A, OVERSEAS)], 200);
        world.times();
        assert_eq!(world.extra_packets(), 0);
        world.set_delay(A, OVERSEAS, Some(slow));
        world.stream_on(&[(A, OVERSEAS)], 2000);
        let times = world.times();
        assert!(times[170..].iter().all(|&time| time < 44 * MS), "{times:?}");
    }
}

#[test]
fn an_unused_link_is_not_probed() {
    let mut world = World::new();
    world.set_delay(A, B, Some(100 * MS));
    world.stream(20);
    world.run_for(1200 * MS);
    let before = world.datagrams;
    world.run_for(1000 * MS);
    assert_eq!(world.datagrams, before);
}

#[test]
fn a_one_way_cut_loses_and_repeats_nothing() {
    for cut in [(A, B), (B, A)] {
        let mut world = World::new();
        world.repeats_datagrams = true;
        world.delays.insert(cut, None);
        world.stream(500);
        assert!(world.times().iter().all(|&time| time < 9 * MS));
        assert_eq!(world.breaks, []);
    }
}

#[test]
fn a_peer_cut_off_from_its_whole_metro_is_reached_across_the_ocean() {
    let mut world = World::new();
    (0..5).for_each(|node| world.set_delay(NodeId(node), B, None));
    world.stream(1000);
    assert!(matches!(world.state(), LinkState::Detoured(relay) if relay.0 >= 5));
    assert_eq!(world.times().len(), 1000);
}

#[test]
fn a_peer_that_no_path_reaches_falls_silent_once_and_is_found_when_it_returns() {
    let mut world = World::new();
    (0..10).for_each(|node| world.set_delay(NodeId(node), B, None));
    let cut_at = world.now;
    world.stream(1000);
    assert!(matches!(world.breaks[..], [(B, at)] if at - cut_at < 350 * MS));
    world.delays.clear();
    world.stream(20);
    assert_eq!(world.state(), LinkState::Healthy);
}

#[test]
fn a_restarted_peer_gets_no_second_copy_of_what_its_past_received() {
    let mut world = World::new();
    world.stream(1);
    world.run_for(MS);
    world.nodes[1] = world.start(B, 99);
    world.run_for(50 * MS);
    world.stream(1);
    assert_eq!(world.times().len(), 2);
}

#[test]
fn a_silent_peer_that_hedged_and_then_died_gets_one_copy_in_its_next_start() {
    let mut world = World::new();
    world.delays.extend((0..10).map(|node| ((A, NodeId(node)), None)));
    world.stream(400);
    world.send(B, A);
    world.run_for(20 * MS);
    let (cx, links) = &mut world.nodes[0];
    assert!(links.is_silent(B) && links.links[&B].link.selector.rival().is_some());
    links.on_link_down(cx, B);

    world.nodes[1] = world.start(B, 99);
    world.in_flight.clear();
    world.delays.clear();
    world.journeys.clear();
    world.stream(1);
    assert_eq!(world.times().len(), 1);
}

#[test]
fn a_peer_that_is_late_by_every_path_draws_few_second_copies() {
    let mut world = World::new();
    (0..10).for_each(|node| world.set_delay(NodeId(node), B, Some(30 * MS)));
    world.stream(2000);
    assert_eq!(world.times().len(), 2000);
    let hedges = world.nodes[0].0.counters.hedges;
    assert!(hedges < 100, "{hedges} second copies");
}

#[test]
fn a_node_whose_own_packets_queue_draws_no_extra_ones_and_is_not_given_up() {
    let mut world = World::new();
    let peers = world.map.node_ids().filter(|&node| node != B);
    let links: Vec<_> = peers.flat_map(|peer| [(peer, B), (B, peer)]).collect();
    let queue_for = |world: &mut World, wait: Duration| {
        world.delays.extend(world.map.node_ids().map(|peer| {
            let usual = world.map.rtt(SiteId(1), SiteId(peer.0 as u16)) / 2;
            ((B, peer), Some(usual + wait))
        }));
        world.stream_on(&links, 1000);
    };
    queue_for(&mut world, 150 * MS);
    let before = world.extra_packets();
    queue_for(&mut world, 250 * MS);
    queue_for(&mut world, 400 * MS);
    assert_eq!((world.extra_packets() - before, world.breaks), (0, Vec::new()));
}

#[test]
fn the_measured_distance_is_that_of_the_detour_while_it_lasts() {
    let mut world = World::new();
    let (mapped, site) = (world.map.rtt(SiteId(0), SiteId(1)), SiteId(1));
    world.set_delay(A, B, Some(100 * MS));
    world.stream(50);
    assert!((mapped + MS / 2..5 * MS).contains(&world.nodes[0].0.measured_rtt(SiteId(0), site)));
    world.delays.clear();
    world.stream(50);
    assert_eq!(world.nodes[0].0.measured_rtt(SiteId(0), site), mapped);
}

#[test]
fn a_link_that_is_late_once_is_not_reported() {
    let mut world = World::new();
    world.set_delay(A, B, Some(100 * MS));
    world.stream(1);
    world.run_for(5 * MS);
    world.delays.clear();
    world.run_for(300 * MS);
    assert!(world.extra_packets() > 0);
    assert_eq!((world.state(), world.nodes[0].0.distances.changes()), (LinkState::Healthy, 0));
}

#[test]
fn a_relay_goes_round_its_own_slow_link() {
    let mut world = World::new();
    let (beside_a, beside_b) = (NodeId(2), NodeId(3));
    for (a, b) in [(A, B), (beside_a, B), (A, beside_b), (A, NodeId(4))] {
        world.set_delay(a, b, Some(100 * MS));
    }
    world.stream_on(&[(A, B), (beside_a, B)], 1000);
    let times = world.times();
    assert!(times[1000..].iter().all(|&time| time < 5 * MS), "{times:?}");
}

#[test]
fn a_peer_that_returns_is_found_however_many_others_are_sought() {
    for returning in (1..10).map(NodeId) {
        let mut world = World::new();
        world.delays.extend((1..10).map(|node| ((A, NodeId(node)), None)));
        (1..10).for_each(|node| world.send(A, NodeId(node)));
        world.run_for(5000 * MS);
        assert!(world.nodes[0].1.is_silent(returning));
        world.delays.remove(&(A, returning));
        world.run_for(1500 * MS);
        assert!(!world.nodes[0].1.is_silent(returning), "{returning} is never probed");
    }
}

#[test]
fn a_search_finds_the_only_relay_whichever_that_is() {
    for relay in (2..10).map(NodeId) {
        let mut world = World::new();
        (0..10).for_each(|node| world.set_delay(NodeId(node), B, None));
        world.stream(400);
        assert!(world.nodes[0].1.is_silent(B));
        world.delays.retain(|&(from, to), _| from != relay && to != relay);
        let is_found = (0..90).any(|_| {
            world.send(A, B);
            world.run_for(100 * MS);
            !world.nodes[0].1.is_silent(B)
        });
        assert!(is_found, "the way through {relay} is never tried");
    }
}

// No acknowledgement can come to say that the queues have gone.
#[test]
fn a_link_that_is_cut_just_after_both_ends_were_congested_is_gone_round() {
    let mut world = World::new();
    for (node, peer) in [(A, B), (B, A)] {
        let link = &mut world.nodes[node.0 as usize].1.links.get_mut(&peer).unwrap().link;
        link.rtt.peer_backlog = 50 * MS;
    }
    world.set_delay(A, B, None);
    world.stream_on(&[(A, B), (B, A)], 2000);
    assert!(matches!(world.state(), LinkState::Detoured(_)), "{:?}", world.state());
}

/// `A` goes on calling so many dead peers, and then loses every way to `B` but through one neighbour.
fn time_to_find_a_detour_beside(dead: u32, dead_for_s: u32) -> Duration {
    let mut world = World::of(include_str!("../../../topologies/world-30.json"));
    let cut_off =
        |world: &mut World, it| (0..30).for_each(|n| world.set_delay(NodeId(n), it, None));
    let dead = Vec::from_iter((30 - dead..30).map(NodeId));
    let call_all = |world: &mut World| {
        dead.iter().chain([&B]).for_each(|&peer| world.send(A, peer));
        world.run_for(100 * MS);
    };
    (0..15).for_each(|_| call_all(&mut world));
    dead.iter().for_each(|&it| cut_off(&mut world, it));
    (0..10 * dead_for_s).for_each(|_| call_all(&mut world));
    cut_off(&mut world, B);
    while !world.nodes[0].1.is_silent(B) {
        call_all(&mut world);
    }
    world.delays.retain(|&link, _| link != (NodeId(5), B) && link != (B, NodeId(5)));
    let since = world.now;
    while world.nodes[0].1.is_silent(B) && world.now - since < 30_000 * MS {
        call_all(&mut world);
    }
    world.now - since
}

#[test]
fn dead_peers_do_not_hold_up_the_search_for_a_detour() {
    let [alone, beside] = [0, 18].map(|dead| time_to_find_a_detour_beside(dead, 5));
    assert!(alone < 3000 * MS && beside < 3000 * MS, "{alone:?} and {beside:?}");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_nor_do_peers_that_die_just_as_the_link_is_cut() {
    let took = time_to_find_a_detour_beside(18, 0);
    assert!(took < 3000 * MS, "KNOWN BUG: it takes turns with them, for {took:?}");
}
