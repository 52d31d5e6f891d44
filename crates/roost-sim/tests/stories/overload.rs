//! An object with more calls than time shares it among its callers, and says what it refuses.

use roost_sim::{Ask, Call, ms, secs};

use crate::raw::confine_to_nyc;
use crate::{cluster_with_register, holds};

#[test]
fn a_watch_whose_every_poll_is_refused_says_that_it_is_stalled() {
    let (mut sim, register, owner) = cluster_with_register();
    confine_to_nyc(&mut sim, &register.key);
    let watch = sim.watch(sim.node("lon1"), &register, Call::Get);
    sim.run_for(secs(1));
    sim.demand_answers_but_from(&[owner]);
    sim.slow_down("put", secs(12));
    sim.begin(owner, Ask::new(&register, Call::Put { value: 2 }));
    // Each arrival makes the owner refuse what has waited too long, so no poll times out.
    for _ in 0..80 {
        sim.begin(owner, Ask::new(&register, Call::Get));
        sim.run_for(ms(100));
    }
    assert!(sim.is_stalled(watch));

    assert!(sim.run_until(secs(10), |sim| !sim.is_stalled(watch)));
    assert_eq!(sim.watched(watch), holds(2));
    sim.slow_down("put", ms(0));
    sim.finish();
}
