//! The folders and exports of every release open whole. `scripts/record-release` made the archives.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use roost_client::{Client, Method};
use roost_config::{Authority, CONFIG_FILE, ClusterConfig, ConfigChange, FAULTS_FILE, NodeFolder};
use roost_core::time::{OperatorsClock, TimeOrder};
use roost_node::admin::time::{self, Clocks, Order};
use roost_node::control::NodeReport;
use roost_sdk::App;
use rustix::process::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::last_release::{assert_all_was_understood, assert_sold, finish_upgrade};
use super::retirements;
use crate::harness::{Cluster, NYC, call, copy_folder, read, until};

const SEATS_SOLD: usize = 4;

fn unpack(release: &str) -> TempDir {
    let archive = format!("{}/tests/releases/{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    let folder = tempfile::tempdir().unwrap();
    let tar = Command::new("tar").args(["-xzf", &archive]).current_dir(&folder).output();
    assert!(tar.unwrap().status.success());
    folder
}

pub fn read_config(folder: &Path) -> Value {
    serde_json::from_slice(&fs::read(folder.join(CONFIG_FILE)).unwrap()).unwrap()
}

/// A stopped cluster with the recorded folders. Ports and certificates do not keep, so those are new.
async fn with_folders_of(recorded: &Path) -> Cluster {
    let mut cluster = Cluster::empty();
    let mut first = read_config(&recorded.join(NYC[0]));
    cluster.write_lists_with(first["addresses"].as_array().unwrap().len() / NYC.len());
    let lists = cluster.dir().to_owned();
    cluster.init_from(&lists).await;
    let id = first["id"].take();
    let (authority, operator) =
        (Authority::generate(id.as_str().unwrap()).unwrap(), cluster.dir().join("operator"));
    authority.0.save(&operator, "authority").unwrap();
    fs::write(operator.join("trusted.pem"), &authority.0.certificate).unwrap();
    for name in &cluster.names() {
        let folder = cluster.dir().join(name);
        let (mut config, today) = (read_config(&recorded.join(name)), read_config(&folder));
        for part in ["addresses", "token_keys"] {
            config[part] = today[part].clone();
        }
        config["authorities"] = json!([authority.0.certificate]);
        fs::write(folder.join(CONFIG_FILE), config.to_string()).unwrap();
        let config = ClusterConfig::load(&folder.join(CONFIG_FILE)).unwrap();
        let identity = authority.issue(&config, config.map.node_named(name).unwrap()).unwrap();
        identity.save(&folder, NodeFolder::IDENTITY).unwrap();
        fs::remove_dir_all(cluster.data_dir(name)).unwrap();
        copy_folder(&recorded.join(name).join("data"), &cluster.data_dir(name));
    }
    cluster
}

/// What puts a clock just after the recording, so that nothing has expired.
fn seconds_to(recorded: &Path) -> i64 {
    let export = fs::read_to_string(recorded.join("export.jsonl")).unwrap();
    let header: Value = serde_json::from_str(export.lines().next().unwrap()).unwrap();
    let then = humantime::parse_rfc3339(header["began"].as_str().unwrap()).unwrap();
    let millis = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap().as_millis() as i64;
    (millis(then) + 3000 - millis(SystemTime::now())) / 1000
}

/// As `roost accept-time` does on a machine whose clock is the node's. The command itself would find
/// today's certificates not yet valid.
async fn order_own_time(node: &Client) -> Option<()> {
    let Clocks { process, monotonic, wall } =
        node.request(Method::GET, time::PATH, &()).await.ok()?;
    let order = TimeOrder { at: monotonic, clock: OperatorsClock::at(wall), jump_ms: None };
    node.request(Method::PUT, time::PATH, &Order { process, order }).await.ok()
}

/// Starts the nodes as a test bed whose machines have rebooted.
fn start_with_shifted_clocks(cluster: &mut Cluster, seconds: i64) {
    let (names, offset_ms) = (cluster.names(), seconds * 1000);
    let faults = json!({"clocks": BTreeMap::from_iter(names.iter().map(|name| (name, offset_ms)))});
    for folder in names.iter().map(|name| cluster.dir().join(name)) {
        let mut config = read_config(&folder);
        config["mode"] = "test_bed".into();
        // Founding links all the nodes to one file.
        fs::remove_file(folder.join(CONFIG_FILE)).unwrap();
        fs::write(folder.join(CONFIG_FILE), config.to_string()).unwrap();
        fs::write(folder.join(FAULTS_FILE), faults.to_string()).unwrap();
        // It is valid only on the machine of the recording, and early releases had none.
        let _ = fs::remove_file(folder.join("data/clock"));
    }
    cluster.start(&names);
}

async fn start_at_time_of(cluster: &mut Cluster, recorded: &Path) {
    start_with_shifted_clocks(cluster, seconds_to(recorded));
    let names = cluster.names();
    let token = cluster.token(&["admin", "test"]).await;
    for name in &names {
        let node = cluster.builder(name).token(&token).without_retries().build().unwrap();
        until("the node has the time", async || {
            order_own_time(&node).await;
            let report: NodeReport = node.request(Method::GET, "/v1/admin/node", &()).await.ok()?;
            (!report.seeks_time).then_some(())
        })
        .await;
    }
    cluster.until_healthy(&names).await;
}

/// The rows, the idempotency keys and the waiting timer.
async fn assert_is_whole(cluster: &Cluster) {
    assert_sold(cluster, SEATS_SOLD).await;
    let client = cluster.client("nyc1-0");
    for seat in 0..SEATS_SOLD {
        let cart = format!("{seat}@nyc{}", seat + 1);
        assert_eq!(read::<Value>(&client, "cart", &cart, "items").await, json!({"ticket": 1}));
    }
    until("the last hold lapses", async || {
        let counts: Value = read(&client, "seatmap", "hall", "counts").await;
        (counts == json!({"free": 10 - SEATS_SOLD, "held": 0, "sold": SEATS_SOLD})).then_some(())
    })
    .await;
    assert_all_was_understood(cluster);
}

async fn open_folders(release: &str, can_roll: bool) {
    let recorded = unpack(release);
    let mut cluster = with_folders_of(recorded.path()).await;
    if !can_roll {
        let refusal = cluster.roost(&["upgrade-folder"]).await.error();
        assert!(refusal.contains("add --yes") && !refusal.contains("not checked"), "{refusal}");
        assert!(!refusal.contains("roost retire"), "{refusal}");
        assert_eq!(refusal.contains("stands in"), release.ends_with("stand-ins"), "{refusal}");
        cluster.start(&NYC[..1]);
        assert_eq!(cluster.exit_code(NYC[0]).await, Some(78));
        let log = cluster.log(NYC[0]);
        assert!(log.contains("`roost finish-upgrade`") && log.contains("`roost upgrade-folder`"));
        let data = [recorded.path().join(NYC[0]).join("data"), cluster.data_dir(NYC[0])];
        assert!(Command::new("diff").arg("-r").args(data).status().unwrap().success());
        cluster.roost(&["upgrade-folder", "--yes"]).await.ok();
    }
    assert!(cluster.roost(&["upgrade-folder"]).await.ok().contains("Nothing was changed"));
    start_at_time_of(&mut cluster, recorded.path()).await;
    assert_is_whole(&cluster).await;
    assert!(cluster.roost(&["upgrade-folder"]).await.error().contains("stop the node first"));

    finish_upgrade(&cluster, if can_roll { 6 } else { 7 }).await;
    cluster.kill(&cluster.names()).await;
    cluster.start(&cluster.names());
    assert_is_whole(&cluster).await;
}

async fn import_export(release: &str) {
    // It has no HTTPS, whose certificates would be too new for the command's clock.
    let (recorded, mut cluster) = (unpack(release), Cluster::stopped_test_bed().await);
    let shift = seconds_to(recorded.path());
    start_with_shifted_clocks(&mut cluster, shift);
    cluster.until_healthy(&NYC).await;
    cluster.preload(&["upgrade/shifted_clock.c"]);
    cluster.command_environment = std::mem::take(&mut cluster.environment);
    cluster.command_environment.push(("CLOCK_SHIFT_SECONDS", shift.to_string()));
    let file = recorded.path().join("export.jsonl").display().to_string();
    // Only the first release took no cut.
    let doubts: &[_] = if release == "059df00" { &["--accept", "torn-cut"] } else { &[] };
    cluster.roost(&[&["import", &file], doubts].concat()).await.ok();
    cluster.resume().await;
    assert_is_whole(&cluster).await;
}

macro_rules! releases {
    ($($module:ident: $archive:literal, can_roll: $can_roll:expr;)*) => {$(
        mod $module {
            #[tokio::test]
            async fn its_folders_open_whole() {
                super::open_folders($archive, $can_roll).await;
            }

            #[tokio::test]
            async fn its_export_imports_whole() {
                super::import_export($archive).await;
            }
        }
    )*};
}

releases! {
    disk_format_1: "059df00", can_roll: false;
    disk_format_2: "e6eafbd", can_roll: false;
    disk_format_3: "d031bd6", can_roll: false;
    unfinished_upgrade_to_0_2: "d031bd6-then-7224fecd", can_roll: false;
    disk_format_4: "7224fecd", can_roll: false;
    stand_ins_of_0_2: "7224fecd-stand-ins", can_roll: false;
    disk_format_5: "292d6b5f", can_roll: false;
    unfinished_upgrade_to_0_4: "292d6b5f-then-75bce239", can_roll: false;
    disk_format_6: "75bce239", can_roll: false;
    unfinished_upgrade_to_0_5: "75bce239-then-b0f5fb7a", can_roll: false;
    disk_format_7: "b0f5fb7a", can_roll: true;
}

/// Beside nodes of 0.3.0, release 0.4.0 recorded an app without the types of its tables' keys. This one was
/// then replaced, and rolled back to after that upgrade.
#[tokio::test]
#[cfg(feature = "typescript")]
async fn an_export_that_knows_its_release_without_its_keys_is_imported() {
    let recorded = unpack("75bce239-keyless-app");
    let file = recorded.path().join("export.jsonl").display().to_string();
    assert!(!fs::read_to_string(&file).unwrap().contains("in its keys"));

    let new = Cluster::production().await;
    new.roost(&["import", &file]).await.ok();
    assert_eq!(new.roost(&["inspect", "hall", "h", "--json"]).await.json()["exists"], true);
}

#[tokio::test]
async fn the_operator_hears_first_what_will_expire_and_which_tokens_will_be_refused() {
    let cluster = with_folders_of(unpack("d031bd6").path()).await;
    let folder = cluster.dir().join(NYC[0]);
    let mut config = read_config(&folder);
    let key = json!({"id": "login", "tenant": "default", "jwk": {}});
    config["token_keys"].as_array_mut().unwrap().push(key);
    fs::write(folder.join(CONFIG_FILE), config.to_string()).unwrap();

    let refusal = cluster.roost(&["upgrade-folder"]).await.error();
    assert!(refusal.contains("Each `cart` that has had no write for 30days"), "{refusal}");
    assert_eq!(refusal.matches("will be refused unless their `aud`").count(), 1, "{refusal}");
    assert_eq!(read_config(&folder), config);
}

#[tokio::test]
async fn and_which_members_of_rows_and_of_waiting_work_to_retire() {
    let mut cluster = super::founded_with("till with hidden notes").await;
    let client = cluster.client("nyc1-0");
    for field in ["shown", "hidden"] {
        call(&client, "till", "t", "put", json!({"field": field})).await;
    }
    call(&client, "till", "t", "remind", json!({})).await;
    // A log shows that a write is committed only once another follows it.
    call(&client, "till", "t", "put", json!({"field": "shown"})).await;
    cluster.end(&NYC, Signal::TERM).await;
    for folder in NYC.map(|name| cluster.dir().join(name)) {
        let mut config = read_config(&folder);
        config["map"]["wire_version"] = 4.into();
        fs::write(folder.join(CONFIG_FILE), config.to_string()).unwrap();
    }

    let listed = |app: App| {
        let lines = roost_cli::consequences_of_upgrading(cluster.dir(), app).unwrap();
        assert!(lines.iter().all(|line| !line.contains("not checked")), "{lines:?}");
        Vec::from_iter(lines.iter().filter_map(|line| Some(line.split('\'').nth(1)?.to_owned())))
    };
    assert_eq!(listed(retirements::noted::app()), [""; 0]);
    let paths = ["till.hidden.note", "till.ring().about.note", "till.shown.note"];
    assert_eq!(listed(retirements::bare::app()), paths);
}

// A node that lacks anything makes its cluster unhealthy, during the upgrade and after going back.
#[test]
fn the_shop_of_the_last_release_lacks_nothing_beside_todays_and_may_follow_it() {
    let recorded = unpack("b0f5fb7a");
    let config = ClusterConfig::load(&recorded.path().join(NYC[0]).join(CONFIG_FILE)).unwrap();
    let released = config.changes_after(0).iter().find_map(|change| match change {
        ConfigChange::RecordDeploy(build) => Some(build),
        _ => None,
    });
    let released = released.expect("the cluster has recorded its build");
    let mut shapes = config.shapes_with(&larkspur::app().description()).unwrap();
    assert_eq!(shapes.gaps_of(released).missing(), [""; 0]);
    assert_eq!(shapes.gaps_of(&larkspur::app().description()).missing(), [""; 0]);
    assert_eq!(shapes.deploy(released), Ok(()));
}
