//! A disk that cannot be trusted is never answered from.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::io::Errno;

use crate::harness::{Cluster, NYC, Writers, copy_folder, get, put, until};

const VICTIM: &str = "nyc3-0";

fn flip_bit(file: &Path, position: u64) {
    let mut bytes = fs::read(file).unwrap();
    bytes[position as usize] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn reason_set_aside(cluster: &Cluster) -> String {
    fs::read_to_string(cluster.data_dir(VICTIM).join("set-aside/condemned")).unwrap()
}

#[tokio::test]
async fn a_node_with_a_flipped_bit_in_its_log_says_so_and_catches_up() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("nyc1-0"), "r@nyc1", 1).await;
    cluster.kill(&[VICTIM]).await;
    flip_bit(&cluster.data_dir(VICTIM).join("log/0"), 40);
    cluster.start(&[VICTIM]);
    cluster.until_healthy(&[VICTIM]).await;
    assert!(reason_set_aside(&cluster).starts_with("log segment 0 at byte"));

    cluster.kill(&["nyc1-0", "nyc2-0"]).await;
    assert_eq!(get(&cluster.client(VICTIM), "r@nyc1").await, 1);
}

#[tokio::test]
async fn a_node_stops_rather_than_answer_from_a_corrupt_store() {
    let mut cluster = Cluster::dev().await;
    let (writer, value) = (cluster.client("nyc1-0"), "x".repeat(500_000));
    let (data, ids) = (cluster.data_dir(VICTIM), 0..100);
    let founding = cluster.last_checkpoint(VICTIM);
    for id in ids.clone() {
        put(&writer, &format!("{id}@nyc1"), &value).await;
    }
    cluster.until_checkpoint_after(VICTIM, &founding).await;
    cluster.kill(&[VICTIM]).await;
    for table in fs::read_dir(data.join("store/tables")).unwrap().map(Result::unwrap) {
        let size = table.metadata().unwrap().len();
        if size > 1 << 20 {
            flip_bit(&table.path(), size / 2);
        }
    }

    cluster.start(&[VICTIM]);
    let reader = cluster.strict_client(VICTIM);
    until("the node finds the damage", async || {
        for id in ids.clone().map(|id| format!("{id}@nyc1")) {
            let read = reader.object("register", &id).snapshot::<String>("get", &()).await;
            assert!(read.ok().is_none_or(|read| read.result == value), "{id} changed");
        }
        data.join("condemned").exists().then_some(())
    })
    .await;
    cluster.kill(&[VICTIM]).await;
    cluster.start(&[VICTIM]);
    cluster.until_healthy(&[VICTIM]).await;
    assert!(reason_set_aside(&cluster).contains("the store is corrupt"));
}

/// Restarts the victims so that a system call of theirs fails while the returned file exists.
async fn rig_to_fail(
    cluster: &mut Cluster,
    victims: &[&str],
    system_call: &str,
    error: Errno,
) -> PathBuf {
    let switch = cluster.dir().join("switch");
    cluster.kill(victims).await;
    cluster.environment = vec![
        ("FAILING_CALL", system_call.to_owned()),
        ("FAILING_WITH", error.raw_os_error().to_string()),
        ("FAILING_WHILE", switch.display().to_string()),
    ];
    cluster.preload(&["ring_as_calls.c", "failing_disk.c"]);
    cluster.start(victims);
    cluster.until_healthy(&NYC).await;
    switch
}

/// Under load, makes one system call of the victim fail until the victim has stopped. Then starts
/// it again and loses two other members, so that every write needs it.
async fn survive_failure_of(system_call: &str, error: Errno) -> Cluster {
    let mut cluster = Cluster::production().await;
    let switch = rig_to_fail(&mut cluster, &[VICTIM], system_call, error).await;
    let writers = Writers::start(&cluster, &[VICTIM, "nyc5-0"]);
    writers.make_progress(4).await;

    fs::write(&switch, "").unwrap();
    assert_eq!(cluster.exit_code(VICTIM).await, Some(74));
    writers.make_progress(4).await;
    fs::remove_file(&switch).unwrap();
    cluster.start(&[VICTIM]);
    cluster.until_healthy(&NYC).await;
    cluster.kill(&NYC[..2]).await;
    writers.make_progress(4).await;
    writers.verify(&cluster.client(VICTIM)).await;
    cluster
}

