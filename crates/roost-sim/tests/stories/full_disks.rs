//! What shards do while their disks are nearly full.

use roost_core::codec;
use roost_core::request::{IdempotencyKey, Operation, Placement, Problem, Request};
use roost_core::storage::Room;
use roost_core::wire::PeerMessage;
use roost_sdk::{App, Cell, Class, State, Table, Turn, class};
use roost_sim::{Seed, Sim, metros, object_key, plain_request, secs};
use serde_json::json;

use crate::failed_work::deploy;
use crate::known_bugs::full_disks::grow_the_shard_of;
use crate::known_bugs::setup::{cluster, nodes_in, register_in};
use crate::raw::{answer, pinned, read, write, write_request};

#[derive(State)]
struct Note {
    tags: Table<String, bool>,
    text: Cell<String>,
}

#[class]
impl Note {
    pub fn set(&mut self, text: String) {
        self.text.set(&text);
    }

    pub fn send_and_erase_later(&mut self, turn: &mut Turn<Self>, to: String) {
        turn.set_timer("send", turn.now() + secs(5), Self::CALL.send_to(&to));
        turn.set_timer("erase", turn.now() + secs(11), Self::CALL.set(""));
    }

    pub fn send_to(&mut self, turn: &mut Turn<Self>, to: String) {
        turn.send(&to, Self::CALL.set(&self.text.get()));
    }

    pub fn touch(&mut self) {}

    pub fn untag(&mut self, tag: String) {
        self.tags.remove(&tag);
    }

    pub fn get(&self) -> String {
        self.text.get()
    }
}

#[derive(State)]
struct NewerNote {
    text: Cell<String>,
}

#[class(name = "note", schema = 2)]
impl NewerNote {
    #[roost(migrate)]
    fn migrate(&mut self, _from: u32) {
        self.text.set(&self.text.get().to_uppercase());
    }

    pub fn get(&self) -> String {
        self.text.get()
    }
}

fn with_a_note(sites: usize, text: &str) -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[sites]), 1);
    deploy(&mut sim, App::new().with_class::<Note>());
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &object_key("note", "a@nyc1"), "set", json!({"text": text}));
    sim
}

fn fill(sim: &mut Sim, sites: &[&str]) {
    sites.iter().for_each(|site| sim.set_room(sim.node(site), Room::Short));
    sim.run_for(secs(2));
}

fn is_refused(sim: &mut Sim, request: Request) -> bool {
    match sim.request(sim.node("nyc1"), request).unwrap().answer {
        Err((Problem::DiskFull, _)) => true,
        other => other.map(|_| false).unwrap(),
    }
}

#[test]
fn a_shard_refuses_growth_once_it_lacks_three_members_with_room() {
    let (mut sim, note) = (with_a_note(5, "a"), object_key("note", "a@nyc1"));
    let set = || write_request(&note, "set", json!({"text": "b"}));
    fill(&mut sim, &["nyc2", "nyc3"]);
    assert!(!is_refused(&mut sim, set()));
    fill(&mut sim, &["nyc4"]);
    assert!(is_refused(&mut sim, set()));
    sim.set_room(sim.node("nyc2"), Room::Ample);
    sim.run_for(secs(2));
    assert!(!is_refused(&mut sim, set()));
}

fn set_ten_times(sim: &mut Sim, gateway: &str) {
    let (gateway, note) = (sim.node(gateway), object_key("note", "a@nyc1"));
    for nth in 0..10 {
        write(sim, gateway, &note, "set", json!({"text": nth.to_string()}));
    }
    sim.run_for(secs(1));
}

/// How many entries the node is sent while the note is written.
fn entries_sent_to(sim: &mut Sim, site: &str) -> usize {
    let node = sim.node(site);
    let packets = sim.tap(|sim| set_ten_times(sim, site));
    let packets = packets.iter().filter(|it| it.to == node);
    let messages = packets.flat_map(|it| codec::decode::<Vec<PeerMessage>>(&it.bytes).unwrap());
    messages.filter(|it| it.between_members().is_some_and(|it| it.load_bytes() > 0)).count()
}

#[test]
fn a_node_that_is_out_of_room_leads_nothing_and_logs_nothing_until_it_has_room() {
    let (mut sim, note) = (with_a_note(5, "a"), object_key("note", "a@nyc1"));
    let full = sim.node("nyc1");
    sim.set_room(full, Room::Exhausted);
    sim.run_for(secs(2));
    assert_ne!(sim.owner(&note), Some(full));
    assert_eq!(entries_sent_to(&mut sim, "nyc1"), 0);
    sim.set_room(full, Room::Ample);
    assert!(sim.run_until(secs(10), |sim| sim.owner(&note) == Some(full)));
    assert_eq!(read(&mut sim, full, &note, "get", json!({})), "9");
}

