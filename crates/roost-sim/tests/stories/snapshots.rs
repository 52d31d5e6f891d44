//! Snapshot reads are answered where they arrive, and are never more than two seconds stale.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::request::{Operation, Placement};
use roost_core::snapshot::Census;
use roost_sim::{
    Ask, Call, Class, Object, Reply, Seed, Sim, Traffic, metros, ms, plain_request, secs,
};

use crate::{cluster_with_register, holds, put};

fn census(sim: &Sim, node: NodeId) -> Census {
    sim.core(node).unwrap().snapshots().census()
}

/// The reply, and whether it came too soon to have left the node.
fn read(sim: &mut Sim, node: NodeId, object: &Object, call: Call) -> (Option<Reply>, bool) {
    let began = sim.now();
    let reply = sim.ask(node, Ask::new(object, call).snapshot());
    (reply, sim.now() - began < ms(1))
}

fn keep_reading(sim: &mut Sim, nodes: &[NodeId], ask: &Ask, every: Duration, span: Duration) {
    for _ in 0..span.as_micros() / every.as_micros() {
        nodes.iter().for_each(|&node| _ = sim.begin(node, ask.clone().snapshot()));
        sim.run_for(every);
    }
}

fn warm(sim: &mut Sim, nodes: &[NodeId], register: &Object) {
    keep_reading(sim, nodes, &Ask::new(register, Call::Get), ms(100), secs(2));
}

pub fn confine_to_nyc(sim: &mut Sim, object: &Object) {
    let confine = Some(sim.map().site_ids().take(5).collect());
    let place = Operation::Place(Placement { confine, ..Placement::default() });
    let placed = sim.request(sim.node("nyc1"), plain_request(&object.key, place));
    assert!(placed.unwrap().answer.unwrap().result.is_ok());
}

#[test]
fn a_copy_appears_where_an_object_is_read_and_goes_when_reads_stop() {
    let (mut sim, register, owner) = cluster_with_register();
    let far = sim.node("lon3");
    assert_eq!(read(&mut sim, far, &register, Call::Get), (holds(1), false));
    warm(&mut sim, &[far], &register);
    put(&mut sim, owner, &register, 2);
    sim.run_for(ms(100));
    assert_eq!(read(&mut sim, far, &register, Call::Get), (holds(2), true));
    assert_eq!(sim.owner(&register.key), Some(owner));

    sim.run_for(secs(20));
    assert!(sim.nodes().all(|node| census(&sim, node) == Census::default()));
    sim.finish();
}

#[test]
fn a_follower_answers_without_a_copy() {
    let (mut sim, register, _) = cluster_with_register();
    let follower = sim.node("nyc3");
    warm(&mut sim, &[follower], &register);
    assert_eq!(read(&mut sim, follower, &register, Call::Get), (holds(1), true));
    assert_eq!(census(&sim, follower).whole_copies, 0);
    sim.finish();
}

#[test]
fn a_session_reads_its_own_write_before_the_copy_has_it() {
    let (mut sim, register, owner) = cluster_with_register();
    let far = sim.node("lon3");
    warm(&mut sim, &[far], &register);
    let in_session = |call| Ask { session: Some(1), ..Ask::new(&register, call) };
    sim.ask(owner, in_session(Call::Put { value: 2 }));
    assert_eq!(read(&mut sim, far, &register, Call::Get), (holds(1), true));
    assert_eq!(sim.ask(far, in_session(Call::Get).snapshot()), holds(2));
    sim.finish();
}

#[test]
fn a_session_that_is_ahead_of_a_busy_copy_comes_back_to_it() {
    let (mut sim, register, owner) = cluster_with_register();
    let in_session = Ask { session: Some(1), ..Ask::new(&register, Call::Get).snapshot() };
    let mut forwarded = 0;
    for value in 2..400 {
        sim.begin(owner, Ask::new(&register, Call::Put { value }));
        sim.begin(sim.node("lon3"), in_session.clone());
        sim.run_for(ms(5));
        if value == 200 {
            forwarded = sim.total(|counters| counters.snapshot_reads_forwarded);
        }
    }
    assert_eq!(sim.total(|counters| counters.snapshot_reads_forwarded), forwarded);
    sim.finish();
}

#[test]
fn a_reader_that_hears_nothing_stops_answering_whatever_its_clocks_do() {
    for site in ["lon3", "nyc3"] {
        let (mut sim, register, owner) = cluster_with_register();
        let reader = sim.node(site);
        sim.drift_clock(reader, -45_000);
        warm(&mut sim, &[reader], &register);
        sim.cut_one_way(&sim.others(&[reader]), &[reader]);
        sim.step_clock(reader, -60_000);
        put(&mut sim, owner, &register, 2);
        keep_reading(&mut sim, &[reader], &Ask::new(&register, Call::Get), ms(50), secs(2));
        assert_eq!(read(&mut sim, reader, &register, Call::Get).0, None);
        sim.finish();
    }
}

