//! Each region that reads shared objects holds them, and losing what it holds costs only latency.

use std::time::Duration;

use roost_core::background::Limits;
use roost_core::cluster::Regions;
use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_core::snapshot::SnapshotStats;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, plain_request, secs};

use crate::raw::confine_to_nyc;
use crate::snapshots::{keep_reading, read, stats, warm};
use crate::{holds, put, time_to_put};

/// Far less than an ocean, and more than any round trip within a region.
const IN_THE_REGION: Duration = ms(10);

pub fn holder(sim: &Sim, reader: NodeId, object: &Object) -> NodeId {
    let mut regions = Regions::default();
    regions.follow(sim.map());
    regions.holder(sim.map(), sim.site_of(reader), &object.key).expect("the region is in service")
}

pub fn metro(sim: &Sim, name: &str) -> Vec<NodeId> {
    sim.nodes().filter(|&node| sim.map().site_of(node).name.starts_with(name)).collect()
}

pub fn copies(sim: &Sim, nodes: &[NodeId]) -> usize {
    nodes.iter().map(|&node| stats(sim, node).whole_copies).sum()
}

/// Registers with plain ids that live in New York, hold 1 and were written from two of its sites.
pub fn shared_registers(sim: &mut Sim, family: &str, count: usize) -> Vec<Object> {
    let new_york = metro(sim, "nyc");
    let make = |number: usize| {
        let register = Object::new(Class::Register, &format!("{family}{number}"));
        for (site, value) in [(number, 10), (number, 11), (number + 1, 1)] {
            put(sim, new_york[site % 5], &register, value);
        }
        register
    };
    (0..count).map(make).collect()
}

/// Each of the readers' holders is asked for some register, and so learns that its region reads them.
fn show_interest(sim: &mut Sim, readers: &[NodeId]) {
    for (number, &reader) in readers.iter().cycle().take(30 * readers.len()).enumerate() {
        let unborn = Object::new(Class::Register, &format!("unborn{number}"));
        sim.begin(reader, Ask::new(&unborn, Call::Get).snapshot());
    }
    sim.run_for(secs(1));
}

/// Three regions, of which London reads registers, and forty that are shared.
pub fn london_reads() -> (Sim, Vec<NodeId>, Vec<Object>) {
    london_reads_in(Sim::cold(Seed(7), &metros(&[5, 5, 5]), 1))
}

pub fn london_reads_in(mut sim: Sim) -> (Sim, Vec<NodeId>, Vec<Object>) {
    sim.wait_until_healthy();
    let london = metro(&sim, "lon");
    show_interest(&mut sim, &london);
    let registers = shared_registers(&mut sim, "price", 40);
    sim.run_for(secs(2));
    (sim, london, registers)
}

#[track_caller]
fn assert_answered_in_region(sim: &mut Sim, reader: NodeId, ask: Ask, value: u64) {
    let (began, object) = (sim.now(), ask.object.key.clone());
    assert_eq!(sim.ask(reader, ask.snapshot()), holds(value), "{object:?}");
    assert!(sim.now() - began < IN_THE_REGION, "{object:?} took {:?}", sim.now() - began);
}

#[track_caller]
pub fn assert_region_holds(sim: &mut Sim, readers: &[NodeId], registers: &[Object], value: u64) {
    for (register, &reader) in registers.iter().zip(readers.iter().cycle()) {
        assert_answered_in_region(sim, reader, Ask::new(register, Call::Get), value);
    }
}

#[test]
fn the_first_far_read_of_a_shared_object_is_answered_in_the_readers_region() {
    let (mut sim, london, registers) = london_reads();
    assert_eq!(copies(&sim, &london), registers.len(), "one copy of each");
    assert!(london.iter().all(|&node| stats(&sim, node).whole_copies > 0), "on every node");
    assert_eq!(copies(&sim, &metro(&sim, "sin")), 0, "and none where nobody reads");
    assert_region_holds(&mut sim, &london, &registers, 1);

    let writer = sim.node("nyc1");
    registers.iter().for_each(|register| put(&mut sim, writer, register, 2));
    sim.run_for(secs(1));
    assert_region_holds(&mut sim, &london, &registers, 2);
    sim.finish();
}

