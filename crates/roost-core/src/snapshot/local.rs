//! The one place where snapshot reads are answered: on a thread that has a *reader*, from what the core
//! has published.
//!
//! A read comes here first. If no fresh state is published, or none is about to be, it goes to the core.
//! That waits, asks others or refuses as need be. If it finds a state, it publishes that for the next
//! read, and lends this one back with it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use roost_api::runtime::{Caller, Claims, DeployNumber};
use roost_types::bugs::Bug;
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::{Answer, Location, Operation, Problem, Request, Response, Timing};
use roost_types::time::{Instant, Now, Timestamp};
use roost_types::wire::snapshot::Origin;
use roost_types::{Code, PreparedTurn};

use super::answers::{AnswerCache, QuestionRef};
use super::freshness::Moment;
use super::lent::{LentRead, ReadEnd};
use super::published::{AnsweredRead, PublishedViews};
use super::reads::LONGEST_WAIT_FOR_TURN;
use super::ready::ReadyReads;
use super::servable::{ServableState, can_run};
use crate::io::Watch;
use crate::turn::{FinishedTurn, Ticket, Turn};

/// Answers are shared by all authorised callers, under this one's name.
static ANY_CALLER: Caller = Caller::Server(String::new());

/// A client whose handler still runs this long after its read arrived is told to try again.
const GIVE_UP_AFTER: Duration = Duration::from_secs(4);

/// A read that is ahead of a busy shard is tried again this often, if some shard has advanced.
const RETRY_AFTER: Duration = Duration::from_micros(750);
/// And this often in any case, so that its wait ends.
const RETRY_AT_LEAST_EVERY: Duration = Duration::from_millis(10);
/// A full driver's rounds can take half of this, and it is then least able to take the read.
const LONGEST_AHEAD: Duration = Duration::from_millis(50);
const MOST_AHEAD: usize = 512;

/// Its thread repeats these steps:
///
/// 1. [`add`](Self::add) the reads that have come, and then [`begin_batch`](Self::begin_batch).
/// 2. Run some turns, each between [`next_turn`](Self::next_turn) and [`finish_turn`](Self::finish_turn).
/// 3. [`end_batch`](Self::end_batch), and act on the outputs.
/// 4. Wait for a read, or until [`wake_at`](Self::wake_at).
///
/// `C` is the thread's name for a client.
pub struct LocalReader<C> {
    number: usize,
    views: Arc<PublishedViews>,
    /// No earlier than any read came. With `None`, the core must find each read's state.
    moment: Option<Moment>,
    ready: ReadyReads<C>,
    /// Those whose versions are about to reach the node.
    ahead: VecDeque<QueuedRead<C>>,
    /// When to look at those next, when they were last tried, and the shards' advances by then.
    look_at: Instant,
    retried: (Instant, u32),
    /// More than one only while handlers are slow.
    running: Vec<Running<C>>,
    turns_begun: u64,
    cache: AnswerCache,
    answered: Vec<AnsweredRead>,
    outputs: Vec<ReaderOutput<C>>,
}

pub enum ReaderOutput<C> {
    Respond(C, Response),
    /// For [`Input::Request`](crate::io::Input::Request).
    ToCore(C, Request),
    /// For [the node](crate::Node::on_lent_read).
    GiveBack(Box<LentRead>),
}

pub(super) struct QueuedRead<C> {
    asker: Asker<C>,
    pub question: Watch,
    claims: Option<Claims>,
    min_version: Version,
    /// At this reader.
    pub queued: Instant,
    /// It is refused if its turn has not begun by then.
    pub late_at: Instant,
    ahead_since: Option<Instant>,
}

enum Asker<C> {
    Client { client: C, is_authorised: bool },
    Core(Box<LentRead>),
}

struct Running<C> {
    run: u64,
    /// `None` once it has been given up on.
    read: Option<QueuedRead<C>>,
    object: ObjectKey,
    version: Version,
    deploy: DeployNumber,
    origin: Origin,
    since: Instant,
}

impl<C> QueuedRead<C> {
    fn cache_key(&self) -> QuestionRef<'_> {
        let Watch { object, call, caller } = &self.question;
        let is_shared = matches!(self.asker, Asker::Client { is_authorised: true, .. });
        (object, call, if is_shared { &ANY_CALLER } else { caller })
    }

    /// The state that the core has found for it, and the time then.
    fn found(&self) -> Option<&(ServableState, Timestamp)> {
        if let Asker::Core(lent) = &self.asker { lent.found.as_ref() } else { None }
    }

    fn gives_up_at(&self) -> Instant {
        let asked = if let Asker::Core(lent) = &self.asker { lent.read.asked } else { self.queued };
        asked + GIVE_UP_AFTER
    }
}

