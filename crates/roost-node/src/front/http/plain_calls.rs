//! Serves an HTTP/1.1 connection's small calls without hyper, once the node has refused one of them.
//!
//! A crowd's refusals must leave time for answers, and hyper's buffers and maps are a third of their cost.
//! A request is taken only if it is plain, and is all that one read brings. Any other goes back to hyper
//! untouched, so nothing here decides what is malformed.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::task::{Poll, ready};

use futures_util::FutureExt;
use http::{Method, Version};
use http_body_util::BodyExt;
use tokio::io::{AsyncWriteExt, ReadBuf};

use super::arriving::Arriving;
use super::head::Head;
use super::inlet::{Inlet, Source};
use super::seldom::Seldom;
use super::upload::Upload;
use super::{date, events, objects, routes};
use crate::front::Front;
use crate::front::client::{Place, SMALL_BODY_BYTES};
use crate::reply::headers::Header;
use crate::reply::{Name, Response};

/// A browser's call fits, with a token and cookies.
const MAX_BYTES: usize = 8 << 10;
const MAX_HEADERS: usize = 48;
const MAX_NAME_BYTES: usize = 64;

#[expect(clippy::large_enum_variant, reason = "it is nearly always a call, and is never stored")]
enum Next {
    Call(Head, Upload),
    ForHyper,
    End,
}

/// Returns whether the connection goes on, with a request that is not plain.
pub async fn serve(
    node: &Front,
    place: &Place,
    io: &mut Inlet,
    stop: &mut Seldom<'_>,
) -> io::Result<bool> {
    loop {
        let next = tokio::select! {
            biased;
            next = read(io.source()) => next?,
            () = &mut *stop => Next::End,
        };
        let (head, upload) = match next {
            Next::Call(head, upload) => (head, upload),
            Next::ForHyper => return Ok(true),
            Next::End => break,
        };
        let mut response = routes::respond(node.clone(), place.clone(), head, upload).await;
        let is_last = poll_fn(|cx| Poll::Ready(stop.poll_unpin(cx).is_ready())).await;
        if is_last {
            response.headers.add(Name::Connection, "close");
        }
        write(io, response).await?;
        if is_last {
            break;
        }
    }
    io.shutdown().await.map(|()| false)
}

/// Whether it is a call with one whole answer, after which the connection carries on as it was.
pub fn is_plain(head: &Head) -> bool {
    let Head { method, version, headers, .. } = head;
    *version == Version::HTTP_11
        && (method == Method::POST || method == Method::GET && !events::are_wanted(headers))
        && head.path().starts_with(objects::CALLS)
        && headers.iter().all(|Header { name, value, .. }| match name {
            b"connection" => value.eq_ignore_ascii_case(b"keep-alive"),
            name => !matches!(name, b"expect" | b"transfer-encoding" | b"upgrade"),
        })
}

