//! An import leaves nothing of a file that it gave up, and brings back all of the one that it ends.

use std::ops::Bound;
use std::time::Duration;

use roost_core::ids::ObjectKey;
use roost_core::owner::backup::{FileId, ObjectPage, PageNumber};
use roost_core::request::{Operation, Placement, Problem, Request};
use roost_sdk::runtime::{Caller, Direction, Failure, KeyRange, Rows};
use roost_sim::{Backup, Seed, Sim, diarist_key, metros, ms, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, inspect, keyed_append, place, read, write};

const DATA: KeyRange<'_> = (Bound::Included(b"d"), Bound::Excluded(b"e"));
const FIRST_PAGE: PageNumber = PageNumber { run: 1, index: 0 };

fn successor(sim: Sim, after: Duration) -> Sim {
    sim.into_successor(&metros(&[5, 5]), after)
}

fn append(sim: &mut Sim, log: &ObjectKey) {
    write(sim, sim.node("nyc4"), log, "append", json!({"value": 0}));
}

fn length(sim: &mut Sim, log: &ObjectKey) -> u64 {
    read(sim, sim.node("nyc4"), log, "length", json!({})).as_u64().unwrap()
}

fn delete(sim: &mut Sim, object: &ObjectKey) {
    answer(sim, sim.node("nyc4"), plain_request(object, Operation::Delete)).result.unwrap();
}

fn begin_import(sim: &mut Sim, backup: &Backup, object: &ObjectKey) {
    let unfinished = ObjectPage { last: false, ..backup.objects[object][0].clone() };
    sim.import_page(backup.id, object, unfinished, FIRST_PAGE).unwrap();
}

/// A new cluster, and exports of a log from before and after a keyed append.
fn exports_round_a_keyed_write() -> (Sim, ObjectKey, [Backup; 2]) {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    append(&mut sim, &log);
    let (older, gateway) = (sim.export(), sim.node("nyc4"));
    answer(&mut sim, gateway, keyed_append(&log)).result.unwrap();
    let newer = sim.export();
    (successor(sim, secs(1)), log, [older, newer])
}

/// The import of a newer file breaks off, and an older one is imported in its place.
#[test]
fn a_key_of_an_abandoned_import_swallows_no_write() {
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
    assert_eq!(length(&mut sim, &log), 2, "the acknowledged write was not applied");
}

#[test]
fn an_object_whose_import_was_killed_takes_no_write_until_the_next_run() {
    let (mut sim, log, [_, newer]) = exports_round_a_keyed_write();
    begin_import(&mut sim, &newer, &log);
    sim.run_for(secs(60));
    let request = Request { key: None, ..keyed_append(&log) };
    let response = sim.request(sim.node("nyc4"), request).unwrap();
    assert!(matches!(response.answer, Err((Problem::Unavailable, _))), "{:?}", response.answer);
    assert_eq!(sim.import(&newer), 1);
    append(&mut sim, &log);
    assert_eq!(length(&mut sim, &log), 3);
}

/// As from a node that sets a schedule, and has yet to hear of the import.
#[test]
fn a_call_in_roosts_own_name_makes_no_object_in_a_shut_tenant() {
    let (mut sim, _, [_, newer]) = exports_round_a_keyed_write();
    sim.import_shut(&newer);
    let other = object_key("log", "other");
    let request = Request { caller: Caller::Itself, key: None, ..keyed_append(&other) };
    let response = sim.request(sim.node("nyc4"), request).unwrap();
    assert!(matches!(response.answer, Err((Problem::Unavailable, _))), "{:?}", response.answer);
    sim.resume_tenant("default", json!({})).unwrap();
    assert_eq!(length(&mut sim, &other), 0);
}

#[test]
fn a_key_of_an_unfinished_import_answers_nobody() {
    let (mut sim, log, [_, newer]) = exports_round_a_keyed_write();
    begin_import(&mut sim, &newer, &log);
    let gateway = sim.node("nyc4");
    let response = sim.request(gateway, keyed_append(&log)).unwrap();
    assert!(matches!(response.answer, Err((Problem::Unavailable, _))), "{:?}", response.answer);
    delete(&mut sim, &log);
    answer(&mut sim, gateway, keyed_append(&log)).result.unwrap();
    assert_eq!(length(&mut sim, &log), 1);
}

