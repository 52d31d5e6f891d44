//! An effect stays listed as failed while its next run is under way, and nothing may pass that run.

use roost_sim::Hazards;

use super::*;
use crate::repeated_effects::{await_stage, check_out, open_sale, order as checkout};

/// The charge has crashed, and is now in a run of 8 s. Also returns its number.
fn charging_again() -> (Sim, u64) {
    let mut sim = open_sale();
    flaw_every_build(&mut sim, Flaw { class: None, name: "charge", panics: true });
    check_out(&mut sim);
    sim.run_for(secs(5));
    let number = only_failed(&mut sim, &checkout()).number;
    flaw_every_build(&mut sim, Flaw { class: None, name: "another", panics: true });
    sim.set_hazards(Hazards { effect_time: Some(secs(8)), ..Hazards::default() });
    order(&mut sim, &checkout(), FailedOrder::Retry(number)).unwrap();
    sim.run_for(secs(1));
    assert_eq!(sim.payments().charges(checkout().id()), 1);
    (sim, number)
}

#[test]
fn a_new_owner_waits_out_the_run_of_an_effect_that_once_crashed() {
    let (mut sim, number) = charging_again();
    let runs = |sim: &mut Sim| crate::raw::inspect(sim, &checkout()).effects[0].runs;
    let before = runs(&mut sim);
    for site in ["nyc1", "nyc2"] {
        let moving = sim.begin_move(sim.node("nyc4"), &checkout(), sim.site(site));
        sim.wait_for(moving);
        order(&mut sim, &checkout(), FailedOrder::Retry(number)).unwrap();
        sim.run_for(secs(1));
    }
    assert_eq!(runs(&mut sim), before);
    await_stage(&mut sim, &["sold"]);
}

#[test]
fn a_callback_hears_of_a_discard_only_once_the_run_must_have_ended() {
    let (mut sim, number) = charging_again();
    order(&mut sim, &checkout(), FailedOrder::Discard(number)).unwrap();
    sim.run_for(secs(5));
    let gateway = sim.node("nyc4");
    assert_eq!(read(&mut sim, gateway, &checkout(), "status", json!({}))["stage"], "paying");
    await_stage(&mut sim, &["refunded"]);
}
