//! Snapshot reads are answered where they arrive, and are never more than two seconds stale.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_core::snapshot::SnapshotStats;
use roost_sim::{
    Ask, Call, Class, Flaw, Object, Reply, Seed, Sim, Traffic, metros, ms, plain_request, secs,
};

use crate::raw::confine_to_nyc;
use crate::regions::holder;
use crate::{cluster_with_register, holds, put};

pub fn stats(sim: &Sim, node: NodeId) -> SnapshotStats {
    sim.core(node).unwrap().snapshots().stats()
}

/// The reply, and whether it came too soon to have left the node.
pub fn read(sim: &mut Sim, node: NodeId, object: &Object, call: Call) -> (Option<Reply>, bool) {
    let began = sim.now();
    let reply = sim.ask(node, Ask::new(object, call).snapshot());
    (reply, sim.now() - began < ms(1))
}

pub fn keep_reading(sim: &mut Sim, nodes: &[NodeId], ask: &Ask, every: Duration, span: Duration) {
    for _ in 0..span.as_micros() / every.as_micros() {
        nodes.iter().for_each(|&node| _ = sim.begin(node, ask.clone().snapshot()));
        sim.run_for(every);
    }
}

pub fn warm(sim: &mut Sim, nodes: &[NodeId], register: &Object) {
    keep_reading(sim, nodes, &Ask::new(register, Call::Get), ms(100), secs(2));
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
    let holder = holder(&sim, far, &register);
    assert_ne!(holder, far);
    let keeps_nothing = |sim: &Sim, node| stats(sim, node) == SnapshotStats::default();
    assert!(sim.others(&[holder, owner]).into_iter().all(|node| keeps_nothing(&sim, node)));
    sim.run_for(secs(50));
    assert!(sim.nodes().all(|node| keeps_nothing(&sim, node)));
    sim.finish();
}

#[test]
fn a_follower_answers_without_a_copy() {
    let (mut sim, register, _) = cluster_with_register();
    let follower = sim.node("nyc3");
    warm(&mut sim, &[follower], &register);
    assert_eq!(read(&mut sim, follower, &register, Call::Get), (holds(1), true));
    assert_eq!(stats(&sim, follower).whole_copies, 0);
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
fn copies_stay_warm_through_a_move_and_the_loss_of_their_holder() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    let holder = holder(&sim, sim.node("sin1"), &register);
    let reader = ["sin3", "sin4"].map(|site| sim.node(site)).into_iter().find(|&it| it != holder);
    let reader = reader.expect("they are two");
    warm(&mut sim, &[reader], &register);
    let mut holders = sim.others(&[reader]);
    holders.retain(|&node| stats(&sim, node).whole_copies == 1);
    assert_eq!(holders, [holder]);

    let sent_on =
        |sim: &Sim| sim.total(|it| it.snapshot_reads_forwarded + it.snapshot_reads_regional);
    let before = sent_on(&sim);
    sim.begin_move(owner, &register.key, sim.site("lon1"));
    warm(&mut sim, &[reader], &register);
    assert_eq!(sent_on(&sim), before);
    sim.crash(holder);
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
    confine_to_nyc(&mut sim, &register.key);
    warm(&mut sim, &london, &register);
    assert!(london.iter().all(|&node| stats(&sim, node).bytes == 0));
    assert_eq!(read(&mut sim, london[0], &register, Call::Get), (holds(1), false));
    sim.finish();
}

#[test]
fn a_watch_that_polls_an_owner_whose_build_lacks_its_method_says_that_it_is_stalled() {
    let (mut sim, register, _) = cluster_with_register();
    confine_to_nyc(&mut sim, &register.key);
    let watch = sim.watch(sim.node("lon1"), &register, Call::Get);
    sim.run_for(secs(1));
    let owner = sim.owner(&register.key).unwrap();
    sim.flaw_build(owner, Flaw { class: Some("register"), name: "get", panics: false });
    put(&mut sim, owner, &register, 2);
    assert!(sim.run_until(secs(10), |sim| sim.is_stalled(watch)));

    sim.revive(owner);
    assert!(sim.run_until(secs(10), |sim| !sim.is_stalled(watch)));
    assert_eq!(sim.watched(watch), holds(2));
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
    assert!(sim.nodes().all(|node| stats(&sim, node).bytes == 0));
    assert!(sim.bytes_sent() - before < 3 << 20);

    keep_reading(&mut sim, &[far], &ask, ms(20), secs(4));
    assert!(stats(&sim, far).bytes > 3 << 20);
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
    sim.set_network_faults(roost_sim::NetworkFaults { loss: 0.1, ..Default::default() });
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
