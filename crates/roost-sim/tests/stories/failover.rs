//! Losing nodes costs time, and never an acknowledged write.

use roost_core::io::ClientId;
use roost_core::request::Outcome;
use roost_sim::{
    Ask, Call, Class, NetworkFaults, Object, Reply, Seat, Seed, Sim, Traffic, metros, ms, secs, us,
};

use crate::{cluster_with_register, get, holds, put};

#[test]
fn an_acknowledged_purchase_survives_losing_the_owner_site_and_one_more_machine() {
    let mut sim = Sim::new(Seed(7));
    let (hall, owner) = (Object::new(Class::SeatMap, "hall"), sim.node("nyc1"));
    sim.call(owner, &hall, Call::Create { seats: 10 });
    sim.call(owner, &hall, Call::Hold { buyer: 1, seats: vec![4], ttl_ms: 1000 });
    assert_eq!(sim.call(owner, &hall, Call::Buy { buyer: 1, seats: vec![4] }), Some(Reply::Null));

    sim.destroy(owner);
    sim.destroy(sim.node("nyc2"));
    let lost_at = sim.now();
    let seat = sim.call(sim.node("nyc5"), &hall, Call::Seat { seat: 4 });
    assert_eq!(seat, Some(Reply::Seat(Seat::Sold { buyer: 1 })));
    assert!(sim.now() - lost_at < secs(2));
    sim.finish();
}

#[test]
fn after_repair_two_more_sites_can_be_lost() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[7]), 1);
    let (register, survivor) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc7"));
    sim.call(sim.node("nyc1"), &register, Call::Put { value: 1 });
    for site in ["nyc1", "nyc2"] {
        sim.destroy(sim.node(site));
    }
    sim.run_for(secs(90));
    for site in ["nyc3", "nyc4"] {
        sim.crash(sim.node(site));
    }
    assert_eq!(get(&mut sim, survivor, &register), holds(1));
    sim.finish();
}

#[test]
fn a_dead_member_is_replaced_although_no_leader_lasts_as_long_as_its_grace() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[7]), 1);
    let (register, lost) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc2"));
    sim.call(sim.node("nyc1"), &register, Call::Put { value: 1 });
    sim.destroy(lost);
    for _ in 0..6 {
        sim.run_for(secs(5));
        let owner = sim.owner(&register.key).unwrap();
        sim.pause(owner);
        sim.run_for(ms(1500));
        sim.resume(owner);
    }
    let members = sim.members(&register.key);
    assert!(members.len() == 5 && !members.contains(&lost), "{members:?}");
    sim.finish();
}

#[test]
fn cut_replication_then_a_restart_and_a_failover_leave_no_gap() {
    let mut sim = Sim::new(Seed(7));
    let (log, owner) = (Object::new(Class::Log, "sales@nyc1"), sim.node("nyc1"));
    let mut traffic = Traffic::to(std::slice::from_ref(&log));
    sim.call(owner, &log, Call::Append { value: 0 });
    traffic.crowd = Some(owner);
    sim.isolate(&[owner]);
    traffic.run_for(&mut sim, secs(2));
    sim.mend_links();
    sim.restart(owner);
    traffic.run_for(&mut sim, secs(3));
    sim.crash(sim.owner(&log.key).unwrap());
    traffic.run_for(&mut sim, secs(3));
    assert!(sim.finish().get("writes") > 100);
}

#[test]
fn a_read_straight_after_every_node_restarts_is_never_empty_or_old() {
    let (mut sim, register, owner) = cluster_with_register();
    put(&mut sim, owner, &register, 2);
    sim.nodes().for_each(|id| sim.crash(id));
    sim.nodes().for_each(|id| sim.start(id));
    sim.stand_by_with_time();
    let reads: Vec<_> =
        sim.nodes().map(|id| sim.begin(id, Ask::new(&register, Call::Get))).collect();
    for read in reads {
        assert_eq!(sim.wait_for(read).unwrap().answer.unwrap().result.unwrap(), "2");
    }
    sim.finish();
}

#[test]
fn two_power_cuts_under_load_keep_each_acknowledged_write_once_and_in_order() {
    let mut sim = Sim::new(Seed(7));
    let mut traffic = Traffic::to(&Class::ALL.map(|class| Object::new(class, "sale")));
    for _ in 0..2 {
        traffic.run_for(&mut sim, secs(4));
        sim.restart_all();
    }
    assert!(sim.finish().get("writes") > 100);
}

#[test]
fn replacing_a_member_while_the_owner_is_cut_off_leaves_one_history() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[7]), 1);
    let (log, owner) = (Object::new(Class::Log, "sales@nyc1"), sim.node("nyc1"));
    sim.call(owner, &log, Call::Append { value: 0 });
    let (lost, members) = (sim.node("nyc2"), sim.members(&log.key));
    sim.destroy(lost);
    assert!(sim.run_until(secs(90), |sim| sim.members(&log.key) != members));
    sim.isolate(&[owner]);
    let mut traffic = Traffic::to(std::slice::from_ref(&log));
    traffic.max_gap = secs(1);
    traffic.run_for(&mut sim, secs(60));
    assert!(!sim.members(&log.key).contains(&lost));
    sim.finish();
}

