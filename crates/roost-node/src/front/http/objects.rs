//! Requests that name an object in their path.

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use http::Method;
use percent_encoding::percent_decode_str;
use roost_config::Restore;
use roost_core::ids::{ObjectKey, SiteId, Version};
use roost_core::request::{Operation, Placement, Rank, Request};
use roost_sdk::runtime::Call;
use serde::Deserialize;
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::call::{self, Ended};
use super::head::Head;
use super::routes::Exchange;
use super::upload::MAX_BODY_BYTES;
use super::{access, events, placing, repeats, stamps, visitors, watching};
use crate::front::Front;
use crate::front::client::call_log;
use crate::front::client::token::Grant;
use crate::reply::headers::is_valid_value;
use crate::reply::{Name, Problem, Response, content, parse, response, write_success};

pub const CALLS: &str = "/v1/objects/";
pub const PLACEMENTS: &str = "/v1/placement/";
pub const INSPECTIONS: &str = "/v1/admin/objects/";

/// Calls or watches a method, or deletes the object.
pub async fn call(exchange: &mut Exchange) -> Result<Response, Problem> {
    let grant = exchange.identify()?.map_or_else(|| admit_visitor(exchange), Ok)?;
    access::charge(&exchange.node, &grant.identity)?;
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
        let rank = call::ask(&exchange.node, &exchange.place, &grant, (&object, ""), 0)?;
        return send(exchange, &grant, object, delete, rank)?.await;
    };
    let is_watch = matches!(exchange.head.method, Method::GET | Method::QUERY)
        && events::are_wanted(&exchange.head.headers);
    let is_safe = matches!(exchange.head.method, Method::GET | Method::HEAD | Method::QUERY);
    if (is_safe || grant.identity.caller.is_visitor()) && exchange.head.headers.has(Name::Key) {
        // No send of it can have written.
        exchange.head.headers.remove(Name::Key);
        exchange.head.headers.remove(Name::Sequence);
    }
    let (is_keyed, caller) = (exchange.head.headers.has(Name::Key), &grant.identity.caller);
    let rank = match is_watch {
        true => Rank::New,
        false => {
            let bytes = exchange.announced_bytes();
            call::ask(&exchange.node, &exchange.place, &grant, (&object, &method), bytes)?
        }
    };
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
                exchange.node.exec.app_of(&object).authorize_unread(
                    class,
                    id,
                    &method,
                    grant.asker(),
                )?;
            }
            exchange.may_overdraw = !read_only;
            arguments(exchange.body(MAX_BODY_BYTES).await?)?
        }
        Method::GET | Method::HEAD if read_only => match exchange.head.query() {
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
    let read_only =
        call::admit(&exchange.node, &object, &call, grant.asker(), is_keyed)? || read_only;

    let head = &exchange.head;
    let min_version = min_version(head)?;
    if is_watch {
        let after = watching::floor(head.number(Name::LastEventId)?.map(Version), min_version);
        return Box::pin(events::watch(exchange, grant, object, call, after)).await;
    }
    let snapshot = call::wants_snapshot(head.text(Name::Read)?)?.then_some(min_version);
    send(exchange, &grant, object, call::operation(call, read_only, snapshot), rank)?.await
}

#[cold]
fn admit_visitor(exchange: &Exchange) -> Result<Grant, Problem> {
    let grant = visitors::grant(exchange)?;
    let Ok((class, id, Some(method))) = names_in(exchange, CALLS) else {
        return Err(Problem::no_token());
    };
    visitors::require_public(&exchange.node, &grant.identity.tenant, (&class, &id, &method))?;
    Ok(grant)
}

/// An import overwrites nothing, so an operator must be able to delete what keeps it from ending.
fn clears_way_for_import(exchange: &Exchange, Grant { identity, .. }: &Grant) -> bool {
    exchange.head.method == Method::DELETE
        && identity.is_admin
        && exchange.node.folder().glance().map.refuses_clients(&identity.tenant)
        && matches!(
            exchange.node.folder().config().restore_of(&identity.tenant),
            Some(Restore::Empty | Restore::Filling(_))
        )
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
    let query = exchange.head.query().unwrap_or_default();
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
    send(exchange, &grant, object, Operation::Inspect, Rank::High)?.await
}

fn target(
    exchange: &Exchange,
    grant: &Grant,
    prefix: &str,
) -> Result<(ObjectKey, Option<String>), Problem> {
    let (class, id, method) = names_in(exchange, prefix)?;
    let object = call::object_key(&exchange.node, &grant.identity.tenant, &class, &id)?;
    Ok((object, method.map(Cow::into_owned)))
}

type Names<'a> = (Cow<'a, str>, Cow<'a, str>, Option<Cow<'a, str>>);

