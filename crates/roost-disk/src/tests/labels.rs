//! A data folder says whose it is and what it must hold, and is checked before it is changed.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use roost_core::ids::NodeId;
use roost_core::storage::{Checkpoint, Damage, Disk, DiskTask, Storage};
use roost_core::time::Instant;
use tempfile::{TempDir, tempdir};

use super::{append, claim, condemn, contents, found, is_founded, open};
use crate::{Claim, DiskError, Owner};

fn used_by(claim: &Claim) -> TempDir {
    let folder = tempdir().unwrap();
    crate::found(folder.path(), claim, Bytes::new()).unwrap();
    let (mut disks, _) = crate::open(folder.path(), claim, drop, Ok).unwrap();
    disks.submit(DiskTask::Append(append(1, 0, "frame", 1)));
    folder
}

fn before_upgrade() -> Claim {
    Claim { format: 7, ..claim() }
}

/// As releases before 0.2.0 leave it.
fn unlabelled() -> TempDir {
    let folder = used_by(&before_upgrade());
    for label in ["log/label", "store/label"] {
        fs::remove_file(folder.path().join(label)).unwrap();
    }
    folder
}

fn replace(part: &str, from: &Path, to: &Path) {
    _ = fs::remove_dir_all(to.join(part));
    fs::rename(from.join(part), to.join(part)).unwrap();
}

fn refusal(folder: &Path) -> DiskError {
    let before = contents(folder);
    let refusal = open(folder, drop).err().expect("it is refused");
    assert_eq!(contents(folder), before, "it is left as it was");
    refusal
}

fn reason_set_aside(folder: &Path) -> String {
    assert!(!is_founded(&open(folder, drop).unwrap().1));
    fs::read_to_string(folder.join("set-aside/condemned")).unwrap()
}

#[test]
fn data_of_another_cluster_or_node_is_refused_untouched_even_if_it_is_half_or_damaged() {
    let other_cluster = Owner { cluster: "theirs".into(), ..claim().owner };
    let other_node = Owner { node: NodeId(1), name: "lon-0".into(), ..claim().owner };
    for owner in [other_cluster, other_node] {
        let theirs = || used_by(&Claim { owner: owner.clone(), ..claim() });
        let whole = theirs();
        assert!(refusal(whole.path()).to_string().contains(&format!("the data of {owner},")));
        condemn(whole.path(), "a bit flipped");
        assert!(matches!(refusal(whole.path()), DiskError::Foreign { .. }));
        for part in ["log", "store"] {
            let ours = used_by(&claim());
            replace(part, theirs().path(), ours.path());
            assert!(matches!(refusal(ours.path()), DiskError::Foreign { .. }), "by its {part}");
        }
    }
}

#[test]
fn a_log_beside_a_store_that_it_was_not_written_with_is_set_aside() {
    let folder = used_by(&claim());
    replace("log", used_by(&claim()).path(), folder.path());
    assert!(reason_set_aside(folder.path()).contains("do not belong together"));
}

#[test]
fn a_flipped_bit_in_a_label_is_damage_and_not_another_owner() {
    let folder = used_by(&claim());
    let label = folder.path().join("store/label");
    fs::write(&label, fs::read_to_string(&label).unwrap().replace("ours", "nurs")).unwrap();
    assert!(reason_set_aside(folder.path()).contains("label is corrupt"));
}

#[test]
fn the_format_rises_only_once_the_upgrade_is_finished() {
    let folder = used_by(&before_upgrade());
    assert!(is_founded(&crate::open(folder.path(), &before_upgrade(), drop, Ok).unwrap().1));
    let format = || fs::read_to_string(folder.path().join("format")).unwrap();
    assert_eq!(format(), "roost disk format 7\n", "the last release can still open it");
    assert!(is_founded(&open(folder.path(), drop).unwrap().1));
    assert_eq!(format(), "roost disk format 8\n");
    drop(crate::open(folder.path(), &before_upgrade(), drop, Ok).unwrap());
    assert_eq!(format(), "roost disk format 8\n", "an old configuration does not lower it");
}

#[test]
fn data_with_no_label_is_adopted_only_on_an_operators_word() {
    let late = unlabelled();
    assert!(matches!(refusal(late.path()), DiskError::Unlabelled { .. }));
    fs::write(late.path().join("adopt"), "").unwrap();
    assert!(is_founded(&open(late.path(), drop).unwrap().1));
    assert!(!late.path().join("adopt").exists(), "the word counts once");
    fs::remove_file(late.path().join("log/1")).unwrap();
    assert!(reason_set_aside(late.path()).contains("segment 1 is missing"));
}

