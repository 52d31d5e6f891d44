//! The checks can fail. Each story passes as it is, and is caught once its bug is planted.

#![cfg(debug_assertions)]

use roost_core::bugs::Bug;
use roost_core::ids::NodeId;
use roost_sim::{
    Ask, Call, Class, Cue, Object, Seed, Sim, Tally, ms, run_restore, run_seed, run_seeds, secs,
};

use crate::{cluster_with_register, get, put};

/// The story gets a cluster, a register that holds 1, and the register's owner.
#[track_caller]
pub fn catches(bug: Bug, complaint: &str, story: fn(&mut Sim, &Object, NodeId)) {
    let failures_with = |bug: Option<Bug>| {
        let tell = |_| {
            let (mut sim, register, owner) = cluster_with_register();
            bug.into_iter().for_each(Bug::plant);
            story(&mut sim, &register, owner);
            sim.finish()
        };
        run_seeds(0..1, 1, 1, tell).failures
    };
    assert_eq!(failures_with(None), []);
    let failures = failures_with(Some(bug));
    assert!(failures.iter().any(|(_, why)| why.contains(complaint)), "{failures:?}");
}

/// For a story that makes its own cluster.
#[track_caller]
pub fn assert_caught(bug: Bug, complaint: &str, story: fn()) {
    let tell = |_| {
        bug.plant();
        story();
        Tally::default()
    };
    let failures = run_seeds(0..1, 1, 1, tell).failures;
    assert!(failures.iter().any(|(_, why)| why.contains(complaint)), "{failures:?}");
}

fn try_puts(sim: &mut Sim, gateway: NodeId, register: &Object) {
    for value in 2..6 {
        sim.begin(gateway, Ask::new(register, Call::Put { value }));
        sim.run_for(ms(50));
    }
}

#[test]
fn a_reply_before_the_sync() {
    catches(Bug::ReplyBeforeSync, "without its committed entries", |sim, register, owner| {
        sim.nodes().for_each(|id| sim.hang_disk(id));
        try_puts(sim, owner, register);
        sim.nodes().for_each(|id| sim.crash(id));
    });
}

#[test]
fn a_quorum_of_two() {
    catches(Bug::QuorumOfTwo, "without its committed entries", |sim, register, owner| {
        let pair = [owner, sim.node("nyc2")];
        sim.isolate(&pair);
        try_puts(sim, owner, register);
        pair.into_iter().for_each(|id| sim.destroy(id));
    });
}

#[test]
fn an_unchecked_lease() {
    catches(Bug::UncheckedLease, "both hold the lease", |sim, _, owner| {
        sim.pause(owner);
        sim.run_for(secs(2));
    });
}

#[test]
fn a_vote_during_a_lease() {
    catches(Bug::VoteDuringLease, "both hold the lease", |sim, _, owner| {
        sim.partition(&[owner], &[sim.node("nyc2")]);
        sim.run_for(ms(700));
        sim.isolate(&[owner]);
        sim.run_for(secs(2));
    });
}

/// The owner is cut off just as its shard turns busy, while its lease rests on long promises.
#[test]
fn a_shortened_promise() {
    catches(Bug::ShortenedPromise, "both hold the lease", |sim, register, owner| {
        for value in 2..300 {
            sim.begin(owner, Ask::new(register, Call::Put { value }));
            sim.run_for(ms(1));
        }
        sim.isolate(&[owner]);
        sim.run_for(secs(2));
    });
}

#[test]
fn a_vote_by_an_unconfirmed_member() {
    catches(Bug::UnconfirmedVote, "without its committed entries", |sim, register, owner| {
        let [forgetful, behind, far_behind] = ["nyc2", "nyc4", "nyc5"].map(|site| sim.node(site));
        let old_disk = sim.copy_disk(forgetful);
        sim.isolate(&[behind, far_behind]);
        try_puts(sim, owner, register);
        sim.crash(owner);
        sim.crash(sim.node("nyc3"));
        sim.roll_back_disk(forgetful, old_disk);
        sim.start(forgetful);
        sim.mend_links();
        sim.run_for(secs(3));
    });
}

