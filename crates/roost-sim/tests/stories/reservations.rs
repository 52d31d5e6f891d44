//! Only an id's first touch pays for its distant registrar, though that touch writes nothing.

use std::time::Duration;

use roost_core::ids::{NodeId, Version};
use roost_core::owner::RESERVATION_LIFETIME;
use roost_core::request::Operation;
use roost_sim::{
    Ask, Call, Class, Object, Reply, Seed, Sim, metros, ms, object_key, plain_request, secs,
};
use serde_json::json;

use crate::raw::{answer, confine_to_nyc, inspect, read, rows_anywhere, write, write_request};
use crate::{get, holds, put};

const NEAR: Duration = ms(10);

fn three_metros() -> Sim {
    Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1)
}

/// Ids whose registrars are in the metro of `lon1`.
fn strangers(sim: &Sim, class: Class) -> impl Iterator<Item = Object> {
    let is_in_lon = |node| sim.map().site_of(node).name.starts_with("lon");
    let objects = (0..).map(move |n| Object::new(class, &format!("visitor-{n}")));
    objects.filter(move |object| sim.registrar(&object.key).is_some_and(is_in_lon))
}

fn stranger(sim: &Sim, class: Class) -> Object {
    strangers(sim, class).next().unwrap()
}

fn time(sim: &mut Sim, gateway: NodeId, ask: Ask) -> Duration {
    let start = sim.now();
    assert!(sim.ask(gateway, ask).is_some());
    sim.now() - start
}

#[track_caller]
fn assert_near(sim: &mut Sim, site: &str, object: &Object, call: Call) {
    let took = time(sim, sim.node(site), Ask::new(object, call));
    assert!(took < NEAR, "{took:?} from {site}");
}

fn version(sim: &mut Sim, gateway: NodeId, ask: Ask) -> Version {
    let client = sim.begin(gateway, ask);
    sim.wait_for(client).unwrap().answer.unwrap().version
}

#[test]
fn after_any_first_touch_an_id_is_near_its_caller_and_the_callers_neighbours() {
    let (remove, refused) = (Call::Remove { item: 0 }, Call::Cas { expect: Some(9), value: 1 });
    let touches = [
        (Class::Register, Call::Get),
        (Class::Register, refused),
        (Class::Register, Call::Delete),
        (Class::Cart, remove),
    ];
    for ((class, touch), key) in touches.iter().flat_map(|it| [(it, None), (it, Some((1, 0)))]) {
        let mut sim = three_metros();
        let (object, key) = (stranger(&sim, *class), key.filter(|_| !touch.is_read_only()));
        let (look, change) = match class {
            Class::Cart => (Call::Items, Call::Add { item: 1, qty: 1 }),
            _ => (Call::Get, Call::Put { value: 1 }),
        };
        let home = sim.node("nyc1");
        assert!(time(&mut sim, home, Ask { key, ..Ask::new(&object, touch.clone()) }) > ms(50));
        assert_near(&mut sim, "nyc1", &object, look.clone());
        sim.run_for(ms(100));
        assert_near(&mut sim, "nyc4", &object, look);
        assert!(!inspect(&mut sim, &object.key).exists);
        assert_near(&mut sim, "nyc1", &object, change);
        sim.finish();
    }
}

#[test]
fn after_a_first_write_with_or_without_a_key_the_next_request_is_near() {
    for key in [None, Some((1, 0))] {
        let mut sim = three_metros();
        let (register, home) = (stranger(&sim, Class::Register), sim.node("nyc1"));
        let first = Ask { key, ..Ask::new(&register, Call::Put { value: 1 }) };
        assert!(time(&mut sim, home, first) > ms(50));
        assert_near(&mut sim, "nyc1", &register, Call::Get);
        sim.finish();
    }
}

// Half of the ids belong in the gateway's other lane, and some have holders that are no members.
#[test]
fn with_two_nodes_a_site_the_request_after_a_first_touch_is_near_too() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[8, 5]), 2);
    let registers = Vec::from_iter(strangers(&sim, Class::Register).take(48));
    for (nth, register) in registers.iter().enumerate() {
        let site = format!("nyc{}", 1 + nth % 8);
        let touch = if nth % 3 == 0 { Call::Get } else { Call::Put { value: 1 } };
        let gateway = sim.node(&site);
        assert!(time(&mut sim, gateway, Ask::new(register, touch)) > ms(50));
        assert_near(&mut sim, &site, register, Call::Get);
    }
    sim.finish();
}

