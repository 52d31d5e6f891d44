//! Sends objects' events to the nodes that listen, once all that their turns saw is durable.
//!
//! Nothing here is stored or sent twice. A topic's events go in batches, whose pace bounds what a
//! crowd costs the owner. Those that find no room meanwhile are dropped.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use roost_api::limits::BROADCAST_BYTES;
use roost_api::runtime::{DeployNumber, Event};
use roost_types::ids::{LogIndex, NodeId, ObjectKey, ShardId, Term};
use roost_types::request::Delivery;
use roost_types::time::{Instant, Now, earliest};
use roost_types::wire::broadcast::{Broadcast, LISTENING_LASTS, LastBatch};

use super::transient_calls::TransientCalls;
use crate::txn::{OwnerOutputs, Txn};

/// The pause after a batch is the sum of the last two over its copies, and at least the first. So a
/// topic takes 5,000 packets and 10 MB a second at most.
const LEAST_PAUSE: Duration = Duration::from_millis(10);
const PAUSE_PER_NODE: Duration = Duration::from_micros(200);
const PAUSE_PER_BYTE: Duration = Duration::from_nanos(100);

/// Counted for each event, as a turn's limit does.
const OVERHEAD_BYTES: usize = 16;

type TopicName = (ObjectKey, String);

#[derive(Default)]
pub struct Broadcasts {
    topics: BTreeMap<TopicName, Topic>,
    /// Those of them that have events.
    busy: BTreeSet<TopicName>,
    batches: u64,
    wake_at: Option<Instant>,
    swept: Instant,
}

struct Topic {
    nodes: BTreeMap<NodeId, ListeningNode>,
    events: VecDeque<WaitingEvent>,
    bytes: usize,
    next_batch_at: Instant,
    /// Its object has left. The listeners hear that after the last of its events.
    owes_farewell: bool,
    calls: TransientCalls,
}

#[derive(Default)]
struct ListeningNode {
    until: Instant,
    /// The number of the last that it was sent.
    last_batch: u64,
}

struct WaitingEvent {
    /// The entry that must be durable first, once a flush has found that.
    awaits: Option<LogIndex>,
    deploy: DeployNumber,
    json: Bytes,
}

impl Broadcasts {
    pub fn listen(&mut self, now: Instant, name: TopicName, node: NodeId) {
        let topic = self.topics.entry(name).or_insert_with(|| Topic::new(now));
        topic.nodes.entry(node).or_default().until = now + LISTENING_LASTS;
    }

    pub fn last_batch(&self, leader: (ShardId, Term), name: &TopicName, node: NodeId) -> LastBatch {
        let listening = self.topics.get(name).and_then(|topic| topic.nodes.get(&node));
        LastBatch { leader, number: self.batches, yours: listening.map_or(0, |it| it.last_batch) }
    }

    /// Those events of a transient call that no other try of it can have broadcast.
    pub fn keep_unsent(&mut self, now: Now, delivery: &Delivery, events: &mut Box<[Event]>) {
        let name = |event: &Event| (delivery.request.object.clone(), event.topic.clone());
        let is_unsent = |event: &Event| {
            let topic = self.topics.get(&name(event));
            topic.is_some_and(|it| !it.calls.may_have_broadcast(now, delivery))
        };
        *events = std::mem::take(events).into_iter().filter(is_unsent).collect();
        for event in events {
            let topic = self.topics.get_mut(&name(event)).expect("it has just been found");
            topic.calls.remember(now.instant, delivery);
        }
    }

    /// `deploy` is that of the code that made the event.
    pub fn add(&mut self, object: &ObjectKey, deploy: DeployNumber, Event { topic, json }: &Event) {
        let (name, bytes) = ((object.clone(), topic.clone()), json.len() + OVERHEAD_BYTES);
        let topic = self.topics.get_mut(&name).filter(|it| it.bytes + bytes <= BROADCAST_BYTES);
        let Some(topic) = topic else { return };
        topic.bytes += bytes;
        topic.events.push_back(WaitingEvent { awaits: None, deploy, json: json.clone() });
        self.busy.insert(name);
    }

