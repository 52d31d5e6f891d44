//! After a restore, work that the old cluster went on to do is done again, and must count once.

use std::collections::{HashMap, HashSet};

use roost_core::ids::ObjectKey;
use roost_core::request::{IdempotencyKey, Request};
use roost_sdk::{App, Class, Effect, State, Table, Turn, class, data};
use roost_sim::{Backup, Hazards, Seed, Sim, metros, object_key, secs};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, read, write, write_request};
use crate::restart_in_turn;

fn hall() -> ObjectKey {
    object_key("seatmap", "gig")
}

fn order() -> ObjectKey {
    object_key("checkout", "ada~1")
}

/// Ada is admitted, and holds the only seat.
fn open_sale() -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (gateway, queue) = (sim.node("nyc4"), object_key("queue", "gig"));
    write(&mut sim, gateway, &hall(), "create", json!({"seats": 1}));
    write(&mut sim, gateway, &queue, "join", json!({"buyer": "ada"}));
    write(&mut sim, gateway, &queue, "admit", json!({"count": 1}));
    let hold = json!({"buyer": "ada", "seats": [0], "ttl_ms": 600_000});
    write(&mut sim, gateway, &hall(), "hold", hold);
    sim
}

fn check_out(sim: &mut Sim) {
    let key = Some(IdempotencyKey { text: "k1".to_owned(), sequence: 0 });
    let start = json!({"sale": "gig", "seats": [0], "card": "visa"});
    let request = Request { key, ..write_request(&order(), "start", start) };
    answer(sim, sim.node("nyc4"), request).result.unwrap();
}

#[track_caller]
fn await_stage(sim: &mut Sim, stages: &[&str]) {
    sim.eventually(secs(60), |sim| {
        let status = read(sim, sim.node("nyc4"), &order(), "status", json!({}));
        let is_there = stages.iter().any(|stage| status["stage"] == *stage);
        if is_there { Ok(()) } else { Err(format!("the order is {status}")) }
    });
}

fn restore(old: Sim, backup: &Backup) -> Sim {
    let mut sim = old.into_successor(&metros(&[5]), secs(5));
    sim.import(backup);
    sim
}

/// Once the order has ended: the seats that are sold, and the charges that were not refunded.
fn seats_and_charges(sim: &mut Sim) -> (Value, usize) {
    await_stage(sim, &["sold", "failed", "refunded"]);
    sim.run_for(secs(10));
    let counts = read(sim, sim.node("nyc4"), &hall(), "counts", json!({}));
    (counts["sold"].clone(), sim.payments().standing_charges(order().id()))
}

// The checkout comes after the export, and is sent again under its key after the restore.
#[test]
fn a_keyed_checkout_that_is_repeated_after_a_restore_is_paid_for_once() {
    let mut sim = open_sale();
    let backup = sim.export();
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    let (seats, charges) = seats_and_charges(&mut sim);
    assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
}

// The export has the order as it pays, and the old cluster then gives up and refunds it.
#[test]
fn a_restored_order_is_not_sold_on_a_charge_that_was_refunded() {
    let mut sim = open_sale();
    // The bank acts on each request, and its answer is lost.
    sim.set_hazards(Hazards {
        failed_effect: 1.0,
        effect_time: Some(secs(4)),
        ..Hazards::default()
    });
    check_out(&mut sim);
    await_stage(&mut sim, &["paying"]);
    let backup = sim.export();
    await_stage(&mut sim, &["refunding"]);
    sim.heal();
    await_stage(&mut sim, &["refunded"]);

    let (seats, charges) = seats_and_charges(&mut restore(sim, &backup));
    assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
}

/// Checks out while the bank acts on each request, and its answer is lost.
fn check_out_and_be_refunded(sim: &mut Sim) {
    sim.set_hazards(Hazards { failed_effect: 1.0, ..Hazards::default() });
    check_out(sim);
    await_stage(sim, &["refunding"]);
    sim.heal();
    await_stage(sim, &["refunded"]);
}

