//! Relays and a hub keep an owner's work the same however many sites read its object.

use roost_core::ids::NodeId;
use roost_core::snapshot::Census;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::snapshots::{census, keep_reading, read, warm};
use crate::{holds, put};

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
