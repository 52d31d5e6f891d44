//! A purchase can be followed through its spans, and no collector can hold up a node.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use bytes::Bytes;
use futures_util::future::join_all;
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use roost_client::Method;
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::deployment::{Cluster, until};

const CALLERS_SPAN: u64 = 0x00f0_67aa_0ba9_02b7;
const SHOP: &str = r#"
    import { app, callback, effect, Refusal, route, t, table, write } from "roost-sdk";
    const charge = effect({ name: "charge", args: { card: t.string() }, returns: t.boolean() }, async ({ card }) => {
      return (await fetch(`BANK/charges/${card}`, { method: "POST" })).ok;
    });
    class Wallet {
      tickets = table(t.int(), t.int());
      add = write({ allow: "internal" }, (_, turn) => turn.setTimer("x", Date.now(), this.tell, {}));
      tell = write({ allow: "internal" }, () => this.tickets.set(1, 1));
      fill = write({}, (_, turn) => { for (let i = 0; i < 50; i++) turn.send(Wallet, turn.id).tell({}); });
    }
    class Order {
      buy = write({ args: { card: t.string() } }, ({ card }, turn) => {
        if (card === "card-stolen") throw new Refusal("declined", card);
        if (card === "card-odd") throw new Error(card);
        turn.run(charge, { card }, this.charged, {});
      });
      charged = callback({ outcome: t.boolean() }, (_, turn) => turn.send(Wallet, turn.id).add({}));
    }
    const buy = route({ method: "POST", path: "/buy/{id}" }, async (request, edge) => {
      await edge.object(Order, edge.params.id).buy({ card: "card-4242" });
      return Response.json("bought");
    });
    export default app({
      classes: { order: Order, wallet: Wallet }, effects: [charge], routes: [buy], hosts: ["127.0.0.1"],
    });
"#;

/// A collector and a bank, on loopback.
#[derive(Default)]
struct Outside {
    spans: Vec<Span>,
    /// The `traceparent` of each charge.
    charges: Vec<Option<String>>,
}

struct Shop {
    cluster: Cluster,
    url: String,
    outside: Arc<Mutex<Outside>>,
}