#[test]
fn an_object_that_one_site_uses_or_whose_class_no_region_reads_is_not_copied() {
    let (mut sim, _, registers) = london_reads();
    let (home, neighbour) = (sim.node("nyc2"), sim.node("nyc3"));
    let (private, cart) = (Object::new(Class::Register, "mine"), Object::new(Class::Cart, "ours"));
    for value in 0..10 {
        put(&mut sim, home, &private, value);
        sim.ask(home, Ask::new(&private, Call::Get).snapshot());
        sim.call([home, neighbour][value as usize % 2], &cart, Call::Add { item: 0, qty: 1 });
        sim.run_for(ms(300));
    }
    assert_eq!(copies(&sim, &Vec::from_iter(sim.nodes())), registers.len());
    sim.finish();
}

#[test]
fn copies_go_when_their_region_stops_reading() {
    let (mut sim, _, _) = london_reads();
    sim.run_for(secs(70));
    assert!(sim.nodes().all(|node| stats(&sim, node) == SnapshotStats::default()));
    sim.finish();
}

#[test]
fn a_leader_sends_a_region_one_batch_however_many_objects_and_holders() {
    let (mut sim, london, registers) = london_reads();
    let new_york = metro(&sim, "nyc");
    let packets = sim.tap(|sim| {
        for value in 2..9 {
            for (register, &writer) in registers.iter().zip(new_york.iter().cycle()) {
                sim.begin(writer, Ask::new(register, Call::Put { value }));
            }
            sim.run_for(secs(1));
        }
    });
    for leader in new_york {
        let sent = packets.iter().filter(|it| it.from == leader && london.contains(&it.to));
        // Ten beats, and the acknowledgements of three renewals.
        let sent = sent.count();
        assert!((10..=16).contains(&sent), "{sent} packets in seven seconds");
    }
    sim.finish();
}

#[test]
fn a_session_reads_its_far_write_in_its_own_region() {
    // On a shard thread, the write's turn runs a while after the node has passed it on.
    for threads in [0, 2] {
        let sim = Sim::threaded(Seed(7), &metros(&[5, 5, 5]), 1, threads);
        let (mut sim, london, registers) = london_reads_in(sim);
        for (register, &buyer) in registers.iter().zip(london.iter().cycle()) {
            let in_session = |call| Ask { session: Some(1), ..Ask::new(register, call) };
            sim.ask(buyer, in_session(Call::Put { value: 2 }));
            assert_answered_in_region(&mut sim, buyer, in_session(Call::Get), 2);
        }
        sim.finish();
    }
}

#[test]
fn a_session_that_hops_ahead_of_a_copy_takes_no_longer_than_the_owner_would() {
    let (mut sim, london, registers) = london_reads();
    let home = sim.node("nyc1");
    let furthest = sim.map().rtt(sim.site("nyc1"), sim.site("lon5"));
    for (register, &reader) in registers.iter().zip(london.iter().cycle()) {
        let in_session = |call| Ask { session: Some(1), ..Ask::new(register, call) };
        assert_answered_in_region(&mut sim, reader, Ask::new(register, Call::Get), 1);
        sim.ask(home, in_session(Call::Put { value: 2 }));
        let began = sim.now();
        assert_eq!(sim.ask(reader, in_session(Call::Get).snapshot()), holds(2));
        assert!(sim.now() - began < furthest + IN_THE_REGION, "{:?}", sim.now() - began);
    }
    sim.finish();
}