/// All five vote for a restarted member, which freezes before it counts the votes. By the time
/// that it does, the other four have moved on without it.
#[test]
fn a_one_round_recovery() {
    catches(Bug::OneRoundRecovery, "committed two entries", |sim, register, candidate| {
        let others = sim.others(&[candidate]);
        sim.crash(candidate);
        sim.partition(&others, &others);
        sim.bar_relays();
        sim.start(candidate);
        assert!(sim.run_until(secs(5), |sim| Cue::Candidacy.level(sim, candidate) > 0));
        sim.run_for(ms(1)); // Its request for votes waits for a sync.
        sim.pause(candidate);
        sim.run_for(ms(10));

        sim.mend_links();
        sim.isolate(&[candidate]);
        put(sim, others[0], register, 2);
        sim.run_for(secs(1));
        sim.resume(candidate);
        sim.run_for(ms(500));
    });
}

#[test]
fn a_reply_that_skips_the_output_gate() {
    catches(Bug::OpenOutputGate, "Durable broken", |sim, register, owner| {
        sim.isolate(&[owner]);
        try_puts(sim, owner, register);
        sim.destroy(owner);
        let neighbour = sim.node("nyc2");
        get(sim, neighbour, register);
    });
}

#[test]
fn a_write_applied_for_each_copy() {
    catches(Bug::ForgottenAttempts, "broken by log", |sim, _, owner| {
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

#[test]
fn a_write_applied_for_each_retry() {
    catches(Bug::ForgottenKeys, "one key got two answers", |sim, register, owner| {
        for _ in 0..2 {
            sim.ask(owner, Ask::new(register, Call::Put { value: 2 }).keyed(1));
        }
    });
}

#[test]
fn a_snapshot_of_any_age() {
    catches(Bug::UncheckedFreshness, "Fresh broken", |sim, register, owner| {
        let (reader, read) = (sim.node("lon1"), Ask::new(register, Call::Get).snapshot());
        for _ in 0..20 {
            sim.ask(reader, read.clone());
        }
        sim.isolate(&[reader]);
        put(sim, owner, register, 2);
        for _ in 0..30 {
            sim.begin(reader, read.clone());
            sim.run_for(ms(100));
        }
    });
}

#[test]
fn a_proof_that_is_published_apart_from_its_rows() {
    catches(Bug::ProofApartFromRows, "Fresh broken", |sim, register, owner| {
        let (reader, read) = (sim.node("lon1"), Ask::new(register, Call::Get).snapshot());
        for step in 0..60 {
            if step == 20 {
                put(sim, owner, register, 2);
            }
            sim.ask(reader, read.clone());
            sim.run_for(ms(100));
        }
    });
}

/// A follower's machine stands still, and its wall clock is put right as it resumes. A read is the
/// first thing that it gets.
#[test]
fn a_client_thread_that_overlooks_a_pause() {
    catches(Bug::UncheckedPauseOfReader, "Fresh broken", |sim, register, owner| {
        let (reader, read) = (sim.node("nyc3"), Ask::new(register, Call::Get).snapshot());
        for _ in 0..10 {
            sim.ask(reader, read.clone());
            sim.run_for(ms(50));
        }
        sim.isolate(&[reader]);
        sim.run_for(ms(50));
        sim.pause_machine(reader, |sim| {
            put(sim, owner, register, 2);
            sim.run_for(secs(3));
            sim.begin(reader, read.clone());
        });
        sim.resume(reader);
        sim.run_for(secs(1));
    });
}

/// The push of a far write is lost between two beats, whose proofs arrive.
#[test]
fn a_proof_for_a_copy_that_missed_a_batch() {
    catches(Bug::UncheckedDigest, "Fresh broken", |sim, register, owner| {
        let nodes: Vec<_> = sim.nodes().collect();
        let (reader, read) = (sim.node("lon1"), Ask::new(register, Call::Get).snapshot());
        sim.ask(reader, read.clone());
        sim.run_for(secs(1));
        put(sim, owner, register, 2);
        sim.run_for(secs(2));
        let (is_written, write) =
            (Cue::Write.comes(sim), Ask::new(register, Call::Put { value: 3 }));
        sim.begin(reader, write);
        assert!(sim.run_until(secs(1), is_written));
        sim.cut_one_way(&nodes[..5], &nodes[5..]);
        sim.run_for(ms(50));
        sim.mend_links();
        for _ in 0..5 {
            sim.run_for(secs(1));
            sim.ask(reader, read.clone());
        }
    });
}

#[test]
fn a_report_before_the_sync() {
    catches(Bug::ReportBeforeSync, "Durable broken", |sim, register, owner| {
        let (gateway, others) = (sim.node("nyc2"), sim.others(&[owner]));
        others.iter().for_each(|&id| sim.hang_disk(id));
        try_puts(sim, gateway, register);
        sim.destroy(owner);
        others.iter().for_each(|&id| sim.restart(id));
        sim.start(owner);
        get(sim, gateway, register);
    });
}

#[test]
fn an_answer_on_two_reports() {
    catches(Bug::TwoReports, "Durable broken", |sim, register, owner| {
        let (gateway, survivor) = (sim.node("nyc2"), sim.node("nyc3"));
        sim.isolate(&[owner, gateway]);
        try_puts(sim, gateway, register);
        [owner, gateway].into_iter().for_each(|id| sim.destroy(id));
        get(sim, survivor, register);
    });
}

/// A member helps to elect the next leader and forgets that, while the last has yet to give up.
#[test]
fn a_report_by_an_unconfirmed_member() {
    catches(Bug::UnconfirmedReport, "Durable broken", |sim, register, owner| {
        let [gateway, forgetful, survivor] = ["nyc2", "nyc3", "nyc4"].map(|site| sim.node(site));
        sim.run_for(ms(100));
        let old_disk = sim.copy_disk(forgetful);
        sim.drift_clock(owner, -47_000);
        sim.isolate(&[owner, gateway]);
        let is_replaced = |sim: &Sim| sim.owner(&register.key).is_some_and(|new| new != owner);
        assert!(sim.run_until(secs(2), is_replaced));

        sim.roll_back_disk(forgetful, old_disk);
        sim.mend_links();
        sim.isolate(&[owner, gateway, forgetful]);
        sim.run_for(ms(3)); // What is on its way would tell it of the new term.
        sim.start(forgetful);
        sim.begin(gateway, Ask::new(register, Call::Put { value: 2 }));
        sim.run_for(ms(100));
        sim.heal();
        get(sim, survivor, register);
    });
}

/// The owner and the gateway are paused with their clocks, while the others elect and write.
#[test]
fn a_read_on_what_members_said_before_it() {
    catches(Bug::EarlierPresence, "broken by register", |sim, register, owner| {
        let (gateway, survivor) = (sim.node("nyc5"), sim.node("nyc3"));
        let provisional = |sim: &Sim| sim.total(|counters| counters.provisional_replies);
        let before = provisional(sim);
        get(sim, gateway, register);
        assert!(provisional(sim) > before, "the gateway has heard from no follower");
        sim.isolate(&[owner, gateway]);
        sim.hide_pause(owner, |sim| {
            sim.hide_pause(gateway, |sim| put(sim, survivor, register, 2));
        });
        [owner, gateway].into_iter().for_each(|id| sim.resume(id));
        sim.run_for(ms(1)); // Or the read and the write would count as concurrent.
        sim.ask(gateway, Ask::new(register, Call::Get));
    });
}

/// The followers answer the roll call, but never sync the write that the read has seen.
#[test]
fn a_read_of_an_entry_that_never_commits() {
    catches(Bug::UncommittedRead, "broken by register", |sim, register, owner| {
        let (gateway, others) = (sim.node("nyc2"), sim.others(&[owner]));
        get(sim, gateway, register);
        others.iter().for_each(|&id| sim.hang_disk(id));
        sim.begin(gateway, Ask::new(register, Call::Put { value: 2 }));
        sim.begin(gateway, Ask::new(register, Call::Get));
        sim.run_for(ms(50));
        others.iter().for_each(|&id| sim.lose_unsynced_writes(id));
        sim.destroy(owner);
        others.iter().for_each(|&id| sim.restart(id));
        sim.start(owner);
        get(sim, gateway, register);
    });
}

/// The same, but the entry has been sent before the read comes. So the read needs a roll call.
#[test]
fn a_later_read_of_an_entry_that_never_commits() {
    catches(Bug::UncommittedRead, "broken by register", |sim, register, owner| {
        let (gateway, others) = (sim.node("nyc2"), sim.others(&[owner]));
        get(sim, gateway, register);
        others.iter().for_each(|&id| sim.hang_disk(id));
        sim.begin(gateway, Ask::new(register, Call::Put { value: 2 }));
        sim.run_for(ms(1) / 2);
        sim.begin(gateway, Ask::new(register, Call::Get));
        sim.run_for(ms(50));
        sim.destroy(owner);
        others.iter().for_each(|&id| sim.restart(id));
        sim.start(owner);
        get(sim, gateway, register);
    });
}

/// The gateway holds an answer whose entry the next leader replaces, and then hears of that one's.
#[test]
fn reports_of_another_term() {
    catches(Bug::ReportsOfAnyTerm, "broken by register", |sim, register, owner| {
        let (gateway, survivor) = (sim.node("nyc2"), sim.node("nyc3"));
        sim.isolate(&[owner, gateway]);
        let write = sim.begin(gateway, Ask::new(register, Call::Put { value: 2 }));
        put(sim, survivor, register, 3);
        sim.crash(owner);
        sim.mend_links();
        sim.wait_for(write);
    });
}

/// The owner stops hearing its followers just as they commit a write, and its lease runs on.
#[test]
fn a_proof_that_overlooks_a_commit() {
    catches(Bug::UndatedProof, "Fresh broken", |sim, register, _| {
        let followers = ["nyc2", "nyc3", "nyc4", "nyc5"].map(|site| sim.node(site));
        let (reader, read) = (sim.node("lon1"), Ask::new(register, Call::Get).snapshot());
        for _ in 0..20 {
            sim.ask(reader, read.clone());
        }
        let is_written = Cue::Write.comes(sim);
        sim.begin(followers[0], Ask::new(register, Call::Put { value: 2 }));
        assert!(sim.run_until(secs(1), is_written));
        sim.cut_one_way(&followers, &sim.others(&followers));
        for _ in 0..60 {
            sim.begin(reader, read.clone());
            sim.run_for(ms(50));
        }
    });
}

/// Some seed must fail with the bug, for a reason that fits it, and pass without it. Any change of the
/// core gives each seed another story, so seeds that fail for other reasons are passed over.
#[track_caller]
pub fn assert_found_unaided(
    bug: Bug,
    seeds: u64,
    story: fn(Seed) -> Tally,
    fits: impl Fn(&str) -> bool,
) {
    let planted = |seed| {
        bug.plant();
        story(seed)
    };
    let shows_it = |&seed: &u64| {
        run_seeds(seed..seed + 1, 1, 1, planted).failures.iter().any(|(_, why)| fits(why))
    };
    let Some(seed) = (0..seeds).find(shows_it) else { panic!("{bug:?} was missed") };
    assert_eq!(run_seeds(seed..seed + 1, 1, 1, story).failures, [], "even without {bug:?}");
}

#[test]
fn random_stories_find_bugs_unaided() {
    for bug in
        [Bug::UncheckedLease, Bug::ShortenedPromise, Bug::ForgottenAttempts, Bug::ForgottenKeys]
    {
        assert_found_unaided(bug, 300, run_seed, |_| true);
    }
}

#[test]
fn restores_find_bugs_unaided() {
    for (bug, complaints) in [
        (Bug::UnheededEpoch, &["in the cut", "stuck", "its seat", "its cart", "refunded"][..]),
        (Bug::ForgottenMailInTransit, &["stuck", "its cart"]),
        (Bug::ForgottenLineage, &["charged twice"]),
    ] {
        let fits = |why: &str| complaints.iter().any(|complaint| why.contains(complaint));
        assert_found_unaided(bug, 30, run_restore, fits);
    }
}
