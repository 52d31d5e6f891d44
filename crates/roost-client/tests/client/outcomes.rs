//! `NotApplied` is said only when no attempt, and no other call under the key, can have applied.

use roost_client::{Client, Method, Outcome, Protocol};
use serde_json::Value;

use crate::scripted::{Gateway, problem};

#[tokio::test]
async fn a_route_that_refuses_a_repeat_does_not_settle_the_first_attempt() {
    for method in [Method::PUT, Method::DELETE] {
        let script = vec![problem(503, "unknown"), problem(409, "not_applied")];
        let client = Gateway::start(script).await.client();
        for outcome in [Outcome::Unknown, Outcome::NotApplied] {
            let error = client.request::<Value>(method.clone(), "/seats/7", &()).await.unwrap_err();
            assert_eq!((error.refusal(), error.outcome()), (Some("taken"), outcome));
        }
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

#[tokio::test]
async fn a_proxys_conflict_is_no_refusal() {
    let client = Gateway::start(vec![(409, "<h1>Conflict</h1>".to_owned())]).await.client();
    let error = client.object("cart", "c").call::<()>("add", &()).await.unwrap_err();
    assert_eq!((error.refusal(), error.outcome()), (None, Outcome::Unknown));
}
