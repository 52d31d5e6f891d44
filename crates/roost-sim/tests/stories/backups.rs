//! An export shows one moment of an object, and an import restores it or changes nothing.

use roost_core::cluster::Slot;
use roost_core::ids::{ObjectKey, Version};
use roost_core::owner::backup::{Exported, Page, PageNumber};
use roost_core::request::{Operation, Placement, Problem, Request};
use roost_sdk::{Failure, Timestamp};
use roost_sim::{Errand, Seed, Sim, diarist_key, object_key, plain_request, secs};
use serde_json::json;

use crate::raw::{answer, export_page, inspect, keyed_append, place, read, write};

fn import_request(object: &ObjectKey, page: Page, run: u64, index: usize) -> Request {
    let number = PageNumber { run, index: index as u64 };
    plain_request(object, Operation::Import(Box::new(page), number))
}

fn is_refusal<T>(result: &Result<T, Failure>, expected: &str) -> bool {
    matches!(result, Err(Failure::Refused { code, .. }) if code == expected)
}

/// Makes the log large enough for several pages.
fn fill(sim: &mut Sim, log: &ObjectKey) {
    for _ in 0..20 {
        write(sim, sim.node("nyc1"), log, "append", json!({"value": "x".repeat(50_000)}));
    }
}

pub fn export_all(sim: &mut Sim, object: &ObjectKey) -> Vec<Page> {
    export_with(sim, object, |_| {})
}

fn export_while_writing(sim: &mut Sim, log: &ObjectKey) -> Vec<Page> {
    let gateway = sim.node("nyc1");
    export_with(sim, log, |sim| _ = write(sim, gateway, log, "append", json!({"value": "late"})))
}

fn export_with(sim: &mut Sim, object: &ObjectKey, after_each_page: impl Fn(&mut Sim)) -> Vec<Page> {
    let (gateway, mut pages, mut cursor) = (sim.node("nyc1"), Vec::new(), None);
    loop {
        let Exported { page, next, .. } = export_page(sim, gateway, object, cursor);
        after_each_page(sim);
        pages.push(page);
        cursor = next;
        if cursor.is_none() {
            return pages;
        }
    }
}

pub fn import_all(sim: &mut Sim, object: &ObjectKey, pages: Vec<Page>) {
    for (index, page) in pages.into_iter().enumerate() {
        answer(sim, sim.node("nyc1"), import_request(object, page, 1, index)).result.unwrap();
    }
}

#[test]
fn an_export_shows_one_moment_and_an_import_restores_it_with_its_keys() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let gateway = sim.node("nyc1");
    let keyed = answer(&mut sim, gateway, keyed_append(&log));
    fill(&mut sim, &log);
    let before = read(&mut sim, gateway, &log, "read", json!({}));
    let pages = export_while_writing(&mut sim, &log);
    assert!(pages.len() > 2);

    let mut fresh = Sim::new(Seed(8));
    let again = import_request(&log, pages[0].clone(), 1, 0);
    import_all(&mut fresh, &log, pages);
    assert!(read(&mut fresh, gateway, &log, "read", json!({})) == before);
    assert_eq!(answer(&mut fresh, gateway, keyed_append(&log)), keyed);
    assert!(is_refusal(&answer(&mut fresh, gateway, again).result, "exists"));
}

#[test]
fn an_export_does_not_lapse_because_many_others_begin() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales@nyc1"));
    let gateway = sim.node("nyc1");
    fill(&mut sim, &log);
    let begin_others =
        |sim: &mut Sim| (0..100).for_each(|_| _ = export_page(sim, gateway, &log, None));
    assert!(export_with(&mut sim, &log, begin_others) == export_all(&mut sim, &log));
}

#[test]
fn an_import_ends_whole_among_late_pages_and_those_of_another_run() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let gateway = sim.node("nyc1");
    fill(&mut sim, &log);
    let before = read(&mut sim, gateway, &log, "read", json!({}));
    let pages = export_while_writing(&mut sim, &log);

    let mut fresh = Sim::new(Seed(8));
    let mut import = |run, index: usize| {
        answer(&mut fresh, gateway, import_request(&log, pages[index].clone(), run, index)).result
    };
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
    assert!(read(&mut fresh, gateway, &log, "read", json!({})) == before);
}