impl Shop {
    async fn open() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let outside = Arc::<Mutex<Outside>>::default();
        let shared = Arc::clone(&outside);
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let outside = Arc::clone(&shared);
                let service = service_fn(move |request| answer(Arc::clone(&outside), request));
                let server = hyper::server::conn::http1::Builder::new();
                tokio::spawn(server.serve_connection(TokioIo::new(socket), service));
            }
        });
        let cluster = Cluster::start(&[]).await;
        cluster.deploy(&SHOP.replace("BANK", &url), &[]).await.unwrap();
        Self { cluster, url, outside }
    }

    async fn record(&self, path: &str, one_in: &str) {
        self.cluster.run(&["set", "trace_one_in", one_in]).await.unwrap();
        self.cluster
            .run(&["set", "trace_collector", &format!("{}{path}", self.url)])
            .await
            .unwrap();
    }

    async fn buy(&self, order: &str, traceparent: Option<String>) {
        let mut request = Request::post(format!("{}/buy/{order}", self.cluster.nodes[0].url));
        if let Some(traceparent) = traceparent {
            request = request.header("traceparent", traceparent);
        }
        let client = hyper_util::client::legacy::Client::builder(TokioExecutor::new()).build_http();
        let answer = client.request(request.body(Full::<Bytes>::default()).unwrap()).await;
        assert_eq!(answer.unwrap().status(), 200);
    }

    /// Buys, and returns what the bank was told.
    async fn pay(&self, order: &str, traceparent: Option<String>) -> Option<String> {
        self.buy(order, traceparent).await;
        until("the card is charged", async || !self.outside.lock().unwrap().charges.is_empty())
            .await;
        self.outside.lock().unwrap().charges.pop().unwrap()
    }

    fn spans_of(&self, trace: u128) -> Vec<Span> {
        let spans = &self.outside.lock().unwrap().spans;
        spans.iter().filter(|it| it.trace_id == trace.to_be_bytes()).cloned().collect()
    }

    /// Waits until the trace has just the spans of a purchase, each under its cause.
    async fn until_purchase_is_whole(&self, trace: u128, parent: &[u8]) {
        let expected = BTreeSet::from([
            ("POST /buy/{id}", "the caller"),
            ("call order.buy", "POST /buy/{id}"),
            ("turn order.buy", "call order.buy"),
            ("commit", "call order.buy"),
            ("effect charge", "turn order.buy"),
            ("fetch POST", "effect charge"),
            ("callback order.charged", "turn order.buy"),
            ("message wallet.add", "callback order.charged"),
            ("timer wallet.tell", "message wallet.add"),
        ]);
        until("the purchase's spans have come", async || {
            let spans = self.spans_of(trace);
            let mut names = BTreeMap::from_iter(spans.iter().map(|it| (&*it.span_id, &*it.name)));
            names.insert(parent, "the caller");
            let parent_of = |span: &Span| names.get(&*span.parent_span_id).copied().unwrap_or("?");
            BTreeSet::from_iter(spans.iter().map(|it| (&*it.name, parent_of(it)))) == expected
        })
        .await;
    }

    /// The sum over all nodes.
    async fn metric(&self, name: &str) -> u64 {
        let mut sum = 0;
        for node in &self.cluster.nodes {
            let client = roost_client::Client::builder([&node.url]).build().unwrap();
            let page = client.request_bytes(Method::GET, "/metrics", &()).await.unwrap();
            let value = str::from_utf8(&page).unwrap().lines().find_map(|it| it.strip_prefix(name));
            sum += value.unwrap().trim().parse::<u64>().unwrap();
        }
        sum
    }
}

async fn answer(
    outside: Arc<Mutex<Outside>>,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let (head, body) = request.into_parts();
    let body = body.collect().await.unwrap().to_bytes();
    match head.uri.path() {
        "/silent" => std::future::pending().await,
        "/v1/traces" => {
            assert_eq!(head.headers["content-type"], "application/x-protobuf");
            let nodes = ExportTraceServiceRequest::decode(body).unwrap().resource_spans;
            let spans = nodes.into_iter().flat_map(|it| it.scope_spans).flat_map(|it| it.spans);
            outside.lock().unwrap().spans.extend(spans);
        }
        _ => {
            let header = head.headers.get("traceparent").map(|it| it.to_str().unwrap().into());
            outside.lock().unwrap().charges.push(header);
        }
    }
    Ok(Response::default())
}

fn header(trace: u128, flags: &str) -> String {
    format!("00-{trace:032x}-{CALLERS_SPAN:016x}-{flags}")
}

