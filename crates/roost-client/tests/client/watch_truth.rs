//! A watch is never behind its session, skips to the newest, and takes nothing from the calls.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use roost_client::{Client, Protocol, Watch};
use tokio::time::{advance, sleep, timeout};

use crate::live::{Live, PROTOCOLS, STREAMS, at_last, until};
use crate::scripted::{drive_the_clock, write};

/// Of the object that `write` writes.
pub fn watch_of(client: &Client) -> Watch<()> {
    client.object("cart", "c").watch("items", &()).unwrap()
}

pub async fn next_version(watch: &mut Watch<()>) -> u64 {
    at_last(watch.next()).await.unwrap().version
}

/// Has the session drop the versions that every snapshot now holds.
async fn forget(client: &Client) {
    for _ in 0..3 {
        advance(Duration::from_secs(3)).await;
        client.object("cart", "another").read::<()>("items", &()).await.unwrap();
    }
}

#[tokio::test]
async fn a_watch_does_not_begin_behind_its_clients_write() {
    for protocol in PROTOCOLS {
        let client = Live::start().await.client(protocol);
        assert_eq!(write(&client).await, 2);
        assert_eq!(next_version(&mut watch_of(&client)).await, 2, "{protocol:?}");
    }
}

#[tokio::test]
async fn a_running_watch_passes_over_what_its_client_has_overtaken() {
    for protocol in PROTOCOLS {
        let live = Live::start().await;
        let client = live.client(protocol);
        let mut watch = watch_of(&client);
        assert_eq!(next_version(&mut watch).await, 1);
        assert_eq!([write(&client).await, write(&client).await], [2, 3]);
        live.feed(2);
        assert_eq!(next_version(&mut watch).await, 3, "{protocol:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stale_feed_shows_nothing_behind_a_write_of_long_ago() {
    drive_the_clock();
    for begins_first in [true, false] {
        let client = Live::start().await.client(Protocol::Http2);
        let early = begins_first.then(|| watch_of(&client));
        assert_eq!(write(&client).await, 2);
        forget(&client).await;
        assert_eq!(next_version(&mut early.unwrap_or_else(|| watch_of(&client))).await, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_watcher_skips_to_the_newest() {
    drive_the_clock();
    for protocol in PROTOCOLS {
        let live = Live::start().await;
        let mut watch = watch_of(&live.client(protocol));
        assert_eq!(next_version(&mut watch).await, 1);
        (2..=50).for_each(|version| live.feed(version));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(next_version(&mut watch).await, 50, "{protocol:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_nobody_reads_still_resumes() {
    drive_the_clock();
    let live = Live::start().await;
    let mut watch = watch_of(&live.client(Protocol::Http2));
    assert_eq!(next_version(&mut watch).await, 1);
    live.stall();
    until(|| live.watches_begun.load(SeqCst) > 1).await;
    live.feed(2);
    assert_eq!(next_version(&mut watch).await, 2);
}

#[tokio::test]
async fn more_watches_than_a_connection_has_streams_leave_room_for_calls() {
    let live = Live::start().await;
    let client = live.client(Protocol::Auto);
    let mut watches: Vec<_> = (0..2 * STREAMS + 1).map(|_| watch_of(&client)).collect();
    assert!(join_all(watches.iter_mut().map(next_version)).await.iter().all(|&it| it == 1));
    assert_eq!(write(&client).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_watch_goes_on_connecting_when_next_is_dropped() {
    drive_the_clock();
    for protocol in PROTOCOLS {
        let (cut_off, healthy) = (Live::start().await, Live::start().await);
        cut_off.stall();
        let client = Client::builder([&cut_off.url, &healthy.url]).protocol(protocol);
        let mut watch = watch_of(&client.build().unwrap());
        // Shorter than the wait between two gateways.
        let tick = Duration::from_millis(10);
        at_last(async { while timeout(tick, watch.next()).await.is_err() {} }).await;
        assert_eq!(healthy.watches_begun.load(SeqCst), 1, "{protocol:?}");
    }
}
