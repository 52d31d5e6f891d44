//! Effects' handlers, with `fetch` going to a mock on the loopback address.

use std::convert::Infallible;
use std::io::{Read, Write};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flate2::Compression;
use flate2::read::{DeflateEncoder, GzEncoder, ZlibEncoder};
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, join_all};
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use roost_sandbox::{Fetch, unrestored_bytes};
use roost_sdk::runtime::Classes;
use roost_sdk::{App, EffectError, Failure, Outcome, console};
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};

use crate::deployment::DEADLINE;
use crate::support::{load, load_with};

struct Loopback;

impl Fetch for Loopback {
    fn fetch(
        &self,
        request: Request<Bytes>,
    ) -> BoxFuture<'static, Result<Response<Bytes>, EffectError>> {
        assert_eq!(request.uri().host(), Some("127.0.0.1"));
        let answer =
            Client::builder(TokioExecutor::new()).build_http().request(request.map(Full::new));
        Box::pin(async move {
            let (head, body) = answer.await?.into_parts();
            Ok(Response::from_parts(head, body.collect().await?.to_bytes()))
        })
    }
}

type Received = Arc<Mutex<Vec<Request<Bytes>>>>;

/// Serves one connection, answering each request with `status` and an object whose id is `pi_1`.
pub async fn mock(status: u16) -> (Value, Received) {
    let (listener, received) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), Received::default());
    let (args, log) = (json!({"port": listener.local_addr().unwrap().port()}), received.clone());
    tokio::spawn(async move {
        let answer = |request: Request<Incoming>| {
            let (log, (head, body)) = (log.clone(), request.into_parts());
            async move {
                let body = body.collect().await.unwrap().to_bytes();
                log.lock().unwrap().push(Request::from_parts(head, body));
                let response =
                    Response::builder().status(status).header("content-type", "application/json");
                Ok::<_, Infallible>(
                    response.body(Full::new(Bytes::from(r#"{"id":"pi_1"}"#))).unwrap(),
                )
            }
        };
        let socket = TokioIo::new(listener.accept().await.unwrap().0);
        hyper::server::conn::http1::Builder::new()
            .serve_connection(socket, hyper::service::service_fn(answer))
            .await
    });
    (args, received)
}

async fn run(app: &App, name: &str, args: Value) -> Outcome<Value> {
    let output = app.run_effect(name, "key-1".into(), args.to_string().into()).await?;
    Ok(serde_json::from_slice(&output).unwrap())
}

#[tokio::test]
async fn the_host_performs_a_fetch_and_the_handler_reads_its_answer() {
    let (app, (args, received)) = (load_with("outside", Arc::new(Loopback)), mock(200).await);
    assert_eq!(run(&app, "post", args).await, Ok(json!(["application/json", {"id": "pi_1"}])));
    let request = received.lock().unwrap().pop().unwrap();
    assert_eq!(format!("{} {}", request.method(), request.uri()), "POST /charges?a=b%20c");
    assert_eq!(request.headers()["idempotency-key"], "key-1");
    assert_eq!(request.body(), "né");
}

#[tokio::test]
async fn a_throw_uses_up_an_attempt_and_a_fault_of_the_build_does_not() {
    let app = load_with("outside", Arc::new(Loopback));
    let failure = run(&app, "post", mock(503).await.0).await.unwrap_err();
    assert_eq!(failure.refusal(), Some("effect_failed"));
    let error = failure.to_string();
    assert!(
        error.starts_with("Error: the bank answered 503") && error.contains("outside.ts:"),
        "{error}"
    );

    let too_large = Failure::effect_failed("a value may take at most 8388608 bytes");
    assert_eq!(run(&app, "download", json!({})).await, Err(too_large));

    for (name, cause) in [
        ("spin", "its limit of 1000 ms of CPU time"),
        ("hang", "nothing will settle"),
        ("unfit", "expected an integer, found 0.5"),
    ] {
        let failure = run(&app, name, json!({})).await;
        assert!(
            matches!(&failure, Err(Failure::Panicked(it)) if it.contains(cause)),
            "{failure:?}"
        );
    }
}

#[tokio::test]
async fn a_fetch_fails_if_the_host_refuses_it_or_its_signal_aborts() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let args = json!({"port": silent.local_addr().unwrap().port()});
    let refused = run(&load("outside"), "post", args.clone()).await.unwrap_err().to_string();
    assert!(
        refused.starts_with("TypeError: fetch failed: this app may make no requests"),
        "{refused}"
    );
    let app = load_with("outside", Arc::new(Loopback));
    assert_eq!(run(&app, "impatient", args).await, Ok(json!("TimeoutError")));
}

#[tokio::test]
async fn timeouts_fire_in_order_and_end_with_their_run() {
    let order = run(&load("outside"), "timeouts", json!({})).await;
    assert_eq!(order, Ok(json!(["microtask", "first", "second"])));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn runs_that_wait_side_by_side_each_keep_their_own_memory() {
    let app = Arc::new(load("outside"));
    let runs = (0..100).map(|number| {
        // Some outgrow the image, so they go on in a new instance after each wait.
        let (app, bytes) = (app.clone(), if number % 20 == 0 { 5 << 20 } else { 1 + 97 * number });
        tokio::spawn(async move {
            let remembered = run(&app, "remember", json!({"number": number, "bytes": bytes})).await;
            assert_eq!(remembered, Ok(json!([number, number, number])));
            assert!(unrestored_bytes().iter().all(|&it| it == 0));
        })
    });
    join_all(runs).await.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn zod_jose_and_stripes_library_run() {
    let (app, (args, received)) = (load_with("outside", Arc::new(Loopback)), mock(200).await);
    assert_eq!(run(&app, "zod", json!({})).await, Ok(json!(["email", "seats"])));
    let verified = json!(["HS256", "ES256", "ERR_JWS_SIGNATURE_VERIFICATION_FAILED"]);
    assert_eq!(run(&app, "jose", json!({})).await, Ok(verified));

    assert_eq!(run(&app, "stripe", args).await, Ok(json!(["pi_1", "evt_1"])));
    let request = received.lock().unwrap().pop().unwrap();
    assert_eq!(request.uri(), "/v1/payment_intents");
    assert_eq!(request.headers()["idempotency-key"], "key-1");
    assert_eq!(request.body(), "amount=900&currency=usd");
}

#[tokio::test]
async fn an_effect_with_no_callback_does_not_wait_for_a_fetch_that_is_still_sent() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let args = json!({"port": silent.local_addr().unwrap().port()});
    let app = load_with("outside", Arc::new(Loopback));
    let attempt = app.attempt_effect("hasty", "key-1".into(), args.to_string().into(), false);
    assert_eq!(attempt.now_or_never(), Some(Ok("null".into())));
    let (mut socket, _) = timeout(DEADLINE, silent.accept()).await.unwrap().unwrap();
    let mut line = [0; 15];
    socket.read_exact(&mut line).await.unwrap();
    assert_eq!(&line, b"GET /statistics");
}

/// Takes 5 s to accept a connection, and counts the requests that have waited for that.
#[derive(Default)]
struct SlowBank(Arc<Mutex<u32>>);

impl Fetch for SlowBank {
    fn fetch(&self, _: Request<Bytes>) -> BoxFuture<'static, Result<Response<Bytes>, EffectError>> {
        let charges = self.0.clone();
        Box::pin(async move {
            sleep(Duration::from_secs(5)).await;
            *charges.lock().unwrap() += 1;
            Ok(Response::default())
        })
    }
}

/// With the charges at the attempt's end, and a minute later.
async fn run_with_slow_bank(effect: &str) -> (Outcome<Value>, [u32; 2]) {
    let bank = Arc::new(SlowBank::default());
    let outcome = run(&load_with("outside", bank.clone()), effect, json!({})).await;
    let at_end = *bank.0.lock().unwrap();
    sleep(Duration::from_secs(60)).await;
    (outcome, [at_end, *bank.0.lock().unwrap()])
}

#[tokio::test(start_paused = true)]
async fn an_attempt_sends_nothing_after_it_has_failed() {
    let (outcome, charges) = run_with_slow_bank("abandon").await;
    assert_eq!((outcome.unwrap_err().refusal(), charges), (Some("effect_failed"), [1, 1]));
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_catches_a_failure_sends_nothing_after_its_result() {
    assert_eq!(run_with_slow_bank("shrug").await, (Ok(json!("not paid")), [1, 1]));
}

#[tokio::test(start_paused = true)]
async fn an_attempt_that_has_returned_sends_nothing_after_its_timeout() {
    assert_eq!(run_with_slow_bank("giveUp").await, (Ok(json!("not paid")), [0, 0]));
}

#[tokio::test(start_paused = true)]
async fn a_fetch_that_nobody_awaits_does_not_make_a_result_miss_its_timeout() {
    let app = load_with("outside", Arc::new(SlowBank::default()));
    let began = tokio::time::Instant::now();
    run(&app, "giveUp", json!({})).await.unwrap();
    assert!(began.elapsed() < app.effect_timeout("giveUp"));
}

#[tokio::test]
async fn a_rejection_is_logged_only_if_nothing_has_handled_it_by_the_end() {
    assert_eq!(run(&load("outside"), "rejections", json!({})).await, Ok(json!("done")));
    let lines = console::take().unwrap_or_default().lines;
    let [(_, line)] = &lines[..] else { panic!("{lines:?}") };
    assert!(line.starts_with("unhandled rejection: Error: never handled"), "{line}");
    assert!(line.contains("outside.ts:"), "{line}");
}

/// Answers every request with this `Content-Encoding` and body.
#[derive(Default)]
struct Encoded(Mutex<(&'static str, Vec<u8>)>);

impl Fetch for Encoded {
    fn fetch(&self, _: Request<Bytes>) -> BoxFuture<'static, Result<Response<Bytes>, EffectError>> {
        let (coding, body) = self.0.lock().unwrap().clone();
        Box::pin(async move {
            Ok(Response::builder().header("content-encoding", coding).body(body.into())?)
        })
    }
}

#[tokio::test]
async fn a_compressed_answer_is_decoded_within_the_limit_or_left_as_it_came_and_refused_as_text() {
    fn all_of(mut reader: impl Read) -> Vec<u8> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).map(|_| bytes).unwrap()
    }
    let gzip = |text: &[u8]| all_of(GzEncoder::new(text, Compression::fast()));
    let server = Arc::new(Encoded::default());
    let app = load_with("outside", server.clone());
    let page = async |coding, body| {
        *server.0.lock().unwrap() = (coding, body);
        run(&app, "page", json!({})).await
    };
    let assert_left_as_it_came = async |coding, body: Vec<u8>| {
        let error = page(coding, body.clone()).await.expect_err(coding).to_string();
        assert_eq!(run(&app, "relay", json!({})).await, Ok(json!([coding, body.len()])));
        assert!(error.starts_with("TypeError: cannot decode"), "{error}");
    };
    let brotli = b"\x8b\x01\x80\x73\x65\x61\x74\x03";
    for (coding, body) in [
        ("GZIP", gzip(b"seat")),
        ("deflate", all_of(ZlibEncoder::new(&b"seat"[..], Compression::fast()))),
        ("deflate", all_of(DeflateEncoder::new(&b"seat"[..], Compression::fast()))),
        ("br", brotli.to_vec()),
        ("zstd", zstd::encode_all(&b"seat"[..], 0).unwrap()),
        ("br, gzip", gzip(brotli)),
    ] {
        let cut = body[..body.len() / 2].to_vec();
        assert_eq!(page(coding, body).await, Ok(json!([null, "seat"])), "{coding}");
        assert_left_as_it_came(coding, cut).await;
    }
    let (whole, mut flushed) =
        (gzip(b"seat"), flate2::write::GzEncoder::new(Vec::new(), Compression::fast()));
    flushed.write_all(b"seat").and_then(|()| flushed.flush()).unwrap();
    let without_trailer = &whole[..whole.len() - 8];
    for body in [
        [&whole[..], &[0; 20]].concat(),
        [gzip(b"se"), gzip(b"at")].concat(),
        without_trailer.to_vec(),
        flushed.get_ref().clone(),
    ] {
        assert_eq!(page("gzip", body).await, Ok(json!([null, "seat"])));
    }
    assert_left_as_it_came("gzip", [without_trailer, &[7; 8]].concat()).await;
    assert_eq!(page("utf-8", b"seat".into()).await, Ok(json!(["utf-8", "seat"])));
    assert_left_as_it_came("gzip", gzip(&vec![0; 9 << 20])).await;
}

#[tokio::test]
async fn a_redirect_fails_a_fetch_that_asked_to_follow_it() {
    let app = load_with("outside", Arc::new(Loopback));
    assert_eq!(run(&app, "follow", mock(200).await.0).await, Ok(json!(200)));
    let error = run(&app, "follow", mock(302).await.0).await.unwrap_err().to_string();
    assert!(error.starts_with("TypeError: fetch got a redirect"), "{error}");
}
