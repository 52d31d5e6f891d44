//! One node: its parts, and the order in which they are driven.

use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::Classes;
use roost_objects::{OwnerOutputs, RunNews};
use roost_raft::{Joining, ReadBarrier, Shards};
use roost_storage::{Damage, Disk};
use roost_types::background::Scheduler;
use roost_types::bugs::Bug;
use roost_types::cluster::{ClusterMap, MapChange};
use roost_types::ids::{ClusterId, Incarnation, NodeId, ShardId};
use roost_types::request::{Delivery, Problem, Verdict};
use roost_types::time::{ClockSetting, Instant, Now};
use roost_types::wire::{Address, Message, PeerMessage};
use roost_types::{Context, Counters};

use crate::cadence::URGENT_GAP;
use crate::io::{Input, Output};
use crate::knobs::Knobs;
use crate::outbox::Outbox;
use crate::route::Router;
use crate::runner::{
    AllOwners, OwnerMail, Parcel, Ports, Report, Runner, RunnerId, Runners, SharedRunner,
};
use crate::snapshot::{KeeperJob, KeeperReport, LentRead, Snapshots};
use crate::turn::{FinishedTurn, Turn};
use crate::unsynced::Unsynced;

const OWN_RUNNER: RunnerId = RunnerId(0);

pub struct Start {
    pub cluster: ClusterId,
    pub me: NodeId,
    /// Fresh random bits on every start. They also seed the node's own randomness.
    pub incarnation: Incarnation,
    pub map: Arc<ClusterMap>,
    pub classes: Arc<dyn Classes>,
    pub disk: Disk,
    pub now: Now,
}

/// A driver repeats these steps:
///
/// 1. [`handle`](Self::handle) every input that is waiting.
/// 2. Run some turns, each between [`next_turn`](Self::next_turn) and
///    [`finish_turn`](Self::finish_turn).
/// 3. [`flush`](Self::flush), and act on the outputs. All since the last flush is one batch: one
///    log entry for each shard, one packet for each peer and one sync.
/// 4. Rest for as long as the [cadence](crate::cadence) says, with only step 1, each time followed by
///    [`rest`](Self::rest). Then wait for an input, or until [`wake_at`](Self::wake_at).
///
/// Those steps also step the node's one [runner](crate::runner). A driver that has
/// [taken the runners](Self::take_runners) steps them itself, and carries their
/// [parcels](Self::take_parcels) to them after steps 1 and 3.
pub struct Node {
    cx: Context,
    out: Outbox,
    shards: Shards,
    runners: Ports,
    /// The only runner, unless the driver has taken it.
    own_runner: Option<SharedRunner>,
    snapshots: Snapshots,
    router: Router,
    unsynced: Unsynced,
}

impl Node {
    /// After [`Damage`], the driver sets the disk aside and starts again with an empty one.
    pub fn start(start: Start) -> Result<Self, Damage> {
        let Start { cluster, me, incarnation, map, classes, disk, now } = start;
        let mut cx = Context::new(me, incarnation, now, map, classes);
        cx.cluster = cluster;
        let (mut shards, mut runners) = (Shards::open(&mut cx, disk)?, Ports::default());
        runners.add(&mut cx, &mut shards);
        Ok(Self {
            snapshots: Snapshots::new(&mut cx, &shards),
            shards,
            own_runner: Some(Arc::clone(runners.runner(OWN_RUNNER))),
            runners,
            router: Router::new(&mut cx),
            unsynced: Unsynced::default(),
            out: Outbox::default(),
            cx,
        })
    }

    /// Gives the driver `count` runners to step, before any input. With none, the node steps its own.
    pub fn take_runners(&mut self, count: usize) -> Vec<SharedRunner> {
        if count > 0 {
            assert!(self.own_runner.take().is_some(), "the runners are taken once");
            (1..count).for_each(|_| self.runners.add(&mut self.cx, &mut self.shards));
        }
        self.runners.ids().take(count).map(|id| Arc::clone(self.runners.runner(id))).collect()
    }

