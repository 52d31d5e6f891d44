//! A neighbour's gateway hears of a commit from the members, and nothing else forgets that it may.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::request::Operation;
use roost_sim::{
    Ask, Call, Class, Cue, Object, Reply, Seed, Sim, metros, ms, plain_request, secs, us,
};

use crate::raw::pinned;
use crate::{get, holds, put, time_to_put};

const HOP: Duration = ms(1);

/// Seven sites, each one hop from the others, and a register in `nyc1` that every gateway has used.
/// Its shard's members are `nyc1` to `nyc5`.
fn metro_with_register() -> (Sim, Object, NodeId) {
    let mut world = metros(&[7, 5]);
    for (from, row) in world.rtt_ms.iter_mut().enumerate().take(7) {
        (0..7).filter(|&to| to != from).for_each(|to| row[to] = 2.0);
    }
    let mut sim = Sim::in_world(Seed(7), &world, 1);
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    sim.nodes().for_each(|id| assert_eq!(get(&mut sim, id, &register), holds(1)));
    sim.run_for(ms(100));
    assert_eq!(sim.owner(&register.key), Some(owner));
    assert!(!sim.members(&register.key).contains(&sim.node("nyc7")));
    (sim, register, owner)
}

/// Of nine tries, each of which gets a number of its own from `first` on.
fn median(sim: &mut Sim, first: u64, time: impl Fn(&mut Sim, u64) -> Duration) -> Duration {
    let mut times: [_; 9] = std::array::from_fn(|count| {
        sim.run_for(ms(7));
        time(sim, first + count as u64)
    });
    times.sort_unstable();
    times[4]
}

fn time_to_ask(sim: &mut Sim, gateway: NodeId, ask: Ask) -> Duration {
    let start = sim.now();
    assert!(sim.ask(gateway, ask).is_some());
    sim.now() - start
}

#[track_caller]
fn assert_one_hop_more(remote: Duration, local: Duration) {
    assert!(remote < local + HOP + us(400), "{remote:?} against {local:?}");
}

#[test]
fn a_neighbours_write_or_refusal_takes_one_hop_more_than_a_local_write() {
    for site in ["nyc2", "nyc5", "nyc7"] {
        let (mut sim, register, owner) = metro_with_register();
        let gateway = sim.node(site);
        let local = median(&mut sim, 10, |sim, value| time_to_put(sim, owner, &register, value));
        let write = median(&mut sim, 20, |sim, value| time_to_put(sim, gateway, &register, value));
        let refusal = median(&mut sim, 30, |sim, value| {
            let stale = Ask::new(&register, Call::Cas { expect: Some(0), value });
            time_to_ask(sim, gateway, stale.keyed(value as u32))
        });
        assert_eq!(sim.owner(&register.key), Some(owner));
        assert_one_hop_more(write, local);
        assert_one_hop_more(refusal, local);
        sim.finish();
    }
}

#[test]
fn a_read_or_a_refusal_that_has_seen_a_write_in_flight_takes_one_hop_more() {
    let (mut sim, register, owner) = metro_with_register();
    let gateway = sim.node("nyc7");
    let local = median(&mut sim, 10, |sim, value| time_to_put(sim, owner, &register, value));
    for (first, call) in [(20, Call::Get), (30, Call::Cas { expect: Some(0), value: 99 })] {
        let time = median(&mut sim, first, |sim, value| {
            let (start, asked) = (sim.now(), sim.begin(gateway, Ask::new(&register, call.clone())));
            sim.run_for(HOP - us(100));
            sim.begin(owner, Ask::new(&register, Call::Put { value }));
            assert!(sim.wait_for(asked).unwrap().timing.commit > HOP);
            sim.now() - start
        });
        assert_one_hop_more(time, local);
    }
    sim.finish();
}