#[test]
fn members_that_are_out_of_room_commit_a_delete_once_they_are_needed() {
    let (mut sim, note) = (with_a_note(5, "a"), object_key("note", "a@nyc1"));
    ["nyc2", "nyc3"].into_iter().for_each(|site| sim.set_room(sim.node(site), Room::Exhausted));
    sim.run_for(secs(2));
    assert_eq!(entries_sent_to(&mut sim, "nyc2"), 0);
    sim.crash(sim.node("nyc1"));
    sim.run_for(secs(3));
    let (gateway, set) = (sim.node("nyc4"), write_request(&note, "set", json!({"text": "b"})));
    assert!(matches!(sim.request(gateway, set).unwrap().answer, Err((Problem::DiskFull, _))));
    answer(&mut sim, gateway, plain_request(&note, Operation::Delete));
}

#[test]
fn a_member_that_is_out_of_room_is_replaced_by_a_spare() {
    let (mut sim, note) = (with_a_note(6, "a"), object_key("note", "a@nyc1"));
    let full = sim.node("nyc2");
    sim.set_room(full, Room::Exhausted);
    assert!(sim.run_until(secs(20), |sim| !sim.members(&note).contains(&full)));
    sim.run_for(secs(20));
    let members = sim.members(&note);
    assert!(members.len() == 5 && !members.contains(&full), "{members:?}");
}

#[test]
fn no_object_is_copied_into_a_shard_that_may_not_grow() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 1);
    deploy(&mut sim, App::new().with_class::<Note>());
    let (gateway, note) = (sim.node("nyc1"), object_key("note", "a@nyc1"));
    write(&mut sim, gateway, &note, "set", json!({"text": "x".repeat(100_000)}));
    fill(&mut sim, &["lon1", "lon2", "lon3"]);
    let order = Placement { site: Some(sim.site("lon1")), ..pinned(false) };
    let response = sim.request(gateway, plain_request(&note, Operation::Place(order))).unwrap();
    assert!(response.answer.is_err() && sim.owner(&note) == Some(gateway), "{:?}", response.answer);
}

#[test]
fn a_full_shard_keeps_no_key_but_that_of_a_removal() {
    let (mut sim, note) = (with_a_note(5, "a"), object_key("note", "a@nyc1"));
    let keyed = |text: &str, request| Request {
        key: Some(IdempotencyKey { text: text.to_owned(), sequence: 0 }),
        ..request
    };
    let touch = || write_request(&note, "touch", json!({}));
    fill(&mut sim, &["nyc1", "nyc2", "nyc3"]);
    assert!(!is_refused(&mut sim, touch()));
    assert!(is_refused(&mut sim, keyed("touch", touch())));
    let gateway = sim.node("nyc1");
    answer(&mut sim, gateway, keyed("delete", plain_request(&note, Operation::Delete)));
    answer(&mut sim, gateway, keyed("again", plain_request(&note, Operation::Delete)));
    assert_eq!(read(&mut sim, gateway, &note, "get", json!({})), "");
}

#[test]
fn removals_that_find_nothing_leave_only_so_many_keys_in_a_full_shard() {
    let (note, absent) = (object_key("note", "a@nyc1"), object_key("note", "absent@nyc1"));
    let keyed = |number: usize, request: &Request| Request {
        key: Some(IdempotencyKey { text: format!("{number:0250}"), sequence: 0 }),
        ..request.clone()
    };
    let untag = write_request(&note, "untag", json!({"tag": "absent"}));
    for removal in [plain_request(&absent, Operation::Delete), untag] {
        let mut sim = with_a_note(5, "a");
        fill(&mut sim, &["nyc1", "nyc2", "nyc3"]);
        let kept = (0..1000).take_while(|&nth| !is_refused(&mut sim, keyed(nth, &removal))).count();
        assert!((100..1000).contains(&kept), "it kept {kept}");
        assert!(!is_refused(&mut sim, keyed(0, &removal)), "a repeat adds nothing");
        assert!(!is_refused(&mut sim, removal));
        assert!(!is_refused(&mut sim, keyed(1000, &plain_request(&note, Operation::Delete))));
    }
}

#[test]
fn a_full_shard_answers_a_read_that_migrates_its_object() {
    let mut sim = with_a_note(5, "a");
    deploy(&mut sim, App::new().with_class::<NewerNote>());
    fill(&mut sim, &["nyc1", "nyc2", "nyc3"]);
    let gateway = sim.node("nyc1");
    assert_eq!(read(&mut sim, gateway, &object_key("note", "a@nyc1"), "get", json!({})), "A");
}

