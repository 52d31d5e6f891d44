//! Where writes' time goes in this node, hop by hop. While nobody asks, a probe is one load.
//!
//! The probes see only what enters and leaves the core, so they hold whichever threads run it. Each
//! step begins and ends on one node, so no clocks have to agree.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use roost_core::ids::{LogIndex, NodeId, ObjectKey, ShardId};
use roost_core::io::{ClientId, Input, Output, PeerMessage, Priority};
use roost_core::request::{Operation, Request};
use roost_core::storage::{DiskEvent, DiskTask};
use roost_core::time::Instant;
use roost_core::wire::Message;
use roost_core::wire::envelope::Content;
use roost_core::wire::packet::DatagramBody;
use roost_core::wire::raft::{AppendEntries, AppendKind, CommitNews, Rpc};
use serde::Serialize;

use crate::clock;

const WINDOW: Duration = Duration::from_secs(1);

static IS_ON: AtomicBool = AtomicBool::new(false);
static RECORDING: Mutex<Option<Recording>> = Mutex::new(None);

/// `docs/reference/bench.md` says where each begins and ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    WriteOwnedHere,
    WriteOwnedElsewhere,
    GatewaySends,
    ToOwnerAndBack,
    GatewayAwaitsCopies,
    OwnerReplies,
    FollowerReports,
    Sync,
    PacketWaits,
    RoundWorks,
    RoundIsHeldUp,
}

/// For each step, how often it took so many microseconds, to two digits.
pub type Times = BTreeMap<Step, BTreeMap<u64, u64>>;

/// Records for a second. `None` if another recording is under way.
pub async fn record() -> Option<Times> {
    struct Stop;
    impl Drop for Stop {
        fn drop(&mut self) {
            let _freed_outside_the_lock = RECORDING.lock().take();
            IS_ON.store(false, Relaxed);
        }
    }
    let _stop = (!IS_ON.swap(true, Relaxed)).then(|| Stop)?;
    *RECORDING.lock() = Some(Recording::default());
    tokio::time::sleep(WINDOW).await;
    RECORDING.lock().as_mut().map(|recording| std::mem::take(&mut recording.times))
}

/// The core is about to be given this.
pub fn on_input(input: &Input) {
    probe(|recording, now| match input {
        Input::Request(client, request) => recording.on_request(now, *client, request),
        Input::Peer(_, message) => recording.on_received(now, message),
        Input::Disk(DiskEvent::Synced) => {
            let began = recording.sync.take();
            recording.note(Step::Sync, began, now);
        }
        _ => {}
    });
}

/// The core has asked for this.
pub fn on_output(output: &Output) {
    probe(|recording, now| match output {
        Output::Send(peer, message) => recording.on_sent(now, *peer, message),
        Output::Respond(client, _) => recording.on_respond(now, *client),
        Output::Disk(DiskTask::Append(_)) => drop(recording.sync.get_or_insert(now)),
        _ => {}
    });
}

/// A message is taken from an emulated link, which alone knows its time of `arrival`.
pub fn on_taken(arrival: Instant, message: &PeerMessage) {
    probe(|recording, now| {
        let arrival = (message.priority() == Priority::Request).then_some(arrival);
        recording.note(Step::PacketWaits, arrival, now);
    });
}

/// A round of the driver or of a shard thread has ended.
pub fn on_round(worked: Duration, held_up: Duration) {
    probe(|recording, now| {
        recording.note(Step::RoundWorks, Some(now - worked), now);
        recording.note(Step::RoundIsHeldUp, Some(now - held_up), now);
    });
}

fn probe(note: impl FnOnce(&mut Recording, Instant)) {
    if IS_ON.load(Relaxed)
        && let Some(recording) = &mut *RECORDING.lock()
    {
        note(recording, clock::instant());
    }
}

#[derive(Default)]
struct Recording {
    times: Times,
    /// Those of this gateway's clients.
    writes: HashMap<ClientId, Write>,
    /// A try does not name its client, so an object's writes are taken to leave in order.
    unsent: HashMap<ObjectKey, VecDeque<ClientId>>,
    tries: HashMap<u64, ClientId>,
    /// Other gateways' tries that came here, by gateway and try.
    delivered: HashMap<(NodeId, u64), Instant>,
    /// When each run of entries came, by its last.
    appended: HashMap<ShardId, VecDeque<(LogIndex, Instant)>>,
    sync: Option<Instant>,
}

struct Write {
    object: ObjectKey,
    taken: Instant,
    sent: Option<Instant>,
    replied: Option<Instant>,
}

