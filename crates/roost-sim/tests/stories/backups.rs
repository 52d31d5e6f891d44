//! An export is one state of the cluster, and an import restores it or changes nothing.

use std::time::Duration;

use roost_core::cluster::Slot;
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::{CUT_LIFETIME, FileId, ObjectPage, PageNumber};
use roost_core::request::{Operation, Placement, Problem};
use roost_sdk::{Failure, Timestamp};
use roost_sim::diarist::Note;
use roost_sim::{
    Backup, Cue, Seed, Sim, Task, diarist_key, metros, ms, object_key, plain_request, run_restore,
    run_seeds, secs,
};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, keyed_append, place, read, rows_anywhere, write};

/// Long enough for a deleted object to retire, and for its pointer to go.
const RETIREMENT: Duration = secs(90);

fn import(
    sim: &mut Sim,
    object: &ObjectKey,
    page: ObjectPage,
    run: u64,
    index: usize,
) -> Result<(), Failure> {
    sim.import_page(FileId(1), object, page, PageNumber { run, index: index as u64 })
}

fn is_refusal<T>(result: &Result<T, Failure>, expected: &str) -> bool {
    matches!(result, Err(Failure::Refused { code, .. }) if code == expected)
}

fn idle(sim: &mut Sim) {
    sim.run_for(ms(10));
}

fn successor(sim: Sim) -> Sim {
    sim.into_successor(&metros(&[5, 5]), secs(1))
}

fn append(sim: &mut Sim, log: &ObjectKey, value: impl Into<Value>) {
    write(sim, sim.node("nyc4"), log, "append", json!({"value": value.into()}));
}

fn entries(sim: &mut Sim, log: &ObjectKey) -> Value {
    read(sim, sim.node("nyc4"), log, "read", json!({}))
}

fn delete(sim: &mut Sim, object: &ObjectKey) {
    answer(sim, sim.node("nyc4"), plain_request(object, Operation::Delete)).result.unwrap();
}

/// A cluster with a log that is large enough for several pages.
fn cluster_with_large_log() -> (Sim, ObjectKey) {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    (0..20).for_each(|_| append(&mut sim, &log, "x".repeat(50_000)));
    (sim, log)
}

fn empty_page() -> ObjectPage {
    let (version, time, rows) = (Version(1), Timestamp(0), Vec::new());
    ObjectPage { version, schema: None, time, serial: 0, first: true, last: true, rows }
}

