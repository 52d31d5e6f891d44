//! An object arrives whole and has exactly one holder, wherever its move is interrupted.

use roost_core::request::{Outcome, Problem, Request};
use roost_sim::{
    Ask, Call, Class, Flood, Object, Seed, Sim, Traffic, metros, ms, object_key, secs,
};
use serde_json::json;

use crate::cluster_with_register;
use crate::raw::{inspect, read, write, write_request};

/// A log that is registered in `nyc2`, owned in `nyc1` and busy, and has been told to go to `lon1`.
fn log_about_to_move() -> (Sim, Traffic) {
    let mut sim = Sim::new(Seed(7));
    let log = Object::new(Class::Log, "sales@nyc2");
    sim.call(sim.node("nyc1"), &log, Call::Append { value: 0 });
    let mut traffic = Traffic::to(std::slice::from_ref(&log));
    traffic.run_for(&mut sim, ms(300));
    sim.begin_move(sim.node("nyc3"), &log.key, sim.site("lon1"));
    (sim, traffic)
}

#[test]
fn either_end_or_the_registrar_may_die_at_any_step_of_a_move() {
    for site in ["nyc1", "lon1", "nyc2"] {
        for steps in 0.. {
            let (mut sim, mut traffic) = log_about_to_move();
            let (victim, began) = (sim.node(site), sim.now());
            sim.crash_after_steps(victim, steps);
            traffic.max_gap = ms(400);
            while sim.is_up(victim) {
                traffic.run_for(&mut sim, ms(10));
            }
            let move_was_over = sim.now() - began > ms(300);
            traffic.run_for(&mut sim, secs(1));
            sim.finish();
            if move_was_over {
                break;
            }
        }
    }
}

#[test]
fn a_partition_in_mid_move_leaves_one_holder() {
    for cut_after in (0..300).step_by(20) {
        let (mut sim, mut traffic) = log_about_to_move();
        traffic.run_for(&mut sim, ms(cut_after));
        sim.isolate(&sim.nodes().take(5).collect::<Vec<_>>());
        traffic.run_for(&mut sim, secs(2));
        sim.finish();
    }
}

#[test]
fn a_move_under_load_gives_no_error() {
    let (mut sim, mut traffic) = log_about_to_move();
    traffic.run_for(&mut sim, secs(1));
    assert_eq!(sim.owner(&traffic.objects()[0].key), Some(sim.node("lon1")));
    sim.run_for(secs(1));
    let tally = sim.finish();
    let settled = tally.get("requests answered") + tally.get("requests superseded");
    assert_eq!(settled, tally.get("requests"));
}

#[test]
fn an_order_that_began_a_move_is_never_reported_as_not_applied() {
    let (mut sim, register, _) = cluster_with_register();
    let far: Vec<_> = sim.nodes().skip(5).collect();
    sim.isolate(&far);
    let order = sim.begin_move(sim.node("nyc1"), &register.key, sim.site("lon1"));
    sim.run_for(ms(100));
    // Only so many orders wait for one move, so these push the first out.
    for _ in 0..100 {
        sim.run_for(ms(41));
        for _ in 0..16 {
            sim.begin_move(sim.node("nyc1"), &register.key, sim.site("nyc1"));
        }
    }
    let response = sim.wait_for(order).unwrap();
    assert_eq!(response.answer, Err((Problem::Unavailable, Outcome::Unknown)));
}

#[test]
fn a_large_object_that_is_written_throughout_its_move_arrives_whole() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "film@nyc1"));
    let (home, frame) = (sim.node("nyc1"), "x".repeat(50_000));
    for _ in 0..100 {
        write(&mut sim, home, &log, "append", json!({"value": frame}));
    }
    let order = sim.begin_move(home, &log, sim.site("lon1"));
    let mut length = 100;
    while sim.poll(order).is_none() {
        assert_eq!(write(&mut sim, home, &log, "append", json!({"value": length})), json!(length));
        length += 1;
    }
    assert!(length > 150, "it was written only {length} times");
    assert_eq!(inspect(&mut sim, &log).site, "lon1");
    let expected: Vec<_> =
        (0..length).map(|at| if at < 100 { json!(frame) } else { json!(at) }).collect();
    assert!(read(&mut sim, home, &log, "read", json!({})) == json!(expected));
}

/// A row costs the threads at both ends some microseconds, however small it is.
#[test]
fn a_move_of_small_rows_is_paced_by_their_number() {
    const ROWS: u32 = 20_000;
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "ticks@nyc1"));
    let home = sim.node("nyc1");
    for _ in 0..ROWS / 200 {
        for value in 0..200 {
            sim.begin_request(home, write_request(&log, "append", json!({"value": value})));
        }
        assert!(sim.run_until(secs(1), |sim| sim.requests_in_flight() == 0));
    }
    // The next write forgets their attempts, which would move too.
    for _ in 0..100 {
        sim.run_for(ms(100));
        write(&mut sim, home, &log, "append", json!({"value": 0}));
    }
    let (order, began) = (sim.begin_move(home, &log, sim.site("nyc2")), sim.now());
    assert!(sim.wait_for(order).unwrap().answer.is_ok());
    let rows_per_second = f64::from(ROWS) / (sim.now() - began).as_secs_f64();
    assert!((80_000.0..150_000.0).contains(&rows_per_second), "{rows_per_second} rows a second");
    assert_eq!(write(&mut sim, home, &log, "append", json!({"value": 0})), json!(ROWS + 100));
}

