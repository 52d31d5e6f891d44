//! Lets the pages of listed origins call the node, and refuses those of any other.
//!
//! A refusal is a 403, not just a missing header, since browsers send some writes and every
//! WebSocket without asking first.

use std::net::IpAddr;

use http::uri::Authority;
use http::{Method, StatusCode};
use smallvec::SmallVec;

use super::head::Head;
use crate::front::Front;
use crate::reply::{Name, Problem, Response, response};

/// The request's origin, if it has one and that is allowed.
pub fn check(node: &Front, request: &Head) -> Result<Option<Box<[u8]>>, Problem> {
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
    if is_ours || listed.iter().any(|listed| listed == "*" || listed == origin) || is_a_node() {
        return Ok(Some(value.into()));
    }
    Err(Problem::new(403, "origin_refused", "the page's origin is not in cors_origins"))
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

/// Lets the page read the response with all its headers, unless an edge handler has chosen which.
pub fn allow(origin: &[u8], Response { headers, .. }: &mut Response) {
    if !headers.has(Name::ExposeHeaders) {
        let mut names = SmallVec::<[_; 8]>::from_iter(headers.iter().map(|it| it.name));
        names.dedup();
        let list = names.join(&b", "[..]);
        drop(names);
        headers.add(Name::ExposeHeaders, list);
    }
    headers.set(Name::AllowOrigin, origin);
    headers.add(Name::Vary, "origin");
}
