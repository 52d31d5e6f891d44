//! Which data folders a node takes, refuses and sets aside.

use std::fs;

use bytes::Bytes;
use roost_core::storage::DiskTask;
use tempfile::tempdir;

use super::{append, condemn, contents, found, is_founded, open};
use crate::DiskError;
use crate::folder::Folder;

#[test]
fn a_folder_serves_one_node_at_a_time() {
    let folder = tempdir().unwrap();
    let first = open(folder.path(), drop).unwrap();
    assert!(matches!(open(folder.path(), drop), Err(DiskError::Locked(_))));
    drop(first);
    assert!(open(folder.path(), drop).is_ok());
}

#[test]
fn a_folder_with_data_is_never_founded_again() {
    let folder = tempdir().unwrap();
    found(folder.path(), "first".into()).unwrap();
    assert!(matches!(found(folder.path(), "second".into()), Err(DiskError::NotEmpty(_))));
}

#[test]
fn an_unknown_format_is_refused_by_name_and_left_untouched() {
    let folder = tempdir().unwrap();
    found(folder.path(), Bytes::new()).unwrap();
    fs::write(folder.path().join("format"), "roost disk format 9\n").unwrap();
    let before = contents(folder.path());
    let refusal = open(folder.path(), drop).err().unwrap().to_string();
    assert!(refusal.contains("has disk format 9") && refusal.contains("only formats 1 to 8"));
    assert_eq!(contents(folder.path()), before);
}

#[test]
fn a_folder_of_format_1_is_marked_as_current_even_after_a_crash_in_the_marking() {
    let folder = tempdir().unwrap();
    found(folder.path(), Bytes::new()).unwrap();
    fs::write(folder.path().join("format"), "roost disk format 1\n").unwrap();
    fs::write(folder.path().join("format.new"), "roost di").unwrap();
    assert!(is_founded(&open(folder.path(), drop).unwrap().1));
    assert_eq!(fs::read_to_string(folder.path().join("format")).unwrap(), "roost disk format 8\n");
}

#[test]
fn a_node_leaves_alone_a_folder_that_has_taken_the_place_of_its_own() {
    let parent = tempdir().unwrap();
    let path = parent.path().join("data");
    let old = Folder::lock(&path).unwrap();
    fs::remove_dir_all(&path).unwrap();
    found(&path, Bytes::new()).unwrap();
    assert!(old.check_in_place().is_err());
    old.condemn("its files have gone");
    assert!(is_founded(&open(&path, drop).unwrap().1));
}

#[test]
fn a_condemned_disk_is_set_aside_with_the_reason() {
    let folder = tempdir().unwrap();
    found(folder.path(), Bytes::new()).unwrap();
    assert!(is_founded(&open(folder.path(), drop).unwrap().1));
    condemn(folder.path(), "a bit flipped");
    assert!(!is_founded(&open(folder.path(), drop).unwrap().1));
    let reason = fs::read_to_string(folder.path().join("set-aside/condemned")).unwrap();
    assert_eq!(reason.lines().next(), Some("a bit flipped"));
}

#[test]
fn data_that_was_set_aside_outlasts_a_second_failure() {
    let folder = tempdir().unwrap();
    found(folder.path(), Bytes::new()).unwrap();
    condemn(folder.path(), "first");
    drop(open(folder.path(), drop).unwrap());
    let first = contents(&folder.path().join("set-aside"));
    condemn(folder.path(), "second");
    drop(open(folder.path(), drop).unwrap());
    assert!(contents(&folder.path().join("set-aside-1")).values().eq(first.values()));
}

#[test]
fn a_crash_while_data_is_set_aside_loses_none_of_it() {
    let folder = tempdir().unwrap();
    let path = |name| folder.path().join(name);
    found(folder.path(), Bytes::new()).unwrap();
    let (mut disks, _) = open(folder.path(), drop).unwrap();
    disks.submit(DiskTask::Append(append(0, 0, "frame", 1)));
    drop(disks);
    condemn(folder.path(), "a bit flipped");
    fs::create_dir(path("set-aside")).unwrap();
    fs::rename(path("log"), path("set-aside/log")).unwrap();

    drop(open(folder.path(), drop).unwrap());
    assert!(path("set-aside/log/0").exists() && path("set-aside/store/manifest").exists());
}

#[test]
fn a_disk_that_lacks_a_file_is_set_aside() {
    let logs = ["log/0", "log/1", "log/label"];
    for missing in logs.into_iter().chain(["store/label", "store/manifest", "store/tables/0"]) {
        let folder = tempdir().unwrap();
        found(folder.path(), Bytes::new()).unwrap();
        let (mut disks, _) = open(folder.path(), drop).unwrap();
        disks.submit(DiskTask::Append(append(1, 0, "frame", 1)));
        drop(disks);

        fs::remove_file(folder.path().join(missing)).unwrap();
        drop(open(folder.path(), drop).unwrap());
        assert!(folder.path().join("set-aside/condemned").exists(), "without {missing}");
    }
}

#[test]
fn a_file_system_that_cannot_sync_a_folder_is_not_damaged() {
    use crate::folder::{is_damage, sync_folder};

    assert!(!is_damage(&sync_folder("/proc".as_ref()).unwrap_err()));
}