#[test]
fn the_keys_that_an_id_had_before_an_abandoned_import_still_refuse_repeats() {
    for text in ["order-1", "another"] {
        let (mut sim, log, [older, newer]) = exports_round_a_keyed_write();
        let (gateway, mut request): (_, Request) = (sim.node("nyc4"), keyed_append(&log));
        request.key.as_mut().unwrap().text = text.to_owned();
        let first = answer(&mut sim, gateway, request.clone());
        delete(&mut sim, &log);
        begin_import(&mut sim, &newer, &log);
        assert_eq!(sim.import(&older), 1);
        assert_eq!(answer(&mut sim, gateway, request), first);
        assert_eq!(length(&mut sim, &log), 1);
    }
}

#[test]
fn an_import_does_not_take_a_session_back_to_an_earlier_write() {
    let (mut sim, log, [_, newer]) = exports_round_a_keyed_write();
    let (gateway, mut request) = (sim.node("nyc4"), keyed_append(&log));
    request.key.as_mut().unwrap().sequence = 1;
    let first = answer(&mut sim, gateway, request.clone());
    delete(&mut sim, &log);
    assert_eq!(sim.import(&newer), 1);
    assert_eq!(answer(&mut sim, gateway, request), first);
}

#[test]
fn an_object_that_was_deleted_during_its_import_is_restored_by_the_next_run() {
    let (mut sim, log, [_, newer]) = exports_round_a_keyed_write();
    begin_import(&mut sim, &newer, &log);
    delete(&mut sim, &log);
    assert_eq!(sim.import(&newer), 1);
    assert_eq!(length(&mut sim, &log), 2);
}

/// The object had more timers than a delete removes at once.
#[test]
fn an_object_that_was_deleted_by_mistake_is_restored() {
    let (mut sim, ann) = (Sim::new(Seed(7)), diarist_key("ann@nyc1"));
    let gateway = sim.node("nyc1");
    for token in 0..200 {
        let alarm = json!({"token": token, "after_ms": 86_400_000, "to": "bob"});
        write(&mut sim, gateway, &ann, "alarm", alarm);
    }
    let backup = sim.export();
    answer(&mut sim, gateway, plain_request(&ann, Operation::Delete)).result.unwrap();
    sim.run_for(secs(20));
    assert_eq!(sim.import(&backup), 1, "its cancelled timers count as use of the id");
}

#[test]
fn an_import_drops_no_message_that_a_deleted_object_has_yet_to_send() {
    let (mut sim, ann) = (Sim::new(Seed(7)), diarist_key("ann@nyc1"));
    let gateway = sim.node("nyc1");
    write(
        &mut sim,
        gateway,
        &ann,
        "alarm",
        json!({"token": 0, "after_ms": 86_400_000, "to": "bob"}),
    );
    let backup = sim.export();
    sim.isolate(&sim.nodes().skip(5).collect::<Vec<_>>());
    let task = sim.begin_task(gateway, ann.id(), roost_sim::Task::Send { to: "bob@lon1".into() });
    sim.wait_for(task).unwrap().answer.unwrap();
    delete(&mut sim, &ann);
    // By this gateway, since one that is drawn at random may be cut off.
    let page = backup.objects[&ann][0].clone();
    let import = plain_request(&ann, Operation::Import(page.into(), FIRST_PAGE, backup.id));
    let result = sim.request(gateway, import).unwrap().answer.unwrap().result;
    assert!(
        matches!(&result, Err(Failure::Refused { code, .. }) if code == "in_use"),
        "{result:?}"
    );
}

/// An object that the file lacks moves to a node that was added after the import.
#[test]
fn no_version_goes_back_on_a_node_that_is_added_after_a_restore() {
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
    assert!(inspect(&mut sim, &log).version > seen, "the new shard has no floor");
}