#[test]
fn a_repeated_checkout_pays_anew_if_the_old_cluster_refunded_it() {
    let mut sim = open_sale();
    let backup = sim.export();
    check_out_and_be_refunded(&mut sim);

    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn a_repeated_checkout_whose_hold_has_lapsed_gets_its_money_back() {
    let mut sim = open_sale();
    let backup = sim.export();
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = sim.into_successor(&metros(&[5]), secs(700));
    sim.import(&backup);
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(0), 0));
}

#[test]
fn a_checkout_that_is_repeated_after_each_of_two_restores_is_paid_for_once() {
    for is_exported_again in [false, true] {
        let mut sim = open_sale();
        let mut backup = sim.export();
        for _ in 0..2 {
            check_out(&mut sim);
            assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
            sim = restore(sim, &backup);
            if is_exported_again {
                backup = sim.export();
            }
        }
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
    }
}

// One file is restored twice, and the first of those clusters charges and refunds the order.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_checkout_is_not_sold_on_a_charge_that_an_earlier_restore_refunded() {
    let mut sim = open_sale();
    let backup = sim.export();
    let mut sim = restore(sim, &backup);
    // The lock lapses before the bank answers.
    sim.set_hazards(Hazards { effect_time: Some(secs(4)), ..Hazards::default() });
    let start = json!({"sale": "gig", "seats": [0], "card": "visa", "pay_within_ms": 1});
    let gateway = sim.node("nyc4");
    write(&mut sim, gateway, &order(), "start", start);
    assert_eq!(seats_and_charges(&mut sim), (json!(0), 0));

    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    let (seats, charges) = seats_and_charges(&mut sim);
    assert!(seats == charges, "KNOWN BUG: {seats} seats are sold, and {charges} charges stand");
}

#[data]
pub struct Bill {
    /// The simulator plays the handler of any effect that has one.
    token: u64,
    /// Here nothing shows that it is a map.
    #[serde(flatten)]
    lines: HashMap<String, u64>,
    names: HashSet<String>,
}

impl Effect for Bill {
    const NAME: &'static str = "bill";
    type Output = ();
}

#[derive(State)]
struct Account {
    lines: Table<String, u64>,
}

#[class]
impl Account {
    pub fn bill_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        (0..lines).for_each(|line| self.lines.insert(&line.to_string(), &line));
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.bill());
    }

    #[roost(internal)]
    fn bill(&mut self, turn: &mut Turn<Self>) {
        let names = self.lines.iter().map(|(name, _)| name).collect();
        turn.run(Bill { token: 0, lines: self.lines.iter().collect(), names });
    }
}

fn install_accounts(sim: &mut Sim) {
    sim.install(App::new().with_class::<Account>());
    restart_in_turn(sim);
    // An effect shows its key only until it ends.
    sim.set_hazards(Hazards { effect_time: Some(secs(600)), ..Hazards::default() });
}

fn key_of_bill(sim: &mut Sim, account: &ObjectKey) -> String {
    sim.run_for(secs(65));
    let [bill] = inspect(sim, account).effects.try_into().unwrap();
    bill.key
}

// A timer in the export starts an effect with a `HashMap`, too large to come twice in one order.
#[test]
fn an_effect_with_equal_arguments_keeps_its_key_after_a_restore() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (account, gateway) = (object_key("account", "ada"), sim.node("nyc4"));
    install_accounts(&mut sim);
    write(&mut sim, gateway, &account, "bill_in_a_minute", json!({"lines": 100}));
    let backup = sim.export();
    let old_key = key_of_bill(&mut sim, &account);

    let mut sim = sim.into_successor(&metros(&[5]), secs(5));
    install_accounts(&mut sim);
    sim.import(&backup);
    let new_key = key_of_bill(&mut sim, &account);
    assert!(old_key == new_key, "the bill ran under {old_key} and under {new_key}");
}
