//! Requests find their objects in few hops, round whatever is slow or dead.

use roost_core::cluster::Slot;
use roost_core::ids::NodeId;
use roost_core::request::{Operation, Outcome, Problem};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, plain_request, secs};

use crate::raw::{pinned, place};
use crate::{cluster_with_register, get, holds, put, time_to_put};

fn retries(sim: &Sim) -> u64 {
    sim.total(|counters| counters.retries)
}

fn registers(count: usize, name: impl Fn(usize) -> String) -> Vec<Object> {
    (0..count).map(|n| Object::new(Class::Register, &name(n))).collect()
}

#[test]
fn orphans_of_a_silently_lost_site_answer_within_two_seconds_for_a_retry_or_two_each() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[6, 5]), 2);
    let (lost_site, lost_machine) = (sim.site("nyc1"), sim.node("nyc2"));
    let orphans = registers(400, |n| format!("{n}@nyc1"));
    orphans.iter().for_each(|orphan| put(&mut sim, NodeId(0), orphan, 1));
    sim.crash_site(lost_site);
    sim.crash(lost_machine);
    let (lost_at, retries_before) = (sim.now(), retries(&sim));

    let gateways: Vec<_> = sim.nodes().filter(|&id| sim.is_up(id)).collect();
    let mut writes = Vec::new();
    for (orphan, &gateway) in orphans.iter().zip(gateways.iter().cycle()) {
        writes.push(sim.begin(gateway, Ask::new(orphan, Call::Put { value: 2 })));
        sim.run_for(ms(2));
    }
    assert!(writes.into_iter().all(|write| sim.wait_for(write).unwrap().answer.is_ok()));
    assert!(sim.now() - lost_at < secs(2), "{:?}", sim.now() - lost_at);
    assert!(retries(&sim) - retries_before <= 2 * 400);
    sim.finish();
}

#[test]
fn requests_that_waited_for_a_leader_do_not_flood_it() {
    let (mut sim, register, owner) = cluster_with_register();
    sim.kill(owner);
    let (gateway, lost_at) = (sim.node("nyc5"), sim.now());
    let put = |value| sim.begin(gateway, Ask::new(&register, Call::Put { value }));
    let writes: Vec<_> = (2..1000).map(put).collect();
    let mut turns = Vec::new();
    while sim.requests_in_flight() > 0 {
        let turns_before = sim.total(|counters| counters.turns);
        sim.run_for(ms(1));
        turns.push(sim.total(|counters| counters.turns) - turns_before);
    }
    // The pace lets 99 go each round trip. A few more leave at random, as their longest wait ends.
    for (span_ms, limit) in [(1, 150), (3, 297), (10, 500)] {
        assert!(turns.windows(span_ms).all(|it| it.iter().sum::<u64>() < limit), "{turns:?}");
    }
    assert!(writes.into_iter().all(|write| sim.wait_for(write).unwrap().answer.is_ok()));
    assert!(sim.now() - lost_at < ms(1200), "{:?}", sim.now() - lost_at);
    sim.finish();
}

#[test]
fn a_first_request_for_a_far_object_does_not_wait_for_its_lost_registrar() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1);
    let [owner, registrar, beside_it, gateway] =
        ["nyc1", "lon1", "lon2", "sin1"].map(|site| sim.node(site));
    let mut prices = registers(200, |n| format!("price-{n}"));
    prices.retain(|price| sim.registrar(&price.key) == Some(registrar));
    prices.iter().for_each(|price| put(&mut sim, owner, price, 1));
    sim.run_for(secs(1));
    sim.kill(registrar);
    sim.run_for(ms(100));
    for (gateway, price) in [gateway, beside_it].into_iter().zip(&prices) {
        assert_eq!(get(&mut sim, gateway, price), holds(1));
        assert_eq!(sim.registrar(&price.key), None, "it waited for the election");
    }
    sim.finish();
}

#[test]
fn an_object_that_left_a_site_before_its_loss_does_not_wait_for_the_election() {
    let (mut sim, moved, owner) = cluster_with_register();
    let gateway = sim.node("nyc5");
    put(&mut sim, gateway, &moved, 2);
    let moving = sim.begin_move(owner, &moved.key, sim.site("nyc4"));
    assert!(sim.wait_for(moving).unwrap().answer.is_ok());
    sim.run_for(secs(1));
    sim.kill(owner);
    assert!(time_to_put(&mut sim, gateway, &moved, 3) < ms(50));
    sim.finish();
}

