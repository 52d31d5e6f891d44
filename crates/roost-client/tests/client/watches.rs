//! Watches, through broken connections and frozen gateways.

use std::time::Duration;

use futures_util::{FutureExt, SinkExt, StreamExt};
use roost_client::{Client, Protocol, Watch, WatchStatus};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::live::until;
use crate::scripted::{ENDLESS, Gateway, NEVER, drive_the_clock, listen, of_node, success, write};

/// Well short of the time after which a connection is given up.
const SOON: Duration = Duration::from_secs(3);

fn events(versions: &[u64]) -> String {
    versions.iter().map(|&version| format!("data: {}\n\n", success(version).1)).collect()
}

fn watch_of(client: &Client) -> Watch<()> {
    client.object("register", "r").watch("get", &()).unwrap()
}

async fn next_version(watch: &mut Watch<()>) -> u64 {
    watch.next().await.unwrap().version
}

fn refusal(version: u64) -> Value {
    json!({
        "status": 409, "code": "closed", "detail": "", "retryable": false,
        "outcome": "not_applied", "version": version,
    })
}

/// A gateway that gives each request on its one WebSocket this answer, and passes on what it is sent.
pub async fn socket_gateway(mut answer: Value) -> (String, mpsc::UnboundedReceiver<Value>) {
    let ((listener, url), (heard, frames)) = (listen().await, mpsc::unbounded_channel());
    tokio::spawn(async move {
        let stream = listener.accept().await.unwrap().0;
        let mut socket = tokio_tungstenite::accept_async(stream).await.unwrap();
        while let Some(Ok(message)) = socket.next().await {
            if let Message::Close(Some(close)) = &message {
                let _ = heard.send(json!({"op": "close", "code": u16::from(close.code)}));
            }
            let Ok(frame) = serde_json::from_slice::<Value>(&message.into_data()) else { continue };
            if frame["op"] == "watch" || frame["op"] == "call" {
                answer["id"] = frame["id"].clone();
                socket.send(answer.to_string().into()).await.unwrap();
            }
            let _ = heard.send(frame);
        }
    });
    (url, frames)
}

#[tokio::test]
async fn a_watch_resumes_and_never_steps_back() {
    let script = [&[5][..], &[3], &[4, 5], &[6]].map(|versions| (200, events(versions)));
    let mut watch = watch_of(&Gateway::start(script.into()).await.client());
    for version in [5, 6] {
        assert_eq!(next_version(&mut watch).await, version);
    }
}

#[tokio::test]
async fn a_watch_takes_a_new_builds_answer_for_the_version_that_it_has() {
    let event = |(result, version)| json!({"result": result, "version": version});
    let script = [(46, 5), (46, 5), (52, 5), (52, 5), (53, 6)];
    let script = script.map(|it| (200, format!("data: {}\n\n", event(it))));
    let client = Gateway::start(script.into()).await.client();
    let mut watch = client.object("register", "r").watch::<u64>("get", &()).unwrap();
    for price in [46, 52, 53] {
        assert_eq!(watch.next().await.unwrap().result, price);
    }
}

