//! Data that stays outside its object's confinement.

use roost_sim::{object_key, secs};
use serde_json::json;

use super::setup::cluster;
use crate::confinements::{CARD, stores_the_card};
use crate::raw::{confine_to_nyc, inspect, write};

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_confinement_asks_an_absent_spare_that_has_the_rows() {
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
    assert!(asked.contains(&spare), "KNOWN BUG: only today's usual members are asked");
}
