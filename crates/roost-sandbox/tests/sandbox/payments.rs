//! A deployed app and a mock bank on the loopback address: kept connections, and limits on effects.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use http::{Request, Response};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::server::conn::http1::Builder;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use roost_client::{Client, Method, Protocol};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::deployment::{Cluster, until};

const SHOP: &str = r#"
    import { app, callback, cell, effect, read, route, t, write } from "roost-sdk";
    const args = { url: t.string() };
    const pay = effect({ name: "pay", args, returns: t.boolean(), maxAtOnce: 2 }, async ({ url }) =>
      (await fetch(url, { method: "POST" })).ok);
    class Till {
      count = cell(t.int(), 0);
      get = read({}, () => this.count.get());
      paid = callback({ outcome: t.boolean() }, () => this.count.set(this.count.get() + 1));
      order = write({ args }, (args, turn) => void turn.run(pay, args, this.paid));
    }
    const ask = route({ method: "POST", path: "/ask" }, async (request) => {
      const answer = fetch(await request.json(), { method: "POST" });
      return Response.json(await answer.then((it) => it.text(), String));
    });
    const tell = route({ method: "POST", path: "/tell" }, async (request) => {
      fetch(await request.json());
      return Response.json("sent");
    });
    const look = route({ method: "POST", path: "/look" }, async (request) =>
      Response.json(await fetch(await request.json()).then((it) => it.text(), String)));
    export default app({ classes: { till: Till }, effects: [pay], routes: [ask, tell, look], hosts: ["localhost"] });
"#;

#[derive(Default)]
struct Seen {
    /// Of each request, with the number of its connection.
    paths: Vec<(String, usize)>,
    open: usize,
    most_open: usize,
}

/// It answers with the request's `User-Agent` and `Accept`, but hangs up on one for `/drop`.
async fn bank() -> (String, Arc<Mutex<Seen>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://localhost:{}", listener.local_addr().unwrap().port());
    let seen = Arc::<Mutex<Seen>>::default();
    let answer = async |seen: Arc<Mutex<Seen>>, connection, request: Request<Incoming>| {
        {
            let mut seen = seen.lock().unwrap();
            seen.paths.push((request.uri().path().into(), connection));
            seen.open += 1;
            seen.most_open = seen.most_open.max(seen.open);
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
        seen.lock().unwrap().open -= 1;
        let [agent, accept] = ["user-agent", "accept"].map(|it| &request.headers()[it]);
        let body = Full::<Bytes>::from(format!("{agent:?} {accept:?}"));
        if request.uri() == "/drop" { Err("on purpose") } else { Ok(Response::new(body)) }
    };
    let all = Arc::clone(&seen);
    tokio::spawn(async move {
        for connection in 0.. {
            let (socket, seen) = (listener.accept().await.unwrap().0, Arc::clone(&all));
            let service = service_fn(move |it| answer(Arc::clone(&seen), connection, it));
            tokio::spawn(Builder::new().serve_connection(TokioIo::new(socket), service));
        }
    });
    (url, seen)
}

async fn post(client: &Client, route: &str, url: String) -> String {
    client.request(Method::POST, route, &url).await.unwrap()
}

async fn shop() -> (Cluster, Client) {
    let cluster = Cluster::start_production(r#"private_hosts = ["localhost"]"#).await;
    cluster.deploy(SHOP, &[]).await.unwrap();
    let client = cluster.client_of(&["server", "shop"], Protocol::Auto).await;
    (cluster, client)
}

#[tokio::test]
async fn a_read_that_crosses_the_closing_of_a_kept_connection_is_sent_once_more() {
    let ((url, seen), (cluster, client)) = (bank().await, shop().await);
    until("two requests share a connection", async || {
        post(&client, "/look", format!("{url}/first")).await;
        assert!(post(&client, "/look", format!("{url}/drop")).await.contains("fetch failed"));
        let paths = std::mem::take(&mut seen.lock().unwrap().paths);
        let is_kept = paths[0].1 == paths[1].1;
        assert!(!is_kept || paths.len() == 3 && paths[2].1 > paths[1].1, "{paths:?}");
        is_kept
    })
    .await;
    cluster.stop().await;
}

#[tokio::test]
async fn a_kept_connection_repeats_no_request_and_obeys_a_change_of_private_hosts() {
    let ((url, seen), (cluster, client)) = (bank().await, shop().await);
    let ask = async |path: &str| post(&client, "/ask", format!("{url}{path}")).await;
    let paths = || std::mem::take(&mut seen.lock().unwrap().paths);
    until("two requests share a connection", async || {
        assert_eq!(ask("/first").await, r#""roost" "*/*""#);
        assert!(ask("/drop").await.contains("fetch failed"));
        let [(_, first), (_, second)] = paths().try_into().expect("each is sent once");
        first == second
    })
    .await;

    post(&client, "/tell", format!("{url}/unawaited")).await;
    until("a fetch outlasts its route", async || !paths().is_empty()).await;

    ask("/kept").await;
    cluster.run(&["set", "private_hosts", "bank.test", "--tenant", "default"]).await.unwrap();
    until("the host is closed", async || ask("/kept").await.contains("`private_hosts`")).await;
    paths();
    assert!(ask("/closed").await.contains("`private_hosts`"));
    assert_eq!(paths(), []);
    cluster.stop().await;
}

#[tokio::test]
async fn a_rush_of_orders_reaches_the_bank_two_at_a_time() {
    let ((url, seen), (cluster, client)) = (bank().await, shop().await);
    let (till, order) = (client.object("till", "t"), json!({"url": url}));
    till.call::<Value>("order", &order).await.unwrap();
    cluster.run(&["move", "till", "t", &cluster.nodes[0].site, "--pin"]).await.unwrap();
    let paid = async || till.read::<u32>("get", &()).await.unwrap().result;
    until("the first is paid", async || paid().await == 1).await;

    let orders = join_all((0..30).map(async |_| till.call::<Value>("order", &order).await)).await;
    assert!(orders.iter().all(Result::is_ok));
    until("all are paid", async || paid().await == 31).await;
    assert_eq!(seen.lock().unwrap().most_open, 2);
    cluster.stop().await;
}
