//! A request, for either version of HTTP.

use bytes::Bytes;
use http::header::{ACCEPT, CONTENT_TYPE};
use http::uri::PathAndQuery;
use http::{HeaderName, HeaderValue, Method, Uri};
use http_body_util::Full;
use roost_http2::Fields;
use serde_json::value::RawValue;

use crate::Error;

static JSON_BODY: HeaderName = CONTENT_TYPE;
static ECHO: HeaderName = ACCEPT;
/// Those of a write with a token.
const USUAL_HEADERS: usize = 6;

/// A request that has yet to be checked.
pub(crate) struct Draft {
    method: Method,
    target: String,
    headers: Vec<(&'static HeaderName, HeaderValue)>,
    error: Option<http::Error>,
}

pub(crate) struct Request {
    method: Method,
    target: PathAndQuery,
    headers: Vec<(&'static HeaderName, HeaderValue)>,
    pub body: Bytes,
}

impl Draft {
    pub fn new(method: Method, target: String) -> Self {
        Self { method, target, headers: Vec::with_capacity(USUAL_HEADERS), error: None }
    }

    pub fn with(mut self, name: &'static HeaderName, value: HeaderValue) -> Self {
        self.headers.push((name, value));
        self
    }

    /// Adds a header whose value seldom repeats. Marked as sensitive, it stays out of HTTP/2's table of
    /// headers, where it would push out those that do repeat.
    pub fn with_changing(mut self, name: &'static HeaderName, value: Option<&str>) -> Self {
        // As text, a header's value would have to be ASCII.
        match value.map(|it| HeaderValue::from_bytes(it.as_bytes())) {
            Some(Ok(mut value)) => {
                value.set_sensitive(true);
                self.headers.push((name, value));
            }
            Some(Err(error)) => self.error = Some(error.into()),
            None => {}
        }
        self
    }

    pub fn finish(self, json: Option<&RawValue>) -> Result<Request, Error> {
        let Self { method, target, mut headers, error } = self;
        let target = error.map_or_else(|| Ok(target.try_into()?), Err);
        let target = target.map_err(|error| Error::Invalid(format!("bad request: {error}")))?;
        headers.extend(json.map(|_| (&JSON_BODY, HeaderValue::from_static("application/json"))));
        let body = json.map(|it| Bytes::copy_from_slice(it.get().as_bytes())).unwrap_or_default();
        Ok(Request { method, target, headers, body })
    }
}

impl Request {
    /// Returns the word that a node will repeat.
    pub fn ask_for_echo(&mut self) -> u64 {
        let word = new_word();
        let accept = ["*/*; echo=", itoa::Buffer::new().format(word)].concat();
        let mut accept = HeaderValue::try_from(accept).expect("it is plain text");
        accept.set_sensitive(true);
        self.headers.push((&ECHO, accept));
        word
    }

    /// The same for a route, whose `Accept` is its handler's and whose answer a cache may keep.
    pub fn ask_route_for_echo(&mut self) -> Result<u64, Error> {
        let (word, sign) = (new_word(), if self.target.query().is_some() { '&' } else { '?' });
        let target = format!("{}{sign}roost-echo={word}", self.target).try_into();
        self.target = target.map_err(|error| Error::Invalid(format!("bad request: {error}")))?;
        Ok(word)
    }

    pub fn head_for_http2<'a>(&'a self, gateway: &'a Uri) -> Fields<'a> {
        let mut fields = Fields::default();
        fields.add(":method", self.method.as_str().as_bytes());
        fields.add(":scheme", gateway.scheme_str().unwrap_or_default().as_bytes());
        fields.add(":authority", gateway.authority().map_or("", |it| it.as_str()).as_bytes());
        fields.add(":path", self.target.as_str().as_bytes());
        for (name, value) in &self.headers {
            match value.is_sensitive() {
                true => fields.add_unindexed(name.as_str(), value.as_bytes()),
                false => fields.add(name.as_str(), value.as_bytes()),
            }
        }
        fields
    }

    pub fn for_http1(self, gateway: &Uri) -> http::Request<Full<Bytes>> {
        let mut uri = gateway.clone().into_parts();
        uri.path_and_query = Some(self.target);
        let mut request = http::Request::new(Full::new(self.body));
        *request.method_mut() = self.method;
        *request.uri_mut() = Uri::from_parts(uri).expect("only its path has changed");
        request.headers_mut().extend(self.headers.into_iter().map(|(name, it)| (name.clone(), it)));
        request
    }
}

fn new_word() -> u64 {
    fastrand::u64(1..1 << 48)
}