/// Their last pages all come at once, which is more than a node moves at a time.
#[test]
fn objects_that_wait_for_their_last_page_all_return_to_their_site() {
    let (mut sim, log, [backup, _]) = exports_round_a_keyed_write();
    let (gateway, page) = (sim.node("nyc1"), &backup.objects[&log][0]);
    let logs: Vec<_> = (0..600).map(|n| object_key("log", &n.to_string())).collect();
    let opening = (ObjectPage { last: false, ..page.clone() }, FIRST_PAGE);
    let ending = (ObjectPage { first: false, rows: Vec::new(), ..*page }, FIRST_PAGE.next());
    for (page, number) in [opening, ending] {
        let import = Operation::Import(page.into(), number, backup.id);
        let birth_site = Some(sim.site("lon2"));
        let requests =
            logs.iter().map(|it| Request { birth_site, ..plain_request(it, import.clone()) });
        for client in requests.map(|it| sim.begin_request(gateway, it)).collect::<Vec<_>>() {
            sim.wait_for(client).unwrap().answer.unwrap().result.unwrap();
        }
    }
    sim.run_for(secs(5));
    let strays = logs.iter().filter(|it| sim.owner(it) != Some(sim.node("lon2"))).count();
    assert_eq!(strays, 0);
}

/// No site has its four nearest within the confinement, so a shard must change its members.
#[test]
fn a_confined_import_draws_its_shard_within_its_sites_before_any_row_comes() {
    let (mut sim, log, [backup, _]) = exports_round_a_keyed_write();
    let sites = ["nyc1", "nyc2", "nyc3", "nyc4", "lon1"].map(|name| sim.site(name));
    let page = backup.objects[&log][0].clone();
    let claim = ObjectPage { last: false, rows: Vec::new(), ..page };
    sim.import_page(backup.id, &log, claim, FIRST_PAGE).unwrap();
    let order = Placement { site: Some(sites[0]), pin: Some(true), confine: Some(sites.into()) };
    sim.eventually(secs(60), |sim| {
        let request = plain_request(&log, Operation::Place(order.clone()));
        let answer = sim.request(sim.node("nyc1"), request).unwrap().answer;
        answer.map(|it| drop(it.result.unwrap())).map_err(|it| format!("{it:?}"))
    });
    sim.import_page(backup.id, &log, ObjectPage { first: false, ..page }, FIRST_PAGE.next())
        .unwrap();
    sim.run_for(secs(1));
    assert_eq!((length(&mut sim, &log), &*inspect(&mut sim, &log).site), (1, "nyc1"));
    let has_rows = |id| {
        let shards = sim.core(id).unwrap().shards();
        let rows = |shard| shards.storage().committed(shard, &(&log).into());
        shards.readable().any(|shard| !rows(shard).scan(DATA, Direction::Ascending, 1).is_empty())
    };
    let holders: Vec<_> =
        sim.nodes().filter(|&id| has_rows(id)).map(|id| sim.site_of(id)).collect();
    assert_eq!(holders, sites);
}

/// The cart has a day left at the export, and is imported a month later.
#[test]
fn an_import_does_not_start_an_objects_expiry_anew() {
    let (mut sim, cart) = (Sim::new(Seed(7)), object_key("cart", "ann"));
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &cart, "add", json!({"item": "poster", "qty": 1}));
    let hours = |count: i64| count * 3_600_000;
    sim.set_time(hours(29 * 24));
    let mut backup = sim.export();
    // The simulator dates it by the true time.
    backup.time = backup.time + Duration::from_hours(29 * 24);

    let mut sim = successor(sim, Duration::from_hours(31 * 24));
    // Simulated nodes agree on their spans only after a deploy. Real ones do at each start.
    crate::failed_work::deploy(&mut sim, larkspur::app());
    assert_eq!(sim.import(&backup), 1);
    sim.set_time(hours(23));
    assert!(inspect(&mut sim, &cart).exists, "it had a day left at the export");
    sim.set_time(hours(25));
    sim.run_for(secs(20));
    assert!(!inspect(&mut sim, &cart).exists, "it is back for another 30 days");
}