/// Set `ROOST_RESTORES` for more seeds.
#[test]
fn each_order_in_a_cut_ends_in_one_sale_or_one_refund() {
    let count = std::env::var("ROOST_RESTORES").map_or(12, |count| count.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds(0..count, threads, 3, run_restore);
    assert_eq!(summary.failures, []);
    for ending in ["sold", "refunded", "never charged"] {
        let orders = summary.tally.get(&format!("restored orders {ending}"));
        println!("{orders} restored orders {ending}");
        assert!(orders > 0);
    }
}

#[test]
fn a_restore_has_the_rows_and_keys_of_the_cut_and_nothing_later() {
    let (mut sim, log) = cluster_with_large_log();
    let gateway = sim.node("nyc1");
    let keyed = answer(&mut sim, gateway, keyed_append(&log));
    let before = entries(&mut sim, &log);
    let (epoch, time) = sim.cut(&mut idle);
    let backup = sim.read_cut(epoch, time, &mut |sim| append(sim, &log, "late")).unwrap();
    assert!(backup.objects[&log].len() > 2);

    let mut sim = successor(sim);
    sim.import(&backup);
    assert!(entries(&mut sim, &log) == before);
    assert_eq!(answer(&mut sim, gateway, keyed_append(&log)), keyed);
}

#[test]
fn a_cut_is_read_after_its_object_has_moved_and_its_owner_has_lost_its_disk() {
    let (mut sim, log) = cluster_with_large_log();
    let (before, owner) = (entries(&mut sim, &log), sim.owner(&log).unwrap());
    let (epoch, time) = sim.cut(&mut idle);
    append(&mut sim, &log, "late");
    let site = Some(sim.site("lon3"));
    place(&mut sim, &log, Placement { site, ..Placement::default() }).result.unwrap();
    sim.destroy(owner);
    sim.start(owner);
    sim.wait_until_healthy();
    let backup = sim.read_cut(epoch, time, &mut idle).unwrap();

    let mut sim = successor(sim);
    sim.import(&backup);
    assert!(entries(&mut sim, &log) == before);
}

#[test]
fn a_large_object_that_is_in_no_shard_at_the_cut_is_exported_whole() {
    let (mut sim, log) = cluster_with_large_log();
    let (gateway, target) = (sim.node("nyc4"), sim.site("lon3"));
    let home = Some(sim.site("nyc4"));
    place(&mut sim, &log, Placement { site: home, ..Placement::default() }).result.unwrap();
    sim.begin_move(gateway, &log, target);
    sim.run_for(ms(120));
    append(&mut sim, &log, "while it is copied");
    let before = entries(&mut sim, &log);
    assert!(sim.run_until(secs(5), Cue::Move.comes(&sim)));
    sim.isolate(&sim.nodes().skip(5).collect::<Vec<_>>());
    sim.run_for(ms(50));
    assert_eq!(sim.owner(&log), None);
    let backup = sim.export();

    let mut sim = successor(sim);
    sim.import(&backup);
    assert!(entries(&mut sim, &log) == before);
}

#[test]
fn messages_in_transit_arrive_once_and_in_order_after_two_restores_in_a_row() {
    let mut sim = Sim::new(Seed(7));
    let (gateway, london) = (sim.node("nyc1"), sim.nodes().skip(5).collect::<Vec<_>>());
    sim.isolate(&london);
    let mut sent = Vec::new();
    for _ in 0..5 {
        let task = sim.begin_task(gateway, "ann@nyc1", Task::Send { to: "bob@lon1".into() });
        sim.wait_for(task).unwrap().answer.unwrap();
        sent.push(task.0);
    }
    let backup = sim.export();
    let mut sim = successor(sim);
    sim.import(&backup);
    let backup = sim.export();

    let mut sim = successor(sim);
    sim.import(&backup);
    sim.run_for(secs(3));
    let token = |note| if let Note::Received { token, .. } = note { Some(token) } else { None };
    let diary = sim.diary(gateway, "bob@lon1").unwrap();
    assert_eq!(diary.into_iter().filter_map(token).collect::<Vec<_>>(), sent);
}

#[test]
fn mail_is_resumed_once_after_an_import_that_stopped_and_began_again() {
    let mut sim = Sim::new(Seed(7));
    let (gateway, ann) = (sim.node("nyc1"), diarist_key("ann@nyc1"));
    sim.isolate(&sim.nodes().skip(5).collect::<Vec<_>>());
    let task = sim.begin_task(gateway, ann.id(), Task::Send { to: "bob@lon1".into() });
    sim.wait_for(task).unwrap().answer.unwrap();
    let backup = Backup { id: FileId(1), ..sim.export() };

    let mut sim = successor(sim);
    import(&mut sim, &ann, ObjectPage { last: false, ..backup.objects[&ann][0].clone() }, 1, 0)
        .unwrap();
    sim.run_for(secs(3));
    assert_eq!(sim.diary(gateway, "bob@lon1").unwrap().len(), 0);
    sim.import(&backup);
    sim.run_for(secs(3));
    assert_eq!(sim.diary(gateway, "bob@lon1").unwrap().len(), 1);
}

#[test]
fn a_cut_outlasts_all_that_were_abandoned_before_it_and_seven_later_ones() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let cut_after = |value| {
        append(&mut sim, &log, value);
        sim.cut(&mut idle)
    };
    let cuts: Vec<_> = (0..20).map(cut_after).collect();
    sim.run_for(secs(1));
    let [(gone, _), (epoch, time)] = [cuts[11], cuts[12]];
    assert!(sim.map().shard_ids().all(|shard| sim.keepers(shard, gone) == 0));
    let backup = sim.read_cut(epoch, time, &mut idle).unwrap();

    let mut sim = successor(sim);
    sim.import(&backup);
    assert_eq!(entries(&mut sim, &log), json!(Vec::from_iter(0..=12)));
}

#[test]
fn a_cut_that_nobody_asks_for_is_let_go() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let ((epoch, _), shards) = (sim.cut(&mut idle), sim.map().shard_ids().collect::<Vec<_>>());
    sim.run_for(CUT_LIFETIME - secs(5));
    assert!(shards.iter().all(|&shard| sim.keepers(shard, epoch) == 5));
    sim.run_for(secs(10));
    assert!(shards.iter().all(|&shard| sim.keepers(shard, epoch) == 0));
}