#[test]
fn a_deposed_owner_proves_nothing_to_the_copies_on_its_side() {
    let (mut sim, register, owner) = cluster_with_register();
    let london: Vec<_> = sim.nodes().skip(5).collect();
    warm(&mut sim, &london, &register);
    sim.isolate(&[&london[..], &[owner]].concat());
    keep_reading(&mut sim, &london, &Ask::new(&register, Call::Get), ms(100), secs(2));
    let successor = sim.node("nyc2");
    put(&mut sim, successor, &register, 2);
    keep_reading(&mut sim, &london, &Ask::new(&register, Call::Get), ms(100), secs(3));
    assert_eq!(read(&mut sim, london[0], &register, Call::Get).0, None);
    sim.finish();
}

#[test]
fn copies_stay_warm_through_a_move_and_the_loss_of_their_relay() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    let reader = sim.node("sin3");
    warm(&mut sim, &[reader], &register);
    let mut relays = sim.others(&[reader]);
    relays.retain(|&node| census(&sim, node).whole_copies == 1);
    assert_eq!(relays.len(), 1);

    let forwarded = sim.total(|counters| counters.snapshot_reads_forwarded);
    sim.begin_move(owner, &register.key, sim.site("lon1"));
    warm(&mut sim, &[reader], &register);
    assert_eq!(sim.total(|counters| counters.snapshot_reads_forwarded), forwarded);
    sim.crash(relays[0]);
    put(&mut sim, owner, &register, 2);
    warm(&mut sim, &[reader], &register);
    assert_eq!(read(&mut sim, reader, &register, Call::Get), (holds(2), true));
    sim.finish();
}

#[test]
fn a_confined_object_has_no_copy_outside_its_sites() {
    let (mut sim, register, _) = cluster_with_register();
    let london: Vec<_> = sim.nodes().skip(5).collect();
    warm(&mut sim, &london, &register);
    confine_to_nyc(&mut sim, &register);
    warm(&mut sim, &london, &register);
    assert!(london.iter().all(|&node| census(&sim, node).bytes == 0));
    assert_eq!(read(&mut sim, london[0], &register, Call::Get), (holds(1), false));
    sim.finish();
}

/// A log of about 3 MiB in `nyc1`, and a short read of it.
fn cluster_with_large_log() -> (Sim, Ask) {
    let mut sim = Sim::new(Seed(7));
    let log = Object::new(Class::Log, "sales@nyc1");
    let args = bytes::Bytes::from(format!(r#"{{"value":"{}"}}"#, "x".repeat(8 << 10)));
    let append = roost_sdk::runtime::Call { method: "append".into(), args };
    for _ in 0..400 {
        sim.request(sim.node("nyc1"), plain_request(&log.key, Operation::Write(append.clone())));
    }
    (sim, Ask::new(&log, Call::Read { from: 1000, limit: 1 }))
}

#[test]
fn a_large_object_is_copied_only_where_it_is_read_heavily() {
    let (mut sim, ask) = cluster_with_large_log();
    let (far, before) = (sim.node("lon3"), sim.bytes_sent());
    keep_reading(&mut sim, &[far], &ask, ms(250), secs(20));
    assert!(sim.nodes().all(|node| census(&sim, node).bytes == 0));
    assert!(sim.bytes_sent() - before < 3 << 20);

    keep_reading(&mut sim, &[far], &ask, ms(20), secs(4));
    assert!(census(&sim, far).bytes > 3 << 20);
    assert!(read(&mut sim, far, &ask.object, ask.call).1);
}

#[test]
fn a_copy_that_fills_under_writes_and_loss_ends_up_equal() {
    let mut sim = Sim::new(Seed(7));
    let (log, owner) = (Object::new(Class::Log, "sales@nyc1"), sim.node("nyc1"));
    for value in 0..3000 {
        sim.begin(owner, Ask::new(&log, Call::Append { value }));
        sim.run_for(ms(1));
    }
    sim.set_weather(roost_sim::Weather { loss: 0.1, ..Default::default() });
    let (far, everything) = (sim.node("lon3"), Call::Read { from: 0, limit: 10_000 });
    sim.watch(far, &log, Call::Read { from: 0, limit: 1 });
    let mut traffic = Traffic::to(std::slice::from_ref(&log));
    traffic.crowd = Some(owner);
    traffic.run_for(&mut sim, secs(4));
    sim.heal();
    sim.run_for(secs(6));
    let truth = sim.call(owner, &log, everything.clone());
    assert_eq!(read(&mut sim, far, &log, everything), (truth, true));
    sim.finish();
}

#[test]
fn the_owner_is_never_the_relay_of_its_own_region() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[9]), 1);
    let (owner, readers) = (sim.node("nyc1"), Vec::from_iter(sim.nodes().skip(5)));
    for number in 0..20 {
        let register = Object::new(Class::Register, &format!("r{number}@nyc1"));
        put(&mut sim, owner, &register, 1);
        keep_reading(&mut sim, &readers, &Ask::new(&register, Call::Get), ms(20), ms(400));
        assert!(census(&sim, readers[0]).whole_copies > 0);
        assert_eq!(census(&sim, owner).whole_copies, 0);
    }
    sim.finish();
}

