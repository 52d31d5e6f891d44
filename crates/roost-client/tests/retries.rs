//! The client against gateways that follow a script.

use std::convert::Infallible;
use std::future::pending;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use http::request::Parts;
use http::{Request, Response};
use http_body_util::Full;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto;
use roost_client::{Client, Method, Outcome, Placement, Protocol};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// In a script, an answer that never comes.
const NEVER: (u16, String) = (0, String::new());

/// Gives the scripted answers in order, the last one for ever, and keeps the requests.
struct Gateway {
    url: String,
    requests: Arc<Mutex<Vec<Parts>>>,
    /// Answers wait while this is true.
    frozen: watch::Sender<bool>,
}

impl Gateway {
    async fn start(script: Vec<(u16, String)>) -> Self {
        let (listener, url) = listen().await;
        let requests = Arc::new(Mutex::new(Vec::new()));
        let (seen, (frozen, state)) = (requests.clone(), watch::channel(false));
        let service = hyper::service::service_fn(move |request: Request<_>| {
            let mut seen = seen.lock().unwrap();
            let (status, body) = script[seen.len().min(script.len() - 1)].clone();
            seen.push(request.into_parts().0);
            let response = Response::builder()
                .status(status)
                .header("retry-after", u16::from(status == 429))
                .body(Full::<bytes::Bytes>::from(body));
            let mut state = state.clone();
            async move {
                let _ = state.wait_for(|frozen| !frozen).await;
                if status == NEVER.0 {
                    pending::<()>().await;
                }
                Ok::<_, Infallible>(response.unwrap())
            }
        });
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (server, service) = (auto::Builder::new(TokioExecutor::new()), service.clone());
                let stream = TokioIo::new(stream);
                tokio::spawn(async move { server.serve_connection(stream, service).await });
            }
        });
        Self { url, requests, frozen }
    }

    fn client(&self) -> Client {
        Client::builder([&self.url]).build().unwrap()
    }

    fn headers(&self, name: &str) -> Vec<String> {
        let header = |request: &Parts| {
            request.headers.get(name).map_or("", |value| value.to_str().unwrap()).to_owned()
        };
        self.requests.lock().unwrap().iter().map(header).collect()
    }

    /// The key and sequence of each write, without the probes.
    fn writes(&self) -> Vec<(String, String)> {
        let keys = self.headers("idempotency-key").into_iter();
        keys.zip(self.headers("idempotency-sequence")).filter(|(key, _)| !key.is_empty()).collect()
    }
}

async fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

fn success(version: u64) -> (u16, String) {
    (200, json!({"result": null, "version": version}).to_string())
}

fn problem(status: u16, outcome: &str) -> (u16, String) {
    let retryable = matches!(status, 429 | 503);
    let body = json!({"code": "taken", "detail": "", "retryable": retryable, "outcome": outcome});
    (status, body.to_string())
}

fn busy(outcome: &str) -> (u16, String) {
    let (status, body) = problem(429, outcome);
    (status, body.replace("taken", "gateway_busy"))
}

#[tokio::test]
async fn a_retry_keeps_its_key_and_sequence_and_the_next_write_raises_the_sequence() {
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let gateway = Gateway::start(vec![problem(503, "unknown"), success(1)]).await;
        let client = Client::builder([&gateway.url]).protocol(protocol).build().unwrap();
        for _ in 0..2 {
            client.object("register", "r").call::<()>("put", &json!({"value": 1})).await.unwrap();
        }
        let keys = gateway.headers("idempotency-key");
        assert!(keys.iter().all(|key| !key.is_empty() && *key == keys[0]));
        assert_eq!(gateway.headers("idempotency-sequence"), ["1", "1", "2"]);
    }
}

#[tokio::test]
async fn placements_are_numbered_so_that_a_late_copy_cannot_undo_the_next() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), success(1)]).await;
    let client = gateway.client();
    for pin in [false, true] {
        let placement = Placement { pin: Some(pin), ..Placement::default() };
        client.object("register", "r").place(&placement).await.unwrap();
    }
    let sequences = gateway.writes().into_iter().map(|(_, sequence)| sequence);
    assert_eq!(sequences.collect::<Vec<_>>(), ["1", "1", "2"]);
}

