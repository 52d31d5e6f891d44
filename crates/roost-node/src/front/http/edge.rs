//! Serves the tenant's own routes, and lets their handlers call objects.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use http::header::{CONTENT_LENGTH, HOST};
use http::{Method, StatusCode};
use parking_lot::Mutex;
use roost_config::DEFAULT_TENANT;
use roost_core::ids::ObjectKey;
use roost_core::request::{self, Outcome, Rank, Request, SendTime};
use roost_core::time::Timestamp;
use roost_core::trace::TraceId;
use roost_sdk::edge::{self, ObjectCall, Objects};
use roost_sdk::shape::Gaps;
use roost_sdk::{Caller, Claims, Priority, Secrets};
use tracing::{Instrument, Span};

use super::on_behalf::OnBehalf;
use super::route_calls::RouteCalls;
use super::route_run::RouteRun;
use super::route_versions::RouteVersions;
use super::route_work::RouteWork;
use super::routes::Exchange;
use super::upload::MAX_BODY_BYTES;
use super::{access, call, health, stamps, visitors};
use crate::clock;
use crate::control::secrets;
use crate::exec::blocks::{digest_of_caller, digest_of_visitor};
use crate::exec::crash::Witnessed;
use crate::exec::releases::Running;
use crate::front::Front;
use crate::front::client::admission::Who;
use crate::front::client::token::Grant;
use crate::front::client::{Account, Place, call_log};
use crate::reply::{Name, Problem, Response};

/// A route with fewer runs than this may begin one even though others have all the node's places.
const FEW_RUNS: usize = 64;