#[test]
fn the_owner_feeds_one_node_in_each_region_however_many_read() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 6, 6]), 2);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    let owner = sim.owner(&register.key).unwrap();
    let abroad: Vec<_> = sim.nodes().skip(10).collect();
    warm(&mut sim, &abroad, &register);
    let turns = |sim: &Sim| sim.core(owner).unwrap().context().counters.turns;
    let before = turns(&sim);
    warm(&mut sim, &abroad, &register);
    assert_eq!(turns(&sim), before);
    assert_eq!(census(&sim, owner).subscribers, 2);
    sim.finish();
}

/// Thirty sites in six regions, of which those abroad keep copies of a register in `nyc1`.
fn world_of_readers() -> (Sim, Object, Vec<NodeId>) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5; 6]), 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    let abroad: Vec<_> = sim.nodes().skip(5).collect();
    (0..2).for_each(|_| warm(&mut sim, &abroad, &register));
    (sim, register, abroad)
}

fn hub(sim: &Sim) -> NodeId {
    let mut new_york = sim.nodes().take(5);
    new_york.find(|&node| census(sim, node).whole_copies == 1).expect("it is beside the owner")
}

fn assert_all_read_locally(sim: &mut Sim, nodes: &[NodeId], register: &Object, value: u64) {
    let forwarded = sim.total(|counters| counters.snapshot_reads_forwarded);
    warm(sim, nodes, register);
    assert_eq!(sim.total(|counters| counters.snapshot_reads_forwarded), forwarded);
    for &node in nodes {
        assert_eq!(read(sim, node, register, Call::Get), (holds(value), true));
    }
}

#[test]
fn an_owner_feeds_two_regions_and_leaves_the_rest_to_its_hub() {
    let (mut sim, register, abroad) = world_of_readers();
    let owner = sim.node("nyc1");
    assert_eq!(census(&sim, owner).subscribers, 3);
    put(&mut sim, owner, &register, 2);
    assert_all_read_locally(&mut sim, &abroad, &register, 2);
    sim.finish();
}

#[test]
fn a_hub_that_is_lost_is_replaced() {
    let (mut sim, register, abroad) = world_of_readers();
    let owner = sim.node("nyc1");
    sim.crash(hub(&sim));
    put(&mut sim, owner, &register, 2);
    warm(&mut sim, &abroad, &register);
    assert_all_read_locally(&mut sim, &abroad, &register, 2);
    assert_eq!(census(&sim, owner).subscribers, 3);
    sim.finish();
}

#[test]
fn a_hub_that_was_only_slow_gets_its_regions_back() {
    let (mut sim, register, abroad) = world_of_readers();
    let first = hub(&sim);
    sim.pause(first);
    warm(&mut sim, &abroad, &register);
    sim.resume(first);
    (0..2).for_each(|_| warm(&mut sim, &abroad, &register));
    let copies: Vec<_> =
        sim.nodes().take(5).filter(|&node| census(&sim, node).whole_copies == 1).collect();
    assert_eq!(copies, [first]);
    sim.finish();
}

#[test]
fn an_object_that_moves_gets_a_hub_beside_its_new_owner() {
    let (mut sim, register, abroad) = world_of_readers();
    let readers = &abroad[5..];
    sim.begin_move(sim.node("nyc1"), &register.key, sim.site("lon1"));
    (0..3).for_each(|_| warm(&mut sim, readers, &register));
    assert_all_read_locally(&mut sim, readers, &register, 1);
    assert!(sim.nodes().take(5).all(|node| census(&sim, node) == Census::default()));
    assert!(census(&sim, sim.node("lon1")).subscribers <= 3);
    sim.finish();
}

#[test]
fn a_hub_that_hears_nothing_proves_nothing_to_the_regions_behind_it() {
    let (mut sim, register, abroad) = world_of_readers();
    let owner = sim.node("nyc1");
    sim.isolate(&[&abroad[..], &[hub(&sim)]].concat());
    put(&mut sim, owner, &register, 2);
    keep_reading(&mut sim, &abroad, &Ask::new(&register, Call::Get), ms(100), secs(2));
    assert_eq!(read(&mut sim, abroad[0], &register, Call::Get).0, None);
    sim.finish();
}
