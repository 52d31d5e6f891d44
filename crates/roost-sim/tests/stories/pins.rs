//! A pin names a site, even while that has no node.

use roost_core::ids::NodeId;
use roost_sim::{Object, Sim, ms, secs};

use crate::known_bugs::setup::{cluster, pin, register_in};
use crate::put;
use crate::raw::inspect;

/// The only node of `nyc1` dies, and is removed before its replacement has joined. Returns the site
/// of a register that was pinned there, after 30 s of writes from the replacement.
fn site_after_replacement(meanwhile: impl FnOnce(&mut Sim, &Object, NodeId)) -> String {
    let mut sim = cluster(&[6], 1);
    let (register, dead) = (register_in(&mut sim, "nyc1"), sim.node("nyc1"));
    sim.crash(dead);
    let replacement = sim.add_node(sim.site("nyc1"));
    sim.crash(replacement);
    sim.retire(dead);
    sim.run_for(secs(20));
    let gateway = sim.node("nyc3");
    meanwhile(&mut sim, &register, gateway);
    sim.revive(replacement);
    sim.enlist(replacement);
    sim.eventually(secs(30), |sim| sim.try_remove(dead).then_some(()).ok_or("it stays".into()));
    for value in 0..300 {
        put(&mut sim, replacement, &register, value);
        sim.run_for(ms(100));
    }
    inspect(&mut sim, &register.key).site
}

#[test]
fn a_pinned_object_returns_to_its_site_once_its_node_is_replaced() {
    assert_eq!(site_after_replacement(|_, _, _| {}), "nyc1");
    assert_eq!(site_after_replacement(|sim, register, at| put(sim, at, register, 2)), "nyc1");
}

#[test]
fn an_object_that_is_pinned_anew_next_door_stays_there() {
    let mut neighbour = String::new();
    let site = site_after_replacement(|sim, register, _| {
        neighbour = inspect(sim, &register.key).site;
        pin(sim, &register.key, &neighbour);
    });
    assert!(site == neighbour && site != "nyc1", "{site}");
}
