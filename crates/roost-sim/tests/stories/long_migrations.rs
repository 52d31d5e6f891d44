//! A migration that is too long for one turn runs in steps, and gives what it would have given in one.

use std::sync::Arc;

use roost_core::ids::{NodeId, ObjectKey};
use roost_core::owner::ConversionProgress::{self, Copying, Failed, Placing, Running, Waiting};
use roost_core::request::{IdempotencyKey, Operation, Placement, Problem, Request};
use roost_core::storage::Room;
use roost_sdk::runtime::{DeployNumber, Release};
use roost_sdk::testing::World;
use roost_sdk::{App, Cell, Class, Failure, List, State, Table, Turn, class};
use roost_sim::{Seed, Sim, metros, ms, object_key, plain_request, secs};
use serde_json::{Value, json};

use crate::raw::{answer, inspect, place, read, write, write_request};

const SEATS: u64 = 6000;

#[derive(State)]
struct OldHall {
    prices: Table<u64, u64>,
    notes: Table<u64, String>,
}

#[class(name = "hall")]
impl OldHall {
    pub fn fill(&mut self, seats: u64) {
        for seat in 0..seats {
            self.prices.insert(&seat, &(seat % 97));
            self.notes.insert(&seat, &format!("{seat:>40}"));
        }
    }

    pub fn tip_later(&mut self, turn: &mut Turn<Self>) {
        turn.set_timer("tip", turn.now() + secs(2), Self::CALL.tip());
    }

    pub fn tip(&mut self) {}
}

macro_rules! hall {
    ($name:ident, fails: $fails:literal) => {
        #[derive(State)]
        struct $name {
            prices: Table<u64, u64>,
            notes: Table<u64, String>,
            sums: List<u64>,
            total: Cell<u64>,
        }

        #[class(name = "hall", schema = 2)]
        impl $name {
            /// It keeps a variable, reads its own writes from both ends, and must not run twice.
            #[roost(migrate)]
            fn migrate(&mut self, _from: u32) {
                let (mut total, mut from) = (0, 0);
                loop {
                    let Some((seat, price)) = self.prices.range(from..).next() else { break };
                    (total, from) = (total + price, seat + 1);
                    match seat % 50 < 20 {
                        true => self.prices.remove(&seat),
                        false => self.prices.insert(&seat, &(price * 100)),
                    }
                }
                self.prices.remove(&u64::MAX);
                for (seat, price) in self.prices.iter().rev() {
                    self.sums.push(&(seat + price));
                }
                assert!(!$fails, "a bug");
                self.total.set(&total);
            }

            pub fn tip(&mut self) {
                self.total.update(|total| *total += 1);
            }

            pub fn summary(&self) -> [u64; 4] {
                let mix = |all: u64, it: u64| (all * 31 + it) % 1_000_003;
                let prices = self.prices.iter().map(|(seat, price)| seat + price).fold(0, mix);
                let notes = self.notes.iter().count() as u64;
                [self.total.get(), prices, self.sums.iter_from(0).fold(0, mix), notes]
            }
        }
    };
}

hall!(Hall, fails: false);
hall!(BrokenHall, fails: true);

fn deploy<C: Class>(sim: &mut Sim, number: u64) {
    let classes = Arc::new(App::new().with_class::<C>());
    let release = Release { deploy: DeployNumber(number), classes };
    sim.nodes().for_each(|id| sim.load_deploy(id, release.clone()));
}

fn hall() -> ObjectKey {
    object_key("hall", "stadium")
}

fn old_hall(seed: u64) -> Sim {
    let mut sim = Sim::new(Seed(seed));
    deploy::<OldHall>(&mut sim, 1);
    let nyc1 = sim.node("nyc1");
    write(&mut sim, nyc1, &hall(), "fill", json!({"seats": SEATS}));
    sim.run_for(secs(1));
    sim
}

/// From a host that runs the migration in one draft.
fn expected(tips: usize) -> Value {
    let world = World::new(App::new().with_class::<OldHall>());
    world.call("stadium", OldHall::CALL.fill(SEATS)).unwrap();
    world.deploy(App::new().with_class::<Hall>());
    (0..tips).for_each(|_| world.call("stadium", Hall::CALL.tip()).unwrap());
    json!(world.call("stadium", Hall::CALL.summary()).unwrap())
}

fn summary(sim: &mut Sim) -> Value {
    read(sim, sim.node("lon1"), &hall(), "summary", json!({}))
}

fn progress(sim: &Sim) -> Vec<ConversionProgress> {
    let cores = sim.nodes().filter_map(|id| sim.core(id));
    cores.flat_map(|core| core.owners().conversions()).map(|it| it.progress).collect()
}

fn run_to(sim: &mut Sim, is_reached: fn(&ConversionProgress) -> bool) -> NodeId {
    assert!(sim.run_until(secs(10), |sim| progress(sim).iter().any(is_reached)));
    sim.owner(&hall()).unwrap()
}

