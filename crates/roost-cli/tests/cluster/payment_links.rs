//! Larkspur reaches payment servers of every usual kind.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use roost_client::Client;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::time::timeout;

use crate::harness::{Cluster, DEADLINE, call};
use crate::known_bugs::preload;
use crate::named_nodes::silence_first_address;

const SALE: &str = "gig@nyc1";
pub const AT_ONCE: usize = 32;

/// A cluster that has yet to run, and its payment server. `origin` lacks only the port.
pub async fn shop(origin: &str) -> (Cluster, TcpListener) {
    let (mut cluster, server) = (Cluster::empty(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("{origin}:{}", server.local_addr().unwrap().port());
    cluster.environment.push(("LARKSPUR_PAYMENT_URL", url));
    (cluster, server)
}

pub async fn hold_seats(client: &Client, buyers: u64) {
    call(client, "seatmap", SALE, "create", json!({"seats": buyers})).await;
    let hold = async |n: u64| {
        call(client, "queue", SALE, "join", json!({"buyer": format!("b{n}")})).await;
        let hold = json!({"buyer": format!("b{n}"), "seats": [n], "ttl_ms": 600_000});
        call(client, "seatmap", SALE, "hold", hold).await;
    };
    stream::iter(0..buyers).for_each_concurrent(AT_ONCE, hold).await;
    call(client, "queue", SALE, "admit", json!({"count": buyers})).await;
}

pub async fn check_out(client: &Client, buyer: u64) -> bool {
    let start = json!({"sale": SALE, "seats": [buyer], "card": "visa"});
    let order = format!("b{buyer}~order@nyc1");
    client.object("checkout", &order).call::<Value>("start", &start).await.is_ok()
}

async fn place_one_order(cluster: &mut Cluster) {
    cluster.run_production().await;
    let client = cluster.client("nyc1-0");
    hold_seats(&client, 1).await;
    assert!(check_out(&client, 0).await);
}

/// The server's name has two addresses, and the first drops packets.
#[tokio::test]
async fn a_payment_reaches_its_servers_second_address() {
    let (mut cluster, second) = shop("http://two.test").await;
    preload(&mut cluster, "resolver.c");
    let _first = silence_first_address(second.local_addr().unwrap().port()).await;

    place_one_order(&mut cluster).await;
    let payment = timeout(Duration::from_secs(12), second.accept()).await;
    assert!(payment.is_ok(), "every attempt is spent on the first address");
}

/// The server has no TLS 1.3, so it needs a hello that offers a cipher suite of TLS 1.2.
#[tokio::test]
async fn a_payment_server_may_speak_tls_1_2() {
    const SESSION_ID_AT: usize = 43;
    const AES_128_GCM_OF_1_3: &[u8] = &[0x13, 0x01];
    const AES_128_GCM_OF_1_2: &[u8] = &[0xc0, 0x2f];

    let (mut cluster, server) = shop("https://127.0.0.1").await;
    place_one_order(&mut cluster).await;
    let (mut socket, _) = timeout(DEADLINE, server.accept()).await.unwrap().unwrap();
    let mut hello = [0; 160];
    socket.read_exact(&mut hello).await.unwrap();
    let list = &hello[SESSION_ID_AT + 1 + usize::from(hello[SESSION_ID_AT])..];
    let suites: Vec<_> = list[2..][..usize::from(list[1])].chunks(2).collect();
    assert!(suites.contains(&AES_128_GCM_OF_1_3));
    assert!(suites.contains(&AES_128_GCM_OF_1_2), "it offers only {suites:x?}");
}
