//! A sale whose wall clocks all jump, and the operator who says whether they are right.

use std::fs;

use roost_config::FAULTS_FILE;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::wrong_clocks::{HOUR_MS, hold, shift_clock, until_chart_is, until_skew_is};
use super::{SALE, cluster_with_payments};
use crate::harness::{Cluster, NYC, call, read, until};

const MONTH_MS: i64 = 40 * 24 * HOUR_MS;

async fn shift_every_clock(cluster: &Cluster, offset_ms: i64) {
    for node in cluster.names() {
        shift_clock(cluster, &node, offset_ms).await;
    }
}

async fn until_every_skew_is(cluster: &Cluster, skew_ms: i64) {
    for node in cluster.names() {
        until_skew_is(cluster, &node, skew_ms).await;
    }
}

#[tokio::test]
async fn the_time_follows_a_jump_of_every_clock_only_when_an_operator_accepts_it() {
    let (cluster, _payments) = cluster_with_payments(1).await;
    let client = cluster.client("nyc1-0");
    call(&client, "seatmap", SALE, "create", json!({"seats": 2})).await;
    call(&client, "cart", "ann@nyc1", "add", json!({"item": "scarf", "qty": 1})).await;
    hold(&client, "ann", 0, 600_000).await;

    for offset_ms in [-MONTH_MS, 0, MONTH_MS, 0, HOUR_MS] {
        shift_every_clock(&cluster, offset_ms).await;
        until_every_skew_is(&cluster, offset_ms).await;
        hold(&client, "bob", 1, 200).await;
        until_chart_is(&client, "h.").await;
    }

    until("the jump is disputed", async || {
        (cluster.metric("nyc1-0", "roost_clock_dispute_seconds").await > 3599.0).then_some(())
    })
    .await;
    assert!(
        cluster.roost(&["accept-time"]).await.error().contains("s ahead of the cluster's time")
    );
    let wrong_way = cluster.roost(&["accept-time", "--by-seconds", "-3600"]).await;
    assert!(wrong_way.error().contains("that is not the jump"));
    until_chart_is(&client, "h.").await;

    // The second finds nothing to do.
    for _ in 0..2 {
        cluster.roost(&["accept-time", "--by-seconds", "3600"]).await.ok();
        until_every_skew_is(&cluster, 0).await;
    }
    until_chart_is(&client, "..").await;
    assert_eq!(read::<Value>(&client, "cart", "ann@nyc1", "items").await, json!({"scarf": 1}));
}

#[tokio::test]
async fn no_jump_is_accepted_while_most_members_of_a_shard_may_be_silent() {
    let (mut cluster, _payments) = cluster_with_payments(1).await;
    shift_every_clock(&cluster, HOUR_MS).await;
    until_every_skew_is(&cluster, HOUR_MS).await;
    let names = cluster.names();
    assert!(names.len() > 6, "most nodes must still answer");
    let silent = &names[names.len() - 3..];
    cluster.kill(silent).await;

    let error = cluster.roost(&["accept-time", "--by-seconds", "3600"]).await.error();
    assert!(silent.iter().all(|name| error.contains(name)), "{error}");
    until_skew_is(&cluster, &names[0], HOUR_MS).await;
}

#[tokio::test]
async fn clocks_that_jump_while_nodes_are_down_free_no_seat_if_any_machine_stayed_on() {
    let (mut cluster, _payments) = cluster_with_payments(1).await;
    let (client, all) = (cluster.client("nyc1-0"), cluster.names());
    let new_york = Vec::from_iter(all.iter().filter(|it| it.starts_with("nyc")).cloned());
    call(&client, "seatmap", SALE, "create", json!({"seats": 2})).await;
    hold(&client, "ann", 0, 600_000).await;
    shift_every_clock(&cluster, HOUR_MS).await;
    until_every_skew_is(&cluster, HOUR_MS).await;
    let fast_clocks = fs::read(cluster.dir().join("nyc1-0").join(FAULTS_FILE)).unwrap();

    for (stopping, rebooting) in [(&all, &vec![]), (&new_york, &new_york)] {
        shift_every_clock(&cluster, 0).await;
        until_every_skew_is(&cluster, 0).await;
        hold(&client, "bob", 1, 200).await;
        cluster.kill(stopping).await;
        for name in stopping {
            fs::write(cluster.dir().join(name).join(FAULTS_FILE), &fast_clocks).unwrap();
        }
        cluster.forget_boots(rebooting);
        cluster.start(stopping);
        cluster.until_healthy(stopping).await;
        until_chart_is(&client, "h.").await;
        until_skew_is(&cluster, "nyc1-0", HOUR_MS).await;
    }
}

async fn cluster_whose_time_is_weeks_ago() -> Cluster {
    let cluster = Cluster::dev().await;
    shift_every_clock(&cluster, -MONTH_MS).await;
    let by_seconds = (-MONTH_MS / 1000).to_string();
    until("the jump back is accepted", async || {
        let said = cluster.roost(&["accept-time", "--by-seconds", &by_seconds]).await.ok();
        said.contains("jumped").then_some(())
    })
    .await;
    until_every_skew_is(&cluster, 0).await;
    cluster
}

#[tokio::test]
async fn a_dev_metro_that_returns_alone_after_weeks_finds_the_time() {
    let mut cluster = cluster_whose_time_is_weeks_ago().await;
    cluster.kill(&cluster.names()).await;
    cluster.forget_boots(&cluster.names());
    for name in NYC {
        fs::remove_file(cluster.dir().join(name).join(FAULTS_FILE)).unwrap();
    }
    cluster.start(&NYC);
    for name in NYC {
        until_skew_is(&cluster, name, 0).await;
    }
}

#[tokio::test]
async fn a_dev_cluster_that_was_off_for_weeks_comes_back_on_time() {
    let mut cluster = cluster_whose_time_is_weeks_ago().await;
    cluster.stop_dev(Signal::TERM);
    cluster.forget_boots(&cluster.names());

    // It starts with no faults, so its clocks are 40 days later than its logs.
    cluster.run_dev().await;
    assert!(cluster.roost(&["accept-time"]).await.ok().contains("nothing to accept"));
    until_every_skew_is(&cluster, 0).await;
}

#[tokio::test]
async fn one_order_settles_metros_that_are_late_by_different_amounts() {
    let cluster = Cluster::dev().await;
    let offset_ms = |node: &str| if node.starts_with("nyc") { HOUR_MS } else { HOUR_MS - 60_000 };
    for node in cluster.names() {
        shift_clock(&cluster, &node, offset_ms(&node)).await;
    }
    for node in cluster.names() {
        until("the jump is disputed", async || {
            (cluster.metric(&node, "roost_clock_dispute_seconds").await > 0.0).then_some(())
        })
        .await;
    }
    assert!(cluster.roost(&["accept-time"]).await.error().contains("--by-seconds 3600"));
    assert!(cluster.status().await["advice"].to_string().contains("--by-seconds 3600"));
    cluster.roost(&["accept-time", "--by-seconds", "3600"]).await.ok();
    until_every_skew_is(&cluster, 0).await;
}