/// The buffer is on the stack, so it is in the cache, and a connection that waits has none.
fn read(source: &mut Source) -> impl Future<Output = io::Result<Next>> {
    poll_fn(|cx| {
        let mut space = [MaybeUninit::uninit(); MAX_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        ready!(source.poll_read(cx, &mut buffer))?;
        Poll::Ready(Ok(match parse(buffer.filled()) {
            Some((head, body)) => Next::Call(head, upload_of(body)),
            None if buffer.filled().is_empty() => Next::End,
            None => {
                source.give_back(buffer.filled());
                Next::ForHyper
            }
        }))
    })
}

/// The head and the body, if the bytes are just one plain call.
fn parse(bytes: &[u8]) -> Option<(Head, &[u8])> {
    let mut fields = [const { MaybeUninit::uninit() }; MAX_HEADERS];
    let mut request = httparse::Request::new(&mut []);
    let httparse::Status::Complete(head_bytes) =
        request.parse_with_uninit_headers(bytes, &mut fields).ok()?
    else {
        return None;
    };
    let mut head = Head {
        method: request.method?.parse().ok()?,
        version: if request.version? == 1 { Version::HTTP_11 } else { Version::HTTP_10 },
        target: Some(request.path?.try_into().ok()?),
        ..Head::default()
    };
    let mut space = [0; MAX_NAME_BYTES];
    for field in &*request.headers {
        let name = space.get_mut(..field.name.len())?;
        name.copy_from_slice(field.name.as_bytes());
        name.make_ascii_lowercase();
        head.headers.push(Header::new(name, field.value));
    }
    let (body, mut digits) = (&bytes[head_bytes..], itoa::Buffer::new());
    let is_whole = match head.headers.has(Name::ContentLength) {
        true => head.headers.all(Name::ContentLength).eq([digits.format(body.len()).as_bytes()]),
        false => body.is_empty(),
    };
    (is_whole && is_plain(&head)).then_some((head, body))
}

fn upload_of(body: &[u8]) -> Upload {
    Upload::arriving((!body.is_empty()).then(|| Arriving::whole(body)))
}

async fn write(io: &mut Inlet, Response { status, headers, body }: Response) -> io::Result<()> {
    let body = body.collect().await.map_err(io::Error::other)?.to_bytes();
    let (first, rest) =
        if body.len() <= SMALL_BODY_BYTES { (&*body, &[][..]) } else { (&[][..], &*body) };
    let mut bytes = Vec::with_capacity(512 + first.len());
    let mut add = |parts: &[&[u8]]| parts.iter().for_each(|part| bytes.extend_from_slice(part));
    let reason = status.canonical_reason().unwrap_or_default();
    add(&[b"HTTP/1.1 ", status.as_str().as_bytes(), b" ", reason.as_bytes(), b"\r\n"]);
    headers.iter().for_each(|header| add(&[header.name, b": ", header.value, b"\r\n"]));
    add(&[b"content-length: ", itoa::Buffer::new().format(body.len()).as_bytes(), b"\r\n"]);
    add(&[b"date: ", &date::now(), b"\r\n\r\n", first]);
    io.write_all(&bytes).await?;
    io.write_all(rest).await?;
    io.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL: &str = "POST /v1/objects/hall/h/hold?a=1 HTTP/1.1\r\nHost: h\r\n";

    #[test]
    fn a_whole_call_is_taken_with_its_names_in_lower_case() {
        let text = format!(
            "{CALL}Connection: Keep-Alive\r\nIdempotency-KEY:  k \r\nContent-Length: 2\r\n\r\n{{}}"
        );
        let (head, body) = parse(text.as_bytes()).unwrap();
        assert_eq!((head.path(), head.query()), ("/v1/objects/hall/h/hold", Some("a=1")));
        assert_eq!((head.headers.get(Name::Key), body), (Some(&b"k"[..]), &b"{}"[..]));
        assert!((0..text.len()).all(|cut| parse(&text.as_bytes()[..cut]).is_none()));
    }

    #[test]
    fn whatever_could_end_elsewhere_or_change_the_connection_is_left_to_hyper() {
        let long_name = format!("{}: a\r\n\r\n", "x".repeat(MAX_NAME_BYTES + 1));
        let rests = [
            "\r\n{}",
            "Content-Length: 1\r\n\r\n{}",
            "Content-Length: +2\r\n\r\n{}",
            "Content-Length: 2\r\nContent-Length: 3\r\n\r\n{}",
            "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
            "Content-Length : 2\r\n\r\n{}",
            "Connection: close\r\n\r\n",
            "Expect: 100-continue\r\n\r\n",
            "Upgrade: h2c\r\n\r\n",
            &long_name,
        ];
        let others = [
            "POST /v1/objects/hall/h/hold HTTP/1.0\r\n\r\n",
            "HEAD /v1/objects/hall/h/seats HTTP/1.1\r\n\r\n",
            "GET /v1/objects/hall/h/seats HTTP/1.1\r\nAccept: text/event-stream\r\n\r\n",
            "GET http://h/v1/objects/hall/h/seats HTTP/1.1\r\n\r\n",
            "GET /v1/socket HTTP/1.1\r\n\r\n",
        ];
        assert!(parse(format!("{CALL}\r\n").as_bytes()).is_some());
        for text in rests.map(|it| format!("{CALL}{it}")).into_iter().chain(others.map(Into::into))
        {
            assert!(parse(text.as_bytes()).is_none(), "{text}");
        }
    }
}