    /// What has come for the runners that the driver has taken. They are numbered in that order.
    pub fn take_parcels(&mut self) -> impl Iterator<Item = (RunnerId, Parcel)> {
        let Self { cx, shards, runners, own_runner, .. } = self;
        let taken = runners.ids().filter(|_| own_runner.is_none());
        taken.filter_map(|id| Some((id, runners.take_parcel(cx, shards, id)?)))
    }

    /// From now on the driver [takes](Self::take_keeper_job) the jobs that keep snapshot copies current.
    pub fn lend_keeper(&mut self) {
        self.snapshots.lends_keeper = true;
    }

    /// To be called whenever the node has given its outputs. Any [reader](crate::snapshot::LocalReader)
    /// may have them, and each must come back.
    pub fn take_lent_reads(&mut self) -> impl ExactSizeIterator<Item = Box<LentRead>> {
        self.snapshots.lent.drain(..).map(Box::new)
    }

    /// As [`Self::handle`], for one that has come back.
    pub fn on_lent_read(&mut self, now: Now, read: LentRead) {
        let Self { cx, out, shards, snapshots, router, .. } = self;
        cx.advance(now);
        snapshots.on_lent_read(cx, out, (shards, router), read);
        self.settle();
    }

    /// To be called after either kind of flush.
    pub fn take_keeper_job(&mut self) -> Option<KeeperJob> {
        self.snapshots.keeper_job.take()
    }

    /// As [`Self::handle`], for what such a job has returned.
    pub fn on_keeper_report(&mut self, now: Now, report: KeeperReport) {
        let Self { cx, out, shards, snapshots, router, .. } = self;
        cx.advance(now);
        snapshots.on_keeper_report(cx, out, (shards, router), report);
        self.settle();
    }

    /// Runs no more than this many effects at once, where each takes one of few sockets.
    pub fn limit_effects(&mut self, at_once: usize) {
        self.runners.shared.limit_effects(at_once);
    }

    /// Gives the node, before any input, what the last process under this boot knew of the time.
    pub fn carry_on_time(&mut self, setting: ClockSetting) {
        self.cx.clock.carry_on(setting);
        self.cx.now = self.cx.clock.now();
    }

    /// As [`roost_types::time::ClusterClock::trust_own_clock`].
    pub fn trust_own_clock(&mut self) {
        self.cx.clock.trust_own_clock();
    }

    pub fn handle(&mut self, now: Now, input: Input) {
        self.handle_after(now, Duration::ZERO, input);
    }

