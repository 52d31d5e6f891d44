//! Builds the head of a request from its fields, as they are decoded, and checks them as RFC 9113 asks.

use std::cell::RefCell;

use http::uri::Authority;
use http::{Method, Version};
use roost_http2::Malformed;

use super::response_head::is_about_the_connection;
use crate::front::http::head::{Head, MAX_HEAD_BYTES};
use crate::reply::headers::{Header, is_valid_name, is_valid_value};
use crate::reply::{Headers, Name};

/// What HTTP/2 counts for each field, beside its name and value.
const FIELD_OVERHEAD_BYTES: usize = 32;
/// One byte can stand for a field of 4 KiB, so a head far past the limit is not even decoded.
const MAX_DECODED_BYTES: usize = 4 * MAX_HEAD_BYTES;

thread_local! {
    /// As a rule all requests name the same.
    static LAST_AUTHORITY: RefCell<Option<Authority>> = const { RefCell::new(None) };
}

#[derive(Default)]
pub struct RequestHead {
    head: Head,
    has_method: bool,
    bytes: usize,
    is_malformed: bool,
}

impl RequestHead {
    /// Forgets what was left of a head that was refused.
    pub fn begin(&mut self) {
        if self.bytes > 0 {
            *self = Self::default();
        }
    }

    pub fn add(&mut self, name: &[u8], value: &[u8]) -> Result<(), Malformed> {
        self.bytes += name.len() + value.len() + FIELD_OVERHEAD_BYTES;
        if self.is_too_large() {
            return if self.bytes <= MAX_DECODED_BYTES { Ok(()) } else { Err(Malformed) };
        }
        self.is_malformed |= self.parse(name, value).is_none();
        Ok(())
    }

    fn parse(&mut self, name: &[u8], value: &[u8]) -> Option<()> {
        let head = &mut self.head;
        let is_repeated = match name {
            b":method" => {
                head.method = Method::from_bytes(value).ok()?;
                std::mem::replace(&mut self.has_method, true)
            }
            b":scheme" => head.scheme.replace(value.try_into().ok()?).is_some(),
            b":path" => head.target.replace(value.try_into().ok()?).is_some(),
            b":authority" => head.authority.replace(authority(value)?).is_some(),
            _ => {
                let header = Header::new(name, value);
                let is_valid =
                    (header.known.is_some() || is_valid_name(name)) && is_valid_value(value);
                let is_allowed =
                    !is_about_the_connection(name) || name == b"te" && value == b"trailers";
                return (is_valid && is_allowed).then(|| head.headers.push(header));
            }
        };
        (!is_repeated && !value.is_empty() && head.headers.is_empty()).then_some(())
    }

    pub fn is_too_large(&self) -> bool {
        self.bytes > MAX_HEAD_BYTES
    }

    pub fn finish(&mut self) -> Result<Head, Malformed> {
        let Self { mut head, has_method, is_malformed, .. } = std::mem::take(self);
        let is_whole = match (&head.scheme, &head.target) {
            (Some(_), Some(_)) => true,
            (None, None) => head.method == Method::CONNECT,
            _ => false,
        };
        if is_malformed || !has_method || !is_whole {
            return Err(Malformed);
        }
        // A proxy may send `Host` in place of an authority, and a URI cannot have only a scheme.
        head.scheme.take_if(|_| head.authority.is_none());
        head.version = Version::HTTP_2;
        join_cookies(&mut head.headers);
        Ok(head)
    }
}

fn authority(text: &[u8]) -> Option<Authority> {
    LAST_AUTHORITY.with_borrow_mut(|last| {
        if last.as_ref().is_none_or(|it| it.as_str().as_bytes() != text) {
            *last = Some(text.try_into().ok()?);
        }
        last.clone()
    })
}

/// Browsers send each cookie as a field of its own, and handlers expect one header.
fn join_cookies(headers: &mut Headers) {
    if headers.all(Name::Cookie).nth(1).is_some() {
        let joined = Vec::from_iter(headers.all(Name::Cookie)).join(&b"; "[..]);
        headers.set(Name::Cookie, joined);
    }
}

/// Its `Content-Length`, if it has one.
pub fn promised_bytes(headers: &Headers) -> Result<Option<u64>, Malformed> {
    let mut values = headers.all(Name::ContentLength);
    let Some(first) = values.next() else { return Ok(None) };
    let digits = str::from_utf8(first).ok();
    let digits = digits.filter(|it| !it.starts_with('+') && values.all(|it| it == first));
    digits.and_then(|it| it.parse().ok()).map(Some).ok_or(Malformed)
}

pub fn expects_continue(headers: &Headers) -> bool {
    headers.get(Name::Expect).is_some_and(|it| it.eq_ignore_ascii_case(b"100-continue"))
}
