//! With more than two old disks a shard can lose committed entries. That must harm no other shard,
//! and give no id two owners.

use std::panic::{AssertUnwindSafe, catch_unwind};

use roost_core::ids::{NodeId, ShardId};
use roost_core::shard::ShardRole;
use roost_core::storage::MemoryDisk;
use roost_sim::{Ask, Call, Class, Object, Packet, Seed, Sim, metros, ms, object_key, secs};
use serde_json::json;

use crate::raw::{read, write};
use crate::{get, holds, put};

/// London's disks as they were, with a register that held 1.
struct Past {
    sim: Sim,
    register: Object,
    disks: Vec<(NodeId, MemoryDisk)>,
}

impl Past {
    fn with_register_in(site: &str, seed: u64) -> Self {
        Self::of(Sim::new(Seed(seed)), site)
    }

    fn of(mut sim: Sim, site: &str) -> Self {
        let (register, gateway) =
            (Object::new(Class::Register, &format!("r@{site}")), sim.node(site));
        put(&mut sim, gateway, &register, 1);
        sim.run_for(secs(1));
        let disks = sim.nodes().skip(5).take(5).map(|id| (id, sim.copy_disk(id))).collect();
        Self { sim, register, disks }
    }

    fn london(&self) -> Vec<NodeId> {
        self.disks.iter().map(|it| it.0).collect()
    }

    /// Returns the shard that it left.
    fn move_register_and_write(&mut self, site: &str, value: u64) -> ShardId {
        self.move_register_and_write_by(self.sim.node(site), site, value)
    }

    fn move_register_and_write_by(&mut self, gateway: NodeId, site: &str, value: u64) -> ShardId {
        let Self { sim, register, .. } = self;
        let (source, _) = sim.holding_lease(&register.key).unwrap();
        let order = sim.begin_move(gateway, &register.key, sim.site(site));
        assert!(sim.wait_for(order).unwrap().answer.is_ok());
        put(sim, gateway, register, value);
        sim.run_for(secs(1));
        source
    }

    /// London loses power, and so many of its nodes return, with their old disks.
    fn bring_back(&mut self, count: usize) {
        self.london().into_iter().for_each(|id| self.sim.crash(id));
        for (id, disk) in &self.disks[..count] {
            self.sim.roll_back_disk(*id, disk.clone());
            self.sim.start(*id);
        }
    }

    /// Returns what London then sends to New York for 100 ms, none of which arrives.
    fn copy_disks_and_hold_up_packets(&mut self) -> Vec<Packet> {
        let london = self.london();
        let Self { sim, disks, .. } = self;
        disks.iter_mut().for_each(|(id, disk)| *disk = sim.copy_disk(*id));
        sim.cut_one_way(&london, &sim.others(&london));
        let mut packets = sim.tap(|sim| sim.run_for(ms(100)));
        packets.retain(|it| london.contains(&it.from) && !london.contains(&it.to));
        packets
    }

    fn rewind_london(&mut self) {
        self.bring_back(5);
        self.sim.expect_lost_entries();
    }

    fn gone_back(&self) -> Vec<ShardId> {
        let statuses = self.sim.nodes().flat_map(|id| self.sim.statuses(id));
        statuses.filter(|it| it.has_gone_back).map(|it| it.shard).collect()
    }
}

#[test]
fn recover_refuses_to_forget_a_move_and_the_absent_nodes_make_the_shard_whole() {
    for (from, to) in [("lon1", "nyc1"), ("nyc1", "lon1")] {
        let mut past = Past::with_register_in(from, 7);
        past.move_register_and_write(to, 2);
        past.bring_back(3);
        let (london, Past { mut sim, register, .. }) = (past.london(), past);
        sim.run_for(secs(3));
        assert!(sim.try_recover_without(&london[3..]).is_err());

        sim.heal();
        sim.wait_until_healthy();
        assert_eq!(get(&mut sim, london[0], &register), holds(2));
        sim.finish();
    }
}