pub async fn serve(exchange: &mut Exchange) -> Result<Response, Problem> {
    let node = exchange.node.clone();
    // A webhook may bring a secret of its own, so a route that admits visitors takes it for one.
    let (grant, foreign_token) = match exchange.identify() {
        Err(refusal) if exchange.has_foreign_token() => (None, Some(refusal)),
        identified => (identified?, None),
    };
    let claims = grant.as_ref().map(|it| it.claims.clone()).unwrap_or_default();
    let identity = grant.as_ref().map(|grant| Arc::clone(&grant.identity));
    identity.iter().try_for_each(|identity| access::charge(&node, identity))?;
    if !node.exec.build.is_admitted() {
        return Err(call::build_pending());
    }
    let (method, path) = (&exchange.head.method, exchange.head.path());
    let tenant = identity.as_ref().map_or(DEFAULT_TENANT, |identity| &identity.tenant);
    // No owner stands between a route and an outside service, to refuse for a tenant that is shut.
    if !node.net.has_heard_from_peers() {
        access::until_heard(&node).await?;
    }
    access::require_open(&node, tenant)?;
    let app = node.exec.app_of_route(tenant, method, path);
    let is_another_builds = match app.has_route(method, path) {
        true => node.exec.lacks_first_release_with(tenant, method, path),
        false => {
            node.exec.lacks_deploy(tenant)
                || app.release().is_none() && node.folder().config().shapes.has_route(method, path)
        }
    };
    if is_another_builds {
        return Err(call::old_build("no route matches"));
    }
    require_quota(app.release())?;
    let asker = identity.as_ref().map(|it| it.caller.clone());
    // The router words the refusal, for which it needs no body.
    let is_admitted = app.route_admits(method, path, asker.as_ref(), &claims);
    foreign_token.filter(|_| !is_admitted).map_or(Ok(()), Err)?;
    if identity.is_none() && is_admitted && !health::is_probe(path) {
        access::charge_routes_visitor(&node, tenant)?;
    }
    let who = match &asker {
        Some(caller) => Who::of(tenant, caller),
        None => Who::Visitor(exchange.visitor().origin.address),
    };
    let priority = app.route_priority(method, path).filter(|_| is_admitted).unwrap_or_default();
    let rank = match health::is_probe(path) {
        true => Rank::High,
        false => call::ask_for_route(&node, &exchange.place, who, priority)?,
    };
    let routes = &node.exec.tenant.routes;
    let route = app.route_name(method, path).filter(|_| is_admitted).unwrap_or("");
    let is_deployed = app.release().is_some();
    let pool = routes.pool(tenant, route, is_deployed, str::to_owned);
    if is_admitted && !method.is_safe() {
        exchange.account().admit_write()?;
    }
    let body = if is_admitted { exchange.raw_body(MAX_BODY_BYTES).await? } else { Bytes::new() };
    let stamp = if is_admitted { stamps::stamp_in(&exchange.head)? } else { None };
    if is_admitted {
        stamps::require_fresh(&node, identity.as_ref(), stamp)?;
        call::wants_snapshot(exchange.head.text(Name::Read)?)?;
    }
    let _busy = exchange.place.busy();
    let handlers = &node.clients.handlers;
    let spare = || (pool.runs() < FEW_RUNS).then(|| handlers.overdraw(1));
    let share = handlers.take(1).or_else(spare).ok_or_else(Problem::overloaded)?;

    let trace = call_log::trace_in(&exchange.head.headers);
    let is_head = exchange.head.method == Method::HEAD;
    let mut request = exchange.take_request(body);
    note_arrival(&node, &exchange.place, claims.clone(), &mut request);
    let digest_of_asker = match &asker {
        Some(caller) => digest_of_caller(caller),
        None => Some(digest_of_visitor(exchange.visitor().origin.address)),
    };
    let socket = exchange.place.socket();
    let work =
        Arc::new(RouteWork::new(route, tenant, is_deployed, digest_of_asker, socket, &request));
    call::require_unblocked(&node, &*work)?;
    let secrets = match is_admitted {
        true => secrets::of_tenant(&node.control, tenant).await.map_err(|_| no_secrets())?,
        false => Secrets::default(),
    };
    let has_written = Arc::new(AtomicBool::new(false));
    let seen = Arc::<Mutex<RouteVersions>>::default();
    let name_of_code = app.release().map_or(&node.exec.build.name, |it| &it.id);
    let objects = TenantObjects {
        node: node.clone(),
        release: app.release().cloned(),
        place: exchange.place.clone(),
        grant,
        tenant: tenant.into(),
        asker: asker.clone(),
        digest_of_asker,
        trace,
        stamp,
        rank,
        calls: RouteCalls::new(name_of_code, &request),
        seen: Arc::clone(&seen),
        account: exchange.account(),
        has_written: Arc::clone(&has_written),
    };
    let handler = secrets.around(app.serve(request, asker.clone(), Arc::new(objects)));
    let handler = Running::oversee(app.release().map(|it| (it.clone(), route.into())), handler);
    let (own_node, own_work, release) = (node.clone(), Arc::clone(&work), app.release().cloned());
    let handler = async move {
        // It may have waited for a thread since these were last checked.
        call::require_unblocked(&own_node, &*own_work).and(require_quota(release.as_ref()))?;
        Ok::<_, Problem>(handler.await)
    };
    let handler = Witnessed::new(Arc::clone(&work), handler);
    let run = pool.spawn(handler.instrument(trace.map_or_else(Span::none, |it| it.span())));
    let mut response = tokio::select! {
        biased;
        answered = RouteRun::new(run, share, routes.runtime()).output() => answered??,
        () = node.exec.blocks.until_crashed(&*work) => {
            return Err(Problem::from(request::Problem::Blocked).with_outcome(Outcome::Unknown));
        }
    };
    if exchange.echo.is_some() {
        exchange.seen = seen.lock().told_to(&node, asker.as_ref().map(|it| (it, &claims)));
    }
    exchange.may_overdraw |= has_written.load(Relaxed);
    if has_written.load(Relaxed) && response.status().is_success() {
        node.clients.admission.on_written(clock::instant(), who);
    }
    // A handler that has edited another server's body may have kept its length.
    let omits_body = is_head || response.status() == StatusCode::NOT_MODIFIED;
    if !(omits_body && response.body().is_empty()) {
        response.headers_mut().remove(CONTENT_LENGTH);
    }
    Ok(response.into())
}

