//! Shards that are led on threads of their own keep every promise, however late the post between
//! those and their node is. Each story with a bug passes as it is, and is caught once that is planted.

use roost_core::bugs::Bug;
use roost_core::ids::NodeId;
use roost_sim::{
    Ask, Call, Class, Cue, Hazards, Object, Seed, Sim, metros, ms, run_seeds, secs, us,
};

use crate::{get, put};

/// Enough for the threads to meet in the order that a bug needs.
const SEEDS: u64 = 12;

type Story = fn(&mut Sim, &Object, NodeId);

/// A cluster, a register that holds 1, and the register's owner.
fn threaded_cluster(seed: Seed) -> (Sim, Object, NodeId) {
    let mut sim = Sim::threaded(seed, &metros(&[5, 5]), 1, 2);
    sim.wait_until_healthy();
    let (register, owner) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
    put(&mut sim, owner, &register, 1);
    assert_eq!(sim.owner(&register.key), Some(owner));
    (sim, register, owner)
}

#[track_caller]
fn catches(bug: Bug, complaint: &str, story: Story) {
    let first_failure_with = |bug: Option<Bug>| {
        let tell = |seed| {
            let (mut sim, register, owner) = threaded_cluster(seed);
            #[cfg(debug_assertions)]
            bug.into_iter().for_each(Bug::plant);
            story(&mut sim, &register, owner);
            sim.finish()
        };
        run_seeds(0..SEEDS, 1, 1, tell).failures.pop()
    };
    assert_eq!(first_failure_with(None), None);
    if cfg!(debug_assertions) {
        let (_, why) = first_failure_with(Some(bug)).expect("the bug was missed");
        assert!(why.contains(complaint), "{why}");
    }
}

/// The machine stops, clocks and all, with acks on their way to it. They share a parcel with a read.
#[test]
fn an_ack_from_before_a_read_does_not_confirm_it() {
    catches(Bug::StaleFlushTime, "broken by register", |sim, register, owner| {
        sim.run_for(ms(50));
        sim.begin(owner, Ask::new(register, Call::Get));
        sim.run_for(us(400));
        sim.hide_pause(owner, |sim| {
            sim.run_for(ms(10));
            sim.isolate(&[owner]);
            put(sim, sim.node("nyc2"), register, 3);
            sim.run_for(ms(1));
        });
        let read = sim.begin(owner, Ask::new(register, Call::Get));
        sim.resume(owner);
        sim.wait_for(read);
    });
}

#[test]
fn a_runner_gives_up_its_leases_after_a_pause() {
    catches(Bug::RunnerMissesPause, "both hold the lease", |sim, register, owner| {
        sim.isolate(&[owner]);
        sim.pause_machine(owner, |sim| put(sim, sim.node("nyc2"), register, 2));
        sim.resume(owner);
        sim.run_for(secs(1));
    });
}

/// The thread has read the clock and made its report, and stops before it posts that.
#[test]
fn a_report_from_before_a_pause_brings_back_no_lease() {
    catches(Bug::LeaseFromBeforePause, "both hold the lease", |sim, register, owner| {
        sim.isolate(&[owner]);
        sim.hold_reports(owner);
        sim.begin(owner, Ask::new(register, Call::Get));
        sim.run_for(ms(1));
        sim.hold_up_shard_threads(owner);
        sim.pause_machine(owner, |sim| put(sim, sim.node("nyc2"), register, 2));
        sim.resume(owner);
        sim.run_for(ms(1));
        sim.release_reports(owner);
        sim.run_for(ms(10));
    });
}

#[test]
fn a_checkpoint_sums_up_the_shards_that_are_lent() {
    catches(Bug::CheckpointWithoutRunners, "only logged entries commit", |sim, register, owner| {
        sim.set_hazards(Hazards { late_post: 0.1, ..Hazards::default() });
        (2..200).for_each(|value| put(sim, owner, register, value));
        sim.nodes().for_each(|id| sim.crash(id));
        sim.heal();
        sim.wait_until_healthy();
        get(sim, owner, register);
    });
}

#[test]
fn an_entry_records_the_attempts_in_it() {
    catches(Bug::SealBeforeOwners, "broken by log", |sim, _, owner| {
        let (log, gateway) = (Object::new(Class::Log, "sales@nyc1"), sim.node("lon1"));
        sim.call(owner, &log, Call::Append { value: 1 });
        sim.cut_one_way(&[owner], &[gateway]);
        let is_written = Cue::Write.comes(sim);
        let append = sim.begin(gateway, Ask::new(&log, Call::Append { value: 2 }));
        assert!(sim.run_until(secs(1), is_written));
        sim.run_for(ms(4));
        sim.crash(owner);
        sim.wait_for(append);
    });
}

/// Its node still answers every ping.
#[test]
fn a_shard_whose_thread_is_held_up_fails_over_and_is_reached_through_its_old_node() {
    catches(Bug::UnrecalledLeader, "is not reached", |sim, register, owner| {
        sim.hold_up_shard_threads(owner);
        let put = Call::Put { value: 2 };
        assert!(sim.call(sim.node("nyc2"), register, put).is_some());
        assert!(sim.call(owner, register, Call::Get).is_some(), "the new owner is not reached");
    });
}
