//! A watch whose answer stays the same costs its node and its client nearly nothing.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::time::timeout;

use crate::cluster::Cluster;
use crate::streams::{Events, Socket};

const WRITES: u64 = 60;
/// Only ends a test that would otherwise hang.
const AT_LAST: Duration = Duration::from_secs(60);

/// How many updates came until one had `version`.
async fn updates_until(version: &Value, mut next: impl AsyncFnMut() -> Value) -> u64 {
    for count in 1.. {
        let update = timeout(AT_LAST, next()).await.unwrap();
        assert_eq!(update["result"], "still");
        if update["version"] == *version {
            return count;
        }
    }
    unreachable!()
}

#[tokio::test]
async fn writes_to_other_rows_run_no_watch_and_only_report_their_version_every_three_seconds() {
    let cluster = Cluster::start().await;
    let (writer, gateway) = (cluster.client(0), cluster.client(1));
    writer.call("c@a/write_note", json!({ "note": "still" }).to_string()).await.result();
    let began = Instant::now();
    let mut events = Events::open(&gateway, "c@a/note").await;
    let mut socket = Socket::open(&gateway, "").await;
    socket.send(1, "watch", "note", Value::Null).await;
    tokio::join!(events.next(), socket.next());

    let mut totals = Events::open(&gateway, "c@a/total").await;
    let mut last = totals.next().await.unwrap();
    for total in 1..=WRITES {
        writer.add("c@a", 1).await;
        while last["result"] != total {
            last = totals.next().await.unwrap();
        }
    }
    let counts = tokio::join!(
        updates_until(&last["version"], async || events.next().await.unwrap()),
        updates_until(&last["version"], async || socket.next().await),
    );
    let beats = began.elapsed().as_secs() / 3;
    // A stream's first beat is 3 s after it opens. A socket's may come at once.
    assert!(counts.0 <= beats && counts.1 <= 1 + beats, "{counts:?} updates in {beats} beats");
    let runs = gateway.metric("roost_watch_runs_total").await;
    assert!(runs < WRITES as f64 * 1.5, "{runs} runs, where the totals need {WRITES}");
}
