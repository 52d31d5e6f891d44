//! Copies that answer reads away from the owner, and the watches that they feed.
//!
//! A snapshot read gets a committed version that was the newest less than two seconds before, and
//! none older than it asked for. It is answered on the node that got it if that node has a copy of
//! the object, or is a member of its shard, and can prove itself fresh. Otherwise the
//! router takes it to the owner, so nothing here has to work for a read to succeed.
//!
//! Changes flow from the shard's leader (`source`) down a tree of `relays` to each node that has a
//! `subscription`.

mod copy;
mod demand;
mod feed;
mod freshness;
mod letter;
mod members;
mod reads;
mod relays;
mod source;
mod subscription;
mod subscriptions;
mod turns;
mod watches;

use roost_sdk::runtime::{Completion, Failure};

pub use self::letter::SnapshotLetter;
use self::members::Members;
use self::reads::{Read, Reads};
use self::source::Sources;
use self::subscriptions::Subscriptions;
pub(crate) use self::turns::SnapshotTicket;
use self::turns::{Asker, State, Turns, can_run};
use self::watches::Watches;
use crate::context::Context;
use crate::ids::{ObjectKey, SiteId, Version};
use crate::io::{Address, ClientId, Output, Watch};
use crate::request::{Answer, Operation, Outcome, Problem, Request, Response, Timing};
use crate::route::Router;
use crate::shard::Shards;
use crate::time::Instant;
use crate::turn::Turn;

#[derive(Default)]
pub struct Snapshots {
    reads: Reads,
    watches: Watches,
    /// Reads and watches take turns in turn, so neither starves the other.
    watches_go_first: bool,
    turns: Turns,
    members: Members,
    subscriptions: Subscriptions,
    sources: Sources,
}

/// What a node holds for snapshot reads, beyond the shards that it is a member of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Census {
    pub whole_copies: usize,
    /// The memory of all copies, with those that are still filling.
    pub bytes: usize,
    /// To the objects that the node owns.
    pub subscribers: usize,
}

impl Snapshots {
    /// Takes a snapshot read, and hands back any other request.
    pub fn on_request(
        &mut self,
        cx: &mut Context,
        client: ClientId,
        request: Request,
    ) -> Option<Request> {
        let Request {
            object,
            operation: Operation::SnapshotRead { call, min_version },
            caller,
            ..
        } = request
        else {
            return Some(request);
        };
        if self.reads.is_full() {
            cx.counters.shed += 1;
            decline(cx, client, Problem::Overloaded);
        } else {
            let question = Watch { object, call, caller };
            self.reads.push(Read { client, question, min_version, arrived: cx.now.instant });
        }
        None
    }

    pub fn on_watch(
        &mut self,
        cx: &Context,
        shards: &Shards,
        router: &mut Router,
        client: ClientId,
        watch: Watch,
    ) {
        let location = router.locate(cx, shards, &watch.object);
        self.subscriptions.open(cx.now.instant, &watch.object, location).watchers.insert(client);
        self.watches.add(client, watch);
    }

    pub fn on_unwatch(&mut self, client: ClientId) {
        let watch = self.watches.remove(client);
        if let Some(subscription) = watch.and_then(|watch| self.subscriptions.get(&watch.object)) {
            subscription.watchers.remove(&client);
        }
    }

    pub fn on_letter(
        &mut self,
        cx: &mut Context,
        shards: &mut Shards,
        to: Address,
        letter: SnapshotLetter,
    ) {
        match (to, letter) {
            (Address::Shard(shard), SnapshotLetter::Subscribe(request)) => {
                self.sources.on_subscribe(cx, shards, shard, *request);
            }
            (Address::Node(_), SnapshotLetter::Subscribe(request)) => {
                self.subscriptions.on_subscribe(cx, shards, *request);
            }
            (_, SnapshotLetter::News { object, from, news }) => {
                self.subscriptions.on_news(cx, shards, &mut self.watches, &object, from, news);
                self.reads.release(&object);
            }
            (Address::Shard(shard), SnapshotLetter::AskCommitted { from, stamp }) => {
                Members::on_question(cx, shards, shard, from, stamp);
            }
            (Address::Node(_), SnapshotLetter::AskCommitted { .. }) => {}
            (_, SnapshotLetter::Committed { shard, stamp, index, fresh_for }) => {
                self.members.on_answer(cx, shard, index, stamp.proves_until(cx, fresh_for));
            }
        }
    }

    pub fn next_turn(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        router: &mut Router,
    ) -> Option<Turn> {
        self.watches_go_first = !self.watches_go_first;
        if self.watches_go_first {
            self.next_watch_turn(cx).or_else(|| self.next_read_turn(cx, shards, router))
        } else {
            self.next_read_turn(cx, shards, router).or_else(|| self.next_watch_turn(cx))
        }
    }

    fn next_watch_turn(&mut self, cx: &mut Context) -> Option<Turn> {
        self.watches.next_turn(cx, &mut self.subscriptions, &mut self.turns)
    }

