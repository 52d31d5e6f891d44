//! Nodes and sites come, go and restart while the cluster serves.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use roost_config::ClusterConfig;
use roost_core::ids::SiteId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Cluster, DEADLINE, NYC, Writers, get, put, roost, until};

pub async fn start_added_node(cluster: &mut Cluster, name: &str) {
    cluster.relist().await;
    cluster.start(&[name]);
    until("the node is in service", async || {
        let status = cluster.status().await;
        let is_up = |node: &Value| node["name"] == name && node["state"] == "up";
        status["nodes"].as_array().unwrap().iter().any(is_up).then_some(())
    })
    .await;
}

/// Restarts the nodes in turn, while a client that never retries writes through `gateway` to an
/// object that the first of them owns.
async fn restart_in_turn(cluster: &mut Cluster, names: &[String], gateway: &str) {
    let (site, done) = (cluster.node(&names[0]).site.clone(), AtomicBool::new(false));
    let (strict, id) = (cluster.strict_client(gateway), format!("strict@{site}"));
    cluster.roost(&["move", "log", &id, &site, "--pin"]).await.ok();

    let restarts = async {
        for name in names {
            cluster.roost(&["drain", name]).await.ok();
            cluster.end(&[name], Signal::TERM).await;
            cluster.start(&[name]);
            cluster.until_healthy(&[name]).await;
        }
        done.store(true, Ordering::Relaxed);
    };
    let appends = async {
        for position in (0..).take_while(|_| !done.load(Ordering::Relaxed)) {
            let reply = strict.object("log", &id).call::<u64>("append", &json!({"value": 0})).await;
            assert_eq!(reply.unwrap().result, position);
        }
    };
    tokio::join!(restarts, appends);
}

#[tokio::test]
async fn every_node_restarts_in_turn_and_no_request_fails() {
    let mut cluster = Cluster::dev().await;
    let writers = Writers::start(&cluster, &["nyc1-0", "nyc3-0", "lon2-0"]);
    let names = cluster.names();
    restart_in_turn(&mut cluster, &names[..5], "lon1-0").await;
    restart_in_turn(&mut cluster, &names[5..], "nyc1-0").await;
    writers.make_progress(4).await;
    writers.verify(&cluster.client("lon1-0")).await;
}

#[tokio::test]
async fn a_site_is_added_and_another_removed_under_load() {
    let mut cluster = Cluster::dev().await;
    let client = cluster.client("lon1-0");
    let ids: Vec<_> = (0..8).flat_map(|n| [format!("{n}@lon1"), format!("{n}@ams1")]).collect();
    for id in &ids {
        put(&client, id, "kept").await;
    }
    let writers = Writers::start(&cluster, &["nyc1-0", "lon1-0", "lon2-0"]);
    writers.make_progress(4).await;

    let address = cluster.free_address();
    cluster.roost(&["add", "ams1", &address, "--lat", "52.4", "--lon", "4.9"]).await.ok();
    start_added_node(&mut cluster, "ams1-0").await;
    let amsterdam = cluster.client("ams1-0");
    let minted = amsterdam.mint_id().await.unwrap();
    put(&amsterdam, &minted, "kept").await;
    let inspection = cluster.roost(&["inspect", "register", &minted, "--json"]).await.json();
    assert_eq!(inspection["owner"], "ams1-0");

    cluster.roost(&["remove", "--site", "lon1"]).await.ok();
    let folder = cluster.dir().join("lon1-0");
    assert!(roost(&["node", "--dir", folder.to_str().unwrap()]).await.error().contains("removed"));
    writers.make_progress(4).await;
    for id in &ids {
        assert_eq!(get(&amsterdam, id).await, "kept", "{id}");
    }
    put(&amsterdam, "new@lon1", "kept").await;
    writers.verify(&amsterdam).await;
    assert_eq!(cluster.status().await["healthy"], true);
}

#[tokio::test]
async fn a_real_cluster_replaces_its_estimated_round_trips_with_measured_ones() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let across = |cluster: &Cluster| {
        let config = ClusterConfig::load(&cluster.dir().join("nyc3-0/charter.json")).unwrap();
        config.map.direct_rtt(SiteId(0), SiteId(4))
    };
    let estimate = across(&cluster);
    cluster.start(&NYC);
    until("loopback is measured", async || (across(&cluster) != estimate).then_some(())).await;
}