    /// As [`Self::handle`], for a request that has `waited` at this node, and has that much less time left.
    pub fn handle_after(&mut self, now: Now, waited: Duration, input: Input) {
        let Self { cx, out, shards, runners, snapshots, router, .. } = self;
        cx.advance(now);
        if let Input::Peer(_, message) = &input {
            cx.stamp = cx.stamp.max(message.stamp().unwrap_or_default());
            cx.has_heard_a_peer = true;
        }
        match input {
            Input::Request(client, request) => {
                let arrival = (client, cx.now.instant - waited);
                if let Some(request) = snapshots.on_request(cx, arrival, request) {
                    router.on_request_since(cx, out, shards, arrival, request);
                }
            }
            Input::Poll(id, request) => router.on_request(cx, out, shards, id, request),
            Input::Follow(object) => snapshots.follow(cx, shards, router, object),
            Input::Rest(object) => snapshots.let_rest(cx, object),
            Input::Unfollow(object) => snapshots.unfollow(cx, object),
            Input::Peer(
                from,
                PeerMessage::Shard(message) | PeerMessage::StampedShard(_, message),
            ) => {
                if let Some(sent) = message.polled_at(cx.incarnation) {
                    router.on_round_trip(cx, from, sent);
                }
                shards.on_message(cx, from, message);
            }
            Input::Peer(_, PeerMessage::Route(message) | PeerMessage::StampedRoute(_, message)) => {
                if let Some((from, message)) = router.on_datagram(cx, message) {
                    shards.on_message(cx, from, message);
                }
            }
            Input::LinkDown(peer) => router.on_link_down(cx, peer),
            Input::Disk(event) => {
                shards.on_disk(cx, event);
                out.pass_on(shards.storage_mut().drain_tasks().map(Output::Disk));
            }
            Input::EffectDone(ticket, result) => {
                let has_ended = RunNews::in_result(&result) != Some(RunNews::StillRunning);
                if has_ended && runners.shared.on_effect_done(&ticket) {
                    shards.wake_all_runners();
                }
                if let Some(runner) = shards.runner_of(ticket.shard) {
                    runners.post(runner, OwnerMail::EffectDone(ticket, result));
                } else {
                    let mut outputs = OwnerOutputs::default();
                    outputs.pass_on_result(&ticket, result);
                    collect(outputs, out);
                }
            }
            Input::Backup(shard, order) => {
                if let Some(runner) = shards.runner_of(shard) {
                    runners.post(runner, OwnerMail::Backup(shard, order));
                }
            }
            Input::AuditWithout(shard, peers) => {
                if let Some(runner) = shards.runner_of(shard) {
                    runners.post(runner, OwnerMail::AuditWithout(shard, peers));
                }
            }
            Input::Map(map) if map.version > cx.map.version => {
                cx.map = map;
                shards.on_map(cx);
            }
            Input::Map(_) => {}
            Input::Drain => {
                shards.drain(cx);
                router.drain();
            }
            Input::Stop => shards.stop(cx),
            Input::AwaitsAdmission(awaits) => shards.set_awaits_admission(awaits),
            Input::Undrain => {
                shards.undrain();
                router.undrain();
            }
            Input::Load(load) => {
                router.on_load(cx, out, shards, load);
                let mut outputs = OwnerOutputs::default();
                runners.shared.on_load(cx, &mut outputs, load);
                collect(outputs, out);
            }
            Input::HeldUp(hold_up) => cx.overwork.note(cx.now.instant, hold_up),
            Input::Deployed(agreement) => {
                runners
                    .ids()
                    .for_each(|id| runners.post(id, OwnerMail::Deployed(agreement.clone())));
            }
            Input::DeployLoaded => shards.wake_all_runners(),
            Input::AcceptTime(process, order) if process == cx.incarnation => {
                cx.clock.accept_time(order);
                cx.now = cx.clock.now();
            }
            Input::AcceptTime(..) => {}
        }
        self.settle();
    }

    /// As [`Self::handle`], for a report from a runner that the driver has taken.
    pub fn on_report(&mut self, now: Now, report: Report) {
        self.cx.advance(now);
        self.take_in(report);
        self.settle();
    }

    /// Of the node's own runner, if it has one.
    pub fn next_turn(&mut self, now: Now) -> Option<Turn> {
        self.cx.advance(now);
        self.serve_own_runner(now);
        self.own_runner.as_ref()?.lock().next_turn(now)
    }

    /// A turn of a runner that the driver has taken is posted to that runner.
    pub fn finish_turn(&mut self, now: Now, turn: FinishedTurn) {
        self.cx.advance(now);
        let id = turn.runner().expect("watches and readers end their own turns");
        match &self.own_runner {
            Some(runner) => runner.lock().finish_turn(now, turn),
            None => self.runners.post(id, OwnerMail::Turn(Box::new(turn))),
        }
    }

    /// Does whatever is due, ends the batch and appends its outputs to `outputs`.
    pub fn flush(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.catch_up(now);
        self.shards.plan_flush(&self.cx);
        self.step_own_runner(now, Runner::seal);
        self.unsynced.release(&mut self.cx, &mut self.out, &self.shards);
        self.settle();
        self.shards.flush(&mut self.cx);
        self.route_raft_outputs();
        self.router.flush(&mut self.cx);
        self.hand_over(outputs);
    }

    /// Ends a round in a rest, or goes ahead of a flush: sends what [tight](Context::is_tight) writes wait
    /// for, starts any sync and answers. A node that runs its own turns has no time for more packets.
    pub fn rest(&mut self, outputs: &mut Vec<Output>) {
        if self.own_runner.is_none() && !self.cx.must_spare_network() {
            self.shards.flush_urgent(&mut self.cx, URGENT_GAP);
            self.route_raft_outputs();
            self.router.flush_urgent(&mut self.cx, URGENT_GAP);
        }
        self.start_sync_and_answer(outputs);
    }

