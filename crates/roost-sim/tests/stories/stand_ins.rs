//! This release starts no stand-in. It takes over those of release 0.2.0, and nothing rests on one alone.

use std::time::Duration;

use roost_core::copier::Limits;
use roost_core::ids::{NodeId, ShardId};
use roost_core::request::Operation;
use roost_core::shard::{Holding, OldLeaders, ShardStatus};
use roost_sim::{Ask, Call, Class, Object, Seed, Sim, metros, ms, plain_request, secs};

use crate::raw::{answer, pinned};
use crate::{get, holds, put, time_to_put};

const NEAR: Duration = ms(10);

/// In bytes a second. A slow copy of the shard takes minutes, as that of a large one would.
const SLOW: usize = 400;
const FAST: usize = 1 << 20;

/// A register in `nyc1`, whose shard has a member in each site of the metro, and the rest overseas.
struct Metro {
    sim: Sim,
    register: Object,
    shard: ShardId,
    /// Nearest first.
    members: [NodeId; 5],
    /// The sibling of the second member.
    sibling: NodeId,
    /// In the third member's site.
    gateway: NodeId,
    value: u64,
    /// `None` once the nodes are upgraded.
    old_leaders: Option<OldLeaders>,
}

impl Metro {
    fn new(sites: usize) -> Self {
        let mut sim = Sim::in_world(Seed(7), &metros(&[sites, 6 - sites]), 2);
        let (register, first) = (Object::new(Class::Register, "price@nyc1"), sim.node("nyc1"));
        put(&mut sim, first, &register, 1);
        let pin = plain_request(&register.key, Operation::Place(pinned(true)));
        answer(&mut sim, first, pin);
        let mut members: [NodeId; 5] = sim.members(&register.key).try_into().unwrap();
        members.sort();
        let (shard, _) = sim.holding_lease(&register.key).unwrap();
        let (sibling, gateway) = (sibling_of(&sim, members[1]), members[2]);
        // Keys make rows, so the shard has many pages.
        for key in 0..400 {
            sim.ask(
                first,
                Ask::new(&register, Call::Put { value: 1000 + u64::from(key) }).keyed(key),
            );
        }
        let old_leaders = Some(OldLeaders::imitate());
        let mut metro =
            Self { sim, register, shard, members, sibling, gateway, value: 1, old_leaders };
        metro.pace_copies(SLOW);
        metro.put();
        metro
    }

    fn pace_copies(&mut self, bytes_per_second: usize) {
        self.sim.set_copy_limits(Limits { bytes_per_second, page_bytes: 128, ..Limits::default() });
    }

    /// Has lost its first site and its second member, for which the sibling stands in. It was
    /// then upgraded.
    fn thinned() -> Self {
        let mut metro = Self::new(4);
        metro.lose_a_site_and_a_machine();
        metro.put_for(secs(3));
        assert_eq!(metro.status().stand_ins, [metro.sibling]);
        metro.old_leaders = None;
        metro
    }

    fn lose_a_site_and_a_machine(&mut self) {
        self.sim.crash_site(self.sim.site("nyc1"));
        self.sim.crash(self.members[1]);
    }

    fn put(&mut self) -> Duration {
        self.value += 1;
        time_to_put(&mut self.sim, self.gateway, &self.register, self.value)
    }

    fn try_put(&mut self) -> bool {
        self.value += 1;
        self.sim.call(self.gateway, &self.register, Call::Put { value: self.value }).is_some()
    }

    /// Sends a write every 20 ms without waiting for answers, until `done`. Says whether it is.
    fn put_until(&mut self, limit: Duration, done: impl Fn(&Sim) -> bool) -> bool {
        (0..limit.as_millis() / 20).any(|_| {
            self.value += 1;
            let ask = Ask::new(&self.register, Call::Put { value: self.value });
            self.sim.begin(self.gateway, ask);
            self.sim.run_until(ms(20), &done)
        })
    }

    fn put_for(&mut self, span: Duration) {
        self.put_until(span, |_| false);
    }

    /// As its leader sees it.
    fn status(&self) -> ShardStatus {
        status_at(&self.sim, self.sim.owner(&self.register.key).unwrap(), self.shard).unwrap()
    }

