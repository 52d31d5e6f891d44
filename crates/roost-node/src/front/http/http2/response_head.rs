//! Queues the head of a response, with the headers that HTTP/2 wants and without those that it forbids.

use hyper::body::Body;
use roost_http2::{Fields, Session, StreamId, Streams};

use crate::front::http::date;
use crate::reply::headers::Header;
use crate::reply::{Headers, Name, Response};

pub fn send(session: &mut Session<impl Streams>, stream: StreamId, response: &Response) {
    let Response { status, headers, body } = response;
    let (date, mut digits) = (date::now(), itoa::Buffer::new());
    let mut fields = Fields::default();
    fields.add(":status", status.as_str().as_bytes());
    for Header { name, value, is_unindexed, .. } in headers.iter() {
        if is_about_the_connection(name) || is_named_by_connection(headers, name) {
            continue;
        }
        if is_unindexed { fields.add_unindexed(name, value) } else { fields.add(name, value) }
    }
    let is_sent = |name: Name| {
        headers.has(name) && !is_named_by_connection(headers, name.as_str().as_bytes())
    };
    if !is_sent(Name::Date) {
        // A buyer's connection would add an entry to its table for nearly every answer.
        fields.add_unindexed("date", &date);
    }
    let has_body = !body.is_end_stream();
    if let Some(length) =
        body.size_hint().exact().filter(|_| has_body && !is_sent(Name::ContentLength))
    {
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
pub fn is_about_the_connection(name: &[u8]) -> bool {
    matches!(
        name,
        b"connection"
            | b"keep-alive"
            | b"proxy-connection"
            | b"te"
            | b"transfer-encoding"
            | b"upgrade"
    )
}

fn is_named_by_connection(headers: &Headers, name: &[u8]) -> bool {
    let names = |list: &[u8]| {
        list.split(|&byte| byte == b',').any(|named| name.eq_ignore_ascii_case(named.trim_ascii()))
    };
    headers.all(Name::Connection).any(names)
}
