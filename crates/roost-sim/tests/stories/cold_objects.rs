//! A site's first request for a nearby object, whose registrar is overseas.

use roost_core::cluster::{Regions, Slot};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::{get, holds, put, time_to_put};

/// Registers in `nyc1`, of which `nyc6` to `nyc9` have no replica.
fn metro_with_registers(nodes_per_site: u16, count: usize) -> (Sim, Vec<Object>) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[9, 5]), nodes_per_site);
    let registers = overseas_ids(&sim, "price", count);
    write_all(&mut sim, &registers);
    (sim, registers)
}

fn overseas_ids(sim: &Sim, name: &str, count: usize) -> Vec<Object> {
    let registrar = |id: &Object| sim.map().shard_site(sim.map().registrar(Slot::of(&id.key)));
    let ids = (0..).map(|n| Object::new(Class::Register, &format!("{name}-{n}")));
    ids.filter(|id| registrar(id) >= sim.site("lon1")).take(count).collect()
}

fn write_all(sim: &mut Sim, registers: &[Object]) {
    let home = sim.node("nyc1");
    for register in registers {
        sim.begin(home, Ask::new(register, Call::Put { value: 1 }));
        sim.run_for(ms(1) / 10);
    }
    sim.run_for(secs(1));
}

/// No node of the site takes longer over its first write to the register than over its second.
#[track_caller]
fn assert_known_in(sim: &mut Sim, site: &str, register: &Object) {
    for gateway in sim.map().site(sim.site(site)).nodes.clone() {
        let first = time_to_put(sim, gateway, register, 2);
        let price = first.saturating_sub(time_to_put(sim, gateway, register, 3));
        assert!(price < ms(1), "{site} lost {price:?}");
    }
}

#[test]
fn an_object_is_known_to_every_node_near_it_before_any_has_used_it() {
    let (mut sim, registers) = metro_with_registers(3, 4);
    for (site, register) in ["nyc2", "nyc7", "nyc8", "nyc9"].into_iter().zip(&registers) {
        assert_known_in(&mut sim, site, register);
    }
    sim.finish();
}

#[test]
fn after_a_power_cut_a_node_fetches_every_page_of_its_neighbours_lists() {
    let (mut sim, registers) = metro_with_registers(1, 4000);
    sim.nodes().for_each(|id| sim.crash(id));
    sim.heal();
    sim.wait_until_healthy();
    sim.run_for(secs(5));
    registers.iter().step_by(200).for_each(|register| assert_known_in(&mut sim, "nyc9", register));
}

#[test]
fn a_node_that_missed_the_bulletins_is_answered_and_catches_up_at_its_next_fetch() {
    let (mut sim, _) = metro_with_registers(1, 1);
    let (deaf, registers) = (sim.node("nyc9"), overseas_ids(&sim, "missed", 2));
    sim.isolate(&[deaf]);
    write_all(&mut sim, &registers);
    sim.mend_links();
    sim.run_for(secs(5));
    assert_eq!(get(&mut sim, deaf, &registers[0]), holds(1));
    sim.run_for(secs(900));
    assert_known_in(&mut sim, "nyc9", &registers[1]);
    sim.finish();
}

#[test]
fn nodes_that_knew_an_object_abroad_hear_when_it_comes_near() {
    let (mut sim, _) = metro_with_registers(1, 1);
    let (register, abroad) = (&overseas_ids(&sim, "tour", 1)[0], sim.node("lon1"));
    let (member, stranger) = ("nyc2", "nyc9");
    put(&mut sim, abroad, register, 1);
    for gateway in [member, stranger].map(|site| sim.node(site)) {
        assert_eq!(sim.ask(gateway, Ask::new(register, Call::Get).snapshot()), holds(1));
    }
    let order = sim.begin_move(abroad, &register.key, sim.site("nyc1"));
    assert!(sim.wait_for(order).unwrap().answer.is_ok());
    sim.run_for(ms(50));
    assert_known_in(&mut sim, member, register);
    assert_known_in(&mut sim, stranger, register);
    sim.finish();
}

