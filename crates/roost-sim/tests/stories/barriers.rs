//! Writes wait for an export's cut, but only for a moment, and no clock decides what is in it.

use roost_backup::Moment;
use roost_core::ids::ObjectKey;
use roost_core::io::ClientId;
use roost_core::owner::backup::Epoch;
use roost_core::time::Timestamp;
use roost_sim::{ContinuousBackup, Seed, Sim, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write, write_request};

type Cutter = fn(&mut Sim, &mut dyn FnMut(&mut Sim)) -> (Epoch, Timestamp);

fn begin_append(sim: &mut Sim, log: &ObjectKey) -> ClientId {
    sim.begin_request(sim.node("nyc4"), write_request(log, "append", json!({"value": 0})))
}

/// Of ten cuts, under a client that writes to two logs in turn. The first's owner has a clock that
/// is 100 ms ahead, which is too little to be outvoted.
fn cuts_with_a_second_write_alone(cut: Cutter) -> usize {
    let mut sim = Sim::new(Seed(7));
    let logs = ["first@nyc1", "second@nyc2"].map(|id| object_key("log", id));
    sim.step_clock(sim.node("nyc1"), 100);
    sim.run_for(secs(3));
    let mut turns = logs.iter().cycle();
    begin_append(&mut sim, turns.next().unwrap());
    let write_on = &mut |sim: &mut Sim| {
        for _ in 0..10 {
            sim.run_for(ms(2));
            for (_, response) in sim.poll_all() {
                response.unwrap().answer.unwrap().result.unwrap();
                begin_append(sim, turns.next().unwrap());
            }
        }
    };
    let is_torn = |_: &u32| {
        (0..10).for_each(|_| write_on(&mut sim));
        let (epoch, time) = cut(&mut sim, write_on);
        let backup = sim.end_export(epoch, time, write_on).unwrap();
        let [first, second] = logs.each_ref().map(|log| backup.objects[log][0].version);
        second > first || first > second.next()
    };
    (0..10).filter(is_torn).count()
}

#[test]
fn an_export_never_has_a_clients_second_write_without_its_first() {
    assert_eq!(cuts_with_a_second_write_alone(Sim::cut), 0);
    assert!(
        cuts_with_a_second_write_alone(Sim::cut_without_barriers) > 0,
        "the story tests nothing"
    );
}

#[test]
fn an_export_that_stalls_keeps_no_write_for_long_and_gets_no_cut() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales@nyc1"));
    let (mut began, mut longest) = (sim.now(), ms(0));
    begin_append(&mut sim, &log);
    let cut = sim.try_cut(&mut |sim| {
        for _ in 0..40 {
            sim.run_for(ms(10));
            for (_, response) in sim.poll_all() {
                response.unwrap().answer.unwrap().result.unwrap();
                longest = longest.max(sim.now() - std::mem::replace(&mut began, sim.now()));
                begin_append(sim, &log);
            }
        }
    });
    assert_eq!(cut, None);
    assert!((ms(500)..ms(1100)).contains(&longest), "{longest:?}");
}

#[test]
fn a_write_that_waits_for_a_cut_applies_once_if_its_leader_fails_and_the_cut_is_void() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales@nyc1"));
    let mut waiting = None;
    let cut = sim.try_cut(&mut |sim| {
        if waiting.is_none() {
            let client = begin_append(sim, &log);
            sim.run_for(ms(40));
            if sim.poll_all().count() == 0 {
                waiting = Some(client);
                sim.isolate(&[sim.node("nyc1")]);
            }
        }
        sim.run_for(ms(10));
    });
    assert_eq!(cut, None);
    let answer = sim.wait_for(waiting.unwrap()).unwrap().answer.unwrap();
    let gateway = sim.node("nyc4");
    assert_eq!(read(&mut sim, gateway, &log, "length", json!({})), json!(answer.version.0));
}

// A continuous backup raises no barrier. The first write's owner is 100 ms ahead.
#[test]
fn a_continuous_backup_never_has_a_clients_second_write_without_its_first() {
    let (mut sim, mut backup) = (Sim::new(Seed(7)), ContinuousBackup::default());
    let logs = ["nyc1", "nyc2"].map(|it| (sim.node(it), object_key("log", &format!("l@{it}"))));
    let append_to_each = |sim: &mut Sim| {
        for (gateway, log) in &logs {
            write(sim, *gateway, log, "append", json!({"value": 0}));
        }
    };
    append_to_each(&mut sim);
    sim.step_clock(sim.node("nyc1"), 100);
    sim.run_for(secs(3));
    let from = backup.catch_up(&mut sim);
    append_to_each(&mut sim);
    let to = backup.catch_up(&mut sim);
    for at in (from.0..to.0).step_by(50_000) {
        let cut = backup.export(&sim, Moment(at)).unwrap();
        let [first, second] = logs.each_ref().map(|(_, log)| cut.objects[log][0].version);
        assert!(second <= first, "the cut has only the second write");
    }
}
