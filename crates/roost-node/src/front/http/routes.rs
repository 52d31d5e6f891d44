//! Which request goes where, and what token it needs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::{Method, Request, Version};
use http_body_util::Either;
use hyper::body::Body;
use roost_config::DEFAULT_TENANT;
use roost_sdk::Caller;
use roost_sdk::edge::EarlierSends;
use serde_json::json as object;

use super::echo::{self, Echo};
use super::head::{self, Head};
use super::upload::{MAX_BODY_BYTES, Upload};
use super::{
    access, call, cors, edge, events, health, listing, objects, query_headers, sent_path, socket,
    stamps, visitors,
};
use crate::control::{Once, bookmarks};
use crate::front::client::token::{Grant, Identity};
use crate::front::client::{Account, Place, SMALL_BODY_BYTES, Visitor};
use crate::front::{Front, metrics};
use crate::hub::budget::attach;
use crate::net::faults::Faults;
use crate::net::link;
use crate::reply::{Methods, Name, Problem, Response, json, parse, response, whole};
use crate::{admin, clock, reply};

/// The largest is a batch of an import, which ends with the record that fills it.
const MAX_ADMIN_BODY_BYTES: usize = admin::backup::MAX_RECORD_BYTES + (1 << 20);

/// One request, and what is needed to answer it.
pub struct Exchange {
    pub node: Front,
    pub place: Place,
    pub head: Head,
    upload: Upload,
    /// Once its token has been checked.
    grant: Option<Grant>,
    has_looked_for_key: bool,
    /// How long it has waited for the node to learn of the cluster's keys and settings.
    pub held_up: Duration,
    /// For an answer that cannot be refused, since the request may have changed something.
    pub may_overdraw: bool,
    /// Apart from `head`, which a handler may take.
    earlier_sends: EarlierSends,
    /// Once a handler has taken the head of a request with no token.
    visitor: Option<Box<Visitor>>,
    pub echo: Option<Echo>,
    /// The versions that a route's handler has seen, as the echo tells them.
    pub seen: Option<Box<str>>,
}

impl Exchange {
    pub async fn body(&mut self, max_bytes: usize) -> Result<Bytes, Problem> {
        if !self.upload.is_over() && self.head.headers.has(Name::ContentEncoding) {
            roost_sdk::edge::require_unencoded(&self.head.headers.map_of(Name::ContentEncoding))?;
        }
        self.raw_body(max_bytes).await
    }

    /// As it was sent, even if that is compressed.
    pub async fn raw_body(&mut self, max_bytes: usize) -> Result<Bytes, Problem> {
        self.place.renew();
        let account = self.account();
        let body = self.upload.read(max_bytes, &account).await?;
        // A client can make its body take as long as it likes the key to last.
        let config = self.node.folder().glance();
        self.grant.iter().try_for_each(|grant| grant.check_not_withdrawn(&config))?;
        Ok(body)
    }

    pub fn announced_bytes(&self) -> usize {
        self.upload.announced_bytes()
    }

    /// That of the anonymous, until a token has been checked.
    pub fn account(&self) -> Account {
        let identity = self.grant.as_ref().map(|it| &it.identity);
        let account = self.node.clients.memory.account(identity);
        if identity.is_some() { account } else { account.of_visitor(self.visitor()) }
    }

    pub fn visitor(&self) -> Visitor {
        let (config, peer) = (self.node.folder().glance(), self.place.address());
        let proxies = config.settings.trusted_proxies(&self.node.folder().settings);
        let client = proxies.client_behind(peer, &self.head.headers.map_of(Name::ForwardedFor));
        self.visitor.as_deref().cloned().unwrap_or_else(|| Visitor {
            origin: self.place.origin(client),
            place: self.place.clone(),
            shares_connection: client != peer && self.head.version == Version::HTTP_2,
        })
    }

    /// Counts a large answer against the caller while it waits to be read.
    fn hold(&self, response: &mut Response) -> Result<(), Problem> {
        let is_large = response.body.size_hint().lower() > SMALL_BODY_BYTES as u64;
        if is_large && let Either::Left(body) = &mut response.body {
            response.body = whole(match std::mem::take(body).into_inner() {
                Some(own) if own.is_unique() => {
                    self.account().hold_answer(own, self.may_overdraw)?
                }
                // Such as a file in the binary, which costs no more for this caller.
                shared => shared.unwrap_or_default(),
            });
        }
        Ok(())
    }

