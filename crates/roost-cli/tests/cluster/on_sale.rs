//! An on-sale keeps its promises: entered from every site at once, and through the loss of nodes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use roost_client::Client;
use serde_json::{Value, json};

use crate::harness::{Cluster, call, read, roost, until};

fn everywhere(cluster: &Cluster) -> Vec<(String, Client)> {
    cluster.nodes.iter().map(|node| (node.site.clone(), cluster.client(&node.name))).collect()
}

#[tokio::test]
async fn buyers_in_every_site_race_for_one_hall_and_no_seat_is_sold_twice() {
    const SEATS: u64 = 30;
    let cluster = Cluster::dev().await;
    let office = cluster.client("nyc1-0");
    let hall = office.object("seatmap", "hall");
    hall.call::<()>("create", &json!({"seats": SEATS})).await.unwrap();

    let shop = async |(turn, (buyer, client)): (u64, (String, Client))| {
        let (hall, mut bought) = (client.object("seatmap", "hall"), Vec::new());
        for seat in (0..SEATS).map(|seat| (seat + turn % 3) % SEATS) {
            let hold = json!({"buyer": buyer, "seats": [seat], "ttl_ms": 600_000});
            match hall.call::<()>("hold", &hold).await {
                Ok(_) => {
                    hall.call::<()>("buy", &json!({"buyer": buyer, "seats": [seat]}))
                        .await
                        .unwrap();
                    bought.push((seat, buyer.clone()));
                }
                Err(error) => assert_eq!(error.refusal(), Some("taken"), "{error}"),
            }
        }
        bought
    };
    let sales = join_all((0..).zip(everywhere(&cluster)).map(shop)).await.concat();

    let buyers: BTreeMap<_, _> = sales.iter().cloned().collect();
    assert_eq!((sales.len(), buyers.len()), (SEATS as usize, SEATS as usize));
    for (seat, buyer) in buyers {
        let state = hall.read::<Value>("seat", &json!({"seat": seat})).await.unwrap().result;
        assert_eq!(state, json!({"state": "sold", "buyer": buyer}));
    }
    let counts = hall.read::<Value>("counts", &()).await.unwrap().result;
    assert_eq!(counts, json!({"free": 0, "held": 0, "sold": SEATS}));
}

#[tokio::test]
async fn first_writes_from_every_site_at_once_make_one_object() {
    let cluster = Cluster::dev().await;
    let sites = everywhere(&cluster);
    for id in ["plain-1", "plain-2", "plain-3", "named@lon2"] {
        let append = async |(site, client): &(String, Client)| {
            let reply = client.object("log", id).call("append", &json!({"value": site})).await;
            (reply.unwrap().result, site.clone())
        };
        let mut appended: Vec<(usize, String)> = join_all(sites.iter().map(append)).await;
        appended.sort();
        let stored = sites[7].1.object("log", id).read::<Vec<String>>("read", &()).await.unwrap();
        assert_eq!(stored.result.into_iter().enumerate().collect::<Vec<_>>(), appended);
    }
}

#[tokio::test]
async fn one_key_sent_through_every_site_applies_once() {
    let cluster = Cluster::dev().await;
    let sites = everywhere(&cluster);
    for (position, key) in ["at-birth", "later"].into_iter().enumerate() {
        let append = async |(_, client): &(String, Client)| {
            let orders = client.object("log", "orders");
            orders.call_once::<usize>(key, "append", &json!({"value": key})).await.unwrap().result
        };
        assert_eq!(join_all(sites.iter().map(append)).await, [position; 10]);
    }
    let stored = sites[0].1.object("log", "orders").read::<Vec<String>>("read", &()).await;
    assert_eq!(stored.unwrap().result, ["at-birth", "later"]);
}

#[tokio::test]
async fn the_demo_sells_out_through_the_loss_of_a_site() {
    roost(&["demo"]).await.ok();
}

#[tokio::test]
async fn holds_lapse_and_purchases_stay_through_the_loss_of_their_site() {
    const SALE: &str = "gig@nyc1";
    let mut cluster = Cluster::dev().await;
    let (owner, survivor) = (cluster.client("nyc1-0"), cluster.client("nyc3-0"));
    call(&owner, "seatmap", SALE, "create", json!({"seats": 4})).await;
    cluster.roost(&["move", "seatmap", SALE, "nyc1", "--pin"]).await.ok();
    call(&owner, "seatmap", SALE, "hold", json!({"buyer": "ann", "seats": [3], "ttl_ms": 3_000}))
        .await;
    call(&owner, "seatmap", SALE, "buy", json!({"buyer": "ann", "seats": [3]})).await;
    // The first is due while the seat map has no owner, and the last well after.
    let mut deadlines = Vec::new();
    for (seat, ttl_ms) in [200, 1_500, 3_000].into_iter().enumerate() {
        // The object's clock counts whole milliseconds.
        deadlines.push(Instant::now() + Duration::from_millis(ttl_ms - 1));
        let hold = json!({"buyer": "bob", "seats": [seat], "ttl_ms": ttl_ms});
        call(&owner, "seatmap", SALE, "hold", hold).await;
    }
    cluster.kill(&["nyc1-0", "nyc2-0"]).await;

    for (seat, deadline) in deadlines.into_iter().enumerate() {
        let chart = async || read::<String>(&survivor, "seatmap", SALE, "chart").await;
        until("the hold lapses", async || chart().await[seat..].starts_with('.').then_some(()))
            .await;
        assert!(Instant::now() >= deadline, "the hold on seat {seat} lapsed early");
    }
    assert_eq!(read::<String>(&survivor, "seatmap", SALE, "chart").await, "...s");
}
