//! Nothing visits an idle watched or shared object, at either end of its stream, until something happens to it.

use roost_core::bugs::Bug;
use roost_core::ids::NodeId;
use roost_core::io::ClientId;
use roost_core::request::{Operation, Placement};
use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, ms, plain_request, secs};

use crate::regions::{assert_region_holds, copies, holder, london_reads, metro, shared_registers};
use crate::{holds, put};

/// Watches registers from their owner's node, whose copies are always fed by streams.
fn idle_watches(sim: &mut Sim, count: usize) -> (NodeId, Vec<(Object, ClientId)>) {
    let node = sim.node("nyc1");
    let watches = Vec::from_iter((0..count).map(|nth| {
        let register = Object::new(Class::Register, &format!("{nth}@nyc1"));
        put(sim, node, &register, 1);
        let watch = sim.watch(node, &register, Call::Get);
        (register, watch)
    }));
    sim.run_for(secs(3));
    (node, watches)
}

fn resting(sim: &Sim, node: NodeId) -> (usize, usize) {
    sim.core(node).unwrap().snapshots().stats().resting
}

#[test]
fn a_change_or_a_departure_wakes_one_object_and_leaves_the_others_resting() {
    let mut sim = Sim::new(Seed(7));
    let (node, watches) = idle_watches(&mut sim, 200);
    let all_but = |sim: &Sim, awake: usize| {
        let (fed, feeding) = resting(sim, node);
        fed.min(feeding) >= 200 - awake
    };
    assert!(!sim.run_until(secs(20), |sim| !all_but(sim, 0)));
    for (value, (register, watch)) in (2..).zip([&watches[0], &watches[199], &watches[0]]) {
        put(&mut sim, node, register, value);
        assert!(sim.run_until(ms(100), |sim| sim.watched(*watch) == holds(value)));
        assert!(!sim.run_until(secs(4), |sim| !all_but(sim, 1)));
        assert_eq!(resting(&sim, node), (200, 200));
    }
    sim.unwatch(watches[7].1);
    assert!(!sim.run_until(secs(10), |sim| !all_but(sim, 1)));
    assert_eq!(resting(&sim, node), (199, 199));

    let newcomer = sim.watch(node, &watches[8].0, Call::Get);
    assert!(sim.run_until(ms(10), |sim| sim.watched(newcomer) == holds(1)));
    let read = Ask::new(&watches[9].0, Call::Get).snapshot();
    assert_eq!(sim.ask(node, read), holds(1));
    sim.finish();
}

#[test]
fn resting_watches_follow_a_move_and_a_delete_and_stall_in_time() {
    let mut sim = Sim::new(Seed(7));
    let (node, watches) = idle_watches(&mut sim, 20);
    let [(moved, of_moved), (deleted, of_deleted), ..] = &watches[..] else { unreachable!() };
    sim.begin_move(node, &moved.key, sim.site("lon2"));
    sim.call(node, deleted, Call::Delete).unwrap();
    assert!(sim.run_until(ms(250), |sim| sim.watched(*of_deleted) == Some(Reply::Null)));
    sim.run_for(secs(3));
    put(&mut sim, node, moved, 2);
    assert!(sim.run_until(ms(250), |sim| sim.watched(*of_moved) == holds(2)));

    let stalled = |sim: &Sim| watches.iter().filter(|(_, it)| sim.is_stalled(*it)).count();
    assert!(!sim.run_until(secs(20), |sim| stalled(sim) > 0));
    sim.isolate(&[node]);
    // No other node can have changed them until this one's lease has ended.
    assert!(sim.run_until(secs(5), |sim| sim.owner(&watches[5].0.key) != Some(node)));
    assert!(!sim.run_until(secs(1), |sim| stalled(sim) > 0), "their proofs are not that old");
    assert!(sim.run_until(secs(4), |sim| stalled(sim) == watches.len()));
    sim.heal();
    assert!(sim.run_until(secs(10), |sim| stalled(sim) == 0));
    sim.finish();
}

