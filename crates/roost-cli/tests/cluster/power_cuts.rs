//! After every machine has rebooted, a cluster waits for `roost accept-time`.

use serde_json::{Value, json};

use crate::harness::{Cluster, NYC, call, get, put, read, until};
use crate::restore_outcomes::export;

const HOUR_MS: i64 = 3_600_000;

async fn shift_clocks(cluster: &Cluster, nodes: &[&str], offset_ms: i64) {
    for node in nodes {
        cluster.roost(&["fault", "clock", node, "--offset-ms", &offset_ms.to_string()]).await.ok();
    }
}

async fn reboot(cluster: &mut Cluster) {
    let names = cluster.names();
    cluster.kill(&names).await;
    cluster.forget_boots(&names);
    cluster.start(&names);
}

async fn until_advice_has(cluster: &Cluster, words: &str) {
    until(&format!("the status says {words}"), async || {
        let status = cluster.roost(&["status", "--json"]).await;
        status.printed().contains(words).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_cluster_that_has_rebooted_waits_for_an_order_that_three_wall_clocks_agree_with() {
    let mut cluster = Cluster::test_bed().await;
    let client = cluster.client(NYC[0]);
    call(&client, "seatmap", "gig", "create", json!({"seats": 1})).await;
    let hold = json!({"buyer": "ann", "seats": [0], "ttl_ms": 600_000});
    call(&client, "seatmap", "gig", "hold", hold).await;
    shift_clocks(&cluster, &NYC, HOUR_MS).await;
    reboot(&mut cluster).await;

    until_advice_has(&cluster, "Nodes wait for the time").await;
    let error = cluster.roost(&["accept-time"]).await.error();
    assert!(error.contains("refused the order") && error.contains("nyc3-0 is +"), "{error}");
    assert!(NYC.iter().all(|it| cluster.log(it).contains("run `roost accept-time`")));
    let strict = cluster.strict_client(NYC[0]);
    let refusal = strict.object("seatmap", "gig").read::<Value>("chart", &()).await.unwrap_err();
    assert_eq!(refusal.problem().map(|it| it.status), Some(503));

    shift_clocks(&cluster, &NYC[..3], 0).await;
    let said = cluster.roost(&["accept-time"]).await.ok();
    assert!(said.contains("The nodes have the time"), "{said}");
    cluster.until_healthy(&NYC).await;
    assert_eq!(read::<String>(&client, "seatmap", "gig", "chart").await, "h");
    assert!(cluster.roost(&["accept-time"]).await.ok().contains("nothing to accept"));
}

#[tokio::test]
async fn an_order_that_is_given_as_the_nodes_start_waits_for_them() {
    let mut cluster = Cluster::production().await;
    put(&cluster.client(NYC[0]), "price", 1).await;
    reboot(&mut cluster).await;
    let said = until("a node answers", async || {
        let ran = cluster.roost(&["accept-time"]).await;
        Some(ran.printed().to_owned()).filter(|it| !it.is_empty())
    });
    assert!(said.await.contains("The nodes have the time"));
    assert_eq!(get(&cluster.client(NYC[0]), "price").await, 1);
}

#[tokio::test]
async fn an_order_need_not_wait_for_two_members_that_start_later() {
    let mut cluster = Cluster::test_bed().await;
    put(&cluster.client(NYC[0]), "price", 1).await;
    cluster.kill(&NYC).await;
    cluster.forget_boots(&cluster.names());
    cluster.start(&NYC[..3]);
    until_advice_has(&cluster, "Nodes wait for the time").await;
    cluster.roost(&["accept-time"]).await.ok();
    cluster.start(&NYC[3..]);
    assert_eq!(get(&cluster.client(NYC[4]), "price").await, 1);
}

#[tokio::test]
async fn the_nodes_of_a_dev_cluster_need_no_order() {
    let mut cluster = Cluster::dev().await;
    put(&cluster.client(NYC[0]), "price", 1).await;
    reboot(&mut cluster).await;
    assert_eq!(get(&cluster.client(NYC[0]), "price").await, 1);
}

#[tokio::test]
async fn a_jump_that_the_operators_clock_has_not_made_is_refused() {
    let cluster = Cluster::test_bed().await;
    shift_clocks(&cluster, &NYC, HOUR_MS).await;
    until_advice_has(&cluster, "--by-seconds 3600").await;
    let error = cluster.roost(&["accept-time", "--by-seconds", "3600"]).await.error();
    assert!(error.contains("refused the order"), "{error}");
    assert!(cluster.metric(NYC[0], "roost_clock_dispute_seconds").await > 3599.0);
}

/// Its versions would start from that time, below those of an earlier restore.
#[tokio::test]
async fn nothing_is_imported_into_a_cluster_whose_time_is_wrong() {
    let (old, new) = tokio::join!(Cluster::production(), Cluster::dev());
    put(&old.client(NYC[0]), "price", 1).await;
    let (file, names) = (export(&old, "file").await, new.names());
    let names = Vec::from_iter(names.iter().map(String::as_str));
    for offset_ms in [HOUR_MS, -HOUR_MS] {
        shift_clocks(&new, &names, offset_ms).await;
        let by_seconds = if offset_ms > 0 { "3600" } else { "-7200" };
        until("the jump is accepted", async || {
            new.roost(&["accept-time", "--by-seconds", by_seconds]).await.printed().find("jumped")
        })
        .await;
        let error = new.roost(&["import", &file, "--clocks-are-right"]).await.error();
        assert!(error.contains("from this machine's clock"), "{error}");
    }
    assert_eq!(get(&new.client(NYC[0]), "price").await, json!(null));
}

#[tokio::test]
async fn the_status_advises_a_recovery_without_a_member_only_once_the_nodes_have_the_time() {
    let mut cluster = Cluster::test_bed().await;
    put(&cluster.client(NYC[0]), "price", 1).await;
    cluster.kill(&NYC).await;
    cluster.forget_boots(&cluster.names());
    cluster.start(&NYC[..4]);
    until("the status says that shards wait for the member, and nodes for the time", async || {
        let status = cluster.roost(&["status", "--json"]).await;
        let said = status.printed();
        assert!(!said.contains("recover --without"), "{said}");
        let status: Value = serde_json::from_str(&said).ok()?;
        let waits =
            status["findings"].as_array()?.iter().any(|it| it["waits_for"] == json!([NYC[4]]));
        (waits && said.contains("Nodes wait for the time")).then_some(())
    })
    .await;
    cluster.roost(&["accept-time"]).await.ok();
    until_advice_has(&cluster, "`roost recover --without nyc5-0`").await;
    cluster.roost(&["recover", "--without", NYC[4]]).await.ok();
    assert_eq!(get(&cluster.client(NYC[0]), "price").await, 1);
}
