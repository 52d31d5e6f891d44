//! Fills the feed of a topic with the events that its object broadcasts.
//!
//! The feed's answer is the last second of events. So listeners share its encoding, its differences
//! and its beats as any watchers do, and one that is slower than that only misses events.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::{ObjectKey, ShardId, Term};
use roost_core::io::{Broadcast, LISTENING_LASTS, Watch};
use roost_core::request::{Operation, Request};
use tokio::sync::mpsc::{self, Sender};
use tokio::time::{Instant, sleep};

use super::feed::Feed;
use super::gateway::Gateway;
use crate::clock;

/// Events are missed for up to this long once a new owner has followed one that died.
const RENEW_AFTER: Duration = Duration::from_millis(1500);
const WAITING_BATCHES: usize = 64;

/// Events before the latest batch are kept within both.
const KEPT_FOR: Duration = Duration::from_secs(1);
const KEPT_BYTES: usize = 32 << 10;

/// The task of each topic that is listened to here.
#[derive(Default)]
pub struct Topics(Mutex<HashMap<TopicName, Sender<Box<Broadcast>>>>);

type TopicName = (ObjectKey, String);

impl Topics {
    pub fn deliver(&self, mut batch: Box<Broadcast>) {
        let name = (batch.object.clone(), std::mem::take(&mut batch.topic));
        if let Some(task) = self.0.lock().get(&name) {
            _ = task.try_send(batch);
        }
    }
}

/// Returns the task, which runs for as long as the feed has watchers.
pub fn listen(node: impl Gateway, feed: Arc<Feed>) -> impl Future<Output = ()> {
    let name = (feed.watch.object.clone(), feed.watch.call.method.clone());
    let (sender, batches) = mpsc::channel(WAITING_BATCHES);
    feed.watches.topics.0.lock().insert(name.clone(), sender);
    async move {
        relay(&node, &feed, batches).await;
        // A later feed of the topic may have taken its place.
        let topics = &mut *feed.watches.topics.0.lock();
        if topics.get(&name).is_some_and(Sender::is_closed) {
            topics.remove(&name);
        }
    }
}

async fn relay(node: &impl Gateway, feed: &Arc<Feed>, mut batches: mpsc::Receiver<Box<Broadcast>>) {
    let renew_after = async |pause| {
        sleep(pause).await;
        let Watch { object, call, caller } = Watch::clone(&feed.watch);
        let asked_at = clock::instant();
        let response = node.request(Request::new(object, Operation::Read(call), caller)).await;
        response.answer.is_ok_and(|answer| answer.result.is_ok()).then_some(asked_at)
    };
    let mut renewal = Box::pin(renew_after(Duration::ZERO));
    let mut recent = RecentEvents::default();
    loop {
        tokio::select! {
            () = feed.ended.notified() => return,
            renewed_at = &mut renewal => {
                if let Some(renewed_at) = renewed_at {
                    feed.show(Ok(recent.to_json()));
                    feed.prove_until(renewed_at + LISTENING_LASTS);
                }
                renewal.set(renew_after(RENEW_AFTER));
            }
            Some(batch) = batches.recv() => {
                if batch.events.is_empty() {
                    renewal.set(renew_after(Duration::ZERO));
                } else if batch.deploy <= node.latest_deploy()
                    && recent.add(Instant::now(), *batch)
                {
                    feed.show(Ok(recent.to_json()));
                }
            }
        }
    }
}

struct RecentEvents {
    stream: u32,
    /// How many there have been.
    count: u64,
    /// Each with when it came.
    events: VecDeque<(Instant, Bytes)>,
    bytes: usize,
    /// The last batch from each shard that has owned the object.
    last_batches: HashMap<ShardId, (Term, u64)>,
}

impl Default for RecentEvents {
    fn default() -> Self {
        let (events, last_batches) = Default::default();
        Self { stream: fastrand::u32(1..), count: 0, events, bytes: 0, last_batches }
    }
}

impl RecentEvents {
    /// Returns false for a batch that is a repeat, or has been overtaken.
    fn add(&mut self, now: Instant, batch: Broadcast) -> bool {
        let Broadcast { leader: (shard, term), number, events, .. } = batch;
        if self.last_batches.get(&shard) >= Some(&(term, number)) {
            return false;
        }
        self.last_batches.insert(shard, (term, number));
        while let Some((_, old)) =
            self.events.pop_front_if(|(at, _)| self.bytes > KEPT_BYTES || now - *at > KEPT_FOR)
        {
            self.bytes -= old.len() + 1;
        }
        self.count += events.len() as u64;
        self.bytes += events.iter().map(|json| json.len() + 1).sum::<usize>();
        self.events.extend(events.into_iter().map(|json| (now, json)));
        true
    }

    /// As [`roost_sdk::Events`].
    fn to_json(&self) -> Bytes {
        let Self { stream, count, .. } = self;
        let head = format!(r#"{{"stream":{stream},"next":{count},"events":["#);
        let events = Vec::from_iter(self.events.iter().map(|(_, json)| &json[..])).join(&b',');
        [head.as_bytes(), &events, b"]}"].concat().into()
    }
}

#[cfg(test)]
mod tests {
    use roost_sdk::Events;
    use serde_json::Value;

    use super::*;

    fn batch(shard: u32, number: u64, event: &str) -> Broadcast {
        Broadcast {
            object: ObjectKey::new("t", "room", "r").unwrap(),
            topic: String::new(),
            deploy: Default::default(),
            leader: (ShardId(shard), Term(1)),
            number,
            events: vec![event.to_owned().into()],
        }
    }

    fn shown(recent: &RecentEvents) -> Events<Value> {
        serde_json::from_slice(&recent.to_json()).unwrap()
    }

    #[test]
    fn a_repeated_or_overtaken_batch_is_dropped_even_after_a_move() {
        let (mut recent, now) = (RecentEvents::default(), Instant::now());
        for (shard, number) in [(0, 7), (0, 9), (0, 8), (1, 2), (0, 9)] {
            recent.add(now, batch(shard, number, &number.to_string()));
        }
        assert_eq!(shown(&recent).events, [7, 9, 2]);
    }

    #[test]
    fn what_is_kept_is_bounded_by_size_and_by_age() {
        let (mut recent, now) = (RecentEvents::default(), Instant::now());
        (1..=1000).for_each(|nth| _ = recent.add(now, batch(0, nth, &format!("\"{nth:1000}\""))));
        assert!(recent.to_json().len() < KEPT_BYTES + 2000);
        recent.add(now + 2 * KEPT_FOR, batch(0, 1001, "1"));
        assert_eq!((shown(&recent).next, shown(&recent).events), (1001, vec![1.into()]));
    }
}