impl<C> LocalReader<C> {
    /// Its turns tell the `number`, so that they can be brought back from any thread.
    pub fn new(number: usize, views: Arc<PublishedViews>) -> Self {
        Self {
            number,
            views,
            moment: None,
            ready: ReadyReads::default(),
            ahead: VecDeque::new(),
            look_at: Instant::default(),
            retried: Default::default(),
            running: Vec::new(),
            turns_begun: 0,
            cache: AnswerCache::default(),
            answered: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// A client that `is_authorised` for the read may be given an answer that was made for another.
    pub fn add(&mut self, now: Instant, client: C, is_authorised: bool, request: Request) {
        let Request {
            object,
            operation: Operation::SnapshotRead { call, min_version },
            caller,
            claims,
            ..
        } = request
        else {
            return self.outputs.push(ReaderOutput::ToCore(client, request));
        };
        let (asker, late_at) =
            (Asker::Client { client, is_authorised }, now + LONGEST_WAIT_FOR_TURN);
        let question = Watch { object, call, caller };
        self.queue(QueuedRead {
            asker,
            question,
            claims,
            min_version,
            queued: now,
            late_at,
            ahead_since: None,
        });
    }

    pub fn add_lent(&mut self, now: Instant, lent: Box<LentRead>) {
        let read = &lent.read;
        let (question, min_version, late_at) =
            (read.question.clone(), read.min_version, read.late_at());
        let (claims, asker) = (read.claims.clone(), Asker::Core(lent));
        self.queue(QueuedRead {
            asker,
            question,
            claims,
            min_version,
            queued: now,
            late_at,
            ahead_since: None,
        });
    }

    fn queue(&mut self, read: QueuedRead<C>) {
        self.moment = None;
        self.ready.push(read);
    }

    /// `machine` reads the machine's clocks.
    pub fn begin_batch(&mut self, machine: impl FnOnce() -> Now) {
        let (clock, machine) = (*self.views.clock.lock(), machine());
        let time =
            clock.at(machine).or(Bug::UncheckedPauseOfReader.is_planted().then_some(machine));
        self.moment = time.map(|now| Moment { now, paused_at: clock.paused_at });
        let now = machine.instant;
        self.retry_those_ahead(now);
        for read in self.ready.take_late(now) {
            self.views.shed.fetch_add(1, Relaxed);
            self.end(read, ReadEnd::Declined(Problem::Overloaded));
        }
        for at in 0..self.running.len() {
            if let Some(read) = self.running[at].read.take_if(|read| now >= read.gives_up_at()) {
                self.end(read, ReadEnd::Declined(Problem::Unavailable));
            }
        }
    }

    fn retry_those_ahead(&mut self, now: Instant) {
        if now >= self.look_at {
            self.look_at = now + RETRY_AFTER;
            let advances = self.views.advances();
            if advances != self.retried.1 || now - self.retried.0 >= RETRY_AT_LEAST_EVERY {
                self.retried = (now, advances);
                self.ready.release(&mut self.ahead);
            }
        }
    }

    /// The next read that needs its handler. Those before it end here.
    pub fn next_turn(&mut self, now: Instant) -> Option<Turn> {
        loop {
            let read = self.ready.pop(now)?;
            let (object, call) = (&read.question.object, &read.question.call);
            let published = |moment| Some((self.views.find(moment, object)?, moment.now.wall));
            let code = Code::of(&*self.views.classes, object);
            let found = read.found().cloned().or_else(|| self.moment.and_then(published));
            // Its gateway may have admitted it by another release than the one that would answer.
            let may_run = |it: &ServableState| {
                can_run(&code, &self.views.known_deploy, call, it.schema)
                    && code.admits(call, &read.question.caller, read.claims.as_ref())
            };
            let location = found.as_ref().map(|(state, _)| state.origin.location);
            let Some((state, time)) = found.filter(|(state, _)| may_run(state)) else {
                let end = if read.found().is_some() {
                    ReadEnd::ForOwner(location)
                } else {
                    ReadEnd::Missed
                };
                self.end(read, end);
                continue;
            };
            let (deploy, release) = (code.deploy(), code.release);
            let ServableState { version, schema, origin, rows } = state;
            if version < read.min_version {
                self.wait_for_version(now, read, origin.location);
            } else if let Some(answer) = self.cache.get(read.cache_key(), version, deploy) {
                self.end(read, ReadEnd::Answered(answer, origin, Timing::default()));
            } else if self.running.iter().any(|running| running.object == *object) {
                // So a handler that hangs ties up few threads.
                self.end(read, ReadEnd::ForOwner(location));
            } else {
                self.turns_begun += 1;
                let (Watch { object, call, caller }, run) =
                    (read.question.clone(), self.turns_begun);
                let (read, since) = (Some(read), now);
                self.running.push(Running {
                    run,
                    read,
                    object: object.clone(),
                    version,
                    deploy,
                    origin,
                    since,
                });
                let ticket = Ticket::Snapshot { reader: self.number, run };
                let turn = PreparedTurn {
                    object,
                    call,
                    caller,
                    time,
                    version,
                    schema,
                    rows,
                    release,
                    ticket,
                };
                return Some(Turn::on_copy(turn));
            }
        }
    }

    fn wait_for_version(&mut self, now: Instant, mut read: QueuedRead<C>, location: Location) {
        let has_time = read.ahead_since.is_none_or(|since| now - since < LONGEST_AHEAD);
        if has_time && self.ahead.len() < MOST_AHEAD && self.views.is_busy(location.shard) {
            read.ahead_since.get_or_insert(now);
            self.ahead.push_back(read);
        } else {
            self.end(read, ReadEnd::Missed);
        }
    }

    pub fn finish_turn(&mut self, now: Instant, turn: FinishedTurn) {
        let Ticket::Snapshot { run, .. } = turn.ticket else {
            unreachable!("it is no reader's turn")
        };
        let position = self.running.iter().position(|running| running.run == run);
        let Running { read, version, deploy, origin, since, .. } =
            self.running.swap_remove(position.expect("a turn ends once, where it began"));
        let Some(read) = read else { return };
        let end = match *turn.result {
            Ok(result) => {
                let answer = Answer { result: result.map(|it| it.result), version };
                self.cache.insert(read.cache_key(), deploy, &answer);
                ReadEnd::Answered(answer, origin, Timing { turn: now - since, ..Timing::default() })
            }
            // The owner's build may be newer.
            Err(Problem::OldBuild) => ReadEnd::ForOwner(Some(origin.location)),
            Err(problem) => ReadEnd::Declined(problem),
        };
        self.end(read, end);
    }

    fn end(&mut self, read: QueuedRead<C>, end: ReadEnd) {
        // The core has counted one whose state it found.
        if let (ReadEnd::Answered(_, origin, _), None) = (&end, read.found()) {
            self.answered.push(AnsweredRead {
                object: read.question.object.clone(),
                location: origin.location,
                is_for_peer: matches!(read.asker, Asker::Core(_)),
                was_ahead: read.ahead_since.is_some(),
            });
        }
        self.outputs.push(match read.asker {
            Asker::Core(mut lent) => {
                (lent.found, lent.end) = (None, end);
                ReaderOutput::GiveBack(lent)
            }
            Asker::Client { client, .. } => match end.into_response() {
                Some(response) => ReaderOutput::Respond(client, response),
                None => {
                    let request = read.question.into_read(read.min_version);
                    ReaderOutput::ToCore(client, Request { claims: read.claims, ..request })
                }
            },
        });
    }

    /// Also tells the core what was read, which keeps those shards' proofs and those copies coming.
    pub fn end_batch(&mut self) -> impl Iterator<Item = ReaderOutput<C>> {
        if !self.answered.is_empty() {
            self.views.answered.lock().append(&mut self.answered);
        }
        self.outputs.drain(..)
    }

    /// When to begin a batch if no read comes. In the past if there is work now.
    pub fn wake_at(&self) -> Option<Instant> {
        let ready = (!self.ready.is_empty()).then(Instant::default);
        let ahead = (!self.ahead.is_empty()).then_some(self.look_at);
        let running =
            self.running.iter().filter_map(|it| it.read.as_ref().map(QueuedRead::gives_up_at));
        running.chain(ready).chain(ahead).min()
    }
}