/// Tells the handler the same of its client's URL, whichever protocol has brought the request.
fn note_arrival(node: &Front, place: &Place, claims: Claims, request: &mut http::Request<Bytes>) {
    let (config, peer) = (node.folder().glance(), place.address());
    let proxies = config.settings.trusted_proxies(&node.folder().settings);
    let own_scheme = || node.folder().tls().https.is_some().then_some("https");
    let arrival = edge::Arrival {
        site: node.map().site_of(node.me()).name.clone(),
        client_address: proxies.client_behind(peer, request.headers()),
        scheme: proxies.scheme_behind(peer, request.headers()).or_else(own_scheme),
        claims,
    };
    request.extensions_mut().insert(arrival);
    if let Some(Ok(host)) = request.uri().authority().map(|it| it.as_str().parse()) {
        request.headers_mut().insert(HOST, host);
    }
}

fn require_quota(release: Option<&Arc<Running>>) -> Result<(), Problem> {
    let detail = "the tenant's app has used up its share of this node's CPU time";
    match release.is_some_and(|it| it.tenant.cpu.is_used_up()) {
        true => Err(Problem::new(429, "over_quota", detail)),
        false => Ok(()),
    }
}

fn no_secrets() -> Problem {
    Problem::new(503, "unavailable", "this node has yet to read the app's secrets")
}

struct TenantObjects {
    node: Front,
    /// Of the handler, unless that is compiled in.
    release: Option<Arc<Running>>,
    place: Place,
    grant: Option<Grant>,
    tenant: String,
    /// The caller of the route, whatever rights its handler calls with.
    asker: Option<Caller>,
    digest_of_asker: Option<u64>,
    trace: Option<TraceId>,
    stamp: Option<Timestamp>,
    /// What the door gave the request.
    rank: Rank,
    calls: RouteCalls,
    /// No snapshot may be behind these.
    seen: Arc<Mutex<RouteVersions>>,
    account: Account,
    /// Even the handler of a `GET` may.
    has_written: Arc<AtomicBool>,
}

impl TenantObjects {
    fn request(&self, asked: ObjectCall) -> Result<Request, Problem> {
        let config = self.node.folder().config();
        self.grant.iter().try_for_each(|grant| grant.check_not_withdrawn(&config))?;
        let ObjectCall { to, call, caller, idempotency_key, snapshot, .. } = asked;
        let object = call::object_key(&self.node, &self.tenant, &to.class, &to.id)?;
        let of_user = self.grant.as_ref().filter(|_| matches!(caller, Caller::User(_)));
        let claims = of_user.and_then(Grant::users_claims);
        let asker = (&caller, claims.as_ref().unwrap_or(Claims::none()));
        let read_only = call::admit(&self.node, &object, &call, asker, idempotency_key.is_some())?;
        let rank = self.rank_of(call::priority_of(&self.node, &object, &call.method, asker));
        if !read_only && !self.has_written.load(Relaxed) {
            self.account.admit_write()?;
            self.has_written.store(true, Relaxed);
        }
        let is_marked = idempotency_key.is_some() && config.map.wire_9_in_force();
        let route = is_marked.then(|| Box::new(self.calls.mark(&call)));
        let least = || self.seen.lock().highest(&object);
        let operation = call::operation(call, read_only, snapshot.then(least));
        let key = call::idempotency_key(idempotency_key, None)?;
        let trace = self.trace.map(Box::new);
        let sent = Some(SendTime::After(self.place.awake_at()));
        let mut request = Request {
            claims,
            key,
            route,
            trace,
            sent,
            client_stamp: self.stamp,
            rank,
            ..Request::new(object, operation, caller)
        };
        request.scope_key_to(self.asker.as_ref());
        Ok(request)
    }

