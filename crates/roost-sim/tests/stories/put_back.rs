//! An object that goes back into a live cluster gets its old data as one new write, and none of its
//! old work.

use std::collections::BTreeMap;

use roost_check::{Call, Class, Reply};
use roost_core::ids::{ObjectKey, Version};
use roost_core::io::ClientId;
use roost_core::owner::Presence;
use roost_core::owner::backup::{ObjectPage, STAGING_LIFETIME, is_timer};
use roost_core::request::{Operation, ReplacementStep, TimerChoice};
use roost_sdk::Failure;
use roost_sim::diarist::Note;
use roost_sim::{Backup, Hazards, Object, Seed, Sim, diarist_key, metros, ms, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, keyed_append, read, rows_anywhere, write};

fn act(sim: &mut Sim, method: &str, args: Value) {
    write(sim, sim.node("nyc4"), &ann(), method, args);
}

fn ann() -> ObjectKey {
    diarist_key("ann")
}

fn diary(sim: &mut Sim, id: &str) -> Vec<Note> {
    sim.diary(sim.node("nyc4"), id).expect("it answers")
}

fn delete(sim: &mut Sim, object: &ObjectKey) {
    answer(sim, sim.node("nyc4"), plain_request(object, Operation::Delete)).result.unwrap();
}

fn send(sim: &mut Sim, steps: &[ReplacementStep]) -> Result<(), String> {
    match steps.iter().try_for_each(|step| sim.replacement_step(&ann(), step)) {
        Err(Failure::Refused { code, .. }) => Err(code),
        other => other.map_err(|failure| format!("{failure:?}")),
    }
}

fn stuffed(tokens: impl IntoIterator<Item = u64>) -> Vec<Note> {
    tokens.into_iter().map(|token| Note::Stuffed { token }).collect()
}

/// Ann has about a megabyte: ten notes in the backup, and twelve now.
fn large_object(seed: u64) -> (Sim, Backup) {
    let mut sim = Sim::new(Seed(seed));
    (0..10).for_each(|token| act(&mut sim, "stuff", json!({"token": token})));
    let backup = sim.export();
    (10..12).for_each(|token| act(&mut sim, "stuff", json!({"token": token})));
    assert!(backup.objects[&ann()].len() > 2);
    (sim, backup)
}

fn is_being_replaced(sim: &Sim) -> bool {
    let Some((shard, leader)) = sim.holding_lease(&ann()) else { return true };
    let rows = sim.core(leader).unwrap().shards().storage().latest(shard, &(&ann()).into());
    matches!(Presence::of(&rows), Presence::Here(header) if header.importing)
}

#[test]
fn its_old_messages_and_effects_stay_out_and_its_live_ones_go_on() {
    let mut sim = Sim::new(Seed(1));
    let london = sim.node("lon1");
    write(&mut sim, london, &diarist_key("bob"), "stuff", json!({"token": 0}));
    sim.set_hazards(Hazards { effect_time: Some(secs(5)), ..Hazards::default() });
    act(&mut sim, "charge", json!({"token": 1}));
    for token in 100..150 {
        act(
            &mut sim,
            "alarm",
            json!({"token": token, "after_ms": (token - 100) * 20, "to": "bob"}),
        );
    }
    let backup = sim.export();
    let rows = &backup.objects[&ann()][0].rows;
    assert!([b'e', b'm'].iter().all(|kind| rows.iter().any(|(row, _)| row[0] == *kind)));
    sim.run_for(secs(10));
    let bobs = diary(&mut sim, "bob");

    act(&mut sim, "charge", json!({"token": 2}));
    sim.put_back(&backup, &ann(), Some(TimerChoice::Now)).unwrap();
    sim.run_for(secs(30));
    assert_eq!(diary(&mut sim, "bob"), bobs);
    let mut settled = diary(&mut sim, "ann");
    settled.retain(|note| matches!(note, Note::Settled { .. } | Note::Charged { .. }));
    assert_eq!(settled, [Note::Charged { token: 1 }, Note::Settled { token: 2, paid: true }]);
}

