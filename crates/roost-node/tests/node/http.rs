//! Calls over HTTP, sound and otherwise.

use futures_util::future::join_all;
use roost_config::Mode;
use rustls::{HandshakeKind, NamedGroup};
use serde_json::json;
use tokio::net::TcpStream;

use crate::client::Client;
use crate::cluster::Cluster;

#[tokio::test]
async fn a_write_through_one_node_is_read_through_another_in_either_protocol() {
    let cluster = Cluster::start().await;
    let (here, there) = (cluster.client(0), cluster.client(1).over_http2());
    let id = here.send("POST", "/v1/ids", "").await.json["id"].as_str().unwrap().to_owned();
    assert!(id.ends_with("@a"));

    let keyed = |client: &Client| client.with("idempotency-key", "once");
    assert_eq!(keyed(&here).add(&id, 5).await, 5);
    assert_eq!(keyed(&there).add(&id, 5).await, 5);
    let respelled = keyed(&here).call(&format!("{id}/add"), r#"{ "amount": 5 }"#).await;
    assert_eq!(respelled.result(), 5);
    let reused = keyed(&here).call(&format!("{id}/add"), r#"{"amount":6}"#).await;
    assert_eq!(reused.refusal(), (422, "key_reused"));

    let read = there.read(&format!("{id}/total")).await;
    assert_eq!(read.result(), 5);
    assert!(read.headers.contains_key("roost-owner"));
    assert!(httpdate::parse_http_date(read.header("date")).is_ok());
    assert!(read.headers["server-timing"].to_str().unwrap().contains("commit;dur="));
    let snapshot =
        there.with("roost-read", "snapshot").with("roost-min-version", &read.json["version"]);
    assert_eq!(snapshot.read(&format!("{id}/total")).await.json, read.json);
    for reader in [here.clone(), there.with("roost-read", "snapshot")] {
        let early = reader.with("roost-min-version", 1000).read(&format!("{id}/total")).await;
        assert_eq!(early.refusal(), (422, "no_such_version"));
    }
    assert_eq!(here.read("x/greet?name=007+%26%20co").await.result(), "hello 007 & co");

    let refused = here.call(&format!("{id}/add"), json!({ "amount": u64::MAX }).to_string()).await;
    assert_eq!(refused.refusal(), (409, "overflow"));
    assert_eq!(refused.json["version"], read.json["version"]);
    assert_eq!(refused.headers["content-type"], "application/problem+json");

    let deleted = there.send("DELETE", &format!("/v1/objects/counter/{id}"), "").await;
    assert_eq!(deleted.status, 200);
    assert_eq!(here.read(&format!("{id}/total")).await.result(), 0);
}

#[tokio::test]
async fn a_head_request_gets_a_length_and_no_body_in_either_protocol() {
    let cluster = Cluster::start().await;
    for client in [cluster.client(0), cluster.client(0).over_http2()] {
        for path in ["/healthz", "/v1/objects/counter/c/total", "/v1/nowhere"] {
            let (head, get) = (client.send("HEAD", path, "").await, client.get(path).await);
            assert_eq!((head.status, &*head.text), (get.status, ""));
            assert_eq!(head.headers["content-length"], get.headers["content-length"]);
        }
    }
}

#[tokio::test]
async fn an_admin_call_reads_its_body_as_any_other_call_does() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let broken = client.send("PUT", "/v1/admin/summaries", "[").await;
    assert_eq!(broken.refusal(), (400, "bad_json"));
    let saved_on_windows = client.send("PUT", "/v1/admin/summaries", "\u{feff}[]\r\n").await;
    assert_eq!((saved_on_windows.status, saved_on_windows.json), (200, json!([])));
}

#[tokio::test]
async fn bad_input_gets_its_own_error_and_changes_nothing() {
    let cluster = Cluster::start().await;
    let (deep, huge) = ("[".repeat(100_000), "x".repeat(8 << 20));
    let too_deep = format!(r#"{{"note":{deep}{}}}"#, "]".repeat(100_000));
    let long_id = format!("counter/{}/total", "x".repeat(257));
    let cases = [
        ("POST", "counter/c/add", r#"{"amount":"#, 400, "bad_json"),
        ("POST", "counter/c/add", r#"{"amount":1} and more"#, 400, "bad_json"),
        ("POST", "counter/c/add", &deep, 400, "bad_json"),
        ("POST", "counter/c/write_note", &too_deep, 422, "bad_arguments"),
        ("POST", "counter/c/add", r#"{"amount":"1"}"#, 422, "bad_arguments"),
        ("POST", "counter/c/add", r#"{"amount":1,"amuont":1}"#, 422, "bad_arguments"),
        ("POST", "counter/c/add", "", 422, "bad_arguments"),
        ("POST", "counter/c/add", &huge, 413, "too_large"),
        ("POST", "counter/c/subtract", &huge, 404, "no_such_method"),
        ("POST", "counter/c/on_doubled", "", 404, "no_such_method"),
        ("POST", "abacus/c/add", "", 404, "no_such_class"),
        ("GET", "counter/c/add?amount=1", "", 405, "not_read_only"),
        ("PUT", "counter/c/add", "", 405, "wrong_method"),
        ("GET", "counter/c/total/", "", 404, "not_found"),
        ("GET", "counter//total", "", 400, "bad_id"),
        ("GET", "counter/new%0Aline/total", "", 400, "bad_id"),
        ("GET", "counter/%FF/total", "", 400, "bad_path"),
        ("GET", &long_id, "", 400, "bad_id"),
    ];
    for client in [cluster.client(0), cluster.client(0).over_http2()] {
        for (method, path, body, status, code) in cases {
            let reply = client.send(method, &format!("/v1/objects/{path}"), body.to_owned()).await;
            assert_eq!(reply.refusal(), (status, code), "{method} {path} {body:.40}");
            assert_eq!(reply.json["outcome"], "not_applied");
        }
        for (name, value) in
            [("roost-read", "stale"), ("roost-min-version", "-1"), ("idempotency-key", "")]
        {
            assert_eq!(client.with(name, value).call("c/add", r#"{"amount":1}"#).await.status, 400);
        }
        assert_eq!(client.call("c/write_note", &b"{\"note\":\"\xff\"}"[..]).await.status, 400);
    }
    let padded = cluster.client(0).with("padding", "x".repeat(66_000));
    assert_eq!(padded.read("c/total").await.status, 431);
    assert_eq!(cluster.metric("roost_births_total").await, 1.0, "only the ledger, for the build");

    let as_an_editor_saves_it = "\u{feff}{\r\n  \"amount\": 2\r\n}\r\n";
    assert_eq!(cluster.client(0).call("c/add", as_an_editor_saves_it).await.result(), 2);
}

#[tokio::test]
async fn large_calls_and_replies_cross_links_whole() {
    let cluster = Cluster::start().await;
    let (client, note) = (cluster.client(1), "x".repeat(1 << 20));
    client.call("c@a/write_note", json!({ "note": note }).to_string()).await.result();
    for reply in join_all((0..4).map(|_| client.read("c@a/note"))).await {
        assert!(*reply.result() == note);
    }
}

#[tokio::test]
async fn only_listed_origins_may_call_from_a_browser() {
    let mut plan = Cluster::plan(Mode::Dev, 0.0);
    plan.settings[0].cors_origins = vec!["https://shop.example".into()];
    let cluster = plan.launch().await;
    let from = |origin: &str| cluster.client(0).with("origin", origin);

    let asking = from("https://shop.example")
        .with("access-control-request-method", "POST")
        .with("access-control-request-headers", "idempotency-key");
    let allowed = asking.send("OPTIONS", "/v1/objects/counter/c/add", "").await;
    assert_eq!(allowed.status, 204);
    assert_eq!(allowed.headers["access-control-allow-origin"], "https://shop.example");
    assert_eq!(allowed.headers["access-control-allow-headers"], "idempotency-key");

    let stranger = from("https://shop.example.net").call("c/add", r#"{"amount":9}"#).await;
    assert_eq!(stranger.refusal(), (403, "origin_refused"));
    assert_eq!(from("https://shop.example").add("c", 1).await, 1);
    assert_eq!(from(&cluster.config.addresses[3].url).add("c", 1).await, 2);

    let served_by = |host| from(&format!("http://{host}")).with("host", host);
    assert_eq!(served_by("localhost:7100").add("c", 1).await, 3);
    let rebound = served_by("rebound.example:7100").call("c/add", r#"{"amount":9}"#).await;
    assert_eq!(rebound.refusal(), (403, "origin_refused"));
}

#[tokio::test]
async fn a_page_may_read_every_header_of_a_reply() {
    let cluster = Cluster::start().await;
    let page = cluster.client(0).with("origin", &cluster.config.addresses[3].url);
    let page = page.with("accept", "Text/Event-Stream; Heartbeats=on");
    for (method, names) in
        [("total", ["roost-heartbeats", "roost-time"]), ("add", ["allow", "roost-time"])]
    {
        let reply = page.open("GET", &format!("/v1/objects/counter/c/{method}"), "".into()).await;
        let exposed = reply.headers()["access-control-expose-headers"].to_str().unwrap();
        assert!(names.iter().all(|name| exposed.contains(name)), "{exposed}");
    }
}

#[tokio::test]
async fn https_agrees_its_keys_by_x25519_in_one_round_trip() {
    let cluster = Cluster::plan(Mode::Production, 0.0).launch().await;
    let Client { address, tls, .. } = cluster.client(0);
    let socket = TcpStream::connect(address).await.unwrap();
    let stream = tls.unwrap().connect(address.ip().into(), socket).await.unwrap();
    let (_, session) = stream.get_ref();
    let group = session.negotiated_key_exchange_group().unwrap().name();
    assert_eq!((group, session.handshake_kind()), (NamedGroup::X25519, Some(HandshakeKind::Full)));
}

#[tokio::test]
async fn a_key_is_the_same_with_and_without_quotes() {
    let cluster = Cluster::start().await;
    let keyed = |key: &str| cluster.client(0).with("idempotency-key", key);
    let long = "k".repeat(256);
    let spellings = [["k1", r#""k1""#], [r#""a\\\"b""#, r#"a\"b"#], [&long, &format!("{long:?}")]];
    for (total, spellings) in (1..).zip(spellings) {
        for key in spellings {
            assert_eq!(keyed(key).add("c@a", 1).await, total, "{key}");
        }
    }
    assert_eq!(keyed(r#""\"k2\"""#).add("c@a", 1).await, 4);
    assert_eq!(keyed(r#""k2""#).add("c@a", 1).await, 5, "a key that is quoted twice is another");
    assert_eq!(keyed(r#""""#).call("c@a/add", r#"{"amount":1}"#).await.refusal(), (400, "bad_key"));
}

#[tokio::test]
async fn one_key_does_not_cover_two_numbers_that_round_alike() {
    let cluster = Cluster::start().await;
    let keyed = cluster.client(0).with("idempotency-key", "k");
    let write = |number| keyed.call("c@a/write_number", format!(r#"{{"note":{number}}}"#));
    write("100000000000000000001").await.result();
    write("1.00000000000000000001e20").await.result();
    assert_eq!(write("100000000000000000002").await.refusal(), (422, "key_reused"));
}

#[tokio::test]
async fn no_cache_may_keep_a_reply_unless_its_handler_says_so() {
    let cluster = Cluster::start().await;
    let client = cluster.client(0);
    let paths = "/v1/objects/counter/c/total /v1/objects/abacus/c/total /v1/admin/objects/counter/c \
        /v1/admin/node /v1/cluster /v1/openapi.json /healthz /metrics /console /nowhere /total/c";
    for path in paths.split(' ') {
        for method in ["GET", "HEAD"] {
            let reply = client.send(method, path, "").await;
            assert_eq!(reply.header("cache-control"), "no-store", "{method} {path}");
        }
    }
    assert_eq!(client.get("/logo").await.header("cache-control"), "max-age=60");
}

#[tokio::test]
async fn a_compressed_body_is_refused_as_such() {
    /// `{}`
    const GZIPPED: &[u8] = b"\x1f\x8b\x08\0\0\0\0\0\0\x03\xab\xae\x05\0\x43\xbf\xa6\xa3\x02\0\0\0";
    let cluster = Cluster::start().await;
    let client = cluster.client(0).with("content-encoding", "gzip");
    for (method, path) in [
        ("POST", "/v1/objects/counter/c/add"),
        ("QUERY", "/v1/objects/counter/c/total"),
        ("PUT", "/v1/placement/counter/c"),
        ("PUT", "/v1/admin/summaries"),
        ("PUT", "/v1/admin/faults"),
        ("POST", "/echo"),
    ] {
        let reply = client.send(method, path, GZIPPED).await;
        assert_eq!(reply.refusal(), (415, "unsupported_encoding"), "{path}");
        assert_eq!(reply.header("accept-encoding"), "identity");
    }
    assert_eq!(cluster.client(0).with("content-encoding", "Identity").add("c", 1).await, 1);
}

#[tokio::test]
async fn a_wrong_method_is_told_which_are_allowed() {
    let cluster = Cluster::start().await;
    for (method, path, allowed) in [
        ("GET", "/v1/objects/counter/c/add", "POST"),
        ("PUT", "/v1/objects/counter/c/add", "POST"),
        ("PUT", "/v1/objects/counter/c/total", "GET, HEAD, POST, QUERY"),
        ("GET", "/v1/objects/counter/c", "DELETE"),
        ("GET", "/v1/placement/counter/c", "PUT"),
        ("GET", "/v1/ids", "POST"),
        ("POST", "/v1/socket", "GET, HEAD"),
        ("POST", "/v1/cluster", "GET, HEAD"),
        ("GET", "/v1/admin/drain", "PUT, DELETE"),
        ("POST", "/v1/admin/certificate", "GET, HEAD, PUT"),
        ("POST", "/console", "GET, HEAD"),
        ("GET", "/bump/c", "POST"),
        ("POST", "/total/c", "GET, HEAD"),
    ] {
        let reply = cluster.client(0).send(method, path, "").await;
        assert_eq!((reply.status, reply.header("allow")), (405, allowed), "{method} {path}");
    }
}

#[tokio::test]
async fn the_schema_admits_no_empty_key_or_id() {
    let cluster = Cluster::start().await;
    let schema = cluster.client(0).get("/v1/openapi.json").await.json;
    let add = &schema["paths"]["/v1/objects/counter/{id}/add"];
    for parameter in [&add["post"]["parameters"][0], &add["parameters"][0]] {
        let schema = &parameter["schema"];
        assert_eq!(json!([schema["minLength"], schema["maxLength"]]), json!([1, 256]));
    }
}
