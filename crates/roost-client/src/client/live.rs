//! Listening and being present. Each is a watch whose answers are of no version of the object.

use std::collections::VecDeque;

use roost_sdk::Events;
use serde::de::{DeserializeOwned, IgnoredAny};

use super::StatusReceiver;
use crate::{Error, Watch};

/// The events of a topic: in order and none twice, but any may be lost.
pub struct Listener<T> {
    latest: Watch<Events<T>>,
    /// The stream, and the count of its event after those in `ready`.
    next: (u32, u64),
    ready: VecDeque<T>,
}

impl<T: DeserializeOwned> Listener<T> {
    pub(super) async fn start(mut latest: Watch<Events<T>>) -> Result<Self, Error> {
        let Events { stream, next, .. } = latest.next().await?.result;
        Ok(Self { latest, next: (stream, next), ready: VecDeque::new() })
    }

    /// Waits for the next event. A caller that falls over a second behind misses some. After an
    /// error, calling this again goes on. Nothing is lost if the future is dropped.
    pub async fn next(&mut self) -> Result<T, Error> {
        loop {
            if let Some(event) = self.ready.pop_front() {
                return Ok(event);
            }
            let Events { stream, next, events } = self.latest.next().await?.result;
            let (last_stream, heard) = std::mem::replace(&mut self.next, (stream, next));
            // Another node's stream may begin with events that the last one brought.
            let new = if stream == last_stream { next.saturating_sub(heard) } else { 0 };
            let old = events.len().saturating_sub(new as usize);
            self.ready.extend(events.into_iter().skip(old));
        }
    }

    /// As [`Watch::status`].
    pub fn status(&self) -> StatusReceiver {
        self.latest.status()
    }
}

/// Keeps a visitor present, through broken connections and lost gateways, until it is dropped.
#[must_use = "the visitor leaves when this is dropped"]
pub struct Attendance(Watch<IgnoredAny>);

impl Attendance {
    pub(super) async fn start(mut watch: Watch<IgnoredAny>) -> Result<Self, Error> {
        watch.next().await?;
        Ok(Self(watch))
    }

    /// Stays until the visitor is turned away, as when they have to join again and are refused.
    pub async fn until_refused(mut self) -> Error {
        loop {
            if let Some(error) = self.0.next().await.err().filter(|error| !error.is_passing()) {
                return error;
            }
        }
    }

    /// While it is stalled, the object may take the visitor to have left, or has turned them away.
    pub fn status(&self) -> StatusReceiver {
        self.0.status()
    }
}