#[test]
fn a_write_that_was_answered_since_the_backup_is_still_applied_only_once() {
    let (mut sim, log) = (Sim::new(Seed(1)), roost_sim::object_key("log", "l"));
    let gateway = sim.node("nyc4");
    write(&mut sim, gateway, &log, "append", json!({"value": 0}));
    let backup = sim.export();
    let first = answer(&mut sim, gateway, keyed_append(&log));
    sim.put_back(&backup, &log, None).unwrap();
    assert_eq!(answer(&mut sim, gateway, keyed_append(&log)), first);
    assert_eq!(read(&mut sim, gateway, &log, "read", json!({})), json!([0]));
}

/// A hall names its payments by its life, and must not use again the names that it has forgotten.
#[test]
fn each_time_it_begins_a_new_life_and_remembers_the_earlier_ones() {
    let (mut sim, backup) = large_object(1);
    let mut earlier = vec![backup.cluster.0];
    for _ in 0..2 {
        sim.put_back(&backup, &ann(), None).unwrap();
        let mut rows =
            sim.export().objects.remove(&ann()).unwrap().into_iter().flat_map(|it| it.rows);
        let (_, lives) = rows.find(|(row, _)| row == "n").expect("it has a row of lives");
        let mut lives: Vec<u64> = roost_core::codec::decode(&lives).unwrap();
        let present = lives.pop().unwrap();
        assert!(lives == earlier && !lives.contains(&present));
        earlier.push(present);
    }
}

#[test]
fn only_the_chosen_timers_ring() {
    for (choice, rings) in [(TimerChoice::Then, 1), (TimerChoice::Now, 2)] {
        let mut sim = Sim::new(Seed(1));
        act(&mut sim, "alarm", json!({"token": 1, "after_ms": 5000, "to": "bob"}));
        let backup = sim.export();
        sim.run_for(secs(10));
        act(&mut sim, "alarm", json!({"token": 2, "after_ms": 5000, "to": "bob"}));
        let undecided = backup.replacement(&ann(), 1, None);
        assert_eq!(send(&mut sim, &undecided), Err("other_timers".into()));

        sim.put_back(&backup, &ann(), Some(choice)).unwrap();
        sim.run_for(secs(10));
        let mut rung = diary(&mut sim, "ann");
        rung.retain(|note| matches!(note, Note::Rang { .. }));
        assert_eq!(rung, [Note::Rang { token: rings, early: false }]);
    }
}

#[test]
fn a_timer_that_rings_again_runs_its_effect_under_the_same_key() {
    let mut sim = Sim::new(Seed(1));
    sim.set_hazards(Hazards { effect_time: Some(secs(5)), ..Hazards::default() });
    act(&mut sim, "charge_after", json!({"token": 1, "after_ms": 2000}));
    let backup = sim.export();
    let key_of_effect = |sim: &mut Sim| {
        sim.run_for(secs(3));
        let key = inspect(sim, &ann()).effects.pop().expect("the timer has rung").key;
        sim.run_for(secs(10));
        key
    };
    let first = key_of_effect(&mut sim);
    sim.put_back(&backup, &ann(), Some(TimerChoice::Then)).unwrap();
    assert_eq!(key_of_effect(&mut sim), first);
}

#[test]
fn a_command_that_is_killed_before_its_commit_changes_nothing_and_leaves_nothing() {
    for is_deleted in [false, true] {
        let (mut sim, backup) = large_object(1);
        if is_deleted {
            delete(&mut sim, &ann());
        }
        sim.run_for(secs(90));
        let rows = rows_anywhere(&sim, &ann());
        let steps = backup.replacement(&ann(), 1, None);
        let (pages, commit) = steps.split_at(steps.len() - 1);
        send(&mut sim, pages).unwrap();
        let exported = sim.export();
        sim.run_for(STAGING_LIFETIME + secs(90));
        assert_eq!(rows_anywhere(&sim, &ann()), rows);
        assert_eq!(send(&mut sim, commit), Err("import_lapsed".into()));

        let notes = stuffed(0..if is_deleted { 0 } else { 12 });
        assert_eq!(diary(&mut sim, "ann"), notes);
        let mut sim = sim.into_successor(&metros(&[5, 5]), secs(1));
        sim.import(&exported);
        assert_eq!(diary(&mut sim, "ann"), notes);
    }
}

