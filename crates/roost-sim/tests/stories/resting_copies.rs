//! Nothing visits an idle watched object, at either end of its stream, until something happens to it.

use roost_core::bugs::Bug;
use roost_core::ids::NodeId;
use roost_core::io::ClientId;
use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, metros, ms, secs};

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

#[test]
fn nothing_rests_while_a_leader_may_be_of_the_last_release() {
    let mut sim = Sim::before_finish_upgrade(Seed(7), &metros(&[5]));
    let (node, _) = idle_watches(&mut sim, 5);
    assert_eq!(resting(&sim, node).0, 0);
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
