//! Disks that fill up, or hang.

use std::fs;
use std::ops::Range;
use std::process::Command;

use roost_client::Method;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, NYC, call, put, until};
use crate::known_bugs::{holds_within, preload};

const MIB: u64 = 1 << 20;

/// The cluster must have preloaded `small_disk.c`.
fn start_on_disk_of(cluster: &mut Cluster, name: &str, bytes: u64) {
    cluster.environment.push(("DISK_FOLDER", cluster.data_dir(name).display().to_string()));
    cluster.environment.push(("DISK_BYTES", bytes.to_string()));
    cluster.start(&[name]);
}

/// One client appends to a log, and offers more than the five disks can each hold.
#[tokio::test]
async fn growth_is_refused_while_there_is_still_room_to_delete() {
    const DISK_BYTES: u64 = 64 * MIB;

    let mut cluster = Cluster::empty();
    cluster.init().await;
    preload(&mut cluster, "small_disk.c");
    NYC.iter().for_each(|name| start_on_disk_of(&mut cluster, name, DISK_BYTES));
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    assert_eq!(cluster.metric("nyc1-0", "roost_disk_size_bytes").await, DISK_BYTES as f64);

    let (client, entry) = (cluster.strict_client("nyc1-0"), json!({"value": "x".repeat(500_000)}));
    for _ in 0..3 * DISK_BYTES / 500_000 {
        _ = client.object("log", "large@nyc1").call::<u64>("append", &entry).await;
        let full = NYC.iter().find(|name| cluster.log(name).contains("No space left on device"));
        assert!(full.is_none(), "{full:?} has stopped, with no room for a checkpoint");
    }
    let refusal = client.object("log", "large@nyc1").call::<u64>("append", &entry).await;
    assert!(format!("{refusal:?}").contains("disk_full"), "{refusal:?}");
    cluster.client("nyc1-0").object("log", "large@nyc1").delete().await.unwrap();
    let again = client.object("log", "again@nyc1");
    assert!(holds_within(90, async || again.call::<u64>("append", &entry).await.is_ok()).await);
}

/// The shard goes on, since four members have room.
#[tokio::test]
async fn a_node_whose_disk_is_smaller_than_the_others_does_not_fill_it() {
    append_beside_a_smaller_disk(&[]).await;
}

/// What waited for it then comes all at once.
#[tokio::test]
async fn nor_does_one_that_is_paused_as_its_room_runs_out() {
    append_beside_a_smaller_disk(&[8..16, 24..40, 48..64, 72..96]).await;
}

async fn append_beside_a_smaller_disk(pauses: &[Range<u32>]) {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    cluster.start(&NYC[..4]);
    preload(&mut cluster, "small_disk.c");
    start_on_disk_of(&mut cluster, NYC[4], 32 * MIB);
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;

    let (client, entry) = (cluster.client("nyc1-0"), json!({"value": "x".repeat(500_000)}));
    for append in 0..200 {
        let is_paused = pauses.iter().any(|it| it.contains(&append));
        cluster.signal(NYC[4], if is_paused { Signal::STOP } else { Signal::CONT });
        call(&client, "log", "large@nyc1", "append", entry.clone()).await;
        let has_stopped = cluster.log(NYC[4]).contains("No space left on device");
        assert!(!has_stopped, "it has stopped");
    }
}

#[tokio::test]
async fn status_names_a_nearly_full_disk() {
    let mut cluster = Cluster::production().await;
    cluster.kill(&NYC[4..]).await;
    let ballast = vec![0; 224 * MIB as usize];
    fs::write(cluster.data_dir(NYC[4]).join("ballast"), ballast).unwrap();
    preload(&mut cluster, "small_disk.c");
    start_on_disk_of(&mut cluster, NYC[4], 256 * MIB);
    let is_named = async || cluster.roost(&["status"]).await.ok().find("its disk is nearly full");
    until("the disk is named", is_named).await;
}