#[tokio::test]
async fn a_new_connection_repeats_a_version_for_a_new_order_of_items_and_not_of_members() {
    let script =
        [(r#"{"a":[1,2],"b":3}"#, 5), (r#"{"b":3,"a":[1,2]}"#, 5), (r#"{"a":[2,1],"b":3}"#, 5)];
    let event =
        |(result, version)| format!("data: {{\"result\":{result},\"version\":{version}}}\n\n");
    let client = Gateway::start(script.map(|it| (200, event(it))).into()).await.client();
    let mut watch = client.object("register", "r").watch::<serde_json::Value>("get", &()).unwrap();
    for seats in [[1, 2], [2, 1]] {
        let next = tokio::time::timeout(std::time::Duration::from_secs(60), watch.next()).await;
        assert_eq!(next.unwrap().unwrap().result["a"], json!(seats));
    }
}

#[tokio::test]
async fn a_watch_leaves_a_connection_that_has_frozen() {
    let (listener, url) = listen().await;
    let mut watch = watch_of(&Client::builder([url]).build().unwrap());
    // Sends one event on each connection, and then neither reads it nor closes it.
    tokio::spawn(async move {
        let mut frozen = Vec::new();
        let mut version = 0;
        loop {
            let socket = listener.accept().await.unwrap().0;
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let (request, mut reply) = connection.accept().await.unwrap().unwrap();
            version += u64::from(request.uri().path() != "/healthz");
            let mut body = reply.send_response(of_node(&request).body(()).unwrap(), false).unwrap();
            body.send_data(events(&[version]).into(), false).unwrap();
            assert!(connection.accept().now_or_never().is_none(), "this only flushes");
            frozen.push((connection, body));
        }
    });
    for version in [1, 2] {
        assert_eq!(next_version(&mut watch).await, version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_over_http1_leaves_a_stream_that_has_fallen_silent() {
    drive_the_clock();
    let gateway = Gateway::start(vec![(ENDLESS, events(&[1])), (ENDLESS, events(&[2]))]).await;
    let client = Client::builder([&gateway.url]).protocol(Protocol::Http1).build().unwrap();
    let mut watch = watch_of(&client);
    assert_eq!(next_version(&mut watch).await, 1);
    timeout(SOON, watch.next()).await.unwrap_err();
    tokio::time::advance(Duration::from_secs(20)).await;
    assert_eq!(timeout(SOON, next_version(&mut watch)).await, Ok(2));
}

/// A watch at a gateway that has just frozen, and that a call has left for a spare.
async fn deserted_watch(protocol: Protocol) -> (Watch<()>, [Gateway; 2]) {
    let first = Gateway::start(vec![(ENDLESS, events(&[5])), success(5)]).await;
    // It is asked for a probe, the call and the watch.
    let spare = Gateway::start(vec![success(6), success(6), (ENDLESS, events(&[4, 6]))]).await;
    let client = Client::builder([&first.url, &spare.url]).protocol(protocol).build().unwrap();
    let mut watch = watch_of(&client);
    assert_eq!(next_version(&mut watch).await, 5);
    first.frozen.send_replace(true);
    tokio::select! {
        version = write(&client) => assert_eq!(version, 6),
        _ = watch.next() => panic!("the watch left before the call"),
    }
    (watch, [first, spare])
}

#[tokio::test(start_paused = true)]
async fn a_watch_follows_the_calls_that_have_left_a_frozen_gateway() {
    drive_the_clock();
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let (mut watch, _gateways) = deserted_watch(protocol).await;
        assert_eq!(timeout(SOON, next_version(&mut watch)).await, Ok(6));
    }
}

#[tokio::test(start_paused = true)]
async fn a_visit_at_a_gateway_that_calls_have_left_lasts_until_the_next_has_begun() {
    drive_the_clock();
    let first = Gateway::start(vec![(ENDLESS, events(&[0])), NEVER]).await;
    let spare = Gateway::start(vec![success(6), success(6), NEVER]).await;
    let client =
        Client::builder([&first.url, &spare.url]).protocol(Protocol::Http2).build().unwrap();
    let visit = client.object("room", "r").attend("join", &()).await.unwrap();
    write(&client).await;
    until(|| spare.headers("accept").iter().any(|it| it.starts_with("text/event-stream"))).await;
    assert_eq!(*visit.status().borrow(), WatchStatus::Current);
}

#[tokio::test(start_paused = true)]
async fn a_watch_stays_through_a_stall_that_moves_a_call() {
    drive_the_clock();
    let (mut watch, [first, _spare]) = deserted_watch(Protocol::Http2).await;
    let thaw = async {
        sleep(Duration::from_millis(100)).await;
        first.frozen.send_replace(false);
    };
    tokio::join!(timeout(SOON, watch.next()), thaw).0.unwrap_err();
    assert_eq!(watch.reconnects(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_refusal_is_one_version_of_a_watch_like_any_other() {
    drive_the_clock();
    let refused = format!("event: problem\ndata: {}\n\n", refusal(7));
    let script = vec![
        (ENDLESS, refused.clone()),
        success(7),
        (200, events(&[6]) + &refused),
        (200, events(&[8])),
    ];
    let gateway = Gateway::start(script).await;
    let client = gateway.client();
    let mut watch = watch_of(&client);
    assert_eq!(watch.next().await.unwrap_err().refusal(), Some("closed"));
    client.object("register", "r").snapshot::<()>("get", &()).await.unwrap();
    assert_eq!(gateway.headers("roost-min-version"), ["", "7"]);
    // The first stream is given up for its silence.
    tokio::time::advance(Duration::from_secs(20)).await;
    assert_eq!(next_version(&mut watch).await, 8);
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_has_met_a_refusal_is_still_cancelled_on_its_socket() {
    drive_the_clock();
    let (url, mut frames) = socket_gateway(json!({"error": refusal(1)})).await;
    let client = Client::builder([url]).protocol(Protocol::WebSocket).build().unwrap();
    assert_eq!(watch_of(&client).next().await.unwrap_err().refusal(), Some("closed"));
    for op in ["watch", "cancel"] {
        assert_eq!(timeout(SOON, frames.recv()).await.unwrap().unwrap()["op"], op);
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_on_a_socket_passes_over_a_gateway_that_cannot_start_it() {
    drive_the_clock();
    let unavailable = json!({
        "status": 503, "code": "unavailable", "detail": "", "retryable": true,
        "outcome": "not_applied",
    });
    let (cut_off, _) = socket_gateway(json!({"error": unavailable})).await;
    let (healthy, _) = socket_gateway(json!({"result": null, "version": 3})).await;
    let client = Client::builder([cut_off, healthy]).protocol(Protocol::WebSocket).build().unwrap();
    assert_eq!(timeout(SOON, next_version(&mut watch_of(&client))).await, Ok(3));
}

#[tokio::test]
async fn watches_that_nobody_reads_do_not_hold_up_calls() {
    const UNREAD: usize = 4;
    let backlog = (ENDLESS, events(&[1]) + &":\n".repeat(2 << 20));
    let gateway = Gateway::start([vec![backlog; UNREAD], vec![success(2)]].concat()).await;
    let client = gateway.client();
    let mut watches = [(); UNREAD].map(|()| watch_of(&client));
    for watch in &mut watches {
        assert_eq!(timeout(Duration::from_secs(60), next_version(watch)).await, Ok(1));
        // Lets its backlog arrive.
        sleep(Duration::from_millis(200)).await;
    }
    assert_eq!(write(&client).await, 2);
    assert_eq!(gateway.requests.lock().unwrap().len(), UNREAD + 1);
}

#[tokio::test]
async fn a_client_that_is_dropped_closes_its_socket_with_a_code() {
    let (url, mut frames) = socket_gateway(json!({"result": null, "version": 3})).await;
    let client = Client::builder([url]).protocol(Protocol::WebSocket).build().unwrap();
    assert_eq!(next_version(&mut watch_of(&client)).await, 3);
    drop(client);
    let mut last = Value::Null;
    while let Some(frame) = frames.recv().await {
        last = frame;
    }
    assert_eq!(last, json!({"op": "close", "code": 1000}));
}