#[test]
fn a_shard_that_has_forgotten_a_departure_never_serves_though_no_record_crosses() {
    for seed in 0..4 {
        let mut past = Past::with_register_in("lon1", seed);
        let source = past.move_register_and_write("nyc1", 2);
        past.rewind_london();
        let (london, Past { sim, register, .. }) = (past.london(), &mut past);
        for _ in 0..100 {
            sim.begin(london[0], Ask::new(register, Call::Get));
            sim.begin(london[1], Ask::new(register, Call::Get).snapshot());
            sim.run_for(ms(40));
        }
        let mut answers = sim.poll_all().filter_map(|(_, response)| response?.answer.ok());
        assert!(answers.all(|it| it.result.unwrap() == "2"), "the old owner has answered");
        assert_eq!(past.gone_back(), [source]);

        // The finding lasts, though nobody is in reach who could repeat it.
        let Past { sim, register, .. } = &mut past;
        sim.isolate(&london);
        london.iter().for_each(|&id| sim.restart(id));
        sim.stand_by_with_time_for(&london);
        sim.run_for(secs(5));
        sim.recover_without_audit();
        // That was for New York. They now wait for the shard that has gone back.
        sim.run_for(secs(1));
        sim.recover_without_audit();
        assert_eq!(get(sim, london[0], register), None);
        assert_eq!(get(sim, sim.node("nyc1"), register), holds(2));
        put(sim, london[1], &Object::new(Class::Register, "other@lon2"), 1);
        assert_eq!(past.gone_back(), [source]);
    }
}

#[test]
fn a_shard_that_has_forgotten_an_arrival_stops() {
    let mut past = Past::with_register_in("nyc1", 7);
    past.move_register_and_write("lon1", 2);
    let (target, _) = past.sim.holding_lease(&past.register.key).unwrap();
    past.rewind_london();
    past.sim.run_for(secs(5));
    assert_eq!(past.gone_back(), [target]);
}

/// Its new records have the numbers of those that it forgot, so afterwards the numbers would agree.
#[test]
fn a_shard_that_went_back_while_cut_off_sends_nothing_and_stops_when_the_cut_heals() {
    let mut past = Past::with_register_in("lon1", 7);
    let source = past.move_register_and_write("nyc1", 2);
    past.move_register_and_write("lon1", 3);
    let london = past.london();
    past.sim.isolate(&london);
    past.rewind_london();
    past.sim.stand_by_with_time_for(&london);
    let Past { sim, register, .. } = &mut past;
    sim.run_for(secs(5));
    sim.recover_without_audit();
    assert_eq!(get(sim, london[0], register), holds(1));
    for _ in 0..4 {
        let order = sim.begin_move(london[0], &register.key, sim.site("nyc1"));
        sim.wait_for(order);
    }
    sim.heal();
    sim.run_for(secs(5));
    assert_eq!(sim.owner(&register.key), None);
    assert_eq!(past.gone_back(), [source]);
}

/// The register has gone to New York by way of a third metro. While that is down, London bears it anew.
#[test]
fn a_healthy_shard_keeps_serving_an_object_whose_twin_arrives() {
    let mut past = Past::of(Sim::in_world(Seed(7), &metros(&[5, 5, 5]), 1), "lon1");
    past.register = Object::new(Class::Register, "later@lon1");
    let london = past.sim.node("lon1");
    put(&mut past.sim, london, &past.register, 1);
    let far = Vec::from_iter(past.sim.nodes().skip(10));
    let far_site = past.sim.map().site(past.sim.site_of(far[0])).name.clone();
    let source = past.move_register_and_write(&far_site, 2);
    past.london().into_iter().for_each(|id| past.sim.crash(id));
    past.move_register_and_write_by(far[0], "nyc1", 3);
    far.iter().for_each(|&id| past.sim.crash(id));
    past.rewind_london();
    let Past { sim, register, .. } = &mut past;
    sim.expect_two_owners();
    sim.run_for(secs(5));
    sim.recover_without_audit();
    let birth_site = Some(sim.site("nyc1"));
    sim.begin(london, Ask { birth_site, ..Ask::new(register, Call::Put { value: 4 }) });
    assert!(sim.run_until(secs(5), |sim| sim.total(|it| it.arrivals_refused) == 1));
    assert_eq!(get(sim, sim.node("nyc1"), register), holds(3));
    sim.heal();
    sim.run_for(secs(5));
    assert_eq!(past.gone_back(), [source]);
}

