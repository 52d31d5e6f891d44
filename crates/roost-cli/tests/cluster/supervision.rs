//! What a supervisor needs of a node. The tests of the unit read its file, and run no systemd.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use tokio::time::timeout;

use crate::harness::{Cluster, ROOST, until};

const UNIT: &str = include_str!("../../../../deploy/roost@.service");

fn unit_setting(name: &str) -> Option<&str> {
    UNIT.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix('='))
}

/// The data is on a `nofail` or `_netdev` mount, which systemd does not otherwise wait for.
#[test]
fn the_unit_waits_for_its_disk() {
    let folder = unit_setting("ReadWritePaths").unwrap();
    let waits = unit_setting("RequiresMountsFor").is_some_and(|paths| paths.contains(folder));
    assert!(waits, "the node can start on an empty folder");
}

/// A node that was removed, or whose build is refused, exits at every start.
#[test]
fn the_unit_gives_up_on_a_node_that_can_never_start() {
    let gives_up = unit_setting("Restart").unwrap() != "always"
        || unit_setting("RestartPreventExitStatus").is_some()
        || unit_setting("StartLimitIntervalSec") != Some("0");
    assert!(gives_up, "it is started every second, and never shows as failed");
}

#[tokio::test]
async fn only_a_node_that_can_never_start_exits_with_the_status_that_ends_restarts() {
    let last_status = unit_setting("RestartPreventExitStatus").unwrap().parse().ok();
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let open = |name| roost_config::NodeFolder::open(cluster.dir().join(name)).unwrap();
    open("nyc1-0").close_for_good().unwrap();
    let _in_use = open("nyc2-0");

    cluster.start(&["nyc1-0", "nyc2-0"]);
    assert_eq!(cluster.exit_code("nyc1-0").await, last_status);
    assert!(cluster.log("nyc1-0").contains("was removed"));
    assert_eq!(cluster.exit_code("nyc2-0").await, Some(1));
}

/// The signal comes while the node reads its settings, which are a pipe here so that it waits.
#[tokio::test]
async fn sighup_ends_no_node_that_is_starting() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let settings = cluster.dir().join("nyc1-0/node.toml");
    fs::remove_file(&settings).unwrap();
    assert!(Command::new("mkfifo").arg(&settings).status().unwrap().success());
    // Under `nohup` the node would inherit a SIGHUP that is ignored.
    let mut node = Command::new("env");
    node.args(["--default-signal=HUP", ROOST, "node", "--dir"]).arg(cluster.dir().join("nyc1-0"));
    cluster.start_as("nyc1-0", &mut node);
    let sender = async || tokio::net::unix::pipe::OpenOptions::new().open_sender(&settings).ok();
    let _open = until("the node reads its settings", sender).await;

    cluster.signal("nyc1-0", Signal::HUP);
    let exit = timeout(Duration::from_secs(10), cluster.exit_code("nyc1-0")).await;
    assert!(exit != Ok(None), "the signal ended it");
    assert!(exit.is_err(), "{}", cluster.log("nyc1-0"));

    cluster.signal("nyc1-0", Signal::TERM);
    assert_eq!(cluster.exit_code("nyc1-0").await, Some(0));
}
