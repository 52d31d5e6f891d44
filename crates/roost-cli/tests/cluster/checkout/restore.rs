//! Orders that were under way at an export end well in a restored cluster, though the old one went
//! on with them at the same payment server.
//!
//! Set `ROOST_BUYERS` for more than one buyer at each node.

use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use futures_util::{StreamExt, stream};
use larkspur::checkout::Stage;
use roost_client::Client;
use serde_json::{Value, json};

use super::buyers::{Buyers, Order};
use super::payment_server::PaymentServer;
use super::{SALE, assert_seats_match, final_stage};
use crate::harness::{Cluster, NYC, call, get, read, roost, until};

async fn cluster_that_pays_at(payments: &PaymentServer) -> Cluster {
    let mut cluster = Cluster::empty();
    cluster.environment.push((larkspur::payments::URL_SETTING, payments.url.clone()));
    cluster.run_dev().await;
    cluster
}

#[tokio::test]
async fn each_order_in_an_export_ends_in_one_sale_or_one_refund() {
    let setting = |name| std::env::var(name).map_or(1, |number| number.parse().unwrap());
    let payments = PaymentServer::start(setting("ROOST_SEED")).await;
    let mut old = cluster_that_pays_at(&payments).await;
    call(&old.client("nyc1-0"), "seatmap", SALE, "create", json!({"seats": 1_000_000})).await;
    let file = tempfile::NamedTempFile::new().unwrap();

    let crowd = setting("ROOST_BUYERS");
    let (buyers, began) = (Buyers::crowd(&old, setting("ROOST_SEED"), crowd), Instant::now());
    buyers.place_orders(100 * crowd).await;
    println!("{:.0} orders a second", (100 * crowd) as f64 / began.elapsed().as_secs_f64());
    export_in_trouble(&mut old, file.path()).await;
    buyers.place_orders(30 * crowd).await;
    let orders = buyers.stop().await;
    drop(old);
    payments.until_none_is_stalled().await;

    let new = cluster_that_pays_at(&payments).await;
    new.roost(&["import", file.path().to_str().unwrap()]).await.ok();
    let under_way = orders_under_way(&new).await;
    new.resume().await;
    let client = new.client("nyc4-0");
    let ended = end_restored_orders(&client, orders).await;
    payments.until_none_is_stalled().await;
    assert_seats_match(&client, &ended).await;
    let books = payments.books.lock().unwrap();
    for (stage, order) in &ended {
        let (charges, refunded) = books.of(&order.id);
        let is_paid = charges.len() == 1 && !refunded;
        assert!(
            charges.len() <= 1 && is_paid == (*stage == Stage::Sold),
            "{order:?} is {stage:?}, with charges {charges:?} and refunded: {refunded}"
        );
    }
    let sold = ended.iter().filter(|(stage, _)| *stage == Stage::Sold).count();
    println!(
        "{} orders in the cut; {under_way} under way after the import; {sold} sold",
        ended.len()
    );
    assert!(under_way > 0 && sold > 0);
}

/// New York has the hall. It dies with its disks, and London's orders go on for a while without it.
#[tokio::test]
async fn a_sale_that_loses_a_metro_is_restored_from_the_continuous_backup_alone() {
    let (payments, folder) = (PaymentServer::start(1).await, tempfile::tempdir().unwrap());
    let path = |name| folder.path().join(name).to_str().unwrap().to_owned();
    let [store, key, file] = ["store", "backup.key", "latest.jsonl"].map(path);
    let mut old = cluster_that_pays_at(&payments).await;
    call(&old.client("nyc1-0"), "seatmap", SALE, "create", json!({"seats": 1_000_000})).await;
    let buyers = Buyers::start(&old, 1);
    buyers.place_orders(30).await;
    old.roost(&["backup", "start", &store]).await.ok();
    std::fs::copy(old.dir().join("operator/backup.key"), &key).unwrap();
    let (clerk, mut acknowledged) = (old.client("nyc2-0"), Vec::<SystemTime>::new());
    while acknowledged.first().is_none_or(|first| first.elapsed().unwrap().as_secs() < 12) {
        call(&clerk, "log", "ticks@nyc2", "append", json!({"value": acknowledged.len()})).await;
        acknowledged.push(SystemTime::now());
        buyers.place_orders(5).await;
        if acknowledged.len() == 5 {
            old.roost(&["move", "seatmap", SALE, "nyc3", "--pin"]).await.ok();
        }
    }
    let orders = buyers.stop().await;
    let lost_at = SystemTime::now();
    old.kill(&NYC).await;
    payments.until_none_is_stalled().await;
    drop(old);
    payments.until_none_is_stalled().await;

    roost(&["export", "--from", &store, "--key", &key, "--at", "latest", &file]).await.ok();
    let new = cluster_that_pays_at(&payments).await;
    new.roost(&["import", &file, "--accept-loss"]).await.ok();
    new.resume().await;
    let client = new.client("nyc4-0");
    let ticks: Vec<usize> = read(&client, "log", "ticks@nyc2", "read").await;
    let due = acknowledged.iter().filter(|&&at| at + Duration::from_secs(10) < lost_at).count();
    assert!(ticks.len() >= due && ticks.iter().copied().eq(0..ticks.len()), "{ticks:?} of {due}");

    let ended = end_restored_orders(&client, orders).await;
    assert_seats_match(&client, &ended).await;
    let sold = ended.iter().filter(|(stage, _)| *stage == Stage::Sold);
    let sold = Vec::from_iter(sold.map(|(_, order)| order));
    until("every charge that bought nothing is refunded", async || {
        let books = payments.books.lock().unwrap();
        let standing = books.charges.keys().filter(|it| !books.refunds.contains(*it));
        (standing.count() == sold.len()).then_some(())
    })
    .await;
    assert!(!sold.is_empty());
    for order in sold {
        let (charges, refunded) = payments.books.lock().unwrap().of(&order.id);
        assert!(charges.len() == 1 && !refunded, "{order:?}: {charges:?}, refunded: {refunded}");
    }
}