#[test]
fn a_reply_names_the_site_that_leads_now() {
    let (mut sim, register, owner) = cluster_with_register();
    sim.crash(owner);
    let read = sim.begin(sim.node("lon1"), Ask::new(&register, Call::Get));
    let response = sim.wait_for(read).unwrap();
    assert_eq!(response.owner, sim.owner(&register.key).map(|leader| sim.site_of(leader)));
    sim.finish();
}

#[test]
fn a_write_that_waits_in_vain_for_a_leader_is_reported_not_applied() {
    let (mut sim, register, _) = cluster_with_register();
    let gateway = sim.node("lon1");
    ["nyc1", "nyc2", "nyc3"].into_iter().for_each(|site| sim.crash(sim.node(site)));
    let outcome = |sim: &mut Sim| {
        let write = sim.begin(gateway, Ask::new(&register, Call::Put { value: 2 }));
        sim.wait_for(write).unwrap().answer.unwrap_err()
    };
    assert_eq!(outcome(&mut sim), (Problem::Unavailable, Outcome::Unknown));
    assert_eq!(outcome(&mut sim), (Problem::Unavailable, Outcome::NotApplied));
    sim.finish();
}

#[test]
fn sites_that_cannot_reach_each_other_are_joined_through_a_third() {
    let (mut sim, register, owner) = cluster_with_register();
    place(&mut sim, &register.key, pinned(true)).result.unwrap();
    let gateway = sim.node("lon1");
    sim.partition(&[gateway], &[owner]);
    put(&mut sim, gateway, &register, 2);
    assert!(time_to_put(&mut sim, gateway, &register, 3) < ms(100));
    assert_eq!(sim.owner(&register.key), Some(owner));
    sim.finish();
}

#[test]
fn a_dead_sibling_costs_its_lane_one_delay() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 2);
    let (gateway, prices) = (sim.node("lon1"), registers(8, |n| format!("{n}@nyc1")));
    prices.iter().for_each(|price| put(&mut sim, NodeId(0), price, 1));
    sim.crash(gateway.next());
    let times: Vec<_> =
        prices.iter().map(|price| time_to_put(&mut sim, gateway, price, 2)).collect();
    assert_eq!(times.iter().filter(|&&time| time > ms(100)).count(), 1, "{times:?}");
    sim.finish();
}

#[test]
fn a_reply_that_is_lost_with_its_forwarder_takes_the_other_way() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 2);
    let (forwarder, gateway) = (sim.node("lon1"), sim.node("lon1").next());
    let prices = ["nyc1", "nyc2"].map(|site| {
        let mut prices = registers(8, |n| format!("{n}@{site}")).into_iter();
        prices.find(|price| sim.registrar(&price.key) == Some(sim.node(site))).unwrap()
    });
    prices.iter().for_each(|price| _ = get(&mut sim, gateway, price));
    sim.crash(forwarder);
    // The gateway learns of the death, but the second owner has yet to.
    put(&mut sim, gateway, &prices[0], 1);
    let retries_before = retries(&sim);
    put(&mut sim, gateway, &prices[1], 1);
    assert_eq!(retries(&sim), retries_before);
    sim.finish();
}

#[test]
fn a_drained_node_stops_and_returns_with_no_request_delayed() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 2);
    let (drained, prices) = (sim.node("nyc1"), registers(8, |n| format!("{n}@nyc1")));
    for price in &prices {
        put(&mut sim, drained, price, 1);
        sim.request(drained, plain_request(&price.key, Operation::Place(pinned(true))));
    }
    let mut turns = sim.others(&[drained]).into_iter().cycle().zip(prices.iter().cycle());
    let mut write_until = |sim: &mut Sim, done: &dyn Fn(&Sim) -> bool| {
        while !done(sim) {
            let (gateway, price) = turns.next().unwrap();
            let took = time_to_put(sim, gateway, price, 2);
            assert!(took < ms(100), "{took:?} through {gateway}");
        }
    };
    write_until(&mut sim, &|sim| sim.now() > secs(5));
    sim.drain(drained);
    write_until(&mut sim, &|sim| {
        sim.core(drained).is_some_and(|node| node.router().may_stop(node.context().now.instant))
    });
    sim.kill(drained);
    write_until(&mut sim, &|sim| sim.now() > secs(10));
    sim.start(drained);
    write_until(&mut sim, &|sim| sim.now() > secs(25));
    assert!(prices.iter().any(|price| sim.owner(&price.key) == Some(drained)));
    sim.finish();
}