#[tokio::test]
async fn an_overloaded_gateway_is_left_alone_for_as_long_as_it_asks() {
    let gateway = Gateway::start(vec![problem(429, "not_applied"), success(1)]).await;
    let began = Instant::now();
    gateway.client().object("register", "r").read::<()>("get", &()).await.unwrap();
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn not_applied_is_never_reported_after_an_attempt_that_may_have_applied() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), problem(401, "not_applied")]).await;
    let error = gateway.client().object("log", "l").call::<()>("append", &()).await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn a_call_that_is_never_sent_says_nothing_of_earlier_calls_under_its_key() {
    let crowded = Gateway::start(vec![busy("unknown")]).await;
    // Bound so that no other test gets the port, and refusing since it does not listen.
    let closed = TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    for url in [crowded.url, format!("http://{}", closed.local_addr().unwrap())] {
        let client = Client::builder([url]).without_retries().build().unwrap();
        for _ in 0..10 {
            let order = client.object("log", "l").call_once::<()>("order 1", "append", &()).await;
            assert_eq!(order.unwrap_err().outcome(), Outcome::Unknown);
        }
    }
}

#[tokio::test]
async fn a_refusal_is_final_and_settles_earlier_attempts() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), problem(409, "not_applied")]).await;
    let error = gateway.client().object("seatmap", "s").call::<()>("hold", &()).await.unwrap_err();
    assert_eq!((error.refusal(), error.outcome()), (Some("taken"), Outcome::NotApplied));
    assert_eq!(gateway.requests.lock().unwrap().len(), 2);
}

#[tokio::test]
async fn a_post_without_a_key_is_not_repeated_once_it_may_have_applied() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), success(1)]).await;
    gateway.client().request::<Value>(Method::POST, "/v1/admin/x", &()).await.unwrap_err();
    assert_eq!(gateway.requests.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn a_gateway_that_hangs_up_is_passed_over() {
    let (broken, broken_url) = listen().await;
    tokio::spawn(async move { while broken.accept().await.is_ok() {} });
    let healthy = Gateway::start(vec![success(4)]).await;
    let client = Client::builder([&broken_url, &healthy.url]).build().unwrap();
    assert_eq!(client.object("cart", "c").call::<()>("add", &()).await.unwrap().version, 4);
}

#[tokio::test]
async fn a_frozen_site_is_passed_over_whole_and_not_one_timeout_at_a_time() {
    // These accept connections and never read them. Waiting each out would outlast the patience.
    let frozen = futures_util::future::join_all((0..8).map(|_| listen())).await;
    let healthy = Gateway::start(vec![success(4)]).await;
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let urls = frozen.iter().map(|(_, url)| url).chain([&healthy.url]);
        let client = Client::builder(urls).by_lane(4, "shop").protocol(protocol).build().unwrap();
        assert_eq!(client.object("cart", "c").call::<()>("add", &()).await.unwrap().version, 4);
    }
}

