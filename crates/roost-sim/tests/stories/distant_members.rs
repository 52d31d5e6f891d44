//! Gateways find a leader wherever a confinement has put its shard's members.

use roost_core::ids::NodeId;
use roost_core::owner::backup::{ObjectPage, PageNumber};
use roost_core::request::{Operation, Placement};
use roost_sim::{Class, Object, Seed, Sim, metros, plain_request, secs};

use crate::known_bugs::setup::takes_a_write_within;
use crate::put;

/// An import leaves the register's shard with its anchor, and four members beyond 19 other sites.
fn cluster_with_a_confined_import() -> (Sim, Object, NodeId) {
    let (mut sim, register) = (Sim::new(Seed(7)), Object::new(Class::Register, "price@nyc1"));
    let owner = sim.node("nyc1");
    put(&mut sim, owner, &register, 1);
    let backup = sim.export();
    let mut sim = sim.into_successor(&metros(&[24]), secs(1));
    let sites = ["nyc1", "nyc21", "nyc22", "nyc23", "nyc24"].map(|name| sim.site(name));
    let (page, first) = (&backup.objects[&register.key][0], PageNumber { run: 1, index: 0 });
    let claim = ObjectPage { last: false, rows: Vec::new(), ..page.clone() };
    sim.import_page(backup.id, &register.key, claim, first).unwrap();
    let order = Placement { site: Some(sites[0]), pin: Some(true), confine: Some(sites.into()) };
    sim.eventually(secs(120), |sim| {
        let request = plain_request(&register.key, Operation::Place(order.clone()));
        let answer = sim.request(owner, request).unwrap().answer;
        answer.map(|it| drop(it.result.unwrap())).map_err(|it| format!("{it:?}"))
    });
    let rows = ObjectPage { first: false, ..page.clone() };
    sim.import_page(backup.id, &register.key, rows, first.next()).unwrap();
    let gateway = sim.node("nyc12");
    put(&mut sim, gateway, &register, 1);
    sim.run_for(secs(3));
    (sim, register, gateway)
}

#[test]
fn a_successor_that_is_neither_near_nor_a_founder_is_found_in_time() {
    let (mut sim, register, gateway) = cluster_with_a_confined_import();
    ["nyc1", "nyc2"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    assert!(takes_a_write_within(&mut sim, secs(3), gateway, &register));
    let newcomer = sim.node("nyc9");
    assert!(takes_a_write_within(&mut sim, secs(2), newcomer, &register));
}

#[test]
fn it_is_found_though_all_who_would_have_heard_of_it_are_down() {
    let (mut sim, register, gateway) = cluster_with_a_confined_import();
    (1..=5).for_each(|site| sim.crash(sim.node(&format!("nyc{site}"))));
    assert!(takes_a_write_within(&mut sim, secs(20), gateway, &register));
}
