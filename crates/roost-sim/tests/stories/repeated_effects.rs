//! After a restore, work that the old cluster went on to do is done again, and must count once.

use std::collections::{HashMap, HashSet};

use roost_core::ids::ObjectKey;
use roost_core::owner::backup::PageNumber;
use roost_core::request::{IdempotencyKey, Operation, Request};
use roost_sdk::{App, Class, Effect, State, Table, Turn, class, data};
use roost_sim::{Backup, Hazards, Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, read, write, write_request};
use crate::restart_in_turn;

pub fn hall() -> ObjectKey {
    object_key("seatmap", "gig")
}

pub fn order() -> ObjectKey {
    object_key("checkout", "ada~1")
}

/// Ada is admitted, and holds the only seat.
pub fn admit_and_hold(sim: &mut Sim) {
    admit_and_hold_among(sim, 1);
}

pub fn admit_and_hold_among(sim: &mut Sim, seats: u64) {
    let (gateway, queue) = (sim.node("nyc4"), object_key("queue", "gig"));
    write(sim, gateway, &hall(), "create", json!({"seats": seats}));
    write(sim, gateway, &queue, "join", json!({"buyer": "ada"}));
    write(sim, gateway, &queue, "admit", json!({"count": 1}));
    hold(sim);
}

pub fn hold(sim: &mut Sim) {
    let hold = json!({"buyer": "ada", "seats": [0], "ttl_ms": 600_000});
    write(sim, sim.node("nyc4"), &hall(), "hold", hold);
}

pub fn open_sale() -> Sim {
    open_sale_of(1)
}

pub fn open_sale_of(seats: u64) -> Sim {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    admit_and_hold_among(&mut sim, seats);
    sim
}

pub fn check_out(sim: &mut Sim) {
    sim.expect_another_order(order().id());
    let key = Some(IdempotencyKey { text: "k1".to_owned(), sequence: 0 });
    let start = json!({"sale": "gig", "seats": [0], "card": "visa"});
    let request = Request { key, ..write_request(&order(), "start", start) };
    answer(sim, sim.node("nyc4"), request).result.unwrap();
}

#[track_caller]
pub fn await_stage(sim: &mut Sim, stages: &[&str]) {
    sim.eventually(secs(60), |sim| {
        let status = read(sim, sim.node("nyc4"), &order(), "status", json!({}));
        let is_there = stages.iter().any(|stage| status["stage"] == *stage);
        if is_there { Ok(()) } else { Err(format!("the order is {status}")) }
    });
}

pub fn restore_shut(old: Sim, backup: &Backup) -> Sim {
    let mut sim = old.into_successor(&metros(&[5]), secs(5));
    sim.import_shut(backup);
    sim
}

pub fn restore(old: Sim, backup: &Backup) -> Sim {
    let mut sim = restore_shut(old, backup);
    sim.resume_tenant("default", json!({})).unwrap();
    sim
}

