//! One request to a route, and the calls of objects that its handler makes.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use http::StatusCode;
use roost_sdk::edge::{Edge, Problem, Response, Route};
use roost_sdk::runtime::Address;
use roost_sdk::shape::Declared;
use roost_sdk::{App, Failure, Json, guest};
use serde::Deserialize;
use serde_json::json;
use wasmtime::error::Context;
use wasmtime::{Error, Result};

use super::fetch::Headers;
use super::{Runner, TaskScope, request};
use crate::description::RouteAllow;
use crate::program::{listed, log_if_fault, text};
use crate::types::{Bounds, Data, Type};
use crate::vm::{Arguments, Js, Tag, Value};

pub fn add_routes(mut app: App, runner: &Runner) -> Result<App> {
    for (place, described) in runner.program.description.routes.iter().enumerate() {
        let route = Route::new(described.method.parse()?, &described.path).doc(&described.doc);
        // Its only way out is `fetch`, which notes each write.
        let route = route.priority(described.priority).self_contained();
        let body = described.body.as_ref().map(|it| it.read_schema());
        let route =
            route.with_declared(body, described.returns.as_ref().map(|it| it.written_schema()));
        let route = match described.allow {
            RouteAllow::Servers => route,
            RouteAllow::Users => route.users(),
            RouteAllow::Anyone => route.public(),
        };
        let route = if described.any_origin { route.any_origin() } else { route };
        let runner = runner.clone();
        // A Rust app with a malformed, reserved or taken path panics. A bundle must only be refused.
        let add = || {
            let route = described.claims.iter().cloned().fold(route, Route::claims);
            app.with_route(route, move |edge| serve(runner.clone(), place, edge))
        };
        app = catch_unwind(AssertUnwindSafe(add))
            .map_err(|it| Error::msg(guest::panic_message(&*it)))?;
    }
    Ok(app)
}

async fn serve(runner: Runner, place: usize, edge: Edge) -> Result<Response, Problem> {
    let program = &runner.program;
    let route = &program.description.routes[place];
    let body = route.body.as_ref().map_or(Ok(Data::Absent), |it| checked_body(&edge, it))?;
    let [head, bytes] = match program.exports.asks_for_requests {
        true => [Data::Absent, Data::Absent],
        false => request::whole(&edge),
    };
    let start = (program.exports.routes[place], vec![head, bytes, body]);
    let ended = runner.run(Some(Arc::new(edge)), Duration::MAX, false, start, read_answer).await;
    ended.unwrap_or_else(|fault| {
        log_if_fault(&Failure::Panicked(program.report(&fault)));
        Err(Problem::handler_failed("the handler failed; `roost tail` shows why"))
    })
}

fn checked_body(edge: &Edge, expected: &'static Type) -> Result<Data, Problem> {
    let body = edge.body_declared::<Json>(Some(expected))?;
    let body = serde_json::to_value(body).expect("it has been parsed once");
    expected.check_value(body, Bounds::Enforced).map_err(|error| edge.unfit_body(error))
}

/// Only a bundle that does not ask for its requests gives a response in this form.
#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Answer {
    Response {
        status: u16,
        headers: Headers,
    },
    Problem {
        status: u16,
        code: String,
        detail: String,
        retryable: bool,
        outcome: String,
        version: Option<u64>,
    },
}

fn read_answer(js: &mut Js, results: Value) -> Result<Result<Response, Problem>> {
    let (answer, body) = (js.item(results, 0)?, js.item(results, 1)?);
    let answer = if let Tag::Int(status) = answer.tag() {
        let headers = js.item(results, 2)?;
        Answer::Response { status: status.try_into()?, headers: Headers::read(js, headers)? }
    } else {
        Type::ANY.take(js, &[], answer, Bounds::Ignored)?.read_as()?
    };
    Ok(match answer {
        Answer::Response { status, headers } => {
            let is_text = body.tag() == Tag::String;
            let body = if is_text { js.lossy_text(body)?.into() } else { js.contents(body)? };
            let mut response = Response::new(body.into());
            *response.status_mut() = status.try_into()?;
            *response.headers_mut() = headers.parse()?;
            Ok(response)
        }
        Answer::Problem { status, code, detail, retryable, outcome, version } => {
            let outcome = if outcome == "not_applied" { "not_applied" } else { "unknown" };
            Err(Problem {
                status: StatusCode::try_from(status)?,
                code,
                detail,
                retryable,
                outcome,
                version,
            })
        }
    })
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct CallOptions {
    trusted: Option<bool>,
    key: Option<String>,
    snapshot: Option<bool>,
}

pub fn call(js: &mut Js, [method, id, args, options, each_time]: Arguments) -> Result<Value> {
    let scope = TaskScope::of(js)?;
    let method = listed(&scope.program.description.methods, method, "method")?;
    let to = Address { class: method.class.clone(), id: text(js, id, "an id")? };
    let call = scope.program.take_call(js, method, args)?;
    let options = match scope.program.take(js, Type::ANY, options, "object")? {
        Data::Map(none) if none.is_empty() => CallOptions::default(),
        given => given.read_as()?,
    };
    // Not among the options, since release 0.4.0 refuses one that it does not know.
    let each_time = scope.program.take(js, Type::ANY, each_time, "object")?;
    let each_time: Option<bool> = each_time.read_as()?;
    let sent = to.id.len() + call.args.len() + options.key.as_ref().map_or(0, String::len);
    scope.operations.borrow_mut().count_sent(sent)?;

    let given = || scope.program.take(js, Type::ANY, args, "object").ok()?.read_as().ok();
    let call = scope.edge()?.call_untyped::<Json>(to, call);
    let mut call = call.returning(&method.returns).trimmed_from(given);
    if options.trusted == Some(true) {
        call = call.trusted();
    }
    if each_time == Some(true) {
        call = call.each_time();
    }
    if options.snapshot == Some(true) {
        call = call.snapshot();
    }
    if let Some(key) = options.key {
        call = call.key(key);
    }
    scope.operations.borrow_mut().start_call(async move {
        let read = |json: Json| {
            method.returns.parse(&guest::to_json(&json)).map_err(Problem::handler_failed)
        };
        match call.await.and_then(read) {
            Ok(result) => vec![Data::Absent, result],
            Err(problem) => vec![Data::of(json!(problem)).expect("no version nears 2⁵³")],
        }
    })
}

pub fn mint_id(js: &mut Js, _: Arguments) -> Result<Value> {
    js.string(&TaskScope::of(js)?.edge()?.mint_id())
}

impl TaskScope {
    pub(super) fn edge(&self) -> Result<&Edge> {
        self.edge.as_deref().context("only a route can call objects")
    }
}
