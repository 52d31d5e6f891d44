//! `NotApplied` is said only when no attempt, and no other call under the key, can have applied.

use roost_client::{Client, Method, Outcome, Protocol};
use serde_json::Value;

use crate::scripted::{Gateway, problem};

#[tokio::test]
async fn a_route_that_refuses_a_repeat_does_not_settle_the_first_attempt() {
    for method in [Method::PUT, Method::DELETE, Method::POST] {
        let gateway =
            Gateway::start(vec![problem(503, "unknown"), problem(409, "not_applied")]).await;
        let client = gateway.client();
        let error = client.request_once::<Value>("k", method, "/seats/7", &()).await.unwrap_err();
        assert_eq!((error.refusal(), error.outcome()), (Some("taken"), Outcome::Unknown));
        assert_eq!(gateway.headers("idempotency-key"), ["k", "k"]);
    }
}

#[tokio::test]
async fn a_routes_write_that_may_have_applied_is_not_repeated_without_the_callers_key() {
    for method in [Method::PUT, Method::DELETE, Method::POST] {
        let gateway =
            Gateway::start(vec![problem(503, "unknown"), problem(409, "not_applied")]).await;
        let client = gateway.client();
        for outcome in [Outcome::Unknown, Outcome::NotApplied] {
            let error = client.request::<Value>(method.clone(), "/seats/7", &()).await.unwrap_err();
            assert_eq!(error.outcome(), outcome);
        }
        assert_eq!(gateway.headers("idempotency-key"), ["", ""]);
    }
}

#[tokio::test]
async fn under_a_shared_key_only_the_objects_refusal_says_not_applied() {
    let order = async |protocol, status| {
        let gateway = Gateway::start(vec![problem(status, "not_applied")]).await;
        let client = Client::builder([&gateway.url]).protocol(protocol).build().unwrap();
        let error = client.object("cart", "c").call_once::<()>("1", "add", &()).await.unwrap_err();
        assert_eq!(error.problem().unwrap().status, status);
        error.outcome()
    };
    // On a socket, these answer the handshake.
    for protocol in [Protocol::Http1, Protocol::Http2, Protocol::WebSocket] {
        for status in [400, 401, 403, 422] {
            assert_eq!(order(protocol, status).await, Outcome::Unknown, "{protocol:?} {status}");
        }
    }
    assert_eq!(order(Protocol::Http2, 409).await, Outcome::NotApplied);
}
