//! Links emulate distance and faults, and admit only nodes of their cluster.

use std::time::{Duration, Instant};

use roost_config::{Authority, CONFIG_FILE, Mode, NodeFolder};
use roost_core::ids::NodeId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, SITES, eventually};

pub async fn set_faults(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>, faults: Value) {
    for node in nodes {
        let reply = cluster.client(node).send("PUT", "/v1/admin/faults", faults.to_string()).await;
        assert_eq!(reply.status, 200, "{}", reply.text);
    }
}

async fn time_a_write(cluster: &Cluster) -> Duration {
    let started = Instant::now();
    cluster.client(0).add("c@a", 1).await;
    started.elapsed()
}

#[tokio::test]
async fn a_write_waits_out_the_emulated_distance_and_any_slow_links() {
    let cluster = Cluster::plan(Mode::Dev, 30.0).launch().await;
    time_a_write(&cluster).await;
    assert!(time_a_write(&cluster).await >= Duration::from_micros(29_800));

    let links: Vec<_> = SITES[1..].iter().map(|site| ["a", site]).collect();
    set_faults(&cluster, 0..5, json!({ "slow": { "links": links, "rtt_ms": 150 } })).await;
    assert!(time_a_write(&cluster).await >= Duration::from_micros(149_800));

    let unknown = json!({ "slow": { "links": [["a", "atlantis"]] } }).to_string();
    let refused = cluster.client(0).send("PUT", "/v1/admin/faults", unknown).await;
    assert!(refused.status == 422 && refused.text.contains("atlantis"));
}

#[tokio::test]
async fn packets_that_are_written_at_once_still_take_their_distance() {
    let cluster = Cluster::plan(Mode::Dev, 9.0).launch().await;
    for _ in 0..50 {
        assert!(time_a_write(&cluster).await >= Duration::from_millis(9));
    }
}

#[tokio::test]
async fn a_node_that_was_down_for_a_partition_and_for_its_end_learns_of_both() {
    let mut cluster = Cluster::start().await;
    cluster.client(0).add("c@a", 1).await;
    cluster.stop(4).await;
    let cut = json!({ "from": ["e"], "to": &SITES[..4], "one_way": true });
    set_faults(&cluster, 0..4, json!({ "partition": cut })).await;
    cluster.spawn(4);
    let outsider = cluster.client(4);
    cluster.until_listening(4).await;

    let unanswered = outsider.read("c@a/total").await;
    assert_eq!(unanswered.refusal(), (503, "unavailable"));
    assert_eq!(unanswered.headers["retry-after"], "1");
    // An empty change returns what is in force, and saves it.
    let in_force = outsider.send("PUT", "/v1/admin/faults", "{}").await;
    assert_eq!(in_force.json["partition"], cut);

    cluster.stop(4).await;
    set_faults(&cluster, 0..4, json!({ "partition": { "from": [], "to": [] } })).await;
    cluster.spawn(4);
    cluster.until_healthy(4).await;
    assert_eq!(outsider.add("c@a", 1).await, 2);
}

#[tokio::test]
async fn a_node_of_a_test_bed_that_was_paused_while_a_partition_healed_is_not_left_cut_off() {
    let cluster = Cluster::plan(Mode::TestBed, 0.0).launch().await;
    set_faults(&cluster, 0..5, json!({ "partition": { "from": ["e"], "to": &SITES[..4] } })).await;
    cluster.signal(4, Signal::STOP);
    set_faults(&cluster, 0..4, json!({ "partition": { "from": [], "to": [] } })).await;
    cluster.signal(4, Signal::CONT);
    let resumed = cluster.client(4);
    eventually("it is answered", async || resumed.read("c@a/total").await.status == 200).await;
}

#[tokio::test]
async fn nor_is_one_that_was_connected_but_still_starting() {
    let mut cluster = Cluster::plan(Mode::TestBed, 0.0).launch().await;
    set_faults(
        &cluster,
        0..5,
        json!({ "partition": { "from": ["e"], "to": &SITES[..4], "one_way": true } }),
    )
    .await;
    cluster.stop(4).await;
    cluster.spawn(4);
    cluster.until_listening(4).await;
    let started = cluster.client(4);
    eventually("it is connected", async || started.metric("roost_links").await == 4.0).await;
    set_faults(&cluster, 0..4, json!({ "partition": { "from": [], "to": [] } })).await;
    eventually("it is answered", async || started.read("c@a/total").await.status == 200).await;
}

#[tokio::test]
async fn a_node_with_the_certificate_of_another_cluster_is_refused() {
    let mut cluster = Cluster::start().await;
    cluster.stop(4).await;
    // It has the same id and addresses, and trusts us; only its certificate is foreign.
    let (mut config, foreign) = (cluster.config.clone(), Authority::generate("test").unwrap());
    config.authorities.push(foreign.0.certificate.clone());
    config.save(&cluster.folder(4).join(CONFIG_FILE)).unwrap();
    foreign
        .issue(&config, NodeId(4))
        .unwrap()
        .save(&cluster.folder(4), NodeFolder::IDENTITY)
        .unwrap();
    cluster.spawn(4);

    let stranger = cluster.client(4);
    cluster.until_listening(4).await;
    assert_eq!(stranger.read("c@a/total").await.status, 503);
    assert_eq!(stranger.metric("roost_links").await, 0.0);
    assert!(cluster.client(0).metric("roost_peers_refused_total").await > 0.0);
}

#[tokio::test]
async fn a_lost_node_is_cut_off_though_its_certificate_is_good() {
    let mut cluster = Cluster::start().await;
    // Only the first node is told. The others hear it from their links.
    cluster.stop(0).await;
    let mut config = cluster.config.clone();
    config.declare_lost(NodeId(4)).unwrap();
    config.save(&cluster.folder(0).join(CONFIG_FILE)).unwrap();
    cluster.spawn(0);

    let lost = cluster.client(4);
    eventually("its links close", async || lost.metric("roost_links").await == 0.0).await;
    assert_eq!(lost.read("c@a/total").await.status, 503);
    assert_eq!(cluster.client(1).add("c@b", 1).await, 1);
}

#[tokio::test]
async fn a_test_bed_listens_only_on_the_address_that_it_was_given() {
    let mut plan = Cluster::plan(Mode::TestBed, 0.0);
    let given = [plan.settings[0].listen, plan.settings[0].peer_listen];
    plan.settings[0].listen.set_ip([0; 4].into());
    plan.settings[0].peer_listen.set_ip([0; 4].into());
    let _cluster = plan.launch().await;
    for mut address in given {
        assert!(std::net::TcpStream::connect(address).is_ok());
        address.set_ip([127, 0, 0, 2].into());
        assert!(std::net::TcpStream::connect(address).is_err(), "it listens on {address} too");
    }
}
