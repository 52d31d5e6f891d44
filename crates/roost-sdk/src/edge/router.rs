//! Finds a request's edge handler, and checks its caller before the handler runs.

use std::collections::BTreeSet;
use std::future::ready;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use http::header::ALLOW;
use http::{Method, StatusCode};
use percent_encoding::percent_decode_str;
use schemars::JsonSchema;
use serde_json::Value;

use super::calls::{RequestCalls, require_no_sequence};
use super::guard::WriteGuard;
use super::{Edge, Objects, Problem, Response};
use crate::class::{RequiredClaims, SchemaFn, schema_of};
use crate::{Caller, Claims, Failure, Priority};

const RESERVED_PREFIXES: [&str; 4] = ["v1", "healthz", "metrics", "console"];

/// A method and a path such as `/sales/{sale}`. Only servers may call it until it is opened.
pub struct Route {
    pub(crate) method: Method,
    pub(crate) path: &'static str,
    pub(crate) audience: Audience,
    claims: RequiredClaims,
    takes_any_origin: bool,
    is_self_contained: bool,
    priority: Priority,
    pub(crate) doc: &'static str,
    pub(crate) body: Option<SchemaFn>,
    pub(crate) result: Option<SchemaFn>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Audience {
    Servers,
    Users,
    Anyone,
}

impl Route {
    pub fn new(method: Method, path: &'static str) -> Self {
        let (audience, priority) = (Audience::Servers, Priority::Normal);
        let (claims, takes_any_origin, is_self_contained, body, result) = Default::default();
        Self {
            method,
            path,
            audience,
            claims,
            takes_any_origin,
            is_self_contained,
            priority,
            doc: "",
            body,
            result,
        }
    }

    pub fn get(path: &'static str) -> Self {
        Self::new(Method::GET, path)
    }

    pub fn post(path: &'static str) -> Self {
        Self::new(Method::POST, path)
    }

    /// Admits any user with a token.
    pub fn users(self) -> Self {
        Self { audience: Audience::Users, ..self }
    }

    /// Admits anyone, with a token or without.
    pub fn public(self) -> Self {
        Self { audience: Audience::Anyone, ..self }
    }

    /// After [`users`](Self::users), admits only those whose tokens say this, such as `json!({"roles": "gate"})`.
    ///
    /// # Panics
    /// Unless it is an object that asks for something of each name.
    pub fn claims(self, required: Value) -> Self {
        Self { claims: RequiredClaims::new(required), ..self }
    }

    /// Takes requests from any site's page, such as the form by which a bank sends a buyer back. So the
    /// handler must not go by cookies. Only the pages in `cors_origins` can read its answers.
    pub fn any_origin(self) -> Self {
        Self { takes_any_origin: true, ..self }
    }

    /// Promises that the handler changes only objects, or calls [`Edge::note_outside_write`] first. So its
    /// errors can say `not_applied`, and a client may send a `POST` with no key again. Roost cannot see
    /// what else Rust code does.
    pub fn self_contained(self) -> Self {
        Self { is_self_contained: true, ..self }
    }

    /// Says how soon its requests are refused when a node has too many. Its calls of objects inherit it.
    pub fn priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    /// Describes the route in `openapi.json`.
    pub fn doc(self, doc: &'static str) -> Self {
        Self { doc, ..self }
    }

    /// Gives the type of its JSON body in `openapi.json`. The handler still reads that with [`Edge::body`].
    pub fn body<T: JsonSchema>(self) -> Self {
        Self { body: Some(schema_of::<T>()), ..self }
    }

    /// Gives the type of its JSON response in `openapi.json`. Nothing checks it.
    pub fn returns<T: JsonSchema>(self) -> Self {
        Self { result: Some(schema_of::<T>()), ..self }
    }

    #[doc(hidden)]
    pub fn with_declared(self, body: Option<Value>, result: Option<Value>) -> Self {
        let fixed = |schema: Value| -> SchemaFn { Box::new(move |_| schema.clone()) };
        Self { body: body.map(fixed), result: result.map(fixed), ..self }
    }

