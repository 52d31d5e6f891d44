//! `roost set` holds for every node at once, and for those that join later.

use rustix::process::Signal;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::Cluster;
use crate::membership::start_added_node;

async fn admits(cluster: &Cluster, node: &str, origin: &str) -> bool {
    let address = cluster.node(node).url.trim_start_matches("http://");
    let request = format!(
        "GET /v1/objects/register/r/get HTTP/1.1\r\nhost: {address}\r\norigin: {origin}\r\n\
         connection: close\r\n\r\n"
    );
    let (mut socket, mut reply) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(request.as_bytes()).await.unwrap();
    socket.read_to_string(&mut reply).await.unwrap();
    reply.contains(&format!("access-control-allow-origin: {origin}"))
}

#[tokio::test]
async fn origins_that_are_set_replace_each_nodes_own_and_reach_a_node_that_joins() {
    let (mut cluster, [old, new]) =
        (Cluster::dev().await, ["https://old.test", "https://new.test"]);
    cluster.end(&["nyc1-0"], Signal::TERM).await;
    let folder = cluster.dir().join("nyc1-0");
    let mut own = roost_config::Settings::load(&folder).unwrap();
    own.cors_origins = vec![old.into()];
    own.save(&folder).unwrap();
    cluster.start(&["nyc1-0"]);
    cluster.until_healthy(&["nyc1-0"]).await;
    assert!(admits(&cluster, "nyc1-0", old).await && !admits(&cluster, "lon1-0", old).await);
    let advice = cluster.status().await["advice"].to_string();
    assert!(advice.contains("On nyc1-0, cors_origins in node.toml differs from that"), "{advice}");

    for (set, is_admitted) in [(new, true), ("none", false), (new, true)] {
        cluster.roost(&["set", "cors_origins", set]).await.ok();
        for node in cluster.names() {
            assert_eq!(admits(&cluster, &node, new).await, is_admitted, "{node}");
            assert!(!admits(&cluster, &node, old).await, "{node}");
        }
    }
    let advice = cluster.status().await["advice"].to_string();
    assert!(advice.contains("On nyc1-0, cors_origins in node.toml differs from the"), "{advice}");
    let address = cluster.free_address();
    cluster.roost(&["add", "lon1", &address]).await.ok();
    start_added_node(&mut cluster, "lon1-1").await;
    assert!(admits(&cluster, "lon1-1", new).await);
}

#[tokio::test]
async fn a_value_that_could_never_match_is_refused_and_changes_nothing() {
    let cluster = Cluster::dev().await;
    cluster.roost(&["set", "trusted_proxies", "10.0.0.0/8,", "::1"]).await.ok();
    let before = cluster.roost(&["settings"]).await.ok();
    assert!(before.contains("10.0.0.0/8 ::1/128"), "{before}");
    for (line, cause) in [
        ("cors_origins https://shop.test/", "no path"),
        ("cors_origins none https://shop.test", "stands alone"),
        ("cors_origins https://shop.test --tenant default", "only private_hosts"),
        ("trusted_proxies proxy.test", "neither an address"),
        ("private_hosts bank.test:443", "no scheme, port"),
        ("private_hosts http://bank.test", "no scheme, port"),
        ("private_hosts bank.test --tenant nobody", "nobody"),
    ] {
        let line = Vec::from_iter(["set"].into_iter().chain(line.split(' ')));
        let refusal = cluster.roost(&line).await.error();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(cluster.roost(&["settings"]).await.ok(), before);
}