/// Heals the cluster once the write has ended, and checks that its outcome was the truth.
fn outcome_borne_out(mut sim: Sim, register: &Object, write: ClientId) -> Result<(), Outcome> {
    let outcome = sim.wait_for(write).unwrap().answer.map(drop).map_err(|(_, outcome)| outcome);
    sim.mend_links();
    sim.run_for(secs(3));
    let reader = sim.node("nyc3");
    match outcome {
        Ok(()) => assert_eq!(get(&mut sim, reader, register), holds(2)),
        Err(Outcome::NotApplied) => assert_eq!(get(&mut sim, reader, register), holds(1)),
        Err(Outcome::Unknown) => {}
    }
    sim.finish();
    outcome
}

#[test]
fn a_write_is_answered_whenever_its_owner_is_cut_off() {
    for cut_after in (0..6000).step_by(400) {
        let (mut sim, register, owner) = cluster_with_register();
        let write = sim.begin(sim.node("nyc3"), Ask::new(&register, Call::Put { value: 2 }));
        sim.run_for(us(cut_after));
        sim.isolate(&[owner]);
        assert_eq!(outcome_borne_out(sim, &register, write), Ok(()));
    }
}

#[test]
fn a_write_reported_not_applied_while_ownership_is_lost_never_appears() {
    let outcome = |sent_after| {
        let (mut sim, register, owner) = cluster_with_register();
        sim.isolate(&[owner]);
        sim.run_for(ms(sent_after));
        let write = sim.begin(owner, Ask::new(&register, Call::Put { value: 2 }));
        outcome_borne_out(sim, &register, write).unwrap_err()
    };
    let outcomes: Vec<_> = (0..2000).step_by(100).map(outcome).collect();
    assert!(outcomes.contains(&Outcome::Unknown) && outcomes.contains(&Outcome::NotApplied));
}

#[test]
fn busy_and_idle_objects_both_recover_when_the_owners_disk_hangs() {
    let (mut sim, busy, owner) = cluster_with_register();
    let idle: Vec<_> =
        (0..12).map(|n| Object::new(Class::Register, &format!("{n}@nyc1"))).collect();
    idle.iter().for_each(|register| put(&mut sim, owner, register, 1));
    let neighbour = sim.node("nyc2");
    sim.hang_disk(owner);
    let hung_at = sim.now();
    put(&mut sim, neighbour, &busy, 2);
    sim.run_for(secs(4).saturating_sub(sim.now() - hung_at));
    idle.iter().for_each(|register| put(&mut sim, neighbour, register, 2));
    assert!(sim.now() - hung_at < secs(5));
    assert!(idle.iter().all(|register| sim.owner(&register.key) != Some(owner)));
    sim.finish();
}

#[test]
fn a_flapping_node_with_many_idle_objects_causes_bounded_work() {
    let traffic_while_flapping = |objects: u64| {
        let (mut sim, bystander, steady) = cluster_with_register();
        let flapper = sim.node("nyc5");
        sim.set_checkpoint_bytes(32 << 20);
        sim.restart_all();
        for batch in 0..objects / 100 {
            let cart = |n| Object::new(Class::Cart, &format!("{batch}.{n}@nyc5"));
            let add = |n| sim.begin(flapper, Ask::new(&cart(n), Call::Add { item: 1, qty: 1 }));
            for client in (0..100).map(add).collect::<Vec<_>>() {
                assert!(sim.wait_for(client).unwrap().answer.is_ok());
            }
        }
        sim.run_for(secs(30));
        let before = sim.bytes_sent();
        for _ in 0..8 {
            sim.restart(flapper);
            sim.run_for(ms(1500));
            assert_eq!(sim.owner(&bystander.key), Some(steady));
        }
        let bytes = sim.bytes_sent() - before;
        sim.finish();
        bytes
    };
    assert!(traffic_while_flapping(100_000) < 2 * traffic_while_flapping(100));
}

#[test]
fn a_cut_between_the_old_quorum_and_the_new_one_leaves_one_owner() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[6]), 1);
    let register = Object::new(Class::Register, "price@nyc1");
    let [owner, ally, rival, leaving, joining] =
        ["nyc1", "nyc2", "nyc3", "nyc5", "nyc6"].map(|site| sim.node(site));
    put(&mut sim, owner, &register, 1);
    sim.retire(leaving);
    // The outgoing voter is listed after the new five.
    assert!(sim.run_until(secs(5), |sim| sim.members(&register.key).get(5) == Some(&leaving)));

    sim.set_network_faults(NetworkFaults { severance: 1.0, ..NetworkFaults::default() });
    sim.isolate(&[owner, ally, joining]);
    put(&mut sim, rival, &register, 2);
    assert_eq!(get(&mut sim, owner, &register), None);
    sim.finish();
}