    /// Takes the whole request, for a handler that knows nothing of connections.
    pub fn take_request(&mut self, body: Bytes) -> Request<Bytes> {
        self.visitor = self.grant.is_none().then(|| self.visitor().into());
        std::mem::take(&mut self.head).to_request(body)
    }

    /// With its caller among its extensions, since a deploy is recorded under their name, and its [`Once`].
    fn take_admin_request(&mut self, body: Bytes) -> Request<Bytes> {
        let once = self.once().transpose();
        let mut request = self.take_request(body);
        if let Some(grant) = &self.grant {
            request.extensions_mut().insert(grant.identity.caller.clone());
        }
        if let Some(once) = once {
            request.extensions_mut().insert(once);
        }
        request
    }

    fn once(&self) -> Result<Option<Once>, Problem> {
        let Self { node, place, head, grant, .. } = self;
        let text = head.text(Name::Key)?.map(String::from);
        let key = call::idempotency_key(text, head.number(Name::Sequence)?)?;
        let Some((key, grant)) = key.zip(grant.as_ref()) else { return Ok(None) };
        let sent = stamps::sent(node, place, &grant.identity, stamps::stamp_in(head)?, true)?;
        Ok(Some(Once { key, sent }))
    }

    /// `None` if the request needs a token and has none.
    pub fn identify(&mut self) -> Result<Option<Grant>, Problem> {
        self.grant = access::identify(&self.node, &self.head)?;
        Ok(self.grant.clone())
    }

    /// For a request whose token was refused.
    pub fn has_foreign_token(&self) -> bool {
        access::has_foreign_token(&self.node, &self.head, self.has_looked_for_key)
    }

    fn require_token(&mut self) -> Result<Grant, Problem> {
        self.identify()?.ok_or_else(Problem::no_token)
    }

    /// Checks the token, and counts the request against its limits.
    pub fn admit(&mut self) -> Result<Grant, Problem> {
        let grant = self.require_token()?;
        access::charge(&self.node, &grant.identity)?;
        Ok(grant)
    }

    pub fn require(&self, method: Method) -> Result<(), Problem> {
        let mut methods = Methods::new(&self.head.method);
        if methods.take(method) { Ok(()) } else { Err(methods.refusal()) }
    }

    fn refuse(&self, problem: Problem) -> Response {
        let Head { method, headers, .. } = &self.head;
        // Only a watch's refusal may be a 200, which any other caller would take for success.
        let is_watch = method == Method::GET && self.head.path().starts_with(objects::CALLS);
        if problem.retryable && is_watch && events::are_wanted_by_a_browser(headers) {
            return events::come_back_later(&problem);
        }
        let is_in_doubt = self.earlier_sends.may_have_written(problem.retryable);
        if is_in_doubt { problem.for_keyed_write() } else { problem }.into()
    }
}