#[test]
fn a_link_that_has_just_turned_slow_delays_one_write_a_little() {
    let (mut sim, register, owner) = cluster_with_register();
    let gateway = sim.node("nyc3");
    put(&mut sim, gateway, &register, 2);
    sim.run_for(ms(50));
    sim.slow_link(gateway, owner, ms(200));
    let times: Vec<_> = (3..40).map(|n| time_to_put(&mut sim, gateway, &register, n)).collect();
    assert!(times[0] < ms(15) && times[1..].iter().all(|&time| time < ms(7)), "{times:?}");
    assert_eq!(retries(&sim), 0, "the owner should never see a second copy");
    sim.finish();
}

#[test]
fn a_reply_goes_round_a_link_that_turned_slow_after_its_request_was_acknowledged() {
    let (mut sim, register, owner) = cluster_with_register();
    let (gateway, members) = (sim.node("nyc5"), ["nyc2", "nyc3", "nyc4"].map(|it| sim.node(it)));
    put(&mut sim, gateway, &register, 2);
    sim.run_for(secs(1));
    // With its other followers paused, the commit outlasts the acknowledgement.
    members.into_iter().for_each(|member| sim.pause(member));
    let (sent, write) =
        (sim.now(), sim.begin(gateway, Ask::new(&register, Call::Put { value: 3 })));
    sim.run_for(ms(8));
    sim.slow_link(gateway, owner, ms(200));
    members.into_iter().for_each(|member| sim.resume(member));
    assert!(sim.wait_for(write).unwrap().answer.is_ok());
    assert!(sim.now() - sent < ms(35), "{:?}", sim.now() - sent);
    sim.finish();
}

#[test]
fn a_commit_goes_round_when_three_of_its_four_links_are_slow() {
    let (mut sim, register, owner) = cluster_with_register();
    put(&mut sim, owner, &register, 2);
    sim.run_for(secs(1));
    for site in ["nyc2", "nyc3", "nyc4"] {
        sim.slow_link(owner, sim.node(site), ms(200));
    }
    let times: Vec<_> = (3..200).map(|n| time_to_put(&mut sim, owner, &register, n)).collect();
    assert!(times[5..].iter().all(|&time| time < ms(10)), "{times:?}");
    sim.finish();
}

#[test]
fn a_node_whose_drain_is_called_off_leads_again_and_can_be_drained_again() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 1);
    let (node, price) = (sim.node("nyc1"), registers(1, |_| "p@nyc1".into()).remove(0));
    put(&mut sim, node, &price, 1);
    sim.request(node, plain_request(&price.key, Operation::Place(pinned(true))));
    for _ in 0..2 {
        sim.drain(node);
        assert!(sim.run_until(secs(5), |sim| {
            sim.core(node).is_some_and(|it| it.router().may_stop(it.context().now.instant))
        }));
        assert_ne!(sim.owner(&price.key), Some(node));
        sim.undrain(node);
        assert!(sim.run_until(secs(30), |sim| sim.owner(&price.key) == Some(node)));
        for gateway in sim.others(&[node]) {
            put(&mut sim, gateway, &price, 2);
            assert!(time_to_put(&mut sim, gateway, &price, 3) < ms(100));
        }
    }
    sim.finish();
}

#[test]
fn a_drained_node_that_has_to_lead_again_is_reached() {
    let (mut sim, register, _) = cluster_with_register();
    let gateway = sim.node("lon1");
    for member in sim.members(&register.key) {
        put(&mut sim, gateway, &register, 2);
        sim.drain(member);
        sim.run_for(secs(2));
    }
    assert_eq!(get(&mut sim, gateway, &register), holds(2));
    sim.finish();
}

