//! No data of a confined object is outside its sites once its owner says so, which an order waits for.

use std::iter::successors;
use std::ops::Bound;
use std::time::Duration;

use roost_core::ids::{NodeId, ObjectKey, ShardId};
use roost_core::request::{IdempotencyKey, Operation, Placement, Request};
use roost_sdk::runtime::{Call, Direction, Rows};
use roost_sdk::{App, Cell, Effect, State, Turn, class, data};
use roost_sim::{Class, Hazards, Object, Sim, object_key, plain_request, secs};
use serde_json::json;

use crate::failed_work::deploy;
use crate::known_bugs::setup::{cluster, id_registered_in, nodes_in, register_in};
use crate::raw::{answer, confine_to_nyc, inspect, place, write};
use crate::snapshots::{stats, warm};

pub const CARD: &str = "4242-4242-4242-4242";

/// Whether any row that the node has committed holds the card.
pub fn stores_the_card(sim: &Sim, id: NodeId) -> bool {
    let shards = sim.core(id).unwrap().shards();
    let everything = (Bound::Unbounded, Bound::Unbounded);
    shards.readable().map(|shard| shards.storage().shard_view(shard)).any(|view| {
        let first = view.next_space(Bound::Unbounded);
        successors(first, |space| view.next_space(Bound::Excluded(space)))
            .flat_map(|space| view.space(&space).scan(everything, Direction::Ascending, usize::MAX))
            .any(|(_, row)| row.windows(CARD.len()).any(|it| it == CARD.as_bytes()))
    })
}

/// As a node does before it answers the order.
fn wait_while_exposed(sim: &mut Sim, object: &Object) {
    let exposed_for = Duration::from_millis(inspect(sim, &object.key).exposed_for_ms);
    assert!(exposed_for <= secs(18), "it is longer than the manual says");
    sim.run_for(exposed_for);
}

// The object is confined just after its first write, which ran at its registrar abroad.
#[test]
fn a_confined_objects_first_write_is_not_kept_at_its_registrar() {
    let mut sim = cluster(&[5, 5], 1);
    let register = Object::new(Class::Register, &id_registered_in(&sim, "register", "lon"));
    let (gateway, london) = (sim.node("nyc1"), nodes_in(&sim, "lon"));
    write(&mut sim, gateway, &register.key, "put", json!({"value": CARD}));
    confine_to_nyc(&mut sim, &register.key);
    wait_while_exposed(&mut sim, &register);
    let keeps = london.iter().any(|&id| stores_the_card(&sim, id));
    assert!(!keeps, "London still stores the value");
}

// A node abroad has a snapshot copy, and is cut off when the object is confined.
#[test]
fn no_snapshot_copy_is_outside_a_confinement_once_its_order_has_returned() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, reader) = (register_in(&mut sim, "nyc1"), sim.node("lon3"));
    warm(&mut sim, &[reader], &register);
    assert_eq!(stats(&sim, reader).whole_copies, 1);
    sim.isolate(&[reader]);
    let confine = Some(sim.map().site_ids().take(5).collect());
    let order = Operation::Place(Placement { confine, ..Placement::default() });
    sim.eventually(secs(30), |sim| {
        let response = sim.request(sim.node("nyc1"), plain_request(&register.key, order.clone()));
        response.unwrap().answer.map(drop).map_err(|error| format!("{error:?}"))
    });
    wait_while_exposed(&mut sim, &register);
    assert!(stats(&sim, reader).whole_copies == 0, "London still has a copy");
}

#[test]
fn a_new_leader_does_not_forget_that_an_object_is_exposed_and_an_empty_one_never_is() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, empty) = (register_in(&mut sim, "nyc1"), Object::new(Class::Register, "e@nyc1"));
    sim.run_for(secs(20));
    for object in [&register, &empty] {
        confine_to_nyc(&mut sim, &object.key);
    }
    sim.crash(sim.node("nyc1"));
    sim.run_for(secs(2));
    assert!(inspect(&mut sim, &register.key).exposed_for_ms > 15_000);
    assert_eq!(inspect(&mut sim, &empty.key).exposed_for_ms, 0);
}

#[test]
fn a_member_that_is_away_with_the_rows_is_among_those_that_an_order_must_ask() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, home) = (object_key("register", "card@lon1"), sim.node("lon1"));
    let away = sim.node("lon5");
    write(&mut sim, home, &register, "put", json!({"value": CARD}));
    sim.run_for(secs(2));
    assert!(stores_the_card(&sim, away));
    sim.isolate(&[away]);
    confine_to_nyc(&mut sim, &register);
    let exposed_for = Duration::from_millis(inspect(&mut sim, &register).exposed_for_ms);
    sim.run_for(exposed_for + secs(1));
    assert_eq!(inspect(&mut sim, &register).exposed_for_ms, 0);
    assert!(nodes_in(&sim, "lon").into_iter().all(|id| id == away || !stores_the_card(&sim, id)));
    assert!(stores_the_card(&sim, away));
    assert_eq!(Vec::from_iter(inspect(&mut sim, &register).former_holders), nodes_in(&sim, "lon"));
}