    /// A request that has begun to write should end, or that work is lost.
    fn rank_of(&self, method: Priority) -> Rank {
        let least = match method {
            Priority::High if self.rank > Rank::Low => Rank::High,
            _ if self.has_written.load(Relaxed) => Rank::UnderWay,
            _ => Rank::Low,
        };
        self.rank.max(least)
    }

    /// `None` if the request names its asker, or if it will be refused whoever has asked.
    fn on_behalf(&self, request: &Request) -> Result<Option<OnBehalf>, Problem> {
        let is_trusted = self.asker.as_ref() != Some(&request.caller);
        let Some(call) = request.operation.call().filter(|_| is_trusted) else { return Ok(None) };
        match OnBehalf::begin(&self.node, &request.object, call, self.digest_of_asker) {
            Err(block) if block.scope.user.is_some() => {
                let blocked = Problem::from(request::Problem::Blocked);
                Err(if request.key.is_some() { blocked.for_keyed_write() } else { blocked })
            }
            begun => Ok(begun.ok()),
        }
    }
}

impl Objects for TenantObjects {
    fn call(&self, asked: ObjectCall) -> BoxFuture<'static, Result<Bytes, edge::Problem>> {
        let (node, seen, request) = (self.node.clone(), self.seen.clone(), self.request(asked));
        let request = request.and_then(|it| Ok((self.on_behalf(&it)?, it)));
        Box::pin(async move {
            let (on_behalf, request) = request?;
            let object = request.object.clone();
            let result = async { call::send(&node, None, request)?.await.result }.await;
            if !result.as_ref().is_err_and(|problem| problem.status >= 500) {
                on_behalf.into_iter().for_each(OnBehalf::answered);
            }
            let version = result.as_ref().map_or_else(|problem| problem.version, |it| Some(it.1));
            if let Some(version) = version {
                seen.lock().add(object, version);
            }
            Ok(result?.0)
        })
    }

    fn writes(&self, asked: &ObjectCall) -> bool {
        let object = ObjectKey::new(&self.tenant, &asked.to.class, &asked.to.id);
        object.is_ok_and(|it| {
            matches!(call::is_read_only(&self.node, &it, &asked.call.method), Ok(false))
        })
    }

    /// It may say yes if it cannot tell yet. The call is then refused as it is sent.
    fn admits_anyone(&self, ObjectCall { to, call, .. }: &ObjectCall) -> bool {
        let names = (&*to.class, &*to.id, &*call.method);
        !visitors::require_public(&self.node, &self.tenant, names).is_err_and(|it| !it.retryable)
    }

    fn on_unkeyed(&self, ObjectCall { to, call, .. }: &ObjectCall) {
        let count = self.node.hub.metrics.unkeyed_route_writes.add(1);
        if count.is_power_of_two() {
            let (tenant, class, method) = (&self.tenant, &*to.class, &*call.method);
            tracing::warn!(
                tenant,
                class,
                method,
                count,
                "a route's write ignores its request's key"
            );
        }
    }

    fn mint_id(&self) -> String {
        call::mint_id(&self.node)
    }

    fn gaps(&self) -> Arc<Gaps> {
        self.release.as_ref().map_or_else(|| self.node.exec.gaps(), |it| Arc::clone(&it.gaps))
    }
}

impl From<Problem> for edge::Problem {
    fn from(problem: Problem) -> Self {
        let Problem { status, code, detail, retryable, outcome, version, .. } = problem;
        let status = StatusCode::from_u16(status).expect("a three-digit status");
        Self {
            retryable,
            // An earlier run of this request may have spent the key, with another build's arguments.
            outcome: if code == "key_reused" { "unknown" } else { outcome },
            version: version.map(|it| it.0),
            ..Self::new(status, &code, detail)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handler_whose_key_is_spent_is_not_told_that_nothing_was_applied() {
        let problem = Problem::from(request::Problem::KeyReused).with_outcome(Outcome::NotApplied);
        assert_eq!(edge::Problem::from(problem).outcome, "unknown");
    }
}
