//! Nodes that are known by names.

use std::fs;
use std::net::Ipv4Addr;

use roost_config::Settings;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::harness::{Cluster, NYC, until};
use crate::known_bugs::preload;

/// Founds five nodes, the first `named` of them as `nyc1.DOMAIN` and so on. Only nodes and commands
/// can look those up, so the test itself can call only the others.
pub async fn found_under(domain: &str, named: usize) -> Cluster {
    let (mut lists, mut cluster) = (Cluster::empty(), Cluster::empty());
    lists.init().await;
    let line = |n| {
        let host = if n <= named { format!("nyc{n}.{domain}") } else { "127.0.0.1".to_owned() };
        format!("nyc{n} {}\n", cluster.free_address().replace("127.0.0.1", &host))
    };
    fs::write(lists.dir().join("nodes.txt"), (1..=5).map(line).collect::<String>()).unwrap();
    preload(&mut cluster, "resolver.c");
    cluster.command_environment = cluster.environment.clone();
    cluster.init_from(lists.dir()).await;
    cluster
}

/// Has the nodes listen only on 127.0.0.1, and returns all their ports.
pub fn listen_on_loopback(cluster: &Cluster) -> Vec<u16> {
    let mut ports = Vec::new();
    for name in NYC {
        let folder = cluster.dir().join(name);
        let mut settings = Settings::load(&folder).unwrap();
        for address in [&mut settings.listen, &mut settings.peer_listen] {
            address.set_ip(Ipv4Addr::LOCALHOST.into());
            ports.push(address.port());
        }
        settings.save(&folder).unwrap();
    }
    ports
}

/// Has this port of the first address of `two.test` drop packets, as a listener with a full queue does.
pub async fn silence_first_address(port: u16) -> (TcpListener, TcpStream) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], port).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let queued = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (listener, queued)
}

pub async fn until_every_shard_is_whole(cluster: &Cluster) {
    until("every shard serves with five copies", async || {
        let ran = cluster.roost(&["status", "--json"]).await;
        let status = ran.has_succeeded().then(|| ran.json())?;
        (status["shards_serving"] == status["shards"] && status["shards_short"] == 0).then_some(())
    })
    .await;
}

/// A name may have only IPv6 addresses.
#[tokio::test]
async fn a_node_that_is_known_by_a_name_listens_on_ipv6_too() {
    let cluster = found_under("roost.test", 5).await;
    let address = Settings::load(&cluster.dir().join("nyc1-0")).unwrap().peer_listen;
    assert!(address.is_ipv6(), "it listens only on {address}");
}

#[tokio::test]
async fn a_cluster_serves_though_the_first_address_of_every_node_is_silent() {
    let mut cluster = found_under("two.test", 5).await;
    let mut silent = Vec::new();
    for port in listen_on_loopback(&cluster) {
        silent.push(silence_first_address(port).await);
    }
    cluster.start(&NYC);
    until_every_shard_is_whole(&cluster).await;
    cluster.roost(&["key", "rotate"]).await.ok();
}
