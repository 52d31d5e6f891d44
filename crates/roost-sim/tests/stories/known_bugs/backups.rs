//! What a continuous backup cannot give back.

use roost_backup::Upkeep;
use roost_core::ids::ShardId;
use roost_core::owner::backup::stamp_of_view;
use roost_sim::{ContinuousBackup, Seed, Sim, at_once, object_key, secs};

use crate::continuous_backups::{backed_up_cluster, put, ship_for, value_at};

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_leader_replaces_a_damaged_base() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    let (shard, core) = (ShardId(0), sim.core(sim.node("nyc1")).unwrap());
    let shipped = stamp_of_view(&core.shards().storage().shard_view(shard));
    backup.catch_up(&mut sim);
    for part in at_once(backup.store.all_under("shards/0/parts")).unwrap() {
        at_once(backup.store.put(&part, b"damaged".to_vec())).unwrap();
    }
    let upkeep = at_once(Upkeep::review(&backup.archive, shard, shipped, backup.keep)).unwrap();
    assert!(upkeep.wants_base, "KNOWN BUG: it takes the base for whole");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_the_last_cut_has_what_was_written_after_a_metro_was_lost() {
    let (mut sim, mut backup) = (Sim::new(Seed(1)), ContinuousBackup::default());
    put(&mut sim, 1);
    backup.catch_up(&mut sim);
    let owner = sim.owner(&object_key("register", "r")).unwrap();
    let metros =
        ["nyc", "lon"].map(|it| [1, 2, 3, 4, 5].map(|nth| sim.node(&format!("{it}{nth}"))));
    metros.iter().filter(|it| !it.contains(&owner)).flatten().for_each(|&node| sim.crash(node));
    put(&mut sim, 2);
    ship_for(&mut sim, &mut backup, secs(10));
    let last = value_at(&sim, &backup, backup.windows().pop().unwrap().to).unwrap();
    assert_eq!(last, Some(2), "KNOWN BUG: it ends with the lost metro's logs");
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_node_that_joins_while_the_store_is_away_leaves_no_gap() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    let node = sim.add_node(sim.site_of(sim.node("nyc1")));
    sim.enlist(node);
    sim.run_for(secs(1));
    let meanwhile = sim.true_time().into();
    sim.run_for(secs(1));
    backup.catch_up(&mut sim);
    value_at(&sim, &backup, meanwhile)
        .expect("KNOWN BUG: its shards were in use before they had a base");
}