/// The packets that hand the register over are held up. London forgets that it sent them, recovers,
/// and gives their record's number to a new one.
#[test]
fn a_departure_that_outlasts_the_recovery_of_its_sender_makes_no_second_owner() {
    let mut past = Past::with_register_in("lon1", 7);
    let london = past.london();
    let Past { sim, register, .. } = &mut past;
    let new_york = sim.others(&london);
    sim.begin_move(london[0], &register.key, sim.site("nyc1"));
    // New York's word that it has all the rows is then on its way.
    sim.run_for(ms(130));
    let held_up = past.copy_disks_and_hold_up_packets();
    assert_eq!(past.sim.owner(&past.register.key), None);

    past.rewind_london();
    let Past { sim, register, .. } = &mut past;
    sim.heal();
    assert!(sim.run_until(secs(5), |sim| sim.owner(&register.key).is_some()));
    held_up.into_iter().for_each(|packet| sim.replay(packet));
    sim.run_for(secs(2));
    put(sim, london[0], register, 2);
    assert_eq!(get(sim, new_york[0], register), holds(2));
    assert_eq!(past.gone_back(), []);
}

/// The same the other way round: London forgets an arrival whose acknowledgement is held up.
#[test]
fn an_acknowledgement_that_outlasts_the_recovery_of_its_sender_loses_no_object() {
    let mut past = Past::with_register_in("nyc1", 7);
    let london = past.london();
    let Past { sim, register, .. } = &mut past;
    let new_york = sim.others(&london);
    sim.begin_move(new_york[0], &register.key, sim.site("lon1"));
    assert!(sim.run_until(secs(1), |sim| sim.owner(&register.key).is_none()));
    let held_up = past.copy_disks_and_hold_up_packets();
    assert_eq!(past.sim.owner(&past.register.key), Some(london[0]));

    past.rewind_london();
    let Past { sim, register, .. } = &mut past;
    sim.heal();
    let awaits_new_york = |sim: &Sim| {
        let mut awaited = sim.statuses(london[0]).into_iter().flat_map(|it| it.awaited_shards);
        awaited.any(|it| new_york.contains(&sim.map().shard(it).anchor))
    };
    assert!(sim.run_until(secs(5), awaits_new_york));
    assert!(sim.run_until(secs(5), |sim| !awaits_new_york(sim)));
    sim.cut_one_way(&new_york, &london);
    held_up.into_iter().for_each(|packet| sim.replay(packet));
    sim.run_for(ms(100));
    assert_eq!(sim.owner(&register.key), None, "it was sent again too soon for this story");
    sim.heal();
    sim.run_for(secs(2));
    assert_eq!(get(sim, new_york[0], register), holds(1));
}

