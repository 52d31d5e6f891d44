//! A disk that cannot be trusted is never answered from, and one of format 1 always opens.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use roost_core::cluster::{ClusterMap, Topology};
use roost_core::ids::{Incarnation, ObjectKey};
use roost_core::owner::{Presence, TenantRows};
use roost_core::{Node, Start};
use roost_sdk::runtime::{Call, Caller, Classes, Invocation};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, NYC, Writers, call, copy_folder, get, put, until};

const VICTIM: &str = "nyc3-0";

/// The data folder of `nyc1-0` in the default cluster, after [`write_the_folder_of_format_1`].
const FORMAT_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format-1");

fn flip_bit(file: &Path, position: u64) {
    let mut bytes = fs::read(file).unwrap();
    bytes[position as usize] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn last_checkpoint(data: &Path) -> Vec<u8> {
    fs::read(data.join("store/current")).unwrap()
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
    let founding = last_checkpoint(&data);
    for id in ids.clone() {
        put(&writer, &format!("{id}@nyc1"), &value).await;
    }
    until("a checkpoint is written", async || (last_checkpoint(&data) != founding).then_some(()))
        .await;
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

/// Under load, makes one system call of the victim fail until the victim has stopped. Then starts
/// it again and loses two other members, so that every write needs it.
async fn survive_failure_of(system_call: &str) -> Cluster {
    let mut cluster = Cluster::production().await;
    let library = cluster.dir().join("failing_disk.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/failing_disk.c");
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());
    let switch = cluster.dir().join("switch");
    cluster.kill(&[VICTIM]).await;
    cluster.environment = vec![
        ("LD_PRELOAD", library.display().to_string()),
        ("FAILING_CALL", system_call.to_owned()),
        ("FAILING_WHILE", switch.display().to_string()),
    ];
    cluster.start(&[VICTIM]);
    cluster.until_healthy(&NYC).await;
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
    let cluster = survive_failure_of("fdatasync").await;
    assert!(reason_set_aside(&cluster).starts_with("cannot sync the log"));
}

#[tokio::test]
async fn a_full_disk_stops_the_node_which_says_why_and_keeps_its_data() {
    let cluster = survive_failure_of("pwrite64").await;
    let log = cluster.log(VICTIM);
    assert!(log.contains("No space left on device"), "{log}");
    assert!(!cluster.data_dir(VICTIM).join("set-aside").exists());
}

/// If this fails, clusters that exist can no longer start. Raise `DISK_FORMAT`, and keep reading 1.
#[test]
fn a_folder_of_format_1_opens_and_its_objects_read_back() {
    let scratch = tempfile::tempdir().unwrap();
    let data = scratch.path().join("data");
    copy_folder(Path::new(FORMAT_1), &data);
    let topology = Topology::parse(include_str!("../../../../topologies/world-10.json")).unwrap();
    let map = Arc::new(ClusterMap::found(&topology, 1));
    let (me, site) = (map.node_named("nyc1-0").unwrap(), map.site_named("nyc1").unwrap());
    let (_disks, disk) = roost_node::disk::open(&data, drop).unwrap();
    let (incarnation, classes, now) =
        (Incarnation(1), Arc::new(larkspur::app()), Default::default());
    let start = Start { me, incarnation, map: map.clone(), classes: classes.clone(), disk, now };
    let node = Node::start(start).unwrap();

    let read = |class: &str, id: &str, method: &str, args: Value| -> Value {
        let id = &format!("{id}@nyc1");
        let key = ObjectKey::new("default", class, id).unwrap();
        let rows =
            node.shards().storage().committed(map.home_shard(site, &key).unwrap(), &(&key).into());
        let Presence::Here(header) = Presence::of(&rows) else { panic!("{key:?} is missing") };
        let call = &Call { method: method.into(), args: args.to_string().into() };
        let (caller, time) = (&Caller::Server(String::new()), Default::default());
        let (schema, rows) = (header.schema, Arc::new(TenantRows(rows)));
        let turn = classes.invoke(Invocation { class, id, call, caller, time, schema, rows });
        serde_json::from_slice(&turn.unwrap().result).unwrap()
    };
    assert_eq!(
        read("seatmap", "hall", "counts", json!({})),
        json!({"free": 8, "held": 1, "sold": 1})
    );
    assert_eq!(
        read("seatmap", "hall", "seat", json!({"seat": 3})),
        json!({"state": "sold", "buyer": "ann"})
    );
    assert_eq!(read("cart", "ann", "items", json!({})), json!({"poster": 2}));
    assert_eq!(read("log", "sales", "read", json!({})), json!(["in the store", "in the log"]));
}

#[tokio::test]
#[ignore = "writes the folder that the test above opens"]
async fn write_the_folder_of_format_1() {
    let mut cluster = Cluster::dev().await;
    let (client, data) = (&cluster.client("nyc1-0"), cluster.data_dir("nyc1-0"));
    let founding = last_checkpoint(&data);
    call(client, "seatmap", "hall@nyc1", "create", json!({"seats": 10})).await;
    call(
        client,
        "seatmap",
        "hall@nyc1",
        "hold",
        json!({"buyer": "ann", "seats": [3, 4], "ttl_ms": 600_000}),
    )
    .await;
    call(client, "cart", "ann@nyc1", "add", json!({"item": "poster", "qty": 2})).await;
    call(client, "cart", "ann@nyc1", "add", json!({"item": "scarf", "qty": 1})).await;
    call(client, "log", "sales@nyc1", "append", json!({"value": "in the store"})).await;
    until("a checkpoint is written", async || (last_checkpoint(&data) != founding).then_some(()))
        .await;

    call(client, "seatmap", "hall@nyc1", "buy", json!({"buyer": "ann", "seats": [3]})).await;
    call(client, "cart", "ann@nyc1", "remove", json!({"item": "scarf"})).await;
    call(client, "log", "sales@nyc1", "append", json!({"value": "in the log"})).await;
    // A shard logs that an entry is committed only with a later one.
    for id in 0..40 {
        put(client, &format!("{id}@nyc1"), id).await;
    }
    cluster.end(&["nyc1-0"], Signal::TERM).await;
    fs::remove_dir_all(FORMAT_1).unwrap();
    copy_folder(&data, Path::new(FORMAT_1));
}
