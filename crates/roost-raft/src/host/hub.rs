//! The node's side of the boundary: the state that its replicas share, which only it changes.

use std::collections::VecDeque;

use roost_storage::Storage;
use roost_types::Context;
use roost_types::ids::NodeId;
use roost_types::time::Instant;

use super::batch::MessageBatch;
use super::outbox::{AbandonedWrites, ReplicaOutput, ShardEvent};
use super::peers::Peers;
use super::{Host, HostView};

pub struct Hub {
    pub view: HostView,
    pub peers: Peers,
    pub storage: Storage,
    pub batch: MessageBatch,
    pub events: VecDeque<ShardEvent>,
    pub abandoned: Vec<AbandonedWrites>,
    /// Empty between steps. It is kept for its capacity.
    outbox: Vec<ReplicaOutput>,
}

impl Hub {
    pub fn new(me: NodeId, storage: Storage, started: Instant) -> Self {
        let view = HostView {
            me,
            started,
            stopped_at: None,
            draining: false,
            awaits_admission: false,
            stopping: false,
            flushed_at: Instant::default(),
            lazy_at: None,
            pre_votes_at: Instant::default(),
            forced_promise: None,
        };
        let (peers, batch, events, abandoned, outbox) = Default::default();
        Self { view, peers, storage, batch, events, abandoned, outbox }
    }

    /// Runs one step of a replica, and then acts on its outputs.
    #[inline]
    pub fn step<T>(&mut self, step: impl FnOnce(&mut Host<'_>) -> T) -> T {
        let result = step(&mut self.host());
        if !self.outbox.is_empty() {
            let mut outbox = std::mem::take(&mut self.outbox);
            self.act_on(outbox.drain(..));
            self.outbox = outbox;
        }
        result
    }

    pub fn host(&mut self) -> Host<'_> {
        let Self { view, peers, storage, outbox, .. } = self;
        Host { view, peers, storage, outbox }
    }

    pub fn act_on(&mut self, outputs: impl IntoIterator<Item = ReplicaOutput>) {
        let Self { view, peers, storage, batch, events, abandoned, .. } = self;
        for output in outputs {
            match output {
                ReplicaOutput::Send(to, message) => batch.send(to, message),
                ReplicaOutput::SendOnceSynced(seq, to, message) => {
                    batch.send_once_synced(seq, to, message);
                }
                ReplicaOutput::TellGateway(to, news) => batch.outputs.commit_news.push((to, news)),
                ReplicaOutput::Hurry => batch.is_urgent = true,
                ReplicaOutput::Observed(at, node, observation) => {
                    peers.observe(at, node, observation, || batch.ping(node));
                }
                ReplicaOutput::Event(event) => add_event(events, event),
                ReplicaOutput::Abandoned(writes) => abandoned.push(*writes),
                ReplicaOutput::Read(task) => storage.read_aside(task),
                ReplicaOutput::LazyAt(at) => view.lazy_at = view.lazy_at.or(Some(at)),
                ReplicaOutput::PreVotesAt(at) => view.pre_votes_at = at,
            }
        }
    }

    /// Stamps the batch's messages, and leaves them for the node to send.
    pub fn flush_messages(&mut self, cx: &mut Context) {
        self.view.flushed_at = cx.now.instant;
        self.batch.flush(cx, &self.peers, self.storage.synced());
    }
}

/// A term that ends before the owner has heard of it is not reported at all.
fn add_event(events: &mut VecDeque<ShardEvent>, event: ShardEvent) {
    if let ShardEvent::SteppedDown { shard, term, .. } = event
        && let Some(unseen) =
            events.iter().position(|&it| it == ShardEvent::Leading { shard, term })
    {
        events.remove(unseen);
    } else {
        events.push_back(event);
    }
}