#[tokio::test]
async fn a_busy_gateway_that_freezes_is_passed_over_while_calls_are_held_back() {
    let frozen = Gateway::start(vec![busy("not_applied"), NEVER]).await;
    let healthy = Gateway::start(vec![success(4)]).await;
    // Less than one attempt's timeout, so only noticing the silence can save a call.
    let patience = Duration::from_millis(5900);
    let client = Client::builder([&frozen.url, &healthy.url]).patience(patience).build().unwrap();
    let mut crowd = JoinSet::new();
    while healthy.requests.lock().unwrap().is_empty() {
        let client = client.clone();
        crowd.spawn(async move { client.object("cart", "c").read::<()>("items", &()).await });
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert!(crowd.join_all().await.iter().all(Result::is_ok));
}

/// Moves a paused clock by a millisecond for each round of I/O, however long the machine takes.
fn drive_the_clock() {
    tokio::spawn(async {
        loop {
            std::thread::sleep(Duration::from_micros(300));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
}

/// Two gateways, and a client that has learnt how promptly the first one answers.
async fn in_use(protocol: Protocol) -> (Client, [Gateway; 2]) {
    let first = Gateway::start(vec![success(1)]).await;
    let second = Gateway::start(vec![success(2)]).await;
    let client = Client::builder([&first.url, &second.url]).protocol(protocol).build().unwrap();
    for _ in 0..30 {
        assert_eq!(write(&client).await, 1);
        tokio::time::sleep(Duration::from_millis(80)).await;
    }
    first.requests.lock().unwrap().clear();
    (client, [first, second])
}

async fn write(client: &Client) -> u64 {
    client.object("cart", "c").call::<()>("add", &()).await.unwrap().version
}

#[tokio::test(start_paused = true)]
async fn a_prompt_gateway_is_left_as_soon_as_it_freezes_and_used_again_as_soon_as_it_thaws() {
    drive_the_clock();
    let soon = Duration::from_millis(200);
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let (client, [first, second]) = in_use(protocol).await;
        first.frozen.send_replace(true);
        assert_eq!(tokio::time::timeout(soon, write(&client)).await, Ok(2));
        assert_eq!(first.writes(), second.writes());
        assert_eq!(write(&client).await, 2);
        assert_eq!(first.writes().len(), 1);

        first.frozen.send_replace(false);
        tokio::time::sleep(soon).await;
        assert_eq!(write(&client).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_hears_from_no_gateway_repeats_nothing() {
    drive_the_clock();
    let (client, [first, second]) = in_use(Protocol::Http2).await;
    first.frozen.send_replace(true);
    second.frozen.send_replace(true);
    let thaw = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        first.frozen.send_replace(false);
    };
    assert_eq!(tokio::join!(write(&client), thaw).0, 1);
    assert_eq!((first.writes().len(), second.writes().len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_slow_call_stays_at_a_gateway_that_answers_probes() {
    drive_the_clock();
    let first = Gateway::start(vec![NEVER, success(1)]).await;
    let second = Gateway::start(vec![success(2)]).await;
    let client = Client::builder([&first.url, &second.url]).build().unwrap();
    tokio::time::timeout(Duration::from_secs(4), write(&client)).await.unwrap_err();
    assert!(second.requests.lock().unwrap().is_empty());
    assert!(first.requests.lock().unwrap().len() < 10);
}

#[tokio::test]
async fn snapshot_reads_ask_for_the_highest_version_seen_of_that_object() {
    let gateway = Gateway::start(vec![success(9)]).await;
    let client = gateway.client();
    client.object("cart", "mine").call::<()>("add", &()).await.unwrap();
    client.object("cart", "mine").snapshot::<()>("items", &()).await.unwrap();
    client.object("cart", "yours").snapshot::<()>("items", &()).await.unwrap();
    assert_eq!(gateway.headers("roost-min-version"), ["", "9", ""]);
}

#[tokio::test]
async fn ids_and_arguments_stay_text_in_a_url() {
    let gateway = Gateway::start(vec![success(0)]).await;
    let args = json!({"buyer": "a&b=c d"});
    gateway.client().object("queue", "../x?@nyc1").read::<()>("position", &args).await.unwrap();
    assert_eq!(
        gateway.requests.lock().unwrap()[0].uri.path_and_query().unwrap().as_str(),
        "/v1/objects/queue/%2E%2E%2Fx%3F@nyc1/position?roost-args=%7B%22buyer%22%3A%22a%26b%3Dc%20d%22%7D"
    );
}

#[tokio::test]
async fn a_watch_resumes_after_its_last_version_and_never_steps_back() {
    let events = |versions: [u64; 2]| {
        (200, versions.map(|version| format!("data: {}\n\n", success(version).1)).concat())
    };
    let gateway = Gateway::start(vec![events([1, 5]), events([3, 6])]).await;
    let mut watch = gateway.client().object("register", "r").watch::<()>("get", &()).unwrap();
    for version in [1, 5, 6] {
        assert_eq!(watch.next().await.unwrap().version, version);
    }
    assert_eq!(gateway.headers("last-event-id"), ["", "5"]);
}

#[tokio::test]
async fn a_watch_leaves_a_connection_that_has_frozen() {
    let (listener, url) = listen().await;
    let client = Client::builder([url]).build().unwrap();
    let mut watch = client.object("register", "r").watch::<()>("get", &()).unwrap();
    // Sends one event on each connection, and then neither reads it nor closes it.
    tokio::spawn(async move {
        let mut frozen = Vec::new();
        for version in 1.. {
            let socket = listener.accept().await.unwrap().0;
            let mut connection = h2::server::handshake(socket).await.unwrap();
            let (_, mut reply) = connection.accept().await.unwrap().unwrap();
            let mut events = reply.send_response(Response::new(()), false).unwrap();
            events.send_data(format!("data: {}\n\n", success(version).1).into(), false).unwrap();
            assert!(connection.accept().now_or_never().is_none(), "this only flushes");
            frozen.push((connection, events));
        }
    });
    for version in [1, 2] {
        assert_eq!(watch.next().await.unwrap().version, version);
    }
}