#[test]
fn late_and_repeated_steps_undo_no_later_write_or_delete() {
    let (mut sim, backup) = large_object(1);
    let [first, second] = [1, 2].map(|run| backup.replacement(&ann(), run, None));
    send(&mut sim, &first[..2]).unwrap();
    send(&mut sim, &second[..2]).unwrap();
    assert_eq!(send(&mut sim, &first[2..]), Err("import_lapsed".into()));
    send(&mut sim, &second).unwrap();
    act(&mut sim, "stuff", json!({"token": 10}));
    send(&mut sim, &second).unwrap();
    assert_eq!(diary(&mut sim, "ann"), stuffed(0..11));

    send(&mut sim, &first[..2]).unwrap();
    delete(&mut sim, &ann());
    assert_eq!(send(&mut sim, &first[2..]), Err("import_lapsed".into()));
    sim.run_for(secs(90));
    send(&mut sim, &second).unwrap();
    assert_eq!(diary(&mut sim, "ann"), []);
}

#[test]
fn a_write_that_comes_between_the_pages_and_the_commit_fails_its_condition() {
    let (mut sim, backup) = large_object(1);
    let mut steps = backup.replacement(&ann(), 1, None);
    let Some(ReplacementStep::Commit(number, mut terms)) = steps.pop() else { panic!() };
    terms.if_version = Some(inspect(&mut sim, &ann()).version);
    send(&mut sim, &steps).unwrap();
    send(&mut sim, &[ReplacementStep::Check(terms)]).unwrap();
    act(&mut sim, "stuff", json!({"token": 12}));
    let commit = [ReplacementStep::Commit(number, terms)];
    assert_eq!(send(&mut sim, &commit), Err("other_version".into()));
    assert_eq!(diary(&mut sim, "ann"), stuffed(0..13));
}

/// Sends all the steps for an object whose rows take some time to move into place.
fn commit_many_rows() -> Sim {
    let (mut sim, mut backup) = large_object(1);
    act(&mut sim, "alarm", json!({"token": 1, "after_ms": 60_000, "to": "bob"}));
    let rows = sim.export().objects.remove(&ann()).unwrap().into_iter().flat_map(|page| page.rows);
    let timer = rows.filter(|(row, value)| is_timer(row, value));
    let pages = backup.objects.get_mut(&ann()).unwrap();
    pages[0].rows.extend(timer);
    // They sort before the rows that the diary reads.
    for page in 0..20 {
        let filler = |n| (format!("da{page}.{n}").into(), "0".into());
        let rows = (0..5000).map(filler).collect();
        pages.insert(1, ObjectPage { rows, ..pages[1].clone() });
    }
    sim.put_back(&backup, &ann(), Some(TimerChoice::Then)).unwrap();
    assert!(is_being_replaced(&sim));
    sim
}

#[test]
fn the_next_leader_finishes_a_committed_replacement_unasked() {
    let mut sim = commit_many_rows();
    sim.crash(sim.owner(&ann()).unwrap());
    assert!(sim.run_until(secs(30), |sim| !is_being_replaced(sim)));
    assert_eq!(sim.diary(sim.node("lon1"), "ann"), Some(stuffed(0..10)));
}

#[test]
fn an_export_that_cuts_a_committed_replacement_has_all_of_it() {
    let mut sim = commit_many_rows();
    let (epoch, time) = sim.cut(&mut |sim| sim.run_for(ms(1)));
    assert!(is_being_replaced(&sim));
    let backup = sim.end_export(epoch, time, &mut |sim| sim.run_for(ms(10))).unwrap();
    let mut sim = sim.into_successor(&metros(&[5, 5]), secs(1));
    sim.import(&backup);
    assert_eq!(diary(&mut sim, "ann"), stuffed(0..10));
    sim.run_for(secs(60));
    assert_eq!(diary(&mut sim, "bob"), [Note::Received { token: 1, from: "ann".into() }]);
}