    #[inline]
    pub fn flush(&mut self, txn: &mut Txn<'_>) {
        if !self.topics.is_empty() || !self.busy.is_empty() {
            self.send_due(txn);
        }
    }

    fn send_due(&mut self, txn: &mut Txn<'_>) {
        let (now, committed) = (txn.cx.now.instant, txn.log().committed());
        let Self { topics, busy, batches, wake_at, swept } = self;
        *wake_at = None;
        if now >= *swept + LISTENING_LASTS {
            *swept = now;
            topics.retain(|_, topic| topic.nodes.values().any(|node| now < node.until));
        }
        busy.retain(|name| {
            let Some(topic) = topics.get_mut(name).filter(|it| !it.events.is_empty()) else {
                return false;
            };
            let mut new =
                topic.events.iter_mut().rev().take_while(|it| it.awaits.is_none()).peekable();
            let seen =
                new.peek().map(|_| txn.last_write_about(&name.0).max(txn.deploys().used_from()));
            new.for_each(|event| event.awaits = seen);
            let (leader, deploy) = ((txn.shard, txn.log().term()), topic.events[0].deploy);
            let is_next = |it: &WaitingEvent| it.awaits <= Some(committed) && it.deploy == deploy;
            let durable = topic.events.partition_point(is_next);
            if durable > 0 && now < topic.next_batch_at {
                *wake_at = earliest(*wake_at, topic.next_batch_at);
            } else if durable > 0 {
                *batches += 1;
                let batch = Broadcast {
                    deploy,
                    number: *batches,
                    events: topic.events.drain(..durable).map(|event| event.json).collect(),
                    ..farewell(name, leader)
                };
                topic.send(txn.outputs, now, &batch);
                if !topic.events.is_empty() {
                    *wake_at = earliest(*wake_at, topic.next_batch_at);
                } else if topic.owes_farewell {
                    topic.send(txn.outputs, now, &farewell(name, leader));
                    topics.remove(name);
                    return false;
                }
            }
            !topic.events.is_empty()
        });
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.wake_at
    }

    /// Has its listeners turn to its next owner.
    pub fn on_departure(&mut self, txn: &mut Txn<'_>, object: &ObjectKey) {
        let (now, leader) = (txn.cx.now.instant, (txn.shard, txn.log().term()));
        let names = self.topics.range((object.clone(), String::new())..).map(|(name, _)| name);
        for name in Vec::from_iter(names.take_while(|name| name.0 == *object).cloned()) {
            let topic = self.topics.get_mut(&name).expect("it has just been found");
            topic.calls = TransientCalls::new(now);
            topic.owes_farewell = !topic.events.is_empty();
            if !topic.owes_farewell {
                topic.send(txn.outputs, now, &farewell(&name, leader));
                self.topics.remove(&name);
            }
        }
    }

    pub fn close(self, out: &mut OwnerOutputs, now: Instant, leader: (ShardId, Term)) {
        for (name, mut topic) in self.topics {
            topic.send(out, now, &farewell(&name, leader));
        }
    }
}

impl Topic {
    fn new(now: Instant) -> Self {
        let (nodes, events, bytes, next_batch_at, owes_farewell) = Default::default();
        Self { nodes, events, bytes, next_batch_at, owes_farewell, calls: TransientCalls::new(now) }
    }

    fn send(&mut self, out: &mut OwnerOutputs, now: Instant, batch: &Broadcast) {
        self.nodes.retain(|_, node| now < node.until);
        for (&id, node) in &mut self.nodes {
            node.last_batch = batch.number;
            out.broadcast(id, batch.clone());
        }
        let bytes: usize = batch.events.iter().map(|json| json.len() + OVERHEAD_BYTES).sum();
        self.bytes -= bytes;
        let pause = (PAUSE_PER_NODE + PAUSE_PER_BYTE * bytes as u32) * self.nodes.len() as u32;
        self.next_batch_at = now + pause.max(LEAST_PAUSE);
    }
}

fn farewell((object, topic): &TopicName, leader: (ShardId, Term)) -> Broadcast {
    let (object, topic) = (object.clone(), topic.clone());
    Broadcast { object, topic, deploy: DeployNumber::NONE, leader, number: 0, events: Vec::new() }
}
