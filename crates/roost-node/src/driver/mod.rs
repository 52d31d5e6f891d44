//! The event loop: feeds the core in batches and acts on what it decides.
//!
//! The driver is the runtime's main future, which tokio polls ahead of its tasks and again after
//! every few of them. Links belong to the driver, and clients to tasks, which have threads of their
//! own unless the node has one core. So no number of clients can keep a heartbeat waiting.

mod effects;
mod keeper_thread;
mod load;
mod threads;

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use foldhash::HashMap;
use keeper_thread::KeeperThread;
use load::LoadMeter;
use roost_core::Node;
use roost_core::cadence::Cadence;
use roost_core::io::{ClientId, Input, Output};
use roost_core::runner::Report;
use roost_core::time::{Instant, Now};
use roost_core::turn::Turn;
use roost_core::watch::WatchInput;
use roost_disk::Disks;
pub use threads::drive;

use crate::clock::{self, Alarm, SettingFile};
use crate::exec::shard::ShardThreads;
use crate::exec::turns::Seat;
use crate::front::Front;
use crate::hub::client_threads::{Answers, Asker};
use crate::hub::hold_ups::HoldUps;
use crate::hub::inbox::Event;
use crate::hub::trace;
use crate::net::link::Links;

/// While turns wait, they get as long as the rest of the round took, within these bounds. With a
/// fixed time, a flooded node would take requests in and shed them, and run hardly any. With a
/// larger share each round would be longer than the last, and a hot object's neighbours wait for
/// several.
const MIN_TURNS: Duration = Duration::from_millis(1);
const MAX_TURNS: Duration = Duration::from_millis(20);
/// Where a flood makes the rest of a round far longer than that, turns get half as long as it.
const MAX_TURNS_IN_A_FLOOD: Duration = Duration::from_millis(150);

pub struct Driver {
    node: Front,
    links: Links,
    shards: Arc<ShardThreads>,
    keeper: Option<KeeperThread>,
    disks: Disks,
    clock_file: SettingFile,
    alarm: Alarm,
    load: LoadMeter,
    hold_ups: HoldUps,
    clients: HashMap<ClientId, Asker>,
    answers: Answers,
    next_client: u64,
    cadence: Cadence,
    /// This round ends no batch.
    is_resting: bool,
    /// This batch has brought a request since its last round.
    has_request: bool,
    /// When the round began that has left the runtime to run turns, and is yet to end.
    mid_round: Option<Instant>,
    /// The core has nothing to do before this, unless it is told something.
    core_due: Instant,
    events: Vec<Event>,
    inputs: Vec<Input>,
    reports: Vec<Report>,
    outputs: Vec<Output>,
}

/// Why the driver has left the runtime.
enum Pause {
    /// To run the node's own turns, starting with this one.
    Turns(Turn),
    /// To answer snapshot reads, since the node has no client thread.
    Reads,
    Stop,
}

impl Driver {
    pub fn new(node: Front, disks: Disks, clock_file: SettingFile) -> anyhow::Result<Self> {
        let runners = ShardThreads::runners_for(node.folder().settings.threads.shard());
        let runners = node.core.lock().take_runners(runners);
        Ok(Self {
            cadence: Cadence::new(runners.len()),
            shards: ShardThreads::start(&node.exec, runners)?,
            keeper: KeeperThread::start(&node)?,
            links: Links::new(node.net.clone())?,
            load: LoadMeter::new(node.folder().settings.threads.cores()),
            node,
            disks: disks.join_event_loop(),
            clock_file,
            alarm: Alarm::new()?,
            hold_ups: HoldUps::default(),
            clients: HashMap::default(),
            answers: Answers::default(),
            next_client: 0,
            is_resting: false,
            has_request: false,
            mid_round: None,
            core_due: Instant::default(),
            events: Vec::new(),
            inputs: Vec::new(),
            reports: Vec::new(),
            outputs: Vec::new(),
        })
    }

