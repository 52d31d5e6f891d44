//! Builds the head of a request from its fields, as they are decoded, and checks them as RFC 9113 asks.

use http::header::{CONTENT_LENGTH, COOKIE, EXPECT, TE};
use http::request::Parts;
use http::uri::{self, Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, Method, Request, Uri, Version};
use roost_http2::Malformed;

use super::response_head::is_about_the_connection;
use crate::front::http::routes::MAX_HEAD_BYTES;
use crate::front::http::{objects, stamps};

/// What HTTP/2 counts for each field, beside its name and value.
const FIELD_OVERHEAD_BYTES: usize = 32;
/// One byte can stand for a field of 4 KiB, so a head far past the limit is not even decoded.
const MAX_DECODED_BYTES: usize = 4 * MAX_HEAD_BYTES;

#[derive(Default)]
pub struct RequestHead {
    method: Option<Method>,
    scheme: Option<Scheme>,
    authority: Option<Authority>,
    target: Option<PathAndQuery>,
    headers: HeaderMap,
    bytes: usize,
    is_malformed: bool,
    /// As a rule all requests of a connection name the same.
    last_authority: Option<Authority>,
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
        let is_repeated = match name {
            b":method" => self.method.replace(Method::from_bytes(value).ok()?).is_some(),
            b":scheme" => self.scheme.replace(value.try_into().ok()?).is_some(),
            b":path" => self.target.replace(value.try_into().ok()?).is_some(),
            b":authority" => {
                if self.last_authority.as_ref().is_none_or(|it| it.as_str().as_bytes() != value) {
                    self.last_authority = Some(value.try_into().ok()?);
                }
                std::mem::replace(&mut self.authority, self.last_authority.clone()).is_some()
            }
            _ => {
                let is_allowed =
                    |name: &_| !is_about_the_connection(name) || name == TE && value == b"trailers";
                let name = header_name(name).filter(is_allowed)?;
                return self.headers.try_append(name, value.try_into().ok()?).ok().map(drop);
            }
        };
        (!is_repeated && !value.is_empty() && self.headers.is_empty()).then_some(())
    }

    pub fn is_too_large(&self) -> bool {
        self.bytes > MAX_HEAD_BYTES
    }

    pub fn finish(&mut self) -> Result<Parts, Malformed> {
        let is_whole = self.scheme.is_some() && self.target.is_some();
        if self.is_malformed || !is_whole && self.method != Some(Method::CONNECT) {
            return Err(Malformed);
        }
        let mut uri = uri::Parts::default();
        uri.authority = self.authority.take();
        // A proxy may send `Host` in place of an authority, and a URI cannot have only a scheme.
        uri.scheme = self.scheme.take().filter(|_| uri.authority.is_some());
        uri.path_and_query = self.target.take();
        let (mut head, ()) = Request::new(()).into_parts();
        head.uri = Uri::from_parts(uri).map_err(|_| Malformed)?;
        head.version = Version::HTTP_2;
        head.method = self.method.take().ok_or(Malformed)?;
        head.headers = std::mem::take(&mut self.headers);
        join_cookies(&mut head.headers);
        self.bytes = 0;
        Ok(head)
    }
}

/// Browsers send each cookie as a field of its own, and handlers expect one header.
fn join_cookies(headers: &mut HeaderMap) {
    let cookies = headers.get_all(COOKIE);
    if cookies.iter().nth(1).is_some() {
        let joined = Vec::from_iter(cookies.iter().map(|it| it.as_bytes())).join(&b"; "[..]);
        headers.insert(COOKIE, joined.try_into().expect("it is made of valid values"));
    }
}

/// Its `Content-Length`, if it has one.
pub fn promised_bytes(headers: &HeaderMap) -> Result<Option<u64>, Malformed> {
    let mut values = headers.get_all(CONTENT_LENGTH).into_iter();
    let Some(first) = values.next() else { return Ok(None) };
    let digits =
        first.to_str().ok().filter(|it| !it.starts_with('+') && values.all(|it| it == first));
    digits.and_then(|it| it.parse().ok()).map(Some).ok_or(Malformed)
}

pub fn expects_continue(headers: &HeaderMap) -> bool {
    headers.get(EXPECT).is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"))
}

/// The names that most calls have take no allocation.
fn header_name(name: &[u8]) -> Option<HeaderName> {
    let ours =
        [&objects::READ, &objects::MIN_VERSION, &objects::KEY, &objects::SEQUENCE, &stamps::STAMP];
    match ours.into_iter().find(|ours| ours.as_str().as_bytes() == name) {
        Some(ours) => Some(ours.clone()),
        None => HeaderName::from_lowercase(name).ok(),
    }
}