/// A node finds damage on a disk that is over half full, and keeps that data on the same disk.
#[tokio::test]
async fn data_that_was_set_aside_is_released_on_a_disk_that_is_over_half_full() {
    let mut cluster = Cluster::production().await;
    let (client, value) = (cluster.client("nyc1-0"), "x".repeat(500_000));
    for id in 0..100 {
        put(&client, &format!("{id}@nyc1"), &value).await;
    }
    cluster.kill(&["nyc3-0"]).await;
    let (data, mut manifest) = (cluster.data_dir("nyc3-0"), cluster.last_checkpoint("nyc3-0"));
    *manifest.last_mut().unwrap() ^= 1;
    fs::write(data.join("store/manifest"), manifest).unwrap();
    let usage = Command::new("du").arg("-sb").arg(&data).output().unwrap().stdout;
    let used: u64 = str::from_utf8(&usage).unwrap().split('\t').next().unwrap().parse().unwrap();

    preload(&mut cluster, "small_disk.c");
    start_on_disk_of(&mut cluster, "nyc3-0", used + 20 * MIB);
    let is_released = holds_within(20, async || {
        cluster.status().await["advice"].to_string().contains("no longer needed")
    });
    let is_released = is_released.await;
    assert!(data.join("set-aside").exists());
    assert!(is_released, "it cannot catch up, and nothing may be deleted");
}

/// The owner's disk hangs on the sector of one stored entry, which a client reads.
#[tokio::test]
async fn an_object_fails_over_when_its_disk_hangs_under_a_read() {
    const MARK: &str = "Qz7-bad-sector-Kx9";
    // An election that load causes also frees the object, so there are three tries.
    const LOGS: [&str; 3] = ["a@nyc1", "b@nyc1", "c@nyc1"];

    let mut cluster = Cluster::empty();
    cluster.init().await;
    preload(&mut cluster, "bad_sector.c");
    cluster.environment.push(("BAD_SECTOR", MARK.into()));
    let dir = cluster.dir().to_owned();
    let switch_of = |name: &str| dir.join(name).join("switch");
    for name in NYC {
        cluster.environment.push(("HUNG_WHILE", switch_of(name).display().to_string()));
        cluster.start(&[name]);
    }
    cluster.renew_token().await;
    cluster.until_healthy(&NYC).await;
    let client = cluster.client("nyc3-0");
    for log in LOGS {
        for position in 0..21 {
            let value = if position == 10 { MARK.into() } else { "x".repeat(20_000) };
            call(&client, "log", log, "append", json!({"value": value})).await;
        }
        // A move would read the entry on the node's own thread, and that does cause a failover.
        cluster.roost(&["move", "log", log, "nyc1", "--pin"]).await.ok();
    }
    // The first checkpoint may have begun before those writes. Any node may own the logs.
    for _ in 0..2 {
        let earlier = NYC.map(|name| cluster.last_checkpoint(name));
        while NYC.iter().zip(&earlier).any(|(name, it)| cluster.last_checkpoint(name) == *it) {
            put(&client, "filler@nyc4", "x".repeat(500_000)).await;
        }
    }

    let (first, marked) = (json!({"limit": 1}), json!({"from": 10, "limit": 1}));
    for log in LOGS.map(|id| client.object("log", id)) {
        log.read::<Value>("read", &first).await.unwrap();
        let site = log.read::<Value>("read", &first).await.unwrap().owner.unwrap();
        let switch = switch_of(&format!("{site}-0"));
        fs::write(&switch, "").unwrap();
        let is_read = holds_within(12, async || log.read::<Value>("read", &marked).await.is_ok());
        assert!(is_read.await, "its owner keeps it, though four copies are good");
        _ = fs::remove_file(switch);
    }
}

#[tokio::test]
async fn a_node_that_cannot_save_its_configuration_sends_commands_elsewhere() {
    let mut cluster = Cluster::production().await;
    let switch = cluster.dir().join("switch");
    cluster.kill(&NYC[4..]).await;
    preload(&mut cluster, "hung_files.c");
    cluster.environment.push(("HUNG_WHILE", switch.display().to_string()));
    cluster.start(&NYC[4..]);
    cluster.until_healthy(&NYC).await;
    cluster.target.token = Some(cluster.token(&["admin", "test"]).await);
    fs::write(&switch, "").unwrap();

    for tenant in ["first", "second"] {
        cluster.roost(&["tenant", "set", tenant]).await.ok();
    }
    let hung = cluster.strict_client(NYC[4]);
    let answer = hung.request_bytes(Method::GET, "/v1/admin/charter/agreed", &()).await;
    let error = answer.unwrap_err();
    assert!(error.problem().is_some_and(|it| it.status == 503 && it.retryable), "{error}");
    fs::remove_file(switch).unwrap();
}
