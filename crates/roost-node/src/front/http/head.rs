//! The head of a request, whichever version of HTTP has brought it.

use http::request::Parts;
use http::uri::{self, Authority, PathAndQuery, Scheme};
use http::{Method, Request, Uri, Version};
use hyper::upgrade::OnUpgrade;

use crate::reply::{Headers, Name, Problem};

pub const MAX_HEAD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Head {
    pub method: Method,
    pub version: Version,
    /// Only a `CONNECT` has none.
    pub target: Option<PathAndQuery>,
    /// There is no scheme without an authority, and only a `CONNECT` has that alone.
    pub scheme: Option<Scheme>,
    pub authority: Option<Authority>,
    pub headers: Headers,
    /// hyper checks an HTTP/1.1 head only while it is incomplete.
    pub is_too_large: bool,
    pub upgrade: Option<OnUpgrade>,
}

impl Head {
    pub fn path(&self) -> &str {
        self.target.as_ref().map_or("", PathAndQuery::path)
    }

    pub fn query(&self) -> Option<&str> {
        self.target.as_ref()?.query()
    }

    pub fn text(&self, name: Name) -> Result<Option<&str>, Problem> {
        let text = self.headers.get(name).map(str::from_utf8).transpose();
        text.map_err(|_| Problem::new(400, "bad_header", format!("{name} is not UTF-8")))
    }

    pub fn number(&self, name: Name) -> Result<Option<u64>, Problem> {
        let number = self.text(name)?.map(str::parse).transpose();
        number.map_err(|_| Problem::new(400, "bad_header", format!("{name} is not a whole number")))
    }

    /// `None` unless it is plain ASCII.
    pub fn ascii(&self, name: Name) -> Option<&str> {
        str::from_utf8(self.headers.get(name).filter(|it| it.is_ascii())?).ok()
    }

    /// Frees what only the checks of a request need.
    pub fn forget(&mut self) {
        (self.headers, self.target, self.authority) = Default::default();
    }

    /// For a handler that knows nothing of connections.
    pub fn to_request<Body>(&self, body: Body) -> Request<Body> {
        let mut uri = uri::Parts::default();
        (uri.scheme, uri.authority) = (self.scheme.clone(), self.authority.clone());
        uri.path_and_query = self.target.clone();
        let mut request = Request::new(body);
        *request.uri_mut() = Uri::from_parts(uri).expect("they are the parts of one");
        *request.method_mut() = self.method.clone();
        *request.version_mut() = self.version;
        *request.headers_mut() = self.headers.clone().into();
        request
    }
}

impl From<Parts> for Head {
    fn from(Parts { method, version, uri, headers, mut extensions, .. }: Parts) -> Self {
        let uri::Parts { scheme, authority, path_and_query: target, .. } = uri.into_parts();
        let bytes = headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let is_too_large = bytes.sum::<usize>() > MAX_HEAD_BYTES;
        let (headers, upgrade) = (Headers::from(&headers), extensions.remove());
        Self { method, version, target, scheme, authority, headers, is_too_large, upgrade }
    }
}

pub fn too_large() -> Problem {
    Problem::new(431, "too_large", format!("headers have at most {MAX_HEAD_BYTES} bytes"))
}