/// Once the order has ended: the seats that are sold, and the charges that were not refunded.
pub fn seats_and_charges(sim: &mut Sim) -> (Value, usize) {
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

#[test]
fn a_sale_outlasts_ten_seconds_in_which_the_bank_fails_each_request_at_once() {
    let mut sim = open_sale();
    sim.set_hazards(Hazards { failed_effect: 1.0, effect_time: Some(ms(5)), ..Hazards::default() });
    check_out(&mut sim);
    sim.run_for(secs(10));
    sim.heal();
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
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

/// A write to the hall that leaves Ada's hold as it was.
fn hold_again(sim: &mut Sim) {
    let gateway = sim.node("nyc4");
    write(sim, gateway, &hall(), "release", json!({"buyer": "ada", "seats": [0]}));
    hold(sim);
}

#[test]
fn a_checkout_that_is_repeated_after_each_of_two_restores_is_paid_for_once() {
    let mut sim = open_sale();
    let mut backup = sim.export();
    for _ in 0..2 {
        check_out(&mut sim);
        assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
        sim = restore(sim, &backup);
        hold_again(&mut sim);
        backup = sim.export();
    }
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

/// Sells the order in a restored cluster, and again in one that is restored after it.
fn charges_after_two_restores(is_exported_again: bool) -> usize {
    let mut sim = open_sale();
    let first = sim.export();
    let mut sim = restore(sim, &first);
    let second = if is_exported_again { sim.export() } else { first };
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);
    let mut sim = restore(sim, &second);
    check_out(&mut sim);
    seats_and_charges(&mut sim).1
}

#[test]
fn a_checkout_is_paid_for_once_if_the_file_was_taken_before_a_restored_halls_first_write() {
    assert_eq!(charges_after_two_restores(true), 1);
}

#[test]
fn a_checkout_is_paid_for_once_if_one_file_is_restored_twice() {
    assert_eq!(charges_after_two_restores(false), 1);
}

fn check_out_in_a_short_outage(sim: &mut Sim) {
    sim.set_hazards(Hazards { failed_effect: 1.0, effect_time: Some(ms(5)), ..Hazards::default() });
    check_out(sim);
    sim.run_for(secs(2));
    sim.heal();
}

#[test]
fn a_checkout_that_is_repeated_in_a_short_outage_is_paid_for_once() {
    let mut sim = open_sale();
    let backup = sim.export();
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = restore(sim, &backup);
    check_out_in_a_short_outage(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

/// Makes the file's halls like those of an earlier release.
fn remove_names_of_halls(backup: &mut Backup) {
    for page in backup.objects.values_mut().flatten() {
        page.rows.retain(|(row, _)| !row.starts_with(b"dname\0"));
    }
}

#[test]
fn a_repeated_checkout_is_paid_for_once_in_a_hall_of_an_earlier_release() {
    let mut sim = open_sale();
    let mut backup = sim.export();
    remove_names_of_halls(&mut backup);
    // Page by page, so that it gets no row of lives.
    let mut sim = sim.into_successor(&metros(&[5]), secs(5));
    for (object, pages) in &backup.objects {
        let number = PageNumber { run: 1, index: 0 };
        sim.import_page(backup.id, object, pages[0].clone(), number).unwrap();
    }
    let backup = sim.export();
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    // With no name in its label, the listed charge may be another shop's.
    let mut sim = restore_shut(sim, &backup);
    assert_eq!(sim.resume_tenant("default", json!({})).unwrap_err().refusal(), Some("unsure"));
    sim.resume_tenant("default", json!({"lost_sales": ["gig"]})).unwrap();
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

// The second hall's order has the id and the seats of the first's, and is refunded.
#[test]
fn a_refund_in_a_hall_undoes_no_sale_of_a_deleted_hall_with_its_id() {
    let mut sim = open_sale();
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);
    let gateway = sim.node("nyc4");
    for object in [order(), hall()] {
        answer(&mut sim, gateway, plain_request(&object, Operation::Delete)).result.unwrap();
    }
    write(&mut sim, gateway, &hall(), "create", json!({"seats": 1}));
    hold(&mut sim);
    start_too_slowly(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(0), 1));
}

#[test]
fn an_export_of_a_restored_hall_does_not_sell_on_a_charge_that_was_refunded() {
    let mut sim = open_sale();
    let monday = sim.export();
    let mut sim = restore(sim, &monday);
    let tuesday = sim.export();
    check_out_too_slowly(&mut sim);

    let mut sim = restore(sim, &tuesday);
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn imports_of_other_objects_do_not_hide_a_charge_from_a_later_restore() {
    let mut sim = open_sale();
    let (backup, mut nothing) = (sim.export(), sim.export());
    nothing.objects.clear();
    for other in ["ada~2", "ada~3"] {
        sim.import(&nothing);
        hold_again(&mut sim);
        // It gets no seat, but has the hall name a payment.
        let start = json!({"sale": "gig", "seats": [1], "card": "visa"});
        let gateway = sim.node("nyc4");
        write(&mut sim, gateway, &object_key("checkout", other), "start", start);
        sim.run_for(secs(5));
    }
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

/// Has the order's id pay and be refunded `tries` times after the export, and then buy.
fn repeat_an_order_whose_id_was_used(tries: usize) -> (Value, usize) {
    let mut sim = open_sale();
    let (backup, gateway) = (sim.export(), sim.node("nyc4"));
    for _ in 0..tries {
        check_out_too_slowly(&mut sim);
        answer(&mut sim, gateway, plain_request(&order(), Operation::Delete));
        hold(&mut sim);
    }
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    seats_and_charges(&mut sim)
}

#[test]
fn a_repeated_checkout_is_paid_for_once_though_its_id_was_used_again_after_the_export() {
    assert_eq!(repeat_an_order_whose_id_was_used(2), (json!(1), 1));
}

// The shop gives all of a buyer's orders one id, and deletes each when it has ended.
#[test]
fn a_repeated_checkout_is_paid_for_once_however_many_other_seats_its_id_has_bought() {
    let mut sim = open_sale_of(6);
    let (backup, gateway) = (sim.export(), sim.node("nyc4"));
    for seat in 1..=5 {
        let hold = json!({"buyer": "ada", "seats": [seat], "ttl_ms": 600_000});
        write(&mut sim, gateway, &hall(), "hold", hold);
        sim.expect_another_order(order().id());
        let start = json!({"sale": "gig", "seats": [seat], "card": "visa"});
        write(&mut sim, gateway, &order(), "start", start);
        await_stage(&mut sim, &["sold"]);
        answer(&mut sim, gateway, plain_request(&order(), Operation::Delete));
    }
    check_out(&mut sim);
    await_stage(&mut sim, &["sold"]);

    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

#[test]
fn a_repeated_checkout_is_paid_for_once_however_often_its_id_was_used() {
    let (seats, charges) = repeat_an_order_whose_id_was_used(3);
    assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
}

// Each cluster is restored from one file, and has an order of the same id and seats.
#[test]
fn orders_in_two_copies_of_a_hall_pay_under_references_of_their_own() {
    let mut sim = open_sale();
    let backup = sim.export();
    for copies in 1..=2 {
        sim = restore(sim, &backup);
        check_out(&mut sim);
        await_stage(&mut sim, &["sold"]);
        assert_eq!(sim.payments().charges(order().id()), copies);
    }
}

#[test]
fn orders_of_two_tenants_pay_under_references_of_their_own() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    admit_and_hold(&mut sim);
    let mut backup = sim.export();
    remove_names_of_halls(&mut backup);
    let of = |tenant, it: &ObjectKey| ObjectKey::new(tenant, it.class(), it.id()).unwrap();
    for (object, pages) in backup.objects.clone() {
        backup.objects.insert(of("south", &object), pages);
    }
    let mut sim = sim.into_successor(&metros(&[5]), secs(5));
    sim.import(&backup);
    for order in [order(), of("south", &order())] {
        sim.expect_another_order(order.id());
        let (gateway, start) =
            (sim.node("nyc4"), json!({"sale": "gig", "seats": [0], "card": "visa"}));
        write(&mut sim, gateway, &order, "start", start);
        sim.run_for(secs(10));
        assert_eq!(read(&mut sim, gateway, &order, "status", json!({}))["stage"], "sold");
    }
    assert_eq!(sim.payments().standing_charges(order().id()), 2);
}

/// The lock lapses before the bank answers, so the order is charged and refunded.
fn start_too_slowly(sim: &mut Sim) {
    sim.expect_another_order(order().id());
    sim.set_hazards(Hazards { effect_time: Some(secs(2)), ..Hazards::default() });
    let start = json!({"sale": "gig", "seats": [0], "card": "visa", "pay_within_ms": 1});
    let gateway = sim.node("nyc4");
    write(sim, gateway, &order(), "start", start);
}

pub fn check_out_too_slowly(sim: &mut Sim) {
    start_too_slowly(sim);
    assert_eq!(seats_and_charges(sim), (json!(0), 0));
}

// One file is restored twice, and the first of those clusters charges and refunds the order.
#[test]
fn a_checkout_is_not_sold_on_a_charge_that_an_earlier_restore_refunded() {
    let mut sim = open_sale();
    let backup = sim.export();
    let mut sim = restore(sim, &backup);
    check_out_too_slowly(&mut sim);

    let mut sim = restore(sim, &backup);
    check_out(&mut sim);
    let (seats, charges) = seats_and_charges(&mut sim);
    assert!(seats == charges, "{seats} seats are sold, and {charges} charges stand");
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

#[data]
pub struct ListedBill {
    token: u64,
    list: Vec<u64>,
}

impl Effect for ListedBill {
    const NAME: &'static str = "listed_bill";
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

    pub fn bill_each_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.send_each(lines));
    }

    pub fn bill_in_order_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.send_in_order(lines));
    }

    pub fn bill_lists_in_a_minute(&mut self, turn: &mut Turn<Self>, lines: u64) {
        turn.set_timer("bill", turn.now() + secs(60), Self::CALL.bill_lists(lines));
    }

    #[roost(internal)]
    fn send_in_order(&mut self, turn: &mut Turn<Self>, lines: u64) {
        for (line, any_id) in (0..).zip((0..lines).collect::<HashSet<_>>()) {
            turn.send("books", Self::CALL.bill_with_id(any_id, line));
        }
    }

    #[roost(internal)]
    fn bill_with_id(&mut self, turn: &mut Turn<Self>, id: u64, token: u64) {
        self.lines.insert(&id.to_string(), &token);
        self.bill_one(turn, token);
    }

    #[roost(internal)]
    fn bill_lists(&mut self, turn: &mut Turn<Self>, lines: u64) {
        for token in 0..lines {
            let list = (0..lines).collect::<HashSet<_>>().into_iter().collect();
            turn.run(ListedBill { token, list });
        }
    }

    #[roost(internal)]
    fn send_each(&mut self, turn: &mut Turn<Self>, lines: u64) {
        for line in (0..lines).collect::<HashSet<_>>() {
            turn.send("books", Self::CALL.bill_one(line));
        }
    }

    #[roost(internal)]
    fn bill_one(&mut self, turn: &mut Turn<Self>, token: u64) {
        turn.run(Bill { token, lines: HashMap::new(), names: HashSet::new() });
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

/// The method sets a timer that is in the export, and that leads to 20 bills of `biller`.
fn keys_changed_by_a_restore(method: &str, biller: &str) -> usize {
    let keys_of_bills = |sim: &mut Sim| {
        sim.run_for(secs(65));
        let bills = inspect(sim, &object_key("account", biller)).effects;
        assert_eq!(bills.len(), 20);
        bills.into_iter().map(|bill| bill.key).collect::<HashSet<_>>()
    };
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (account, gateway) = (object_key("account", "ada"), sim.node("nyc4"));
    install_accounts(&mut sim);
    write(&mut sim, gateway, &account, method, json!({"lines": 20}));
    let backup = sim.export();
    let old_keys = keys_of_bills(&mut sim);

    let mut sim = sim.into_successor(&metros(&[5]), secs(5));
    install_accounts(&mut sim);
    sim.import(&backup);
    keys_of_bills(&mut sim).difference(&old_keys).count()
}

#[test]
fn effects_keep_their_keys_though_the_messages_that_led_to_them_carry_random_ids() {
    assert_eq!(keys_changed_by_a_restore("bill_in_order_in_a_minute", "books"), 0);
}

// Only an effect that is in the file keeps its key for sure. In these three, `after_restore` must reconcile.

// The timer walks a `HashSet`, and sends one object a message for each member.
#[test]
fn effects_get_new_keys_if_the_messages_that_led_to_them_change_their_order() {
    assert!(keys_changed_by_a_restore("bill_each_in_a_minute", "books") > 0);
}

#[test]
fn an_effect_gets_a_new_key_if_its_list_was_collected_from_a_hash_table() {
    assert!(keys_changed_by_a_restore("bill_lists_in_a_minute", "ada") > 0);
}

#[test]
fn a_lost_request_that_is_sent_again_gets_new_effect_keys() {
    let account = object_key("account", "ada");
    let bill = |sim: &mut Sim| {
        let key = Some(IdempotencyKey { text: "k1".to_owned(), sequence: 0 });
        let request = write_request(&account, "bill_in_a_minute", json!({"lines": 1}));
        answer(sim, sim.node("nyc4"), Request { key, ..request }).result.unwrap();
        key_of_bill(sim, &account)
    };
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    install_accounts(&mut sim);
    let backup = sim.export();
    let old_key = bill(&mut sim);

    let mut sim = restore(sim, &backup);
    install_accounts(&mut sim);
    assert_ne!(bill(&mut sim), old_key);
}
