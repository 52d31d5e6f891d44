//! The runner's side of a loan: steps the replicas that serve, and hands back those that stop.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};

use roost_storage::{RecordSeq, Storage};
use roost_types::Context;
use roost_types::bugs::Bug;
use roost_types::collections::take_batch;
use roost_types::ids::{NodeId, ShardId, Term};
use roost_types::time::Instant;
use roost_types::wire::raft::{RaftMessage, SenderInfo};

use super::post::{RaftMail, RaftParcel, RaftReport};
use super::summary::LeaderSummary;
use crate::host::{Host, HostView, Peers, ReplicaOutput, ShardEvent};
use crate::leader::Leader;
use crate::replica::Replica;
use crate::replication::DueTimers;

/// The shards that one runner leads. Its [events](Self::poll_event) must be acted on before its lock
/// is released.
pub struct LedShards {
    /// The node removes these under the lock.
    pub(crate) replicas: BTreeMap<ShardId, Replica>,
    /// Those that the node has added, which takes no lock.
    arrivals: mpsc::Receiver<Replica>,
    /// The terms that the runner has been told of by post, and has not seen end. It steps no other
    /// replica, since its view of the node may be too old for that one.
    terms: BTreeMap<ShardId, Term>,
    /// Those that have ended here since the last report.
    ended: Vec<(ShardId, Term)>,
    view: HostView,
    peers: Arc<Peers>,
    storage: Storage,
    outbox: Vec<ReplicaOutput>,
    events: VecDeque<ShardEvent>,
    returned: Vec<(SenderInfo, RaftMessage)>,
    /// The node's timers that have fired since the last flush.
    due: DueTimers,
    /// The last sync and the last pause of the clock that have been acted on.
    synced: RecordSeq,
    paused_at: Option<Instant>,
}

impl LedShards {
    pub(crate) fn new(view: HostView, storage: Storage, arrivals: mpsc::Receiver<Replica>) -> Self {
        let (replicas, terms, ended, peers, outbox, events, returned, due) = Default::default();
        let (synced, paused_at) = Default::default();
        Self {
            replicas,
            arrivals,
            terms,
            ended,
            view,
            peers,
            storage,
            outbox,
            events,
            returned,
            due,
            synced,
            paused_at,
        }
    }

    pub(crate) fn take_arrivals(&mut self) {
        self.replicas.extend(self.arrivals.try_iter().map(|it| (it.member().state.shard, it)));
    }

    pub fn storage(&self) -> &Storage {
        &self.storage
    }

    /// Takes the node's state from the parcel, and gives its mail for [`Self::on_mail`].
    pub fn open(&mut self, cx: &mut Context, parcel: RaftParcel) -> Vec<RaftMail> {
        let flushed_at = self.view.flushed_at;
        (self.view, self.peers, self.due) = (parcel.view, parcel.peers, self.due | parcel.due);
        if Bug::StaleFlushTime.is_planted() && parcel.mail.len() > 1 {
            self.view.flushed_at = flushed_at;
        }
        self.check_pause(cx);
        let synced = self.storage.synced();
        if std::mem::replace(&mut self.synced, synced) != synced {
            self.step_all(|replica, host| replica.on_synced(cx, host));
        }
        parcel.mail
    }

    pub fn on_mail(&mut self, cx: &mut Context, mail: RaftMail) {
        match mail {
            RaftMail::Event(event @ ShardEvent::Leading { shard, term }) => {
                self.take_arrivals();
                self.terms.insert(shard, term);
                self.events.push_back(event);
                self.step(shard, |replica, host| replica.on_synced(cx, host));
            }
            RaftMail::Event(event @ ShardEvent::SteppedDown { shard, .. }) => {
                self.terms.remove(&shard);
                self.events.push_back(event);
            }
            RaftMail::Message(sender, message) if self.leads(message.shard) => {
                self.step(message.shard, |replica, host| {
                    replica.on_message(cx, host, sender, message)
                });
            }
            RaftMail::Message(sender, message) => self.returned.push((sender, message)),
        }
    }

    /// Acts on timeouts.
    pub fn tick(&mut self, cx: &mut Context) {
        self.check_pause(cx);
        self.step_all(|replica, host| replica.tick(cx, host));
    }

