//! Watches. Each is current, or its clients are told that it is *stalled*, since silence would pass
//! for no change. `currency` decides which.
//!
//! This is no part of a [`Node`](crate::Node), so a driver can step it on a thread that commits
//! nothing. The node only says how its copy of each watched object stands, however many watch it.
//!
//! A watch that has run on the copy is *settled*: it runs again only when a row that it read has
//! changed. Until then its answer holds at each new version, and it costs nothing.
//!
//! While there is no copy to use, as when the object has just moved, is confined to other sites or
//! is too large, the owner is polled. One watch asks for all, and the others ask only once its
//! answer shows a new version.
//!
//! A version does not name an answer, since a deploy may change what a method says. So a polled
//! answer is worked out again once there is a copy. Until then, another watch's poll proves it only
//! if one process answered both. Otherwise it is asked for again, and sent again if it differs.
//!
//! A watch of a deployed class shows only what the node's own release would answer, since that release
//! gave the right to it. An owner's answer under another deploy counts as a failed poll.

mod audience;
mod currency;
mod lines;
mod polls;
mod readers;
mod reads;
mod retries;
mod watcher;

use std::sync::Arc;
use std::time::Duration;

use roost_api::runtime::{Classes, DeployNumber};
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::{Answer, Problem, Response};
use roost_types::time::{Instant, Now};
use roost_types::{Code, PreparedTurn};

use self::audience::{Audience, WatchParts};
pub use self::currency::settled_until;
use self::lines::LineId;
use self::reads::{ReadSet, RecordingRows};
use self::watcher::{AnswerSource, WatchState, Watcher};
use crate::io::{ClientId, Input, Served, Watch};
use crate::proof::VersionProof;
use crate::turn::{FinishedTurn, Ticket, Turn};

pub enum WatchInput {
    /// Gets a [`WatchOutput::Update`] now and after changes, until it is ended.
    Watch(ClientId, Watch),
    Unwatch(ClientId),
    /// From the node.
    Served(Box<Served>),
    /// The node's response to an [`Input::Poll`].
    Polled(ClientId, Box<Response>),
    /// A turn that ended later than the next began.
    Finished(Box<FinishedTurn>),
    /// Methods may now answer otherwise for the same rows.
    Deployed,
    /// The same, of the classes that are not compiled in.
    DeployLoaded,
}

/// The driver acts on these in order.
pub enum WatchOutput {
    /// Versions only rise within a watch. One comes again only with another answer.
    Update(ClientId, Answer),
    /// While this is true, the watch's last answer holds at its object's last [`Self::Advanced`].
    Settled(ClientId, bool),
    Advanced(ObjectKey, Version),
    /// The object's settled watches are current until [`settled_until`] of this, which goes on growing.
    Proved(ObjectKey, VersionProof),
    /// While the watch is not settled, it is stalled from then on. This comes again once that has passed.
    CurrentUntil(ClientId, Instant),
    ToNode(Box<Input>),
}

/// A driver repeats these steps. It needs no timer, since the node speaks about once a second of
/// each object that has an unsettled watch, and of any other as its proof ends.
///
/// 1. [`handle`](Self::handle) every input that is waiting.
/// 2. Run some turns, each between [`next_batch`](Self::next_batch) and
///    [`finish_turn`](Self::finish_turn).
/// 3. [`flush`](Self::flush), and act on the outputs.
#[derive(Default)]
pub struct Watches {
    audiences: Map<ObjectKey, Audience>,
    parts: WatchParts,
    /// By the number in each one's ticket.
    running: Map<u64, WatchRun>,
    runs: u64,
    /// Of the classes, when the watchers last took their releases.
    revision: u64,
}

struct WatchRun {
    client: ClientId,
    line: LineId,
    rows: Arc<RecordingRows>,
    version: Version,
    deploy: DeployNumber,
    state_number: u64,
    fresh_until: Instant,
    since: Instant,
    batch_size: u32,
}

impl WatchRun {
    fn took(&self, now: Instant) -> Duration {
        (now - self.since) / self.batch_size
    }
}

