//! A busy client's calls move to a WebSocket, and mean the same there.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::{join, join_all};
use futures_util::{FutureExt, SinkExt, StreamExt};
use roost_client::{Client, Outcome};
use serde_json::{Value, json};
use tokio::io::copy_bidirectional;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_tungstenite::tungstenite::Message;

use crate::scripted::{Gateway, drive_the_clock, listen, problem, success, write};

/// The versions that tell how an answer came.
const BY_HTTP: u64 = 1;
const BY_SOCKET: u64 = 2;

#[derive(Default)]
struct Sockets {
    are_refused: bool,
    asked: AtomicUsize,
    open: AtomicUsize,
    frames: Mutex<Vec<Value>>,
    thaw: Notify,
}

/// Serves WebSockets itself, and passes HTTP/2 on to `http`. The method says how a frame fares.
async fn client_of(http: &Gateway, sockets: &Arc<Sockets>) -> Client {
    let (listener, url) = listen().await;
    let (behind, sockets) = (http.url.replace("http://", ""), sockets.clone());
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let (behind, sockets) = (behind.clone(), sockets.clone());
            tokio::spawn(async move {
                let mut first = [0];
                stream.peek(&mut first).await.unwrap();
                if first == *b"G" {
                    return serve_socket(stream, &sockets).await;
                }
                let mut http = TcpStream::connect(behind).await.unwrap();
                let _ = copy_bidirectional(&mut stream, &mut http).await;
            });
        }
    });
    Client::builder([url]).build().unwrap()
}

async fn serve_socket(stream: TcpStream, sockets: &Sockets) {
    sockets.asked.fetch_add(1, Relaxed);
    if sockets.are_refused {
        return;
    }
    let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
    sockets.open.fetch_add(1, Relaxed);
    let mut is_crowded = true;
    while let Some(Ok(message)) = socket.next().await {
        let Message::Text(text) = message else { continue };
        let frame: Value = serde_json::from_str(&text).unwrap();
        sockets.frames.lock().unwrap().push(frame.clone());
        let answer = match frame["method"].as_str() {
            Some("hang_up") => break,
            Some("freeze") => {
                sockets.thaw.notified().await;
                continue;
            }
            Some("crowd") if std::mem::take(&mut is_crowded) => {
                let mut error: Value = problem(429, "not_applied").1.parse().unwrap();
                error["status"] = 429.into();
                json!({"id": frame["id"], "error": error})
            }
            _ => json!({"id": frame["id"], "result": null, "version": BY_SOCKET}),
        };
        socket.send(answer.to_string().into()).await.unwrap();
    }
    sockets.open.fetch_sub(1, Relaxed);
}

/// A client whose calls have moved to a socket.
async fn busy_client() -> (Client, Gateway, Arc<Sockets>) {
    let (http, sockets) = (Gateway::start(vec![success(BY_HTTP)]).await, Arc::default());
    let client = client_of(&http, &sockets).await;
    for _ in 0..10_000 {
        if write(&client).await == BY_SOCKET {
            return (client, http, sockets);
        }
    }
    panic!("the calls stayed on HTTP");
}

#[tokio::test]
async fn a_write_whose_socket_breaks_is_repeated_over_http_under_its_key() {
    let (client, http, sockets) = busy_client().await;
    let reply = client.object("cart", "c").call::<()>("hang_up", &()).await.unwrap();
    assert_eq!(reply.version, BY_HTTP);
    let frame = sockets.frames.lock().unwrap().pop().unwrap();
    let key = (frame["key"].as_str().unwrap().to_owned(), frame["sequence"].to_string());
    assert_eq!(http.writes().pop(), Some(key));
}

#[tokio::test]
async fn a_write_whose_socket_broke_is_in_doubt() {
    let http = Gateway::start(vec![problem(401, "not_applied")]).await;
    let client = client_of(&http, &Arc::default()).await;
    let cart = client.object("cart", "c");
    while let Err(error) = cart.call::<()>("add", &()).await {
        assert_eq!(error.outcome(), Outcome::NotApplied);
    }
    assert_eq!(cart.call::<()>("hang_up", &()).await.unwrap_err().outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn what_a_frame_cannot_say_goes_by_http() {
    let (client, ..) = busy_client().await;
    let cart = client.object("cart", "c");
    let replies = [
        cart.call::<()>("add", &json!({"note": "x".repeat(300_000)})).await,
        cart.call_once("order 1 ", "add", &()).await,
        cart.born_in("nyc1").call("add", &()).await,
    ];
    assert_eq!(replies.map(|reply| reply.unwrap().version), [BY_HTTP; 3]);
    assert_eq!(cart.call_once::<()>("order-1", "add", &()).await.unwrap().version, BY_SOCKET);
}

#[tokio::test]
async fn a_call_that_was_given_up_is_not_sent_from_behind_a_full_socket() {
    const CALLS: usize = 200;
    let (client, _http, sockets) = busy_client().await;
    let (cart, args) = (client.object("cart", "c"), json!({"note": "x".repeat(200_000)}));
    // Together they are far more than the kernel's buffers hold.
    let calls = (0..CALLS).map(|_| cart.call::<()>("large", &args));
    let mut calls = Box::pin(join(cart.call::<()>("freeze", &()), join_all(calls)));
    while sockets.frames.lock().unwrap().last().unwrap()["method"] != "freeze" {
        assert!(calls.as_mut().now_or_never().is_none());
        tokio::task::yield_now().await;
    }
    drop(calls);
    sockets.thaw.notify_one();
    assert_eq!(write(&client).await, BY_SOCKET);
    let frames = sockets.frames.lock().unwrap();
    assert!(frames.iter().filter(|frame| frame["method"] == "large").count() < CALLS);
}

#[tokio::test]
async fn a_gateway_that_refuses_sockets_is_asked_ever_less_often() {
    let http = Gateway::start(vec![success(BY_HTTP)]).await;
    let sockets = Arc::new(Sockets { are_refused: true, ..Sockets::default() });
    let client = client_of(&http, &sockets).await;
    for _ in 0..300 {
        assert_eq!(write(&client).await, BY_HTTP);
    }
    assert!((1..=5).contains(&sockets.asked.load(Relaxed)));
}

#[tokio::test(start_paused = true)]
async fn overload_on_a_socket_is_waited_out_as_long_as_over_http() {
    drive_the_clock();
    let (client, ..) = busy_client().await;
    let began = Instant::now();
    client.object("cart", "c").call::<()>("crowd", &()).await.unwrap();
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_falls_idle_closes_its_socket_and_loses_no_call() {
    drive_the_clock();
    let (client, _http, sockets) = busy_client().await;
    sleep(Duration::from_secs(12)).await;
    assert_eq!(sockets.open.load(Relaxed), 0);
    assert_eq!(write(&client).await, BY_HTTP);
}
