//! What a proxy answers in a node's place is no answer.

use std::time::Duration;

use roost_client::{Client, Error, Method, Outcome, Protocol};
use serde_json::{Value, json};

use crate::scripted::{ENDLESS, Gateway, problem, success, write};
use crate::watches::socket_gateway;

type Heads = &'static [(&'static str, &'static str)];
const TIMED: Heads = &[("roost-time", "0")];
const UNECHOED: Heads = &[("roost-time", "0"), ("content-type", "application/json")];
const CACHED: Heads = &[("roost-time", "0"), ("content-type", "application/json; echo=7")];

const FOREIGN: [(u16, &str); 13] = [
    (200, r#"{"result":null,"version":99,"id":"cached@nyc1"}"#),
    (200, r#"{"queued":true,"id":"7"}"#),
    (200, r#"{"version":"1.1","result":"queued"}"#),
    (200, "<!doctype html>"),
    (200, "data: {\"queued\":true}\n\n"),
    (200, "event: position\ndata: 7\n\n"),
    (204, ""),
    (ENDLESS, "<p>Please wait"),
    (302, ""),
    (404, "no backend"),
    (409, r#"{"title":"Conflict"}"#),
    (500, ""),
    (522, ""),
];

async fn door((status, body): (u16, &str)) -> Gateway {
    Gateway::with_heads(vec![(status, body.to_owned())], |_| &[]).await
}

async fn past(door: &Gateway, answer: (u16, String)) -> Client {
    Client::builder([&door.url, &Gateway::start(vec![answer]).await.url]).build().unwrap()
}

#[tokio::test]
async fn each_kind_of_request_goes_on_to_the_next_gateway() {
    for foreign in FOREIGN {
        let door = door(foreign).await;
        let update = format!("data: {}\n\n", success(3).1);
        let client = past(&door, (ENDLESS, update)).await;
        let mut watch = client.object("cart", "c").watch::<()>("items", &()).unwrap();
        assert_eq!(watch.next().await.unwrap().version, 3, "{foreign:?}");
        if foreign.0 == ENDLESS {
            continue;
        }
        assert_eq!(write(&past(&door, success(3)).await).await, 3, "{foreign:?}");
        let client = past(&door, success(3)).await;
        assert_eq!(client.object("cart", "c").delete().await.unwrap(), 3, "{foreign:?}");
        let minted = past(&door, (200, json!({"id": "a@nyc1"}).to_string())).await.mint_id().await;
        assert_eq!(minted.unwrap(), "a@nyc1", "{foreign:?}");
        for (method, path) in [(Method::PUT, "/v1/admin/drain"), (Method::GET, "/seats")] {
            let client = past(&door, (200, "3".to_owned())).await;
            assert_eq!(client.request::<Value>(method, path, &()).await.unwrap(), 3, "{foreign:?}");
        }
    }
}

#[tokio::test]
async fn a_write_that_only_a_proxy_answers_has_an_unknown_outcome() {
    for foreign in FOREIGN.into_iter().filter(|it| it.0 != ENDLESS) {
        let client = Client::builder([door(foreign).await.url]).without_retries().build().unwrap();
        let errors = [
            client.object("cart", "c").call::<()>("add", &()).await.unwrap_err(),
            client.request_bytes(Method::PUT, "/v1/admin/drain", &()).await.unwrap_err(),
            client.request_bytes(Method::POST, "/seats", &()).await.unwrap_err(),
        ];
        for error in errors {
            assert!(
                matches!(error, Error::Unreachable { outcome: Outcome::Unknown, .. }),
                "{error}"
            );
        }
    }
}

#[tokio::test]
async fn a_success_that_lacks_the_header_which_its_gateway_used_to_send_is_not_a_nodes() {
    let script = vec![success(1), success(99), problem(404, "not_applied"), success(2)];
    let gateway =
        Gateway::with_heads(script.clone(), |nth| if nth == 1 { &[] } else { TIMED }).await;
    let client = gateway.client();
    assert_eq!([write(&client).await, write(&client).await], [1, 2]);

    let dropping = Gateway::with_heads(script, |nth| if nth == 0 { TIMED } else { &[] }).await;
    let client = dropping.client();
    assert_eq!([write(&client).await, write(&client).await, write(&client).await], [1, 99, 2]);
}

#[tokio::test]
async fn a_first_answer_with_a_nodes_form_and_headers_is_not_a_nodes_without_the_echo() {
    for stale in [success(99), problem(409, "not_applied")] {
        let script = vec![stale.clone(), problem(404, "not_applied"), success(2)];
        let kept_for_curl = |nth| if nth == 0 { UNECHOED } else { TIMED };
        assert_eq!(write(&Gateway::with_heads(script, kept_for_curl).await.client()).await, 2);

        let kept_for_a_client = |nth| if nth == 0 { CACHED } else { TIMED };
        let gateway = Gateway::with_heads(vec![stale, success(2)], kept_for_a_client).await;
        assert_eq!(write(&gateway.client()).await, 2);
    }
}

#[tokio::test]
async fn a_proxy_that_drops_the_echo_costs_one_more_request() {
    let script = vec![success(1), problem(404, "not_applied"), success(2)];
    let gateway = Gateway::with_heads(script, |_| UNECHOED).await;
    let client = gateway.client();
    assert_eq!([write(&client).await, write(&client).await], [1, 2]);
    assert_eq!(gateway.writes().len(), 2);
}

#[tokio::test]
async fn assumed_nothing_on_the_way_copies_a_nodes_echo() {
    let forger = Gateway::start(vec![success(99)]).await;
    assert_eq!(write(&past(&forger, success(3)).await).await, 99);
}

#[tokio::test]
async fn a_routes_answer_needs_the_echo_whatever_else_it_has_and_whatever_a_refusal_lacks() {
    let heads: [fn(usize) -> Heads; 3] = [|_| &[], |_| UNECHOED, |_| CACHED];
    for heads in heads {
        for first in [(200, "7".to_owned()), problem(409, "not_applied")] {
            let gateway =
                Gateway::with_heads(vec![first, problem(503, "not_applied")], heads).await;
            let answer = gateway.client().request::<u8>(Method::POST, "/seats", &()).await;
            assert!(matches!(answer, Err(Error::Unreachable { outcome: Outcome::Unknown, .. })));
        }
    }
}

#[tokio::test]
async fn a_handlers_own_error_is_final() {
    let gateway = Gateway::start(vec![(404, "no such seat".to_owned())]).await;
    let error = gateway.client().request::<()>(Method::GET, "/seats/7", &()).await.unwrap_err();
    assert_eq!((error.problem().unwrap().status, gateway.writes().len()), (404, 0));
    assert!(!error.is_passing());
}

#[tokio::test]
async fn a_socket_that_is_refused_or_answered_by_a_proxy_is_left() {
    let (echo, _frames) = socket_gateway(json!({"queued": true})).await;
    for url in [door((404, "no backend")).await.url, echo] {
        let (node, _frames) = socket_gateway(json!({"result": null, "version": 3})).await;
        let client = Client::builder([url, node]).protocol(Protocol::WebSocket);
        assert_eq!(write(&client.patience(Duration::from_secs(60)).build().unwrap()).await, 3);
    }
}
