//! `roost dev` and `roost init` as a user meets them.

use roost_client::Node;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Cluster, get, put, until};

const WORLD: &str = include_str!("../../src/dev/world-10.json");

/// A process whose parent has died may stay a zombie, where nothing reaps orphans.
fn is_running(node: &Node) -> bool {
    let stat =
        std::fs::read_to_string(format!("/proc/{}/stat", node.process.as_ref().unwrap().pid));
    stat.is_ok_and(|stat| !stat.contains(") Z "))
}

#[tokio::test]
async fn the_same_folder_resumes_with_its_data_and_no_way_of_ending_leaves_a_node_behind() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client("lon3-0"), "r", "kept").await;
    assert!(cluster.roost(&["dev"]).await.error().contains("in use"));

    cluster.signal("nyc2-0", Signal::STOP);
    assert!(cluster.stop_dev(Signal::INT).success());
    assert!(!cluster.nodes.iter().any(is_running));
    let reshaped = cluster.roost(&["dev", "--nodes-per-site", "2"]).await.error();
    assert!(reshaped.contains("--nodes-per-site 1"), "{reshaped}");

    cluster.run_dev().await;
    assert_eq!(get(&cluster.client("nyc1-0"), "r").await, "kept");

    cluster.stop_dev(Signal::KILL);
    until("the nodes have ended", async || (!cluster.nodes.iter().any(is_running)).then_some(()))
        .await;
}

#[tokio::test]
async fn a_topology_founds_the_same_cluster_however_an_editor_saved_it() {
    let windows = format!("\u{feff}{}", WORLD.replace('\n', "\r\n"));
    let utf16 = windows.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let mut maps = Vec::new();
    for saved in [WORLD.into(), windows.into_bytes(), utf16] {
        let cluster = Cluster::empty();
        let file = cluster.dir().join("world.json");
        std::fs::write::<_, Vec<u8>>(&file, saved).unwrap();
        let init = ["init", "--test-bed", "--hosts", "a,b", "--topology", file.to_str().unwrap()];
        cluster.roost(&init).await.ok();
        assert!(cluster.roost(&init).await.error().contains("already holds a cluster"));
        let config = std::fs::read(cluster.dir().join("lon5-0/charter.json")).unwrap();
        maps.push(serde_json::from_slice::<Value>(&config).unwrap()["map"].take());
    }
    assert!(maps[0].is_object() && maps.iter().all(|map| *map == maps[0]));
}

#[tokio::test]
async fn a_bad_topology_is_refused_by_its_file_and_its_cause_and_starts_nothing() {
    let cluster = Cluster::empty();
    let file = cluster.dir().join("uneven.json");
    std::fs::write(&file, WORLD.replacen("82.9", "28.9", 1)).unwrap();
    let error = cluster.roost(&["dev", "--topology", file.to_str().unwrap()]).await.error();
    assert!(error.contains("uneven.json") && error.contains("nyc1 to lon2 is 28.9"), "{error}");
    assert_eq!(std::fs::read_dir(cluster.dir()).unwrap().count(), 1);
}

#[tokio::test]
async fn the_hall_of_a_sale_is_born_in_the_metro_that_opens_it() {
    let cluster = Cluster::dev().await;
    let opening = serde_json::json!({"seats": 10, "admitted_per_second": 1});
    for sale in (0..12).map(|n| format!("show{n}")) {
        let (client, path) = (cluster.client("nyc1-0"), format!("/shop/sales/{sale}"));
        let open =
            async || client.request_bytes(roost_client::Method::POST, &path, &opening).await.ok();
        crate::harness::until("the sale is open", open).await;
        let hall = cluster.roost(&["inspect", "seatmap", &sale, "--json"]).await.json();
        assert!(hall["site"].as_str().unwrap().starts_with("nyc"), "{hall}");
    }
}