#[test]
fn large_objects_that_reach_a_shard_together_make_no_entry_too_large_to_send() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[20, 5]), 1);
    sim.set_checkpoint_bytes(1 << 30);
    let (site, target) = (sim.site("lon1"), sim.node("lon1"));
    let shard = sim.map().site(site).shards[0];
    let register_from = |nyc| {
        let mut keys = (0..).map(|n| object_key("register", &format!("poster{n}@nyc{nyc}")));
        keys.find(|key| sim.map().home_shard(site, key) == Some(shard))
    };
    let registers: Vec<_> = (1..=20).filter_map(register_from).collect();
    let put = write_request(&registers[0], "put", json!({"value": "x".repeat(7 << 19)}));

    sim.pause(target);
    for register in &registers {
        let request = Request { object: register.clone(), birth_site: Some(site), ..put.clone() };
        sim.begin_request(sim.registrar(register).unwrap(), request);
    }
    sim.run_for(ms(120));
    sim.resume(target);

    let all_arrived = |sim: &Sim| registers.iter().all(|key| sim.owner(key) == Some(target));
    assert!(sim.run_until(ms(10_000), all_arrived));
}

/// A log of 400 MiB in `nyc1` that takes so many MiB a second, at full scale.
fn large_busy_log(rate: u32) -> (Sim, Flood) {
    let mut sim = Sim::new(Seed(7));
    let home = sim.node("nyc1");
    let mut flood = Flood::begin(&mut sim, home, 400);
    flood.values_per_second = rate;
    (sim, flood)
}

fn copied_bytes(sim: &mut Sim, flood: &Flood) -> u64 {
    inspect(sim, &flood.log).move_progress.expect("it is moving").copied_bytes
}

#[test]
fn a_large_busy_log_moves_at_its_first_try_and_slows_no_writer() {
    let (mut sim, mut flood) = large_busy_log(8);
    let site = sim.site("lon1");
    assert!(flood.move_to(&mut sim, site, secs(20)));
    assert_eq!(sim.total(|it| it.moves_aborted + it.writers_slowed), 0);
    flood.end(&mut sim);
    sim.finish();
}

#[test]
fn an_ordered_move_slows_writers_that_would_outrun_it() {
    let (mut sim, mut flood) = large_busy_log(80);
    let site = sim.site("lon1");
    assert!(flood.move_to(&mut sim, site, secs(40)));
    assert_eq!(sim.total(|it| it.moves_aborted), 0);
    assert!(sim.total(|it| it.writers_slowed) > 0);
    flood.end(&mut sim);
    sim.finish();
}

#[test]
fn a_long_move_goes_on_under_a_new_leader_at_either_end() {
    for victim in ["nyc1", "lon1"] {
        let (mut sim, mut flood) = large_busy_log(8);
        let (site, victim) = (sim.site("lon1"), sim.node(victim));
        flood.order(&mut sim, site);
        flood.run_for(&mut sim, secs(6));
        let before = copied_bytes(&mut sim, &flood);
        sim.restart(victim);
        flood.run_for(&mut sim, secs(4));
        assert!(copied_bytes(&mut sim, &flood) > before);

        assert!(flood.move_to(&mut sim, site, secs(15)));
        assert_eq!(sim.total(|it| it.moves_aborted), 0);
        flood.end(&mut sim);
        sim.finish();
    }
}

#[test]
fn a_move_that_is_given_up_says_why() {
    let (mut sim, register, _) = cluster_with_register();
    sim.isolate(&sim.nodes().skip(5).collect::<Vec<_>>());
    sim.begin_move(sim.node("nyc1"), &register.key, sim.site("lon1"));
    sim.run_for(ms(4500));
    let why = inspect(&mut sim, &register.key).move_given_up;
    assert_eq!(why.as_deref(), Some("the shard that was to take it stopped answering"));
}

#[test]
fn chunks_that_only_wait_for_a_commit_are_not_sent_again() {
    let (mut sim, log) = (Sim::new(Seed(7)), object_key("log", "film@nyc1"));
    let (home, target) = (sim.node("nyc1"), sim.node("lon1"));
    for _ in 0..20 {
        write(&mut sim, home, &log, "append", json!({"value": "x".repeat(50_000)}));
    }
    let packets = sim.tap(|sim| {
        let order = sim.begin_move(home, &log, sim.site("lon1"));
        // The invitation is answered by now, and the first chunk is on its way.
        sim.run_for(ms(100));
        let followers: Vec<_> = sim.nodes().skip(6).collect();
        followers.iter().for_each(|&id| sim.hang_disk(id));
        sim.run_for(ms(1500));
        sim.heal();
        assert!(sim.wait_for(order).unwrap().answer.is_ok());
    });
    let crossing = packets.iter().filter(|it| it.from == home && it.to == target);
    let bytes: usize = crossing.map(|packet| packet.bytes.len()).sum();
    assert!((1_000_000..1_300_000).contains(&bytes), "{bytes} bytes were sent for a million");
}

#[test]
fn a_request_catches_up_with_an_object_that_is_born_again_wherever_it_comes() {
    for seed in 0..30 {
        let mut sim = Sim::new(Seed(seed));
        let register = Object::new(Class::Register, "restless");
        let (ends, bystander) = (["nyc1", "lon1"].map(|site| sim.node(site)), sim.node("nyc3"));
        sim.demand_answers_but_from(&[]);
        let mut reads = Vec::new();
        for round in 0..100 {
            for gateway in ends {
                sim.begin(gateway, Ask::new(&register, Call::Delete));
                sim.begin(gateway, Ask::new(&register, Call::Put { value: round }));
            }
            reads.push(sim.begin(bystander, Ask::new(&register, Call::Get)));
            sim.run_for(ms(20));
            if let Some(nth) = round.checked_sub(50) {
                assert!(
                    sim.poll(reads[nth as usize]).is_some(),
                    "read {nth} has chased it for 1 s"
                );
            }
        }
        sim.finish();
    }
}
