//! A node that hears everybody, and is heard by nobody, says that it is ill.

use roost_sim::{Sim, ms, secs};

use crate::known_bugs::setup::{cluster, is_healthy, nodes_in, three_metros};

// Nothing that a far site sends arrives, though it hears everybody.
#[test]
fn an_outbound_cut_shows_in_a_nodes_health_within_two_seconds() {
    let mut sim = cluster(&[5, 1], 2);
    let (far, near) = (nodes_in(&sim, "lon"), nodes_in(&sim, "nyc"));
    let mut longest = ms(0);
    // The cut falls at several points between two heartbeats.
    for phase in 0..6 {
        sim.run_for(secs(20) + ms(100 * phase));
        assert!(far.iter().all(|&id| is_healthy(&sim, id)));
        let cut_at = sim.now();
        sim.cut_one_way(&far, &near);
        assert!(sim.run_until(secs(9), |sim| far.iter().all(|&id| !is_healthy(sim, id))));
        longest = longest.max(sim.now() - cut_at);
        sim.mend_links();
    }
    assert!(longest <= secs(2), "it showed after {longest:?}");
}

// London follows wide shards that New York leads.
#[test]
fn a_node_is_in_touch_while_its_own_metro_hears_it() {
    let mut sim = three_metros(1);
    let london = nodes_in(&sim, "lon");
    let is_in_touch = |sim: &Sim, id| {
        sim.core(id).is_some_and(|node| node.shards().check_contact(node.context()).is_ok())
    };
    sim.run_for(secs(5));
    sim.cut_one_way(&london, &sim.others(&london));
    assert!(!sim.run_until(secs(5), |sim| !london.iter().all(|&id| is_in_touch(sim, id))));
    assert!(!london.iter().all(|&id| is_healthy(&sim, id)));
    sim.cut_one_way(&london[..1], &london[1..]);
    assert!(sim.run_until(secs(3), |sim| !is_in_touch(sim, london[0])));
    assert!(!sim.run_until(secs(20), |sim| is_in_touch(sim, london[0])));
}