    /// Runs one round. If it has turns, this returns for them and ends the round when next polled.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Pause> {
        let mid_round = self.mid_round.take();
        if mid_round.is_some() || self.gather(cx) {
            let (node, began) = (self.node.clone(), mid_round.unwrap_or_else(clock::instant));
            let mut core = node.core.lock();
            if mid_round.is_none()
                && let Some(pause) = self.begin_round(&mut core)
            {
                self.mid_round = Some(began);
                return Poll::Ready(pause);
            }
            if self.is_resting {
                self.core_due = self.core_due.min(began);
            } else {
                let due = began.min(self.batch_due());
                self.end_batch(&mut core, began);
                self.inputs.extend(self.hold_ups.end_round(due).map(Input::HeldUp));
            }
            self.cadence.follow_sync(&core);
        }
        let metrics = &self.node.metrics;
        let load = self.load.review(clock::instant(), metrics, &self.shards, &mut self.hold_ups);
        self.inputs.extend(load.map(Input::Load));
        self.wait(cx);
        Poll::Pending
    }

    fn batch_due(&self) -> Instant {
        self.core_due.max(self.cadence.rests_until())
    }

    /// Sends what is queued, and arranges to be woken.
    fn wait(&mut self, cx: &mut Context<'_>) {
        let links_due = self.links.transmit();
        let is_resting = clock::instant() < self.cadence.rests_until();
        let listens = !is_resting || self.cadence.listens_in_rests();
        let round_due = match listens && self.node.inbox.poll_events(cx).is_ready() {
            true => Instant::default(),
            false if is_resting => self.cadence.rests_until(),
            false => self.core_due,
        };
        // Entering the runtime after turns swallows the wake-ups that came during them.
        match self.links.has_news() || self.disks.has_news(cx) {
            true => cx.waker().wake_by_ref(),
            false => self.alarm.wake_by(cx, round_due.min(links_due)),
        }
    }

    /// Returns whether the core has work. Often only a link has.
    fn gather(&mut self, cx: &mut Context<'_>) -> bool {
        self.inputs.extend(self.disks.take_event().map(Input::Disk));
        self.links.receive(cx, &mut self.inputs);
        self.node.inbox.take(&mut self.events);
        !self.events.is_empty() || !self.inputs.is_empty() || clock::instant() >= self.batch_due()
    }

    /// Does all that costs no packet.
    fn begin_round(&mut self, core: &mut Node) -> Option<Pause> {
        let (now, mut events) = (clock::now(), std::mem::take(&mut self.events));
        self.handle_inputs(now, core);
        for event in events.drain(..) {
            if matches!(event, Event::Stop) {
                return Some(Pause::Stop);
            }
            self.on_event(now, core, event);
        }
        self.events = events;
        self.take_reports(core);
        self.shards.post(now.instant, core.take_parcels());
        self.cadence.follow_sync(core);
        self.is_resting = clock::instant() < self.cadence.rests_until();
        if self.is_resting {
            core.rest(&mut self.outputs);
            self.act_on_outputs(now.instant, core);
            return None;
        }
        if self.cadence.answers_early() && self.links.are_lent() {
            // Such a driver seldom rests. Its threads write what is urgent while it makes the batch.
            core.rest(&mut self.outputs);
            self.act_on_outputs(now.instant, core);
            self.links.transmit_near();
        } else if self.cadence.answers_early() {
            core.start_sync_and_answer(&mut self.outputs);
            self.act_on_outputs(now.instant, core);
        }
        core.next_turn(now).map(Pause::Turns)
    }

    fn handle_inputs(&mut self, now: Now, core: &mut Node) {
        for input in self.inputs.drain(..) {
            trace::on_input(&input);
            core.handle(now, input);
        }
    }

    fn take_reports(&mut self, core: &mut Node) {
        self.shards.take_reports(&mut self.reports);
        if !self.reports.is_empty() {
            let now = clock::now();
            self.reports.drain(..).for_each(|report| core.on_report(now, report));
        }
    }

    fn on_event(&mut self, now: Now, core: &mut Node, event: Event) {
        match event {
            Event::Input(input) => core.handle(now, input),
            Event::Request(request, client) => {
                self.has_request = true;
                self.next_client += 1;
                let waited = now.instant - client.since;
                self.clients.insert(ClientId(self.next_client), client);
                let input = Input::Request(ClientId(self.next_client), request);
                trace::on_input(&input);
                core.handle_after(now, waited, input);
            }
            Event::Turn(turn) => core.finish_turn(now, turn),
            Event::Read(read) => core.on_lent_read(now, *read),
            Event::Keeper(report) => core.on_keeper_report(now, *report),
            Event::ForLinks => self.links.take_events(),
            Event::Wake | Event::Stop => {}
        }
    }

    fn end_batch(&mut self, core: &mut Node, began: Instant) {
        self.load.count_round(self.next_client + core.context().counters.turns);
        self.take_reports(core);
        // A sync often ends during a round. Its news then leaves with this batch, and the next starts.
        self.inputs.extend(self.disks.take_event().map(Input::Disk));
        let now = clock::now();
        self.handle_inputs(now, core);
        let commit_rtt = || core.context().map.commit_rtt(core.context().site());
        let has_request = std::mem::take(&mut self.has_request);
        let stays_open = has_request && self.cadence.stays_open(began, now.instant, commit_rtt());
        if stays_open {
            core.flush_answers(now, &mut self.outputs);
            self.core_due = now.instant;
        } else {
            self.node.metrics.batches.add(1);
            core.flush(now, &mut self.outputs);
            self.core_due = self.shards.wake_at().into_iter().fold(core.wake_at(), Instant::min);
            self.cadence.on_batch(core.context(), began, &self.outputs);
        }
        self.act_on_outputs(now.instant, core);
        if let Some((thread, job)) = self.keeper.as_ref().zip(core.take_keeper_job()) {
            thread.submit(job);
        }
        if !stays_open {
            self.node.watches.pulse.on_driver_round(now.instant);
        }
    }

    fn act_on_outputs(&mut self, now: Instant, core: &mut Node) {
        self.disks.follow(&core.context().map);
        let config = || self.node.folder().config();
        self.disks.save_abandoned_writes(core.shards().abandoned_writes(), config);
        if let Some(shard) = core.shards().forked() {
            self.disks.give_up_fork(shard);
        }
        self.clock_file.follow(core.context().clock.setting());
        clock::follow(core.context().clock.now(), core.context().clock.latest());
        self.node.clients.time.follow(core.context());
        self.node.clients.elsewhere.follow(core.elsewhere(), self.node.folder());
        let watches = &self.node.exec.watch_mailbox;
        for output in self.outputs.drain(..) {
            trace::on_output(&output);
            match output {
                Output::Send(peer, message) => self.links.send(now, peer, message),
                Output::Disk(task) => self.disks.submit(task),
                Output::Respond(poll, response) if poll.is_poll() => {
                    watches.push(WatchInput::Polled(poll, response.into()));
                }
                Output::Respond(client, response) => {
                    if let Some(asker) = self.clients.remove(&client) {
                        self.answers.add(asker, response);
                    }
                }
                Output::Served(served) => watches.push(WatchInput::Served(served)),
                Output::Broadcast(batch) => self.node.watches.topics.deliver(*batch),
                Output::RunEffect(effect) => effects::run_effect(&self.node.control, effect),
            }
        }
        self.node.exec.local_reads.add_lent(&self.node.exec, core.take_lent_reads());
        self.answers.deliver(&self.node.client_threads);
        self.node.metrics.fsyncs.set(self.disks.fsyncs());
    }
}

/// Runs one round of the node's own turns, starting with `first`. `backlog` says since when turns have
/// been left waiting. Returns false if one took so long that another thread drives the node now.
fn run_own_turns(node: &Front, seat: Seat, first: Turn, backlog: &mut Option<Instant>) -> bool {
    let started = clock::instant();
    let waited = backlog.take().map_or(Duration::ZERO, |since| started - since);
    let slice = waited.clamp(MIN_TURNS, (waited / 2).clamp(MAX_TURNS, MAX_TURNS_IN_A_FLOOD));
    let ended =
        node.exec.turns.run_slice(&node.exec, seat, first, slice, |now, finished, goes_on| {
            let mut core = node.core.lock();
            finished.into_iter().for_each(|turn| core.finish_turn(now, turn));
            goes_on.then(|| core.next_turn(now)).flatten()
        });
    *backlog = ended.filter(|&at| at - started >= slice);
    ended.is_some()
}
