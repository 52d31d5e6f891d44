//! A node that hears everybody, and is heard by nobody, says that it is ill.

use roost_sim::{ms, secs};

use crate::known_bugs::setup::{cluster, is_healthy, nodes_in};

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
