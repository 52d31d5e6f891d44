//! Large bodies count against their caller, so one who hoards them shuts out nobody else.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::select_all;
use http::{Request, Response};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo};
use roost_config::Mode;
use roost_sdk::edge::{self, Edge, Route};
use roost_sdk::{App, Cell, State, class};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

use crate::client::{Client, Io};
use crate::cluster::{Cluster, eventually};
use crate::streams::Socket;
use crate::tokens::{Signer, bearing};

/// With the rest of its answer, a page is just under 1 MiB.
const PAGE_BYTES: usize = (1 << 20) - 1024;
const READ: &str = "/v1/objects/press/p@a/page";
const WRITE: &str = "/v1/objects/press/p@a/print";
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(State)]
pub struct Press {
    printed: Cell<u64>,
}

#[class]
impl Press {
    #[roost(users)]
    pub fn page(&self) -> String {
        "x".repeat(PAGE_BYTES)
    }

    #[roost(users)]
    pub fn print(&mut self) -> String {
        self.printed.update(|printed| *printed += 1);
        self.page()
    }

    pub fn printed(&self) -> u64 {
        self.printed.get()
    }
}

pub fn add_to(app: App) -> App {
    let weigh = |edge: Edge| async move { Ok(edge::json(&edge.request().body().len())) };
    let poster = |_| async { Ok(edge::respond("text/plain", "x".repeat(PAGE_BYTES))) };
    let file = |_| async { Ok(edge::respond("text/plain", &[b'x'; 100_000][..])) };
    let atlas = |_| async { Ok(edge::respond("text/plain", "x".repeat(17 << 20))) };
    app.with_class::<Press>()
        .with_route(Route::get("/atlas").public(), atlas)
        .with_route(Route::post("/ticket").public(), poster)
        .with_route(Route::post("/weigh").public(), weigh)
        .with_route(Route::get("/poster").public(), poster)
        .with_route(Route::get("/linger").public(), |_| std::future::pending())
        .with_route(Route::get("/file").public(), file)
}

struct Shop {
    cluster: Cluster,
    signer: Signer,
}

impl Shop {
    async fn open() -> Self {
        let (mut plan, signer) = (Cluster::plan(Mode::Production, 0.0), Signer::new("ours"));
        plan.config.token_keys = vec![signer.public_key(None)];
        plan.settings[0].limits.user_requests_per_second = 100_000;
        let shop = Self { cluster: plan.launch().await, signer };
        assert_eq!(shop.client("server", "shop").send("POST", WRITE, "").await.status, 200);
        shop
    }

    fn token(&self, role: &str, name: &str) -> String {
        self.signer.sign(role, name, "default", 600)
    }

    fn query(&self, role: &str, name: &str) -> String {
        format!("?access_token={}", self.token(role, name))
    }

    fn client(&self, role: &str, name: &str) -> Client {
        bearing(&self.cluster.client(0), &self.token(role, name))
    }

    async fn begin_upload(&self, path: &str) -> Box<dyn Io> {
        let mut io = self.cluster.client(0).connect().await.unwrap();
        let head = format!("POST {path} HTTP/1.1\r\nhost: a\r\ncontent-length: 2097152\r\n\r\n");
        io.write_all(head.as_bytes()).await.unwrap();
        io.flush().await.unwrap();
        io
    }

    async fn assert_others_are_served(&self) {
        for other in [self.client("server", "shop"), self.client("user", "bob")] {
            assert_eq!(other.send("POST", "/weigh", vec![0; 2 << 20]).await.status, 200);
            assert_eq!(other.get(READ).await.status, 200);
        }
    }
}

/// An HTTP/2 client that hears the head of each answer, and gives no window for its body.
struct NonReader {
    sender: http2::SendRequest<Full<Bytes>>,
    connection: JoinHandle<hyper::Result<()>>,
    unread: Vec<Response<Incoming>>,
}

impl NonReader {
    async fn connect(shop: &Shop) -> Self {
        let io = TokioIo::new(shop.cluster.client(0).connect().await.unwrap());
        let mut builder = http2::Builder::new(TokioExecutor::new());
        let (sender, connection) =
            builder.initial_stream_window_size(0).handshake(io).await.unwrap();
        Self { sender, connection: tokio::spawn(connection), unread: Vec::new() }
    }