#[test]
fn a_confinement_asks_an_absent_spare_that_has_the_rows() {
    let mut sim = cluster(&[5, 6], 1);
    let (register, home) = (object_key("register", "card@lon1"), sim.node("lon1"));
    write(&mut sim, home, &register, "put", json!({"value": CARD}));
    let usual = sim.members(&register);
    sim.crash(*usual.iter().find(|&&it| it != home).unwrap());
    sim.run_for(secs(60));
    let spare = *sim.members(&register).iter().find(|it| !usual.contains(it)).unwrap();
    sim.isolate(&[spare]);
    confine_to_nyc(&mut sim, &register);
    assert!(stores_the_card(&sim, spare));
    let asked = inspect(&mut sim, &register).former_holders;
    assert!(asked.contains(&home));
    assert!(asked.contains(&spare));

    // The order takes its word once it calls itself healthy.
    sim.run_for(secs(60));
    sim.heal();
    let is_healthy = |sim: &Sim| {
        let core = sim.core(spare).unwrap();
        core.shards().healthy(core.context())
    };
    assert!(sim.run_until(secs(60), is_healthy));
    assert!(!stores_the_card(&sim, spare));
}

#[test]
fn a_confinement_asks_the_registrar_that_took_the_first_write() {
    let mut sim = cluster(&[5, 5], 1);
    let register = object_key("register", &id_registered_in(&sim, "register", "lon"));
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &register, "put", json!({"value": CARD}));
    confine_to_nyc(&mut sim, &register);
    assert_eq!(Vec::from_iter(inspect(&mut sim, &register).former_holders), nodes_in(&sim, "lon"));
}

#[derive(State)]
struct Wallet {
    card: Cell<String>,
}

#[class]
impl Wallet {
    pub fn keep(&mut self, card: String) -> String {
        self.card.set(&card);
        card
    }

    pub fn pay(&mut self, turn: &mut Turn<Self>, card: String) {
        self.card.set(&card);
        turn.run(Payment { token: 1, card });
    }
}

#[data]
struct Payment {
    token: u64,
    card: String,
}

impl Effect for Payment {
    const NAME: &'static str = "payment";
    type Output = ();
}

/// The card has been the answer to a write with no key. London has the only spare sites.
fn with_a_confined_wallet() -> (Sim, ObjectKey) {
    let (mut sim, wallet) = (cluster(&[5, 5], 1), object_key("wallet", "w@nyc1"));
    deploy(&mut sim, App::new().with_class::<Wallet>());
    confine_to_nyc(&mut sim, &wallet);
    let gateway = sim.node("nyc1");
    write(&mut sim, gateway, &wallet, "keep", json!({"card": CARD}));
    (sim, wallet)
}

fn delete(sim: &mut Sim, object: &ObjectKey) {
    answer(sim, sim.node("nyc1"), plain_request(object, Operation::Delete)).result.unwrap();
}

fn move_next_door(sim: &mut Sim, object: &ObjectKey) {
    let site = Some(sim.site("nyc2"));
    place(sim, object, Placement { site, ..Placement::default() }).result.unwrap();
}

fn card_reaches_london(sim: &mut Sim) -> bool {
    (0..240).any(|_| {
        sim.run_for(Duration::from_millis(250));
        nodes_in(sim, "lon").into_iter().any(|id| stores_the_card(sim, id))
    })
}

#[test]
fn a_later_repair_copies_no_answer_of_a_confined_object_that_has_gone() {
    let reached = [move_next_door, delete].map(|take_away| {
        let (mut sim, wallet) = with_a_confined_wallet();
        take_away(&mut sim, &wallet);
        sim.run_for(secs(20));
        sim.crash(sim.node("nyc5"));
        card_reaches_london(&mut sim)
    });
    assert_eq!(reached, [false; 2]);
}

#[test]
fn a_repair_that_was_waiting_copies_no_answer_of_a_confined_object_that_has_gone_and_then_ends() {
    let (mut sim, wallet) = with_a_waiting_repair();
    let (gateway, shard) = (sim.node("nyc1"), inspect(&mut sim, &wallet).shard);
    write(&mut sim, gateway, &wallet, "keep", json!({"card": CARD}));
    delete(&mut sim, &wallet);
    assert!(!card_reaches_london(&mut sim));
    assert!(has_a_member_in_london(&sim, shard));
}

