//! Data that stays outside its object's confinement.

use std::time::Duration;

use roost_sim::{object_key, secs};
use serde_json::json;

use super::setup::{cluster, nodes_in};
use crate::confinements::{CARD, stores_the_card};
use crate::raw::{confine_to_nyc, inspect, write};

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_member_that_is_away_keeps_no_rows_of_an_object_that_has_been_confined() {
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
    assert!(!stores_the_card(&sim, away), "KNOWN BUG: the order waits for no member that is away");
}
