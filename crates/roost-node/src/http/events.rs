//! A watch as server-sent events. It lasts until the client leaves, its token lapses or the node
//! stops, and `Last-Event-ID` then resumes it on any node.
//!
//! A browser's `EventSource` gives up for good at any status but 200. So a watch that cannot reach
//! its object is answered with 200 all the same, says that it is stalled, and goes on trying.
//!
//! `EventSource` also hides comments and headers, so browsers are told by named events whether the
//! watch is current. Other clients are not, since they may take any named event for an error.

use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::stream::{self, StreamExt};
use http::header::{ACCEPT, USER_AGENT};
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
/// A dead path sends nothing, so a page can tell it from a quiet object only by missing these.
const HEARTBEAT_EVERY: Duration = Duration::from_secs(5);
const CONTENT_TYPE: &str = "text/event-stream";

pub fn are_wanted(headers: &HeaderMap) -> bool {
    let accepts = |value: &HeaderValue| value.to_str().is_ok_and(|it| it.contains(CONTENT_TYPE));
    headers.get_all(ACCEPT).iter().any(accepts)
}

/// Browsers send `Sec-Fetch-Dest` only over HTTPS and to their own machine.
pub fn are_wanted_by_a_browser(headers: &HeaderMap) -> bool {
    let is_mozilla =
        headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"Mozilla/"));
    are_wanted(headers) && (headers.contains_key("sec-fetch-dest") || is_mozilla)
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
    let (is_stalled, is_for_browser) =
        (watching.is_stalled(), are_wanted_by_a_browser(&exchange.head.headers));
    let keepalives = if is_for_browser { every(HEARTBEAT_EVERY) } else { keepalives() };
    let mut events = Events { node, grant, place, watching, is_for_browser, keepalives, stopping };
    // A page that resumes may have missed nothing, and would otherwise hear nothing for a while.
    if is_for_browser && !is_stalled && after.is_some() {
        events.keepalives.reset_immediately();
    }
    let first = is_stalled.then(|| events.status());
    let events = stream::iter(first).chain(stream::unfold(events, Events::next));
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
    every(KEEPALIVE_EVERY)
}

fn every(period: Duration) -> Interval {
    let mut ticks = interval_at(Instant::now() + period, period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

struct Events {
    node: Handle,
    grant: Grant,
    place: Place,
    watching: Watching,
    is_for_browser: bool,
    keepalives: Interval,
    stopping: watch::Receiver<bool>,
}

impl Events {
    async fn next(mut self) -> Option<(Bytes, Self)> {
        let chunk = tokio::select! {
            biased;
            () = self.stopping.wait_for(|&stopping| stopping).map(drop) => None,
            news = self.watching.next() => Some(match news {
                News::Update(update) => update.event(&self.place),
                News::Stalled | News::Current => self.status(),
            }),
            _ = self.keepalives.tick() => Some(match self.is_for_browser {
                true => self.status(),
                false => Bytes::from_static(b":\n\n"),
            }),
        };
        self.grant.check(&self.node.folder().config(), clock::wall()).ok()?;
        Some((chunk?, self))
    }

    /// The events have no id, so they leave `Last-Event-ID` as it is.
    fn status(&self) -> Bytes {
        Bytes::from_static(match (self.watching.is_stalled(), self.is_for_browser) {
            (true, true) => b": stalled\nevent: stalled\ndata: {}\n\n",
            (true, false) => b": stalled\n\n",
            (false, true) => b": current\nevent: current\ndata: {}\n\n",
            (false, false) => b": current\n\n",
        })
    }
}