    fn copies_begun(&self) -> u64 {
        self.sim.total(|it| it.copies_begun + it.copies_resumed)
    }

    fn finish(mut self) {
        self.sim.set_copy_limits(Limits::default());
        self.sim.finish();
    }
}

fn sibling_of(sim: &Sim, id: NodeId) -> NodeId {
    *sim.map().site(sim.site_of(id)).nodes.iter().find(|&&node| node != id).unwrap()
}

fn status_at(sim: &Sim, id: NodeId, shard: ShardId) -> Option<ShardStatus> {
    sim.statuses(id).into_iter().find(|status| status.shard == shard)
}

#[test]
fn a_sibling_votes_only_once_it_has_the_rows_and_writes_are_then_near_again() {
    let mut metro = Metro::new(4);
    metro.old_leaders = None;
    metro.lose_a_site_and_a_machine();
    let sibling = metro.sibling;
    assert!(!metro.put_until(secs(15), |sim| sim.stands_in(sibling)));
    assert!(metro.put() > NEAR && !metro.status().voters.concat().contains(&sibling));

    metro.pace_copies(FAST);
    metro.put_for(secs(10));
    assert!(metro.put() < NEAR);
    assert_eq!(metro.status().copies().len(), 5);
    metro.finish();
}

#[test]
#[ignore = "prints the figures of journal/no-more-stand-ins.md"]
fn measure_writes_with_and_without_stand_ins() {
    for (sites, has_stand_ins) in [(3, true), (3, false), (4, true), (4, false)] {
        let mut metro = Metro::new(sites);
        metro.old_leaders.take_if(|_| !has_stand_ins);
        metro.sim.set_copy_limits(Limits::default());
        let (calm, began) = (metro.put(), metro.sim.now());
        if sites == 4 {
            metro.sim.crash_site(metro.sim.site("nyc1"));
        }
        metro.sim.crash(metro.members[1]);
        let (mut slow, mut last_slow) = (Vec::new(), began);
        while metro.sim.now() < began + secs(30) {
            let took = metro.put();
            if took > NEAR {
                slow.push(took);
                last_slow = metro.sim.now();
            }
            metro.sim.run_for(ms(20));
        }
        slow.sort();
        let (median, span) = (slow[slow.len() / 2], last_slow - began);
        println!(
            "{sites} sites, stand-ins {has_stand_ins}: {calm:?}, then {median:?} for {span:?}"
        );
        metro.finish();
    }
}

#[test]
fn an_inherited_stand_in_helps_to_commit_while_it_is_copied_the_rows() {
    let mut metro = Metro::thinned();
    for _ in 0..30 {
        assert!(metro.put() < NEAR);
        metro.sim.run_for(ms(700));
    }
    assert_eq!(metro.status().stand_ins, [metro.sibling], "it was still being copied the rows");
    metro.finish();
}

#[test]
fn a_member_that_restarts_takes_its_place_again_and_no_row_is_copied() {
    let mut metro = Metro::new(3);
    let restarted = metro.members[1];
    for _ in 0..4 {
        metro.sim.crash(restarted);
        metro.put_for(secs(2));
        assert!(metro.put() < NEAR);
        metro.put_for(secs(5));
        metro.sim.start(restarted);
        metro.put_for(secs(4));
        let mut members = metro.status().copies();
        members.sort();
        assert_eq!((members, metro.copies_begun()), (metro.members.to_vec(), 0));
    }
    assert!(!metro.sim.stands_in(metro.sibling));
    metro.finish();
}

#[test]
fn a_member_that_returns_serves_in_place_of_a_third_whole_one_without_waiting_for_a_copy() {
    let mut metro = Metro::new(4);
    metro.sim.crash_site(metro.sim.site("nyc1"));
    metro.sim.pause(metro.members[1]);
    metro.put_for(secs(3));
    metro.sim.crash(metro.members[4]);
    metro.sim.run_for(secs(2));
    metro.sim.resume(metro.members[1]);
    metro.put();
    metro.put_for(secs(2));
    assert!(!metro.status().members.contains(&metro.sibling));
    metro.finish();
}

