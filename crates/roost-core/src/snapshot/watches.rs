//! Watches. Each is current, or its clients are told that it is *stalled*, since silence would pass
//! for no change. `currency` decides which.
//!
//! A watch is answered anew from the node's copy whenever that reaches a new version. The watches
//! of one method of one object take turns, so a slow method holds up no other.
//!
//! While there is no copy to use, as when the object has just moved, is confined to other sites or
//! is too large, the owner is polled. One watch asks for all, and the others ask only once its
//! answer shows a new version.
//!
//! A version does not name an answer, since a deploy may change what a method says. So a polled
//! answer is worked out again once there is a copy. Until then, another watch's poll proves it only
//! if one process answered both. Otherwise it is asked for again, and sent again if it differs.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_raft::Shards;
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::{Answer, ProcessId, Response};
use roost_types::time::Instant;
use roost_types::{Context, PreparedTurn};

use super::copy::LocalCopy;
use super::currency::Currency;
use super::freshness::FRESH_FOR;
use super::polls::{LaneId, Poll, Polls, Purpose};
use super::subscription::Subscription;
use super::subscriptions::Subscriptions;
use super::turns::{Asker, ServableState, SnapshotTicket, Turns, can_run};
use crate::io::{ClientId, Watch};
use crate::outbox::Outbox;
use crate::route::Router;

/// An object and one of its methods.
type LineId = (ObjectKey, String);

#[derive(Default)]
pub struct Watches {
    watchers: Map<ClientId, Watcher>,
    /// Who waits for a turn. Each line is in `ready`, or has one turn running.
    lines: Map<LineId, VecDeque<ClientId>>,
    ready: VecDeque<LineId>,
    polls: Polls,
}

struct Watcher {
    watch: Watch,
    sent: Option<Version>,
    /// Set if the answer that was sent is the owner's, and not this node's own.
    polled: Option<PolledAnswer>,
    currency: Currency,
    /// What the driver was last told. It may have used the id before, so it is always told once.
    is_stalled: Option<bool>,
    turn: TurnState,
    /// Its poll waits or is in flight.
    is_polling: bool,
    /// Of its last poll.
    has_failed: bool,
    /// How long its method last ran.
    took: Duration,
}

#[derive(Clone, Copy)]
struct PolledAnswer {
    digest: u64,
    /// `None` if the owner did not say, as under wire version 5.
    process: Option<ProcessId>,
}

#[derive(Clone, Copy, PartialEq)]
enum TurnState {
    Idle,
    /// Changes that come meanwhile are merged.
    InLine,
    /// On a copy that was fresh until then.
    Running(Instant),
}

impl Watcher {
    fn copy<'a>(&self, cx: &Context, subscription: &'a Subscription) -> Option<&'a LocalCopy> {
        subscription.live_copy(cx).filter(|copy| can_run(cx, &self.watch, copy.head.schema))
    }

    fn has(&self, version: Version) -> bool {
        self.sent >= Some(version)
    }

    /// Whether an answer of this version could differ from the one that was sent, and replace it.
    fn wants(&self, version: Version) -> bool {
        !self.has(version) || self.sent == Some(version) && self.polled.is_some()
    }

    /// Whether its answer stands for as long as `process` reports no newer version.
    fn is_vouched_for_by(&self, process: Option<ProcessId>) -> bool {
        self.polled.is_none_or(|it| process.is_some() && it.process == process)
    }

    fn send_polled(
        &mut self,
        out: &mut Outbox,
        client: ClientId,
        answer: Answer,
        process: Option<ProcessId>,
    ) {
        // The watch that asks for all hears the same version several times a second.
        if !(self.has(answer.version) && self.is_vouched_for_by(process)) {
            let polled = PolledAnswer { digest: answer.digest(), process };
            self.send(out, client, answer, Some(polled));
        }
    }

    fn send(
        &mut self,
        out: &mut Outbox,
        client: ClientId,
        answer: Answer,
        polled: Option<PolledAnswer>,
    ) {
        if !self.wants(answer.version) {
            return;
        }
        let is_news =
            !self.has(answer.version) || self.polled.is_some_and(|it| it.digest != answer.digest());
        self.polled = polled;
        if is_news {
            self.sent = Some(answer.version);
            out.update(client, answer);
        }
    }

    /// A first answer is not late for being of a newer version than none.
    fn fall_behind(&mut self, now: Instant) {
        if self.sent.is_some() {
            self.currency.doubt(now);
        }
    }

    fn poll(
        &mut self,
        cx: &Context,
        polls: &mut Polls,
        of: &Subscription,
        by: (ClientId, Purpose),
    ) {
        let (client, purpose) = by;
        if !std::mem::replace(&mut self.is_polling, true) {
            let lane = LaneId { shard: of.shard(cx), purpose, is_retry: self.has_failed };
            polls.push(lane, &of.object, client);
        }
    }

    fn report(&mut self, now: Instant, out: &mut Outbox, client: ClientId) {
        let is_stalled = self.currency.is_stalled(now);
        let is_known = is_stalled || self.sent.is_some();
        if is_known && self.is_stalled.replace(is_stalled) != Some(is_stalled) {
            out.set_stalled(client, is_stalled);
        }
    }
}