impl Recording {
    fn note(&mut self, step: Step, began: Option<Instant>, ended: Instant) {
        let Some(began) = began else { return };
        let micros = (ended - began).as_micros() as u64;
        let unit = 10_u64.pow(micros.max(10).ilog10() - 1);
        let rounded = (micros + unit / 2) / unit * unit;
        *self.times.entry(step).or_default().entry(rounded).or_default() += 1;
    }

    fn on_request(&mut self, now: Instant, client: ClientId, request: &Request) {
        if is_write(request) {
            let object = request.object.clone();
            self.unsent.entry(object.clone()).or_default().push_back(client);
            self.writes.insert(client, Write { object, taken: now, sent: None, replied: None });
        }
    }

    fn on_respond(&mut self, now: Instant, client: ClientId) {
        let Some(Write { object, taken, sent, replied }) = self.writes.remove(&client) else {
            return;
        };
        match sent.zip(replied) {
            Some((sent, replied)) => {
                self.note(Step::WriteOwnedElsewhere, Some(taken), now);
                self.note(Step::GatewaySends, Some(taken), sent);
                self.note(Step::ToOwnerAndBack, Some(sent), replied);
                self.note(Step::GatewayAwaitsCopies, Some(replied), now);
            }
            None if sent.is_none() => {
                self.note(Step::WriteOwnedHere, Some(taken), now);
                let unsent = self.unsent.entry(object).or_default();
                unsent.iter().position(|it| *it == client).map(|at| unsent.remove(at));
            }
            None => {}
        }
    }

    fn on_sent(&mut self, now: Instant, peer: NodeId, message: &PeerMessage) {
        for message in routed(message) {
            match message {
                Message::Delivery(delivery) if is_write(&delivery.request) => {
                    self.on_try(now, &delivery.request.object, delivery.reply_to.try_id);
                }
                Message::Reply(reply) | Message::Provisional(_, reply) => {
                    let began = self.delivered.remove(&(peer, reply.try_id));
                    self.note(Step::OwnerReplies, began, now);
                }
                Message::CommitNews(CommitNews::Synced { entry, .. }) => {
                    let runs = self.appended.entry(entry.shard).or_default();
                    runs.drain(..runs.partition_point(|(last, _)| *last < entry.index));
                    let began = runs.front().map(|(_, came)| *came);
                    self.note(Step::FollowerReports, began, now);
                }
                _ => {}
            }
        }
    }

    fn on_try(&mut self, now: Instant, object: &ObjectKey, try_id: u64) -> Option<()> {
        // A hedged try is sent twice.
        (!self.tries.contains_key(&try_id)).then_some(())?;
        let client = self.unsent.get_mut(object)?.pop_front()?;
        self.writes.get_mut(&client)?.sent = Some(now);
        self.tries.insert(try_id, client);
        Some(())
    }

    fn on_received(&mut self, now: Instant, message: &PeerMessage) {
        for message in routed(message) {
            match message {
                Message::Delivery(delivery) if is_write(&delivery.request) => {
                    let key = (delivery.reply_to.gateway, delivery.reply_to.try_id);
                    self.delivered.entry(key).or_insert(now);
                }
                Message::Reply(reply) | Message::Provisional(_, reply) => {
                    let client = self.tries.get(&reply.try_id);
                    if let Some(write) = client.and_then(|client| self.writes.get_mut(client)) {
                        write.replied.get_or_insert(now);
                    }
                }
                _ => {}
            }
        }
        for message in message.between_members().iter().flat_map(|it| &it.messages) {
            if let Rpc::AppendEntries(AppendEntries { kind, .. }) = &message.body
                && let AppendKind::Entries { prev, entries } = kind
            {
                let last = LogIndex(prev.index.0.saturating_add(entries.len() as u64));
                let runs = self.appended.entry(message.shard).or_default();
                if runs.back().is_none_or(|(newest, _)| *newest < last) {
                    runs.push_back((last, now));
                }
            }
        }
    }
}

fn is_write(request: &Request) -> bool {
    matches!(request.operation, Operation::Write(_))
}

fn routed(message: &PeerMessage) -> impl Iterator<Item = &Message> {
    let envelopes = match message.datagram().map(|it| &it.body) {
        Some(DatagramBody::Packet(packet)) => &packet.envelopes[..],
        _ => &[],
    };
    envelopes.iter().filter_map(|envelope| match &envelope.content {
        Content::Message(message) => Some(message),
        Content::Lookup(_) => None,
    })
}
