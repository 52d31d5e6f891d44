//! A pin does not outlast its site's only node.

use roost_sim::{ms, secs};

use super::setup::{cluster, register_in};
use crate::put;
use crate::raw::inspect;

// A site's only node dies, and is removed before its replacement has joined.
#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_pinned_object_returns_to_its_site_once_its_node_is_replaced() {
    let mut sim = cluster(&[6], 1);
    let (register, dead) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    sim.crash(dead);
    let replacement = sim.add_node(sim.site("nyc1"));
    sim.crash(replacement);
    sim.retire(dead);
    sim.run_for(secs(20));
    sim.revive(replacement);
    sim.enlist(replacement);
    sim.eventually(secs(30), |sim| sim.try_remove(dead).then_some(()).ok_or("it stays".into()));
    for value in 0..300 {
        put(&mut sim, replacement, &register, value);
        sim.run_for(ms(100));
    }
    let site = inspect(&mut sim, &register.key).site;
    assert!(site == "nyc1", "KNOWN BUG: it is pinned in {site}");
}