// The birth site is not the caller's, so its shard is asked first, and the reply cannot name it.
#[test]
fn an_object_that_had_to_wait_for_its_birth_site_is_near_there_once_it_has_come() {
    let mut sim = three_metros();
    let (register, birth_site) = (stranger(&sim, Class::Register), Some(sim.site("nyc2")));
    let first = Ask { birth_site, ..Ask::new(&register, Call::Put { value: 1 }) };
    assert!(sim.ask(sim.node("nyc1"), first).is_some());
    sim.run_for(ms(300));
    assert_near(&mut sim, "nyc1", &register, Call::Get);
    sim.finish();
}

#[test]
fn an_id_that_a_stray_touched_first_follows_its_user_at_once() {
    let mut sim = three_metros();
    let (register, [stray, user]) =
        (stranger(&sim, Class::Register), ["sin1", "nyc1"].map(|site| sim.node(site)));
    get(&mut sim, stray, &register);
    get(&mut sim, user, &register);
    assert_near(&mut sim, "nyc1", &register, Call::Get);
    // Now that it is in use, a stray does not take it away.
    get(&mut sim, stray, &register);
    sim.run_for(secs(1));
    assert_near(&mut sim, "nyc1", &register, Call::Put { value: 1 });
    sim.finish();
}

#[test]
fn a_first_write_bears_the_object_in_its_own_site_wherever_the_id_was_reserved() {
    let mut sim = three_metros();
    let (register, [reader, writer]) =
        (stranger(&sim, Class::Register), ["sin1", "nyc1"].map(|site| sim.node(site)));
    for _ in 0..3 {
        get(&mut sim, reader, &register);
    }
    put(&mut sim, writer, &register, 1);
    assert_near(&mut sim, "nyc1", &register, Call::Put { value: 2 });
    assert_eq!(get(&mut sim, reader, &register), holds(2));
    assert_eq!(sim.total(|it| it.births), 1);
    sim.finish();
}

#[test]
fn an_id_that_two_continents_read_in_turn_soon_stays_put() {
    let mut sim = three_metros();
    let register = stranger(&sim, Class::Register);
    let mut owners = Vec::new();
    for gateway in ["nyc1", "sin1"].map(|site| sim.node(site)).repeat(20) {
        get(&mut sim, gateway, &register);
        sim.run_for(ms(200));
        owners.push(sim.owner(&register.key).unwrap());
    }
    owners.dedup();
    assert_eq!(owners.len(), 4, "its first site and three moves");
    sim.finish();
}

#[test]
fn a_reservation_lasts_while_it_is_used_and_then_leaves_nothing() {
    let mut sim = three_metros();
    let (register, home) = (stranger(&sim, Class::Register), sim.node("nyc1"));
    get(&mut sim, home, &register);
    for _ in 0..2 {
        sim.run_for(secs(200));
        assert_near(&mut sim, "nyc1", &register, Call::Get);
    }
    sim.run_for(RESERVATION_LIFETIME + secs(70));
    assert_eq!(rows_anywhere(&sim, &register.key), 0);
    put(&mut sim, home, &register, 1);
    sim.finish();
}

#[test]
fn a_registrar_never_takes_back_an_id_whose_holder_it_cannot_reach() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 1);
    let (register, [home, abroad]) =
        (stranger(&sim, Class::Register), ["nyc1", "lon1"].map(|site| sim.node(site)));
    get(&mut sim, home, &register);
    sim.run_for(secs(1));
    let nyc: Vec<_> = sim.nodes().take(5).collect();
    sim.partition(&nyc, &sim.others(&nyc));
    put(&mut sim, home, &register, 1);
    sim.run_for(2 * RESERVATION_LIFETIME);
    assert_eq!(get(&mut sim, abroad, &register), None);
    sim.mend_links();
    sim.run_for(secs(5));
    assert_eq!(get(&mut sim, abroad, &register), holds(1));
    sim.finish();
}