/// London's old disks have the invitation, and not the rows that it has said it has.
#[test]
fn a_shard_that_has_forgotten_copied_rows_stops_and_takes_the_object_once_it_has_them_again() {
    let mut past = Past::with_register_in("nyc1", 7);
    let Past { sim, register, disks } = &mut past;
    let gateway = sim.node("nyc1");
    sim.begin_move(gateway, &register.key, sim.site("lon1"));
    sim.run_for(ms(100));
    disks.iter_mut().for_each(|(id, disk)| *disk = sim.copy_disk(*id));
    assert!(sim.run_until(secs(1), |sim| sim.owner(&register.key).is_none()));
    let current = Vec::from_iter(disks.iter().map(|&(id, _)| (id, sim.copy_disk(id))));

    past.rewind_london();
    past.sim.run_for(secs(5));
    assert_eq!(get(&mut past.sim, gateway, &past.register), None);
    assert_eq!(past.gone_back().len(), 1);

    past.disks = current;
    past.rewind_london();
    past.sim.run_for(secs(5));
    assert_eq!(get(&mut past.sim, gateway, &past.register), holds(1));
    assert_eq!(past.gone_back(), []);
}

/// Only shards of London knew of the first move, and all of them have forgotten it.
#[test]
fn a_metro_with_five_old_disks_serves_no_object_that_moved_within_it_and_then_left() {
    let mut past = Past::with_register_in("lon1", 7);
    past.move_register_and_write("lon2", 2);
    let Past { sim, disks, .. } = &mut past;
    disks.iter_mut().for_each(|(id, disk)| *disk = sim.copy_disk(*id));
    past.move_register_and_write("lon3", 3);
    past.move_register_and_write("nyc1", 4);
    past.rewind_london();
    let Past { sim, register, .. } = &mut past;
    sim.run_for(secs(5));
    assert_ne!(get(sim, sim.node("lon2"), register), holds(2));
    assert_eq!(get(sim, sim.node("nyc1"), register), holds(4));
}

#[test]
fn a_metro_with_five_old_disks_that_is_cut_off_serves_no_object_that_has_left() {
    let mut past = Past::with_register_in("lon1", 7);
    past.move_register_and_write("nyc1", 2);
    past.sim.isolate(&past.london());
    past.rewind_london();
    past.sim.stand_by_with_time_for(&past.london());
    let Past { sim, register, .. } = &mut past;
    sim.run_for(secs(30));
    assert_eq!(get(sim, sim.node("lon1"), register), None);
    assert_eq!(get(sim, sim.node("nyc1"), register), holds(2));
}

/// London cannot tell this from the last story.
#[test]
fn a_metro_that_restarts_while_cut_off_serves_once_the_cut_heals_or_an_operator_says_so() {
    for end_wait in [Sim::mend_links, Sim::recover_without_audit] {
        let past = Past::with_register_in("lon1", 7);
        let (london, Past { mut sim, register, .. }) = (past.london(), past);
        sim.isolate(&london);
        london.iter().for_each(|&id| sim.restart(id));
        sim.stand_by_with_time_for(&london);
        sim.run_for(secs(5));
        assert_eq!(get(&mut sim, london[0], &register), None);
        end_wait(&mut sim);
        assert_eq!(get(&mut sim, london[0], &register), holds(1));
        sim.finish();
    }
}

/// With whole old folders, an object may have left for a shard that their map lacks.
#[test]
fn a_metro_that_has_not_heard_of_a_new_shard_serves_only_once_it_has_asked_that_too() {
    let past = Past::with_register_in("lon1", 7);
    let (london, Past { mut sim, register, .. }) = (past.london(), past);
    london.iter().for_each(|&id| sim.keep_old_map(id));
    let new = sim.add_node(sim.site("nyc1"));
    sim.enlist(new);
    sim.run_for(secs(5));
    london.iter().for_each(|&id| sim.restart(id));
    sim.run_for(secs(5));
    assert_eq!(get(&mut sim, london[0], &register), None);
    sim.heal();
    assert_eq!(get(&mut sim, london[0], &register), holds(1));
}

#[test]
fn no_recovery_waits_for_a_node_that_was_added_and_is_not_running() {
    let past = Past::with_register_in("lon1", 7);
    let (london, Past { mut sim, register, .. }) = (past.london(), past);
    let new = sim.add_node(sim.site("nyc1"));
    sim.crash(new);
    sim.run_for(secs(5));
    london.iter().for_each(|&id| sim.restart(id));
    assert_eq!(get(&mut sim, london[0], &register), holds(1));
}