#[cfg(debug_assertions)]
#[test]
fn a_leader_that_lets_a_changed_object_rest_is_caught() {
    crate::bugs::catches(Bug::UnwokenCopy, "a watch of", |sim, register, owner| {
        sim.watch(owner, register, Call::Get);
        sim.run_for(secs(3));
        put(sim, owner, register, 2);
    });
}

#[test]
fn shared_objects_rest_and_stay_fresh_until_they_are_shared_no_longer() {
    let (mut sim, london, registers) = london_reads();
    let at_both_ends = |sim: &Sim| {
        let counts = || sim.nodes().map(|node| resting(sim, node));
        counts().map(|it| it.0).sum::<usize>().min(counts().map(|it| it.1).sum())
    };
    sim.run_for(secs(4));
    assert_eq!(at_both_ends(&sim), 40);
    let writer = sim.node("nyc1");
    put(&mut sim, writer, &registers[0], 2);
    assert!(!sim.run_until(secs(5), |sim| at_both_ends(sim) < 39));
    assert_region_holds(&mut sim, &london, &registers[..1], 2);
    for _ in 0..7 {
        sim.run_for(secs(40));
        assert_region_holds(&mut sim, &london, &registers[1..], 1);
        assert_eq!(at_both_ends(&sim), 40);
    }
    sim.run_for(secs(20));
    assert_eq!(copies(&sim, &london), 0);
    sim.finish();
}

fn read_at_their_holders(sim: &mut Sim, registers: &[Object]) {
    for register in registers {
        let holder = holder(sim, sim.node("lon1"), register);
        sim.begin(holder, Ask::new(register, Call::Get).snapshot());
    }
    sim.run_for(ms(50));
}

/// Its old stream goes on being proved, and its new one cannot begin.
#[test]
fn a_copy_of_an_object_that_has_moved_takes_no_more_proofs_from_its_old_stream() {
    let (mut sim, london, registers) = london_reads();
    let (singapore, moved) = (metro(&sim, "sin"), &registers[..10]);
    sim.partition(&london, &singapore);
    sim.bar_relays();
    for register in moved {
        let order = sim.begin_move(singapore[0], &register.key, sim.site("sin1"));
        sim.wait_for(order);
        put(&mut sim, singapore[0], register, 2);
    }
    read_at_their_holders(&mut sim, moved);
    sim.finish();
}

/// A distributor with slow links brings the first batches of objects that have since left their streams.
#[test]
fn a_copy_from_a_late_batch_does_not_take_the_proof_that_its_stream_has() {
    let (mut sim, london, _) = london_reads();
    shared_registers(&mut sim, "others", 200);
    // A birth takes long, so they are born beforehand.
    for (number, home) in metro(&sim, "nyc").into_iter().cycle().take(60).enumerate() {
        put(&mut sim, home, &Object::new(Class::Register, &format!("late{number}")), 0);
    }
    sim.bar_relays();
    london[1..].iter().for_each(|&holder| sim.slow_link(london[0], holder, secs(12)));
    let (late, writer) = (shared_registers(&mut sim, "late", 60), sim.node("nyc1"));
    sim.run_for(secs(2));
    for register in &late {
        let confine = Some(sim.map().site_ids().take(5).collect());
        let place = Operation::Place(Placement { confine, ..Placement::default() });
        sim.begin_request(writer, plain_request(&register.key, place));
        put(&mut sim, writer, register, 2);
    }
    sim.run_for(secs(3));
    (0..40).for_each(|_| read_at_their_holders(&mut sim, &late));
    sim.finish();
}

#[cfg(debug_assertions)]
#[test]
fn a_copy_that_takes_a_proof_whose_digest_lacked_it_is_caught() {
    use crate::bugs::assert_caught;
    let moved = a_copy_of_an_object_that_has_moved_takes_no_more_proofs_from_its_old_stream;
    assert_caught(Bug::ProofAfterLeaving, "Fresh broken", moved);
    let late = a_copy_from_a_late_batch_does_not_take_the_proof_that_its_stream_has;
    assert_caught(Bug::ProofFromBeforeJoining, "Fresh broken", late);
}