    /// On its way it deals with the reads that need no turn here.
    fn next_read_turn(
        &mut self,
        cx: &mut Context,
        shards: &Shards,
        router: &mut Router,
    ) -> Option<Turn> {
        while let Some(read) = self.reads.pop() {
            let object = &read.question.object;
            let state = self.fresh_state(cx, shards, router, object);
            let may_run = |state: &State| {
                can_run(cx, &read.question, state.schema) && !self.turns.is_running(object)
            };
            let unanswered = match state.filter(may_run) {
                Some(state) if state.version >= read.min_version => {
                    cx.counters.snapshot_reads_local += 1;
                    let Some(answer) = self.turns.remembered(&read.question, state.version) else {
                        return Some(self.turns.start(
                            cx,
                            Asker::Reader(read.client),
                            read.question,
                            state,
                        ));
                    };
                    respond(cx, read.client, answer, state.owner, Timing::default());
                    None
                }
                Some(State { owner: Some(owner), .. }) if self.has_live_copy(cx, object) => {
                    self.reads.hold(cx, read, owner)
                }
                _ => Some(read),
            };
            if let Some(Read { client, question, min_version, .. }) = unanswered {
                cx.counters.snapshot_reads_forwarded += 1;
                router.on_request(cx, shards, client, question.into_read(min_version));
            }
        }
        None
    }

    fn has_live_copy(&mut self, cx: &Context, object: &ObjectKey) -> bool {
        self.subscriptions
            .get(object)
            .is_some_and(|subscription| subscription.live_copy(cx).is_some())
    }

    /// Also counts the read as demand for a copy, unless the node's own shards can answer it.
    fn fresh_state(
        &mut self,
        cx: &Context,
        shards: &Shards,
        router: &mut Router,
        object: &ObjectKey,
    ) -> Option<State> {
        if let Some(subscription) = self.subscriptions.get(object)
            && let Some(state) = subscription.usable_copy(cx).map(State::from)
        {
            subscription.demand.reads.add(1);
            return Some(state);
        }
        let location = router.locate(cx, shards, object);
        match location.filter(|location| shards.applied(location.shard).is_some()) {
            Some(location) => self.members.state(cx, shards, router, location.shard, object),
            None => {
                self.subscriptions.on_miss(cx.now.instant, object, location);
                None
            }
        }
    }

    pub(crate) fn finish_turn(
        &mut self,
        cx: &mut Context,
        ticket: SnapshotTicket,
        result: Option<Result<Completion, Failure>>,
    ) {
        let turn = self.turns.finish(ticket);
        let Some(result) = result else {
            // A watcher is still owed this version, so its next check runs the turn again.
            if let Some(Asker::Reader(client)) = turn.asker {
                decline(cx, client, Problem::Unavailable);
            }
            return;
        };
        let result = result.map(|completion| completion.result);
        let answer = Answer { result, version: turn.version };
        match turn.asker {
            Some(Asker::Reader(client)) => {
                self.turns.remember(turn.question, &answer);
                let timing = Timing { turn: cx.now.instant - turn.since, ..Timing::default() };
                respond(cx, client, answer, turn.owner, timing);
            }
            Some(Asker::Watcher(client)) => {
                self.watches.on_answer(cx, client, &turn.question, answer)
            }
            None => {}
        }
    }

    /// Does whatever is due.
    pub fn flush(&mut self, cx: &mut Context, shards: &mut Shards, router: &mut Router) {
        while let Some(client) = self.turns.give_up(cx.now.instant) {
            decline(cx, client, Problem::Unavailable);
        }
        self.reads.release_overdue(cx.now.instant);
        self.members.flush(cx);
        self.sources.flush(cx, shards);
        self.subscriptions.flush(cx, shards, &mut self.watches);
        self.watches.start_polls(cx, shards, router);
    }

    /// Called after all else in a batch, since anything before may commit or respond.
    pub fn end_batch(&mut self, cx: &mut Context, shards: &mut Shards) {
        self.sources.note_changes(shards);
        self.watches.collect_polls(cx);
    }

    pub fn wake_at(&self) -> Option<Instant> {
        if self.watches.has_work() {
            return Some(Instant::default());
        }
        let timers = [
            self.reads.wake_at(),
            self.turns.wake_at(),
            self.members.wake_at(),
            self.sources.wake_at(),
            self.subscriptions.wake_at(),
        ];
        timers.into_iter().flatten().min()
    }

    pub fn census(&self) -> Census {
        let (whole_copies, bytes) = self.subscriptions.census();
        Census { whole_copies, bytes, subscribers: self.sources.subscribers() }
    }
}

impl Watch {
    fn into_read(self, min_version: Version) -> Request {
        let Self { object, call, caller } = self;
        let operation = Operation::SnapshotRead { call, min_version };
        Request { object, operation, caller, key: None, birth_site: None }
    }
}

fn respond(
    cx: &mut Context,
    client: ClientId,
    answer: Answer,
    owner: Option<SiteId>,
    timing: Timing,
) {
    cx.outputs.push(Output::Respond(client, Response { answer: Ok(answer), owner, timing }));
}

fn decline(cx: &mut Context, client: ClientId, problem: Problem) {
    cx.outputs.push(Output::Respond(client, Response::failed(problem, Outcome::NotApplied)));
}
