//! A watch as server-sent events. It lasts until the client leaves, its token lapses or the node
//! stops, and `Last-Event-ID` then resumes it on any node.
//!
//! A browser's `EventSource` gives up for good at any status but 200. So a watch that cannot reach
//! its object is answered with 200 all the same, says that it is stalled, and goes on trying.

use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use http::header::ACCEPT;
use http::{HeaderMap, HeaderValue};
use roost_core::ids::{ObjectKey, Version};
use roost_sdk::runtime::Call;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::routes::Exchange;
use super::watching::Watching;
use crate::clients::token::Grant;
use crate::clients::{Place, Problem, Response, reply};
use crate::watch::News;
use crate::{Handle, clock};

/// Keeps proxies from closing a quiet stream, and shows the kernel a client that has vanished.
const KEEPALIVE_EVERY: Duration = Duration::from_secs(15);
const CONTENT_TYPE: &str = "text/event-stream";
/// A comment, so that a client which expects only versions passes over it.
const STALLED: Bytes = Bytes::from_static(b": stalled\n\n");

pub fn are_wanted(headers: &HeaderMap) -> bool {
    let accepts = |value: &HeaderValue| value.to_str().is_ok_and(|it| it.contains(CONTENT_TYPE));
    headers.get_all(ACCEPT).iter().any(accepts)
}

pub fn are_wanted_by_a_browser(headers: &HeaderMap) -> bool {
    are_wanted(headers) && headers.contains_key("sec-fetch-dest")
}

/// A retryable refusal, as a stream that ends at once. `EventSource` then asks again by itself.
pub fn come_back_later(problem: &Problem) -> Response {
    // Spread out, so that those who are turned away together do not return together.
    let (wait_ms, problem) = (fastrand::u32(1000..3000), problem.to_json());
    reply::response(CONTENT_TYPE, format!("retry: {wait_ms}\nevent: problem\ndata: {problem}\n\n"))
}

pub async fn watch(
    exchange: &Exchange,
    grant: Grant,
    object: ObjectKey,
    call: Call,
    after: Option<Version>,
) -> Result<Response, Problem> {
    let (node, place, busy) =
        (exchange.node.clone(), exchange.place.clone(), exchange.place.busy());
    let watching = Watching::start(&node, &grant, &place, object, call, after).await?;
    let stopping = node.shared().clients.stopping.subscribe();
    let is_stalled = watching.began_stalled;
    let events = Events { node, grant, place, watching, keepalives: keepalives(), stopping };
    let events =
        stream::iter(is_stalled.then_some(STALLED)).chain(stream::unfold(events, Events::next));
    let mut response = reply::keep_until_sent(reply::stream(CONTENT_TYPE, events.map(Ok)), busy);
    let headers = response.headers_mut();
    // By default nginx holds a response back until it has a buffer's worth.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    if is_stalled {
        headers.insert("roost-watch", HeaderValue::from_static("stalled"));
    }
    Ok(response)
}

pub fn keepalives() -> Interval {
    let mut keepalives = interval_at(Instant::now() + KEEPALIVE_EVERY, KEEPALIVE_EVERY);
    keepalives.set_missed_tick_behavior(MissedTickBehavior::Delay);
    keepalives
}

struct Events {
    node: Handle,
    grant: Grant,
    place: Place,
    watching: Watching,
    keepalives: Interval,
    stopping: watch::Receiver<bool>,
}

impl Events {
    async fn next(mut self) -> Option<(Bytes, Self)> {
        let chunk = tokio::select! {
            biased;
            _ = self.stopping.wait_for(|&stopping| stopping) => None,
            news = self.watching.next() => Some(match news {
                News::Update(update) => update.event(&self.place),
                News::Stalled => STALLED,
            }),
            _ = self.keepalives.tick() => Some(Bytes::from_static(b":\n\n")),
        };
        self.grant.check(&self.node.folder().config(), clock::wall()).ok()?;
        Some((chunk?, self))
    }
}
