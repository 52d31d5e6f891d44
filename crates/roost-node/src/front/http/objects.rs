//! Requests that name an object in their path.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use http::{HeaderMap, HeaderName, HeaderValue, Method};
use percent_encoding::percent_decode_str;
use roost_core::ids::{ObjectKey, SiteId, Version};
use roost_core::request::{Operation, Placement, Request};
use roost_sdk::runtime::Call;
use serde::Deserialize;
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::call::{self, Ended};
use super::routes::Exchange;
use super::upload::MAX_BODY_BYTES;
use super::{access, events, placing, repeats, stamps, watching};
use crate::front::Front;
use crate::front::client::call_log;
use crate::front::client::token::Grant;
use crate::reply::{Problem, Response, content, parse, response, write_success};

pub const CALLS: &str = "/v1/objects/";
pub const PLACEMENTS: &str = "/v1/placement/";
pub const INSPECTIONS: &str = "/v1/admin/objects/";

pub static KEY: HeaderName = HeaderName::from_static("idempotency-key");
pub static SEQUENCE: HeaderName = HeaderName::from_static("idempotency-sequence");
pub static READ: HeaderName = HeaderName::from_static("roost-read");
pub static MIN_VERSION: HeaderName = HeaderName::from_static("roost-min-version");
pub static BIRTH_SITE: HeaderName = HeaderName::from_static("roost-birth-site");
static LAST_EVENT_ID: HeaderName = HeaderName::from_static("last-event-id");
static OWNER: HeaderName = HeaderName::from_static("roost-owner");
static SERVER_TIMING: HeaderName = HeaderName::from_static("server-timing");

/// Calls or watches a method, or deletes the object.
pub async fn call(exchange: &mut Exchange) -> Result<Response, Problem> {
    let grant = exchange.admit()?;
    access::require_open(&exchange.node, &grant.identity.tenant)
        .or_else(|shut| clears_way_for_import(exchange, &grant).then_some(()).ok_or(shut))?;
    let (object, method) = target(exchange, &grant, CALLS)?;
    let Some(method) = method else {
        exchange.require(Method::DELETE)?;
        access::require_server(&grant.identity)?;
        let delete = match clears_way_for_import(exchange, &grant) {
            true => Operation::DeleteForImport,
            false => Operation::Delete,
        };
        return send(exchange, &grant, object, delete)?.await;
    };
    let is_watch = matches!(exchange.head.method, Method::GET | Method::QUERY)
        && events::are_wanted(&exchange.head.headers);
    if matches!(exchange.head.method, Method::GET | Method::HEAD | Method::QUERY) {
        // No send of it can have written.
        exchange.head.headers.remove(&KEY).and_then(|_| exchange.head.headers.remove(&SEQUENCE));
    }
    let (is_keyed, caller) = (exchange.head.headers.contains_key(&KEY), &grant.identity.caller);
    let known = match call::is_read_only(&exchange.node, &object, &method) {
        Err(problem) if is_keyed && repeats::may_recall_past(&problem, caller) => None,
        read_only => Some(read_only?),
    };
    let read_only =
        known.unwrap_or(true) || is_watch && watching::is_join(&exchange.node, &object, &method);
    let args = match exchange.head.method {
        ref verb if verb == Method::POST || verb == Method::QUERY && read_only => {
            if known.is_some() {
                let (class, id) = (object.class(), object.id());
                exchange.node.exec.app_of(&object).authorize_unread(class, id, &method, caller)?;
            }
            exchange.may_overdraw = !read_only;
            arguments(exchange.body(MAX_BODY_BYTES).await?)?
        }
        Method::GET | Method::HEAD if read_only => match exchange.head.uri.query() {
            Some(query) => exchange.node.exec.app_of(&object).arguments_from_query(
                object.class(),
                &method,
                query,
            )?,
            None => NO_ARGUMENTS,
        },
        Method::GET | Method::HEAD | Method::QUERY => return Err(Problem::not_read_only()),
        _ if read_only => return Err(Problem::wrong_method("GET, HEAD, POST, QUERY")),
        _ => return Err(Problem::wrong_method("POST")),
    };
    let call = Call { method, args };
    // A read stays one, even if a deploy has made its method write while the body came.
    let read_only = call::admit(&exchange.node, &object, &call, caller, is_keyed)? || read_only;

    let headers = &exchange.head.headers;
    let min_version = min_version(headers)?;
    if is_watch {
        let after = watching::floor(number(headers, &LAST_EVENT_ID)?.map(Version), min_version);
        return Box::pin(events::watch(exchange, grant, object, call, after)).await;
    }
    let snapshot = call::wants_snapshot(text(headers, &READ)?)?.then_some(min_version);
    send(exchange, &grant, object, call::operation(call, read_only, snapshot))?.await
}