const STAGES: [fn(&ConversionProgress) -> bool; 3] = [
    |it| matches!(it, Running(1000..)),
    |it| matches!(it, Copying(1..)),
    |it| matches!(it, Placing(_)),
];

#[test]
fn it_ends_through_a_failover_or_a_move_at_any_stage_and_the_waiting_write_comes_after_it() {
    let expected = expected(1);
    for (stage, is_crash) in (0..STAGES.len()).flat_map(|it| [(it, true), (it, false)]) {
        let mut sim = old_hall(stage as u64);
        deploy::<Hall>(&mut sim, 2);
        let tip = sim.begin_request(sim.node("lon1"), write_request(&hall(), "tip", json!({})));
        let owner = run_to(&mut sim, STAGES[stage]);
        if is_crash {
            sim.crash(owner);
        } else {
            let to_london = Placement { site: Some(sim.site("lon2")), ..Placement::default() };
            place(&mut sim, &hall(), to_london).result.unwrap();
        }
        sim.wait_for(tip).unwrap().answer.unwrap().result.unwrap();
        assert_eq!(summary(&mut sim), expected, "at stage {stage}");
        assert_eq!(progress(&sim), []);
        sim.finish();
    }
}

#[test]
fn a_new_owner_does_not_run_a_migration_again_that_has_returned() {
    let mut sim = old_hall(1);
    deploy::<Hall>(&mut sim, 2);
    let tip = sim.begin_request(sim.node("lon1"), write_request(&hall(), "tip", json!({})));
    let owner = run_to(&mut sim, |it| matches!(it, Copying(7000..)));
    sim.crash(owner);
    let mut seen = Vec::new();
    assert!(sim.run_until(secs(10), |sim| {
        seen.extend(progress(sim));
        matches!(seen.last(), Some(Placing(_)))
    }));
    assert!(!seen.iter().any(|it| matches!(it, Waiting | Running(_))));
    sim.wait_for(tip).unwrap().answer.unwrap().result.unwrap();
    assert_eq!(summary(&mut sim), expected(1));
}

#[test]
fn a_timer_begins_it_and_rings_once_after_it() {
    let mut sim = old_hall(1);
    let nyc1 = sim.node("nyc1");
    write(&mut sim, nyc1, &hall(), "tip_later", json!({}));
    deploy::<Hall>(&mut sim, 2);
    sim.run_for(secs(5));
    assert_eq!(inspect(&mut sim, &hall()).schema, Some(2));
    assert_eq!(summary(&mut sim), expected(1));
    sim.finish();
}

#[test]
fn a_snapshot_read_begins_it() {
    let mut sim = old_hall(1);
    deploy::<Hall>(&mut sim, 2);
    let call = Hall::CALL.summary().into();
    let request =
        plain_request(&hall(), Operation::SnapshotRead { call, min_version: <_>::default() });
    let nyc2 = sim.node("nyc2");
    let result = answer(&mut sim, nyc2, request).result.unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&result).unwrap(), expected(0));
}

#[test]
fn an_export_that_cuts_it_has_all_the_old_rows_or_all_the_new() {
    for stage in STAGES {
        let mut sim = old_hall(1);
        deploy::<Hall>(&mut sim, 2);
        let request = plain_request(&hall(), Operation::Read(Hall::CALL.summary().into()));
        sim.begin_request(sim.node("lon1"), request);
        run_to(&mut sim, stage);
        let (epoch, time) = sim.cut(&mut |sim| sim.run_for(ms(1)));
        let backup = sim.end_export(epoch, time, &mut |sim| sim.run_for(ms(10))).unwrap();
        let mut sim = sim.into_successor(&metros(&[5, 5]), secs(1));
        deploy::<Hall>(&mut sim, 3);
        sim.import(&backup);
        assert_eq!(summary(&mut sim), expected(0));
    }
}

#[test]
fn one_that_fails_is_reported_and_changes_nothing_so_a_mended_one_succeeds() {
    let mut sim = old_hall(1);
    deploy::<BrokenHall>(&mut sim, 2);
    let lon1 = sim.node("lon1");
    let failed = answer(&mut sim, lon1, write_request(&hall(), "tip", json!({}))).result;
    assert!(matches!(failed, Err(Failure::Panicked(why)) if why.contains("a bug")));
    assert!(matches!(&progress(&sim)[..], [Failed(why)] if why.contains("a bug")));
    deploy::<Hall>(&mut sim, 3);
    assert_eq!(summary(&mut sim), expected(0));
    assert_eq!(progress(&sim), []);
    sim.finish();
}

