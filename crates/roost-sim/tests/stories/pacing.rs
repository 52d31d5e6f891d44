//! A busy node's packets carry more, and so do a busy shard's entries.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, CpuCosts, Object, Seed, Sim, Work, metros, ms, secs, us};

/// A cluster, and an object that is at home in `nyc1`.
fn with_object() -> (Sim, Object) {
    put_object_in(Sim::new(Seed(7)))
}

fn put_object_in(mut sim: Sim) -> (Sim, Object) {
    let object = Object::new(Class::Register, "hot");
    sim.call(sim.node("nyc1"), &object, Call::Put { value: 0 }).expect("it is born");
    sim.run_for(secs(1));
    sim.take_work();
    (sim, object)
}

/// Writes through each gateway in turn, `gap` apart. Returns the work and the longest wait.
fn write(
    sim: &mut Sim,
    object: &Object,
    gateways: &[NodeId],
    count: usize,
    gap: Duration,
) -> (Work, Duration) {
    let (mut sent_at, mut longest) = (std::collections::BTreeMap::new(), Duration::ZERO);
    let mut gateways = gateways.iter().cycle().take(count).peekable();
    loop {
        if let Some(&gateway) = gateways.next() {
            let client = sim.begin(gateway, Ask::new(object, Call::Put { value: 1 }));
            sent_at.insert(client, sim.now());
        }
        sim.run_for(gap);
        let now = sim.now();
        for (client, response) in sim.poll_all() {
            assert!(response.is_some_and(|response| response.answer.is_ok()));
            longest = longest.max(now - sent_at.remove(&client).expect("it was sent"));
        }
        if sent_at.is_empty() && gateways.peek().is_none() {
            return (sim.take_work(), longest);
        }
    }
}

#[test]
fn busy_nodes_send_eight_packets_a_millisecond_at_most() {
    let (mut sim, object) = with_object();
    let gateways = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|name| sim.node(name));
    let began = sim.now();
    let (work, longest) = write(&mut sim, &object, &gateways, 8000, us(25));
    let node_millis = (sim.now() - began).as_millis() as u64 * gateways.len() as u64;
    assert!(work.packets_sent <= 8 * node_millis, "{work:?}");
    assert!(longest < ms(10), "{longest:?}");
}

#[test]
fn a_load_that_would_fill_the_network_does_not() {
    let (mut sim, object) = with_object();
    sim.nodes().for_each(|id| sim.cap_network(id, 10_000));
    let gateways = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|name| sim.node(name));
    let (_, longest) = write(&mut sim, &object, &gateways, 8000, us(50));
    assert!(longest < ms(15), "{longest:?}");
}

#[test]
fn nor_does_it_with_shard_threads() {
    let (mut sim, object) = put_object_in(Sim::threaded(Seed(7), &metros(&[5, 5]), 1, 2));
    sim.nodes().for_each(|id| sim.cap_network(id, 10_000));
    let gateways = ["nyc1", "nyc2", "nyc3", "nyc4", "nyc5"].map(|name| sim.node(name));
    let (_, longest) = write(&mut sim, &object, &gateways, 8000, us(50));
    assert!(longest < ms(15), "{longest:?}");
}

#[test]
fn a_thread_that_is_charged_for_its_work_can_be_full() {
    let longest_wait = |factor| {
        let (mut sim, object) = with_object();
        sim.charge_for_cpu(CpuCosts::MEASURED.scaled(factor));
        let gateway = sim.node("nyc1");
        write(&mut sim, &object, &[gateway], 500, us(200)).1
    };
    assert!(longest_wait(1.0) < ms(5));
    assert!(longest_wait(10.0) > ms(50));
}

#[test]
fn reads_and_the_rows_that_followers_take_are_work_too() {
    let (mut sim, object) = with_object();
    let gateway = sim.node("nyc2");
    let (work, _) = write(&mut sim, &object, &[gateway], 100, ms(10));
    assert!(work.followed_rows >= 4 * 100 && work.reads < 10, "{work:?}");

    for _ in 0..100 {
        sim.begin(gateway, Ask::new(&object, Call::Get));
        sim.run_for(ms(10));
    }
    let work = sim.take_work();
    assert!(work.reads >= 100 && work.followed_rows < 100, "{work:?}");
}

#[test]
fn writes_that_cannot_leave_yet_share_an_entry() {
    let (mut sim, object) = with_object();
    let gateway = sim.node("nyc1");
    let entries = |sim: &Sim| sim.core(gateway).expect("it is up").context().counters.entries;
    let before = entries(&sim);
    write(&mut sim, &object, &[gateway], 4000, us(100));
    let made = entries(&sim) - before;
    assert!(made < 2200, "{made} entries");
}
