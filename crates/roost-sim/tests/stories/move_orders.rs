//! Move orders return, and hold their object.

use roost_sim::{Class, Flood, Object, secs};

use crate::known_bugs::setup::cluster;
use crate::put;
use crate::raw::inspect;

/// Orders a log of so many MiB to two sites, a second apart, and repeats each order when it fails.
fn both_orders_return(mebibytes: usize) -> bool {
    let mut sim = cluster(&[5, 5], 1);
    let home = sim.node("nyc1");
    let mut flood = Flood::begin(&mut sim, home, mebibytes);
    flood.values_per_second = 1;
    let (log, mut orders) = (flood.log.clone(), Vec::new());
    for site in ["lon1", "nyc3"].map(|site| sim.site(site)) {
        orders.push((site, sim.begin_move(home, &log, site)));
        flood.run_for(&mut sim, secs(1));
    }
    flood.run_until(&mut sim, secs(45), |sim| {
        orders.retain_mut(|(site, order)| match sim.poll(*order).flatten() {
            Some(response) if response.answer.is_ok() => false,
            Some(_) => {
                *order = sim.begin_move(home, &log, *site);
                true
            }
            None => true,
        });
        orders.is_empty()
    })
}

// Each move takes 7 to 10 s, so tries that their callers have given up still wait for its end.
#[test]
fn two_move_orders_for_a_large_object_both_return() {
    let stuck = [210, 230, 290].into_iter().find(|&mebibytes| !both_orders_return(mebibytes));
    assert!(stuck.is_none(), "they undo each other at {stuck:?} MiB");
}

// The order names the site where the object is, and London then writes to it.
#[test]
fn demand_leaves_an_object_for_seven_seconds_after_an_order_to_stay() {
    let mut sim = cluster(&[5, 5], 1);
    let (register, home) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, home, &register, 1);
    let order = sim.begin_move(home, &register.key, sim.site("nyc1"));
    assert!(sim.wait_for(order).unwrap().answer.is_ok());
    let (end, london) = (sim.now() + secs(6), sim.node("lon1"));
    while sim.now() < end {
        put(&mut sim, london, &register, 2);
    }
    let site = inspect(&mut sim, &register.key).site;
    assert!(site == "nyc1", "it is in {site} after 6 s");
}