#[test]
fn a_first_request_for_a_far_object_waits_for_no_neighbour() {
    let (mut sim, _) = metro_with_registers(1, 1);
    let (register, gateway) = (&overseas_ids(&sim, "far", 1)[0], sim.node("nyc9"));
    let registrar = sim.registrar(&register.key).unwrap();
    put(&mut sim, registrar, register, 1);
    // It goes by way of its holder, which passes it on.
    let (map, mut regions) = (sim.map(), Regions::default());
    regions.follow(map);
    let holder = regions.holder(map, sim.site_of(gateway), &register.key).unwrap();
    let one_way = |from, to| map.rtt(sim.site_of(from), sim.site_of(to)) / 2;
    let way = one_way(gateway, holder) + one_way(holder, registrar);
    let detour = way - one_way(gateway, registrar);

    let turns = |sim: &Sim| sim.core(registrar).unwrap().context().counters.turns;
    let (sent, turns_before) = (sim.now(), turns(&sim));
    let call = sim.begin(gateway, Ask::new(register, Call::Put { value: 2 }));
    assert!(sim.run_until(secs(1), |sim| turns(sim) > turns_before));
    let ran_after = sim.now() - sent;
    assert!((way..way + ms(1) / 2).contains(&ran_after), "{ran_after:?} for a way of {way:?}");
    assert!(sim.wait_for(call).unwrap().answer.is_ok());
    let first = sim.now() - sent - detour;
    assert!(first < time_to_put(&mut sim, gateway, register, 3) + ms(1), "{first:?}");
    sim.finish();
}

/// Dice move a single write by half the limit. So the disks keep one pace, and this takes the mean of
/// many ids that go the same way.
#[test]
fn nor_does_it_take_a_millisecond_longer_than_the_next_from_end_to_end() {
    const COUNT: u32 = 300;
    let (mut sim, _) = metro_with_registers(1, 1);
    sim.nodes().for_each(|id| sim.slow_disk(id, ms(1) / 3));
    let (gateway, mut regions) = (sim.node("nyc9"), Regions::default());
    regions.follow(sim.map());
    let way_of = |id: &Object| {
        (regions.holder(sim.map(), sim.site_of(gateway), &id.key), sim.registrar(&id.key))
    };
    let mut registers = overseas_ids(&sim, "far", 30_000);
    let way = way_of(&registers[0]);
    registers.retain(|id| way_of(id) == way);

    let (mut first, mut next) = (ms(0), ms(0));
    for register in &registers[..COUNT as usize] {
        put(&mut sim, way.1.unwrap(), register, 1);
        let times = [2, 3].map(|value| time_to_put(&mut sim, gateway, register, value));
        (first, next) = (first + times[0] / COUNT, next + times[1] / COUNT);
    }
    assert!(first < next + ms(1), "{first:?}, and then {next:?}");
    sim.finish();
}

#[test]
fn cold_requests_pass_a_frozen_sibling_and_registrar_long_before_those_count_as_dead() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 2);
    let [gateway, sibling] = sim.map().site(sim.site("nyc3")).nodes[..] else { unreachable!() };
    let (home, frozen_site) = (sim.node("nyc1"), sim.site("nyc5"));
    let registers: Vec<_> =
        (0..600).map(|n| Object::new(Class::Register, &format!("price-{n}"))).collect();
    registers.iter().for_each(|register| put(&mut sim, home, register, 1));
    sim.run_for(secs(1));

    let frozen = [&sim.map().site(frozen_site).nodes[..], &[sibling]].concat();
    frozen.into_iter().for_each(|node| sim.pause(node));
    let mut reads = Vec::new();
    for register in &registers {
        reads.push(sim.begin(gateway, Ask::new(register, Call::Get)));
        sim.run_for(ms(1) / 3);
    }
    sim.run_for(ms(10));
    let late = reads[300..].iter().filter(|&&read| sim.poll(read).is_none()).count();
    assert_eq!(late, 0, "of those that were sent 100 to 200 ms after the freeze");
    sim.finish();
}
