//! A link that is slow, but never silent.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use roost_client::{Client, Error, Method, Protocol};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

use crate::live::at_last;
use crate::scripted::{ENDLESS, Gateway, drive_the_clock, listen, of_node, success};

/// It takes 16 s, which is longer than any limit on silence but a watch's.
const LARGE_BYTES: usize = 320_000;
const BYTES_PER_TICK: usize = 2_000;
const TICK: Duration = Duration::from_millis(100);

async fn slow_link_to(url: &str) -> String {
    async fn pass(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) -> Option<()> {
        let mut bytes = [0; BYTES_PER_TICK];
        loop {
            let count = from.read(&mut bytes).await.ok().filter(|&count| count > 0)?;
            to.write_all(&bytes[..count]).await.ok()?;
            sleep(TICK).await;
        }
    }
    let ((listener, link), behind) = (listen().await, url.replace("http://", ""));
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&behind).await.unwrap();
            let _ = (near.set_nodelay(true), far.set_nodelay(true));
            let (near, far) = (near.into_split(), far.into_split());
            tokio::spawn(pass(near.0, far.1));
            tokio::spawn(pass(far.0, near.1));
        }
    });
    link
}

fn large_reply() -> Value {
    json!({"id": 1, "result": "x".repeat(LARGE_BYTES), "version": 1})
}

async fn large_gateway(protocol: Protocol) -> String {
    if protocol != Protocol::WebSocket {
        return Gateway::start(vec![(200, large_reply().to_string())]).await.url;
    }
    let (listener, url) = listen().await;
    tokio::spawn(async move {
        let stream = listener.accept().await.unwrap().0;
        let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
        socket.next().await;
        socket.send(large_reply().to_string().into()).await.unwrap();
        while let Some(Ok(_)) = socket.next().await {}
    });
    url
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_flows_is_waited_for_but_not_beyond_the_patience() {
    drive_the_clock();
    let read = async |protocol, seconds| {
        let link = slow_link_to(&large_gateway(protocol).await).await;
        let client =
            Client::builder([link]).protocol(protocol).patience(Duration::from_secs(seconds));
        client.build().unwrap().object("chat", "c").read::<String>("recent", &()).await
    };
    let protocols = [Protocol::Http1, Protocol::Http2, Protocol::WebSocket];
    join_all(protocols.map(async |protocol| {
        let (patient, hasty) = tokio::join!(read(protocol, 30), read(protocol, 8));
        assert_eq!(patient.unwrap().result.len(), LARGE_BYTES);
        assert!(matches!(hasty, Err(Error::Unreachable { .. })));
    }))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_call_does_not_leave_one_gateway_after_another_for_a_slow_link() {
    drive_the_clock();
    let link = async || slow_link_to(&large_gateway(Protocol::Http2).await).await;
    let client = Client::builder([link().await, link().await]).build().unwrap();
    let reply = client.object("chat", "c").read::<String>("recent", &()).await.unwrap();
    assert_eq!(reply.result.len(), LARGE_BYTES);
}

#[tokio::test(start_paused = true)]
async fn a_watch_waits_for_a_large_update() {
    drive_the_clock();
    join_all([Protocol::Http1, Protocol::Http2].map(async |protocol| {
        let gateway = Gateway::start(vec![(ENDLESS, format!("data: {}\n\n", large_reply()))]).await;
        let client = Client::builder([slow_link_to(&gateway.url).await]).protocol(protocol);
        let mut watch =
            client.build().unwrap().object("chat", "c").watch::<String>("recent", &()).unwrap();
        assert_eq!(at_last(watch.next()).await.unwrap().result.len(), LARGE_BYTES);
        assert_eq!(watch.reconnects(), 0);
    }))
    .await;
}

/// Answers a request once it has all of it, and counts the writes that have begun.
async fn reading_gateway(writes: Arc<AtomicUsize>) -> String {
    let (listener, url) = listen().await;
    let serve = |stream: TcpStream, writes: Arc<AtomicUsize>| async move {
        let _ = stream.set_nodelay(true);
        let mut server = h2::server::Builder::new();
        server.initial_window_size(1 << 20).initial_connection_window_size(1 << 20);
        let mut connection = server.handshake::<_, bytes::Bytes>(stream).await.unwrap();
        while let Some(Ok((mut request, mut reply))) = connection.accept().await {
            writes.fetch_add((request.method() == Method::POST).into(), Relaxed);
            tokio::spawn(async move {
                while request.body_mut().data().await.is_some() {}
                let mut body = reply.send_response(of_node(&request).body(()).unwrap(), false)?;
                body.send_data(r#"{"result":null,"version":1}"#.into(), true)
            });
        }
    };
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve(stream, writes.clone()));
        }
    });
    url
}

#[tokio::test(start_paused = true)]
async fn an_upload_gets_time_for_its_size() {
    drive_the_clock();
    let url = reading_gateway(Arc::default()).await;
    let (client, began) =
        (Client::builder([slow_link_to(&url).await]).build().unwrap(), Instant::now());
    let args = json!({"value": "x".repeat(LARGE_BYTES)});
    client.object("log", "l").call::<()>("append", &args).await.unwrap();
    assert!(began.elapsed() > Duration::from_secs(15), "the link was not slow");
}

#[tokio::test(start_paused = true)]
async fn a_huge_upload_outwaits_a_busy_gateway_and_leaves_one_that_stays_silent() {
    drive_the_clock();
    let leaves = async |bytes, silence| {
        let script = || Gateway::start(vec![success(1)]);
        let gateways = [script().await, script().await];
        let client = Client::builder(gateways.iter().map(|it| &it.url)).build().unwrap();
        let put =
            async |body: String| client.request_once::<Value>("k", Method::PUT, "/p", &body).await;
        let puts = |gateway: &Gateway| {
            gateway.requests.lock().unwrap().iter().filter(|it| it.method == Method::PUT).count()
        };
        put(String::new()).await.unwrap();
        let first = gateways.iter().find(|it| puts(it) > 0).unwrap();
        first.frozen.send_replace(true);
        let thaw = async {
            sleep(Duration::from_secs(silence)).await;
            first.frozen.send_replace(false);
        };
        tokio::join!(put("x".repeat(bytes)), thaw).0.unwrap();
        gateways.iter().all(|it| puts(it) > 0)
    };
    let left = tokio::join!(leaves(1 << 20, 4), leaves(3 << 20, 4), leaves(3 << 20, 9));
    assert_eq!(left, (true, false, true));
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_stays_at_its_gateway() {
    drive_the_clock();
    let writes = Arc::new(AtomicUsize::new(0));
    let link = async || slow_link_to(&reading_gateway(writes.clone()).await).await;
    let client = Client::builder([link().await, link().await, link().await]).build().unwrap();
    let args = json!({"value": "x".repeat(100_000)});
    client.object("log", "l").call::<()>("append", &args).await.unwrap();
    assert_eq!(writes.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_socket_stays_open_while_its_ping_waits_behind_an_upload() {
    drive_the_clock();
    let (listener, url) = listen().await;
    tokio::spawn(async move {
        let stream = listener.accept().await.unwrap().0;
        let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
        socket.next().await;
        socket.send(r#"{"id":1,"result":null,"version":1}"#.into()).await.unwrap();
        while let Some(Ok(_)) = socket.next().await {}
    });
    let client = Client::builder([slow_link_to(&url).await]).protocol(Protocol::WebSocket);
    let args = json!({"value": "x".repeat(250_000)});
    client.build().unwrap().object("log", "l").read::<()>("find", &args).await.unwrap();
}
