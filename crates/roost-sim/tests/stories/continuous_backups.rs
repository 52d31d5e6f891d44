//! A continuous backup gives the cluster as of any time that it claims, and refuses every other.

use std::time::Duration;

use roost_backup::{
    Access, Address, Archive, FILE_BYTES, Key, Moment, Scrubber, Shipper, Store, Upkeep, Window,
};
use roost_core::bugs::Bug;
use roost_core::ids::ShardId;
use roost_core::owner::DATA_PREFIX;
use roost_core::owner::backup::{StoreSites, stamp_of_view};
use roost_core::request::Operation;
use roost_sdk::runtime::Call;
use roost_sim::{
    ContinuousBackup, Seed, Sim, at_once, metros, ms, object_key, plain_request, run_past_restore,
    run_seeds, secs,
};

use crate::bugs::assert_found_unaided;

pub fn put(sim: &mut Sim, value: impl std::fmt::Display) {
    let call = Call { method: "put".into(), args: format!(r#"{{"value":{value}}}"#).into() };
    let request = plain_request(&object_key("register", "r"), Operation::Write(call));
    let gateway = sim.any_gateway();
    sim.request(gateway, request).unwrap().answer.unwrap().result.unwrap();
}

pub fn value_at(sim: &Sim, backup: &ContinuousBackup, at: Moment) -> Result<Option<u64>, String> {
    let pages = backup.export(sim, at)?.objects.remove(&object_key("register", "r"));
    let mut rows = pages.into_iter().flatten().flat_map(|page| page.rows);
    let row = rows.find(|(row, _)| row.starts_with(DATA_PREFIX));
    Ok(row.map(|(_, value)| serde_json::from_slice(&value).unwrap()))
}

/// With a time at which the register is 1.
pub fn backed_up_cluster() -> (Sim, ContinuousBackup, Moment) {
    let (mut sim, mut backup) =
        (Sim::in_world(Seed(1), &metros(&[5]), 1), ContinuousBackup::default());
    put(&mut sim, 1);
    let first = backup.catch_up(&mut sim);
    (sim, backup, first)
}

pub fn ship_for(sim: &mut Sim, backup: &mut ContinuousBackup, span: Duration) {
    for _ in 0..span.as_millis() / 500 {
        backup.step(sim, 1.0);
        sim.run_for(ms(500));
    }
}

/// Set `ROOST_RESTORES` for more seeds.
#[test]
fn every_time_in_a_backup_is_the_cluster_as_it_was() {
    let count = std::env::var("ROOST_RESTORES").map_or(12, |count| count.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = run_seeds(0..count, threads, 3, run_past_restore);
    assert_eq!(summary.failures, []);
    summary.tally.iter().for_each(|(name, count)| println!("{count} {name}"));
    for name in ["gaps in backups", "restored orders sold", "restores refused for a spoiled file"] {
        assert!(summary.tally.get(name) > 0, "no {name}");
    }
}

#[test]
fn restores_to_random_times_find_bugs_in_the_stamps() {
    let fits = |why: &str| why.contains("is not one state");
    assert_found_unaided(Bug::UnheededStamp, 30, run_past_restore, fits);
}

#[test]
fn a_new_leader_ships_what_the_last_one_had_not() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    ship_for(&mut sim, &mut backup, secs(1));
    put(&mut sim, 2);
    sim.run_for(secs(3));
    let unshipped = Moment::from(sim.true_time());
    let owner = sim.owner(&object_key("register", "r")).unwrap();
    sim.destroy(owner);
    put(&mut sim, 3);
    let last = backup.catch_up(&mut sim);
    assert_eq!((backup.gaps, backup.windows().len()), (0, 1));
    assert_eq!(value_at(&sim, &backup, unshipped), Ok(Some(2)));
    assert_eq!(value_at(&sim, &backup, last), Ok(Some(3)));
}

#[test]
fn a_node_that_returns_with_an_empty_disk_leads_again_without_a_gap() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    ship_for(&mut sim, &mut backup, secs(2));
    let register = object_key("register", "r");
    let owner = sim.owner(&register).unwrap();
    sim.destroy(owner);
    put(&mut sim, 2);
    sim.heal();
    sim.run_for(secs(10));
    ship_for(&mut sim, &mut backup, secs(10));
    assert_eq!((backup.gaps, backup.windows().len()), (0, 1));
    assert_eq!(sim.owner(&register), Some(owner));
}

#[test]
fn what_is_not_yet_shipped_outlasts_checkpoints_and_a_power_cut() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    ship_for(&mut sim, &mut backup, secs(1));
    // Far more than a checkpoint keeps of the log for any other reason.
    (0..40).for_each(|_| put(&mut sim, format!("{:?}", "x".repeat(50_000))));
    put(&mut sim, 2);
    sim.run_for(secs(1));
    let unshipped = Moment::from(sim.true_time());
    sim.nodes().for_each(|id| sim.crash(id));
    sim.heal();
    sim.wait_until_healthy();
    backup.catch_up(&mut sim);
    // That may have ended at a new base, before the log up to it was shipped.
    sim.eventually(secs(1), |sim| {
        backup.step(sim, 1.0);
        let windows = backup.windows();
        (windows.len() == 1).then_some(()).ok_or(format!("{windows:?}"))
    });
    assert_eq!(backup.gaps, 0);
    assert_eq!(value_at(&sim, &backup, unshipped), Ok(Some(2)));
}

