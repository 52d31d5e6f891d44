//! Whatever reads an object in pages goes on past those that end early among removed rows.

use roost_core::owner::DATA_PREFIX;
use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, secs};

use crate::raw::rows_anywhere;

const KEPT: usize = 3;

/// A cart in `nyc1` whose few items lie among a thousand that were removed since any checkpoint.
fn emptied_cart() -> (Sim, Object) {
    let (mut sim, cart) = (Sim::new(Seed(7)), Object::new(Class::Cart, "ann@nyc1"));
    sim.set_checkpoint_bytes(32 << 20);
    sim.restart_all();
    sim.run_for(secs(5)); // What was replayed is checkpointed early.
    let items = 1000..=2000;
    let adds = items.clone().map(|item| Call::Add { item, qty: 1 });
    let removals = items.filter(|item| item % 500 != 0).map(|item| Call::Remove { item });
    for call in adds.chain(removals) {
        sim.call(sim.node("nyc1"), &cart, call).unwrap();
    }
    (sim, cart)
}

fn count(items: Option<Reply>) -> usize {
    let Some(Reply::Items(items)) = items else { panic!("{items:?}") };
    items.len()
}

#[test]
fn a_move_takes_every_row() {
    let (mut sim, cart) = emptied_cart();
    let order = sim.begin_move(sim.node("nyc1"), &cart.key, sim.site("lon1"));
    sim.wait_for(order);
    assert_eq!(sim.owner(&cart.key), Some(sim.node("lon1")));
    assert_eq!(count(sim.call(sim.node("lon1"), &cart, Call::Items)), KEPT);
}

#[test]
fn a_far_copy_gets_every_row() {
    let (mut sim, cart) = emptied_cart();
    let (far, read) = (sim.node("lon1"), Ask::new(&cart, Call::Items).snapshot());
    for _ in 0..20 {
        assert_eq!(count(sim.ask(far, read.clone())), KEPT);
    }
    let forwarded = sim.total(|counters| counters.snapshot_reads_forwarded);
    assert_eq!(count(sim.ask(far, read)), KEPT);
    assert_eq!(sim.total(|counters| counters.snapshot_reads_forwarded), forwarded);
}

#[test]
fn an_emptied_member_gets_every_row() {
    let (mut sim, cart) = emptied_cart();
    sim.run_for(secs(1));
    let (member, rows) = (sim.node("nyc2"), rows_anywhere(&sim, &cart.key));
    sim.destroy(member);
    sim.start(member);
    sim.run_for(secs(5));
    assert_eq!(rows_anywhere(&sim, &cart.key), rows);
}

#[test]
fn an_export_has_every_row() {
    let (mut sim, cart) = emptied_cart();
    let pages = &sim.export().objects[&cart.key];
    let rows = pages.iter().flat_map(|page| &page.rows);
    assert!(pages.len() > 1);
    assert_eq!(rows.filter(|(row, _)| row.starts_with(DATA_PREFIX)).count(), KEPT);
}