/// An import overwrites nothing, so an operator must be able to delete what keeps it from ending.
fn clears_way_for_import(exchange: &Exchange, Grant { identity, .. }: &Grant) -> bool {
    exchange.head.method == Method::DELETE
        && identity.is_admin
        && exchange.node.folder().glance().map.refuses_clients(&identity.tenant)
        && !exchange.node.folder().config().unfinished_imports_into(&identity.tenant).is_empty()
}

pub async fn place(exchange: &mut Exchange) -> Result<Response, Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wish {
        site: Option<String>,
        pin: Option<bool>,
        confine: Option<Vec<String>>,
    }

    let grant = exchange.admit()?;
    access::require_server(&grant.identity)?;
    let (object, None) = target(exchange, &grant, PLACEMENTS)? else {
        return Err(Problem::not_found());
    };
    exchange.require(Method::PUT)?;
    let Wish { site, pin, confine } = parse(&exchange.body(MAX_BODY_BYTES).await?)?;
    let named = |name: String| site_named(&exchange.node, &name);
    let site = site.map(named).transpose()?;
    let confine = confine.map(|names| names.into_iter().map(named).collect()).transpose()?;
    let order =
        request_of(exchange, &grant, object, Operation::Place(Placement { site, pin, confine }))?;
    // It is in the query, where a node of release 0.4.0 passes over it.
    let query = exchange.head.uri.query().unwrap_or_default();
    let accepts_old_bytes = query.split('&').any(|it| it == "accept=old-bytes");
    let ended =
        Box::pin(placing::carry_out(&exchange.node, &exchange.place, order, accepts_old_bytes))
            .await?;
    Ok(reply(&exchange.node, ended))
}

pub async fn inspect(exchange: &mut Exchange) -> Result<Response, Problem> {
    let grant = exchange.admit()?;
    access::require_admin(&grant.identity)?;
    let (object, None) = target(exchange, &grant, INSPECTIONS)? else {
        return Err(Problem::not_found());
    };
    exchange.require(Method::GET)?;
    send(exchange, &grant, object, Operation::Inspect)?.await
}

/// Reads `CLASS/ID` or `CLASS/ID/METHOD` after `prefix`.
fn target(
    exchange: &Exchange,
    grant: &Grant,
    prefix: &str,
) -> Result<(ObjectKey, Option<String>), Problem> {
    fn decode(part: &str) -> Result<Cow<'_, str>, Problem> {
        percent_decode_str(part).decode_utf8().map_err(|why| Problem::new(400, "bad_path", why))
    }

    let mut parts = exchange.head.uri.path()[prefix.len()..].split('/');
    let [Some(class), Some(id), method, None] = std::array::from_fn(|_| parts.next()) else {
        return Err(Problem::not_found());
    };
    let tenant = &grant.identity.tenant;
    let object = call::object_key(&exchange.node, tenant, &decode(class)?, &decode(id)?)?;
    Ok((object, method.map(decode).transpose()?.map(Cow::into_owned)))
}

pub const NO_ARGUMENTS: Bytes = Bytes::from_static(b"{}");

/// Checks only that the body is JSON. What it means is for the method to say.
fn arguments(body: Bytes) -> Result<Bytes, Problem> {
    if content(&body).is_empty() {
        return Ok(NO_ARGUMENTS);
    }
    Ok(body.slice_ref(parse::<&RawValue>(&body)?.get().as_bytes()))
}

pub fn text<'a>(headers: &'a HeaderMap, name: &HeaderName) -> Result<Option<&'a str>, Problem> {
    let text = headers.get(name).map(|value| str::from_utf8(value.as_bytes())).transpose();
    text.map_err(|_| Problem::new(400, "bad_header", format!("{name} is not UTF-8")))
}

pub fn number(headers: &HeaderMap, name: &HeaderName) -> Result<Option<u64>, Problem> {
    let number = text(headers, name)?.map(str::parse).transpose();
    number.map_err(|_| Problem::new(400, "bad_header", format!("{name} is not a whole number")))
}

fn min_version(headers: &HeaderMap) -> Result<Version, Problem> {
    Ok(Version(number(headers, &MIN_VERSION)?.unwrap_or(0)))
}

