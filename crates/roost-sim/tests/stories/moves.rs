//! An object has exactly one holder, wherever its move is interrupted.

use roost_sim::{Call, Class, Object, Seed, Sim, Traffic, ms, secs};

/// A log that is registered in `nyc2`, owned in `nyc1` and busy, and has been told to go to `lon1`.
fn log_about_to_move() -> (Sim, Traffic) {
    let mut sim = Sim::new(Seed(7));
    let log = Object::new(Class::Log, "sales@nyc2");
    sim.call(sim.node("nyc1"), &log, Call::Append { value: 0 });
    let mut traffic = Traffic::to(std::slice::from_ref(&log));
    traffic.run_for(&mut sim, ms(300));
    sim.begin_move(sim.node("nyc3"), &log.key, sim.site("lon1"));
    (sim, traffic)
}

#[test]
fn either_end_or_the_registrar_may_die_at_any_step_of_a_move() {
    for site in ["nyc1", "lon1", "nyc2"] {
        for steps in 0.. {
            let (mut sim, mut traffic) = log_about_to_move();
            let (victim, began) = (sim.node(site), sim.now());
            sim.crash_after_steps(victim, steps);
            traffic.max_gap = ms(400);
            while sim.is_up(victim) {
                traffic.run_for(&mut sim, ms(10));
            }
            let move_was_over = sim.now() - began > ms(300);
            traffic.run_for(&mut sim, secs(1));
            sim.finish();
            if move_was_over {
                break;
            }
        }
    }
}

#[test]
fn a_partition_in_mid_move_leaves_one_holder() {
    for cut_after in (0..300).step_by(20) {
        let (mut sim, mut traffic) = log_about_to_move();
        traffic.run_for(&mut sim, ms(cut_after));
        sim.isolate(&sim.nodes().take(5).collect::<Vec<_>>());
        traffic.run_for(&mut sim, secs(2));
        sim.finish();
    }
}

#[test]
fn a_move_under_load_gives_no_error() {
    let (mut sim, mut traffic) = log_about_to_move();
    traffic.run_for(&mut sim, secs(1));
    assert_eq!(sim.owner(&traffic.objects()[0].key), Some(sim.node("lon1")));
    sim.run_for(secs(1));
    let tally = sim.finish();
    let settled = tally.get("requests answered") + tally.get("requests superseded");
    assert_eq!(settled, tally.get("requests"));
}

#[test]
fn moves_stop_under_steady_demand_whose_reports_arrive_late() {
    let mut sim = Sim::new(Seed(7));
    let register = Object::new(Class::Register, "price");
    for (near, far) in sim.nodes().take(5).flat_map(|near| (5..10).map(move |far| (near, far))) {
        sim.slow_link(near, roost_core::ids::NodeId(far), ms(600));
    }
    let mut traffic = Traffic::to(std::slice::from_ref(&register));
    traffic.run_for(&mut sim, secs(30));
    let settled = sim.total(|counters| counters.moves);
    traffic.run_for(&mut sim, secs(60));
    assert!(settled <= 1);
    assert_eq!(sim.total(|counters| counters.moves), settled);
    sim.finish();
}
