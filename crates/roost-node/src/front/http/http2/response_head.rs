//! Queues the head of a response, with the headers that HTTP/2 wants and without those that it forbids.

use http::header::{CONNECTION, CONTENT_LENGTH, DATE};
use http::{HeaderMap, HeaderName};
use hyper::body::Body;
use roost_http2::{Fields, Session, StreamId, Streams};

use super::date;
use crate::reply::Response;

pub fn send(session: &mut Session<impl Streams>, stream: StreamId, response: &Response) {
    let (status, headers, body) = (response.status(), response.headers(), response.body());
    let (date, mut digits) = (date::now(), itoa::Buffer::new());
    let (mut has_date, mut has_length) = (false, false);
    let names_others = headers.contains_key(CONNECTION);
    let mut fields = Fields::default();
    fields.add(":status", status.as_str().as_bytes());
    for (name, value) in headers {
        if is_about_the_connection(name) || names_others && is_named_by_connection(headers, name) {
            continue;
        }
        has_date |= name == DATE;
        has_length |= name == CONTENT_LENGTH;
        match value.is_sensitive() {
            true => fields.add_unindexed(name.as_str(), value.as_bytes()),
            false => fields.add(name.as_str(), value.as_bytes()),
        }
    }
    if !has_date {
        fields.add("date", &date);
    }
    let has_body = !body.is_end_stream();
    if let Some(length) = body.size_hint().exact().filter(|_| has_body && !has_length) {
        fields.add("content-length", digits.format(length).as_bytes());
    }
    session.respond(stream, &fields, has_body);
}

pub fn send_continue(session: &mut Session<impl Streams>, stream: StreamId) {
    let mut fields = Fields::default();
    fields.add(":status", b"100");
    session.inform(stream, &fields);
}

/// HTTP/2 forbids these. An edge handler may pass them on from a server of HTTP/1.1.
pub fn is_about_the_connection(name: &HeaderName) -> bool {
    matches!(
        name.as_str(),
        "connection" | "keep-alive" | "proxy-connection" | "te" | "transfer-encoding" | "upgrade"
    )
}

fn is_named_by_connection(headers: &HeaderMap, name: &HeaderName) -> bool {
    let lists = headers.get_all(CONNECTION).into_iter().filter_map(|list| list.to_str().ok());
    lists.flat_map(|list| list.split(',')).any(|named| name == named.trim())
}