/// It has never seen its shard serve, and its audit would wait for New York.
#[test]
fn a_lone_member_that_restarts_and_wins_a_recovery_beside_a_lost_metro_serves() {
    for seed in 0..4 {
        let past = Past::with_register_in("lon1", seed);
        let (london, Past { mut sim, register, .. }) = (past.london(), past);
        sim.others(&london).into_iter().for_each(|id| sim.crash(id));
        sim.isolate(&london[..1]);
        sim.begin(london[0], Ask::new(&register, Call::Put { value: 2 }));
        sim.run_for(ms(20));
        sim.kill(london[0]);
        london.iter().for_each(|&id| sim.isolate(&[id]));
        sim.start(london[0]);
        sim.run_for(secs(3));
        sim.mend_links();
        // Or they might elect one of themselves first.
        sim.bar_relays();
        (2..5).for_each(|nth| sim.partition(&london[1..nth], &london[nth..=nth]));
        let recovers =
            |sim: &Sim| sim.statuses(london[0]).iter().any(|it| it.role == ShardRole::Recovering);
        assert!(sim.run_until(secs(3), recovers), "seed {seed}");
        sim.mend_links();
        sim.run_for(secs(3));
        assert!(sim.statuses(london[0]).iter().all(|it| it.serving), "seed {seed}");
    }
}

impl Past {
    /// No machine reboots.
    fn restart_london(&mut self, old_disks: usize) {
        self.london().into_iter().for_each(|id| self.sim.kill(id));
        for (id, disk) in &self.disks[..old_disks] {
            self.sim.roll_back_disk(*id, disk.clone());
        }
        self.london().into_iter().for_each(|id| self.sim.start(id));
    }

    fn lose_new_york(&mut self) {
        self.sim.others(&self.london()).into_iter().for_each(|id| self.sim.crash(id));
    }

    fn london_waits_for_its_audit(&mut self) -> bool {
        self.sim.run_for(secs(5));
        let statuses =
            Vec::from_iter(self.london().into_iter().flat_map(|id| self.sim.statuses(id)));
        let mut leaders = statuses.iter().filter(|it| it.role == ShardRole::Leader).peekable();
        leaders.peek().is_some() && leaders.all(|it| !it.serving)
    }
}

#[test]
fn a_metro_that_restarts_with_no_reboot_serves_beside_a_lost_one_whenever_it_is_killed_again() {
    let mut past = Past::with_register_in("lon1", 7);
    let gateway = past.london()[0];
    past.lose_new_york();
    for (value, again) in (2..).zip((0..1300).step_by(100).map(ms)) {
        past.sim.begin(gateway, Ask::new(&past.register, Call::Put { value: 100 + value }));
        past.sim.run_for(again / 500);
        past.restart_london(0);
        past.sim.run_for(again);
        past.restart_london(0);
        put(&mut past.sim, gateway, &past.register, value);
    }
    past.sim.finish();
}

#[test]
fn so_it_does_with_two_old_disks_or_two_reboots_but_not_with_one_more() {
    for (old_disks, reboots) in [(2, 0), (1, 1), (0, 2), (3, 0), (2, 1), (0, 3)] {
        let mut past = Past::with_register_in("lon1", 7);
        let london = past.london();
        put(&mut past.sim, london[0], &past.register, 2);
        past.sim.run_for(secs(1));
        past.lose_new_york();
        london[5 - reboots..].iter().for_each(|&id| past.sim.crash(id));
        past.restart_london(old_disks);
        assert_eq!(past.london_waits_for_its_audit(), old_disks + reboots > 2);
        past.sim.heal();
        assert_eq!(get(&mut past.sim, london[0], &past.register), holds(2));
        past.sim.finish();
    }
}