    fn route_raft_outputs(&mut self) {
        let Self { out, shards, router, .. } = self;
        for (gateway, news) in shards.outputs().commit_news.drain(..) {
            out.post(Address::Node(gateway), Message::CommitNews(news));
        }
        shards.outputs().messages.drain(..).for_each(|(to, message)| router.replicate(to, message));
        out.pass_on(shards.storage_mut().drain_tasks().map(Output::Disk));
        self.settle();
    }

    /// Gives the outputs that are ready, such as answers to reads, and leaves the batch open for
    /// more writes and messages to join. The driver owes a [`flush`](Self::flush) before it waits.
    pub fn flush_answers(&mut self, now: Now, outputs: &mut Vec<Output>) {
        self.catch_up(now);
        self.hand_over(outputs);
    }

    /// Starts any sync that is due and gives the answers that are ready, so that neither waits for the
    /// rest of the round. The driver owes a [`flush`](Self::flush).
    pub fn start_sync_and_answer(&mut self, outputs: &mut Vec<Output>) {
        let storage = self.shards.storage_mut();
        storage.flush(self.cx.now.instant);
        self.out.pass_on(storage.drain_tasks().map(Output::Disk));
        self.hand_over(outputs);
    }

    fn hand_over(&mut self, outputs: &mut Vec<Output>) {
        self.snapshots.publish_time(&self.cx);
        self.out.hand_over(outputs);
        let is_told = !Bug::UnstampedPeers.is_planted();
        let stamp = Some(self.cx.stamp).filter(|it| it.is_running() && is_told);
        let outgoing = self.router.drain_outgoing();
        outputs.extend(outgoing.map(|(to, message)| Output::Send(to, message.with_stamp(stamp))));
    }

    fn catch_up(&mut self, now: Now) {
        self.cx.advance(now);
        self.shards.tick(&mut self.cx);
        self.router.tick(&mut self.cx, &mut self.out, &self.shards);
        for (arrival, read) in self.router.take_reads_for_copies() {
            let refused = self.snapshots.on_request(&self.cx, arrival, read);
            assert!(refused.is_none(), "only snapshot reads go back to the copies");
        }
        self.settle();
        self.step_own_runner(now, |runner| runner.catch_up(now));
        let mut outputs = OwnerOutputs::default();
        self.runners.shared.flush(&self.cx, &self.shards, &mut outputs);
        let leader_of = |shard| self.router.likely_leader(&self.cx, &self.shards, shard);
        let shared = &self.runners.shared;
        if let Some(heats) = shared.review_heat(&self.cx, &self.shards, leader_of, &mut outputs) {
            self.cx.spreading.heats = Arc::new(heats);
        }
        collect(outputs, &mut self.out);
        self.snapshots.flush(&mut self.cx, &mut self.out, &self.shards, &mut self.router);
        self.settle();
    }

    /// Gives the node's own runner its mail, if it has any, and hears what it has to say.
    fn serve_own_runner(&mut self, now: Now) {
        if self.own_runner.is_some() && self.runners.has_mail(&self.cx, &self.shards, OWN_RUNNER) {
            self.step_own_runner(now, |_| {});
            self.settle();
        }
    }

    fn step_own_runner(&mut self, now: Now, step: impl FnOnce(&mut Runner)) {
        let Some(runner) = &self.own_runner else { return };
        let mut runner = runner.lock();
        if let Some(parcel) = self.runners.take_parcel(&self.cx, &mut self.shards, OWN_RUNNER) {
            runner.handle(now, parcel);
        }
        step(&mut runner);
        let report = runner.report();
        drop(runner);
        self.take_in(report);
    }

    fn take_in(&mut self, mut report: Report) {
        self.runners.on_report(&report);
        self.snapshots.on_report(|runner, mail| self.runners.has_read(runner, mail));
        self.cx.counters.add(&report.counters);
        self.cx.clock.on_news(report.clock);
        self.cx.stamp = self.cx.stamp.max(report.outputs.stamp());
        self.shards.on_report(&mut self.cx, report.raft);
        self.unsynced.add(report.outputs.drain_unsynced());
        collect(report.outputs, &mut self.out);
    }

