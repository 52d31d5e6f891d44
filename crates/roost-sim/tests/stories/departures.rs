//! What has left a shard, or a disk, must not be forgotten by a recovery.

use roost_core::bugs::Bug;
use roost_core::copier::Limits;
use roost_core::shard::Holding;
use roost_sim::{Call, Class, Object, Seed, Sim, metros, ms, secs};

use crate::bugs::assert_caught;
use crate::{get, holds, put};

#[test]
fn one_old_disk_does_not_bring_back_the_members_from_before_two_removals() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[9]), 1);
    let register = Object::new(Class::Register, "price@nyc1");
    let keeper = sim.node("nyc1");
    put(&mut sim, keeper, &register, 1);
    let others: Vec<_> =
        sim.members(&register.key).into_iter().filter(|&id| id != keeper).collect();
    let (old, (absent, removed)) = (sim.copy_disk(keeper), others.split_at(2));
    absent.iter().for_each(|&id| sim.crash(id));
    sim.run_for(secs(15));
    for &id in removed {
        sim.retire(id);
        sim.eventually(secs(20), |sim| sim.try_remove(id).then_some(()).ok_or("needed".into()));
    }
    put(&mut sim, keeper, &register, 2);
    sim.run_for(secs(5));

    sim.nodes().for_each(|id| sim.crash(id));
    sim.roll_back_disk(keeper, old);
    absent.iter().chain([&keeper]).for_each(|&id| sim.start(id));
    sim.stand_by_with_time();
    sim.run_for(secs(3));
    assert_eq!(get(&mut sim, keeper, &register), None);
    sim.heal();
    sim.wait_until_healthy();
    assert_eq!(get(&mut sim, keeper, &register), holds(2));
    sim.finish();
}

#[test]
fn a_fence_without_landmarks_is_caught() {
    let story = one_old_disk_does_not_bring_back_the_members_from_before_two_removals;
    assert_caught(Bug::IgnoredLandmark, "without its committed entries", story);
}

#[test]
fn three_emptied_disks_give_no_answer_though_one_has_begun_a_copy() {
    let mut sim = Sim::in_world(Seed(7), &metros(&[5]), 1);
    let log = Object::new(Class::Log, "sales@nyc1");
    let [first, second, third, fourth] = ["nyc1", "nyc2", "nyc3", "nyc4"].map(|it| sim.node(it));
    (0..100).for_each(|value| drop(sim.call(first, &log, Call::Append { value })));
    let (shard, _) = sim.holding_lease(&log.key).unwrap();
    sim.destroy(third);
    sim.start(third);
    sim.set_copy_limits(Limits { bytes_per_second: 256, page_bytes: 64, ..Limits::default() });
    let has_part = |sim: &Sim| {
        sim.statuses(third).iter().any(|it| it.shard == shard && it.holding == Holding::Partial)
    };
    assert!(sim.run_until(secs(60), has_part));
    sim.run_for(ms(100));

    sim.nodes().for_each(|id| sim.crash(id));
    [first, second].into_iter().for_each(|id| sim.destroy(id));
    sim.heal();
    sim.stand_by_with_time();
    assert!(has_part(&sim));
    sim.run_for(secs(10));
    sim.recover_without_audit();
    let answer = sim.call(fourth, &log, Call::Read { from: 0, limit: 1 });
    assert_eq!(answer, None, "it recovered with three bad disks");
}

#[test]
fn a_forgotten_empty_disk_is_caught() {
    let story = three_emptied_disks_give_no_answer_though_one_has_begun_a_copy;
    assert_caught(Bug::ForgottenEmptyDisk, "it recovered with three bad disks", story);
}