/// The first stop brings a stand-in, whose entry must not cost the second its attesters.
#[test]
fn two_clean_restarts_beside_a_dead_site_need_no_operator_however_they_are_timed() {
    for gap in (400..1300).step_by(50) {
        let mut metro = Metro::new(4);
        let [_, second, _, fourth, _] = metro.members;
        metro.sim.crash_site(metro.sim.site("nyc1"));
        metro.put_for(secs(2));
        metro.sim.stop_cleanly(&[second]);
        metro.put_for(ms(gap));
        metro.sim.stop_cleanly(&[fourth]);
        [second, fourth].into_iter().for_each(|id| metro.sim.start(id));
        assert!(metro.try_put(), "with {gap} ms between the stops");
        metro.finish();
    }
}

#[test]
fn a_deposed_leader_takes_a_stand_ins_log_in_place_of_its_own_last_entries() {
    let mut metro = Metro::new(3);
    let [deposed, second, third, far, further] = metro.members;
    metro.sim.crash(second);
    metro.put_for(secs(2));
    metro.sim.isolate(&[deposed]);
    metro.sim.begin(deposed, Ask::new(&metro.register, Call::Put { value: 0 }));
    metro.sim.run_for(secs(3));
    metro.put();
    metro.sim.pause(further);
    [third, far].into_iter().for_each(|id| metro.sim.crash(id));
    metro.sim.run_for(secs(3));

    metro.sim.mend_links();
    metro.sim.run_for(secs(3));
    let last = |id| status_at(&metro.sim, id, metro.shard).unwrap().last;
    assert_eq!(last(deposed), last(metro.sibling));
    metro.sim.heal();
    assert_eq!(get(&mut metro.sim, deposed, &metro.register), holds(metro.value));
    metro.finish();
}

/// The third whole member answers, but with rows that the stand-in's log does not join on to.
#[test]
fn a_stand_in_does_not_count_on_a_whole_member_whose_disk_is_old() {
    let mut metro = Metro::new(4);
    let far = metro.members[4];
    let old_disk = metro.sim.copy_disk(far);
    metro.put_for(secs(1));
    metro.lose_a_site_and_a_machine();
    metro.put_for(secs(3));
    assert_eq!(metro.status().stand_ins, [metro.sibling]);
    metro.sim.roll_back_disk(far, old_disk);
    metro.sim.run_for(secs(2));

    metro.sim.start(far);
    metro.sim.hang_disk(far);
    let commit = metro.status().commit;
    metro.put_for(ms(1500));
    if metro.status().commit > commit {
        metro.sim.assert_survives_two_more_losses(metro.shard);
    }
    metro.sim.revive(far);
    metro.pace_copies(FAST);
    metro.sim.run_for(secs(2));
    metro.put();
    metro.sim.assert_survives_two_more_losses(metro.shard);
    metro.finish();
}

#[test]
fn a_member_that_made_way_keeps_its_rows_though_another_is_overdue() {
    for absence in [ms(1200), secs(13)] {
        let mut metro = Metro::new(4);
        let ([_, second, _, fourth, _], shard) = (metro.members, metro.shard);
        metro.sim.crash_site(metro.sim.site_of(fourth));
        metro.put_for(secs(14));
        metro.sim.pause(second);
        metro.put_for(absence);
        assert_eq!(metro.status().stand_ins, [metro.sibling]);

        metro.sim.resume(second);
        let is_whole = |sim: &Sim| {
            status_at(sim, second, shard).is_some_and(|it| it.holding == Holding::Whole)
        };
        assert!(!metro.put_until(secs(4), |sim| !is_whole(sim)), "it has dropped its rows");
        assert!(metro.status().copies().contains(&second));
        metro.finish();
    }
}

#[test]
fn a_member_that_pauses_again_and_again_does_not_keep_a_dead_one_from_being_replaced() {
    let mut metro = Metro::new(4);
    let [_, second, _, fourth, _] = metro.members;
    metro.old_leaders = None;
    metro.pace_copies(10 * SLOW);
    metro.sim.crash_site(metro.sim.site_of(fourth));
    let is_replaced = (0..30).any(|_| {
        metro.sim.pause(second);
        metro.put_for(ms(1200));
        metro.sim.resume(second);
        metro.put_for(ms(2800));
        !metro.status().members.contains(&fourth)
    });
    assert!(is_replaced, "{} copies were begun", metro.copies_begun());
    metro.finish();
}

