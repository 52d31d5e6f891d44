//! A route keeps what its request asked for: its key, and its choice of stale reads.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::{BoxFuture, ready};
use roost_sdk::edge::{self, Edge, ObjectCall, Objects, Problem, Response, Route};
use roost_sdk::http::Request;
use roost_sdk::shape::Gaps;
use roost_sdk::testing::World;
use roost_sdk::{App, Caller, Cell, Class, State, class};
use serde_json::Value;

#[derive(State)]
struct Hall {
    taken: Cell<u64>,
}

#[class]
impl Hall {
    pub fn take_seat(&mut self) {
        self.taken.update(|taken| *taken += 1);
    }

    pub fn taken(&self) -> u64 {
        self.taken.get()
    }
}

async fn take(edge: Edge) -> Result<Response, Problem> {
    let write = || edge.call("h", Hall::CALL.take_seat());
    match edge.parameter("how") {
        "own-key" => write().key("order-7").await?,
        "request-key" => write().request_key().await?,
        "each-time" => write().each_time().await?,
        "unkeyed" => write().await?,
        "heedless" => drop((write().await, write().each_time().await)),
        _ => {}
    }
    Ok(edge::json(&edge.call("h", Hall::CALL.taken()).snapshot().await.unwrap_or_default()))
}

fn app() -> App {
    App::new().with_class::<Hall>().with_route(Route::post("/take/{how}"), take)
}

fn post(how: &str, headers: &[(&str, &str)]) -> Request<Bytes> {
    let request = Request::post(format!("/take/{how}"));
    let request = headers.iter().fold(request, |it, (name, value)| it.header(*name, *value));
    request.body(Bytes::new()).unwrap()
}

const KEYED: &[(&str, &str)] = &[("idempotency-key", "k")];

#[test]
fn a_write_that_ignores_its_requests_key_fails_the_request_whatever_the_handler_does_next() {
    for how in ["unkeyed", "heedless"] {
        let world = World::new(app());
        let response = world.request(post(how, KEYED));
        let problem: Value = serde_json::from_slice(response.body()).unwrap();
        assert_eq!((response.status().as_u16(), &problem["code"]), (500, &"unkeyed_write".into()));
        assert!(problem["detail"].as_str().unwrap().contains("hall.take_seat"));
        assert_eq!(world.request(post("nothing", KEYED)).body(), "0");
    }
}

#[test]
fn any_other_write_applies() {
    let world = World::new(app());
    let sent = [("own-key", KEYED), ("request-key", KEYED), ("each-time", KEYED), ("unkeyed", &[])];
    for (taken, (how, headers)) in (1..).zip(sent) {
        assert_eq!(world.request(post(how, headers)).body(), &taken.to_string(), "{how}");
    }
}

#[test]
fn a_sequence_is_refused_since_later_writes_would_pass_for_repeats_of_the_first() {
    let world = World::new(app());
    let response = world.request(post("request-key", &[KEYED[0], ("idempotency-sequence", "1")]));
    let problem: Value = serde_json::from_slice(response.body()).unwrap();
    assert_eq!((response.status().as_u16(), &problem["code"]), (400, &"bad_key".into()));
    assert_eq!(world.request(post("nothing", &[])).body(), "0");
}

fn outcome_of_passing_error(route: Route, before: fn(&Edge)) -> Value {
    let app = App::new().with_route(route, move |edge| async move {
        before(&edge);
        let busy = Problem::new(429.try_into().unwrap(), "overloaded", "the hall is busy");
        Err(Problem { retryable: true, ..busy })
    });
    let response = World::new(app).request(post("any", &[]));
    serde_json::from_slice::<Value>(response.body()).unwrap()["outcome"].take()
}

#[test]
fn a_handler_that_may_have_charged_a_card_does_not_say_that_nothing_was_applied() {
    let route = || Route::post("/take/{how}");
    assert_eq!(outcome_of_passing_error(route(), |_| {}), "unknown");
    assert_eq!(outcome_of_passing_error(route().self_contained(), |_| {}), "not_applied");
    let noted = outcome_of_passing_error(route().self_contained(), Edge::note_outside_write);
    assert_eq!(noted, "unknown");
}

#[derive(Default)]
struct SentCalls(Mutex<Vec<ObjectCall>>);

impl Objects for SentCalls {
    fn call(&self, call: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        self.0.lock().unwrap().push(call);
        Box::pin(ready(Ok("null".into())))
    }

    fn writes(&self, call: &ObjectCall) -> bool {
        call.call.method == "take_seat"
    }

    fn mint_id(&self) -> String {
        unreachable!("no handler mints an id")
    }

    fn gaps(&self) -> Arc<Gaps> {
        Arc::default()
    }
}

fn first_call(request: Request<Bytes>) -> ObjectCall {
    let sent = Arc::new(SentCalls::default());
    let response = app().serve(request, Some(Caller::Server("shop".into())), sent.clone());
    assert_eq!(futures_executor::block_on(response).status(), 200);
    sent.0.lock().unwrap().remove(0)
}

#[test]
fn the_requests_key_is_passed_on_if_it_has_one() {
    assert_eq!(first_call(post("request-key", KEYED)).idempotency_key.as_deref(), Some("k"));
    assert_eq!(first_call(post("request-key", &[])).idempotency_key, None);
}

#[test]
fn a_copy_answers_only_a_request_that_asks_for_it_and_names_no_version() {
    let takes_a_copy = |headers| first_call(post("nothing", headers)).snapshot;
    assert!(takes_a_copy(&[("roost-read", "Snapshot")]));
    assert!(!takes_a_copy(&[]));
    assert!(!takes_a_copy(&[("roost-read", "linearizable")]));
    assert!(!takes_a_copy(&[("roost-read", "snapshot"), ("roost-min-version", "7")]));
}