#[tokio::test]
async fn each_purchase_is_one_tree_of_spans_that_reaches_the_bank_and_shows_no_argument() {
    let shop = Shop::open().await;
    shop.record("/v1/traces", "0").await;
    let buy = async |trace| shop.buy(&format!("o{trace}"), Some(header(trace, "01"))).await;
    join_all((1..=8).map(buy)).await;
    for trace in 1..=8 {
        shop.until_purchase_is_whole(trace, &CALLERS_SPAN.to_be_bytes()).await;
        let fetch = shop.spans_of(trace).into_iter().find(|it| it.name == "fetch POST").unwrap();
        let id = u64::from_be_bytes(fetch.span_id.try_into().unwrap());
        let told = Some(format!("00-{trace:032x}-{id:016x}-01"));
        assert!(shop.outside.lock().unwrap().charges.contains(&told));
    }

    for (trace, card, code, is_error) in
        [(9, "card-stolen", "declined", false), (10, "card-odd", "handler_failed", true)]
    {
        let (header, args) = (header(trace, "01"), json!({"card": card}));
        let order = shop.cluster.client.object("order", "o\"\\{9}").traced(&header);
        order.call_once::<Value>(card, "buy", &args).await.unwrap_err();
        let spans = || shop.spans_of(trace).into_iter().filter(|it| it.name.ends_with("order.buy"));
        until("the call and its turn have come", async || spans().count() >= 2).await;
        for span in spans() {
            let attributes = format!("{:?}", span.attributes);
            assert!(
                attributes.contains(code) && attributes.contains(r#"order/o\"\\{9}"#),
                "{span:?}"
            );
            assert_eq!(span.status.is_some(), is_error);
        }
    }
    let spans = shop.outside.lock().unwrap().spans.clone();
    assert!(!format!("{spans:?}").contains("card-"));
    assert!(spans.iter().all(|it| it.start_time_unix_nano <= it.end_time_unix_nano));
    shop.cluster.stop().await;
}

#[tokio::test]
async fn a_callers_choice_holds_and_the_node_samples_the_rest() {
    let shop = Shop::open().await;
    assert_eq!(shop.pay("a", None).await, None);
    assert_eq!(shop.pay("b", Some(header(1, "01"))).await, Some(header(1, "01")));

    shop.record("/v1/traces", "1").await;
    assert_eq!(shop.pay("c", Some(header(2, "00"))).await, Some(header(2, "00")));
    // As a gateway marks what it records.
    assert_eq!(shop.pay("d", Some(header(3, "00+40"))).await, Some(header(3, "00")));
    for (order, sent) in [("e", None), ("f", Some("no header".into()))] {
        let told = shop.pay(order, sent).await.unwrap();
        shop.until_purchase_is_whole(u128::from_str_radix(&told[3..35], 16).unwrap(), &[]).await;
    }
    assert!((1..=3).all(|trace| shop.spans_of(trace).is_empty()));

    shop.cluster.run(&["set", "trace_collector", "none"]).await.unwrap();
    assert_eq!(shop.pay("g", None).await, None);
    shop.cluster.stop().await;
}

#[tokio::test]
async fn callers_who_all_ask_to_be_recorded_get_a_hundred_traces_a_second() {
    let shop = Shop::open().await;
    shop.record("/v1/traces", "0").await;
    let client = roost_client::Client::builder([&shop.cluster.nodes[0].url]).build().unwrap();
    let began = Instant::now();
    let read = async |trace| {
        let header = header(trace, "01");
        client.object("register", "r").traced(&header).read::<Value>("get", &()).await.unwrap();
    };
    for round in 0..20 {
        join_all((1..=100).map(|it| read(round * 100 + it))).await;
    }
    let most = 100 + began.elapsed().as_millis() / 10;
    // The queue is in order, so this one's spans come last.
    until("a last trace has come", async || {
        read(u128::MAX).await;
        shop.spans_of(u128::MAX).iter().any(|it| it.name == "call register.get")
    })
    .await;
    let recorded = (1..=2000).filter(|&trace| !shop.spans_of(trace).is_empty()).count();
    assert!((100..=most).contains(&(recorded as u128)), "{recorded} of at most {most}");
    shop.cluster.stop().await;
}

#[tokio::test]
async fn a_silent_collector_costs_only_spans_and_they_are_counted() {
    let shop = Shop::open().await;
    shop.record("/silent", "1").await;
    let wallet = shop.cluster.client.object("wallet", "w");
    until("more spans are dropped than a queue holds", async || {
        for _ in 0..20 {
            wallet.call::<Value>("fill", &()).await.unwrap();
        }
        shop.metric("roost_spans_dropped_total").await > 5000
    })
    .await;
    assert_eq!(shop.metric("roost_spans_sent_total").await, 0);

    shop.record("/v1/traces", "0").await;
    until("spans flow again", async || shop.metric("roost_spans_sent_total").await > 0).await;
    shop.cluster.stop().await;
}