#[test]
fn the_import_of_a_pinned_object_can_be_run_again_after_it_stopped() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let gateway = sim.node("nyc1");
    fill(&mut sim, &log);
    let before = read(&mut sim, gateway, &log, "read", json!({}));
    let pages = export_all(&mut sim, &log);

    let mut fresh = Sim::new(Seed(8));
    answer(&mut fresh, gateway, import_request(&log, pages[0].clone(), 2, 0)).result.unwrap();
    // Each run places such an object before it sends the first page.
    let pin = Placement { site: Some(fresh.site("lon2")), pin: Some(true), confine: None };
    place(&mut fresh, &log, pin).result.unwrap();
    import_all(&mut fresh, &log, pages);
    assert!(read(&mut fresh, gateway, &log, "read", json!({})) == before);
    assert_eq!(inspect(&mut fresh, &log).site, "lon2");
}

#[test]
fn mail_waits_for_an_import_without_writing_and_outlives_the_owner() {
    let (mut sim, bob) = (Sim::new(Seed(7)), diarist_key("bob@lon1"));
    let [gateway, owner] = ["lon2", "lon1"].map(|site| sim.node(site));
    let empty = export_page(&mut sim, gateway, &bob, None).page;
    let import = |first, last: bool| {
        import_request(&bob, Page { first, last, ..empty.clone() }, 1, last.into())
    };
    answer(&mut sim, owner, import(true, false)).result.unwrap();
    for sender in ["ann@nyc1", "ann@nyc1", "cat@nyc2"] {
        sim.begin_errand(sim.node("nyc1"), sender, Errand::Send { to: bob.id().to_owned() });
    }
    sim.run_for(secs(10));

    let shard = sim.map().registrar(Slot::of(&bob));
    let last_entry = |sim: &Sim| sim.core(owner).unwrap().shards().applied(shard).unwrap();
    let before = last_entry(&sim);
    sim.run_for(secs(2));
    assert_eq!(last_entry(&sim), before);

    sim.destroy(owner);
    answer(&mut sim, gateway, import(false, true)).result.unwrap();
    assert_eq!(sim.finish().get("messages delivered"), 3);
}

#[test]
fn an_object_of_a_newer_schema_is_left_untouched_and_its_calls_may_be_retried() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &log, "append", json!({"value": 1}));
    let page = Page { schema: Some(99), ..export_while_writing(&mut sim, &log).remove(0) };
    let newer = object_key("log", "newer");
    let imported = answer(&mut sim, gateway, import_request(&newer, page, 1, 0));

    let response = sim.request(gateway, keyed_append(&newer)).unwrap();
    assert!(matches!(response.answer, Err((Problem::Unavailable, _))));
    assert_eq!(inspect(&mut sim, &newer).version, imported.version);
}

#[test]
fn a_deleted_object_is_imported_once_even_if_it_is_pinned_or_its_id_has_had_a_longer_life() {
    for (has_lived, is_pinned, serial) in [(false, false, 0), (false, true, 0), (true, true, 1)] {
        let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
        let gateway = sim.node("nyc1");
        if has_lived {
            fill(&mut sim, &log);
            answer(&mut sim, gateway, plain_request(&log, Operation::Delete));
            sim.run_for(secs(60));
        }
        if is_pinned {
            place(&mut sim, &log, crate::raw::pinned(true)).result.unwrap();
        }

        let (version, time, rows) = (Version(4), Timestamp(0), Vec::new());
        let deleted = Page { version, schema: None, time, serial, first: true, last: true, rows };
        let mut import = |run, index| {
            let page = Page { first: index == 0, last: index == 1, ..deleted.clone() };
            answer(&mut sim, gateway, import_request(&log, page, run, index)).result
        };
        assert!(import(1, 0).is_ok() && import(1, 1).is_ok());
        assert!(is_refusal(&import(1, 1), "exists") && is_refusal(&import(2, 0), "exists"));
    }
}

#[test]
fn an_import_refuses_what_would_stop_the_shard_that_stored_it() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "sales"));
    let (version, time, serial, rows) = (Version(1), Timestamp(0), 0, Vec::new());
    let sound = Page { version, schema: Some(1), time, serial, first: true, last: true, rows };
    let pages = [
        Page { rows: vec![(vec![b'd'; 1 << 16].into(), "1".into())], ..sound.clone() },
        Page { version: Version(u64::MAX), ..sound.clone() },
        Page { serial: u64::MAX, ..sound },
    ];
    let gateway = sim.node("nyc1");
    for page in pages {
        let refusal = answer(&mut sim, gateway, import_request(&log, page, 1, 0)).result;
        assert!(matches!(refusal, Err(Failure::BadArguments(_))), "{refusal:?}");
    }
    assert!(ObjectKey::new("default", &"c".repeat(1 << 16), "id").is_err());
}