    /// How many times the request is answered before it is refused.
    async fn hoard(&mut self, method: &str, path: &str) -> usize {
        for answered in 0..5000 {
            let request = Request::builder().method(method).uri(format!("https://node{path}"));
            let response = self.sender.send_request(request.body(Full::default()).unwrap()).await;
            match response.unwrap() {
                response if response.status() == 429 => return answered,
                response if response.status() == 200 => self.unread.push(response),
                response => panic!("{response:?}"),
            }
        }
        panic!("the node keeps every answer");
    }
}

#[tokio::test]
async fn a_request_that_may_not_be_made_is_refused_before_its_body() {
    let shop = Shop::open().await;
    let ann = shop.query("user", "ann");
    for (path, status) in [
        ("/nothing-here".into(), "404"),
        ("/poster".into(), "405"),
        ("/echo".into(), "401"),
        (format!("/echo{ann}"), "403"),
        (format!("/v1/objects/counter/c/write_note{ann}"), "403"),
    ] {
        let mut line = [0; 12];
        shop.begin_upload(&path).await.read_exact(&mut line).await.unwrap();
        assert_eq!(str::from_utf8(&line[9..]), Ok(status), "{path}");
    }
}

#[tokio::test]
async fn unfinished_uploads_with_no_token_shut_out_nobody() {
    let shop = Shop::open().await;
    let (anonymous, mut uploads) = (shop.cluster.client(0), Vec::new());
    let weigh = async |bytes| anonymous.send("POST", "/weigh", vec![0; bytes]).await.status;
    let fill_the_share = async |uploads: &mut Vec<Box<dyn Io>>| loop {
        match weigh(2 << 20).await {
            200 => {}
            status => break assert_eq!(status, 429),
        }
        let upload = uploads.push_mut(shop.begin_upload("/weigh").await);
        // The node may close any of them to make room.
        let _ = (upload.write_all(&vec![0; (2 << 20) - 8]).await, upload.flush().await);
    };
    // The last upload may be refused too, which leaves room. The share is then filled further.
    eventually("the node closes an upload that has made way", async || {
        fill_the_share(&mut uploads).await;
        eventually("there is room", async || weigh(2 << 20).await == 200).await;
        // One that is refused gets an answer, and one that has made way gets none.
        let mut is_any_closed = false;
        uploads.retain_mut(|upload| {
            let end = upload.read_u8().now_or_never();
            is_any_closed |= matches!(end, Some(Err(_)));
            end.is_none()
        });
        is_any_closed
    })
    .await;
    assert_eq!(anonymous.metric("roost_responses_total{status=\"408\"}").await, 0.0);

    fill_the_share(&mut uploads).await;
    shop.assert_others_are_served().await;
    for path in ["/file", "/metrics", "/poster", "/atlas"] {
        assert_eq!(anonymous.get(path).await.status, 200, "{path}");
    }
    assert_eq!(weigh(500_000).await, 200);
}

#[tokio::test]
async fn a_page_larger_than_its_callers_share_is_served_one_at_a_time() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    assert_eq!(deaf.hoard("GET", "/atlas").await, 1);
    assert_eq!(shop.cluster.client(0).get("/poster").await.status, 200);
}

#[tokio::test]
async fn scrapes_that_are_left_unread_stop_no_other_connections() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    deaf.hoard("GET", "/poster").await;
    deaf.hoard("GET", "/metrics").await;
    let operator = shop.cluster.client(0);
    for _ in 0..3 {
        assert_eq!(operator.get("/metrics").await.status, 200);
    }
}

#[tokio::test]
async fn a_visitor_who_leaves_pages_unread_stops_no_other_visitors_page() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    deaf.hoard("GET", "/poster").await;
    let status = shop.cluster.client(0).get("/poster").await.status;
    assert_eq!(status, 200, "callers with no token have one share for answers");
}