#[test]
fn a_read_from_a_site_that_cannot_commit_takes_the_id_from_nobody() {
    let mut sim = three_metros();
    let (register, [stranded, abroad]) =
        (stranger(&sim, Class::Register), ["nyc1", "sin1"].map(|site| sim.node(site)));
    ["nyc2", "nyc3", "nyc4", "nyc5"].into_iter().for_each(|site| sim.kill(sim.node(site)));
    sim.run_for(secs(2));
    assert_eq!(get(&mut sim, stranded, &register), Some(Reply::Null));
    put(&mut sim, abroad, &register, 1);
    sim.finish();
}

#[test]
fn an_id_that_was_handed_back_is_reserved_again_by_its_next_touch() {
    for idle in [secs(10), secs(70)] {
        let mut sim = three_metros();
        let (register, home) = (stranger(&sim, Class::Register), sim.node("nyc1"));
        get(&mut sim, home, &register);
        sim.run_for(RESERVATION_LIFETIME + idle);
        assert!(time(&mut sim, home, Ask::new(&register, Call::Get)) > ms(50));
        assert_near(&mut sim, "nyc1", &register, Call::Get);
        sim.finish();
    }
}

/// Reads so many ids in half a second, which must all be answered. Says how many that has reserved.
fn scan_unborn_ids(count: usize) -> usize {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 1);
    let [gateway, registrar] = ["nyc1", "lon2"].map(|site| sim.node(site));
    let ids = (0..).map(|n| Object::new(Class::Register, &format!("guess-{n}")));
    let ids: Vec<_> =
        ids.filter(|it| sim.registrar(&it.key) == Some(registrar)).take(count).collect();
    sim.demand_answers_but_from(&[]);
    for batch in ids.chunks(count / 100) {
        batch.iter().for_each(|id| _ = sim.begin(gateway, Ask::new(id, Call::Get)));
        sim.run_for(ms(5));
    }
    sim.run_for(secs(1));
    assert_eq!(sim.requests_in_flight(), 0);
    ids.iter().filter(|id| sim.owner(&id.key).is_some()).count()
}