#[test]
fn retention_bounds_the_files_and_keeps_every_time_that_it_should() {
    let (mut sim, mut backup, first) = backed_up_cluster();
    backup.keep = secs(5);
    let files =
        |backup: &ContinuousBackup| at_once(backup.store.all_under("shards")).unwrap().len();
    ship_for(&mut sim, &mut backup, secs(20));
    let early = files(&backup);
    for _ in 0..20 {
        ship_for(&mut sim, &mut backup, secs(2));
        let oldest = Moment::from(sim.true_time()).minus(backup.keep);
        assert_eq!(value_at(&sim, &backup, oldest), Ok(Some(1)));
    }
    assert!(files(&backup) < early * 3 / 2);
    assert!(value_at(&sim, &backup, first).unwrap_err().contains("The nearest time"));
}

#[test]
fn retention_spares_the_last_cut_that_has_a_lost_metro() {
    let (mut sim, mut backup) = (Sim::new(Seed(1)), ContinuousBackup::default());
    backup.keep = secs(3);
    put(&mut sim, 1);
    ship_for(&mut sim, &mut backup, secs(10));
    backup.catch_up(&mut sim);
    ["lon1", "lon2", "lon3", "lon4", "lon5"].iter().for_each(|site| sim.crash(sim.node(site)));
    ship_for(&mut sim, &mut backup, secs(20));
    let last = backup.windows().pop().expect("a time is left").to;
    assert_eq!(value_at(&sim, &backup, last), Ok(Some(1)));
}

#[test]
fn a_new_run_tells_the_time_again_after_it_was_set_back() {
    let (mut sim, mut backup, first) = backed_up_cluster();
    sim.set_time(3_600_000);
    ship_for(&mut sim, &mut backup, secs(5));
    sim.set_time(0);
    ship_for(&mut sim, &mut backup, secs(5));
    backup.begin_another_run();
    ship_for(&mut sim, &mut backup, secs(10));
    put(&mut sim, 2);
    let last = backup.catch_up(&mut sim);
    assert!(last <= sim.true_time().into());
    assert_eq!(value_at(&sim, &backup, first), Ok(Some(1)));
    assert_eq!(value_at(&sim, &backup, last), Ok(Some(2)));
}

#[test]
fn a_shard_whose_files_are_all_gone_is_not_taken_for_an_empty_one() {
    let (sim, backup, first) = backed_up_cluster();
    for shard in [7, 0] {
        let files = at_once(backup.store.all_under(&format!("shards/{shard}"))).unwrap();
        at_once(backup.store.delete(files)).unwrap();
        let refusal = value_at(&sim, &backup, first).unwrap_err();
        assert!(refusal.contains(&format!("shards/{shard}/")), "{refusal}");
        assert_eq!(backup.windows(), []);
    }
}