#[tokio::test]
async fn a_visitor_who_leaves_the_answer_to_a_write_unread_stops_no_other_visitors_write() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    assert_eq!(deaf.hoard("POST", "/ticket").await, 17);
    for path in ["/weigh", "/ticket"] {
        assert_eq!(shop.cluster.client(0).send("POST", path, "").await.status, 200, "{path}");
    }
}

/// A visitor opens one connection after another, and hoards on each, until a new one is refused at once.
async fn hoard_on_many_connections(shop: &Shop, method: &str, path: &str) -> Vec<NonReader> {
    let mut connections = Vec::new();
    for _ in 0..40 {
        if connections.push_mut(NonReader::connect(shop).await).hoard(method, path).await == 0 {
            break;
        }
    }
    connections
}

#[tokio::test]
async fn pages_left_unread_on_many_connections_stop_nobody_at_the_same_address() {
    let shop = Shop::open().await;
    let mut connections = hoard_on_many_connections(&shop, "GET", "/poster").await;
    assert_eq!(connections.len(), 40, "the last was refused its first page");
    assert_eq!(shop.cluster.client(0).get("/poster").await.status, 200);
    let _ = timeout(PATIENCE, &mut connections[0].connection).await.expect("the node closes it");
}

#[tokio::test]
async fn nor_do_the_answers_to_writes() {
    let shop = Shop::open().await;
    let connections = hoard_on_many_connections(&shop, "POST", "/ticket").await;
    assert_eq!(connections.len(), 40, "the last was refused its first write");
    assert_eq!(shop.cluster.client(0).send("POST", "/ticket", "").await.status, 200);
}

#[tokio::test]
async fn nor_does_a_page_that_is_larger_than_the_share() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    assert_eq!(deaf.hoard("GET", "/atlas").await, 1);
    assert_eq!(shop.cluster.client(0).get("/atlas").await.status, 200);
}

#[tokio::test]
async fn a_route_whose_runs_take_all_of_a_nodes_places_stops_no_other() {
    let (shop, mut waiting, mut connections) = (Shop::open().await, JoinSet::new(), Vec::new());
    for _ in 0..110 {
        let sender = &mut connections.push_mut(NonReader::connect(&shop).await).sender;
        for _ in 0..100 {
            let request = Request::get("https://node/linger").body(Full::default()).unwrap();
            waiting.spawn(sender.send_request(request));
        }
    }
    while waiting.join_next().await.expect("one is refused").unwrap().unwrap().status() != 429 {}
    assert_eq!(shop.cluster.client(0).get("/file").await.status, 200);
}

#[tokio::test]
async fn each_caller_keeps_only_its_share_of_answers_unread() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    assert_eq!(deaf.hoard("GET", "/poster").await, 16);
    assert_eq!(deaf.hoard("GET", &format!("{READ}{}", shop.query("user", "ann"))).await, 16);
    assert_eq!(deaf.hoard("GET", &format!("{READ}{}", shop.query("server", "batch"))).await, 128);
    shop.assert_others_are_served().await;
}

#[tokio::test]
async fn an_http2_client_that_takes_nothing_is_closed_and_gets_its_share_back() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    deaf.hoard("GET", &format!("{READ}{}", shop.query("user", "ann"))).await;
    let _ = timeout(PATIENCE, &mut deaf.connection).await.expect("the node closes it");
    let ann = shop.client("user", "ann");
    eventually("her answers are freed", async || ann.get(READ).await.status == 200).await;
}

#[tokio::test]
async fn a_caller_who_leaves_the_answers_to_writes_unread_is_refused_before_the_next_applies() {
    let shop = Shop::open().await;
    let mut deaf = NonReader::connect(&shop).await;
    assert_eq!(deaf.hoard("POST", &format!("{WRITE}{}", shop.query("user", "ann"))).await, 17);
    let refused = shop.client("user", "ann").send("POST", WRITE, "").await;
    assert_eq!(refused.refusal(), (429, "overloaded"));
    assert_eq!(refused.json["outcome"], "not_applied");
    let printed = shop.client("server", "shop").get("/v1/objects/press/p@a/printed").await;
    assert_eq!(printed.result(), 1 + 17);
    assert_eq!(shop.client("user", "bob").send("POST", WRITE, "").await.status, 200);
}

