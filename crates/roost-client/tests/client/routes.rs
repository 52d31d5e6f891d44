//! Requests to an app's routes.

use std::sync::OnceLock;
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use roost_client::{Client, Error, Method};
use tokio::time::{advance, pause, resume, sleep};

use crate::scripted::{Gateway, NEVER, problem};

/// One gateway, which passes the first copy to a frozen node. The clock then skips each span in turn.
async fn buy_behind_a_balancer(patience_s: u64, spans_s: &[u64]) -> Result<u8, Error> {
    let balancer = Gateway::start(vec![NEVER, (200, "7".to_owned())]).await;
    let client = Client::builder([&balancer.url]).patience(Duration::from_secs(patience_s));
    let client = client.build().unwrap();
    let skip = async {
        while balancer.writes().is_empty() {
            sleep(Duration::from_millis(5)).await;
        }
        for &seconds in spans_s {
            pause();
            advance(Duration::from_secs(seconds)).await;
            resume();
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(client.request_once("k", Method::POST, "/seats", &()), skip).0
}

#[tokio::test]
async fn a_request_is_sent_again_once_no_node_could_still_answer_it() {
    assert_eq!(buy_behind_a_balancer(90, &[33]).await.unwrap(), 7);
}

#[tokio::test]
#[should_panic(expected = "KNOWN BUG")]
async fn known_bug_a_request_leaves_a_frozen_node_behind_a_balancer_as_soon_as_a_call_would() {
    let bought = buy_behind_a_balancer(30, &[10, 21]).await;
    assert!(bought.is_ok(), "KNOWN BUG: it has waited for all of its patience");
}

#[tokio::test]
async fn the_error_of_a_head_is_read_from_its_type() {
    static HEADS: OnceLock<[(&str, &str); 2]> = OnceLock::new();
    let (status, body) = problem(503, "not_applied");
    let added = format!("problem={}", utf8_percent_encode(&body, NON_ALPHANUMERIC));
    HEADS.set([("roost-time", "0"), ("roost-echo", added.leak())]).unwrap();
    let gateway =
        Gateway::with_heads(vec![(status, String::new())], |_| HEADS.get().unwrap()).await;
    let client = Client::builder([&gateway.url]).without_retries().build().unwrap();
    let error = client.request_bytes(Method::HEAD, "/seats", &()).await.unwrap_err();
    assert_eq!(error.problem().map(|it| &*it.code), Some("taken"), "{error}");
}
