//! Refuses a request whose path a proxy has changed.
//!
//! A proxy that unescapes and tidies a path turns the id `ann/../bob` into `bob`. So both clients repeat
//! a path that is open to that. It is not put back, since the proxy's own rules have judged the other one.

use http::HeaderName;
use http::request::Parts;
use percent_encoding::percent_decode;

use crate::client::Problem;

pub static PATH: HeaderName = HeaderName::from_static("roost-path");

pub fn check(head: &Parts) -> Result<(), Problem> {
    let arrived = head.uri.path().as_bytes();
    if head.headers.get(&PATH).is_none_or(|sent| segments(sent.as_bytes()).eq(segments(arrived))) {
        return Ok(());
    }
    let detail = "a proxy has changed the path, which now names something else: have it pass paths on \
                  as they are, or use ids with no slash";
    Err(Problem::new(400, "bad_path", detail))
}

fn segments(path: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    path.split(|&byte| byte == b'/').map(|segment| percent_decode(segment).collect())
}
