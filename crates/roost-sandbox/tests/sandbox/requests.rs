//! A route sees the same request whether it asks for the parts, or is given them as under release 0.4.0.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use roost_sandbox::NoFetch;
use roost_sdk::App;
use roost_sdk::edge::{ObjectCall, Objects, Problem, Response};
use roost_sdk::shape::Gaps;
use serde_json::{Value, json};

use crate::support::{bundle, load, sandbox};

struct Refusing;

impl Objects for Refusing {
    fn call(&self, _: ObjectCall) -> BoxFuture<'static, Result<Bytes, Problem>> {
        Box::pin(async { Err(Problem::new(http::StatusCode::CONFLICT, "taken", "no")) })
    }

    fn writes(&self, _: &ObjectCall) -> bool {
        false
    }

    fn mint_id(&self) -> String {
        "id".into()
    }

    fn gaps(&self) -> Arc<Gaps> {
        Arc::default()
    }
}

fn post(app: &App, path: &str, body: &'static str) -> BoxFuture<'static, Response> {
    let request = http::Request::post(path).header("host", "Shop.test:80").header("x-seat", "A1");
    app.serve(request.body(body.into()).unwrap(), None, Arc::new(Refusing))
}

#[tokio::test]
async fn each_part_is_there_and_no_run_sees_anothers() {
    let folder = bundle("echo");
    let (path, asks) = (folder.path().join("app.js"), "asksForRequests: true");
    let code = fs::read_to_string(&path).unwrap();
    assert!(code.contains(asks));
    for code in [code.replace(asks, "asksForRequests: false"), code] {
        fs::write(&path, code).unwrap();
        let app = sandbox(&folder).load(folder.path(), Arc::new(NoFetch)).unwrap();
        for (name, body) in [("ada", "한🎫"), ("bo", "")] {
            let answer = post(&app, &format!("/echo/{name}?q=1"), body).await;
            assert_eq!(answer.status(), 201);
            assert_eq!(answer.headers()["content-type"], "application/json");
            assert_eq!(answer.headers().get_all("set-cookie").iter().count(), 2);
            let expected = json!({
                "method": "POST", "url": format!("http://shop.test/echo/{name}?q=1"), "seat": "A1",
                "text": body, "params": {"name": name}, "caller": null, "site": "test",
                "clientAddress": "127.0.0.1",
            });
            assert_eq!(serde_json::from_slice::<Value>(answer.body()).unwrap(), expected);
        }
        let plain = post(&app, "/plain", "").await;
        assert_eq!(plain.headers()["content-type"], "text/plain;charset=UTF-8");
        assert_eq!(plain.body(), "half \u{fffd}");
        assert_eq!(post(&app, "/once", "").await.status(), 409);
    }
}

#[tokio::test]
async fn a_route_that_loops_over_calls_which_fail_at_once_can_be_stopped() {
    assert!(post(&load("echo"), "/for-ever", "").now_or_never().is_none());
}
