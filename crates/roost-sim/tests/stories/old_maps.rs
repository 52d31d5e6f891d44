//! A node whose map is behind hears of sites, nodes and shards that it does not know, and carries on.

use roost_sim::{Ask, Call, Class, Object, Seed, Sim, Traffic, metros, ms, secs};

use crate::put;
use crate::snapshots::warm;

#[test]
fn a_read_names_no_owner_that_the_nodes_map_lacks() {
    let mut sim = Sim::new(Seed(7));
    let behind = ["lon1", "lon2", "lon3", "lon4"].map(|site| sim.node(site));
    let (register, writer) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, writer, &register, 1);
    sim.keep_old_map(behind[0]);
    let site = sim.add_site("nyc6", sim.site("nyc3"));
    let joining = sim.add_node(site);
    sim.enlist(joining);
    sim.run_for(secs(5));
    warm(&mut sim, &behind, &register);
    sim.begin_move(writer, &register.key, site);
    let mut answered = 0;
    for _ in 0..100 {
        let reads = behind.map(|node| sim.begin(node, Ask::new(&register, Call::Get).snapshot()));
        sim.run_for(ms(50));
        let Some(Some(response)) = sim.poll(reads[0]) else { continue };
        assert_ne!(response.owner, Some(site));
        answered += u32::from(sim.owner(&register.key) == Some(joining));
    }
    assert!(answered > 50, "{answered}");
    sim.finish();
}

#[test]
fn nodes_that_miss_a_new_site_carry_on_under_load() {
    for seed in 0..6 {
        let world: &[usize] = [&[5][..], &[5, 5], &[3, 2, 1]][seed as usize % 3];
        let mut sim = Sim::in_world(Seed(seed), &metros(world), 1 + u16::from(seed % 4 == 3));
        let mut traffic = Traffic::random(&mut sim);
        traffic.mix.snapshots = 0.5;
        traffic.run_for(&mut sim, secs(1));
        let [behind, beside, leaving] = [(); 3].map(|()| sim.any_node());
        sim.keep_old_map(behind);
        let site = sim.add_site("new", sim.site_of(beside));
        let joining = sim.add_node(site);
        traffic.run_for(&mut sim, secs(5));
        if sim.try_enlist(joining) && leaving != behind {
            sim.retire(leaving);
        }
        for object in traffic.objects().to_vec() {
            sim.begin_move(joining, &object.key, site);
            traffic.run_for(&mut sim, ms(200));
        }
        traffic.run_for(&mut sim, secs(8));
        sim.heal();
        sim.enlist(joining);
        sim.finish();
    }
}