/// A log of 600 KiB in `nyc1`, of which London has a copy.
fn london_holds_a_large_log() -> (Sim, Object, NodeId) {
    let mut sim = Sim::new(Seed(7));
    let (log, reader) = (Object::new(Class::Log, "sales@nyc1"), sim.node("lon3"));
    let args = bytes::Bytes::from(format!(r#"{{"value":"{}"}}"#, "x".repeat(1 << 10)));
    let append = roost_sdk::runtime::Call { method: "append".into(), args };
    for _ in 0..600 {
        sim.request(sim.node("nyc1"), plain_request(&log.key, Operation::Write(append.clone())));
    }
    keep_reading(&mut sim, &[reader], &Ask::new(&log, END_OF_LOG), secs(1), secs(1));
    sim.call(sim.node("nyc1"), &log, END_OF_LOG);
    sim.run_for(secs(5));
    assert_eq!(stats(&sim, holder(&sim, reader, &log)).whole_copies, 1);
    (sim, log, reader)
}

const END_OF_LOG: Call = Call::Read { from: 600, limit: 1000 };

/// Appends all through `upset`, and expects London's copy to catch up for a quarter of its size.
fn assert_large_copy_outlasts(upset: fn(&mut Sim, &Object)) {
    let (mut sim, log, reader) = london_holds_a_large_log();
    let (writer, london) = (sim.node("nyc3"), metro(&sim, "lon"));
    let packets = sim.tap(|sim| {
        for value in 0..200 {
            sim.begin(writer, Ask::new(&log, Call::Append { value }));
            sim.run_for(ms(10));
            if value == 50 {
                upset(sim, &log);
            }
        }
        sim.run_for(secs(3));
    });
    let crossed = packets.iter().filter(|it| london.contains(&it.to) != london.contains(&it.from));
    let crossed_bytes: usize = crossed.map(|packet| packet.bytes.len()).sum();
    assert!(crossed_bytes < 150 << 10, "{crossed_bytes} bytes crossed the ocean");
    let (truth, began) = (sim.call(writer, &log, END_OF_LOG), sim.now());
    assert_eq!(sim.ask(reader, Ask::new(&log, END_OF_LOG).snapshot()), truth);
    assert!(sim.now() - began < ms(20));
}

#[test]
fn a_copy_that_misses_writes_in_a_move_does_not_fill_again() {
    assert_large_copy_outlasts(|sim, log| {
        _ = sim.begin_move(sim.node("nyc3"), &log.key, sim.site("nyc4"))
    });
}

#[test]
fn a_copy_that_misses_writes_in_a_failover_does_not_fill_again() {
    assert_large_copy_outlasts(|sim, _| sim.crash(sim.node("nyc1")));
}

#[test]
fn a_region_that_loses_all_its_copies_holds_up_no_write_and_gets_them_back() {
    let (mut sim, london, registers) = london_reads();
    let (writer, register) = (sim.node("nyc1"), &registers[0]);
    let usual = time_to_put(&mut sim, writer, register, 1);
    london.iter().for_each(|&node| sim.crash(node));
    for _ in 0..20 {
        assert!(time_to_put(&mut sim, writer, register, 1) < usual + ms(2));
        sim.run_for(ms(100));
    }
    london.iter().for_each(|&node| sim.start(node));
    sim.wait_until_healthy();
    for (register, &reader) in registers.iter().zip(london.iter().cycle()) {
        assert_eq!(read(&mut sim, reader, register, Call::Get).0, holds(1));
    }
    sim.run_for(secs(2));
    assert_region_holds(&mut sim, &london, &registers, 1);
    sim.finish();
}

/// It is the holder of some objects, and the distributor for some leaders.
#[test]
fn a_lost_node_costs_its_region_only_the_objects_that_it_held() {
    let (mut sim, mut london, registers) = london_reads();
    let lost = london.remove(1);
    sim.crash(lost);
    let writer = sim.node("nyc1");
    registers.iter().for_each(|register| put(&mut sim, writer, register, 2));
    sim.run_for(secs(5));
    let (gone, kept): (Vec<_>, Vec<_>) =
        registers.into_iter().partition(|register| holder(&sim, london[0], register) == lost);
    assert_region_holds(&mut sim, &london, &kept, 2);
    gone.iter().for_each(|it| assert_eq!(read(&mut sim, london[0], it, Call::Get).0, holds(2)));
    sim.finish();
}

#[test]
fn a_region_with_too_little_memory_holds_what_fits_and_reads_the_rest_from_their_owners() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 1);
    let (london, snapshot_bytes) = (metro(&sim, "lon"), 8 << 10);
    sim.set_copy_limits(Limits { snapshot_bytes, ..Limits::default() });
    show_interest(&mut sim, &london);
    let registers = shared_registers(&mut sim, "price", 100);
    for (register, &reader) in registers.iter().zip(london.iter().cycle()) {
        assert!(london.iter().all(|&node| stats(&sim, node).bytes <= snapshot_bytes));
        assert_eq!(read(&mut sim, reader, register, Call::Get).0, holds(1));
    }
    assert!(copies(&sim, &london) >= 15);
    sim.finish();
}

#[test]
fn a_site_that_joins_a_region_takes_over_its_share_of_the_copies() {
    let (mut sim, mut london, registers) = london_reads();
    let site = sim.add_site("lon6", sim.site("lon3"));
    let joining = sim.add_node(site);
    sim.run_for(secs(5));
    sim.enlist(joining);
    sim.run_for(secs(5));
    london.push(joining);
    show_interest(&mut sim, &london);
    sim.run_for(secs(2));
    assert!(stats(&sim, joining).whole_copies > 0);
    assert_eq!(copies(&sim, &london), registers.len(), "the old holders have let go");
    assert_region_holds(&mut sim, &london, &registers, 1);
    sim.finish();
}