#[test]
fn a_scan_of_unborn_ids_is_answered_in_full_and_reserves_only_its_allowance() {
    let held = scan_unborn_ids(7000);
    assert!((5000..=5500).contains(&held), "{held} in half a second");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_scan_of_unborn_ids_reserves_only_a_thousand_at_once() {
    let held = scan_unborn_ids(3000);
    assert!(held >= 1000, "{held} in half a second");
    assert!(held <= 1500, "KNOWN BUG: a scan passes for a sale's opening, and reserves {held}");
}

#[test]
fn a_read_of_an_id_whose_registrar_is_near_writes_nothing() {
    let mut sim = three_metros();
    let (register, neighbour) = (stranger(&sim, Class::Register), sim.node("lon1"));
    let entries = sim.total(|it| it.entries);
    for gateway in [neighbour, neighbour.next()] {
        assert_eq!(get(&mut sim, gateway, &register), Some(Reply::Null));
    }
    assert_eq!(sim.total(|it| it.entries), entries);
    assert_near(&mut sim, "lon2", &register, Call::Put { value: 1 });
    sim.finish();
}

#[test]
fn a_near_registrar_behind_a_slow_link_counts_as_far() {
    let mut sim = three_metros();
    let [gateway, registrar] = ["lon1", "lon2"].map(|site| sim.node(site));
    let ids =
        strangers(&sim, Class::Register).filter(|it| sim.registrar(&it.key) == Some(registrar));
    let ids: Vec<_> = ids.take(3).collect();
    sim.slow_link(gateway, registrar, ms(200));
    ids.iter().for_each(|id| _ = get(&mut sim, gateway, id));
    sim.run_for(ms(100));
    assert_eq!(sim.owner(&ids[2].key), Some(gateway));
    sim.finish();
}

#[test]
fn snapshot_reads_watches_and_malformed_calls_reserve_nothing() {
    let mut sim = three_metros();
    let (register, home) = (stranger(&sim, Class::Register), sim.node("nyc1"));
    sim.watch(home, &register, Call::Get);
    assert_eq!(sim.ask(home, Ask::new(&register, Call::Get).snapshot()), Some(Reply::Null));
    assert!(answer(&mut sim, home, write_request(&register.key, "put", json!([]))).result.is_err());
    inspect(&mut sim, &register.key);
    sim.run_for(secs(5));
    assert_eq!(rows_anywhere(&sim, &register.key), 0);
    sim.finish();
}

#[test]
fn a_watch_of_an_unborn_id_sees_its_first_write_through_any_reservations() {
    let mut sim = three_metros();
    let (register, [watcher, stray, user]) =
        (stranger(&sim, Class::Register), ["lon3", "sin1", "nyc1"].map(|site| sim.node(site)));
    let watch = sim.watch(watcher, &register, Call::Get);
    for gateway in [stray, user] {
        sim.run_for(secs(1));
        get(&mut sim, gateway, &register);
    }
    sim.run_for(secs(1));
    assert_eq!(sim.watched(watch), Some(Reply::Null));
    put(&mut sim, user, &register, 1);
    sim.run_for(ms(300));
    assert_eq!(sim.watched(watch), holds(1));
    sim.finish();
}

#[test]
fn a_message_finds_a_reserved_id_and_the_object_outlives_the_reservation() {
    let mut sim = Sim::new(Seed(7));
    let [home, abroad] = ["nyc1", "lon1"].map(|site| sim.node(site));
    let mut ids = (0..).map(|n| object_key("diarist", &format!("bob-{n}")));
    let bob = ids.find(|id| sim.registrar(id) == Some(abroad)).unwrap();
    let ann = object_key("diarist", "ann@lon1");
    assert_eq!(read(&mut sim, home, &bob, "diary", json!({})), json!([]));
    write(&mut sim, abroad, &ann, "alarm", json!({"token": 1, "after_ms": 0, "to": bob.id()}));
    sim.run_for(RESERVATION_LIFETIME + secs(10));
    assert_eq!(read(&mut sim, abroad, &bob, "diary", json!({})).as_array().unwrap().len(), 1);
    assert_eq!(sim.owner(&bob), Some(home));
}

#[test]
fn a_confined_empty_id_follows_nobody_out_of_its_sites() {
    let mut sim = three_metros();
    let (register, abroad) = (stranger(&sim, Class::Register), sim.node("sin1"));
    get(&mut sim, abroad, &register);
    confine_to_nyc(&mut sim, &register.key);
    get(&mut sim, abroad, &register);
    put(&mut sim, abroad, &register, 1);
    sim.run_for(secs(1));
    assert!(inspect(&mut sim, &register.key).site.starts_with("nyc"));
    sim.finish();
}

#[test]
fn an_id_that_was_reserved_before_a_restore_rises_above_its_floor_or_is_imported() {
    let mut old = Sim::new(Seed(7));
    let ids: Vec<_> = strangers(&old, Class::Register).take(3).collect();
    let [saved, lost, gone] = ids.try_into().unwrap();
    let [home, neighbour] = ["nyc1", "nyc2"].map(|site| old.node(site));
    put(&mut old, home, &saved, 1);
    let backup = old.export();
    put(&mut old, home, &lost, 2);

    let mut sim = old.into_successor(&metros(&[5, 5]), secs(2));
    // The checker does not know of the import, so this story keeps out of its history.
    let get = |object: &Object| {
        let call = roost_sdk::runtime::Call { method: "get".to_owned(), args: "{}".into() };
        plain_request(&object.key, Operation::Read(call))
    };
    for object in [&saved, &lost, &gone] {
        assert_eq!(answer(&mut sim, home, get(object)).version, Version(0));
        sim.run_for(secs(1));
        assert_eq!(sim.owner(&object.key), Some(home));
    }
    assert_eq!(sim.import(&backup), 1);
    assert_eq!(read(&mut sim, home, &saved.key, "get", json!({})), json!(1));
    assert!(answer(&mut sim, home, get(&lost)).version > Version(1 << 40));
    for gateway in [home, neighbour] {
        let snapshot = Ask::new(&gone, Call::Get).snapshot();
        assert!(version(&mut sim, gateway, snapshot) > Version(1 << 40));
    }
}