/// Not an `async fn`, which would keep room for the request twice.
pub fn respond(
    node: Front,
    place: Place,
    mut head: Head,
    upload: Upload,
) -> impl Future<Output = Response> {
    let restored =
        query_headers::restore(&mut head).and_then(|()| sent_path::check(&head)).map_err(Box::new);
    let is_probe = health::is_probe(head.path());
    let is_api = head.path().starts_with("/v1/");
    let is_head = head.method == Method::HEAD;
    let may_overdraw = !head.method.is_safe();
    let is_keyed = head.headers.has(Name::Key);
    let earlier_sends = match is_api {
        true => EarlierSends::of_call(&head.method, is_keyed),
        false => EarlierSends::of_route(&head.method, is_keyed),
    };
    let echo = match is_api {
        true => Echo::asked_by_call(&head.headers),
        false => Echo::take_from_route(&mut head.headers),
    };
    let mut exchange = Exchange {
        node,
        place,
        head,
        upload,
        grant: None,
        has_looked_for_key: false,
        held_up: Duration::ZERO,
        may_overdraw,
        earlier_sends,
        visitor: None,
        echo,
        seen: None,
    };
    async move {
        let mut obstacle = restored.err();
        if !exchange.node.net.is_informed() {
            let began = clock::instant();
            let informed = Box::pin(access::until_informed(&exchange.node, &exchange.head)).await;
            exchange.held_up += clock::instant() - began;
            obstacle = informed.err().map(Box::new).or(obstacle);
        }
        let page = cors::check(&exchange.node, &exchange.head).unwrap_or_else(|refusal| {
            // A node that may lack the cluster's latest origins gives no final answer.
            obstacle = obstacle.take().filter(|it| it.retryable).or(Some(refusal.into()));
            None
        });
        let routed = match obstacle {
            Some(problem) => Err(*problem),
            None => match route(&mut exchange).await {
                Err(problem)
                    if exchange.grant.is_none()
                        && access::may_lack_key(&exchange.head, &problem) =>
                {
                    Box::pin(route_with_fresh_keys(&mut exchange, problem)).await
                }
                routed => routed,
            },
        };
        let mut response = routed.unwrap_or_else(|problem| exchange.refuse(problem));
        if let Err(problem) = exchange.hold(&mut response) {
            response = exchange.refuse(problem);
        }
        if !is_probe {
            exchange.node.metrics.count_response(response.status.as_u16());
        }
        stamps::tell_time(&exchange.node, &mut response);
        let name = |urls: &str| response.headers.set_changing(Name::Elsewhere, urls);
        exchange.node.clients.elsewhere.tell(name);
        if let Some(echo) = &exchange.echo {
            echo.add_to(&mut response, exchange.seen.as_deref(), is_head);
        }
        let may_be_cached = reply::forbid_caching_by_default(&mut response);
        cors::mark(&mut response, page, may_be_cached, is_api);
        if echo::has_no_content(response.status) {
            // An HTTP/2 client takes any for an error.
            response.body = whole("");
        } else if is_head {
            reply::drop_body(&mut response);
        }
        response
    }
}

async fn route(exchange: &mut Exchange) -> Result<Response, Problem> {
    if exchange.head.is_too_large {
        Err(head::too_large())
    } else if let Some(answer) = cors::preflight(&exchange.head) {
        Ok(answer)
    } else if exchange.head.path().starts_with(objects::CALLS) {
        if listing::is_asked_for(exchange.head.path()) {
            return Box::pin(listing::serve(exchange)).await;
        }
        objects::call(exchange).await
    } else {
        // Boxed, so that the calls above do not carry the size of every rarer request.
        Box::pin(route_others(exchange)).await
    }
}

/// A token is checked first, so the request is as it came.
async fn route_with_fresh_keys(
    exchange: &mut Exchange,
    refusal: Problem,
) -> Result<Response, Problem> {
    let (busy, began) = (exchange.place.busy(), clock::instant());
    access::look_for_key(&exchange.node, &exchange.head, &refusal).await?;
    drop(busy);
    exchange.held_up += clock::instant() - began;
    exchange.has_looked_for_key = true;
    route(exchange).await
}

async fn route_others(exchange: &mut Exchange) -> Result<Response, Problem> {
    let (node, path) = (&exchange.node.clone(), exchange.head.path().to_owned());
    // A request without a body is whole, so the node owes it an answer.
    let _busy = exchange.upload.is_over().then(|| exchange.place.busy());
    match path.as_str() {
        "/healthz" => health::check(node).map(|()| response("text/plain", "ok\n")),
        "/readyz" => answer_balancer(exchange).await,
        "/metrics" => Ok(scrape(exchange).await),
        "/v1/socket" => socket::open(exchange),
        "/v1/time" => {
            exchange.require(Method::GET)?;
            stamps::check(node, &exchange.head)
        }
        "/v1/ids" => {
            visitors::admit_with_others(exchange)?;
            exchange.require(Method::POST)?;
            Ok(json(&object!({ "id": call::mint_id(node) })))
        }
        "/v1/openapi.json" => {
            let grant = exchange.admit()?;
            exchange.require(Method::GET)?;
            let (tenant, config) = (&grant.identity.tenant, node.folder().config());
            let deployed = node.exec.releases.live(tenant);
            let is_open = |class: &str| config.is_compiled_in(tenant, class);
            let has_routes = node.exec.serves_compiled_routes(tenant);
            Ok(json(&node.exec.app().openapi_with(
                &is_open,
                has_routes,
                deployed.as_ref().map(|it| &*it.app),
            )))
        }
        bookmarks::PATH => keep_bookmark(exchange).await,
        "/v1/cluster" => {
            exchange.admit()?;
            administer(exchange, 0).await
        }
        // The page holds no data, and a joining node shows a token of another kind.
        "/v1/admin/join" => {
            access::charge_join(node)?;
            administer(exchange, MAX_BODY_BYTES).await
        }
        path if path == "/console" || path.starts_with("/console/") => {
            administer(exchange, 0).await
        }
        path if path.starts_with(objects::PLACEMENTS) => objects::place(exchange).await,
        path if path.starts_with(objects::INSPECTIONS) => objects::inspect(exchange).await,
        path if path.starts_with("/v1/admin/") => {
            let identity = exchange.require_token()?.identity;
            if identity.is_deployer {
                return serve_deployer(exchange, &identity).await;
            }
            access::require_admin(&identity)?;
            match path {
                "/v1/admin/faults" => set_faults(exchange).await,
                _ => administer(exchange, MAX_ADMIN_BODY_BYTES).await,
            }
        }
        path if path.starts_with("/v1/") => Err(Problem::not_found()),
        _ => edge::serve(exchange).await,
    }
}