// The file is restored twice, and each cluster makes the hall after the export.
#[tokio::test]
async fn a_checkout_that_is_sent_to_three_clusters_in_turn_is_paid_for_once() {
    const ORDER: &str = "zoë & co~1";
    let payments = PaymentServer::start_faultless().await;
    let standing = || {
        let books = payments.books.lock().unwrap();
        Vec::from_iter(books.charges.keys().filter(|it| !books.refunds.contains(*it)).cloned())
    };
    let reaches = async |client: &Client, order: &str, wanted: Stage| {
        let stage = async || read::<Stage>(client, "checkout", order, "status").await;
        until("the order is at its stage", async || (stage().await == wanted).then_some(())).await;
    };
    let order = async |client: &Client, order: &str, seat: u64| {
        let buyer = roost_sdk::owner_of(order).unwrap();
        call(client, "queue", SALE, "join", json!({"buyer": buyer})).await;
        call(client, "queue", SALE, "admit", json!({"count": 1})).await;
        let hold = json!({"buyer": buyer, "seats": [seat], "ttl_ms": 600_000});
        call(client, "seatmap", SALE, "hold", hold).await;
        let start = json!({"sale": SALE, "seats": [seat], "card": "visa"});
        call(client, "checkout", order, "start", start).await;
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    for (nth, command) in ["export", "import", "import"].into_iter().enumerate() {
        let cluster = cluster_that_pays_at(&payments).await;
        cluster.roost(&[command, file.path().to_str().unwrap()]).await.ok();
        if nth > 0 {
            let (before, refusal) = (standing(), cluster.roost(&["resume"]).await.error());
            assert!(refusal.contains("lost_sales") && refusal.contains(SALE), "{refusal}");
            assert_eq!(standing(), before);
            let args = json!({"lost_sales": [SALE]}).to_string();
            cluster.roost(&["resume", "--args", &args]).await.ok();
            assert_eq!(standing(), [""; 0]);
        }
        let client = cluster.client("nyc1-0");
        call(&client, "seatmap", SALE, "create", json!({"seats": 2})).await;
        order(&client, ORDER, 0).await;
        if nth == 0 {
            order(&client, "never back~1", 1).await;
            reaches(&client, "never back~1", Stage::Sold).await;
        }
        reaches(&client, ORDER, Stage::Sold).await;
        assert_eq!(standing().len(), if nth == 0 { 2 } else { 1 });
    }
}

/// The hall moves meanwhile, and the node that it leaves is killed.
async fn export_in_trouble(cluster: &mut Cluster, file: &Path) {
    let dir = cluster.dir().to_str().unwrap().to_owned();
    let export = async {
        let began = Instant::now();
        roost(&["export", "--dir", &dir, file.to_str().unwrap()]).await.ok();
        println!("the export took {:.1?}", began.elapsed());
    };
    let trouble = async {
        cluster.roost(&["move", "seatmap", SALE, "nyc3", "--pin"]).await.ok();
        cluster.kill(&["nyc1-0"]).await;
    };
    tokio::join!(export, trouble);
}

async fn orders_under_way(cluster: &Cluster) -> usize {
    let rows = cluster.roost(&["export", "-", "--plain", "--class", "checkout"]).await.ok();
    let rows = rows.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    rows.filter(|row| {
        ["reserving", "paying", "refunding"].iter().any(|it| row["value"]["stage"] == *it)
    })
    .count()
}

/// Those that the cluster has.
async fn end_restored_orders(client: &Client, orders: Vec<Order>) -> Vec<(Stage, Order)> {
    let end = async |order: Order| {
        read::<Option<Stage>>(client, "checkout", &order.id, "status").await?;
        Some((final_stage(client, &order).await, order))
    };
    let ended: Vec<_> = stream::iter(orders).map(end).buffer_unordered(256).collect().await;
    ended.into_iter().flatten().collect()
}

/// Release 0.1.0 wrote the file while an order waited for the answer to its charge.
#[tokio::test]
async fn an_export_of_format_1_is_restored_with_a_notice_and_its_effect_keeps_its_key() {
    const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/export-1.jsonl");
    const KEY: &str = "8bf9b68bd60d30ddc006b08d2497f908";
    let payments = PaymentServer::start(1).await;
    let cluster = cluster_that_pays_at(&payments).await;
    assert!(cluster.roost(&["import", FILE]).await.error().contains("--accept torn-cut"));
    let notice = cluster.roost(&["import", FILE, "--accept", "torn-cut"]).await.remarks();
    cluster.resume().await;
    assert!(notice.contains("is not one cut") && notice.contains("Imported 5 "), "{notice}");

    let client = cluster.client("lon1-0");
    assert_eq!(get(&client, "price").await, 40);
    assert_eq!(read::<Value>(&client, "log", "sales", "read").await, json!(["first"]));
    until("the charge is made again", async || {
        payments.books.lock().unwrap().answers_by_key.contains_key(KEY).then_some(())
    })
    .await;
    until("the order, whose lock has lapsed, is refunded", async || {
        let stage = read(&client, "checkout", "ada~1", "status").await;
        matches!(stage, Stage::Refunded { .. }).then_some(())
    })
    .await;
    assert_eq!(payments.books.lock().unwrap().of("ada~1"), (vec![4_500], true));
}