#[test]
fn no_log_file_arrives_ahead_of_one_that_the_store_refuses() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    ship_for(&mut sim, &mut backup, secs(2));
    (0..FILE_BYTES / 40_000).for_each(|_| put(&mut sim, format!("{:?}", "x".repeat(50_000))));
    let core = sim.core(sim.owner(&object_key("register", "r")).unwrap()).unwrap();
    let tails = sim.map().shard_ids().filter_map(|shard| {
        let mut shipper = Shipper::new(shard, 1, StoreSites::default(), None);
        let runner = core.runner_of(shard)?;
        let tail = runner.lock().with_log(shard, |log| shipper.take(log))?;
        Some((shipper, tail))
    });
    let (shipper, tail) = tails.max_by_key(|(_, it)| it.writes().map(Iterator::count)).unwrap();

    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&Address::Folder(folder.path().into()), &Access::default()).unwrap();
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(async {
        let archive = Archive::claim(store.clone(), Key::generate().unwrap(), "sim").await.unwrap();
        let ship = async || shipper.clone().ship(&archive, &tail, 0, async |it| Ok(it)).await;
        ship().await.unwrap();
        let files = store.all_under("shards").await.unwrap();
        assert!(files.len() > 1);
        store.delete(files.clone()).await.unwrap();
        // A folder of the first file's name keeps just that one out.
        std::fs::create_dir_all(folder.path().join(&files[0])).unwrap();
        ship().await.unwrap_err();
        assert_eq!(store.all_under("shards").await.unwrap(), [""; 0]);
    });
}

#[test]
fn a_leader_finds_a_damaged_file_and_its_times_are_no_longer_listed() {
    for folder in ["shards/0/parts", "shards/0/log", "shards/0/bases"] {
        let (mut sim, mut backup, _) = backed_up_cluster();
        let shard = ShardId(0);
        let files = |backup: &ContinuousBackup, it| at_once(backup.store.all_under(it)).unwrap();
        // It ends once a log file follows the last base, and all shards have shipped past that base.
        let shipped = loop {
            let core = sim.core(sim.node("nyc1")).unwrap();
            let stamp = stamp_of_view(&core.shards().storage().shard_view(shard));
            let (bases, logs) = (files(&backup, "shards/0/bases"), files(&backup, "shards/0/log"));
            ship_for(&mut sim, &mut backup, ms(500));
            // A base is named by its run, and then its time.
            let micros = bases.last().unwrap().split('-').nth(1).unwrap().parse().unwrap();
            let later = Window { from: Moment(micros).plus(ms(1)), to: Moment::END };
            if bases == files(&backup, "shards/0/bases")
                && logs != files(&backup, "shards/0/log")
                && !at_once(backup.reader().coverage(later)).unwrap().windows.is_empty()
            {
                break stamp;
            }
        };
        // A leader reads back only its last base, and a reader would go by an earlier one.
        for earlier in ["shards/0/bases", "shards/0/parts"].map(|it| files(&backup, it)) {
            at_once(backup.store.delete(earlier[..earlier.len() - 1].to_vec())).unwrap();
        }
        let mut scrubber = Scrubber::default();
        let mut wants_base = || {
            let upkeep =
                Upkeep::review(&backup.archive, shard, shipped, backup.keep, &mut scrubber);
            at_once(upkeep).unwrap().wants_base
        };
        let listed = || {
            let reader = backup.reader();
            at_once(reader.heed_damage()).unwrap();
            at_once(reader.coverage(Window { from: Moment(0), to: Moment::END })).unwrap().windows
        };
        assert!(!wants_base());
        let (whole, mut originals) = (listed(), Vec::new());
        for file in files(&backup, folder) {
            originals.push((at_once(backup.store.get(&file)).unwrap().unwrap(), file.clone()));
            at_once(backup.store.put(&file, b"damaged".to_vec())).unwrap();
        }
        assert!(wants_base(), "{folder}");
        assert_ne!(listed(), whole, "{folder}");
        for (contents, file) in originals {
            at_once(backup.store.put(&file, contents)).unwrap();
        }
        assert_eq!(listed(), whole);
    }
}

#[test]
fn the_charter_before_a_time_is_known_though_the_first_shards_log_has_ended() {
    let (mut sim, mut backup, _) = backed_up_cluster();
    let first_files =
        |backup: &ContinuousBackup| at_once(backup.store.all_under("shards/0")).unwrap();
    let (early, old_charter) = (first_files(&backup), sim.map().version);
    sim.add_node(sim.site("nyc1"));
    ship_for(&mut sim, &mut backup, secs(10));
    let last = backup.catch_up(&mut sim);
    let later = first_files(&backup).into_iter().filter(|it| !early.contains(it));
    at_once(backup.store.delete(later.collect())).unwrap();
    assert!(at_once(backup.reader().charter_before(last)).unwrap().number > old_charter);
}
