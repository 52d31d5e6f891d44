//! Lets the pages of listed origins call the node, and refuses those of any other.
//!
//! A refusal is a 403, not just a missing header, since browsers send some writes and every
//! WebSocket without asking first.

use std::net::IpAddr;

use http::uri::Authority;
use http::{Method, StatusCode};
use roost_config::DEFAULT_TENANT;
use smallvec::SmallVec;

use super::call;
use super::head::Head;
use crate::front::Front;
use crate::reply::{Name, Problem, Response, response};

/// One of another origin, which may read the answer.
pub struct Page {
    origin: Box<[u8]>,
    /// It is listed by its name, and not just by `*`. So it may send routes its cookies.
    is_named: bool,
}

/// Fails if the request is from a page that may not send it.
pub fn check(node: &Front, request: &Head) -> Result<Option<Page>, Problem> {
    let Some(value) = request.headers.get(Name::Origin) else { return Ok(None) };
    let origin = request.ascii(Name::Origin).unwrap_or_default();
    let host =
        request.authority.as_ref().map(Authority::as_str).or_else(|| request.ascii(Name::Host));
    // Anyone can point their own name at this node, and only a token would stop their page.
    let host = host.filter(|host| !node.is_open() || cannot_be_rebound(host));
    let is_ours = origin
        .split_once("://")
        .is_some_and(|(_, theirs)| host.is_some_and(|host| host.eq_ignore_ascii_case(theirs)));
    let config = node.folder().glance();
    let listed = config.settings.cors_origins(&node.folder().settings);
    // A page that one node served may turn to another.
    let is_a_node = || config.addresses.iter().any(|node| node.url.eq_ignore_ascii_case(origin));
    let is_named = listed.iter().any(|listed| listed == origin);
    if is_named || is_ours || listed.iter().any(|listed| listed == "*") || is_a_node() {
        return Ok(Some(Page { origin: value.into(), is_named }));
    }
    // A form's origin is `null` under `Referrer-Policy: no-referrer`. No page can forge this header.
    if host.is_some() && request.ascii(Name::FetchSite) == Some("same-origin") {
        return Ok(None);
    }
    require_route_for_any_origin(node, request).map(|()| None)
}

/// Such a page has no token, so its request is for the default tenant.
fn require_route_for_any_origin(node: &Front, request: &Head) -> Result<(), Problem> {
    let (method, path) = (&request.method, request.path());
    let is_roosts = path.starts_with("/v1/") || path.starts_with("/console");
    let has_token = super::access::token_in(request).is_some();
    let app = node.exec.app_of_route(DEFAULT_TENANT, method, path);
    if !is_roosts && !has_token && app.route_takes_any_origin(method, path) {
        Ok(())
    } else if !is_roosts && node.exec.lacks_deploy(DEFAULT_TENANT) {
        Err(call::old_build("no route takes that origin"))
    } else {
        Err(Problem::new(403, "origin_refused", "the page's origin is not in cors_origins"))
    }
}

fn cannot_be_rebound(authority: &str) -> bool {
    authority.parse::<Authority>().is_ok_and(|authority| {
        let host = authority.host();
        host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}

/// The answer, if the request is a browser asking what it may send.
pub fn preflight(request: &Head) -> Option<Response> {
    if request.method != Method::OPTIONS {
        return None;
    }
    let method = request.headers.get(Name::RequestMethod)?;
    let mut answer = Response { status: StatusCode::NO_CONTENT, ..response("text/plain", "") };
    answer.headers.add(Name::AllowMethods, method);
    if let Some(wanted) = request.headers.get(Name::RequestHeaders) {
        answer.headers.add(Name::AllowHeaders, wanted);
    }
    answer.headers.add(Name::MaxAge, "7200");
    Some(answer)
}

/// Lets the page read the response with all its headers, unless an edge handler has chosen which of its own.
/// One that a cache keeps must not be given to another origin, even if this request had none.
pub fn mark(response: &mut Response, page: Option<Page>, may_be_cached: bool, is_api: bool) {
    let headers = &mut response.headers;
    let Some(Page { origin, is_named }) = page else {
        if may_be_cached {
            headers.add(Name::Vary, "origin");
        }
        return;
    };
    let has_chosen = headers.has(Name::ExposeHeaders);
    let exposed = headers.iter().filter(|it| !has_chosen || it.known.is_some_and(is_for_clients));
    let mut names = SmallVec::<[_; 8]>::from_iter(exposed.map(|it| it.name));
    names.dedup();
    let list = names.join(&b", "[..]);
    drop(names);
    headers.add(Name::ExposeHeaders, list);
    if is_named && !is_api && !headers.has(Name::AllowCredentials) {
        headers.add(Name::AllowCredentials, "true");
    }
    headers.set(Name::AllowOrigin, origin);
    headers.add(Name::Vary, "origin");
}

fn is_for_clients(name: Name) -> bool {
    matches!(name, Name::Time | Name::Timed | Name::Echo | Name::Elsewhere | Name::RetryAfter)
}