#[tokio::test]
async fn five_sites_that_lose_two_for_good_get_back_to_five_copies() {
    let mut cluster = Cluster::production().await;
    let writers = Writers::start(&cluster, &["nyc3-0", "nyc5-0"]);
    writers.make_progress(4).await;
    cluster.kill(&NYC[..2]).await;
    cluster.roost(&["declare-lost", "nyc1-0", "nyc2-0"]).await.ok();
    for (site, name) in [("nyc1", "nyc1-1"), ("nyc2", "nyc2-1")] {
        let (address, folder) = (cluster.free_address(), cluster.dir().join(name));
        let token = cluster.roost(&["add", site, &address]).await.ok();
        roost(&["join", "--dir", folder.to_str().unwrap(), &token]).await.ok();
        start_added_node(&mut cluster, name).await;
    }
    cluster.roost(&["remove", "nyc1-0", "nyc2-0"]).await.ok();

    cluster.kill(&NYC[3..]).await;
    writers.make_progress(4).await;
    writers.verify(&cluster.client("nyc1-1")).await;
}

#[tokio::test]
async fn a_node_that_never_joins_holds_nothing_up_and_can_be_removed() {
    let mut cluster = Cluster::production().await;
    let address = cluster.free_address();
    cluster.roost(&["add", "bos", &address, "--lat", "42.4", "--lon", "-71.1"]).await.ok();
    cluster.end(&["nyc5-0"], Signal::TERM).await;
    cluster.start(&["nyc5-0"]);
    cluster.until_healthy(&NYC).await;
    // Each shard is without a leader for a moment as it is handed back.
    until("nyc5-0 serves its own shards again", async || {
        let status = cluster.status().await;
        let node = status["nodes"].as_array()?.iter().find(|node| node["name"] == "nyc5-0")?;
        (node["leads"] == 4 && status["shards_serving"] == status["shards"]).then_some(())
    })
    .await;
    let status = cluster.roost(&["status"]).await.ok();
    assert!(status.contains("roost remove bos-0") && !status.contains("Waiting"), "{status}");
    assert_eq!(cluster.roost(&["list", "--json"]).await.json(), json!([]));

    cluster.roost(&["remove", "bos-0"]).await.ok();
    until("the cluster is healthy", async || {
        (cluster.status().await["healthy"] == true).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_join_token_works_once_and_the_node_that_was_replaced_is_shut_out() {
    let mut cluster = Cluster::production().await;
    let writers = Writers::start(&cluster, &["nyc2-0", "nyc5-0"]);
    assert!(cluster.roost(&["remove", "nyc1-0"]).await.error().contains("fewer than five sites"));

    let address = cluster.free_address();
    let token = cluster.roost(&["add", "nyc1", &address]).await.ok();
    let [folder, second] = ["nyc1-1", "again"].map(|name| cluster.dir().join(name));
    roost(&["join", "--dir", folder.to_str().unwrap(), &token]).await.ok();
    let repeat = roost(&["join", "--dir", second.to_str().unwrap(), &token]).await.error();
    assert!(repeat.contains("unknown, used or expired") && !second.exists(), "{repeat}");
    start_added_node(&mut cluster, "nyc1-1").await;

    // It is down throughout, so it returns with a good certificate and no idea that it is out.
    cluster.roost(&["drain", "nyc1-0"]).await.ok();
    cluster.kill(&["nyc1-0"]).await;
    cluster.roost(&["remove", "nyc1-0"]).await.ok();
    cluster.start(&["nyc1-0"]);
    assert_eq!(cluster.status_from_outcast("nyc1-0", ["log", "shared", "read"]).await, 503);
    writers.make_progress(4).await;
    writers.verify(&cluster.client("nyc1-1")).await;
}

#[tokio::test]
async fn a_node_joins_though_its_nearest_neighbour_is_frozen() {
    let mut cluster = Cluster::production().await;
    let (address, folder) = (cluster.free_address(), cluster.dir().join("nyc1-1"));
    let token = cluster.roost(&["add", "nyc1", &address]).await.ok();
    let config = ClusterConfig::load(&cluster.dir().join("nyc3-0/charter.json")).unwrap();
    let nearest = config.map.candidates(config.map.node_named("nyc1-1").unwrap()).nth(1);
    cluster.signal(&config.map.node(nearest.unwrap()).name, Signal::STOP);
    roost(&["join", "--dir", folder.to_str().unwrap(), &token]).await.ok();
}

/// `nyc1-0` and `nyc2-0` are lost, and the first has returned with no idea that it is.
async fn cluster_with_outcast() -> Cluster {
    let mut cluster = Cluster::production().await;
    cluster.kill(&NYC[..2]).await;
    cluster.roost(&["declare-lost", "nyc1-0", "nyc2-0"]).await.ok();
    cluster.start(&["nyc1-0"]);
    assert_eq!(cluster.status_from_outcast("nyc1-0", ["register", "r", "get"]).await, 503);
    cluster
}

#[tokio::test]
async fn a_command_that_first_reaches_a_lost_node_still_knows_what_is_lost() {
    let cluster = cluster_with_outcast().await;
    let admin = cluster.token(&["admin", "on-call"]).await;
    let (url, trusted) = (&cluster.node("nyc1-0").url, cluster.target.authority.as_ref().unwrap());
    let outcast = ["--url", url, "--token", &admin, "--authority", trusted.to_str().unwrap()];

    let third = roost(&[&["declare-lost", "nyc3-0"], &outcast[..]].concat()).await.error();
    assert!(third.contains("could never recover"), "{third}");
    let status = roost(&[&["status"], &outcast[..]].concat()).await.ok();
    assert!(status.contains("Declared lost: nyc1-0 nyc2-0"), "{status}");
}

#[tokio::test]
async fn a_lost_node_that_knows_no_newer_key_does_not_lock_the_operator_out() {
    let cluster = cluster_with_outcast().await;
    cluster.roost(&["key", "rotate"]).await.ok();
    NYC[2..].iter().for_each(|name| cluster.signal(name, Signal::STOP));
    let thaw = async {
        // So that the refusal is the first answer.
        tokio::time::sleep(Duration::from_millis(500)).await;
        NYC[2..].iter().for_each(|name| cluster.signal(name, Signal::CONT));
    };
    tokio::join!(cluster.roost(&["status"]), thaw).0.ok();
}

#[tokio::test]
async fn a_write_that_hints_at_a_site_is_answered_again_once_that_site_is_removed() {
    let cluster = Cluster::dev().await;
    let client = cluster.client("nyc1-0");
    let log = client.object("log", "hinted").born_in("lon1");
    let append = async || log.call_once::<u64>("once", "append", &json!({"value": 0})).await;
    assert_eq!(append().await.unwrap().result, 0);
    cluster.roost(&["remove", "--site", "lon1"]).await.ok();
    assert_eq!(append().await.unwrap().result, 0);
}

#[tokio::test]
async fn a_site_that_is_lost_does_not_count_among_the_five_that_a_removal_must_leave() {
    let mut cluster = Cluster::dev().await;
    cluster.kill(&["nyc1-0"]).await;
    cluster.roost(&["declare-lost", "nyc1-0"]).await.ok();
    let removal = cluster.roost(&["remove", "lon1-0", "lon2-0", "lon3-0", "lon4-0", "lon5-0"]);
    let ended = tokio::time::timeout(DEADLINE, removal).await;
    let refusal = ended.expect("no site can take their place").error();
    assert!(refusal.contains("fewer than five sites"), "{refusal}");
}

#[tokio::test]
async fn a_node_that_has_left_stays_closed_though_its_configuration_changes_as_it_stops() {
    let mut cluster = Cluster::empty();
    cluster.init().await;
    let path = cluster.dir().join("nyc1-0");
    let folder = roost_config::NodeFolder::open(&path).unwrap();
    folder.close_for_good().unwrap();
    folder.revise(|config| config.declare_lost(roost_core::ids::NodeId(4))).unwrap();
    let saved = ClusterConfig::load(&path.join("charter.json")).unwrap();
    assert!(!saved.admits(folder.me) && saved.nodes().count() == 3);
}