#[test]
fn nor_does_one_that_replaces_the_leader_which_saw_it_go() {
    for take_away in [move_next_door, delete] {
        let (mut sim, wallet) = with_a_confined_wallet();
        let (leader, shard) = (sim.owner(&wallet).unwrap(), inspect(&mut sim, &wallet).shard);
        take_away(&mut sim, &wallet);
        sim.crash(leader);
        assert!(!card_reaches_london(&mut sim));
        assert!(has_a_member_in_london(&sim, shard));
    }
}

fn with_a_waiting_repair() -> (Sim, ObjectKey) {
    let (mut sim, wallet) = with_a_confined_wallet();
    sim.crash(sim.node("nyc5"));
    sim.run_for(secs(60));
    (sim, wallet)
}

fn has_a_member_in_london(sim: &Sim, shard: ShardId) -> bool {
    let holds = |id| sim.core(id).unwrap().shards().held_whole().any(|it| it == shard);
    nodes_in(sim, "lon").into_iter().any(holds)
}

#[test]
fn the_keyed_answers_of_a_deleted_object_stay_inside_until_they_expire_or_an_order_frees_them() {
    for is_freed in [false, true] {
        let (mut sim, wallet) = with_a_waiting_repair();
        let (gateway, shard) = (sim.node("nyc1"), inspect(&mut sim, &wallet).shard);
        let keep = |card: &str| {
            let args = json!({"card": card}).to_string().into();
            plain_request(&wallet, Operation::Write(Call { method: "keep".into(), args }))
        };
        let key = Some(IdempotencyKey { text: "a key".into(), sequence: 0 });
        answer(&mut sim, gateway, Request { key, ..keep(CARD) }).result.unwrap();
        delete(&mut sim, &wallet);
        // Its next user would draw the id to London.
        let abroad = sim.node("lon1");
        for _ in 0..50 {
            answer(&mut sim, abroad, keep("another")).result.unwrap();
        }
        assert!(!card_reaches_london(&mut sim));
        if is_freed {
            place(&mut sim, &wallet, Placement { confine: Some(vec![]), ..Placement::default() })
                .result
                .unwrap();
            assert!(card_reaches_london(&mut sim));
        } else {
            assert!(sim.run_until(secs(40 * 60), |sim| has_a_member_in_london(sim, shard)));
            assert!(!card_reaches_london(&mut sim));
        }
    }
}

#[test]
fn the_next_caller_of_a_deleted_id_draws_none_of_its_answers_abroad() {
    let keep = |card: &str| {
        Operation::Write(Call {
            method: "keep".into(),
            args: json!({"card": card}).to_string().into(),
        })
    };
    // The second is refused, and so leaves the id empty.
    let refused = Operation::Write(Call { method: "keep".into(), args: "{}".into() });
    let reached = [keep("another"), refused].map(|next_use| {
        let (mut sim, wallet) = with_a_confined_wallet();
        let (home, abroad) = (sim.node("nyc1"), sim.node("lon1"));
        let key = Some(IdempotencyKey { text: "a key".into(), sequence: 0 });
        answer(&mut sim, home, Request { key, ..plain_request(&wallet, keep(CARD)) })
            .result
            .unwrap();
        delete(&mut sim, &wallet);
        let birth_site = Some(sim.site("lon1"));
        for _ in 0..5 {
            answer(
                &mut sim,
                abroad,
                Request { birth_site, ..plain_request(&wallet, next_use.clone()) },
            );
        }
        card_reaches_london(&mut sim)
    });
    assert_eq!(reached, [false; 2]);
}

#[test]
fn a_repair_copies_no_unfinished_effect_of_a_deleted_confined_object() {
    let (mut sim, wallet) = with_a_confined_wallet();
    let gateway = sim.node("nyc1");
    sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    write(&mut sim, gateway, &wallet, "pay", json!({"card": CARD}));
    sim.run_for(secs(1));
    delete(&mut sim, &wallet);
    sim.run_for(secs(20));
    assert!(stores_the_card(&sim, sim.owner(&wallet).unwrap()), "the effect has ended");
    sim.crash(sim.node("nyc5"));
    assert!(!card_reaches_london(&mut sim));
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_an_id_that_was_confined_first_is_born_at_its_callers_site() {
    let mut sim = cluster(&[5, 5], 1);
    let register = object_key("register", &id_registered_in(&sim, "register", "nyc"));
    confine_to_nyc(&mut sim, &register);
    let site = if inspect(&mut sim, &register).site == "nyc1" { "nyc2" } else { "nyc1" };
    let gateway = sim.node(site);
    write(&mut sim, gateway, &register, "put", json!({"value": 1}));
    sim.run_for(secs(5));
    assert_eq!(inspect(&mut sim, &register).site, site, "KNOWN BUG: any order settles its place");
}
