//! A watch's status behind a proxy, or on a connection that is backed up.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures_util::future::join_all;
use roost_client::WatchStatus::{Current, Stalled};
use roost_client::{Client, Protocol, Watch};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

use crate::live::{Live, PROTOCOLS, Proxy};
use crate::scripted::{drive_the_clock, listen};
use crate::watch_status::until_it_is;
use crate::watch_truth::{next_version, watch_of};

/// A proof is overdue within 5 s.
const NOTICED_WITHIN: Duration = Duration::from_secs(6);

type Lag = watch::Sender<Duration>;

async fn pass_late(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, lag: Lag) {
    let (queue, mut queued) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
    tokio::spawn(async move {
        while let Some((due, bytes)) = queued.recv().await {
            sleep_until(due).await;
            let _ = to.write_all(&bytes).await;
        }
    });
    let mut bytes = [0; 4096];
    while let Ok(count @ 1..) = from.read(&mut bytes).await {
        let _ = queue.send((Instant::now() + *lag.borrow(), bytes[..count].to_vec()));
    }
}

/// A client whose first connection brings each byte late by the lag, as if it had a backlog.
async fn lagging_client(live: &Live, protocol: Protocol) -> (Client, Lag) {
    let ((listener, link), behind) = (listen().await, live.url.replace("http://", ""));
    let lag = Lag::default();
    let mut of_the_first = Some(lag.clone());
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&behind).await.unwrap();
            let _ = (near.set_nodelay(true), far.set_nodelay(true));
            let (mut near, mut far) = (near.into_split(), far.into_split());
            tokio::spawn(async move { copy(&mut near.0, &mut far.1).await });
            tokio::spawn(pass_late(far.0, near.1, of_the_first.take().unwrap_or_default()));
        }
    });
    (Client::builder([link]).protocol(protocol).build().unwrap(), lag)
}

async fn begun(client: &Client) -> Watch<()> {
    let mut watch = watch_of(client);
    assert_eq!(next_version(&mut watch).await, 1);
    watch
}

/// Waits for as long as a watch may take to notice that it lacks a new version.
async fn stays_current_with_no_news(watch: &mut Watch<()>) -> bool {
    timeout(NOTICED_WITHIN, watch.next()).await.is_err() && *watch.status().borrow() == Current
}

#[tokio::test(start_paused = true)]
async fn a_late_proof_ends_no_stall() {
    drive_the_clock();
    join_all(PROTOCOLS.map(async |protocol| {
        let (client, lag) = lagging_client(&*Live::start().await, protocol).await;
        let watch = begun(&client).await;
        lag.send_replace(Duration::from_secs(3));
        until_it_is(&watch, Stalled).await;
        let mut status = watch.status();
        let is_current = status.wait_for(|&it| it == Current);
        assert!(timeout(Duration::from_secs(2), is_current).await.is_err(), "it is still 3 s late");

        lag.send_replace(Duration::ZERO);
        until_it_is(&watch, Current).await;
        assert_eq!(watch.reconnects(), 0);
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_begins_on_a_connection_with_a_steady_queue_is_stalled() {
    drive_the_clock();
    join_all([Protocol::Auto, Protocol::WebSocket].map(async |protocol| {
        let (client, lag) = lagging_client(&*Live::start().await, protocol).await;
        let _first = begun(&client).await;
        lag.send_replace(Duration::from_secs(3));
        let mut second = begun(&client).await;
        assert!(timeout(Duration::from_secs(4), second.next()).await.is_err());
        assert_eq!(*second.status().borrow(), Stalled, "{protocol:?}");
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_quiet_watch_stays_current() {
    drive_the_clock();
    join_all(PROTOCOLS.map(async |protocol| {
        let watch = begun(&Live::start().await.client(protocol)).await;
        let change = timeout(Duration::from_secs(12), watch.status().changed()).await;
        assert!(change.is_err(), "{protocol:?}");
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_watch_whose_connection_alone_dies_is_soon_stalled_and_then_takes_another() {
    drive_the_clock();
    join_all(PROTOCOLS.map(async |protocol| {
        let live = Live::start().await;
        let (client, lag) = lagging_client(&live, protocol).await;
        let mut watch = begun(&client).await;
        lag.send_replace(Duration::from_hours(1));
        live.feed(2);
        assert!(!stays_current_with_no_news(&mut watch).await, "{protocol:?}");
        assert_eq!(next_version(&mut watch).await, 2);
        until_it_is(&watch, Current).await;
    }))
    .await;
}

async fn behind(proxy: Proxy, protocol: Protocol) -> (Arc<Live>, Watch<()>) {
    let live = Live::start().await;
    assert!(live.proxy.set(proxy).is_ok());
    let watch = begun(&live.client(protocol)).await;
    (live, watch)
}

#[tokio::test(start_paused = true)]
async fn a_proxy_that_passes_only_the_api_does_not_vouch_for_a_frozen_node() {
    drive_the_clock();
    join_all(PROTOCOLS.map(async |protocol| {
        let live = Live::start().await;
        assert!(live.proxy.set(Proxy::OfTheApi).is_ok());
        let mut watch = begun(&live.client(protocol)).await;
        live.frozen.send_replace(true);
        assert!(!stays_current_with_no_news(&mut watch).await, "{protocol:?}");

        live.frozen.send_replace(false);
        until_it_is(&watch, Current).await;
        assert_eq!(watch.reconnects(), 0);
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn another_node_behind_a_balancer_does_not_vouch_for_a_frozen_one() {
    drive_the_clock();
    let (live, mut watch) = behind(Proxy::Balancer, Protocol::Auto).await;
    live.frozen.send_replace(true);
    live.version.store(2, SeqCst);
    let is_wrong = stays_current_with_no_news(&mut watch).await;
    assert!(!is_wrong, "the watch of a frozen node is current");
}

#[tokio::test(start_paused = true)]
async fn a_proxy_that_passes_only_objects_does_not_vouch_for_a_frozen_node() {
    drive_the_clock();
    let (live, mut watch) = behind(Proxy::OfObjects, Protocol::Auto).await;
    live.frozen.send_replace(true);
    live.version.store(2, SeqCst);
    let is_wrong = stays_current_with_no_news(&mut watch).await;
    assert!(!is_wrong, "the watch of a frozen node is current");
}

#[tokio::test(start_paused = true)]
async fn a_backed_up_watch_is_stalled_without_http2_too() {
    drive_the_clock();
    let are_wrong = join_all([Protocol::Http1, Protocol::WebSocket].map(async |protocol| {
        let live = Live::start().await;
        let (client, lag) = lagging_client(&live, protocol).await;
        let mut watch = begun(&client).await;
        lag.send_replace(Duration::from_secs(30));
        live.feed(2);
        stays_current_with_no_news(&mut watch).await
    }))
    .await;
    assert_eq!(are_wrong, [false; 2], "a watch that is 30 s late is current");
}

#[tokio::test(start_paused = true)]
async fn a_proxys_502_does_not_vouch_for_a_node_that_is_gone() {
    drive_the_clock();
    let live = Live::start().await;
    let mut watch = begun(&live.client(Protocol::Auto)).await;
    assert!(live.proxy.set(Proxy::CutOff).is_ok());
    live.frozen.send_replace(true);
    assert!(!stays_current_with_no_news(&mut watch).await);
}