    /// When to go round again if no input comes. In the past if there is work now.
    pub fn wake_at(&self) -> Instant {
        let has_mail =
            self.runners.ids().any(|id| self.runners.has_mail(&self.cx, &self.shards, id));
        let others = [
            has_mail.then(Instant::default),
            self.own_runner.as_ref().and_then(|runner| runner.lock().wake_at()),
            self.runners.shared.wake_at(),
            self.snapshots.wake_at(&self.cx, &self.shards),
            self.router.wake_at(),
        ];
        others.into_iter().flatten().fold(self.shards.wake_at(), Instant::min)
    }

    /// For a read of the shard's committed rows that the driver makes itself.
    pub fn begin_read(&mut self, shard: ShardId) -> Option<ReadBarrier> {
        self.shards.begin_read(&self.cx, shard)
    }

    /// Whether its shards would serve without it, as far as it can see. The answer is no until it
    /// has been asked for a round trip, and again after a gap of over a second.
    pub fn can_be_spared(&mut self) -> bool {
        let Self { cx, shards, router, .. } = self;
        shards.can_spare_this_node(cx, |peer| !router.is_out(cx, peer))
    }

    /// The node is refusing clients for want of time. Returns the neighbours that have some, which it
    /// knows once it has said so for a moment.
    pub fn on_door_full(&mut self) -> Vec<roost_types::ids::NodeId> {
        self.router.on_door_full(&self.cx)
    }

    /// While the node limps: the neighbours that would serve its clients better, if any would.
    pub fn elsewhere(&self) -> &[roost_types::ids::NodeId] {
        self.router.elsewhere()
    }

    pub fn refounding(&mut self, joining: &mut Joining) -> Option<MapChange> {
        joining.refounding(&self.cx, &mut self.shards)
    }

    /// The next step towards wide shards, if it is this node's to propose.
    pub fn widening(&mut self, widening: &mut roost_raft::Widening) -> Option<MapChange> {
        widening.next_change(&self.cx, &mut self.shards)
    }

    /// For background work that the driver does itself.
    pub fn scheduler(&mut self) -> &mut Scheduler {
        &mut self.cx.scheduler
    }

