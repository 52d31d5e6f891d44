//! A watch as server-sent events. It lasts until the client leaves, its token lapses or the node
//! stops, and `Last-Event-ID` then resumes it on any node.
//!
//! A browser's `EventSource` gives up for good at any status but 200. So a watch that cannot reach
//! its object is answered with 200 all the same, says that it is stalled, and goes on trying.
//!
//! `EventSource` also hides comments and headers, so browsers get heartbeats: named events that say
//! whether the watch is current, and when that was. Other clients must ask for them, since they may
//! take any named event for an error.

use std::future::poll_fn;
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::stream::{self, Stream, StreamExt};
use roost_core::ids::{ObjectKey, Version};
use roost_sdk::runtime::Call;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::accept::{self, Wanted};
use super::routes::Exchange;
use super::watching::{VISITOR_SILENT_FOR, Watching, is_join};
use crate::front::Front;
use crate::front::client::Place;
use crate::front::client::connections::Offered;
use crate::front::client::token::Grant;
use crate::front::watch::{Look, News, REPORT_EVERY};
use crate::reply::{Headers, Name, Problem, Response};
use crate::{clock, reply};

/// Keeps proxies from closing a quiet stream, and shows the kernel a client that has vanished.
const KEEPALIVE_EVERY: Duration = Duration::from_secs(15);
const CONTENT_TYPE: &str = "text/event-stream";

pub fn are_wanted(headers: &Headers) -> bool {
    accept::wanted(headers) != Wanted::OneAnswer
}

/// Browsers send `Sec-Fetch-Dest` only over HTTPS and to their own machine.
pub fn are_wanted_by_a_browser(headers: &Headers) -> bool {
    let is_mozilla = headers.get(Name::UserAgent).is_some_and(|it| it.starts_with(b"Mozilla/"));
    are_wanted(headers) && (headers.has(Name::FetchDest) || is_mozilla)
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
    let asked_at = Instant::now();
    if is_join(&exchange.node, &object, &call.method)
        && !accept::offers_renewals(&exchange.head.headers)
    {
        let detail = "a stream cannot show that its visitor is alive, so add `renewals=on` to \
                      `Accept` and open it anew within 45 s, or use a WebSocket";
        return Err(Problem::new(400, "renewals_needed", detail));
    }
    let (node, place, busy) =
        (exchange.node.clone(), exchange.place.clone(), exchange.place.busy());
    let watching = Watching::start(&node, &grant, &place, object, call, after).await?;
    let mut watching = watching.with_differences(accept::wants_differences(&exchange.head.headers));
    watching.report_from_now();
    let stopping = node.clients.stopping.subscribe();
    let (is_stalled, wishes) = (watching.is_stalled(), &exchange.head.headers);
    let has_heartbeats =
        are_wanted_by_a_browser(wishes) || accept::wanted(wishes) == Wanted::EventsWithHeartbeats;
    let needs_renewal = watching.is_visit;
    let events = Events {
        node,
        grant,
        place,
        watching,
        has_heartbeats,
        needs_renewal,
        asked_at,
        owes_first_heartbeat: has_heartbeats && !is_stalled,
        reports: 0,
        stopping,
    };
    let reader = (exchange.head.version == http::Version::HTTP_2).then(|| exchange.place.clone());
    let first = is_stalled.then(|| events.status());
    let events = stream::iter(first).chain(stream::unfold(events, Events::next).flatten());
    let events = on_offer(Box::pin(events), reader);
    let mut response = reply::keep_until_sent(reply::stream(CONTENT_TYPE, events.map(Ok)), busy);
    let headers = &mut response.headers;
    // By default nginx holds a response back until it has a buffer's worth.
    headers.add_spelled("x-accel-buffering", "no");
    if has_heartbeats {
        headers.add_spelled("roost-heartbeats", "on");
    }
    if needs_renewal {
        headers.add_spelled("roost-renewals", "on");
    }
    if is_stalled {
        headers.add_spelled("roost-watch", "stalled");
    }
    Ok(response)
}

/// Shows an HTTP/2 `reader` that gives no window, whose socket looks healthy to the kernel. A stream
/// asks for no more of a body that has none, so an event is on offer until the next is asked for.
fn on_offer(
    mut events: impl Stream<Item = Bytes> + Unpin,
    reader: Option<Place>,
) -> impl Stream<Item = Bytes> {
    let mut offer = None;
    stream::poll_fn(move |cx| {
        drop(offer.take());
        let event = ready!(events.poll_next_unpin(cx));
        offer = reader.as_ref().map(|reader| reader.offer(Offered::Event));
        Poll::Ready(event)
    })
}

pub fn keepalives() -> Interval {
    let mut ticks = interval_at(Instant::now() + KEEPALIVE_EVERY, KEEPALIVE_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

struct Events {
    node: Front,
    grant: Grant,
    place: Place,
    watching: Watching,
    has_heartbeats: bool,
    /// A client can say nothing on a stream, so it shows that it is alive by opening the next.
    needs_renewal: bool,
    asked_at: Instant,
    /// Only a heartbeat shows that the first answer is fresh, or that a resumed watch missed nothing.
    owes_first_heartbeat: bool,
    /// Since the last keepalive.
    reports: u32,
    stopping: watch::Receiver<bool>,
}

impl Events {
    async fn next(mut self) -> Option<(impl Stream<Item = Bytes>, Self)> {
        let is_first = std::mem::take(&mut self.owes_first_heartbeat);
        let look = poll_fn(|cx| match is_first {
            true => Poll::Ready(self.watching.look_now()),
            false => self.watching.poll_look(cx),
        });
        let Look { news, is_report } = tokio::select! {
            biased;
            () = self.stopping.wait_for(|&stopping| stopping).map(drop) => return None,
            look = look => look.ok()?,
        };
        if self.needs_renewal && self.asked_at.elapsed() >= VISITOR_SILENT_FOR {
            return None;
        }
        self.reports += u32::from(is_report);
        let owes_keepalive = REPORT_EVERY * self.reports >= KEEPALIVE_EVERY;
        if owes_keepalive {
            self.reports = 0;
        }
        let keepalive =
            (owes_keepalive && !self.has_heartbeats).then_some(Bytes::from_static(b":\n\n"));
        // A dead path sends nothing, so a client can tell it from a quiet object only by missing heartbeats.
        let owes_heartbeat = self.has_heartbeats && (is_report || is_first);
        let then = if owes_heartbeat { Some(self.status()) } else { keepalive };
        let chunks = match news {
            Some(News::Update(update)) => [Some(update.event(&self.place)), then],
            Some(News::Difference(difference)) => [Some(difference.event().into()), then],
            None if !self.has_heartbeats => [then, None],
            Some(News::Stalled | News::Current) | None => [Some(self.status()), None],
        };
        self.grant.check(&self.node.folder().config(), clock::wall()).ok()?;
        Some((stream::iter(chunks.into_iter().flatten()), self))
    }

    /// The events have no id, so they leave `Last-Event-ID` as it is.
    fn status(&self) -> Bytes {
        let status = if self.watching.is_stalled() { "stalled" } else { "current" };
        if !self.has_heartbeats {
            return format!(": {status}\n\n").into();
        }
        let elapsed_ms = self.asked_at.elapsed().as_millis();
        format!(": {status}\nevent: {status}\ndata: {{\"elapsed_ms\":{elapsed_ms}}}\n\n").into()
    }
}