impl Watches {
    pub fn add(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        subscription: &Subscription,
        client: ClientId,
        watch: Watch,
    ) {
        let watcher = Watcher {
            watch,
            sent: None,
            polled: None,
            currency: Currency::new(cx.now.instant),
            is_stalled: None,
            turn: TurnState::Idle,
            is_polling: false,
            has_failed: false,
            took: Duration::ZERO,
        };
        self.watchers.insert(client, watcher);
        self.check(cx, out, subscription, client);
    }

    pub fn remove(&mut self, client: ClientId) -> Option<Watch> {
        self.watchers.remove(&client).map(|watcher| watcher.watch)
    }

    /// Called when the subscription changes, and a few times a second whatever happens.
    pub fn review(&mut self, cx: &Context, out: &mut Outbox, subscription: &Subscription) {
        subscription.watchers.iter().for_each(|&client| self.check(cx, out, subscription, client));
        self.poll_version(cx, subscription);
    }

    /// Proves the watch by the copy, or sees that it gets a newer answer. Then says how it stands.
    fn check(&mut self, cx: &Context, out: &mut Outbox, of: &Subscription, client: ClientId) {
        let (Some(watcher), now) = (self.watchers.get_mut(&client), cx.now.instant) else { return };
        match watcher.copy(cx, of) {
            Some(copy) => {
                match watcher.has(copy.head.version) {
                    true => watcher.currency.prove(copy.fresh_until),
                    false => watcher.fall_behind(now),
                }
                if watcher.wants(copy.head.version) && watcher.turn == TurnState::Idle {
                    watcher.turn = TurnState::InLine;
                    let line = self.lines.entry(line_of(&watcher.watch));
                    if let Entry::Vacant(new) = &line {
                        self.ready.push_back(new.key().clone());
                    }
                    line.or_default().push_back(client);
                }
            }
            None if watcher.has(of.polled_version) => {
                // An owner that names no process is asked only as proofs run out.
                let is_due = of.polled_process.is_some() || watcher.currency.needs_proof(now);
                if is_due && !watcher.is_vouched_for_by(of.polled_process) {
                    watcher.poll(cx, &mut self.polls, of, (client, Purpose::Answer));
                }
            }
            None => {
                watcher.fall_behind(now);
                watcher.poll(cx, &mut self.polls, of, (client, Purpose::Answer));
            }
        }
        watcher.report(now, out, client);
    }

    /// Has the quickest of the watches that only a poll can prove ask for all of them.
    ///
    /// An object that awaits its birth is asked only as proofs run out, since word of that will come.
    fn poll_version(&mut self, cx: &Context, of: &Subscription) {
        let watchers = of.watchers.iter().filter_map(|&it| Some((it, self.watchers.get(&it)?)));
        let unproved =
            watchers.filter(|(_, it)| it.has(of.polled_version) && it.copy(cx, of).is_none());
        let may_wait = |it: &Watcher| of.awaits_birth && it.currency.is_fresh(cx.now.instant);
        if unproved.clone().all(|(_, it)| may_wait(it)) {
            return;
        }
        if let Some((client, _)) = unproved.min_by_key(|(_, it)| (it.has_failed, it.took)) {
            let watcher = self.watchers.get_mut(&client).expect("it was just found");
            watcher.poll(cx, &mut self.polls, of, (client, Purpose::Version));
        }
    }

    pub fn next_turn(
        &mut self,
        cx: &Context,
        subscriptions: &mut Subscriptions,
        turns: &mut Turns,
    ) -> Option<PreparedTurn<SnapshotTicket>> {
        while let Some(id) = self.ready.pop_front() {
            let line = self.lines.get_mut(&id).expect("a line that is ready exists");
            while let Some(client) = line.pop_front() {
                let watcher = self.watchers.get_mut(&client);
                let is_in_line = |it: &&mut Watcher| it.turn == TurnState::InLine;
                let Some(watcher) = watcher.filter(is_in_line) else { continue };
                watcher.turn = TurnState::Idle;
                let (question, asker) = (watcher.watch.clone(), Asker::Watcher(client));
                let of = subscriptions.get(&question.object).expect("it keeps its subscription");
                let copy = watcher.copy(cx, of).filter(|copy| watcher.wants(copy.head.version));
                if let Some(copy) = copy.filter(|_| line_of(&question) == id) {
                    watcher.turn = TurnState::Running(copy.fresh_until);
                    return Some(turns.start(cx, asker, question, ServableState::from(copy)));
                }
            }
            self.lines.remove(&id);
        }
        None
    }

