//! Writers that are slowed for a copy make their shard say that it is behind, though its node is idle.

use roost_sim::{Class, CpuCosts, Flood, Object, Traffic, ms, secs};

use crate::known_bugs::setup::cluster;

// Two members lose their disks while a log is written about as fast as it can be copied.
#[test]
fn an_idle_node_keeps_its_shards_while_writers_are_slowed_for_a_copy() {
    let mut sim = cluster(&[5], 1);
    sim.charge_for_cpu(CpuCosts::DETAILED);
    let gateway = sim.node("nyc1");
    let mut flood = Flood::begin(&mut sim, gateway, 150);
    let others =
        Vec::from_iter((0..8).map(|it| Object::new(Class::Register, &format!("r{it}@nyc1"))));
    let mut traffic = Traffic::to(&others);
    traffic.max_gap = ms(2);
    (flood.values_per_second, flood.traffic) = (30, Some(traffic));
    for id in ["nyc4", "nyc5"].map(|site| sim.node(site)) {
        sim.destroy(id);
        sim.revive(id);
    }
    flood.run_for(&mut sim, secs(20));
    assert!(sim.total(|counters| counters.writers_slowed) > 0, "no writer was slowed");
    let spread = sim.total(|counters| counters.shards_spread);
    assert!(spread == 0, "{spread} shards were handed over for load");
}
