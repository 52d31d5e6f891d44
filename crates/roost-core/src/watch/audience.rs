//! All the watches of one object, and what is known of the object here.
//!
//! Settled watches are found only by the rows that they have read. The others are checked one by
//! one, whenever the node says how its copy stands.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use roost_types::bugs::Bug;
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, ShardId, Version};
use roost_types::request::{Answer, ProcessId};
use roost_types::time::Instant;
use roost_types::wire::snapshot::Delta;

use super::WatchOutput;
use super::lines::WatchLines;
use super::polls::{LaneId, Poll, Polls, Purpose};
use super::readers::RowReaders;
use super::reads::ReadSet;
use super::retries::WatchRetries;
use super::watcher::{AnswerSource, WatchState, Watcher};
use crate::io::{ClientId, Input, Served, ServedCopy};
use crate::snapshot::FRESH_FOR;

/// So many unsettled watches are all checked only now and then, which would otherwise take longer than
/// to run them.
const CROWD: usize = 1024;
const CROWD_REVIEWED_EVERY: Duration = Duration::from_millis(500);

/// What the audiences share.
#[derive(Default)]
pub struct WatchParts {
    /// Boxed, so that the table is quick to grow.
    pub watchers: Map<ClientId, Box<Watcher>>,
    pub lines: WatchLines,
    pub polls: Polls,
    pub retries: WatchRetries,
    pub out: Vec<WatchOutput>,
    /// The last [`Audience::state_number`] that was given out.
    states: u64,
}

impl WatchParts {
    pub fn tell_node(&mut self, input: Input) {
        self.out.push(WatchOutput::ToNode(input.into()));
    }
}

pub struct Audience {
    object: ObjectKey,
    /// The node has been told that no watch needs to be checked.
    is_resting: bool,
    /// Methods may answer otherwise than when the settled watches ran.
    is_outdated: bool,
    /// Empty while there is no `copy`.
    settled: BTreeSet<ClientId>,
    /// Of every watch's `reads`.
    readers: RowReaders,
    unsettled: BTreeSet<ClientId>,
    /// When those were last all checked.
    reviewed: Instant,
    pub copy: Option<ServedCopy>,
    /// Changes whenever a run that is under way may no longer be of the copy's state.
    pub state_number: u64,
    /// The shard to poll and the round trip to it. `None` until the node has spoken of the object.
    owner: Option<(ShardId, Duration)>,
    awaits_birth: bool,
    /// The highest that a poll has found.
    polled_version: Version,
    /// Who answered the latest poll, if it said.
    polled_process: Option<ProcessId>,
}

impl Audience {
    pub fn new(parts: &mut WatchParts, object: ObjectKey) -> Self {
        parts.tell_node(Input::Follow(object.clone()));
        Self {
            object,
            is_resting: false,
            is_outdated: false,
            settled: BTreeSet::new(),
            readers: RowReaders::default(),
            unsettled: BTreeSet::new(),
            reviewed: Instant::default(),
            copy: None,
            state_number: 0,
            owner: None,
            awaits_birth: false,
            polled_version: Version::default(),
            polled_process: None,
        }
    }

    pub fn add(&mut self, now: Instant, parts: &mut WatchParts, watcher: Watcher) {
        let client = watcher.client;
        parts.watchers.insert(client, Box::new(watcher));
        self.unsettled.insert(client);
        if self.is_resting {
            // The copy most likely has a later proof, which is nearer than the owner.
            self.owner = None;
        }
        self.stop_resting(parts);
        self.check(now, parts, client);
    }

    pub fn remove(&mut self, watcher: &Watcher) {
        self.readers.remove(watcher.client, &watcher.reads);
        self.settled.remove(&watcher.client);
        self.unsettled.remove(&watcher.client);
    }

    pub fn is_empty(&self) -> bool {
        self.settled.is_empty() && self.unsettled.is_empty()
    }

