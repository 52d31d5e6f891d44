//! A `DELETE` passes no work that has had no chance to run.

use roost_core::owner::FailedOrder;
use roost_sim::{Sim, ms, secs};
use serde_json::json;

use super::app::{BareHall, BrokenHall, MigratedHall};
use super::{MANY_SEATS, call, cluster_with_hall, delete, deploy, hall, mail, notes};
use crate::failed_work::{failed, order};

fn start_work(sim: &mut Sim, work: &str, interrupt: fn(&mut Sim)) {
    if work == "timer" {
        call(sim, "note_in", json!({"what": work, "ms": 50}));
    }
    interrupt(sim);
    if work == "message" {
        mail(sim, "send_note");
    }
    sim.run_for(ms(60));
}

#[test]
fn it_waits_for_a_timer_or_a_message_that_waits_for_a_long_migration() {
    for work in ["timer", "message"] {
        let mut sim = cluster_with_hall(MANY_SEATS);
        sim.slow_down("note", ms(10));
        start_work(&mut sim, work, |sim| deploy::<MigratedHall>(sim, 2));
        delete(&mut sim, &hall()).unwrap();
        sim.run_for(secs(1));
        assert_eq!(notes(&mut sim), [work]);
    }
}

const OBSTACLES: [fn(&mut Sim); 3] = [
    |sim| sim.nodes().for_each(|id| sim.block(id, "note")),
    |sim| deploy::<BareHall>(sim, 2),
    |sim| deploy::<BrokenHall>(sim, 2),
];

#[test]
fn it_is_refused_while_such_work_waits_for_an_unblock_or_a_deploy() {
    for (work, obstacle) in OBSTACLES.iter().flat_map(|&it| [("timer", it), ("message", it)]) {
        let mut sim = cluster_with_hall(1);
        start_work(&mut sim, work, obstacle);
        assert!(delete(&mut sim, &hall()).is_err(), "it passed a {work}");
        sim.unblock_all();
        deploy::<MigratedHall>(&mut sim, 3);
        sim.run_for(secs(1));
        delete(&mut sim, &hall()).unwrap();
        assert_eq!(notes(&mut sim), [work]);
    }
}

#[test]
fn an_operator_can_discard_that_work_and_then_delete() {
    for obstacle in OBSTACLES {
        let mut sim = cluster_with_hall(1);
        start_work(&mut sim, "timer", obstacle);
        let number = failed(&mut sim, &hall())[0].number;
        order(&mut sim, &hall(), FailedOrder::Discard(number)).unwrap();
        delete(&mut sim, &hall()).unwrap();
    }
}