#[test]
fn a_first_request_for_a_nearby_object_does_not_wait_for_its_distant_registrar() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[9, 5]), 2);
    let lon1 = sim.site("lon1");
    let mut prices = registers(200, |n| format!("price-{n}"));
    prices.retain(|it| sim.map().shard_site(sim.map().registrar(Slot::of(&it.key))) >= lon1);
    prices.truncate(8);
    prices.iter().for_each(|price| put(&mut sim, NodeId(0), price, 1));
    sim.run_for(secs(1));
    for price in &prices {
        let start = sim.now();
        assert_eq!(get(&mut sim, NodeId(16), price), holds(1));
        assert!(sim.now() - start < ms(12), "{:?}", sim.now() - start);
        assert!(time_to_put(&mut sim, NodeId(15), price, 2) < ms(12));
    }
    sim.finish();
}

#[test]
fn a_dead_sibling_does_not_send_nearby_requests_by_a_distant_registrar() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5, 5]), 2);
    let [sibling, owner, registrar] = ["nyc2", "nyc1", "lon1"].map(|site| sim.node(site));
    let mut prices = registers(200, |n| format!("price-{n}"));
    prices.retain(|price| sim.registrar(&price.key) == Some(registrar));
    prices.iter().for_each(|price| put(&mut sim, owner, price, 1));
    sim.run_for(secs(1));
    sim.kill(sibling);
    sim.run_for(ms(10));
    assert!(time_to_put(&mut sim, sibling.next(), &prices[0], 2) < ms(12));
    sim.finish();
}

#[test]
fn a_stale_cache_costs_a_few_hops_however_often_the_object_has_moved() {
    let (mut sim, register, owner) = cluster_with_register();
    let gateway = sim.node("lon5");
    put(&mut sim, gateway, &register, 2);
    for site in ["nyc2", "nyc3", "nyc4", "nyc5"].repeat(3) {
        let moving = sim.begin_move(owner, &register.key, sim.site(site));
        assert!(sim.wait_for(moving).unwrap().answer.is_ok());
    }
    assert!(time_to_put(&mut sim, gateway, &register, 3) < ms(100));
    sim.finish();
}

#[test]
fn a_gateway_whose_clock_is_an_hour_out_still_writes_once() {
    for offset_ms in [-3_600_000, 3_600_000] {
        let (mut sim, register, _) = cluster_with_register();
        let gateway = sim.node("lon1");
        sim.step_clock(gateway, offset_ms);
        put(&mut sim, gateway, &register, 2);
        assert!(time_to_put(&mut sim, gateway, &register, 3) < ms(100), "it keeps the offset");
        sim.finish();
    }
}

#[test]
fn a_request_that_a_restarted_node_refuses_is_sent_again_at_once() {
    let (mut sim, register, owner) = cluster_with_register();
    place(&mut sim, &register.key, pinned(true)).result.unwrap();
    let gateway = sim.node("lon1");
    put(&mut sim, gateway, &register, 2);
    let usual = time_to_put(&mut sim, gateway, &register, 3);
    sim.run_for(secs(1));
    sim.restart(owner);
    sim.run_for(secs(10));
    assert_eq!(sim.owner(&register.key), Some(owner));
    let took = time_to_put(&mut sim, gateway, &register, 4);
    assert!(took < 2 * usual + ms(10), "{took:?}, where {usual:?} is usual");
    sim.finish();
}

#[test]
fn a_late_packet_from_a_gateways_last_start_does_not_lose_a_reply_to_this_one() {
    let (mut sim, register, owner) = cluster_with_register();
    let gateway = sim.node("nyc3");
    let mut late = sim.tap(|sim| put(sim, gateway, &register, 2));
    late.retain(|packet| (packet.from, packet.to) == (gateway, owner));
    sim.restart(gateway);
    sim.run_for(secs(5));
    put(&mut sim, gateway, &register, 3);

    let (began, turns) = (sim.now(), sim.total(|counters| counters.turns));
    let write = sim.begin(gateway, Ask::new(&register, Call::Put { value: 4 }));
    assert!(sim.run_until(ms(10), |sim| sim.total(|counters| counters.turns) > turns));
    late.into_iter().for_each(|packet| sim.replay(packet));
    assert!(sim.wait_for(write).unwrap().answer.is_ok());
    assert!(sim.now() - began < ms(20), "{:?}", sim.now() - began);
    sim.finish();
}
