//! A watch as server-sent events. It lasts until the client leaves, its token lapses or the node
//! stops, and `Last-Event-ID` then resumes it on any node.

use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use http::HeaderValue;
use http::header::CACHE_CONTROL;
use roost_core::ids::{ObjectKey, Version};
use roost_sdk::runtime::Call;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use super::routes::Exchange;
use super::token::Grant;
use super::watching::{Update, Watching};
use super::{Problem, Response, reply};
use crate::{Handle, clock};

/// Keeps proxies from closing a quiet stream, and shows the kernel a client that has vanished.
const KEEPALIVE_EVERY: Duration = Duration::from_secs(15);

pub async fn watch(
    exchange: &Exchange,
    grant: Grant,
    object: ObjectKey,
    call: Call,
    after: Option<Version>,
) -> Result<Response, Problem> {
    let (node, busy) = (exchange.node.clone(), exchange.place.busy());
    let watching = Watching::start(&node, &grant, object, call, after).await?;
    let stopping = node.shared().clients.stopping.subscribe();
    let events = Events { node, grant, watching, keepalives: keepalives(), stopping };
    let events = stream::unfold(events, Events::next).map(Ok);
    let mut response = reply::keep_until_sent(reply::stream("text/event-stream", events), busy);
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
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
    watching: Watching,
    keepalives: Interval,
    stopping: watch::Receiver<bool>,
}

impl Events {
    async fn next(mut self) -> Option<(Bytes, Self)> {
        let chunk = tokio::select! {
            biased;
            _ = self.stopping.wait_for(|&stopping| stopping) => None,
            update = self.watching.next() => {
                Some(update.event.get_or_init(|| encode(&update)).clone())
            }
            _ = self.keepalives.tick() => Some(Bytes::from_static(b":\n\n")),
        };
        self.grant.check(&self.node.folder().charter(), clock::wall()).ok()?;
        Some((chunk?, self))
    }
}

fn encode(update: &Update) -> Bytes {
    let mut event = format!("id: {}\n", update.version).into_bytes();
    match &update.members {
        Ok(members) => {
            // JSON may keep a client's line breaks between its tokens, and one would end the field.
            let flat =
                members.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte });
            event.extend(b"data: {".iter().copied().chain(flat).chain([b'}']));
        }
        Err(problem) => {
            event.extend(format!("event: problem\ndata: {}", problem.to_json()).bytes())
        }
    }
    event.extend(b"\n\n");
    event.into()
}