#[test]
fn an_entry_is_backed_only_by_logs_that_end_in_the_leaders_term() {
    let mut metro = Metro::thinned();
    let (far, shard) = (metro.members[4], metro.shard);
    let leader = metro.sim.owner(&metro.register.key).unwrap();
    let successor = if leader == metro.members[2] { metro.members[3] } else { metro.members[2] };
    metro.sim.hang_disk(far);
    metro.put_for(ms(400));
    metro.sim.run_for(ms(100));
    let before = metro.status();
    assert!(before.backed < before.commit);

    metro.sim.drain(leader);
    let leads = |sim: &Sim| status_at(sim, successor, shard).unwrap().last > before.last;
    assert!(metro.sim.run_until(secs(1), leads));
    metro.sim.run_for(ms(200));
    metro.sim.revive(far);
    let backed = |sim: &Sim| status_at(sim, successor, shard).unwrap().backed;
    assert!(metro.sim.run_until(secs(2), |sim| backed(sim) > before.backed));
    assert!(backed(&metro.sim) > before.last);
    metro.sim.undrain(leader);
    metro.finish();
}

#[test]
fn a_stand_in_becomes_whole_if_the_member_stays_away() {
    let mut metro = Metro::thinned();
    metro.pace_copies(FAST);
    metro.put_for(secs(20));
    let status = metro.status();
    assert_eq!((status.copies().len(), status.members.len()), (5, 5));
    assert!(status.copies().contains(&metro.sibling));
    metro.finish();
}

#[test]
fn a_shard_keeps_one_learner_while_it_replaces_a_dead_stand_in() {
    let mut metro = Metro::new(3);
    let (missed, stand_in) = (metro.members[1], metro.sibling);
    metro.sim.destroy(missed);
    metro.put_for(secs(3));
    assert_eq!(metro.status().stand_ins, [stand_in]);
    metro.sim.crash(stand_in);
    metro.put_for(secs(12));
    metro.sim.start(missed);

    let mut learners = Vec::new();
    for _ in 0..250 {
        metro.put_for(ms(20));
        let status = metro.status();
        let learner = status.members.iter().copied().find(|it| !status.voters[0].contains(it));
        learners.extend(learner.filter(|it| learners.last() != Some(it)));
    }
    assert!(learners.len() <= 3, "it had {} learners in 5 s", learners.len());
    metro.pace_copies(FAST);
    metro.put_for(secs(5));
    assert_eq!(metro.status().copies().len(), 5);
    metro.finish();
}

#[test]
fn a_stand_in_is_not_counted_as_a_copy_and_its_node_stays_healthy() {
    let metro = Metro::thinned();
    let status = metro.status();
    assert_eq!(status.copies().len(), 3);
    assert!(status.serving && status.lagging == [metro.sibling]);
    assert!(!status.is_quorum(&status.copies()[1..]), "so no whole member may be drained");
    assert!(status.advice.unwrap().contains("stands in with the log but not all the rows"));

    let own = status_at(&metro.sim, metro.sibling, metro.shard).unwrap();
    assert!(own.holding == Holding::LogOnly && own.catching_up);
    let node = metro.sim.core(metro.sibling).unwrap();
    assert!(node.shards().healthy(node.context()));
    assert_eq!(node.shards().applied(metro.shard), None, "it answers no read");
    metro.finish();
}

/// The last write is left on the stand-in alone, and the rows on the distant member.
fn the_next_two_losses() {
    let mut metro = Metro::thinned();
    let [anchor, _, third, fourth, far] = metro.members;
    metro.sim.crash(far);
    assert!(metro.put() < NEAR);
    metro.sim.run_for(ms(200));
    for lost in [third, fourth] {
        metro.sim.destroy(lost);
        metro.sim.declare_lost(lost);
    }
    metro.sim.run_for(secs(3)); // Relays still carry what the leader sent.
    [anchor, far].into_iter().for_each(|id| metro.sim.start(id));
    metro.sim.run_for(secs(10));
    metro.sim.recover_without_audit();
    assert_eq!(get(&mut metro.sim, far, &metro.register), holds(metro.value), "it is lost");
    metro.finish();
}

