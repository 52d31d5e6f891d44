//! Load that a node cannot serve should be refused in time, and harm nobody else.

use roost_core::codec;
use roost_core::ids::{NodeId, ObjectKey};
use roost_core::io::PeerMessage;
use roost_core::wire::packet::{Datagram, DatagramBody};
use roost_sim::{Call, Class, CpuCosts, Object, Packet, Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{pinned, place, write, write_request};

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

// One client writes, a call at a time, and each write takes its owner's thread 60 ms, as a large one does.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_leader_that_is_only_busy_keeps_its_shards() {
    let (mut sim, node) = one_metro();
    let hot = register(&mut sim, "hot");
    place(&mut sim, &hot, pinned(true));
    sim.run_for(secs(10));
    let before = sim.total(|counters| counters.elections);
    sim.charge_for_cpu(CpuCosts { write: ms(60), ..CpuCosts::MEASURED });
    let end = sim.now() + secs(20);
    while sim.now() < end {
        sim.request(node, write_request(&hot, "put", json!({"value": 1})));
        sim.run_for(ms(20));
    }
    let elections = sim.total(|counters| counters.elections) - before;
    assert!(elections == 0, "KNOWN BUG: there were {elections} elections with no fault");
}

fn messages_in(packet: &Packet) -> usize {
    let count = |message| match message {
        PeerMessage::Route(Datagram { body: DatagramBody::Packet(it), .. }) => it.envelopes.len(),
        _ => 1,
    };
    codec::decode::<Vec<PeerMessage>>(&packet.bytes).unwrap().into_iter().map(count).sum()
}

// One node has idle watches of many objects. Steps take no time here, so their work is counted.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_the_upkeep_of_idle_watches_is_done_in_short_steps() {
    const WATCHES: usize = 5000;
    /// Several times as many objects as a slice of background work may touch.
    const MOST_IN_A_STEP: usize = 300;
    let mut sim = Sim::new(Seed(7));
    let objects = (0..WATCHES).map(|nth| register(&mut sim, &nth.to_string()));
    let objects: Vec<_> = objects.map(|key| Object { class: Class::Register, key }).collect();
    let gateway = sim.node("lon1");
    for object in objects.iter().cycle().take(WATCHES) {
        sim.watch(gateway, object, Call::Get);
        sim.run_for(ms(1));
    }
    sim.run_for(secs(5));
    let packets = sim.tap(|sim| sim.run_for(secs(5)));
    let most = packets.iter().filter(|it| it.from == gateway).map(messages_in).max().unwrap();
    assert!(most <= MOST_IN_A_STEP, "KNOWN BUG: one step sent one peer {most} messages");
}
