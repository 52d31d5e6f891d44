//! A request's key protects only the writes to which its handler passes it.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::future::{BoxFuture, ready};
use roost_sdk::edge::{self, Edge, ObjectCall, Objects, Problem, Response, Route};
use roost_sdk::http::{Method, Request};
use roost_sdk::shape::Gaps;
use roost_sdk::{App, Caller, Cell, Class, State, class};

#[derive(State)]
struct Hall {
    taken: Cell<u64>,
}

#[class]
impl Hall {
    pub fn take_seat(&mut self) {
        self.taken.update(|taken| *taken += 1);
    }
}

async fn passes_its_key(edge: Edge) -> Result<Response, Problem> {
    let key = edge.request().headers()["idempotency-key"].to_str().unwrap();
    Ok(edge::json(&edge.call("h", Hall::CALL.take_seat()).key(key).await?))
}

async fn ignores_its_key(edge: Edge) -> Result<Response, Problem> {
    Ok(edge::json(&edge.call("h", Hall::CALL.take_seat()).await?))
}

/// The key of each call, which is all by which an owner can tell a repeat.
#[derive(Default)]
struct SentKeys(Mutex<Vec<Option<String>>>);

impl Objects for SentKeys {
    fn call(&self, call: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        self.0.lock().unwrap().push(call.idempotency_key);
        Box::pin(ready(Ok("null".into())))
    }

    fn writes(&self, _: &ObjectCall) -> bool {
        true
    }

    fn mint_id(&self) -> String {
        unreachable!("no handler mints an id")
    }

    fn gaps(&self) -> Arc<Gaps> {
        Arc::default()
    }
}

fn owner_can_tell_a_repeat_of(path: &str) -> bool {
    let app = App::new()
        .with_class::<Hall>()
        .with_route(Route::new(Method::PUT, "/passes"), passes_its_key)
        .with_route(Route::new(Method::PUT, "/ignores"), ignores_its_key);
    let sent = Arc::new(SentKeys::default());
    for _ in 0..2 {
        let put = Request::put(path).header("idempotency-key", "k").body(Bytes::new()).unwrap();
        let response = app.serve(put, Some(Caller::Server("shop".into())), sent.clone());
        assert_eq!(futures_executor::block_on(response).status(), 200);
    }
    let [first, second] = <[_; 2]>::try_from(sent.0.lock().unwrap().clone()).unwrap();
    first.is_some() && first == second
}

#[test]
#[should_panic(expected = "KNOWN BUG")]
fn known_bug_a_repeated_put_applies_once_though_its_handler_ignores_its_key() {
    assert!(owner_can_tell_a_repeat_of("/passes"));
    assert!(owner_can_tell_a_repeat_of("/ignores"), "KNOWN BUG: it writes twice, with no key");
}