#[test]
fn a_delete_ends_it() {
    let mut sim = old_hall(1);
    deploy::<Hall>(&mut sim, 2);
    let tip = sim.begin_request(sim.node("lon1"), write_request(&hall(), "tip", json!({})));
    let owner = run_to(&mut sim, |it| matches!(it, Running(1..)));
    answer(&mut sim, owner, plain_request(&hall(), Operation::Delete)).result.unwrap();
    let tipped = sim.wait_for(tip).unwrap().answer.map_err(|(problem, _): (Problem, _)| problem);
    tipped.unwrap().result.unwrap();
    assert_eq!(summary(&mut sim), json!([1, 0, 0, 0]));
    assert_eq!(progress(&sim), []);
    sim.finish();
}

#[test]
fn on_full_disks_it_waits_for_room_and_no_key_keeps_a_failure() {
    for is_under_way in [false, true] {
        let mut sim = old_hall(1);
        let set_room = |sim: &mut Sim, room| sim.nodes().for_each(|id| sim.set_room(id, room));
        let key = Some(IdempotencyKey { text: "once".into(), sequence: 0 });
        let (tip, lon1) =
            (Request { key, ..write_request(&hall(), "tip", json!({})) }, sim.node("lon1"));
        deploy::<Hall>(&mut sim, 2);
        if is_under_way {
            sim.slow_down("tip", ms(20));
            sim.begin_request(lon1, tip.clone());
            run_to(&mut sim, STAGES[0]);
        }
        set_room(&mut sim, Room::Short);
        sim.run_for(secs(2));
        let refused = sim.request(lon1, tip.clone()).unwrap().answer;
        assert!(matches!(refused, Err((Problem::DiskFull, _))), "{refused:?}");
        set_room(&mut sim, Room::Ample);
        sim.run_for(secs(if is_under_way { 70 } else { 5 }));
        assert_eq!(progress(&sim), [], "it goes on with no call");
        answer(&mut sim, lon1, tip).result.unwrap();
        assert_eq!(summary(&mut sim), expected(1));
    }
}

#[derive(State)]
struct EndlessHall {
    prices: Table<u64, u64>,
}

#[class(name = "hall", schema = 2)]
impl EndlessHall {
    /// In a hall of few seats, it meets each seat again that it has renumbered.
    #[roost(migrate)]
    fn migrate(&mut self, _from: u32) {
        let is_small = !self.prices.contains(&100);
        let mut from = 0;
        loop {
            let Some((seat, price)) = self.prices.range(from..).next() else { break };
            self.prices.insert(&if is_small { seat + 1000 } else { seat }, &price);
            from = seat + 1;
        }
    }

    pub fn tip(&mut self) {}
}

#[test]
fn one_that_never_ends_is_failed_and_one_that_fits_its_object_is_not() {
    let mut sim = old_hall(1);
    let (small, nyc1) = (object_key("hall", "club"), sim.node("nyc1"));
    write(&mut sim, nyc1, &small, "fill", json!({"seats": 10}));
    sim.limit_chains(1000);
    deploy::<EndlessHall>(&mut sim, 2);
    let failed = answer(&mut sim, nyc1, write_request(&small, "tip", json!({}))).result;
    assert!(matches!(failed, Err(Failure::Panicked(why)) if why.contains("may never end")));
    write(&mut sim, nyc1, &hall(), "tip", json!({}));
}

/// Set `ROOST_MIGRATIONS` for more seeds.
#[test]
fn every_read_sees_the_migrated_rows_through_random_crashes_moves_and_deploys() {
    let seeds = std::env::var("ROOST_MIGRATIONS").map_or(2, |count| count.parse().unwrap());
    let expected = expected(0);
    for seed in 0..seeds {
        let (mut sim, mut dice) = (old_hall(seed), fastrand::Rng::with_seed(seed));
        let mut reads = Vec::new();
        deploy::<Hall>(&mut sim, 2);
        for number in 3..15 {
            let (call, gateway) = (Hall::CALL.summary().into(), sim.any_gateway());
            let operation = match dice.bool() {
                true => Operation::Read(call),
                false => Operation::SnapshotRead { call, min_version: <_>::default() },
            };
            reads.push(sim.begin_request(gateway, plain_request(&hall(), operation)));
            sim.run_for(ms(dice.u64(1..80)));
            match (dice.u32(0..5), sim.owner(&hall())) {
                (0, Some(owner)) => {
                    sim.crash(owner);
                    sim.restart(owner);
                }
                (1, _) => {
                    let to = sim.any_node();
                    sim.begin_move(gateway, &hall(), sim.site_of(to));
                }
                (2, _) => deploy::<Hall>(&mut sim, number),
                _ => {}
            }
        }
        sim.wait_until_healthy();
        assert_eq!(summary(&mut sim), expected, "seed {seed}");
        for answer in reads.into_iter().filter_map(|read| sim.wait_for(read)?.answer.ok()) {
            let seen: Value = serde_json::from_slice(&answer.result.unwrap()).unwrap();
            assert_eq!(seen, expected, "seed {seed}");
        }
        assert_eq!(progress(&sim), [], "seed {seed}");
        sim.finish();
    }
}