/// The stand-in is next in the succession, and no log is longer than its own.
fn the_loss_of_the_leader() {
    let mut metro = Metro::thinned();
    metro.sim.run_for(ms(200));
    let leader = metro.sim.owner(&metro.register.key).unwrap();
    metro.sim.crash(leader);
    metro.sim.run_for(secs(3));
    metro.sim.set_copy_limits(Limits::default());
    assert_eq!(get(&mut metro.sim, metro.sibling, &metro.register), holds(metro.value));
    metro.finish();
}

fn a_distant_member_that_lags() {
    let mut metro = Metro::thinned();
    let leader = metro.sim.owner(&metro.register.key).unwrap();
    metro.sim.hang_disk(metro.members[4]);
    metro.put_for(secs(1));
    assert!(metro.put() < NEAR && metro.sim.owner(&metro.register.key) == Some(leader));
    metro.finish();
}

fn the_loss_of_the_third_whole_member() {
    let mut metro = Metro::thinned();
    metro.sim.destroy(metro.members[4]);
    metro.sim.run_for(secs(2));
    if metro.try_put() {
        metro.sim.assert_survives_two_more_losses(metro.shard);
    }
    metro.pace_copies(FAST);
    metro.sim.run_for(secs(2));
    metro.put();
    metro.sim.assert_survives_two_more_losses(metro.shard);
    metro.finish();
}

/// The two that seemed dead were cut off, and the distant member joins them as the stand-in enters.
fn a_partition_as_the_stand_in_enters() {
    let mut metro = Metro::new(4);
    let ([anchor, second, _, _, far], sibling, shard) = (metro.members, metro.sibling, metro.shard);
    let mut cut_off = vec![anchor, sibling_of(&metro.sim, anchor), second];
    metro.sim.isolate(&cut_off);
    let is_confirmed = |sim: &Sim| status_at(sim, sibling, shard).is_some_and(|it| it.confirmed);
    assert!(metro.put_until(secs(3), is_confirmed));
    cut_off.push(far);
    metro.sim.mend_links();
    metro.sim.isolate(&cut_off);
    metro.put_for(secs(4));
    metro.finish();
}

/// One of the three whole members is replaced, by one that lags and is then cut off.
/// A member is being replaced over slow links when two others die. Returns its successor too.
fn replacing_beside_a_stand_in() -> (Metro, NodeId) {
    let mut metro = Metro::new(3);
    let ([_, second, _, retired, dead], shard) = (metro.members, metro.shard);
    let incoming = sibling_of(&metro.sim, retired);
    metro.pace_copies(10 * SLOW);
    metro.sim.retire(retired);
    assert!(metro.put_until(secs(10), |sim| status_at(sim, incoming, shard).is_some()));
    metro.sim.run_for(secs(12)); // So its copy ends before the stand-in's.
    [second, dead].into_iter().for_each(|id| metro.sim.crash(id));
    for id in metro.sim.others(&[incoming]) {
        metro.sim.slow_link(id, incoming, ms(300));
    }
    // Or it would keep the learner's place until its stand-in was whole.
    metro.sim.retire(second);
    metro.put_for(secs(2));
    (metro, incoming)
}

/// With no writes the successor does not lag, so the stand-in is sent the change and commits it.
#[test]
fn a_joint_change_that_a_stand_in_committed_lasts_until_three_whole_new_voters_have_it() {
    let (mut metro, incoming) = replacing_beside_a_stand_in();
    let (shard, leader) = (metro.shard, metro.sim.owner(&metro.register.key).unwrap());
    let has_entered =
        |sim: &Sim| status_at(sim, leader, shard).unwrap().voters[0].contains(&incoming);
    assert!(metro.sim.run_until(secs(60), has_entered));
    let joint = metro.status().last;
    metro.pace_copies(SLOW);
    metro.sim.cut_one_way(&metro.sim.others(&[incoming]), &[incoming]);
    metro.sim.cut_one_way(&[incoming], &metro.sim.others(&[incoming]));
    metro.sim.run_for(secs(2));

    let status = metro.status();
    assert!(status.backed < joint && joint <= status.commit, "{status:?}");
    assert_eq!(status.voters.len(), 2, "the outgoing member has left");
    metro.finish();
}

