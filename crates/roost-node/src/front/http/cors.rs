//! Lets the pages of listed origins call the node, and refuses those of any other.
//!
//! A refusal is a 403, not just a missing header, since browsers send some writes and every
//! WebSocket without asking first.

use std::net::IpAddr;

use http::header::{
    ACCESS_CONTROL_ALLOW_HEADERS, ACCESS_CONTROL_ALLOW_METHODS, ACCESS_CONTROL_ALLOW_ORIGIN,
    ACCESS_CONTROL_EXPOSE_HEADERS, ACCESS_CONTROL_MAX_AGE, ACCESS_CONTROL_REQUEST_HEADERS,
    ACCESS_CONTROL_REQUEST_METHOD, HOST, ORIGIN, VARY,
};
use http::request::Parts;
use http::uri::Authority;
use http::{HeaderName, HeaderValue, Method, StatusCode};

use crate::front::Front;
use crate::reply::{Problem, Response, response};

/// The request's origin, if it has one and that is allowed.
pub fn check(node: &Front, request: &Parts) -> Result<Option<HeaderValue>, Problem> {
    let Some(value) = request.headers.get(ORIGIN) else { return Ok(None) };
    let origin = value.to_str().unwrap_or_default();
    let host = request.uri.authority().map(|authority| authority.as_str());
    let host = host.or_else(|| request.headers.get(HOST)?.to_str().ok());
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
        return Ok(Some(value.clone()));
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
pub fn preflight(request: &Parts) -> Option<Response> {
    if request.method != Method::OPTIONS {
        return None;
    }
    let method = request.headers.get(ACCESS_CONTROL_REQUEST_METHOD)?;
    let mut answer = response("text/plain", "");
    *answer.status_mut() = StatusCode::NO_CONTENT;
    let headers = answer.headers_mut();
    headers.insert(ACCESS_CONTROL_ALLOW_METHODS, method.clone());
    if let Some(wanted) = request.headers.get(ACCESS_CONTROL_REQUEST_HEADERS) {
        headers.insert(ACCESS_CONTROL_ALLOW_HEADERS, wanted.clone());
    }
    headers.insert(ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("7200"));
    Some(answer)
}

/// Lets the page read the response with all its headers, unless an edge handler has chosen which.
pub fn allow(origin: HeaderValue, response: &mut Response) {
    let headers = response.headers_mut();
    let names = Vec::from_iter(headers.keys().map(HeaderName::as_str)).join(", ");
    let names = HeaderValue::try_from(names).expect("the names of headers are plain words");
    headers.entry(ACCESS_CONTROL_EXPOSE_HEADERS).or_insert(names);
    headers.insert(ACCESS_CONTROL_ALLOW_ORIGIN, origin);
    headers.append(VARY, HeaderValue::from_static("origin"));
}