    /// Leases may have run out while the monotonic clock stood still. The node asks for new ones.
    fn check_pause(&mut self, cx: &Context) {
        if self.paused_at != cx.clock.paused_at() {
            self.paused_at = cx.clock.paused_at();
            let leaderships = self.replicas.values_mut().filter_map(Replica::leadership_mut);
            let leaderships = leaderships.filter(|_| !Bug::RunnerMissesPause.is_planted());
            leaderships.for_each(|leadership| leadership.forfeit_lease());
        }
    }

    /// Decides which leaders the [flush](Self::flush) that must follow skips.
    pub fn plan_flush(&mut self, cx: &Context) {
        let leaderships = self.replicas.values_mut().filter_map(Replica::leadership_mut);
        leaderships.for_each(|leadership| leadership.plan_flush(cx.now.instant, self.due.any()));
    }

    /// Seals the open entries and sends them. Nothing else seals, so all writes to a shard between
    /// two flushes are in one atomic entry.
    pub fn flush(&mut self, cx: &mut Context) {
        let due = std::mem::take(&mut self.due);
        self.step_all(|replica, host| replica.flush(cx, host, due));
    }

    pub fn report(&mut self, now: Instant) -> RaftReport {
        let ended = self.ended.drain(..).map(|(shard, term)| (shard, term, None));
        let mut summaries = Vec::from_iter(ended);
        for (shard, term, replica) in self.led() {
            summaries.push((shard, term, LeaderSummary::of(now, replica)));
        }
        RaftReport {
            summaries,
            outputs: take_batch(&mut self.outbox),
            returned: std::mem::take(&mut self.returned),
            synced: self.synced,
            paused_at: self.paused_at,
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let owes_flush = self.due.any() || !self.outbox.is_empty() || !self.ended.is_empty();
        let timers = self.led().map(|(.., replica)| replica.wake_at());
        timers.chain(owes_flush.then(Instant::default)).min()
    }

    pub fn poll_event(&mut self) -> Option<ShardEvent> {
        self.events.pop_front()
    }

    /// `Some` from [`ShardEvent::Leading`] until the term ends, which the runner may hear of later.
    pub fn leader(&mut self, shard: ShardId) -> Option<Leader<'_>> {
        let (replica, host) = self.replica_and_host(shard)?;
        replica.handle(host)
    }

    /// Who has been handed the lead of a shard that has just stepped down here.
    pub fn leader_hint(&self, shard: ShardId) -> Option<NodeId> {
        self.replicas.get(&shard)?.leader(self.view.me)
    }

    fn leads(&self, shard: ShardId) -> bool {
        let found = self.terms.get(&shard).zip(self.replicas.get(&shard));
        found.is_some_and(|(&term, replica)| replica.member().state.term() == term)
    }

    fn led(&self) -> impl Iterator<Item = (ShardId, Term, &Replica)> {
        let known = self.terms.iter().filter(|&(&shard, _)| self.leads(shard));
        known.map(|(&shard, &term)| (shard, term, &self.replicas[&shard]))
    }

    fn replica_and_host(&mut self, shard: ShardId) -> Option<(&mut Replica, Host<'_>)> {
        let Self { replicas, terms, view, peers, storage, outbox, .. } = self;
        let term = *terms.get(&shard)?;
        let replica = replicas.get_mut(&shard).filter(|it| it.member().state.term() == term)?;
        Some((replica, Host { view, peers, storage, outbox }))
    }

    fn step_all(&mut self, mut step: impl FnMut(&mut Replica, &mut Host<'_>)) {
        let mut next = self.terms.keys().next().copied();
        while let Some(shard) = next {
            self.step(shard, &mut step);
            next = self.terms.range(ShardId(shard.0 + 1)..).next().map(|(&shard, _)| shard);
        }
    }

    fn step(&mut self, shard: ShardId, step: impl FnOnce(&mut Replica, &mut Host<'_>)) {
        let earlier = self.outbox.len();
        let Some((replica, mut host)) = self.replica_and_host(shard) else { return };
        step(replica, &mut host);
        self.outbox[earlier..].iter().for_each(|output| match *output {
            ReplicaOutput::LazyAt(at) => self.view.lazy_at = self.view.lazy_at.or(Some(at)),
            ReplicaOutput::Event(event) => self.events.push_back(event),
            _ => {}
        });
        if !self.replicas[&shard].is_serving() {
            self.outbox.retain(|output| !matches!(output, ReplicaOutput::Event(_)));
            self.ended.extend(self.terms.remove_entry(&shard));
        }
    }
}