#[test]
fn a_small_shared_object_that_moves_is_read_in_the_region_all_the_while() {
    let (mut sim, london, registers) = london_reads();
    let (register, owner) = (&registers[0], sim.node("nyc1"));
    for site in ["nyc4", "nyc2", "nyc5"] {
        sim.begin_move(owner, &register.key, sim.site(site));
        for &reader in &london {
            sim.run_for(ms(450));
            assert_answered_in_region(&mut sim, reader, Ask::new(register, Call::Get), 1);
        }
    }
    sim.finish();
}

/// London's holder has no copy while it is the owner, and Singapore's keeps the object shared.
#[test]
fn a_shared_object_that_leaves_a_region_is_held_there() {
    let (mut sim, london, registers) = london_reads();
    let (register, singapore) = (&registers[0], metro(&sim, "sin"));
    show_interest(&mut sim, &singapore);
    let own_holder = holder(&sim, london[0], register);
    for site in [sim.site_of(own_holder), sim.site("nyc1")] {
        let order = sim.begin_move(own_holder, &register.key, site);
        sim.wait_for(order);
        sim.run_for(secs(4));
    }
    assert_eq!(copies(&sim, &london), registers.len());
    sim.finish();
}

#[test]
fn a_shared_object_that_is_confined_leaves_the_regions_outside() {
    let (mut sim, london, registers) = london_reads();
    confine_to_nyc(&mut sim, &registers[0].key);
    sim.run_for(secs(1));
    assert_eq!(copies(&sim, &london), registers.len() - 1);
    warm(&mut sim, &london, &registers[0]);
    assert_eq!(copies(&sim, &london), registers.len() - 1);
    sim.finish();
}

