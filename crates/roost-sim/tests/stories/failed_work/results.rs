//! No effect waits for a timeout because its node has dropped another's run.

use roost_sim::{ms, secs};
use serde_json::json;

use super::builds::good;
use super::{ann, cluster_of, tell};
use crate::raw::write_request;

#[test]
fn a_deposed_leader_frees_the_places_of_runs_that_never_began() {
    let mut sim = cluster_of(good());
    tell(&mut sim, &ann(), "hire", json!({}));
    let owner = sim.owner(&ann()).unwrap();
    sim.isolate(&[owner]);
    sim.begin_request(owner, write_request(&ann(), "mail_all", json!({"from": 0, "count": 50})));
    let places_taken = [ms(50), secs(3)].map(|wait| {
        sim.run_for(wait);
        let core = sim.core(owner).unwrap();
        core.owners().effects(core.context().now.instant).running
    });
    assert_eq!(places_taken, [50, 0]);
}