#[test]
fn a_dead_member_is_replaced_though_the_nearest_spare_has_no_room() {
    // A small shard fits all the same. A large one goes to the next spare.
    for (sites, large_notes) in [(6, 0), (7, 20)] {
        let (mut sim, note) = (with_a_note(sites, "a"), object_key("note", "a@nyc1"));
        let (gateway, text) = (sim.node("nyc1"), json!({"text": "x".repeat(100_000)}));
        for id in 0..large_notes {
            write(
                &mut sim,
                gateway,
                &object_key("note", &format!("{id}@nyc1")),
                "set",
                text.clone(),
            );
        }
        let dead = sim.node("nyc5");
        sim.set_room(sim.node("nyc6"), Room::Last);
        sim.crash(dead);
        sim.run_for(secs(30));
        let members = sim.members(&note);
        assert!(!members.contains(&dead), "{sites} sites: {members:?}");
        assert_eq!(members.len(), 5, "the full spare is still a learner");
    }
}

#[test]
fn a_node_that_restarts_with_a_nearly_full_disk_votes_again() {
    let (mut sim, note) = (with_a_note(5, "a"), object_key("note", "a@nyc1"));
    let [owner, second, gateway, full] = ["nyc1", "nyc2", "nyc3", "nyc5"].map(|it| sim.node(it));
    sim.restart(full);
    sim.set_room(full, Room::Exhausted);
    sim.run_for(secs(5));
    sim.crash(owner);
    sim.crash(second);
    assert_eq!(read(&mut sim, gateway, &note, "get", json!({})), "a");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_full_shard_takes_any_number_of_keyed_deletes_that_find_nothing() {
    let (mut sim, absent) = (with_a_note(5, "a"), object_key("note", "absent@nyc1"));
    fill(&mut sim, &["nyc1", "nyc2", "nyc3"]);
    for number in 0..2000 {
        let key = Some(IdempotencyKey { text: format!("{number:032}"), sequence: 0 });
        let delete = Request { key, ..plain_request(&absent, Operation::Delete) };
        assert!(!is_refused(&mut sim, delete), "KNOWN BUG: it took {number}");
    }
}

fn set_room_in_nyc(sim: &mut Sim, room: Room) {
    nodes_in(sim, "nyc").into_iter().for_each(|id| sim.set_room(id, room));
}

#[test]
fn no_timer_or_call_passes_a_timer_for_lack_of_room_and_its_object_can_be_deleted() {
    let mut sim = with_a_note(5, "an order");
    let [order, ledger] = ["a@nyc1", "ledger@nyc2"].map(|id| object_key("note", id));
    let (node, ticker) = (sim.node("nyc1"), object_key("note", "b@nyc1"));
    for (note, to) in [(&order, ledger.id()), (&ticker, "other@nyc2")] {
        write(&mut sim, node, note, "send_and_erase_later", json!({"to": to}));
    }
    set_room_in_nyc(&mut sim, Room::Last);
    sim.run_for(secs(50));
    assert_eq!(read(&mut sim, node, &order, "get", json!({})), "");
    assert_eq!(read(&mut sim, node, &ledger, "get", json!({})), "an order");
    assert!(!is_refused(&mut sim, plain_request(&ticker, Operation::Delete)));
}

#[test]
fn a_shard_takes_the_spare_that_has_room_for_its_copy_though_all_are_short() {
    let mut sim = cluster(&[7], 1);
    let (register, dead) = (register_in(&mut sim, "nyc1"), sim.node("nyc5"));
    grow_the_shard_of(&mut sim, &register);
    sim.set_room(sim.node("nyc6"), Room::Last);
    sim.set_room(sim.node("nyc7"), Room::Short);
    sim.crash(dead);
    sim.run_for(secs(40));
    assert!(!sim.members(&register.key).contains(&dead), "it waits for the nearest");
}

#[test]
fn a_shard_names_its_only_spare_if_that_has_no_room() {
    let mut sim = cluster(&[6], 1);
    let register = register_in(&mut sim, "nyc1");
    grow_the_shard_of(&mut sim, &register);
    sim.set_room(sim.node("nyc6"), Room::Last);
    sim.crash(sim.node("nyc5"));
    sim.run_for(secs(30));
    let statuses = sim.statuses(sim.node("nyc1"));
    let advice = Vec::from_iter(statuses.into_iter().filter_map(|it| it.advice));
    assert!(advice.iter().any(|it| it.contains("free some space on nyc6-0")), "{advice:?}");
}
