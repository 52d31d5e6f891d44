//! Sites that are put on one machine, which could then take every copy of a write.

use std::fs;

use roost_client::Method;
use roost_node::control::NodeReport;
use serde_json::json;

use crate::harness::{Cluster, NYC, until};
use crate::known_bugs::preload;
use crate::named_nodes::{found_under, listen_on_loopback, until_every_shard_is_whole};

/// Why `roost init` refuses to deal five sites out to these hosts, if it does.
async fn refusal(hosts: &str, options: &[&str]) -> Option<String> {
    let (mut lists, mut cluster) = (Cluster::empty(), Cluster::empty());
    preload(&mut lists, "resolver.c");
    cluster.command_environment = lists.environment.clone();
    let topology = lists.dir().join("sites.json");
    let site = |n| json!({"name": format!("nyc{n}"), "lat": 40, "lon": -74});
    let row = |from| [1, 2, 3, 4, 5].map(|to| u8::from(from != to));
    let (sites, rtt_ms) = ([1, 2, 3, 4, 5].map(site), [1, 2, 3, 4, 5].map(row));
    fs::write(&topology, json!({"sites": sites, "rtt_ms": rtt_ms}).to_string()).unwrap();
    let init = ["init", "--topology", topology.to_str().unwrap(), "--hosts", hosts];
    let refusal = cluster.roost(&[&init, options].concat()).await.failure();
    assert_eq!(fs::read_dir(cluster.dir()).unwrap().next().is_none(), refusal.is_some());
    refusal
}

async fn named_cluster() -> Cluster {
    let mut cluster = found_under("roost.test", 4).await;
    listen_on_loopback(&cluster);
    cluster.start(&NYC);
    until_every_shard_is_whole(&cluster).await;
    cluster
}

#[tokio::test]
async fn only_a_test_bed_may_be_founded_with_sites_that_share_a_host() {
    let hosts = "a.test,A.test:7200,a.test,b.test,c.test";
    let why = refusal(hosts, &[]).await.expect("it was founded");
    assert!(why.contains("sites: nyc1 at a.test, nyc2 at a.test, nyc3 at a.test."), "{why}");
    assert_eq!(refusal(hosts, &["--test-bed"]).await, None);
}

#[tokio::test]
async fn a_name_and_its_address_are_one_host() {
    let why = refusal("a.test,alias.test,b.test,192.0.2.1,c.test", &[]).await.unwrap();
    assert!(why.contains("sites: nyc2 at alias.test, nyc4 at 192.0.2.1."), "{why}");
}

#[tokio::test]
async fn no_node_is_added_on_another_sites_host() {
    let mut cluster = named_cluster().await;
    let taken = cluster.free_address().replace("127.0.0.1", "nyc1.roost.test");
    for site in [&["nyc2"][..], &["--lat", "42", "--lon", "-71", "bos"]] {
        let why = cluster.roost(&[&["add"], site, &[&taken]].concat()).await.error();
        assert!(why.contains("several sites: nyc1-0 at nyc1.roost.test, "), "{why}");
    }

    // As the command of an earlier release would ask, which checks nothing.
    cluster.target.token = Some(cluster.token(&["admin", "test"]).await);
    let client = cluster.strict_client("nyc5-0");
    let addresses = json!({"url": format!("https://{taken}"), "peer": taken});
    let change = json!({"add_node": {"site": 1, "absent": [], "addresses": addresses}});
    let why = until("the proposal is judged", async || {
        let report: NodeReport = client.request(Method::GET, "/v1/admin/node", &()).await.unwrap();
        let proposal = json!({"after": report.config_version.changes, "amendment": change});
        let answer = client.request::<()>(Method::PUT, "/v1/admin/amendments", &proposal).await;
        Some(answer.unwrap_err()).filter(|why| why.refusal() != Some("overtaken"))
    })
    .await;
    assert!(why.to_string().contains("several sites"), "{why}");

    cluster.roost(&["add", "nyc1", &taken]).await.ok();
}

/// Its names all differ, so only the running nodes can show it.
#[tokio::test]
async fn a_cluster_on_one_machine_serves_but_is_not_called_healthy() {
    let cluster = named_cluster().await;
    let status = cluster.status().await;
    assert_eq!((&status["healthy"], &status["shared_machines"]), (&json!(false), &json!([NYC])));
    let text = cluster.roost(&["status"]).await.ok();
    assert!(text.contains("is serving, but SITES SHARE A MACHINE."), "{text}");
    assert!(text.contains(&format!("{} run on one machine", NYC.join(" "))), "{text}");
}