    pub fn knobs(&mut self) -> Knobs<'_> {
        Knobs {
            copy_limits: &mut self.cx.scheduler.limits,
            longest_chain: &mut self.cx.longest_chain,
            shards: &mut self.shards,
        }
    }

    /// Up to date with the reads that client threads have answered.
    pub fn counters(&mut self) -> &Counters {
        self.snapshots.count_local_reads(&mut self.cx, &self.shards);
        &self.cx.counters
    }

    pub fn context(&self) -> &Context {
        &self.cx
    }

    pub fn shards(&self) -> &Shards {
        &self.shards
    }

    /// It waits for each runner's step, so a real node [holds](Runners::try_hold) them instead.
    pub fn owners(&self) -> AllOwners<'_> {
        AllOwners::of(&self.runners)
    }

    pub fn runners(&self) -> Runners {
        Runners::of(&self.runners)
    }

    /// The caller can lock it after it has let go of the node, so that the node does not wait too.
    pub fn runner_of(&self, shard: ShardId) -> Option<SharedRunner> {
        Some(self.runners.runner(self.shards.runner_of(shard)?).clone())
    }

    pub fn effects(&self, now: Instant) -> roost_objects::EffectLoad {
        self.runners.shared.effects(now)
    }

    /// Panics if an invariant of any owner is broken. For the simulator, between batches.
    pub fn validate_owners(&self) {
        self.owners().validate(&self.runners.shared);
    }

    pub fn snapshots(&self) -> &Snapshots {
        &self.snapshots
    }

    pub fn router(&self) -> &Router {
        &self.router
    }

    /// Passes changes of leadership and local messages between the parts until none is left.
    fn settle(&mut self) {
        let Self { cx, out, shards, runners, snapshots, router, .. } = self;
        shards.lend_new_leaders(cx);
        while let Some((to, message)) = router.next_local_message(cx, out, shards) {
            match (to, message) {
                (Address::Shard(shard), Message::Delivery(delivery)) => {
                    if let Some(runner) = shards.runner_of(shard) {
                        if delivery.request.operation.writes() && runners.has_room(runner) {
                            runners.tell_stamp(runner, cx.stamp);
                        }
                        let mail = (runner, runners.posted(runner));
                        snapshots.on_delivery(cx, shard, &delivery, mail);
                    }
                    deliver(cx, out, runners, (shards, shard), delivery);
                }
                (Address::Shard(shard), Message::Shard(message)) => {
                    // Whatever matters among these is sent again until it is answered.
                    if let Some(runner) = shards.runner_of(shard).filter(|&it| runners.has_room(it))
                    {
                        runners.post(runner, OwnerMail::Message(shard, message));
                    }
                }
                (Address::Shard(shard), Message::Stamped(stamp, message)) => {
                    if let Some(runner) = shards.runner_of(shard).filter(|&it| runners.has_room(it))
                    {
                        runners.post(runner, OwnerMail::Stamp(stamp));
                        runners.post(runner, OwnerMail::Message(shard, message));
                    }
                }
                (_, Message::Reply(reply)) => router.on_reply(cx, out, shards, reply),
                (_, Message::Provisional(condition, reply)) => {
                    router.on_provisional(cx, out, shards, (condition, None), reply);
                }
                (_, Message::ProvisionalRead(condition, call, reply)) => {
                    router.on_provisional(cx, out, shards, (condition, Some(call)), reply);
                }
                (_, Message::CommitNews(news)) => router.on_commit_news(cx, out, shards, news),
                (_, Message::Located(object, location)) => {
                    router.learn(cx, &object, Some(location))
                }
                (_, Message::Residents(message)) => router.on_residents(cx, out, shards, message),
                (_, Message::Load(report)) => runners.shared.on_load_report(cx, report),
                (_, Message::HotSpots(spots)) => runners.shared.on_hot_spots(cx, spots),
                (_, Message::Behind(shard, wait)) => router.on_behind(cx, shard, wait),
                (_, Message::Balance(report)) => router.on_balance(cx, report),
                (_, Message::Lateness(report)) => router.on_lateness(cx, report),
                (_, Message::Broadcast(events)) => {
                    out.pass_on([Output::Broadcast(events)].into_iter())
                }
                (_, Message::Link(report)) => {
                    cx.distances.on_report(&cx.map, cx.now.instant, report)
                }
                (to, Message::Snapshot(message)) => {
                    snapshots.on_message(cx, out, shards, router, to, message)
                }
                (to, Message::SnapshotUnder(deploy, message)) => {
                    cx.known_deploy.raise(deploy);
                    snapshots.on_message(cx, out, shards, router, to, message)
                }
                (Address::Node(_), Message::Delivery(delivery)) => {
                    router.on_cold_request(cx, out, shards, delivery);
                }
                (Address::Node(_), Message::Shard(_) | Message::Stamped(..)) => {}
            }
        }
    }
}

fn deliver(
    cx: &mut Context,
    out: &mut Outbox,
    runners: &mut Ports,
    (shards, shard): (&Shards, ShardId),
    delivery: Delivery,
) {
    let verdict = match shards.runner_of(shard) {
        Some(runner) if runners.has_room(runner) => {
            return runners.post(runner, OwnerMail::Delivery(shard, (delivery, cx.now.instant)));
        }
        Some(_) => {
            cx.counters.shed += 1;
            out.post(Address::Node(delivery.reply_to.gateway), Message::Behind(shard, None));
            Verdict::Declined(Problem::Overloaded)
        }
        None => Verdict::NotLeader { shard, leader: shards.leader_hint(shard) },
    };
    out.post_verdict(delivery.reply_to, verdict);
}

fn collect(mut outputs: OwnerOutputs, out: &mut Outbox) {
    outputs.drain_messages().for_each(|(to, message)| out.post(to, message));
    out.pass_on(outputs.effects.into_iter().map(Output::RunEffect));
}