    /// `answer` comes with the time that it took. With none, the turn was skipped, and the next
    /// review runs it again.
    pub fn finish_turn(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        subscriptions: &mut Subscriptions,
        (client, question): (ClientId, &Watch),
        answer: Option<(Answer, Duration)>,
    ) {
        if let Some(watcher) = self.watchers.get_mut(&client).filter(|it| it.watch == *question)
            && let TurnState::Running(fresh_until) = watcher.turn
        {
            watcher.turn = TurnState::Idle;
            if let Some((answer, took)) = answer {
                watcher.took = took;
                watcher.currency.prove(fresh_until);
                watcher.send(out, client, answer, None);
                let of = subscriptions.get(&question.object).expect("it keeps its subscription");
                self.check(cx, out, of, client);
            }
        }
        let id = line_of(question);
        if self.lines[&id].is_empty() {
            self.lines.remove(&id);
        } else {
            self.ready.push_back(id);
        }
    }

    pub fn start_polls(
        &mut self,
        cx: &mut Context,
        out: &mut Outbox,
        subscriptions: &mut Subscriptions,
        (shards, router): (&Shards, &mut Router),
    ) {
        while let Some((id, poll)) = self.polls.start(cx.now.instant, |client| {
            let watcher = self.watchers.get_mut(&client).filter(|it| it.is_polling)?;
            let of = subscriptions.get(&watcher.watch.object).expect("it keeps its subscription");
            watcher.is_polling = watcher.copy(cx, of).is_none();
            watcher.is_polling.then(|| watcher.watch.clone())
        }) {
            let sent = self.watchers[&poll.client].sent.unwrap_or_default();
            router.on_request(cx, out, shards, id, poll.question.clone().into_read(sent));
        }
    }

    pub fn on_polled(
        &mut self,
        cx: &Context,
        out: &mut Outbox,
        subscriptions: &mut Subscriptions,
        id: ClientId,
        response: Response,
    ) {
        let (answer, process) = (response.answer.ok(), response.read_by);
        let Poll { client, question, lane, since } = self.polls.finish(cx, id, answer.is_some());
        // Only an owner answers a poll, so the version was the newest at some moment since.
        let (version, fresh_until) = (answer.as_ref().map(|it| it.version), since + FRESH_FOR);
        let Some(of) = subscriptions.get(&question.object) else { return };
        of.polled_version = of.polled_version.max(version.unwrap_or_default());
        if answer.is_some() {
            of.polled_process = process;
        }
        if let Some(watcher) = self.watchers.get_mut(&client).filter(|it| it.watch == question) {
            (watcher.is_polling, watcher.has_failed) = (false, answer.is_none());
            match answer {
                Some(answer) => {
                    watcher.took = response.timing.turn;
                    watcher.currency.prove(fresh_until);
                    watcher.send_polled(out, client, answer, process);
                }
                None => watcher.currency.doubt(cx.now.instant),
            }
            watcher.report(cx.now.instant, out, client);
        }
        if lane.purpose == Purpose::Answer {
            return;
        }
        for &client in &of.watchers {
            let Some(watcher) = self.watchers.get_mut(&client) else { continue };
            match version {
                Some(version) if watcher.has(version) => {
                    if watcher.is_vouched_for_by(process) {
                        watcher.currency.prove(fresh_until);
                    }
                }
                _ => watcher.fall_behind(cx.now.instant),
            }
            // After a failure, the next poll waits for the next review.
            if version.is_some() {
                self.check(cx, out, of, client);
            }
        }
    }

    pub fn validate(&self) {
        let in_line: BTreeSet<_> = self.lines.values().flatten().collect();
        let polling = self.polls.validate();
        for (client, watcher) in &self.watchers {
            let is_in_line = watcher.turn == TurnState::InLine;
            assert!(!is_in_line || in_line.contains(client), "it never gets its turn");
            assert!(!watcher.is_polling || polling.contains(client), "a poll was lost");
        }
    }

    pub fn has_work(&self) -> bool {
        !self.ready.is_empty() || self.polls.has_work()
    }
}

fn line_of(watch: &Watch) -> LineId {
    (watch.object.clone(), watch.call.method.clone())
}
