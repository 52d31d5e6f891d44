//! Effects' handlers, with `fetch` going to a mock on the loopback address.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::{BoxFuture, join_all};
use http::{Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo};
use roost_sandbox::{Fetch, unrestored_bytes};
use roost_sdk::{App, EffectError, Failure, Outcome};
use serde_json::{Value, json};
use tokio::net::TcpListener;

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
