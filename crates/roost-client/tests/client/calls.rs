//! Retries, keys and failover.

use std::pin::pin;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use roost_client::{Client, Error, Method, Outcome, Placement, Protocol};
use serde_json::{Value, json};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::scripted::{Gateway, NEVER, busy, drive_the_clock, listen, problem, success, write};

#[tokio::test]
async fn a_retry_keeps_its_key_and_sequence_and_the_next_write_raises_the_sequence() {
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let gateway = Gateway::start(vec![problem(503, "unknown"), success(1)]).await;
        let client = Client::builder([&gateway.url]).protocol(protocol).build().unwrap();
        for _ in 0..2 {
            client.object("register", "r").call::<()>("put", &json!({"value": 1})).await.unwrap();
        }
        let keys = gateway.headers("idempotency-key");
        assert!(keys.iter().all(|key| !key.is_empty() && *key == keys[0]));
        assert_eq!(gateway.headers("idempotency-sequence"), ["1", "1", "2"]);
    }
}

#[tokio::test]
async fn placements_are_numbered_so_that_a_late_copy_cannot_undo_the_next() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), success(1)]).await;
    let client = gateway.client();
    for pin in [false, true] {
        let placement = Placement { pin: Some(pin), ..Placement::default() };
        client.object("register", "r").place(&placement).await.unwrap();
    }
    let sequences = gateway.writes().into_iter().map(|(_, sequence)| sequence);
    assert_eq!(sequences.collect::<Vec<_>>(), ["1", "1", "2"]);
}

#[tokio::test(start_paused = true)]
async fn a_placement_outlasts_the_patience_while_its_gateway_is_alive() {
    drive_the_clock();
    let place_beside = async |probes| {
        let gateway = Gateway::start(vec![NEVER, probes]).await;
        let client = Client::builder([&gateway.url]).patience(Duration::from_secs(1));
        let (client, placement) = (client.build().unwrap(), Placement::default());
        let register = client.object("register", "r");
        tokio::time::timeout(Duration::from_secs(15), register.place(&placement)).await
    };
    let (alive, frozen) = tokio::join!(place_beside(success(1)), place_beside(NEVER));
    assert!(alive.is_err(), "it has ended as {alive:?}");
    assert!(matches!(frozen, Ok(Err(Error::Unreachable { .. }))), "{frozen:?}");
}

#[tokio::test]
async fn an_overloaded_gateway_is_left_alone_for_as_long_as_it_asks() {
    let gateway = Gateway::start(vec![problem(429, "not_applied"), success(1)]).await;
    let began = Instant::now();
    gateway.client().object("register", "r").read::<()>("get", &()).await.unwrap();
    assert!(began.elapsed() >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_call_goes_to_the_neighbour_that_a_busy_gateway_names_if_the_client_knows_it() {
    let naming = |other: &Gateway| {
        let (status, body) = busy("unknown");
        (status, body.replacen('{', &format!("{{\"elsewhere\":\"{}\",", other.url), 1))
    };
    let start = || Gateway::start(vec![success(1)]);
    let (next, calm, stranger) = tokio::join!(start(), start(), start());
    let full = Gateway::start(vec![naming(&stranger), naming(&calm)]).await;
    let client = Client::builder([&full.url, &next.url, &calm.url]).build().unwrap();
    client.object("log", "l").call::<()>("append", &()).await.unwrap();
    assert_eq!([&full, &next, &stranger].map(|it| it.writes().len()), [2, 0, 0]);
    assert_eq!(calm.writes(), full.writes()[..1]);
}

#[tokio::test(start_paused = true)]
async fn calls_leave_a_limping_gateway_for_a_neighbour_that_the_client_knows_until_it_is_well() {
    static NAMING: OnceLock<[(&str, &str); 2]> = OnceLock::new();
    drive_the_clock();
    let start = || Gateway::start(vec![success(1)]);
    let (next, calm, stranger) = tokio::join!(start(), start(), start());
    let urls = format!("{} {}", stranger.url, calm.url).leak();
    NAMING.set([("roost-time", "0"), ("roost-elsewhere", urls)]).unwrap();
    let heads = |nth| &NAMING.get().unwrap()[..if nth < 4 { 2 } else { 1 }];
    let slow = Gateway::with_heads(vec![success(1)], heads).await;
    let client = Client::builder([&slow.url, &next.url, &calm.url]).build().unwrap();
    while slow.writes().len() < 2 {
        write(&client).await;
        tokio::time::sleep(Duration::from_millis(400)).await;
    }
    assert!(slow.requests.lock().unwrap().len() > 5, "it returned while its probes were sent on");
    assert_eq!([&next, &stranger].map(|it| it.writes().len()), [0, 0]);
    assert!(!calm.writes().is_empty());
}

#[tokio::test]
async fn not_applied_is_never_reported_after_an_attempt_that_may_have_applied() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), problem(401, "not_applied")]).await;
    let error = gateway.client().object("log", "l").call::<()>("append", &()).await.unwrap_err();
    assert_eq!(error.outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn a_call_that_is_never_sent_says_nothing_of_earlier_calls_under_its_key() {
    let crowded = Gateway::start(vec![busy("unknown")]).await;
    // Bound so that no other test gets the port, and refusing since it does not listen.
    let closed = TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    for url in [crowded.url, format!("http://{}", closed.local_addr().unwrap())] {
        let client = Client::builder([url]).without_retries().build().unwrap();
        for _ in 0..10 {
            let order = client.object("log", "l").call_once::<()>("order 1", "append", &()).await;
            assert_eq!(order.unwrap_err().outcome(), Outcome::Unknown);
        }
    }
}

#[tokio::test]
async fn a_refusal_is_final_and_settles_earlier_attempts() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), problem(409, "not_applied")]).await;
    let error = gateway.client().object("seatmap", "s").call::<()>("hold", &()).await.unwrap_err();
    assert_eq!((error.refusal(), error.outcome()), (Some("taken"), Outcome::NotApplied));
    assert_eq!(gateway.requests.lock().unwrap().len(), 2);
}

