//! A live view of a read-only method. Its versions only rise, also across gateways.

use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::time::Instant;

use super::retry::Repeat;
use crate::call::{Call, Mode, ObjectKey, RawReply, version_of};
use crate::gateways::Gateway;
use crate::transport::ATTEMPT_TIMEOUT;
use crate::transport::events::Events;
use crate::transport::socket::Answers;
use crate::{Client, Error, Problem, Protocol, Reply};

/// The least time between two connections of one watch, before jitter.
const RECONNECT_GAP: Duration = Duration::from_millis(250);

/// The results of a read-only method: the present one, then one after each change. Changes that
/// come faster than they are read may be merged.
pub struct Watch<R> {
    client: Client,
    /// Class, id and method.
    names: [String; 3],
    args: Option<Box<RawValue>>,
    version: Option<u64>,
    feed: Option<(Arc<Gateway>, Feed)>,
    /// The index of the last feed's gateway, if that could not reach the object.
    stalled_at: Option<usize>,
    reconnect_at: Option<Instant>,
    reconnects: u64,
    result: PhantomData<fn() -> R>,
}

enum Feed {
    Events(Events),
    Socket(Answers),
}

impl Feed {
    async fn next(&mut self, gateway: &str) -> Result<RawReply, Error> {
        match self {
            Self::Events(events) => events.next(gateway).await,
            Self::Socket(answers) => answers.next(gateway).await,
        }
    }
}

impl<R: DeserializeOwned> Watch<R> {
    pub(crate) fn new(client: Client, names: [&str; 3], args: Option<Box<RawValue>>) -> Self {
        Self {
            client,
            names: names.map(str::to_owned),
            args,
            version: None,
            feed: None,
            stalled_at: None,
            reconnect_at: None,
            reconnects: 0,
            result: PhantomData,
        }
    }

    /// Waits for the next result. A broken or stalled watch is resumed, on another gateway if need be.
    /// After an error, calling this again goes on. A refusal is the result at its version.
    pub async fn next(&mut self) -> Result<Reply<R>, Error> {
        loop {
            let answer = self.receive().await?;
            match (version_of(&answer), answer.and_then(|reply| reply.parse())) {
                (Some(version), answer) if self.version < Some(version) => {
                    self.version = Some(version);
                    let [class, id, _] = &self.names;
                    self.client.observe(ObjectKey::new(class, id), version);
                    return answer;
                }
                (Some(_), _) => {}
                (None, answer @ (Ok(_) | Err(Error::BadReply(_)))) => return answer,
                (None, Err(error)) => {
                    let status = error.problem().map(|problem| problem.status);
                    let gateway = self.feed.take().map(|(gateway, _)| gateway.index);
                    self.stalled_at = gateway.filter(|_| status == Some(Problem::UNAVAILABLE));
                    self.reconnects += 1;
                    if error.problem().is_some_and(|problem| !problem.retryable) {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// How often the watch has lost its connection.
    pub fn reconnects(&self) -> u64 {
        self.reconnects
    }

    /// The outer error is a failure to connect, and the inner one comes from an open feed.
    async fn receive(&mut self) -> Result<Result<RawReply, Error>, Error> {
        let (gateway, feed) = match &mut self.feed {
            Some(open) => open,
            None => {
                if let Some(at) = self.reconnect_at {
                    tokio::time::sleep_until(at).await;
                }
                let gap = RECONNECT_GAP.mul_f64(1.0 + fastrand::f64());
                self.reconnect_at = Some(Instant::now() + gap);
                let stalled_at = self.stalled_at.take();
                let open = Box::pin(self.connect(stalled_at)).await?;
                self.feed.insert(open)
            }
        };
        Ok(tokio::select! {
            biased;
            answer = feed.next(&gateway.endpoint.url) => answer,
            () = self.client.0.gateways.until_long_absent(gateway) => {
                Err(Error::lost(&gateway.endpoint.url, "it has fallen silent"))
            }
        })
    }

    /// Passes over the gateway `stalled_at` once, since it would take seconds to say so again.
    async fn connect(&self, stalled_at: Option<usize>) -> Result<(Arc<Gateway>, Feed), Error> {
        let (shared, [class, id, method]) = (&*self.client.0, &self.names);
        let mode = Mode::Watch { after: self.version };
        let call = &Call { class, id, method, args: self.args.as_deref(), mode };
        let is_passed_over = &AtomicBool::new(false);
        let attempt = |gateway| async move {
            let Gateway { index, endpoint, socket, .. }: &Gateway = gateway;
            let (url, http) = (&endpoint.url, &shared.http);
            if stalled_at == Some(*index) && !is_passed_over.swap(true, Relaxed) {
                return Err(Error::stalled());
            }
            let feed = if shared.protocol == Protocol::WebSocket {
                Feed::Socket(socket.send(http, url, call).await?.begun(url).await?)
            } else {
                let response = http.send(endpoint, http.request_for(endpoint, call)?).await?;
                Feed::Events(Events::of(response, url).await?)
            };
            Ok((shared.gateways.all[*index].clone(), feed))
        };
        self.client
            .retrying(shared.lanes.of(class, id), Repeat::Harmless, ATTEMPT_TIMEOUT, attempt)
            .await
    }
}
