//! Load alone costs no node its shards.

use std::time::Duration;

use roost_core::codec;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::io::ClientId;
use roost_core::io::PeerMessage;
use roost_core::wire::packet::{Datagram, DatagramBody};
use roost_sim::{Call, Class, CpuCosts, Object, Packet, Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{pinned, place, write, write_request};
use crate::{holds, put};

fn one_metro() -> (Sim, NodeId) {
    let sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let node = sim.node("nyc1");
    (sim, node)
}

fn register(sim: &mut Sim, name: &str) -> ObjectKey {
    let register = object_key("register", &format!("{name}@nyc1"));
    write(sim, sim.node("nyc1"), &register, "put", json!({"value": 0}));
    register
}

#[test]
fn a_leader_that_is_only_busy_keeps_its_shards() {
    writes_cause_no_election(ms(60));
}

#[test]
fn so_does_one_whose_rounds_come_near_the_shortest_promise() {
    [100, 200].map(ms).into_iter().for_each(writes_cause_no_election);
}

// Five nodes share a core, so a round takes five times its work. A flood's first round has this much.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_so_does_one_whose_long_round_is_mostly_a_wait_for_a_shared_core() {
    let elections_if_starved = |times| {
        let (mut sim, node) = one_metro();
        let hot = register(&mut sim, "hot");
        sim.nodes().for_each(|id| sim.starve(id, times));
        let before = sim.total(|counters| counters.elections);
        sim.charge_for_cpu(CpuCosts { write: ms(200), ..CpuCosts::MEASURED });
        for _ in 0..5 {
            sim.request(node, write_request(&hot, "put", json!({"value": 1})));
        }
        sim.total(|counters| counters.elections) - before
    };
    assert_eq!(elections_if_starved(0), 0);
    assert!(elections_if_starved(4) == 0, "KNOWN BUG: the round outlasts the longest promise");
}

/// One client writes, a call at a time, and each write takes its owner's thread as long as a large one does.
fn writes_cause_no_election(cost: Duration) {
    let (mut sim, node) = one_metro();
    let hot = register(&mut sim, "hot");
    place(&mut sim, &hot, pinned(true));
    sim.run_for(secs(10));
    let before = sim.total(|counters| counters.elections);
    sim.charge_for_cpu(CpuCosts { write: cost, ..CpuCosts::MEASURED });
    let end = sim.now() + secs(20);
    while sim.now() < end {
        sim.request(node, write_request(&hot, "put", json!({"value": 1})));
        sim.run_for(ms(20));
    }
    let elections = sim.total(|counters| counters.elections) - before;
    assert!(elections == 0, "there were {elections} elections with no fault");
}

fn messages_in(packet: &Packet) -> usize {
    let count = |message| match message {
        PeerMessage::Route(Datagram { body: DatagramBody::Packet(it), .. }) => it.envelopes.len(),
        _ => 1,
    };
    codec::decode::<Vec<PeerMessage>>(&packet.bytes).unwrap().into_iter().map(count).sum()
}

/// `lon1` watches 5,000 registers of `nyc1`, which is more than it asks holders for.
fn many_watches() -> (Sim, NodeId, Vec<(Object, ClientId)>) {
    let mut sim = Sim::new(Seed(7));
    let objects = (0..5000).map(|nth| register(&mut sim, &nth.to_string()));
    let objects: Vec<_> = objects.map(|key| Object { class: Class::Register, key }).collect();
    let gateway = sim.node("lon1");
    let watches = objects.into_iter().map(|object| {
        let watch = sim.watch(gateway, &object, Call::Get);
        sim.run_for(ms(1));
        (object, watch)
    });
    let watches = watches.collect();
    sim.run_for(secs(5));
    (sim, gateway, watches)
}

// Steps take no time here, so their work is counted.
#[test]
fn the_upkeep_of_idle_watches_is_done_in_short_steps() {
    /// Several times as many objects as a slice of background work may touch.
    const MOST_IN_A_STEP: usize = 300;
    let (mut sim, gateway, _) = many_watches();
    let packets = sim.tap(|sim| sim.run_for(secs(5)));
    let most = packets.iter().filter(|it| it.from == gateway).map(messages_in).max().unwrap();
    assert!(most <= MOST_IN_A_STEP, "one step sent one peer {most} messages");
}

#[test]
fn the_first_and_last_of_many_watches_see_changes_outlive_a_failover_and_stall_with_their_region() {
    let (mut sim, _, watches) = many_watches();
    let writer = sim.node("nyc2");
    let change = |sim: &mut Sim, value| {
        for (object, watch) in [&watches[0], &watches[4999]] {
            put(sim, writer, object, value);
            assert!(sim.run_until(ms(38 + 250), |sim| sim.watched(*watch) == holds(value)));
        }
    };
    let stalled = |sim: &Sim| watches.iter().filter(|(_, it)| sim.is_stalled(*it)).count();
    change(&mut sim, 1);
    sim.crash(sim.node("nyc1"));
    for _ in 0..12 {
        sim.run_for(ms(500));
        assert_eq!(stalled(&sim), 0);
    }
    change(&mut sim, 2);
    for site in ["nyc2", "nyc3", "nyc4", "nyc5"] {
        sim.crash(sim.node(site));
    }
    sim.run_for(secs(5));
    assert_eq!(stalled(&sim), watches.len());
}