#[tokio::test]
async fn a_post_without_a_key_is_not_repeated_once_it_may_have_applied() {
    let gateway = Gateway::start(vec![problem(503, "unknown"), success(1)]).await;
    gateway.client().request::<Value>(Method::POST, "/v1/admin/x", &()).await.unwrap_err();
    assert_eq!(gateway.requests.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn a_raw_put_or_delete_is_repeated_under_a_key_of_its_own() {
    for method in [Method::PUT, Method::DELETE] {
        let gateway = Gateway::start(vec![problem(503, "unknown"), success(1)]).await;
        let client = gateway.client();
        for _ in 0..2 {
            client.request::<Value>(method.clone(), "/v1/objects/cart/c", &()).await.unwrap();
        }
        let keys = gateway.headers("idempotency-key");
        assert!(keys[0] == keys[1] && keys[1] != keys[2], "{keys:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_is_not_repeated_after_a_stop_that_its_key_may_not_have_outlasted() {
    drive_the_clock();
    let gateway = Gateway::start(vec![problem(429, "unknown"), success(1)]).await;
    let client = gateway.client();
    let cart = client.object("cart", "c");
    let mut add = pin!(cart.call::<()>("add", &()));
    // The call is now waiting out its `Retry-After`.
    timeout(Duration::from_millis(500), &mut add).await.unwrap_err();
    tokio::time::advance(Duration::from_hours(1)).await;
    let error = add.await.unwrap_err();
    assert_eq!(
        (error.problem().map(|it| it.status), error.outcome()),
        (Some(429), Outcome::Unknown)
    );
    assert_eq!(gateway.writes().len(), 1);
}

#[test]
fn a_patience_that_could_outlast_a_key_is_refused() {
    let build = |patience| Client::builder(["http://127.0.0.1:7100"]).patience(patience).build();
    assert!(build(Duration::from_mins(10)).is_ok());
    assert!(build(Duration::from_mins(11)).is_err());
}

#[tokio::test]
async fn an_id_is_minted_elsewhere_if_its_gateway_is_frozen() {
    let (_frozen, frozen_url) = listen().await;
    let healthy = Gateway::start(vec![(200, json!({"id": "a@nyc2"}).to_string())]).await;
    let client = Client::builder([&frozen_url, &healthy.url]).build().unwrap();
    assert_eq!(client.mint_id().await.unwrap(), "a@nyc2");
}

#[tokio::test]
async fn a_gateway_that_hangs_up_is_passed_over() {
    let (broken, broken_url) = listen().await;
    tokio::spawn(async move { while broken.accept().await.is_ok() {} });
    let healthy = Gateway::start(vec![success(4)]).await;
    let client = Client::builder([&broken_url, &healthy.url]).build().unwrap();
    assert_eq!(client.object("cart", "c").call::<()>("add", &()).await.unwrap().version, 4);
}

#[tokio::test]
async fn a_frozen_site_is_passed_over_whole_and_not_one_timeout_at_a_time() {
    // These accept connections and never read them. Waiting each out would outlast the patience.
    let frozen = futures_util::future::join_all((0..8).map(|_| listen())).await;
    let healthy = Gateway::start(vec![success(4)]).await;
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let urls = frozen.iter().map(|(_, url)| url).chain([&healthy.url]);
        let client = Client::builder(urls).by_lane(4, "shop").protocol(protocol).build().unwrap();
        assert_eq!(client.object("cart", "c").call::<()>("add", &()).await.unwrap().version, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_gateway_that_freezes_is_passed_over_while_calls_are_held_back() {
    drive_the_clock();
    let frozen = Gateway::start(vec![busy("not_applied"), NEVER]).await;
    let healthy = Gateway::start(vec![success(4)]).await;
    // Less than one attempt's timeout, so only noticing the silence can save a call.
    let patience = Duration::from_millis(5900);
    let client = Client::builder([&frozen.url, &healthy.url]).patience(patience).build().unwrap();
    let mut crowd = JoinSet::new();
    while healthy.requests.lock().unwrap().is_empty() {
        let client = client.clone();
        crowd.spawn(async move { client.object("cart", "c").read::<()>("items", &()).await });
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert!(crowd.join_all().await.iter().all(Result::is_ok));
}

/// Two gateways, and a client that has learnt how promptly the first one answers.
async fn in_use(protocol: Protocol) -> (Client, [Gateway; 2]) {
    let first = Gateway::start(vec![success(1)]).await;
    let second = Gateway::start(vec![success(2)]).await;
    let client = Client::builder([&first.url, &second.url]).protocol(protocol).build().unwrap();
    for _ in 0..30 {
        assert_eq!(write(&client).await, 1);
        tokio::time::sleep(Duration::from_millis(80)).await;
    }
    first.requests.lock().unwrap().clear();
    (client, [first, second])
}

#[tokio::test(start_paused = true)]
async fn a_prompt_gateway_is_left_as_soon_as_it_freezes_and_used_again_as_soon_as_it_thaws() {
    drive_the_clock();
    let soon = Duration::from_millis(200);
    for protocol in [Protocol::Http1, Protocol::Http2] {
        let (client, [first, second]) = in_use(protocol).await;
        first.frozen.send_replace(true);
        assert_eq!(timeout(soon, write(&client)).await, Ok(2));
        assert_eq!(first.writes(), second.writes());
        assert_eq!(write(&client).await, 2);
        assert_eq!(first.writes().len(), 1);

        first.frozen.send_replace(false);
        tokio::time::sleep(soon).await;
        assert_eq!(write(&client).await, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_hears_from_no_gateway_repeats_nothing() {
    drive_the_clock();
    let (client, [first, second]) = in_use(Protocol::Http2).await;
    first.frozen.send_replace(true);
    second.frozen.send_replace(true);
    let thaw = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        first.frozen.send_replace(false);
    };
    assert_eq!(tokio::join!(write(&client), thaw).0, 1);
    assert_eq!((first.writes().len(), second.writes().len()), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_slow_call_stays_at_a_gateway_that_answers_probes() {
    drive_the_clock();
    let first = Gateway::start(vec![NEVER, success(1)]).await;
    let second = Gateway::start(vec![success(2)]).await;
    let client = Client::builder([&first.url, &second.url]).build().unwrap();
    timeout(Duration::from_secs(4), write(&client)).await.unwrap_err();
    assert!(second.requests.lock().unwrap().is_empty());
    assert!(first.requests.lock().unwrap().len() < 10);
}

#[tokio::test]
async fn snapshot_reads_ask_for_the_highest_version_seen_of_that_object() {
    let gateway = Gateway::start(vec![success(9)]).await;
    let client = gateway.client();
    client.object("cart", "mine").call::<()>("add", &()).await.unwrap();
    client.object("cart", "mine").snapshot::<()>("items", &()).await.unwrap();
    client.object("cart", "yours").snapshot::<()>("items", &()).await.unwrap();
    assert_eq!(gateway.headers("roost-min-version"), ["", "9", ""]);
}

#[tokio::test]
async fn ids_and_arguments_stay_text_in_a_url() {
    let gateway = Gateway::start(vec![success(0)]).await;
    let args = json!({"buyer": "a&b=c d"});
    gateway.client().object("queue", "../x?@nyc1").read::<()>("position", &args).await.unwrap();
    assert_eq!(
        gateway.requests.lock().unwrap()[0].uri.path_and_query().unwrap().as_str(),
        "/v1/objects/queue/%2E%2E%2Fx%3F@nyc1/position?roost-args=%20%09%20%7B%22buyer%22%3A%22a%26b%3Dc%20d%22%7D"
    );
}

#[tokio::test]
async fn a_snapshot_that_is_behind_the_session_is_replaced_by_the_owners_answer() {
    let gateway = Gateway::start(vec![success(7), success(6), success(8)]).await;
    let client = gateway.client();
    assert_eq!(write(&client).await, 7);
    assert_eq!(client.object("cart", "c").snapshot::<()>("items", &()).await.unwrap().version, 8);
    assert_eq!(gateway.headers("roost-read"), ["", "snapshot", ""]);
}

#[tokio::test]
async fn a_list_is_not_followed_with_a_second_start_among_its_arguments() {
    let client = Gateway::start(vec![success(1)]).await.client();
    let follow = |args| client.object("room", "r").follow::<()>("log", &args, 0);
    assert!(follow(serde_json::json!({"topic": {"from": 1}})).is_ok());
    for args in [serde_json::json!({"from": 1}), serde_json::json!([1])] {
        assert!(matches!(follow(args), Err(roost_client::Error::Invalid(_))));
    }
}