#[test]
fn a_neighbours_read_or_refusal_takes_one_hop_more_than_a_local_read() {
    for site in ["nyc2", "nyc5", "nyc7"] {
        let (mut sim, register, owner) = metro_with_register();
        let gateway = sim.node(site);
        let mut time_of = |gateway, call: Call| {
            median(&mut sim, 0, |sim, _| {
                time_to_ask(sim, gateway, Ask::new(&register, call.clone()))
            })
        };
        let local = time_of(owner, Call::Get);
        assert_one_hop_more(time_of(gateway, Call::Get), local);
        assert_one_hop_more(time_of(gateway, Call::Cas { expect: Some(0), value: 9 }), local);
        assert_eq!(sim.owner(&register.key), Some(owner));
        sim.finish();
    }
}

#[test]
fn one_late_member_costs_a_few_milliseconds() {
    let faults: [fn(&mut Sim, NodeId, NodeId); 3] = [
        |sim, member, _| sim.hang_disk(member),
        |sim, member, gateway| sim.cut_one_way(&[member], &[gateway]),
        |sim, member, _| sim.pause(member),
    ];
    // The owner's disk may be the late one, but the owner must be able to answer.
    let cases =
        ["nyc2", "nyc3", "nyc4", "nyc5"].into_iter().flat_map(|it| faults.map(|fault| (it, fault)));
    for (member, fault) in cases.chain([("nyc1", faults[0])]) {
        let (mut sim, register, _) = metro_with_register();
        let (member, gateway) = (sim.node(member), sim.node("nyc7"));
        fault(&mut sim, member, gateway);
        for value in 2..5 {
            let time = time_to_put(&mut sim, gateway, &register, value);
            assert!(time < ms(10), "{time:?} with {member} late");
        }
        sim.finish();

        let (mut sim, register, _) = metro_with_register();
        fault(&mut sim, member, gateway);
        for _ in 0..3 {
            let time = time_to_ask(&mut sim, gateway, Ask::new(&register, Call::Get));
            assert!(time < ms(10), "a read took {time:?} with {member} late");
        }
        sim.finish();
    }
}

#[test]
fn a_far_gateway_hears_only_from_the_leader() {
    let (mut sim, register, _) = metro_with_register();
    let provisional = |sim: &Sim| sim.total(|counters| counters.provisional_replies);
    let (before, far, near) = (provisional(&sim), sim.node("lon1"), sim.node("nyc7"));
    put(&mut sim, far, &register, 2);
    assert_eq!(provisional(&sim), before);
    put(&mut sim, near, &register, 3);
    assert_eq!(provisional(&sim), before + 1);
    sim.finish();
}

/// Puts 2 as session 1. The owner hears nothing after the request, so it never sees the commit.
fn put_unbeknown_to_the_owner(sim: &mut Sim, register: &Object, owner: NodeId) {
    let write = Ask { session: Some(1), ..Ask::new(register, Call::Put { value: 2 }) };
    let (write, is_written) = (sim.begin(sim.node("nyc7"), write), Cue::Write.comes(sim));
    assert!(sim.run_until(secs(1), is_written));
    sim.cut_one_way(&sim.others(&[owner]), &[owner]);
    assert!(sim.wait_for(write).unwrap().answer.is_ok());
    let unversioned = Ask::new(register, Call::Get).snapshot();
    assert_eq!(sim.ask(owner, unversioned), holds(1), "the owner has not seen the commit");
}

#[test]
fn a_write_whose_commit_the_leader_never_saw_survives_any_two_sites() {
    for other in ["nyc2", "nyc3", "nyc4", "nyc5"] {
        let (mut sim, register, owner) = metro_with_register();
        put_unbeknown_to_the_owner(&mut sim, &register, owner);
        [owner, sim.node(other)].into_iter().for_each(|id| sim.destroy(id));
        let reader = sim.node("nyc6");
        assert_eq!(get(&mut sim, reader, &register), holds(2));
        sim.finish();
    }
}

#[test]
fn neither_an_owner_read_nor_a_session_goes_behind_such_a_write() {
    let (mut sim, register, owner) = metro_with_register();
    put_unbeknown_to_the_owner(&mut sim, &register, owner);
    let read = Ask::new(&register, Call::Get);
    let in_session = Ask { session: Some(1), ..read.clone().snapshot() };
    let reads = [read.clone(), in_session].map(|ask| sim.begin(owner, ask));
    sim.run_for(ms(100));
    assert!(reads.iter().all(|&read| sim.poll(read).is_none()), "they wait for the commit");
    sim.mend_links();
    for client in reads {
        let answer = sim.wait_for(client).unwrap().answer.unwrap();
        assert_eq!(read.call.parse_result(&answer.result.unwrap()).ok(), Some(Reply::Number(2)));
    }
    sim.finish();
}