    fn admit(&self, caller: Option<&Caller>, claims: &Claims) -> Result<(), Problem> {
        match (self.audience, caller) {
            (Audience::Anyone, _) => Ok(()),
            (_, None) => Err(Problem::no_token()),
            (Audience::Servers, Some(Caller::User(_))) => {
                Err(Failure::Forbidden("this route is closed to users".into()).into())
            }
            (_, Some(caller)) => Ok(self.claims.admit(caller, Some(claims))?),
        }
    }
}

type Handler = dyn Fn(Edge) -> BoxFuture<'static, Result<Response, Problem>> + Send + Sync;

#[derive(Default)]
pub(crate) struct Router {
    paths: std::collections::HashMap<Method, Paths>,
    /// Each route's method and path.
    pub names: BTreeSet<String>,
    pub routes: Vec<Route>,
}

struct Entry {
    /// Among the routes.
    place: usize,
    handler: Arc<Handler>,
    name: String,
}

type Paths = matchit::Router<Entry>;
type Match<'router, 'path> = matchit::Match<'router, 'path, &'router Entry>;

impl Router {
    pub fn insert<F>(&mut self, route: Route, handler: impl Fn(Edge) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Response, Problem>> + Send + 'static,
    {
        let (method, path, place) = (route.method.clone(), route.path, self.routes.len());
        assert!(
            route.claims.is_empty() || route.audience == Audience::Users,
            "the route `{path}` requires claims, so it must be for users"
        );
        self.routes.push(route);
        let prefix = path.strip_prefix('/').and_then(|rest| rest.split('/').next());
        assert!(
            prefix.is_some_and(|prefix| !RESERVED_PREFIXES.contains(&prefix)),
            "the route `{path}` must start with `/` and lie outside Roost's own paths"
        );
        let handler: Arc<Handler> = Arc::new(move |edge| handler(edge).boxed());
        let name = format!("{method} {path}");
        self.names.insert(name.clone());
        let inserted =
            self.paths.entry(method).or_default().insert(path, Entry { place, handler, name });
        inserted.unwrap_or_else(|error| panic!("the route `{path}` cannot be added: {error}"));
    }

    pub fn serve(
        &self,
        mut request: http::Request<Bytes>,
        caller: Option<Caller>,
        objects: Arc<dyn Objects>,
    ) -> BoxFuture<'static, Response> {
        let calls = Arc::new(RequestCalls::new(objects, &request));
        if !self.has(request.method(), request.uri().path()) {
            return Box::pin(ready(self.no_route(request.uri().path(), &calls)));
        }
        let objects = calls.clone();
        let (path_parameters, guard) = (Vec::new(), WriteGuard::new(request.body().clone()).into());
        let arrival = request.extensions_mut().remove().unwrap_or_default();
        let found = self.find(Edge { request, path_parameters, arrival, caller, objects, guard });
        let handled = AssertUnwindSafe(async move {
            let (handler, edge) = found?;
            handler(edge).await
        });
        Box::pin(handled.catch_unwind().map(move |ended| {
            let failed = || Problem::handler_failed("the handler failed; see the node's log");
            calls.conclude(ended.unwrap_or_else(|_| Err(failed())))
        }))
    }

    pub fn has(&self, method: &Method, path: &str) -> bool {
        self.route(method, path).is_some()
    }

    pub fn name(&self, method: &Method, path: &str) -> Option<&str> {
        self.route(method, path).map(|matched| matched.value.name.as_str())
    }

    pub fn priority(&self, method: &Method, path: &str) -> Option<Priority> {
        self.declared(method, path).map(|route| route.priority)
    }

    pub fn admits(
        &self,
        method: &Method,
        path: &str,
        caller: Option<&Caller>,
        claims: &Claims,
    ) -> bool {
        self.declared(method, path).is_some_and(|route| route.admit(caller, claims).is_ok())
    }

    pub fn takes_any_origin(&self, method: &Method, path: &str) -> bool {
        self.declared(method, path).is_some_and(|route| route.takes_any_origin)
    }

    fn declared(&self, method: &Method, path: &str) -> Option<&Route> {
        self.route(method, path).map(|matched| &self.routes[matched.value.place])
    }

    /// `HEAD` goes to the `GET` route, unless it has its own.
    fn route<'a>(&self, method: &Method, path: &'a str) -> Option<Match<'_, 'a>> {
        let at = |method| self.paths.get(method)?.at(path).ok();
        at(method).or_else(|| at(&Method::GET).filter(|_| method == Method::HEAD))
    }

    fn no_route(&self, path: &str, calls: &RequestCalls) -> Response {
        let methods = self.paths.keys().chain([&Method::HEAD]);
        let allowed = methods.filter(|method| self.route(method, path).is_some());
        let allowed = Vec::from_iter(BTreeSet::from_iter(allowed.map(Method::as_str))).join(", ");
        if allowed.is_empty() {
            let missing = Problem::new(StatusCode::NOT_FOUND, "not_found", "no route matches");
            return calls.conclude(Err(missing));
        }
        let detail = format!("this path takes {allowed}");
        let refusal = Problem::new(StatusCode::METHOD_NOT_ALLOWED, "wrong_method", detail);
        let mut response = calls.conclude(Err(refusal));
        response.headers_mut().insert(ALLOW, allowed.parse().expect("methods are tokens"));
        response
    }

    fn find(&self, mut edge: Edge) -> Result<(Arc<Handler>, Edge), Problem> {
        let matched = self.route(edge.request.method(), edge.request.uri().path());
        let matched = matched.expect("a request with no route has been refused");
        let Entry { place, handler, .. } = matched.value;
        let route = &self.routes[*place];
        route.admit(edge.caller(), edge.claims())?;
        require_no_sequence(&edge.request)?;
        for (name, encoded) in matched.params.iter() {
            let value = percent_decode_str(encoded).decode_utf8();
            let value = value.map_err(|why| Problem::new(StatusCode::BAD_REQUEST, "bad_path", why));
            edge.path_parameters.push((name.into(), value?.into()));
        }
        if !route.is_self_contained && !route.method.is_safe() {
            edge.note_outside_write();
        }
        Ok((Arc::clone(handler), edge))
    }
}