impl Watches {
    pub fn handle(&mut self, now: Instant, classes: &dyn Classes, input: WatchInput) {
        self.review_deploy(classes);
        let Self { audiences, parts, .. } = self;
        match input {
            WatchInput::Watch(client, watch) => {
                let audience = audiences.entry(watch.object.clone());
                let audience = audience.or_insert_with_key(|it| Audience::new(parts, it.clone()));
                audience.add(now, parts, Watcher::new(now, classes, client, watch));
            }
            WatchInput::Unwatch(client) => {
                let Some(watcher) = parts.watchers.remove(&client) else { return };
                let audience = audiences.get_mut(&watcher.watch.object).expect("it is in one");
                audience.remove(&watcher);
                parts.retries.remove(client);
                if audience.is_empty() {
                    audiences.remove(&watcher.watch.object);
                    parts.tell_node(Input::Unfollow(watcher.watch.object));
                }
            }
            WatchInput::Served(served) => {
                if let Some(audience) = audiences.get_mut(&served.object) {
                    audience.on_served(now, parts, *served);
                }
            }
            WatchInput::Polled(id, response) => {
                let Response { answer, read_by, timing, .. } = *response;
                let poll = parts.polls.finish(id, answer.is_ok());
                let code = Code::of(classes, &poll.question.object);
                let is_loaded = code.release.is_none() || code.class().is_some();
                let deploy = read_by.map_or(DeployNumber::NONE, |it| it.deploy);
                let is_same_deploy = is_loaded && deploy == code.deploy();
                if let Some(audience) = audiences.get_mut(&poll.question.object) {
                    let answer =
                        answer.ok().filter(|_| is_same_deploy).map(|answer| (answer, timing.turn));
                    audience.on_polled(now, parts, &poll, answer, read_by);
                }
            }
            WatchInput::Finished(turn) => self.finish_turn(now, *turn),
            WatchInput::Deployed => {
                audiences.values_mut().for_each(|audience| audience.run_all_again(parts));
            }
            WatchInput::DeployLoaded => {}
        }
    }

    /// Comes before every input, since a copy or an answer may overtake [`WatchInput::DeployLoaded`].
    fn review_deploy(&mut self, classes: &dyn Classes) {
        let Self { audiences, parts, revision, .. } = self;
        let loaded = classes.revision();
        if std::mem::replace(revision, loaded) == loaded {
            return;
        }
        let is_deployed = |object: &ObjectKey| Code::of(classes, object).release.is_some();
        let watchers = parts.watchers.values_mut();
        let watchers = watchers.filter(|it| it.release.is_some() || is_deployed(&it.watch.object));
        watchers.for_each(|watcher| watcher.find_method(classes));
        let audiences = audiences.iter_mut().filter(|(object, _)| is_deployed(object));
        audiences.for_each(|(_, audience)| audience.run_all_again(parts));
    }

    /// The next turns, which are for one thread to run, and to finish together.
    pub fn next_batch(&mut self, now: Now) -> Vec<Turn> {
        while let Some(client) = self.parts.retries.next(now.instant) {
            let audience = &self.audiences[&self.parts.watchers[&client].watch.object];
            audience.check(now.instant, &mut self.parts, client);
        }
        let (WatchParts { watchers, lines, .. }, mut batch) = (&mut self.parts, Vec::new());
        let mut start = |line: &LineId, client| {
            let watcher = watchers.get_mut(&client)?;
            let is_its_line = watcher.watch.object == line.0 && watcher.watch.call.method == line.1;
            if !is_its_line || !matches!(watcher.state, WatchState::InLine) {
                return None;
            }
            watcher.state = WatchState::Idle;
            let audience = &self.audiences[&line.0];
            let copy = audience.copy_for(now.instant, watcher);
            let copy = copy.filter(|copy| !watcher.is_past(copy.version))?;
            watcher.state = WatchState::Running;
            self.runs += 1;
            let (rows, version) = (Arc::new(RecordingRows::new(copy.rows.clone())), copy.version);
            let run = WatchRun {
                client,
                line: line.clone(),
                rows: rows.clone(),
                version,
                deploy: watcher.deploy(),
                state_number: audience.state_number,
                fresh_until: copy.proof.fresh_until(),
                since: now.instant,
                batch_size: 1,
            };
            let Watch { object, call, caller } = watcher.watch.clone();
            let (time, schema, ticket) = (now.wall, copy.schema, Ticket::Watch(self.runs));
            let release = watcher.release.clone();
            let turn =
                PreparedTurn { object, call, caller, time, version, schema, rows, release, ticket };
            Some((self.runs, run, Turn::on_copy(turn)))
        };
        lines.start(|line, client| start(line, client).map(|it| batch.push(it)).is_some());
        let batch_size = batch.len() as u32;
        let begin = |(number, run, turn)| {
            self.running.insert(number, WatchRun { batch_size, ..run });
            turn
        };
        batch.into_iter().map(begin).collect()
    }