#[test]
fn a_move_and_an_export_that_begin_after_such_a_write_have_it() {
    let (mut sim, register, owner) = metro_with_register();
    put_unbeknown_to_the_owner(&mut sim, &register, owner);
    let moved = sim.begin_move(owner, &register.key, sim.site("lon1"));
    sim.run_for(ms(5));
    sim.mend_links();
    let backup = sim.export();
    assert!(sim.wait_for(moved).unwrap().answer.is_ok());
    let london = sim.node("lon1");
    assert_eq!(
        (sim.owner(&register.key), get(&mut sim, london, &register)),
        (Some(london), holds(2))
    );

    let mut restored = sim.into_successor(&metros(&[5, 5]), secs(1));
    restored.import(&backup);
    assert_eq!(get(&mut restored, NodeId(0), &register), holds(2));
}

#[test]
fn a_leader_syncs_at_once_for_a_write_that_has_no_time_to_spare() {
    let mut world = metros(&[7, 5]);
    for (from, row) in world.rtt_ms.iter_mut().enumerate().take(7) {
        (0..7).filter(|&to| to != from).for_each(|to| row[to] = 5.0);
    }
    let mut sim = Sim::in_world(Seed(7), &world, 1);
    let (register, gateway) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc7"));
    let owner = sim.node("nyc1");
    put(&mut sim, owner, &register, 1);
    sim.request(owner, plain_request(&register.key, Operation::Place(pinned(true))));
    put(&mut sim, gateway, &register, 2);
    let replies = |sim: &Sim| sim.total(|counters| counters.provisional_replies);
    let until_reply_leaves = median(&mut sim, 10, |sim, value| {
        let (start, before) = (sim.now(), replies(sim));
        let write = sim.begin(gateway, Ask::new(&register, Call::Put { value }));
        assert!(sim.run_until(ms(10), |sim| replies(sim) > before));
        let took = sim.now() - start;
        assert!(sim.wait_for(write).unwrap().answer.is_ok());
        took
    });
    // The request's way, and a sync.
    assert!(until_reply_leaves < us(2500) + us(900), "{until_reply_leaves:?}");
    sim.finish();
}

#[test]
fn two_followers_answer_no_write_until_its_leader_has_synced_it() {
    let (mut sim, register, owner) = metro_with_register();
    [owner, sim.node("nyc4"), sim.node("nyc5")].into_iter().for_each(|id| sim.hang_disk(id));
    let write = sim.begin(sim.node("nyc7"), Ask::new(&register, Call::Put { value: 2 }));
    sim.run_for(ms(50));
    assert!(sim.poll(write).is_none(), "only two disks have it");
    // The leader can now learn of no commit, so only its provisional reply can answer.
    sim.cut_one_way(&sim.others(&[owner]), &[owner]);
    sim.revive(owner);
    sim.run_for(ms(5));
    assert!(sim.poll(write).flatten().is_some_and(|it| it.answer.is_ok()));
    sim.finish();
}

#[test]
fn a_busy_shard_answers_a_gateway_that_hears_none_of_its_followers() {
    let (mut sim, register, owner) = metro_with_register();
    sim.request(owner, plain_request(&register.key, Operation::Place(pinned(true))));
    let gateway = sim.node("nyc7");
    for value in 2..200 {
        sim.begin(gateway, Ask::new(&register, Call::Put { value }));
        sim.run_for(ms(1));
    }
    sim.cut_one_way(&sim.others(&[owner, gateway]), &[gateway]);
    let write = time_to_put(&mut sim, gateway, &register, 200);
    let read = time_to_ask(&mut sim, gateway, Ask::new(&register, Call::Get));
    assert!(write.max(read) < ms(30), "{write:?} and {read:?}");
    sim.finish();
}
