//! Refuses a request whose path a proxy has changed.
//!
//! A proxy that unescapes and tidies a path turns the id `ann/../bob` into `bob`. So both clients repeat
//! a path that is open to that. It is not put back, since the proxy's own rules have judged the other one.
//!
//! The proxy may drop that header too, and a node of 0.3.0 would take a read's new parameter for an
//! argument. So a read whose path has an escaped slash says so by the spacing of its arguments.

use percent_encoding::percent_decode;

use super::cors;
use super::head::Head;
use crate::reply::{Name, Problem};

const READ_WITH_SLASH: &str = "roost-args=%20%09%20";

pub fn check(head: &Head) -> Result<(), Problem> {
    let arrived = head.path();
    let is_as_sent = |sent| segments(sent).eq(segments(arrived.as_bytes()));
    let has_lost_slash = head.query().is_some_and(|it| it.starts_with(READ_WITH_SLASH))
        && !segments(arrived.as_bytes()).any(|it| it.contains(&b'/'));
    if head.headers.get(Name::SentPath).is_none_or(is_as_sent) && !has_lost_slash {
        return Ok(());
    }
    // A page sees no refusal of its preflight, so the request itself must get it.
    if cors::preflight(head).is_some() {
        return Ok(());
    }
    let detail = "a proxy has changed the path, which now names something else: have it pass paths on \
                  as they are, or use ids with no slash";
    Err(Problem::new(400, "bad_path", detail))
}

fn segments(path: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    path.split(|&byte| byte == b'/').map(|segment| percent_decode(segment).collect())
}