    pub fn has_turns(&self) -> bool {
        self.parts.lines.has_ready()
    }

    /// A turn that was skipped is run again at its object's next review.
    pub fn finish_turn(&mut self, now: Instant, turn: FinishedTurn) {
        let Ticket::Watch(number) = turn.ticket else { unreachable!("it is the node's") };
        let run = self.running.remove(&number).expect("a ticket is used once");
        let watcher = self.parts.watchers.get_mut(&run.client);
        if let Some(watcher) = watcher.filter(|it| matches!(it.state, WatchState::Running)) {
            watcher.state = WatchState::Idle;
            if let Err(Problem::OldBuild) = *turn.result {
                watcher.needs_own_schema = true;
            }
            // A slow run of the last release must not follow an owner's answer by this one.
            if let Ok(result) = *turn.result
                && run.deploy == watcher.deploy()
            {
                let answer = Answer { result: result.map(|it| it.result), version: run.version };
                self.on_answer(now, &run, answer);
            }
        }
        let took = run.took(now);
        self.parts.lines.finish(run.line, took);
    }

    fn on_answer(&mut self, now: Instant, run: &WatchRun, answer: Answer) {
        let Self { audiences, parts, .. } = self;
        let audience = audiences.get_mut(&run.line.0).expect("it has a watch");
        let watcher = parts.watchers.get_mut(&run.client).expect("it has just run");
        let was_polled = watcher.sent.is_some_and(|it| it.source != AnswerSource::ThisNode);
        watcher.took = run.took(now);
        watcher.currency.prove(run.fresh_until);
        let is_news =
            watcher.send(now, &mut parts.out, &mut parts.retries, answer, AnswerSource::ThisNode);
        if audience.state_number != run.state_number || watcher.is_past(run.version) {
            return audience.check(now, parts, run.client);
        }
        // Nothing would end the stall or the failure of a watch that is settled.
        if !watcher.currency.is_stalled(now) && !watcher.shows_failure() {
            // Its clients keep the owner's answer, which another build may have put in another order.
            let reads =
                if was_polled && !is_news { ReadSet::everything() } else { run.rows.take_reads() };
            return audience.settle(&mut parts.out, watcher, reads);
        }
        watcher.report(now, &mut parts.out);
    }

    pub fn flush(&mut self, now: Instant, outputs: &mut Vec<WatchOutput>) {
        let WatchParts { watchers, polls, out, .. } = &mut self.parts;
        while let Some((id, poll)) = polls.start(now, |client| {
            let watcher = watchers.get_mut(&client).filter(|it| it.is_polling)?;
            let audience = &self.audiences[&watcher.watch.object];
            watcher.is_polling = audience.copy_for(now, watcher).is_none();
            watcher.is_polling.then(|| watcher.watch.clone())
        }) {
            let sent = watchers[&poll.client].sent.map(|sent| sent.version);
            let request = poll.question.clone().into_read(sent.unwrap_or_default());
            out.push(WatchOutput::ToNode(Input::Poll(id, request).into()));
        }
        outputs.append(out);
    }

    /// How often it has run a method.
    pub fn runs(&self) -> u64 {
        self.runs
    }

    /// # Panics
    ///
    /// If its parts disagree.
    pub fn validate(&self) {
        let WatchParts { watchers, lines, polls, .. } = &self.parts;
        let (in_line, polling) = (lines.waiting(), polls.validate());
        for (client, watcher) in watchers {
            let is_in_line = matches!(watcher.state, WatchState::InLine);
            assert!(!is_in_line || in_line.contains(client), "it never gets its turn");
            assert!(!watcher.is_polling || polling.contains(client), "a poll was lost");
        }
        let listed: usize = self.audiences.values().map(|it| it.validate(&self.parts)).sum();
        assert_eq!(listed, watchers.len());
    }
}
