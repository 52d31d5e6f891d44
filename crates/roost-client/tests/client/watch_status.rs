//! A watch is current, or its status says that it is not.

use std::time::{Duration, SystemTime};

use roost_client::WatchStatus::{self, Current, Stalled, Starting};
use roost_client::{Client, Protocol, Watch, stop_wall_clock_at};
use tokio::time::{Instant, timeout};

use crate::live::{Live, PROTOCOLS, at_last};
use crate::scripted::{ENDLESS, Gateway, drive_the_clock, write};
use crate::watch_truth::{next_version, watch_of};

pub async fn until_it_is(watch: &Watch<()>, status: WatchStatus) {
    at_last(watch.status().wait_for(|&it| it == status)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_watch_is_stalled_when_its_node_says_so_and_current_again_with_no_change() {
    drive_the_clock();
    for protocol in PROTOCOLS {
        let live = Live::start().await;
        let mut watch = watch_of(&live.client(protocol));
        assert_eq!(*watch.status().borrow(), Starting);
        assert_eq!(next_version(&mut watch).await, 1);
        assert_eq!(*watch.status().borrow(), Current);

        live.stall();
        until_it_is(&watch, Stalled).await;
        timeout(Duration::from_secs(1), watch.status().changed()).await.unwrap_err();
        live.feed(1);
        until_it_is(&watch, Current).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_is_stalled_while_its_gateway_is_silent() {
    drive_the_clock();
    for protocol in PROTOCOLS {
        let live = Live::start().await;
        let mut watch = watch_of(&live.client(protocol));
        assert_eq!(next_version(&mut watch).await, 1);
        let frozen_at = Instant::now();
        live.frozen.send_replace(true);
        until_it_is(&watch, Stalled).await;
        assert!(frozen_at.elapsed() < Duration::from_secs(6), "{protocol:?}");

        live.frozen.send_replace(false);
        until_it_is(&watch, Current).await;
        assert_eq!(watch.reconnects(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_is_stalled_while_it_cannot_catch_up_with_its_session() {
    drive_the_clock();
    let live = Live::start().await;
    let client = live.client(Protocol::Http2);
    let mut watch = watch_of(&client);
    assert_eq!(next_version(&mut watch).await, 1);
    assert_eq!([write(&client).await, write(&client).await], [2, 3]);
    live.frozen.send_replace(true);
    live.feed(2);
    timeout(Duration::from_millis(2500), watch.next()).await.unwrap_err();
    assert_eq!(*watch.status().borrow(), Stalled);

    live.frozen.send_replace(false);
    assert_eq!(next_version(&mut watch).await, 3);
    assert_eq!(*watch.status().borrow(), Current);
}

fn sleep_for_an_hour() {
    stop_wall_clock_at(SystemTime::now() + Duration::from_hours(1));
}

#[tokio::test(start_paused = true)]
async fn a_watch_is_stalled_as_its_machine_wakes_before_any_task_has_run() {
    drive_the_clock();
    for protocol in PROTOCOLS {
        stop_wall_clock_at(SystemTime::now());
        let live = Live::start().await;
        let mut watch = watch_of(&live.client(protocol));
        assert_eq!(next_version(&mut watch).await, 1);
        let status = watch.status();
        assert_eq!(*status.borrow(), Current);

        sleep_for_an_hour();
        assert_eq!(*status.borrow(), Stalled, "{protocol:?}");
        until_it_is(&watch, Current).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_awaits_the_status_hears_of_a_sleep() {
    drive_the_clock();
    let live = Live::start().await;
    let mut watch = watch_of(&live.client(Protocol::Auto));
    assert_eq!(next_version(&mut watch).await, 1);
    let stalled = timeout(Duration::from_millis(200), until_it_is(&watch, Stalled));
    tokio::join!(biased; stalled, async { sleep_for_an_hour() }).0.unwrap();
}

async fn gateway_that_streams(events: &str) -> Gateway {
    Gateway::start(vec![(ENDLESS, events.to_owned())]).await
}

#[tokio::test]
async fn a_watch_passes_over_all_streams_that_open_stalled_though_no_header_says_so() {
    let mut urls = Vec::new();
    for events in [": stalled\n\n", ": stalled\n\n", "data: {\"result\":null,\"version\":7}\n\n"] {
        urls.push(gateway_that_streams(events).await.url);
    }
    let mut watch = watch_of(&Client::builder(urls).build().unwrap());
    assert_eq!(next_version(&mut watch).await, 7);
}
