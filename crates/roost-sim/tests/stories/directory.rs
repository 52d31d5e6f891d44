//! An id names one object, wherever it is asked for.

use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, Traffic, metros, secs};

use crate::{get, holds, put};

#[test]
fn first_writes_from_three_continents_as_the_nodes_start_make_one_object() {
    let mut sim = Sim::cold(Seed(7), &metros(&[5, 5, 5]), 1);
    let log = Object::new(Class::Log, "sales");
    let append = |value| Ask::new(&log, Call::Append { value });
    for write in sim.nodes().map(|id| sim.begin(id, append(id.0.into()))).collect::<Vec<_>>() {
        assert!(sim.wait_for(write).unwrap().answer.is_ok());
    }
    let read = sim.call(sim.node("sin1"), &log, Call::Read { from: 0, limit: 100 });
    assert!(matches!(read, Some(Reply::Values(values)) if values.len() == 15));
    sim.finish();
}

#[test]
fn one_key_sent_through_every_site_applies_once() {
    let mut sim = Sim::new(Seed(7));
    let cart = Object::new(Class::Cart, "ann");
    let add = Ask::new(&cart, Call::Add { item: 1, qty: 1 }).keyed(1);
    for write in sim.nodes().map(|id| sim.begin(id, add.clone())).collect::<Vec<_>>() {
        assert!(sim.wait_for(write).unwrap().answer.is_ok());
    }
    let items = sim.call(sim.node("lon1"), &cart, Call::Items);
    assert_eq!(items, Some(Reply::Items([(1, 1)].into())));
    sim.finish();
}

#[test]
fn buyers_in_every_site_race_for_one_hall_and_no_seat_is_sold_twice() {
    let mut sim = Sim::new(Seed(7));
    let hall = Object::new(Class::SeatMap, "hall");
    Traffic::to(std::slice::from_ref(&hall)).run_for(&mut sim, secs(20));
    let counts = sim.call(sim.node("lon1"), &hall, Call::Counts);
    assert!(matches!(counts, Some(Reply::Counts(counts)) if counts.sold > 0));
    sim.finish();
}

#[test]
fn a_lagging_node_never_says_that_a_new_object_is_absent() {
    let mut sim = Sim::new(Seed(7));
    let register = Object::new(Class::Register, "new@nyc1");
    let [registrar, neighbour] = ["nyc1", "nyc2"].map(|site| sim.node(site));
    assert_eq!(get(&mut sim, registrar, &register), Some(Reply::Null));
    sim.isolate(&[registrar]);
    put(&mut sim, neighbour, &register, 1);
    assert_eq!(get(&mut sim, registrar, &register), None);
    sim.mend_links();
    assert_eq!(get(&mut sim, registrar, &register), holds(1));
    sim.finish();
}

#[test]
fn an_old_pointer_at_a_new_registrar_hides_no_object() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[6, 5]), 1);
    let register = Object::new(Class::Register, "price@nyc1");
    let [founder, gateway] = ["nyc1", "lon5"].map(|site| sim.node(site));
    let nearest = &sim.map().site(sim.site("nyc1")).nearest;
    let heir = *nearest.iter().find(|&&site| site != sim.site("nyc1")).unwrap();
    let [lon1, lon2] = ["lon1", "lon2"].map(|site| sim.site(site));
    put(&mut sim, gateway, &register, 1);
    // The second pointer in `lon1` goes when the first was due to, so the heir's leads nowhere.
    for (tour, rest) in [(vec![lon1, lon2], secs(50)), (vec![heir, lon1, lon2], secs(15))] {
        for site in tour {
            let order = sim.begin_move(gateway, &register.key, site);
            assert!(sim.wait_for(order).unwrap().answer.is_ok());
        }
        sim.run_for(rest);
    }
    sim.retire(founder);
    sim.run_for(secs(5));
    assert_eq!(get(&mut sim, founder, &register), holds(1));
    sim.finish();
}

#[test]
fn a_long_trail_that_ends_at_a_former_registrar_is_not_followed_twice() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[7, 5]), 1);
    let register = Object::new(Class::Register, "price@nyc1");
    let [registrar, stale, stranger] = ["nyc1", "lon1", "lon2"].map(|site| sim.node(site));
    let move_to = |sim: &mut Sim, site| {
        let moving = sim.begin_move(registrar, &register.key, sim.site(site));
        assert!(sim.wait_for(moving).unwrap().answer.is_ok());
    };
    put(&mut sim, registrar, &register, 1);
    move_to(&mut sim, "nyc7");
    assert_eq!(get(&mut sim, stale, &register), holds(1));
    ["nyc3", "nyc4", "nyc5", "nyc1", "nyc6"].into_iter().for_each(|site| move_to(&mut sim, site));
    sim.retire(registrar);
    sim.run_for(secs(5));
    assert_eq!(get(&mut sim, stranger, &register), holds(1));
    sim.run_for(secs(1));
    assert_eq!(get(&mut sim, stale, &register), holds(1));
    sim.finish();
}
