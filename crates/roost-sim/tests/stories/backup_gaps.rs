//! Whichever member leads can ship what a continuous backup lacks, so routine work leaves no gap.

use std::time::Duration;

use roost_backup::Moment;
use roost_core::ids::NodeId;
use roost_core::storage::Room;
use roost_sim::{ContinuousBackup, Seed, Sim, metros, ms, object_key, secs};

use crate::continuous_backups::{backed_up_cluster, put, ship_for, value_at};

/// A real store is up to 4 s behind.
const BETWEEN_SHIPMENTS: Duration = secs(2);

struct Bed {
    sim: Sim,
    backup: ContinuousBackup,
}

impl Bed {
    /// One metro, with a register that holds 1.
    fn new(sites: usize) -> Self {
        Self::of(Sim::in_world(Seed(7), &metros(&[sites]), 1))
    }

    fn of(sim: Sim) -> Self {
        let mut bed = Self { sim, backup: ContinuousBackup::default() };
        put(&mut bed.sim, 1);
        assert!(!bed.has_gap());
        bed
    }

    fn owner(&self) -> NodeId {
        self.sim.owner(&object_key("register", "r")).unwrap()
    }

    fn ships_until(&mut self, limit: Duration, done: impl Fn(&Sim) -> bool) -> bool {
        (0..limit.as_secs() / BETWEEN_SHIPMENTS.as_secs()).any(|_| {
            self.backup.step(&mut self.sim, 1.0);
            self.sim.run_until(BETWEEN_SHIPMENTS, &done)
        })
    }

    fn ship_for(&mut self, span: Duration) {
        self.ships_until(span, |_| false);
    }

    fn catch_up(&mut self) {
        self.backup.catch_up(&mut self.sim);
        // A base that is ahead of its shard's log is a window by itself, until the next shipment.
        ship_for(&mut self.sim, &mut self.backup, secs(4));
    }

    fn has_gap(&mut self) -> bool {
        self.catch_up();
        self.backup.windows().len() > 1
    }

    /// Nothing is shipped during `event`. Returns the register as of a time just before that.
    fn restore_to_an_outage_with(&mut self, event: fn(&mut Self)) -> Result<Option<u64>, String> {
        self.sim.run_for(secs(2));
        let meanwhile = Moment::from(self.sim.true_time());
        self.sim.run_for(secs(2));
        self.backup.is_store_away = true;
        event(self);
        self.backup.is_store_away = false;
        self.catch_up();
        value_at(&self.sim, &self.backup, meanwhile)
    }
}

/// The operator waits until the cluster is healthy, and then for `rest`.
fn rolling_reboot_leaves_a_gap(rest: Duration) -> bool {
    let mut bed = Bed::new(7);
    for id in bed.sim.nodes().take(4) {
        bed.sim.drain(id);
        bed.ship_for(secs(2));
        bed.sim.stop_cleanly(&[id]);
        bed.ship_for(secs(14));
        bed.sim.start(id);
        assert!(bed.ships_until(secs(30), |sim| sim.health().is_ok()));
        bed.ship_for(rest);
    }
    bed.has_gap()
}

#[test]
fn a_rolling_reboot_leaves_no_gap() {
    assert!(!rolling_reboot_leaves_a_gap(secs(20)));
    assert!(!rolling_reboot_leaves_a_gap(secs(0)));
}

/// The store is away for a megabyte of writes, a checkpoint and a restart of every node.
fn outage_leaves_a_gap(room: Room) -> bool {
    let mut bed = Bed::new(5);
    bed.backup.is_store_away = true;
    (0..10).for_each(|_| put(&mut bed.sim, format_args!("{:?}", "x".repeat(100_000))));
    bed.sim.run_for(secs(1));
    put(&mut bed.sim, 2);
    bed.sim.nodes().for_each(|id| bed.sim.set_room(id, room));
    bed.ship_for(secs(60));
    bed.sim.nodes().for_each(|id| bed.sim.kill(id));
    bed.sim.nodes().for_each(|id| bed.sim.start(id));
    bed.sim.wait_until_healthy();
    bed.backup.is_store_away = false;
    bed.has_gap()
}

#[test]
fn a_checkpoint_keeps_a_backlog_only_in_room_that_no_write_needs() {
    assert_eq!([Room::Ample, Room::Short].map(outage_leaves_a_gap), [false, true]);
}

/// The old site is removed `rest` after the new one has become a member.
fn replacing_a_site_leaves_a_gap(rest: Duration) -> bool {
    let mut bed = Bed::new(5);
    let old = bed.owner();
    let site = bed.sim.add_site("nyc6", bed.sim.site_of(old));
    for other in bed.sim.map().site_ids().filter(|&it| it != site).collect::<Vec<_>>() {
        bed.sim.reroute(site, other, ms(1));
    }
    let new = bed.sim.add_node(site);
    bed.ship_for(secs(16));
    bed.sim.enlist(new);
    assert!(
        bed.ships_until(secs(30), |sim| sim.members(&object_key("register", "r")).contains(&new)
            && sim.health().is_ok())
    );
    bed.ship_for(rest);
    bed.sim.drain(old);
    bed.sim.retire(old);
    bed.ship_for(secs(20));
    assert!(bed.sim.try_remove(old));
    bed.has_gap()
}