    pub fn on_served(&mut self, now: Instant, parts: &mut WatchParts, served: Served) {
        let Served { object, shard, round_trip, awaits_birth, copy, deltas } = served;
        (self.owner, self.awaits_birth) = (Some((shard, round_trip)), awaits_birth);
        // The proof may have ended on its way here.
        let copy = copy.filter(|copy| now < copy.proof.fresh_until());
        let both = self.copy.as_ref().zip(copy.as_ref());
        let keeps_proof = both.is_some_and(|(old, new)| old.proof.is_same_as(&new.proof));
        let (before, after) = (version_of(&self.copy), version_of(&copy));
        let is_told = both.is_some_and(|(old, new)| is_told_by(&deltas, old, new));
        let is_told = !std::mem::take(&mut self.is_outdated) && is_told;
        let old = std::mem::replace(&mut self.copy, copy);
        if !is_told || before != after {
            parts.states += 1;
            self.state_number = parts.states;
        }
        let is_crowded = self.unsettled.len() >= CROWD;
        if !is_told || !is_crowded || now - self.reviewed >= CROWD_REVIEWED_EVERY {
            self.reviewed = now;
            self.unsettled.iter().for_each(|&client| self.check(now, parts, client));
        }
        if let Some(old) = &old {
            let woken = match self.copy.as_ref().filter(|_| is_told) {
                Some(_) if before == after => Vec::new(),
                Some(new) => self.readers_of(&deltas, old, new),
                None => Vec::from_iter(self.settled.iter().copied()),
            };
            woken.into_iter().for_each(|client| self.unsettle(now, parts, client, old));
        }
        if let Some(version) = after.filter(|_| before != after) {
            parts.out.push(WatchOutput::Advanced(object.clone(), version));
        }
        if let Some(copy) = self.copy.as_ref().filter(|_| !keeps_proof) {
            parts.out.push(WatchOutput::Proved(object, copy.proof.clone()));
        }
        if !self.unsettled.is_empty() {
            self.stop_resting(parts);
            if self.reviewed == now {
                self.poll_version(now, parts);
            }
        } else if before == after && !std::mem::replace(&mut self.is_resting, true) {
            parts.tell_node(Input::Rest(self.object.clone()));
        }
    }

    fn stop_resting(&mut self, parts: &mut WatchParts) {
        if std::mem::take(&mut self.is_resting) {
            parts.tell_node(Input::Follow(self.object.clone()));
        }
    }

    /// They run once the node has spoken, since a resting copy's proof is not known here.
    pub fn run_all_again(&mut self, parts: &mut WatchParts) {
        (self.is_outdated, self.is_resting) = (true, false);
        parts.tell_node(Input::Follow(self.object.clone()));
    }

    fn readers_of(
        &self,
        deltas: &[Arc<Delta>],
        old: &ServedCopy,
        new: &ServedCopy,
    ) -> Vec<ClientId> {
        let rows = deltas.iter().flat_map(|delta| delta.changes.edits().rows());
        let rows = rows.filter(|(_, value)| value.is_some() || !Bug::UnwatchedRemoval.is_planted());
        let keys = BTreeSet::from_iter(rows.map(|(key, _)| key));
        keys.into_iter().flat_map(|key| self.readers.of(key, [&*old.rows, &*new.rows])).collect()
    }

    /// If the watch is settled, leaves it with the version and the proof of the `old` copy, and checks it.
    fn unsettle(
        &mut self,
        now: Instant,
        parts: &mut WatchParts,
        client: ClientId,
        old: &ServedCopy,
    ) {
        if !self.settled.remove(&client) {
            return;
        }
        let watcher = parts.watchers.get_mut(&client).expect("it is in the audience");
        watcher.state = WatchState::Idle;
        watcher.sent.iter_mut().for_each(|sent| sent.version = old.version);
        watcher.currency.prove(old.proof.fresh_until());
        self.unsettled.insert(client);
        self.check(now, parts, client);
        parts.out.push(WatchOutput::Settled(client, false));
    }

    /// For a watch that has just run on the copy's present state.
    pub fn settle(&mut self, out: &mut Vec<WatchOutput>, watcher: &mut Watcher, reads: ReadSet) {
        if watcher.reads != reads {
            self.readers.remove(watcher.client, &watcher.reads);
            self.readers.add(watcher.client, &reads);
            watcher.reads = reads;
        }
        self.unsettled.remove(&watcher.client);
        self.settled.insert(watcher.client);
        watcher.state = WatchState::Settled;
        out.push(WatchOutput::Settled(watcher.client, true));
    }

    pub fn copy_for(&self, now: Instant, watcher: &Watcher) -> Option<&ServedCopy> {
        self.copy.as_ref().filter(|copy| watcher.may_use(now, copy))
    }

    /// Sees that an unsettled watch gets a proof or another answer. Then says how it stands.
    pub fn check(&self, now: Instant, parts: &mut WatchParts, client: ClientId) {
        let watcher = parts.watchers.get_mut(&client).expect("it is in the audience");
        match self.copy_for(now, watcher).zip(watcher.local) {
            Some((copy, (method, _))) => {
                match watcher.has(copy.version) {
                    true => watcher.currency.prove(copy.proof.fresh_until()),
                    false => watcher.fall_behind(now),
                }
                let is_pausing = watcher.shows_failure()
                    && watcher.has(copy.version)
                    && !watcher.is_retry_due(&parts.retries);
                if !is_pausing
                    && !watcher.is_past(copy.version)
                    && matches!(watcher.state, WatchState::Idle)
                {
                    watcher.state = WatchState::InLine;
                    parts.lines.push((watcher.watch.object.clone(), method), client);
                }
            }
            None if watcher.has(self.polled_version) => {
                // An owner that names no process is asked only as proofs run out.
                let is_due = self.polled_process.is_some() || watcher.currency.needs_proof(now);
                if is_due && !watcher.is_vouched_for_by(self.polled_process)
                    || watcher.is_retry_due(&parts.retries)
                {
                    self.poll(&mut parts.polls, watcher, Purpose::Answer);
                }
            }
            None => {
                watcher.fall_behind(now);
                self.poll(&mut parts.polls, watcher, Purpose::Answer);
            }
        }
        watcher.report(now, &mut parts.out);
    }