#[test]
fn no_version_goes_back_though_the_file_lacks_the_id_or_is_restored_twice() {
    let mut sim = Sim::new(Seed(7));
    let logs =
        ["in the file", "born later", "written before the import"].map(|id| object_key("log", id));
    append(&mut sim, &logs[0], 0);
    let backup = sim.export();
    for _ in 0..2 {
        logs.iter().cycle().take(15).for_each(|log| append(&mut sim, log, 1));
        let seen = logs.each_ref().map(|log| inspect(&mut sim, log).version);
        sim = successor(sim);
        append(&mut sim, &logs[2], 2);
        sim.import(&backup);
        append(&mut sim, &logs[2], 3);
        for (log, seen) in logs.iter().zip(seen) {
            assert!((seen.next()..Version(1 << 53)).contains(&inspect(&mut sim, log).version));
        }
    }
}

#[test]
fn an_import_that_is_run_again_brings_back_nothing_that_was_deleted() {
    let mut sim = Sim::new(Seed(7));
    let logs = ["imported", "in use at first", "born again"].map(|id| object_key("log", id));
    logs.iter().for_each(|log| append(&mut sim, log, "exported"));
    let backup = sim.export();

    let mut sim = successor(sim);
    append(&mut sim, &logs[1], "newer");
    assert_eq!(sim.import(&backup), 2);
    assert_eq!(sim.import(&backup), 0);
    assert_eq!(entries(&mut sim, &logs[1]), json!(["newer"]));
    delete(&mut sim, &logs[1]);
    assert_eq!(sim.import(&backup), 1, "the file has not had its turn there");
    logs.iter().for_each(|log| delete(&mut sim, log));
    assert_eq!(sim.import(&backup), 0);
    sim.run_for(RETIREMENT);
    assert_eq!(rows_anywhere(&sim, &logs[0]), 0);
    append(&mut sim, &logs[2], "newer");
    delete(&mut sim, &logs[2]);
    assert_eq!(sim.import(&backup), 0);
    // Their slots go to the new node's shards as they are used.
    for site in sim.map().site_ids() {
        let node = sim.add_node(site);
        sim.enlist(node);
    }
    for _ in 0..2 {
        sim.run_for(RETIREMENT);
        assert_eq!(sim.import(&backup), 0);
    }
    assert!(logs.iter().all(|log| !inspect(&mut sim, log).exists));
    assert_eq!(sim.import(&Backup { id: FileId(0), ..backup }), 3, "another file has its own turn");
}

#[test]
fn a_late_page_does_not_bring_back_an_object_that_was_deleted_during_its_import() {
    let (mut sim, log) = cluster_with_large_log();
    let pages = sim.export().objects.remove(&log).unwrap();
    let mut sim = successor(sim);
    import(&mut sim, &log, pages[0].clone(), 1, 0).unwrap();
    delete(&mut sim, &log);
    for (run, index) in [(1, 1), (1, 0), (2, 1)] {
        let late = import(&mut sim, &log, pages[index].clone(), run, index);
        assert!(is_refusal(&late, "import_lapsed"));
    }
    assert_eq!(entries(&mut sim, &log), json!([]));
}

#[test]
fn an_import_ends_whole_among_late_pages_and_those_of_another_run() {
    let (mut sim, log) = cluster_with_large_log();
    let before = entries(&mut sim, &log);
    let pages = sim.export().objects.remove(&log).unwrap();

    let mut fresh = successor(sim);
    let mut import = |run, index: usize| import(&mut fresh, &log, pages[index].clone(), run, index);
    let (overtaken, winner) = (1, 2);
    for (run, index) in [(overtaken, 0), (overtaken, 1), (winner, 0)] {
        import(run, index).unwrap();
    }
    for (run, index) in [(overtaken, 2), (overtaken, 1), (winner, 2)] {
        assert!(is_refusal(&import(run, index), "import_lapsed"), "page {index} of run {run}");
    }
    for index in [1, 0, 1].into_iter().chain(2..pages.len()) {
        import(winner, index).unwrap();
    }
    assert!(is_refusal(&import(winner, 0), "exists"));
    assert!(entries(&mut fresh, &log) == before);
}