#[tokio::test]
async fn a_failed_sync_stops_the_node_and_its_data_is_never_trusted_again() {
    let cluster = survive_failure_of("fdatasync", Errno::IO).await;
    assert!(reason_set_aside(&cluster).starts_with("cannot sync the log"));
}

#[tokio::test]
async fn a_full_disk_stops_the_node_which_says_why_and_keeps_its_data() {
    let cluster = survive_failure_of("pwrite64", Errno::NOSPC).await;
    let log = cluster.log(VICTIM);
    assert!(log.contains("No space left on device"), "{log}");
    assert!(!cluster.data_dir(VICTIM).join("set-aside").exists());
}

/// Under load, fails the syncs of three of the five members at once, and then starts them again.
async fn fail_three_syncs_with(error: Errno) -> (Cluster, Writers) {
    let mut cluster = Cluster::production().await;
    let switch = rig_to_fail(&mut cluster, &NYC[..3], "fdatasync", error).await;
    let writers = Writers::start(&cluster, &NYC[3..]);
    writers.make_progress(4).await;
    fs::write(&switch, "").unwrap();
    for victim in &NYC[..3] {
        assert_eq!(cluster.exit_code(victim).await, Some(74));
    }
    fs::remove_file(&switch).unwrap();
    cluster.start(&NYC[..3]);
    (cluster, writers)
}

#[tokio::test]
async fn three_disks_whose_syncs_say_full_keep_all_that_they_had_synced() {
    let (cluster, writers) = fail_three_syncs_with(Errno::NOSPC).await;
    assert!(NYC.iter().all(|node| !cluster.data_dir(node).join("condemned").exists()));
    cluster.until_healthy(&NYC).await;
    assert!(NYC.iter().all(|node| !cluster.data_dir(node).join("set-aside").exists()));
    writers.make_progress(4).await;
    writers.verify(&cluster.client(VICTIM)).await;
}

#[tokio::test]
async fn data_that_was_set_aside_is_said_to_be_needed_until_every_shard_is_whole() {
    let (mut cluster, writers) = fail_three_syncs_with(Errno::IO).await;
    let advice = async |cluster: &Cluster, words: &str| {
        let is_given =
            async || cluster.status().await["advice"].to_string().contains(words).then_some(());
        until(&format!("status says {words:?}"), is_given).await;
    };
    advice(&cluster, "nyc1-0 nyc2-0 nyc3-0. Keep it").await;
    assert!(cluster.metric(VICTIM, "roost_set_aside_bytes").await > 0.0);
    let free = cluster.metric(VICTIM, "roost_disk_free_bytes").await;
    assert!(0.0 < free && free <= cluster.metric(VICTIM, "roost_disk_size_bytes").await);

    // As the runbook says.
    cluster.kill(&[VICTIM]).await;
    let data = cluster.data_dir(VICTIM);
    for part in ["log", "store"] {
        fs::remove_dir_all(data.join(part)).unwrap();
        copy_folder(&data.join("set-aside").join(part), &data.join(part));
    }
    cluster.start(&[VICTIM]);
    advice(&cluster, "no longer needed").await;
    writers.make_progress(4).await;
    writers.verify(&cluster.client(VICTIM)).await;
}

#[tokio::test]
async fn a_node_refuses_another_clusters_data_and_catches_up_once_its_folder_is_empty() {
    let (mut ours, mut theirs) = tokio::join!(Cluster::production(), Cluster::production());
    put(&ours.client(VICTIM), "r@nyc3", "ours").await;
    put(&theirs.client(VICTIM), "r@nyc3", "theirs").await;
    tokio::join!(ours.kill(&[VICTIM]), theirs.kill(&[VICTIM]));
    let data = ours.data_dir(VICTIM);
    fs::remove_dir_all(&data).unwrap();
    copy_folder(&theirs.data_dir(VICTIM), &data);

    ours.start(&[VICTIM]);
    assert_eq!(ours.exit_code(VICTIM).await, Some(1));
    assert!(ours.log(VICTIM).contains("holds the data of node"), "{}", ours.log(VICTIM));
    let diff = Command::new("diff").arg("-r").args([&data, &theirs.data_dir(VICTIM)]).status();
    assert!(diff.unwrap().success(), "the folder was changed");

    fs::remove_dir_all(&data).unwrap();
    ours.start(&[VICTIM]);
    ours.until_healthy(&NYC).await;
    assert_eq!(get(&ours.client(VICTIM), "r@nyc3").await, "ours");
}
