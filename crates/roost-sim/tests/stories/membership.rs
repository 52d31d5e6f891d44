//! Planned changes, and time itself, cost no request.

use roost_core::request::{Operation, Placement};
use roost_sim::{Class, Object, Seed, Sim, Traffic, metros, ms, plain_request, secs};

use crate::put;

use crate::known_bugs::setup::{cluster, pin, register_in};
use crate::raw::inspect;

fn busy_cluster() -> (Sim, Traffic) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let ids = ["sale", "sale@nyc1"];
    let objects = ids.map(|id| Class::ALL.map(|class| Object::new(class, id))).concat();
    let mut traffic = Traffic::to(&objects);
    (traffic.mix.tasks, traffic.mix.snapshots) = (0.05, 0.5);
    sim.demand_answers_but_from(&[]);
    (sim, traffic)
}

#[test]
fn a_site_is_added_and_another_removed_under_load() {
    let (mut sim, mut traffic) = busy_cluster();
    let leaving = sim.node("nyc1");
    traffic.run_for(&mut sim, secs(2));
    let site = sim.add_site("nyc6", sim.site("nyc3"));
    let joining = sim.add_node(site);
    traffic.run_for(&mut sim, secs(5));
    sim.enlist(joining);
    sim.retire(leaving);
    traffic.run_for(&mut sim, secs(10));

    for object in traffic.objects() {
        let members = sim.members(&object.key);
        assert!(members.contains(&joining) && !members.contains(&leaving), "{members:?}");
    }
    sim.destroy(leaving);
    sim.declare_lost(leaving);
    traffic.run_for(&mut sim, secs(5));
    sim.finish();
}

#[test]
fn every_node_is_drained_and_restarted_in_turn_under_load() {
    let (mut sim, mut traffic) = busy_cluster();
    for id in sim.nodes() {
        sim.drain(id);
        traffic.run_for(&mut sim, secs(1));
        assert!(sim.core(id).unwrap().shards().leads_nothing());
        sim.kill(id);
        traffic.run_for(&mut sim, ms(500));
        sim.start(id);
        traffic.run_for(&mut sim, secs(2));
        assert_eq!(sim.health(), Ok(()));
    }
    sim.finish();
}

#[test]
fn half_an_hour_without_faults_has_no_election() {
    let (mut sim, mut traffic) = busy_cluster();
    (traffic.max_gap, traffic.mix.tasks) = (secs(4), 0.0);
    let elections = sim.total(|counters| counters.elections);
    traffic.run_for(&mut sim, secs(30 * 60));
    assert_eq!(sim.total(|counters| counters.elections), elections);
    sim.finish();
}

#[test]
fn repair_stays_within_a_confinement_until_its_lifting_is_committed() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[6]), 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    let confine = |sites| {
        let placement = Placement { confine: Some(sites), ..Placement::default() };
        plain_request(&register.key, Operation::Place(placement))
    };
    put(&mut sim, owner, &register, 1);
    sim.request(owner, confine(sim.map().site_ids().take(5).collect()));
    let [lost, outsider] = ["nyc5", "nyc6"].map(|site| sim.node(site));
    sim.declare_lost(lost);
    sim.run_for(secs(5));

    sim.nodes().for_each(|id| sim.hang_disk(id));
    sim.begin_request(owner, confine(Vec::new()));
    sim.run_for(secs(1));
    assert!(!sim.members(&register.key).contains(&outsider));
    sim.heal();
    assert!(sim.run_until(secs(5), |sim| sim.members(&register.key).contains(&outsider)));
    sim.finish();
}

#[test]
fn a_past_move_names_a_site_that_has_since_been_removed() {
    let mut sim = cluster(&[6], 1);
    let register = register_in(&mut sim, "nyc1");
    pin(&mut sim, &register.key, "nyc6");
    sim.retire(sim.node("nyc6"));
    sim.run_for(secs(10));
    let last = inspect(&mut sim, &register.key).moves.pop().unwrap();
    assert!(last.from == "nyc1" && last.to.ends_with("(once nyc6)"), "{last:?}");
}
