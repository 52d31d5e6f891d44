//! A failed timer keeps its object from expiring, however the two are restored.

use roost_core::ids::ObjectKey;
use roost_core::owner::backup::{Doubt, WorkFilter};
use roost_core::request::TimerChoice;
use roost_sdk::App;
use roost_sim::{Backup, Sim, metros, ms, object_key, secs};
use serde_json::json;

use super::Draft;
use crate::failed_work::{cluster_of, deploy};
use crate::raw::{inspect, write, write_request};

fn draft() -> ObjectKey {
    object_key("draft", "ann@nyc1")
}

/// The timer's next try is further off than the draft's span. Unless it `is_in_use`, the draft is closing.
fn cluster_with_failed_timer(is_in_use: bool) -> Sim {
    let mut sim = cluster_of(App::new().with_class::<Draft>());
    let home = sim.node("nyc1");
    write(&mut sim, home, &draft(), "save", json!({"text": ""}));
    for _ in 0..3 {
        sim.run_for(secs(45));
        if is_in_use {
            write(&mut sim, home, &draft(), "view", json!({}));
        }
    }
    sim
}

fn restored(sim: Sim, backup: &Backup) -> Sim {
    let mut sim = sim.into_successor(&metros(&[5]), secs(1));
    deploy(&mut sim, App::new().with_class::<Draft>());
    sim.import(backup);
    sim
}

fn assert_kept(mut sim: Sim) {
    sim.run_for(secs(70));
    assert_eq!(inspect(&mut sim, &draft()).timers.len(), 1);
}

#[test]
fn a_failed_timer_keeps_an_object_that_is_imported_without_its_other_work() {
    let mut sim = cluster_with_failed_timer(false);
    let (mut backup, mut filter) = (sim.export(), WorkFilter::new(true));
    let [page] = &mut backup.objects.get_mut(&draft()).unwrap()[..] else { panic!() };
    page.rows.retain(|(row, value)| filter.keeps(row, value));
    page.rows.extend(filter.end_object());
    assert_kept(restored(sim, &backup));
}

#[test]
fn a_failed_timer_keeps_an_object_that_was_moving_to_a_lost_metro() {
    let mut sim = cluster_with_failed_timer(true);
    // Only demand moves an object in one piece, and a closing one draws none.
    let has_left = (0..6000).any(|_| {
        sim.begin_request(sim.node("lon2"), write_request(&draft(), "text", json!({})));
        sim.run_for(ms(10));
        sim.owner(&draft()).is_none()
    });
    assert!(has_left);
    sim.nodes().skip(5).for_each(|id| sim.crash(id));
    sim.run_for(secs(8));
    let backup = sim.export_partial();
    assert!(backup.doubts.contains(&Doubt::Stranded(draft())));
    assert_kept(restored(sim, &backup));
}

#[test]
fn a_failed_timer_keeps_an_object_that_is_put_back() {
    let mut sim = cluster_with_failed_timer(false);
    let backup = sim.export();
    sim.put_back(&backup, &draft(), Some(TimerChoice::Then)).unwrap();
    assert_kept(sim);
}