async fn keep_bookmark(exchange: &mut Exchange) -> Result<Response, Problem> {
    let identity = exchange.admit()?.identity;
    access::require_server(&identity)?;
    let Caller::Server(caller) = &identity.caller else { unreachable!("it is a server") };
    exchange.require(Method::PUT)?;
    let order = parse(&exchange.body(MAX_BODY_BYTES).await?)?;
    let _busy = exchange.place.busy();
    Ok(json(&bookmarks::serve(&exchange.node.control, (&identity.tenant, caller), order).await?))
}

/// An app with a `/readyz` of its own is asked once the node itself is ready.
async fn answer_balancer(exchange: &mut Exchange) -> Result<Response, Problem> {
    health::check_ready(&exchange.node)?;
    let has_own = {
        let method = &exchange.head.method;
        let app = exchange.node.exec.app_of_route(DEFAULT_TENANT, method, "/readyz");
        app.route_name(method, "/readyz").is_some_and(|name| name.ends_with(" /readyz"))
    };
    if has_own { edge::serve(exchange).await } else { Ok(response("text/plain", "ok\n")) }
}

/// A scrape has no token, so its room is its connection's. Otherwise anyone could blind the operator.
async fn scrape(exchange: &mut Exchange) -> Response {
    let text = Bytes::from(metrics::render(&exchange.node).await);
    let text = match exchange.place.room_for_scrape() {
        // Bytes with an owner are not unique, so `hold` leaves them uncounted.
        Some(room) => attach(text, room),
        None => text,
    };
    response("text/plain; version=0.0.4", text)
}

async fn administer(exchange: &mut Exchange, max_bytes: usize) -> Result<Response, Problem> {
    let body = exchange.body(max_bytes).await?;
    let _busy = exchange.place.busy();
    admin::serve(exchange.node.control.clone(), exchange.take_admin_request(body)).await
}

async fn serve_deployer(
    exchange: &mut Exchange,
    deployer: &Arc<Identity>,
) -> Result<Response, Problem> {
    let node = exchange.node.clone();
    access::charge(&node, deployer)?;
    let body = exchange.body(MAX_ADMIN_BODY_BYTES).await?;
    let _busy = exchange.place.busy();
    admin::apps::serve_deployer(&node.control, &deployer.tenant, &exchange.take_admin_request(body))
        .await
}

/// The driver takes up the change before it next sends anything.
async fn set_faults(exchange: &mut Exchange) -> Result<Response, Problem> {
    let node = exchange.node.clone();
    if !node.is_open() {
        return Err(Problem::not_found());
    }
    exchange.require(Method::PUT)?;
    let change: Faults = parse(&exchange.body(MAX_BODY_BYTES).await?)?;
    change.check(&node.map()).map_err(|why| Problem::new(422, "bad_faults", why))?;
    let in_force = {
        let mut in_force = node.net.faults.lock();
        in_force.change(change);
        json(&in_force.faults)
    };
    node.net.on_faults();
    let saved = tokio::task::spawn_blocking(move || link::save_faults(&node.net)).await;
    saved.expect("saving does not panic").map_err(|why| Problem::new(500, "not_saved", why))?;
    Ok(in_force)
}