#[test]
fn replacing_a_site_leaves_no_gap() {
    assert!(!replacing_a_site_leaves_a_gap(secs(20)));
    assert!(!replacing_a_site_leaves_a_gap(secs(0)));
}

#[test]
fn a_member_that_is_elected_as_soon_as_it_is_filled_leaves_no_gap() {
    let mut bed = Bed::new(5);
    let owner = bed.owner();
    put(&mut bed.sim, 2);
    bed.sim.run_for(secs(1));
    let unshipped = Moment::from(bed.sim.true_time());
    for follower in bed.sim.others(&[owner]) {
        bed.sim.destroy(follower);
        bed.sim.start(follower);
        bed.sim.wait_until_healthy();
    }
    bed.sim.crash(owner);
    let last = bed.backup.catch_up(&mut bed.sim);
    assert_eq!(value_at(&bed.sim, &bed.backup, last), Ok(Some(2)));
    let restored = value_at(&bed.sim, &bed.backup, unshipped);
    assert_eq!(restored, Ok(Some(2)));
}

#[test]
fn a_disk_that_is_emptied_while_the_store_is_away_leaves_no_gap() {
    let mut bed = Bed::new(5);
    assert_eq!(bed.restore_to_an_outage_with(|bed| bed.sim.run_for(secs(25))), Ok(Some(1)));
    let restored = bed.restore_to_an_outage_with(|bed| {
        let owner = bed.owner();
        bed.sim.destroy(owner);
        bed.sim.start(owner);
        bed.sim.run_for(secs(25));
    });
    assert_eq!(restored, Ok(Some(1)));
}

#[test]
fn a_node_that_joins_while_the_store_is_away_leaves_no_gap() {
    join_while_the_store_is_away(Bed::new(5));
}

#[test]
fn nor_does_one_that_joins_before_the_upgrade_is_finished() {
    join_while_the_store_is_away(Bed::of(Sim::before_finish_upgrade(Seed(7), &metros(&[5]))));
}

fn join_while_the_store_is_away(mut bed: Bed) {
    assert_eq!(bed.restore_to_an_outage_with(|bed| bed.sim.run_for(secs(15))), Ok(Some(1)));
    let restored = bed.restore_to_an_outage_with(|bed| {
        let new = bed.sim.add_node(bed.sim.site("nyc1"));
        bed.ship_for(secs(10));
        bed.sim.enlist(new);
        bed.ship_for(secs(6));
        // Other leaders must then know that its shards began empty.
        bed.sim.crash(new);
        bed.ship_for(secs(6));
    });
    assert!(!bed.has_gap());
    assert_eq!(restored, Ok(Some(1)));
}

#[test]
fn a_member_that_was_replaced_while_the_store_is_away_returns_and_leads_without_a_gap() {
    let mut bed = Bed::new(6);
    let restored = bed.restore_to_an_outage_with(|bed| {
        let (owner, register) = (bed.owner(), object_key("register", "r"));
        // These take several pieces, all from before its tombstone.
        (0..20).for_each(|_| put(&mut bed.sim, format!("{:?}", "x".repeat(50_000))));
        bed.sim.crash(owner);
        assert!(bed.ships_until(secs(60), |sim| sim.owner(&register).is_some()
            && !sim.members(&register).contains(&owner)));
        bed.sim.start(owner);
        assert!(bed.ships_until(secs(90), |sim| sim.owner(&register) == Some(owner)));
        bed.sim.crash(owner);
        bed.sim.start(owner);
        bed.ship_for(secs(10));
        assert!(bed.ships_until(secs(90), |sim| sim.owner(&register) == Some(owner)));
    });
    assert_eq!((restored, bed.backup.gaps), (Ok(Some(1)), 0));
}

#[test]
fn a_new_shard_whose_log_began_twice_before_it_came_into_use_leaves_no_gap() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    let known = Vec::from_iter(sim.map().shard_ids());
    let node = sim.add_node(sim.site_of(sim.node("nyc1")));
    ship_for(&mut sim, &mut backup, secs(10));
    sim.run_for(secs(1));
    let between = Moment::from(sim.true_time());
    sim.run_for(secs(1));
    // The old shards' next files cover these seconds, and name a charter that has the new ones.
    for shard in Vec::from_iter(sim.map().shard_ids().filter(|it| !known.contains(it))) {
        backup.begin_again(&mut sim, node, shard);
    }
    sim.enlist(node);
    sim.run_for(secs(1));
    backup.catch_up(&mut sim);
    assert_eq!(backup.windows().len(), 1);
    assert_eq!(value_at(&sim, &backup, between), Ok(Some(1)));
}
