//! Sessions that keep writing a hot object are ahead of every copy, and its owner is spared their reads.

use std::time::Duration;

use roost_core::ids::NodeId;
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::known_bugs::setup::pin;
use crate::regions::holder;
use crate::snapshots::{stats, warm};
use crate::{cluster_with_register, holds};

/// Every 4 ms, each node's session writes once and reads four times.
fn rush(sim: &mut Sim, nodes: &[NodeId], chat: &Object, span: Duration) {
    for tick in 0..span.as_millis() as u32 {
        for &node in nodes {
            let in_session = |call| Ask { session: Some(node.0 + 1), ..Ask::new(chat, call) };
            if (tick + node.0) % 4 == 0 {
                let (user, text) = (node.0.into(), sim.now().as_millis() as u64);
                sim.begin(node, in_session(Call::Post { user, text }));
            }
            sim.begin(node, in_session(Call::Recent { limit: 1 }).snapshot());
        }
        sim.run_for(ms(1));
    }
}

/// Eight sites, so three are no members of the chat's shard.
fn metro_in_a_rush() -> (Sim, Vec<NodeId>, Object) {
    let mut sim = Sim::in_world(Seed(7), &metros(&[8]), 1);
    let (nodes, chat) = (Vec::from_iter(sim.nodes()), Object::new(Class::Chat, "fans@nyc1"));
    rush(&mut sim, &nodes, &chat, secs(1));
    pin(&mut sim, &chat.key, "nyc1");
    (sim, nodes, chat)
}

#[track_caller]
fn assert_owner_is_spared(sim: &mut Sim, nodes: &[NodeId], chat: &Object) {
    let before = sim.total(|it| it.snapshot_reads_forwarded);
    rush(sim, nodes, chat, ms(500));
    let forwarded = sim.total(|it| it.snapshot_reads_forwarded) - before;
    assert!(forwarded < 35, "the owner got {forwarded} of {} reads", 500 * nodes.len());
}

#[test]
fn followers_answer_and_no_gateway_keeps_a_copy_that_is_always_behind() {
    let (mut sim, nodes, chat) = metro_in_a_rush();
    assert_owner_is_spared(&mut sim, &nodes, &chat);
    let holder = holder(&sim, nodes[0], &chat);
    assert!(sim.others(&[holder]).into_iter().all(|node| stats(&sim, node).bytes == 0));
    sim.finish();
}

#[test]
fn followers_answer_other_gateways_with_no_turn_on_their_drivers() {
    let (mut sim, nodes, chat) = metro_in_a_rush();
    let followers = sim.others(&[sim.owner(&chat.key).unwrap()]);
    let counts = |sim: &Sim| {
        let turns = followers.iter().map(|&it| sim.core(it).unwrap().context().counters.turns);
        (turns.sum::<u64>(), sim.total(|it| it.snapshot_reads_regional))
    };
    let before = counts(&sim);
    rush(&mut sim, &nodes, &chat, ms(500));
    let (turns, answers) = (counts(&sim).0 - before.0, counts(&sim).1 - before.1);
    assert!(answers > 1000 && turns < 20, "{turns} turns for {answers} answers");
    sim.finish();
}

#[test]
fn other_followers_take_the_reads_of_one_that_is_lost() {
    let (mut sim, nodes, chat) = metro_in_a_rush();
    let owner = sim.owner(&chat.key).unwrap();
    let turns = |node: &NodeId| sim.core(*node).unwrap().context().counters.turns;
    let busiest = nodes.into_iter().filter(|&node| node != owner).max_by_key(turns).unwrap();
    sim.pause(busiest);
    let others = sim.others(&[busiest]);
    rush(&mut sim, &others, &chat, ms(700));
    assert_owner_is_spared(&mut sim, &others, &chat);
    sim.finish();
}

#[test]
fn a_read_that_is_ahead_of_a_quiet_follower_does_not_wait_for_it() {
    let (mut sim, register, _) = cluster_with_register();
    let follower = sim.node("nyc3");
    warm(&mut sim, &[follower], &register);
    for value in 2..10 {
        let in_session = |call| Ask { session: Some(1), ..Ask::new(&register, call) };
        sim.ask(follower, in_session(Call::Put { value }));
        let began = sim.now();
        assert_eq!(sim.ask(follower, in_session(Call::Get).snapshot()), holds(value));
        assert!(sim.now() - began < ms(8), "{:?}", sim.now() - began);
        sim.run_for(ms(130));
    }
    sim.finish();
}

#[test]
fn reads_that_waited_for_the_next_owner_go_back_to_the_copies() {
    let (mut sim, nodes, chat) = metro_in_a_rush();
    let owner = sim.owner(&chat.key).unwrap();
    let others = sim.others(&[owner]);
    rush(&mut sim, &nodes, &chat, ms(500));
    sim.kill(owner);
    rush(&mut sim, &others, &chat, ms(200));
    let before = Vec::from_iter(others.iter().map(|&it| turns(&sim, it)));
    rush(&mut sim, &others, &chat, ms(300));
    let next = sim.owner(&chat.key).unwrap();
    let ran = turns(&sim, next) - before[others.iter().position(|&it| it == next).unwrap()];
    let (posts, reads) = (500 / 4 * others.len() as u64, 500 * others.len() as u64);
    assert!(ran < posts + reads / 20, "it ran {ran} turns for {posts} posts and {reads} reads");
    sim.finish();
}

#[test]
fn a_rush_spares_the_owner_before_the_first_renewal_of_a_proof() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let (nodes, chat) = (Vec::from_iter(sim.nodes()), Object::new(Class::Chat, "fans@nyc1"));
    sim.call(sim.node("nyc1"), &chat, Call::Post { user: 0, text: 0 });
    pin(&mut sim, &chat.key, "nyc1");
    rush(&mut sim, &nodes, &chat, ms(500));
    let forwarded = sim.total(|it| it.snapshot_reads_forwarded);
    assert!(forwarded < 500, "the owner got {forwarded} of {} reads", 500 * nodes.len());
    sim.finish();
}

fn turns(sim: &Sim, node: NodeId) -> u64 {
    sim.core(node).unwrap().context().counters.turns
}