#[test]
fn a_log_that_is_gone_or_emptied_is_set_aside() {
    let harms: [fn(&Path); 3] = [
        |log| fs::remove_dir_all(log).unwrap(),
        |log| ["0", "1"].into_iter().for_each(|it| fs::remove_file(log.join(it)).unwrap()),
        |log| fs::write(log.join("1"), "").unwrap(),
    ];
    for harm in harms {
        let folder = used_by(&claim());
        harm(&folder.path().join("log"));
        assert!(reason_set_aside(folder.path()).contains("is missing"));
    }
}

#[test]
fn a_crash_between_the_labels_of_a_new_folder_is_no_damage() {
    let folder = tempdir().unwrap();
    drop(open(folder.path(), drop).unwrap());
    fs::remove_dir_all(folder.path().join("store")).unwrap();
    drop(open(folder.path(), drop).unwrap());
    assert!(!folder.path().join("set-aside").exists());
}

#[test]
fn data_that_is_put_back_opens_on_a_new_disk_and_on_one_that_failed_again() {
    for is_replaced in [true, false] {
        let (folder, new_disk) = (used_by(&claim()), tempdir().unwrap());
        condemn(folder.path(), "a sync failed");
        reason_set_aside(folder.path());
        condemn(folder.path(), "the empty disk's sync failed too");
        let data = if is_replaced { new_disk.path() } else { folder.path() };
        for part in ["log", "store"] {
            replace(part, &folder.path().join("set-aside"), data);
        }
        assert!(is_founded(&open(data, drop).unwrap().1));
        condemn(data, "a third failure");
        assert!(reason_set_aside(data).starts_with("a third failure"));
    }
}

#[test]
fn tables_that_an_older_manifest_lacks_are_set_aside_with_the_rest() {
    let folder = tempdir().unwrap();
    found(folder.path(), Bytes::new()).unwrap();
    let store = folder.path().join("store");
    let older = fs::read(store.join("manifest")).unwrap();
    let (mut disks, _) = open(folder.path(), drop).unwrap();
    disks.submit(DiskTask::Checkpoint(Checkpoint::founding("newer".into(), 1)));
    drop(disks);
    fs::write(store.join("manifest"), older).unwrap();
    let before = contents(&store);
    assert!(store.join("tables/1").exists());

    let find_gap =
        |disk: Disk| if is_founded(&disk) { Err(Damage("a gap".into())) } else { Ok(()) };
    crate::open(folder.path(), &claim(), drop, find_gap).unwrap();
    assert!(contents(&folder.path().join("set-aside/store")).values().eq(before.values()));
}

/// The tables that a start sets aside, once a checkpoint of one record has lost its manifest.
fn tables_kept_after_losing_a_manifest(is_in_log: bool) -> usize {
    let (folder, random) = (tempdir().unwrap(), &mut fastrand::Rng::with_seed(1));
    found(folder.path(), Bytes::new()).unwrap();
    let store = folder.path().join("store");
    let older = fs::read(store.join("manifest")).unwrap();
    let (mut disks, disk) = open(folder.path(), drop).unwrap();
    let (storage, _) = Storage::open(random, disk).unwrap();
    storage.log(&"a write");
    storage.checkpoint(Instant(0), random, Bytes::new);
    if is_in_log {
        storage.flush(Instant(0));
    }
    storage.drain_tasks().for_each(|task| disks.submit(task));
    drop((disks, storage));
    fs::write(store.join("manifest"), older).unwrap();
    fs::write(store.join("tables/9"), "torn").unwrap();

    assert!(is_founded(&open(folder.path(), drop).unwrap().1));
    assert_eq!(fs::read_dir(store.join("tables")).unwrap().count(), 1);
    fs::read_dir(folder.path().join("set-aside-tables-1")).map_or(0, Iterator::count)
}

#[test]
fn unlisted_tables_are_kept_if_the_log_no_longer_has_their_writes() {
    assert_eq!([true, false].map(tables_kept_after_losing_a_manifest), [0, 2]);
}

#[test]
fn a_flipped_count_of_a_tables_sections_is_found_before_memory_is_asked_for() {
    let folder = used_by(&claim());
    let table = folder.path().join("store/tables/0");
    let mut bytes = fs::read(&table).unwrap();
    let count = bytes.windows(4).rposition(|it| it == b"TOC!").unwrap() + 4;
    bytes[count + 3] ^= 0x80;
    fs::write(&table, bytes).unwrap();
    assert!(reason_set_aside(folder.path()).contains("a bad list of sections"));
}

#[test]
fn a_folder_whose_data_cannot_be_examined_is_not_taken_for_an_empty_one() {
    let folder = tempdir().unwrap();
    // Every look at a link to itself fails, as one does on a bad disk.
    std::os::unix::fs::symlink("store", folder.path().join("store")).unwrap();
    crate::found(folder.path(), &claim(), Bytes::new()).unwrap_err();
    assert!(!folder.path().join("log").exists());
}