#[tokio::test]
async fn answers_that_wait_for_a_slow_websocket_count_against_its_caller() {
    const CALLS: usize = 48;
    let shop = Shop::open().await;
    let mut slow = Socket::open(&shop.cluster.client(0), &shop.query("user", "ann")).await;
    let call =
        |id| json!({"id": id, "op": "call", "class": "press", "object": "p@a", "method": "page"});
    let frames = (0..CALLS).flat_map(|id| {
        let text = call(id).to_string().into_bytes();
        [vec![0x81, 0x80 | text.len() as u8, 0, 0, 0, 0], text].concat()
    });
    let ann = shop.client("user", "ann");
    let answers = async || {
        let count = async |status| {
            ann.metric(&format!("roost_responses_total{{status=\"{status}\"}}")).await
        };
        count(200).await + count(429).await
    };
    let before = answers().await;
    slow.send_raw(&Vec::from_iter(frames)).await;
    eventually("each answer is judged, though none is read", async || {
        answers().await >= before + CALLS as f64
    })
    .await;
    shop.assert_others_are_served().await;

    let mut pages = 0;
    for _ in 0..CALLS {
        let answer = slow.next().await;
        match answer["result"].as_str() {
            Some(page) => pages += usize::from(page.len() == PAGE_BYTES),
            None => assert_eq!(answer["error"]["code"], "overloaded"),
        }
    }
    assert!((1..=32).contains(&pages), "{pages} are more than her share and the kernel's buffers");
    eventually("her answers are freed", async || ann.get(READ).await.status == 200).await;
}

#[tokio::test]
async fn unfinished_websocket_messages_count_against_their_caller_and_whole_ones_are_freed() {
    let shop = Shop::open().await;
    let (client, ann) = (shop.cluster.client(0), shop.query("user", "ann"));
    let mut prompt = Socket::open(&client, &ann).await;
    for id in 0..20 {
        prompt.send_text(&format!(r#"{{"id":{id},"op":"ping"}}{}"#, " ".repeat(1 << 20))).await;
        assert_eq!(prompt.next().await, json!({"id": id}));
    }

    let header = [&[0x81, 0xff][..], &(2u64 << 20).to_be_bytes(), &[0; 4]].concat();
    let mut sockets = Vec::new();
    for _ in 0..9 {
        let mut socket = Socket::open(&client, &ann).await;
        socket.send_raw(&[&header[..], &vec![b' '; (2 << 20) - 8]].concat()).await;
        sockets.push(socket);
    }
    let first_closed = select_all(sockets.iter_mut().map(|it| Box::pin(it.close_code())));
    assert_eq!(timeout(PATIENCE, first_closed).await.unwrap().0, Some(1013));
    shop.assert_others_are_served().await;
}

#[tokio::test]
async fn a_websocket_keeps_no_memory_of_a_large_message_and_loses_none_that_follow() {
    const SOCKETS: usize = 150;
    let shop = Shop::open().await;
    let (client, ann) = (shop.cluster.client(0), shop.query("user", "ann"));
    let ping = |id: u64, bytes: usize| {
        let mut text = json!({"id": id, "op": "ping"}).to_string().into_bytes();
        text.resize(bytes, b' ');
        [&[0x81, 0xff][..], &(bytes as u64).to_be_bytes(), &[0; 4], &text].concat()
    };
    let pings = [ping(0, 100_000), ping(1, 2 << 20), ping(2, 50)].concat();
    let resident = async || client.metric("process_resident_memory_bytes").await;
    let (before, mut sockets) = (resident().await, Vec::new());
    for _ in 0..SOCKETS {
        let mut socket = Socket::open(&client, &ann).await;
        socket.send_raw(&pings).await;
        for id in 0..3 {
            assert_eq!(socket.next().await, json!({"id": id}));
        }
        sockets.push(socket);
    }
    let grown = resident().await - before;
    assert!(before > 0.0 && grown < (SOCKETS << 20) as f64, "it grew by {grown} bytes");
}