/// Reads `CLASS/ID` or `CLASS/ID/METHOD` after `prefix`.
#[inline]
fn names_in<'a>(exchange: &'a Exchange, prefix: &str) -> Result<Names<'a>, Problem> {
    fn decode(part: &str) -> Result<Cow<'_, str>, Problem> {
        if !part.bytes().any(|byte| byte == b'%') {
            return Ok(part.into());
        }
        percent_decode_str(part).decode_utf8().map_err(|why| Problem::new(400, "bad_path", why))
    }

    let mut parts = exchange.head.path()[prefix.len()..].split(['/']);
    let [Some(class), Some(id), method, None] = std::array::from_fn(|_| parts.next()) else {
        return Err(Problem::not_found());
    };
    Ok((decode(class)?, decode(id)?, method.map(decode).transpose()?))
}

pub const NO_ARGUMENTS: Bytes = Bytes::from_static(b"{}");

/// Checks only that the body is JSON. What it means is for the method to say.
fn arguments(body: Bytes) -> Result<Bytes, Problem> {
    if content(&body).is_empty() {
        return Ok(NO_ARGUMENTS);
    }
    let json = parse::<&RawValue>(&body)?.get().as_bytes();
    // To share the body's memory takes an allocation.
    Ok(if json.len() == body.len() { body } else { body.slice_ref(json) })
}

fn min_version(head: &Head) -> Result<Version, Problem> {
    Ok(Version(head.number(Name::MinVersion)?.unwrap_or(0)))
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
    let key = head.text(Name::Key)?.map(String::from);
    let key = call::idempotency_key(key, head.number(Name::Sequence)?)?;
    let birth_site = head.text(Name::BirthSite)?.map(|name| birth_site(node, name)).transpose()?;
    let (caller, wrote) = (grant.identity.caller.clone(), operation.writes());
    if wrote {
        exchange.account().admit_write()?;
    }
    let trace = call_log::trace_in(&head.headers).map(Box::new);
    let stamp = stamps::stamp_in(head);
    let client_stamp = stamp.as_ref().ok().copied().flatten();
    let sent = match wrote {
        true => Some(stamps::sent(node, place, &grant.identity, stamp?, key.is_some())?),
        false => stamps::of_read(stamp.unwrap_or_default(), key.is_some()),
    };
    let claims = grant.users_claims();
    let plain = Request::new(object, operation, caller);
    Ok(Request { claims, key, birth_site, trace, sent, client_stamp, ..plain })
}

fn send<'a>(
    exchange: &'a mut Exchange,
    grant: &Grant,
    object: ObjectKey,
    operation: Operation,
    rank: Rank,
) -> Result<impl Future<Output = Result<Response, Problem>> + use<'a>, Problem> {
    let min_version = if operation.writes() { Version(0) } else { min_version(&exchange.head)? };
    let request = Request { rank, ..request_of(exchange, grant, object, operation)? };
    let sent = call::send_after(&exchange.node, Some(&exchange.place), request, exchange.held_up)?;
    // Freed while it is in the cache, its memory serves the next request. After the wait it is not.
    exchange.head.forget();
    let node = &exchange.node;
    Ok(sent.map(move |ended| Ok(reply(node, ended.no_older_than(min_version)))))
}

fn reply(node: &Front, ended: Ended) -> Response {
    let (timing, owner) = (server_timing(&ended), ended.owner);
    let mut reply = match ended.result {
        Ok((result, version)) => {
            let mut body = Vec::with_capacity(result.len() + 48);
            body.push(b'{');
            write_success(&mut body, &result, version);
            body.push(b'}');
            response("application/json", body)
        }
        Err(problem) => problem.into(),
    };
    let map = &node.folder().glance().map;
    let owner = owner.map(|site| &map.site(site).name);
    if let Some(owner) = owner.filter(|name| is_valid_value(name.as_bytes())) {
        // A server's connection hears of hundreds of owners, and HTTP/2 would search them all each time.
        reply.headers.set_changing(Name::Owner, owner);
    }
    reply.headers.set_changing(Name::ServerTiming, timing);
    reply
}

/// `route` is all that the owner does not account for: links, hops and retries.
fn server_timing(Ended { timing, took, .. }: &Ended) -> SmallVec<[u8; 96]> {
    let route = took.saturating_sub(timing.queue + timing.turn + timing.commit + timing.wait);
    let parts: [(&str, Duration); 5] = [
        ("route;dur=", route),
        (", queue;dur=", timing.queue),
        (", turn;dur=", timing.turn),
        (", commit;dur=", timing.commit),
        (", wait;dur=", timing.wait),
    ];
    let mut value = SmallVec::new();
    for (name, span) in parts.into_iter().take(if timing.wait.is_zero() { 4 } else { 5 }) {
        let mut digits = itoa::Buffer::new();
        value.extend_from_slice(name.as_bytes());
        value.extend_from_slice(digits.format(span.as_millis() as u64).as_bytes());
        value.push(b'.');
        // Formatted with a leading 1, which is cut off, to pad the fraction with zeros.
        value.extend_from_slice(&digits.format(1000 + span.subsec_micros() % 1000).as_bytes()[1..]);
    }
    value
}