    fn poll(&self, polls: &mut Polls, watcher: &mut Watcher, purpose: Purpose) {
        let Some((shard, round_trip)) = self.owner else { return };
        if !std::mem::replace(&mut watcher.is_polling, true) {
            let lane = LaneId { shard, purpose, is_retry: watcher.has_failed };
            polls.push(lane, round_trip, &watcher.watch.object, watcher.client);
        }
    }

    /// Has the quickest of the watches that only a poll can prove ask for all of them.
    ///
    /// An object that awaits its birth is asked only as proofs run out, since word of that will come.
    fn poll_version(&self, now: Instant, parts: &mut WatchParts) {
        let watchers = self.unsettled.iter().map(|client| &*parts.watchers[client]);
        let unproved =
            watchers.filter(|it| it.has(self.polled_version) && self.copy_for(now, it).is_none());
        let may_wait = |it: &Watcher| self.awaits_birth && it.currency.is_fresh(now);
        if unproved.clone().all(may_wait) {
            return;
        }
        if let Some(client) = unproved.min_by_key(|it| (it.has_failed, it.took)).map(|it| it.client)
        {
            let watcher = parts.watchers.get_mut(&client).expect("it was just found");
            self.poll(&mut parts.polls, watcher, Purpose::Version);
        }
    }

    /// `answer` comes with the time that it took.
    pub fn on_polled(
        &mut self,
        now: Instant,
        parts: &mut WatchParts,
        poll: &Poll,
        answer: Option<(Answer, Duration)>,
        process: Option<ProcessId>,
    ) {
        // Only an owner answers a poll, so the version was the newest at some moment since.
        let version = answer.as_ref().map(|(answer, _)| answer.version);
        let fresh_until = poll.since + FRESH_FOR;
        if let Some(version) = version {
            (self.polled_version, self.polled_process) =
                (self.polled_version.max(version), process);
        }
        let asker = parts.watchers.get_mut(&poll.client).filter(|it| it.watch == poll.question);
        if let Some(watcher) = asker {
            (watcher.is_polling, watcher.has_failed) = (false, answer.is_none());
            if self.unsettled.contains(&poll.client) {
                match answer {
                    Some((answer, took)) => {
                        watcher.took = took;
                        watcher.currency.prove(fresh_until);
                        // The watch that asks for all hears one version several times a second.
                        let is_known =
                            watcher.has(answer.version) && watcher.is_vouched_for_by(process);
                        if !is_known || watcher.shows_failure() {
                            let source = AnswerSource::Owner(process);
                            watcher.send(now, &mut parts.out, &mut parts.retries, answer, source);
                        }
                    }
                    None => watcher.currency.doubt(now),
                }
                watcher.report(now, &mut parts.out);
            }
        }
        if poll.lane.purpose == Purpose::Answer {
            return;
        }
        for &client in &self.unsettled {
            let watcher = parts.watchers.get_mut(&client).expect("it is in the audience");
            match version {
                Some(version) if watcher.has(version) => {
                    if watcher.is_vouched_for_by(process) {
                        watcher.currency.prove(fresh_until);
                    }
                }
                _ => watcher.fall_behind(now),
            }
            // After a failure, the next poll waits for the next review.
            if version.is_some() {
                self.check(now, parts, client);
            }
        }
    }

    /// Returns how many watches it has.
    pub fn validate(&self, parts: &WatchParts) -> usize {
        let is_settled = |client| matches!(parts.watchers[client].state, WatchState::Settled);
        assert!(self.settled.iter().all(is_settled) && !self.unsettled.iter().any(is_settled));
        assert!(self.settled.is_empty() || self.copy.is_some(), "nothing proves them");
        self.settled.len() + self.unsettled.len()
    }
}

fn version_of(copy: &Option<ServedCopy>) -> Option<Version> {
    copy.as_ref().map(|copy| copy.version)
}

/// Whether the rows that `deltas` name are all that differs between the two.
///
/// They are not after a delete, a migration or a move, or if the copy has been filled again.
fn is_told_by(deltas: &[Arc<Delta>], old: &ServedCopy, new: &ServedCopy) -> bool {
    let reached = deltas.iter().try_fold(old.version, |reached, delta| {
        (delta.from <= reached && !delta.changes.clears_any()).then(|| reached.max(delta.to))
    });
    reached == Some(new.version) && (old.schema, old.moves) == (new.schema, new.moves)
}