fn a_replacement_beside_a_stand_in() {
    let (mut metro, incoming) = replacing_beside_a_stand_in();
    let shard = metro.shard;
    let is_confirmed = |sim: &Sim| status_at(sim, incoming, shard).is_some_and(|it| it.confirmed);
    assert!(metro.put_until(secs(60), is_confirmed));
    metro.pace_copies(SLOW);
    metro.sim.cut_one_way(&metro.sim.others(&[incoming]), &[incoming]);
    metro.put_for(ms(500));
    let status = metro.status();
    assert!(status.voters[0].contains(&incoming) && status.stand_ins == [metro.sibling]);
    metro.sim.run_for(secs(4));
    metro.finish();
}

fn a_voter_whose_old_disk_has_only_the_log() {
    let mut metro = Metro::thinned();
    let (sibling, shard, old_disk) =
        (metro.sibling, metro.shard, metro.sim.copy_disk(metro.sibling));
    metro.pace_copies(FAST);
    metro.sim.run_for(secs(20));
    assert!(metro.status().copies().contains(&sibling));
    metro.pace_copies(SLOW);
    metro.sim.roll_back_disk(sibling, old_disk);
    metro.sim.start(sibling);
    let counts = |sim: &Sim| status_at(sim, sibling, shard).is_some_and(|it| it.confirmed);
    assert!(!metro.put_until(secs(3), counts), "it counts without the rows that it had");
    metro.finish();
}

/// Each story passes as it is, and is caught once its bug is planted.
macro_rules! stories {
    ($($promise:ident: $story:ident, $bug:ident, $complaint:literal;)*) => {$(
        #[test]
        fn $promise() {
            $story();
            #[cfg(debug_assertions)]
            crate::bugs::assert_caught(roost_core::bugs::Bug::$bug, $complaint, $story);
        }
    )*};
}

stories! {
    a_write_that_a_stand_in_helped_to_commit_survives_two_more_losses:
        the_next_two_losses, WithheldTail, "it is lost";
    a_stand_in_never_leads:
        the_loss_of_the_leader, LeaderWithoutRows, "leads without all the rows";
    the_log_is_kept_from_where_three_whole_members_have_it:
        a_distant_member_that_lags, UnbackedLog, "whole members";
    a_stand_in_counts_only_while_three_whole_members_answer:
        the_loss_of_the_third_whole_member, StandInWithoutCopies, "would lose entry";
    a_stand_in_counts_only_after_a_joint_change:
        a_partition_as_the_stand_in_enters, StandInWithoutJoint, "both hold the lease";
    a_whole_member_leaves_only_once_three_others_have_all_that_it_has:
        a_replacement_beside_a_stand_in, EarlyEndOfJoint, "whole members";
    a_voter_with_an_old_disk_counts_only_once_it_is_whole:
        a_voter_whose_old_disk_has_only_the_log, ConfirmedWithoutRows, "without the rows";
}

#[test]
fn a_stand_in_keeps_no_cut_so_an_export_reads_only_whole_members() {
    let mut metro = Metro::thinned();
    let idle = &mut |sim: &mut Sim| sim.run_for(ms(10));
    let (epoch, time) = metro.sim.cut(idle);
    metro.put();
    assert_eq!(metro.status().stand_ins, [metro.sibling]);
    let stand_in = metro.sim.core(metro.sibling).unwrap().shards().storage();
    assert!(stand_in.pinned(metro.shard, &epoch.pin()).is_none(), "it would give a part as all");

    let backup = metro.sim.read_cut(epoch, time, idle).expect("whole members keep the cut");
    let rows = backup.objects[&metro.register.key].iter().map(|page| page.rows.len());
    assert!(rows.sum::<usize>() > 400, "it has every key");
}