#[test]
fn the_owners_site_never_feeds_its_own_region() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[9]), 1);
    let (owner, readers) = (sim.node("nyc1"), Vec::from_iter(sim.nodes().skip(5)));
    for number in 0..20 {
        let register = Object::new(Class::Register, &format!("r{number}@nyc1"));
        put(&mut sim, owner, &register, 1);
        keep_reading(&mut sim, &readers, &Ask::new(&register, Call::Get), ms(20), ms(400));
        assert!(stats(&sim, readers[0]).whole_copies > 0);
        assert_eq!(stats(&sim, owner).whole_copies, 0);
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
    assert_eq!(stats(&sim, owner).subscribers, 2);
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

fn assert_all_read_locally(sim: &mut Sim, nodes: &[NodeId], register: &Object, value: u64) {
    let sent_on =
        |sim: &Sim| sim.total(|it| it.snapshot_reads_forwarded + it.snapshot_reads_regional);
    let before = sent_on(sim);
    warm(sim, nodes, register);
    assert_eq!(sent_on(sim), before);
    for &node in nodes {
        assert_eq!(read(sim, node, register, Call::Get), (holds(value), true));
    }
}

#[test]
fn a_holder_that_is_lost_is_replaced_for_those_who_read_often() {
    let (mut sim, register, mut abroad) = world_of_readers();
    let (owner, lost) = (sim.node("nyc1"), holder(&sim, abroad[0], &register));
    abroad.retain(|&node| node != lost);
    sim.crash(lost);
    put(&mut sim, owner, &register, 2);
    warm(&mut sim, &abroad, &register);
    assert_all_read_locally(&mut sim, &abroad, &register, 2);
    sim.run_for(secs(5));
    (0..2).for_each(|_| warm(&mut sim, &abroad, &register));
    assert_eq!(stats(&sim, owner).subscribers, 5, "one in each region");
    sim.finish();
}

#[test]
fn a_holder_that_was_only_slow_gets_its_region_back() {
    let (mut sim, register, abroad) = world_of_readers();
    let (owner, slow) = (sim.node("nyc1"), holder(&sim, abroad[0], &register));
    sim.pause(slow);
    warm(&mut sim, &without(&abroad, slow), &register);
    sim.resume(slow);
    (0..2).for_each(|_| warm(&mut sim, &abroad, &register));
    assert_eq!(stats(&sim, owner).subscribers, 5, "one in each region");
    assert_all_read_locally(&mut sim, &abroad, &register, 1);
    sim.finish();
}

/// Returns the longest that another node of London takes to read a register that `slow` holds.
fn read_from(sim: &mut Sim, slow: NodeId, registers: &[Object], paused_for: Duration) -> Duration {
    let reader = without(&metro(sim, "lon"), slow)[0];
    let held = Vec::from_iter(registers.iter().filter(|it| holder(sim, reader, it) == slow));
    let (began, read) = (sim.now(), |it: &Object| Ask::new(it, Call::Get).snapshot());
    sim.pause(slow);
    let first = sim.begin(reader, read(held[0]));
    sim.run_for(paused_for);
    let second = sim.begin(reader, read(held[1]));
    sim.run_for(ms(1));
    sim.resume(slow);
    let mut open = vec![first, second];
    while !open.is_empty() {
        sim.run_for(ms(1));
        open.retain(|&it| sim.poll(it).map(|it| it.unwrap().answer.unwrap()).is_none());
    }
    sim.now() - began
}

#[test]
fn a_holder_that_stalls_is_waited_for_while_that_beats_a_trip_overseas() {
    let (mut sim, london, registers) = london_reads();
    let took = read_from(&mut sim, london[0], &registers, ms(30));
    assert!(took < ms(30) + IN_THE_REGION, "{took:?}");
    sim.finish();
}

#[test]
fn a_holder_that_limps_still_answers_for_its_region() {
    let (mut sim, london, registers) = london_reads();
    for _ in 0..4 {
        sim.pause(london[0]);
        sim.run_for(ms(700));
        sim.resume(london[0]);
        sim.run_for(ms(1300));
    }
    assert!(sim.core(london[0]).unwrap().shards().limps());
    let took = read_from(&mut sim, london[0], &registers, Duration::ZERO);
    assert!(took < IN_THE_REGION, "{took:?}");
    sim.finish();
}

fn without(nodes: &[NodeId], but: NodeId) -> Vec<NodeId> {
    nodes.iter().copied().filter(|&node| node != but).collect()
}

#[test]
fn an_object_that_moves_leaves_no_feed_behind() {
    let (mut sim, register, abroad) = world_of_readers();
    let readers = &abroad[5..];
    sim.begin_move(sim.node("nyc1"), &register.key, sim.site("lon1"));
    (0..3).for_each(|_| warm(&mut sim, readers, &register));
    assert_all_read_locally(&mut sim, readers, &register, 1);
    assert!(sim.nodes().take(5).all(|node| stats(&sim, node) == SnapshotStats::default()));
    let feeds = |sim: &Sim| stats(sim, sim.node("lon1")).subscribers;
    assert!(feeds(&sim) <= 6, "one in each region that has read lately, and itself");
    (0..35).for_each(|_| warm(&mut sim, readers, &register));
    assert_eq!(feeds(&sim), 4, "one in each region that still reads");
    sim.finish();
}

#[test]
fn holders_that_hear_nothing_prove_nothing_to_their_regions() {
    let (mut sim, register, abroad) = world_of_readers();
    let owner = sim.node("nyc1");
    sim.isolate(&abroad);
    put(&mut sim, owner, &register, 2);
    keep_reading(&mut sim, &abroad, &Ask::new(&register, Call::Get), ms(100), secs(2));
    assert_eq!(read(&mut sim, abroad[0], &register, Call::Get).0, None);
    sim.finish();
}

#[test]
fn an_object_that_changes_far_more_often_than_a_node_reads_it_is_left_to_its_holder() {
    let mut sim = Sim::cold(Seed(7), &metros(&[5, 5]), 1);
    sim.wait_until_healthy();
    let (new_york, london) = (metro(&sim, "nyc"), metro(&sim, "lon"));
    let (chat, recent) = (Object::new(Class::Chat, "busy"), Call::Recent { limit: 1 });
    let (ask, mut texts) = (Ask::new(&chat, recent.clone()), 0..);
    let mut post_and_read = |sim: &mut Sim, posts_per_read| {
        for _ in 0..20 {
            for text in texts.by_ref().take(posts_per_read) {
                let post = Ask::new(&chat, Call::Post { user: text, text });
                sim.begin(new_york[text as usize % 5], post);
            }
            keep_reading(sim, &london, &ask, ms(250), ms(250));
        }
    };
    post_and_read(&mut sim, 10);
    assert_eq!(copies(&sim, &london), 5);
    post_and_read(&mut sim, 200);
    assert_eq!(copies(&sim, &london), 1);

    let holder = holder(&sim, london[0], &chat);
    let other = london.iter().copied().find(|&node| node != holder).unwrap();
    let began = sim.now();
    sim.ask(other, ask.clone().snapshot());
    assert!(sim.now() - began < IN_THE_REGION);

    sim.watch(other, &chat, recent);
    post_and_read(&mut sim, 200);
    assert_eq!(stats(&sim, other).whole_copies, 1, "a watch is worth a copy");
    sim.finish();
}