fn site_named(node: &Front, name: &str) -> Result<SiteId, Problem> {
    let map = node.map();
    let site = map.site_named(name).filter(|&site| !map.site(site).nodes.is_empty());
    site.ok_or_else(|| no_such_site(name))
}

/// A site that has been removed stands for its nearest neighbour, as it does in an id.
fn birth_site(node: &Front, name: &str) -> Result<SiteId, Problem> {
    let map = node.map();
    map.site_named(name).map(|site| map.site_in_service(site)).ok_or_else(|| no_such_site(name))
}

fn no_such_site(name: &str) -> Problem {
    Problem::new(422, "no_such_site", format!("there is no site {name:.64?}"))
}

fn request_of(
    exchange: &Exchange,
    grant: &Grant,
    object: ObjectKey,
    operation: Operation,
) -> Result<Request, Problem> {
    let Exchange { node, place, head, .. } = exchange;
    let key = text(&head.headers, &KEY)?.map(String::from);
    let key = call::idempotency_key(key, number(&head.headers, &SEQUENCE)?)?;
    let birth_site =
        text(&head.headers, &BIRTH_SITE)?.map(|name| birth_site(node, name)).transpose()?;
    let (caller, wrote) = (grant.identity.caller.clone(), operation.writes());
    if wrote {
        exchange.account().admit_write()?;
    }
    let trace = call_log::trace_in(&head.headers).map(Box::new);
    let stamp = stamps::stamp_in(&head.headers);
    let client_stamp = stamp.as_ref().ok().copied().flatten();
    let sent = match wrote {
        true => Some(stamps::sent(node, place, &grant.identity, stamp?, key.is_some())?),
        false => stamps::of_read(stamp.unwrap_or_default(), key.is_some()),
    };
    Ok(Request { object, operation, caller, key, birth_site, trace, sent, client_stamp })
}

fn send<'a>(
    exchange: &'a mut Exchange,
    grant: &Grant,
    object: ObjectKey,
    operation: Operation,
) -> Result<impl Future<Output = Result<Response, Problem>> + use<'a>, Problem> {
    let min_version =
        if operation.writes() { Version(0) } else { min_version(&exchange.head.headers)? };
    let request = request_of(exchange, grant, object, operation)?;
    let sent = call::send(&exchange.node, Some(&exchange.place), request)?;
    // Freed while it is in the cache, its memory serves the next request. After the wait it is not.
    (exchange.head.headers, exchange.head.uri) = Default::default();
    let node = &exchange.node;
    Ok(sent.map(move |ended| Ok(reply(node, ended.no_older_than(min_version)))))
}

fn reply(node: &Front, ended: Ended) -> Response {
    let (timing, owner) = (server_timing(&ended), ended.owner);
    let body = ended.result.map(|(result, version)| {
        let mut body = Vec::with_capacity(result.len() + 48);
        body.push(b'{');
        write_success(&mut body, &result, version);
        body.push(b'}');
        body
    });
    let mut reply = body.map_or_else(Response::from, |body| response("application/json", body));
    let name_of = |site| HeaderValue::from_str(&node.folder().glance().map.site(site).name);
    if let Some(Ok(owner)) = owner.map(name_of) {
        reply.headers_mut().insert(&OWNER, owner);
    }
    reply.headers_mut().insert(&SERVER_TIMING, timing);
    reply
}

/// `route` is all that the owner does not account for: links, hops and retries.
fn server_timing(Ended { timing, took, .. }: &Ended) -> HeaderValue {
    let route = took.saturating_sub(timing.queue + timing.turn + timing.commit + timing.wait);
    let parts: [(&str, Duration); 5] = [
        ("route;dur=", route),
        (", queue;dur=", timing.queue),
        (", turn;dur=", timing.turn),
        (", commit;dur=", timing.commit),
        (", wait;dur=", timing.wait),
    ];
    let mut value = SmallVec::<[u8; 96]>::new();
    for (name, span) in parts.into_iter().take(if timing.wait.is_zero() { 4 } else { 5 }) {
        let mut digits = itoa::Buffer::new();
        value.extend_from_slice(name.as_bytes());
        value.extend_from_slice(digits.format(span.as_millis() as u64).as_bytes());
        value.push(b'.');
        // Formatted with a leading 1, which is cut off, to pad the fraction with zeros.
        value.extend_from_slice(&digits.format(1000 + span.subsec_micros() % 1000).as_bytes()[1..]);
    }
    let mut value = HeaderValue::from_bytes(&value).expect("letters and digits");
    // It never repeats, so in HTTP/2's table of headers it would only push out those that do.
    value.set_sensitive(true);
    value
}