#[test]
fn a_distant_watch_goes_on_to_the_old_data() {
    let (mut sim, register) = (Sim::new(Seed(1)), Object::new(Class::Register, "r"));
    let near = sim.node("nyc4");
    write(&mut sim, near, &register.key, "put", json!({"value": 1}));
    let (backup, then) = (sim.export(), sim.call(near, &register, Call::Get));
    let watch = sim.watch(sim.node("lon1"), &register, Call::Get);
    write(&mut sim, near, &register.key, "put", json!({"value": 2}));
    let now: Option<Reply> = sim.call(near, &register, Call::Get);
    assert!(now != then && sim.run_until(secs(5), |sim| sim.watched(watch) == now));
    sim.put_back(&backup, &register.key, None).unwrap();
    assert!(sim.run_until(secs(5), |sim| sim.watched(watch) == then));
}

/// The diary's own method fails unless every row of its ballast is of one state.
fn begin_reads(sim: &mut Sim, reads: &mut Vec<ClientId>) {
    let call = roost_sdk::runtime::Call { method: "diary".into(), args: "{}".into() };
    let snapshot = Operation::SnapshotRead { call: call.clone(), min_version: Version(0) };
    for operation in [snapshot, Operation::Read(call)] {
        let gateway = sim.any_gateway();
        reads.push(sim.begin_request(gateway, plain_request(&ann(), operation)));
    }
}

/// Set `ROOST_RESTORES` for more seeds.
#[test]
fn readers_see_all_the_old_data_or_all_the_new_through_moves_and_crashes() {
    let seeds = std::env::var("ROOST_RESTORES").map_or(12, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let (mut sim, earlier) = large_object(seed);
        let (later, mut dice, mut reads) =
            (sim.export(), fastrand::Rng::with_seed(seed), Vec::new());
        let mut lengths = BTreeMap::from([(inspect(&mut sim, &ann()).version, 12)]);
        sim.run_for(secs(3));
        for (run, (backup, length)) in (1..5).zip([(&earlier, 10), (&later, 12)].repeat(2)) {
            for step in backup.replacement(&ann(), run, None) {
                let request = plain_request(&ann(), Operation::Replace(step.clone().into()));
                let gateway = sim.any_gateway();
                sim.begin_request(gateway, request);
                for _ in 0..dice.u32(1..12) {
                    begin_reads(&mut sim, &mut reads);
                    sim.run_for(ms(dice.u64(1..12)));
                }
                match (dice.u32(0..4), sim.owner(&ann())) {
                    (0, Some(owner)) => {
                        sim.crash(owner);
                        sim.restart(owner);
                    }
                    (1, _) => {
                        let site = sim.any_node();
                        sim.begin_move(gateway, &ann(), sim.site_of(site));
                    }
                    _ => {}
                }
                send(&mut sim, &[step]).unwrap_or_else(|code| panic!("seed {seed}: {code}"));
                begin_reads(&mut sim, &mut reads);
            }
            sim.wait_until_healthy();
            assert_eq!(diary(&mut sim, "ann"), stuffed(0..length), "seed {seed}");
            assert_eq!(lengths.insert(inspect(&mut sim, &ann()).version, length), None);
        }
        let answers = reads.into_iter().filter_map(|read| sim.wait_for(read)?.answer.ok());
        let answers = Vec::from_iter(answers);
        assert!(answers.len() > 100, "seed {seed}");
        for answer in answers {
            let notes: Vec<Note> = serde_json::from_slice(&answer.result.unwrap()).unwrap();
            assert_eq!(notes, stuffed(0..lengths[&answer.version]), "seed {seed}");
        }
    }
}
