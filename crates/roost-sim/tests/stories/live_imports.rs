//! An import into a live cluster raises every version, and must not pass for a restore of an order.

use roost_core::request::Operation;
use roost_sim::{Backup, Hazards, Sim, plain_request, secs};
use serde_json::json;

use crate::raw::answer;
use crate::repeated_effects::{
    await_stage, check_out, check_out_too_slowly, hold, open_sale, order, restore,
    seats_and_charges,
};

fn delete_order(sim: &mut Sim) {
    answer(sim, sim.node("nyc4"), plain_request(&order(), Operation::Delete)).result.unwrap();
}

fn begin_slow_payment(sim: &mut Sim) {
    sim.set_hazards(Hazards { effect_time: Some(secs(2)), ..Hazards::default() });
    check_out(sim);
    await_stage(sim, &["paying"]);
}

fn file_of_nothing(sim: &mut Sim) -> Backup {
    let mut backup = sim.export();
    backup.objects.clear();
    backup
}

#[test]
fn an_order_is_sold_though_a_file_that_has_it_is_imported_as_it_pays() {
    let mut sim = open_sale();
    begin_slow_payment(&mut sim);
    let backup = sim.export();
    assert_eq!(sim.import(&backup), 0);
    assert_eq!(seats_and_charges(&mut sim), (json!(1), 1));
}

// In a restored hall it pays in several slow steps. If its id was restored too and then deleted, the
// receipt is with the registrar when the order starts.
#[test]
fn an_order_is_sold_though_other_objects_are_imported_as_it_pays() {
    for was_restored in [false, true] {
        let mut sim = open_sale();
        if was_restored {
            check_out_too_slowly(&mut sim);
        }
        let backup = sim.export();
        let mut sim = restore(sim, &backup);
        delete_order(&mut sim);
        sim.run_for(secs(1200));

        hold(&mut sim);
        let nothing = file_of_nothing(&mut sim);
        begin_slow_payment(&mut sim);
        sim.import(&nothing);
        await_stage(&mut sim, &["sold"]);
    }
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_so_is_one_whose_checkout_is_deleted_as_it_pays() {
    let mut sim = open_sale();
    let nothing = file_of_nothing(&mut sim);
    begin_slow_payment(&mut sim);
    sim.import(&nothing);
    delete_order(&mut sim);
    sim.run_for(secs(20));
    assert!(sim.payments().standing_charges(order().id()) == 1, "KNOWN BUG: it was refunded");
}
