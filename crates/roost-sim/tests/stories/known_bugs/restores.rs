//! What an export or an import still gets wrong.

use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_core::owner::backup::{FileId, ObjectPage, PageNumber};
use roost_core::request::{Operation, Placement};
use roost_sim::{Backup, Seed, Sim, diarist_key, metros, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, inspect, keyed_append, place, read, write};

fn successor(sim: Sim, after: Duration) -> Sim {
    sim.into_successor(&metros(&[5, 5]), after)
}

fn append(sim: &mut Sim, log: &ObjectKey) {
    write(sim, sim.node("nyc4"), log, "append", json!({"value": 0}));
}

fn length(sim: &mut Sim, log: &ObjectKey) -> u64 {
    read(sim, sim.node("nyc4"), log, "length", json!({})).as_u64().unwrap()
}

/// The import of a newer file breaks off, and an older one is imported in its place.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_key_of_an_abandoned_import_swallows_no_write() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let gateway = sim.node("nyc4");
    append(&mut sim, &log);
    let older = sim.export();
    answer(&mut sim, gateway, keyed_append(&log)).result.unwrap();
    let newer = sim.export();

    let mut sim = successor(sim, secs(1));
    let unfinished = ObjectPage { last: false, ..newer.objects[&log][0].clone() };
    sim.import_page(newer.id, &log, unfinished, PageNumber { run: 1, index: 0 }).unwrap();
    assert_eq!(sim.import(&older), 1);
    answer(&mut sim, gateway, keyed_append(&log)).result.unwrap();
    assert_eq!(length(&mut sim, &log), 2, "KNOWN BUG: the acknowledged write was not applied");
}

/// One owner's clock is 100 ms ahead, which is too little to be outvoted.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_export_never_has_a_clients_second_write_without_its_first() {
    let mut sim = Sim::new(Seed(7));
    let logs = ["first@nyc1", "second@nyc2"].map(|id| object_key("log", id));
    sim.step_clock(sim.node("nyc1"), 100);
    sim.run_for(secs(3));
    let write_both = &mut |sim: &mut Sim| logs.iter().for_each(|log| append(sim, log));
    for _ in 0..5 {
        write_both(&mut sim);
        let backup = sim.export_while(write_both).unwrap();
        let [first, second] = logs.each_ref().map(|log| backup.objects[log][0].version);
        assert!(
            second <= first,
            "KNOWN BUG: the cut has {second:?} of one, and {first:?} before it"
        );
    }
}

/// The object had more timers than a delete removes at once.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_object_that_was_deleted_by_mistake_is_restored() {
    let (mut sim, ann) = (Sim::new(Seed(7)), diarist_key("ann@nyc1"));
    let gateway = sim.node("nyc1");
    for token in 0..200 {
        let alarm = json!({"token": token, "after_ms": 86_400_000, "to": "bob"});
        write(&mut sim, gateway, &ann, "alarm", alarm);
    }
    let backup = sim.export();
    answer(&mut sim, gateway, plain_request(&ann, Operation::Delete)).result.unwrap();
    sim.run_for(secs(20));
    assert_eq!(sim.import(&backup), 1, "KNOWN BUG: its cancelled timers count as use of the id");
}

/// A cart is imported a day after it expired in the old cluster.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_import_does_not_start_an_objects_expiry_anew() {
    let (mut sim, cart) = (Sim::new(Seed(7)), object_key("cart", "ann"));
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &cart, "add", json!({"item": "poster", "qty": 1}));
    let backup = sim.export();

    let mut sim = successor(sim, Duration::from_hours(31 * 24));
    assert_eq!(sim.import(&backup), 1);
    sim.run_for(secs(20));
    assert!(!inspect(&mut sim, &cart).exists, "KNOWN BUG: it is back for another 30 days");
}

/// An object that the file lacks moves to a node that was added after the import.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_no_version_goes_back_on_a_node_that_is_added_after_a_restore() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let backup = Backup { id: FileId(1), ..sim.export() };
    (0..5).for_each(|_| append(&mut sim, &log));
    let seen = inspect(&mut sim, &log).version;

    let mut sim = successor(sim, secs(1));
    append(&mut sim, &log);
    sim.import(&backup);
    let site = sim.add_site("nyc6", sim.site("nyc1"));
    let node = sim.add_node(site);
    sim.enlist(node);
    sim.run_for(ms(500));
    place(&mut sim, &log, Placement { site: Some(site), ..Placement::default() }).result.unwrap();
    append(&mut sim, &log);
    assert!(inspect(&mut sim, &log).version > seen, "KNOWN BUG: the new shard has no floor");
}
