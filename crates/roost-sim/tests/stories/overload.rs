//! An object with more calls than time shares it among its callers, and says what it refuses.

use std::time::Duration;

use roost_sim::{Ask, Call, Class, Object, Reply, Seed, Sim, ms, secs};

use crate::raw::confine_to_nyc;
use crate::{cluster_with_register, holds};

/// For three seconds one caller sends `greedy` fifty times a second, and each turn of it takes
/// `turn`. Gives the longest that another's `modest` calls took, all of which must be answered.
fn slowest_beside(greedy: Call, turn: Duration, modest: impl Fn(u64) -> Call) -> Duration {
    let mut sim = Sim::new(Seed(7));
    let (chat, gateway) = (Object::new(Class::Chat, "lobby@nyc1"), sim.node("nyc2"));
    sim.call(gateway, &chat, Call::Post { user: 0, text: 0 }).unwrap();
    sim.demand_answers_but_from(&[gateway]);
    sim.slow_down(greedy.method().unwrap(), turn);
    let (mut slowest, mut waiting, mut refused) = (Duration::ZERO, Vec::new(), 0);
    for tick in 0..5000 {
        if tick % 20 == 0 && tick < 3000 {
            sim.begin(gateway, Ask::new(&chat, greedy.clone()));
            waiting.push((sim.begin(gateway, Ask::new(&chat, modest(tick + 1))), sim.now()));
        }
        sim.run_for(ms(1));
        for (client, response) in sim.poll_all() {
            let is_answered = response.unwrap().answer.is_ok();
            refused += u32::from(!is_answered);
            if let Some((_, sent)) = waiting.extract_if(.., |it| it.0 == client).next() {
                assert!(is_answered, "a modest call was refused");
                slowest = slowest.max(sim.now() - sent);
            }
        }
    }
    assert!(waiting.is_empty() && refused > 100, "{refused} of 150 greedy calls were refused");
    sim.slow_down(greedy.method().unwrap(), ms(0));
    sim.finish();
    slowest
}

#[test]
fn posts_pass_a_greedy_reader() {
    let post = |text| Call::Post { user: 1, text };
    let slowest = slowest_beside(Call::Recent { limit: 1_000_000_000 }, ms(300), post);
    assert!(slowest < ms(20), "{slowest:?}");
}

#[test]
fn reads_wait_for_one_turn_of_a_greedy_writer_and_not_for_its_queue() {
    let post = Call::Post { user: 1, text: 1 };
    let slowest = slowest_beside(post, ms(200), |_| Call::Recent { limit: 1 });
    assert!(slowest < ms(2 * 200 + 20), "{slowest:?}");
}

#[test]
fn a_read_that_writes_have_passed_answers_with_the_version_that_it_saw() {
    let (mut sim, register, owner) = cluster_with_register();
    sim.slow_down("get", ms(300));
    let read = sim.begin(owner, Ask::new(&register, Call::Get));
    sim.run_for(ms(10));
    assert_eq!(sim.call(owner, &register, Call::Put { value: 2 }), Some(Reply::Null));
    assert!(sim.poll(read).is_none(), "the write waited for the read");
    let answer = sim.wait_for(read).unwrap().answer.unwrap();
    assert_eq!(answer.result.unwrap(), "1");
    sim.finish();
}

#[test]
fn a_watch_whose_every_poll_is_refused_says_that_it_is_stalled() {
    let (mut sim, register, owner) = cluster_with_register();
    confine_to_nyc(&mut sim, &register.key);
    let watch = sim.watch(sim.node("lon1"), &register, Call::Get);
    sim.run_for(secs(1));
    sim.demand_answers_but_from(&[owner]);
    sim.slow_down("put", secs(12));
    sim.begin(owner, Ask::new(&register, Call::Put { value: 2 }));
    // Each arrival makes the owner refuse what has waited too long, so no poll times out.
    for _ in 0..80 {
        sim.begin(owner, Ask::new(&register, Call::Get));
        sim.run_for(ms(100));
    }
    assert!(sim.is_stalled(watch));

    assert!(sim.run_until(secs(10), |sim| !sim.is_stalled(watch)));
    assert_eq!(sim.watched(watch), holds(2));
    sim.slow_down("put", ms(0));
    sim.finish();
}