/// The second restart keeps the streaks that the old disks began.
fn five_old_disks_on_running_machines() {
    let mut past = Past::with_register_in("lon1", 7);
    let source = past.move_register_and_write("nyc1", 2);
    past.sim.isolate(&past.london());
    past.sim.expect_lost_entries();
    for old_disks in [5, 0] {
        past.restart_london(old_disks);
        assert!(past.london_waits_for_its_audit());
    }
    past.sim.heal();
    past.sim.run_for(secs(5));
    assert_eq!(past.gone_back(), [source]);
}

#[test]
fn old_disks_are_audited_though_no_machine_reboots_and_all_restart_once_more() {
    five_old_disks_on_running_machines();
}

#[test]
#[cfg(debug_assertions)]
fn a_streak_that_is_kept_by_an_old_disk_is_caught() {
    let bug = roost_core::bugs::Bug::UncheckedMark;
    crate::bugs::assert_caught(bug, "at once", five_old_disks_on_running_machines);
}

/// The first disks are the longer, and were whole when their marks were made.
#[test]
fn disks_that_are_put_back_after_others_have_served_are_audited() {
    let mut past = Past::with_register_in("lon1", 7);
    let london = past.london();
    (2..50).for_each(|value| put(&mut past.sim, london[0], &past.register, value));
    london.iter().for_each(|&id| past.sim.kill(id));
    let longer = london.iter().map(|&id| (id, past.sim.copy_disk(id))).collect();
    past.sim.expect_lost_entries();
    past.restart_london(5);
    put(&mut past.sim, london[0], &past.register, 50);
    past.lose_new_york();
    past.disks = longer;
    past.sim.expect_lost_entries();
    past.restart_london(5);
    assert!(past.london_waits_for_its_audit());
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_metro_that_restarts_beside_a_lost_one_needs_no_operator() {
    let past = Past::with_register_in("lon1", 7);
    let (london, Past { mut sim, register, .. }) = (past.london(), past);
    sim.nodes().for_each(|id| sim.crash(id));
    london.iter().for_each(|&id| sim.start(id));
    sim.stand_by_with_time();
    sim.run_for(secs(30));
    assert_eq!(get(&mut sim, london[0], &register), holds(1), "KNOWN BUG: its audit waits");
}

// The order says that the disks are not old. The simulator's check of owners sees what comes of that.
#[test]
fn assumed_an_order_to_skip_the_audit_gives_an_object_of_five_old_disks_a_second_owner() {
    let mut past = Past::with_register_in("lon1", 7);
    past.move_register_and_write("nyc1", 2);
    past.sim.isolate(&past.london());
    past.rewind_london();
    past.sim.stand_by_with_time_for(&past.london());
    past.sim.run_for(secs(5));
    let alarm = catch_unwind(AssertUnwindSafe(|| {
        past.sim.recover_without_audit();
        past.sim.run_for(secs(5));
    }));
    assert!(alarm.unwrap_err().downcast::<String>().unwrap().contains("at once"));
}

#[test]
fn a_post_has_another_mark_than_an_equal_one_that_a_recovery_lost() {
    let mut sim = Sim::new(Seed(7));
    let (chat, gateway) = (object_key("chat", "c@lon1"), sim.node("lon1"));
    let post = |sim: &mut Sim| {
        write(sim, gateway, &chat, "post", json!({"user": "ada", "text": "hi"}));
        read(sim, gateway, &chat, "posts", json!({}))["entries"].take()
    };
    post(&mut sim);
    let mut past = Past::of(sim, "lon1");
    let lost = post(&mut past.sim);
    past.bring_back(3);
    past.sim.expect_lost_entries();
    past.sim.run_for(secs(3));
    past.sim.try_recover_without(&past.london()[3..]).unwrap();
    past.sim.run_for(secs(5));
    let new = post(&mut past.sim);
    assert!(lost[0] == new[0] && lost[1]["value"] == new[1]["value"] && lost[1] != new[1], "{new}");
}
