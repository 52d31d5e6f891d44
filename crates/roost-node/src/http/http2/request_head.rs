//! Builds the head of a request from its fields, as they are decoded.

use http::request::Parts;
use http::uri::{self, Authority, PathAndQuery, Scheme};
use http::{HeaderMap, HeaderName, HeaderValue, Method, Request, Uri, Version};
use roost_http2::Malformed;

use crate::http::routes::MAX_HEAD_BYTES;
use crate::http::{objects, stamps};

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
        self.parse(name, value).map_err(|_| Malformed)
    }

    fn parse(&mut self, name: &[u8], value: &[u8]) -> http::Result<()> {
        match name {
            b":method" => self.method = Some(Method::from_bytes(value)?),
            b":scheme" => self.scheme = Some(value.try_into()?),
            b":path" => self.target = Some(value.try_into()?),
            b":authority" => {
                if self.last_authority.as_ref().is_none_or(|it| it.as_str().as_bytes() != value) {
                    self.last_authority = Some(value.try_into()?);
                }
                self.authority.clone_from(&self.last_authority);
            }
            _ => {
                self.headers.try_append(header_name(name)?, HeaderValue::from_bytes(value)?)?;
            }
        }
        Ok(())
    }

    pub fn is_too_large(&self) -> bool {
        self.bytes > MAX_HEAD_BYTES
    }

    pub fn finish(&mut self) -> Result<Parts, Malformed> {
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
        self.bytes = 0;
        Ok(head)
    }
}

/// The names that most calls have take no allocation.
fn header_name(name: &[u8]) -> http::Result<HeaderName> {
    let ours =
        [&objects::READ, &objects::MIN_VERSION, &objects::KEY, &objects::SEQUENCE, &stamps::STAMP];
    match ours.into_iter().find(|ours| ours.as_str().as_bytes() == name) {
        Some(ours) => Ok(ours.clone()),
        None => Ok(HeaderName::from_lowercase(name)?),
    }
}