#[test]
fn the_import_of_a_pinned_object_can_be_run_again_after_it_stopped() {
    let (mut sim, log) = cluster_with_large_log();
    let (before, backup) = (entries(&mut sim, &log), Backup { id: FileId(1), ..sim.export() });

    let mut fresh = successor(sim);
    import(&mut fresh, &log, backup.objects[&log][0].clone(), 2, 0).unwrap();
    // Each run places such an object before it sends the first rows.
    let pin = Placement { site: Some(fresh.site("lon2")), pin: Some(true), confine: None };
    place(&mut fresh, &log, pin).result.unwrap();
    fresh.import(&backup);
    assert!(entries(&mut fresh, &log) == before);
    assert_eq!(inspect(&mut fresh, &log).site, "lon2");
}

#[test]
fn mail_waits_for_an_import_without_writing_and_outlives_the_owner() {
    let (mut sim, bob) = (Sim::new(Seed(7)), diarist_key("bob@lon1"));
    let owner = sim.node("lon1");
    import(&mut sim, &bob, ObjectPage { last: false, ..empty_page() }, 1, 0).unwrap();
    for sender in ["ann@nyc1", "ann@nyc1", "cat@nyc2"] {
        sim.begin_task(sim.node("nyc1"), sender, Task::Send { to: bob.id().to_owned() });
    }
    sim.run_for(secs(10));

    let shard = sim.map().registrar(Slot::of(&bob));
    let last_entry = |sim: &Sim| sim.core(owner).unwrap().shards().applied(shard).unwrap();
    let before = last_entry(&sim);
    sim.run_for(secs(2));
    assert_eq!(last_entry(&sim), before);

    sim.destroy(owner);
    import(&mut sim, &bob, ObjectPage { first: false, ..empty_page() }, 1, 1).unwrap();
    assert_eq!(sim.finish().get("messages delivered"), 3);
}

#[test]
fn an_object_of_a_newer_schema_is_left_untouched_and_its_calls_may_be_retried() {
    let (mut sim, newer) = (Sim::new(Seed(7)), object_key("log", "newer"));
    import(&mut sim, &newer, ObjectPage { schema: Some(99), ..empty_page() }, 1, 0).unwrap();
    let imported = inspect(&mut sim, &newer).version;

    let response = sim.request(sim.node("nyc1"), keyed_append(&newer)).unwrap();
    assert!(matches!(response.answer, Err((Problem::OldBuild, _))));
    assert_eq!(inspect(&mut sim, &newer).version, imported);
}

#[test]
fn a_deleted_object_is_imported_once_even_if_it_is_pinned_or_its_id_has_had_a_longer_life() {
    for (has_lived, is_pinned, serial) in [(false, false, 0), (false, true, 0), (true, true, 1)] {
        let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
        if has_lived {
            (0..20).for_each(|value| append(&mut sim, &log, value));
            delete(&mut sim, &log);
            sim.run_for(secs(60));
        }
        if is_pinned {
            place(&mut sim, &log, crate::raw::pinned(true)).result.unwrap();
        }

        let deleted = ObjectPage { version: Version(4), serial, ..empty_page() };
        let mut import = |run, index| {
            let page = ObjectPage { first: index == 0, last: index == 1, ..deleted.clone() };
            import(&mut sim, &log, page, run, index)
        };
        assert!(import(1, 0).is_ok() && import(1, 1).is_ok());
        assert!(is_refusal(&import(1, 1), "exists") && is_refusal(&import(2, 0), "exists"));
    }
}

#[test]
fn an_import_refuses_what_would_stop_the_shard_that_stored_it() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let sound = ObjectPage { schema: Some(1), ..empty_page() };
    let pages = [
        ObjectPage { rows: vec![(vec![b'd'; 1 << 16].into(), "1".into())], ..sound.clone() },
        ObjectPage { version: Version(1 << 53), ..sound.clone() },
        ObjectPage { serial: u64::MAX, ..sound },
    ];
    for page in pages {
        let refusal = import(&mut sim, &log, page, 1, 0);
        assert!(matches!(refusal, Err(Failure::BadArguments(_))), "{refusal:?}");
    }
    assert!(ObjectKey::new("default", &"c".repeat(1 << 16), "id").is_err());
}
