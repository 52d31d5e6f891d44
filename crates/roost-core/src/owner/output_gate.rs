//! Holds whatever would leave an object until every write that it may have seen is durable.
//!
//! An answer that committed nothing itself also waits for the lease, checked after its turn. If
//! the leader loses its place, each held request is told exactly what is known of it.
//!
//! A reply with a shortcut leaves sooner, as a provisional one, and its gateway holds it instead.

use std::collections::VecDeque;

use super::backup::Epoch;
use super::letters::ShardLetter;
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ObjectKey, ShardId};
use crate::io::{Address, EffectRun, Letter, Output};
use crate::request::{Delivery, Location, Reply, ReplyTo, Timing, Verdict};
use crate::shard::Condition;
use crate::time::Instant;

pub(super) enum Held {
    Reply(HeldReply),
    /// The gateway has the reply. It needs a verdict only if the leader loses its place.
    Provisional(ReplyTo),
    Forward(ShardId, Box<Delivery>),
    Letter(ShardId, ShardLetter),
    Located(NodeId, ObjectKey, Location),
    Effect(EffectRun),
}

pub(super) struct HeldReply {
    pub to: ReplyTo,
    pub verdict: Verdict,
    /// Its own turn is in the log, so the commit proves that the node still led.
    pub logged: bool,
    pub timing: Timing,
    pub since: Option<Instant>,
}

impl HeldReply {
    fn into_reply(self, now: Instant) -> Reply {
        let commit = self.since.map(|since| now - since).unwrap_or_default();
        Reply {
            copy: self.to.copy,
            verdict: self.verdict,
            timing: Timing { commit, ..self.timing },
        }
    }
}

impl Held {
    pub fn hint(to: ReplyTo, verdict: Verdict) -> Self {
        Self::Reply(HeldReply {
            to,
            verdict,
            logged: false,
            timing: Timing::default(),
            since: None,
        })
    }

    fn needs_lease(&self) -> bool {
        matches!(self, Self::Reply(reply) if !reply.logged)
    }

    fn send(self, cx: &mut Context) {
        match self {
            Self::Reply(held) => {
                let to = Address::Node(held.to.gateway);
                cx.post(to, Letter::Reply(held.into_reply(cx.now.instant)));
            }
            Self::Provisional(_) => {}
            Self::Forward(shard, delivery) => {
                cx.post(Address::Shard(shard), Letter::Delivery(*delivery))
            }
            Self::Letter(shard, letter) => cx.post(Address::Shard(shard), Letter::Shard(letter)),
            Self::Located(gateway, object, location) => {
                cx.post(Address::Node(gateway), Letter::Located(object, location));
            }
            Self::Effect(run) => cx.outputs.push(Output::RunEffect(run)),
        }
    }
}

#[derive(Default)]
pub(super) struct OutputGate {
    /// Sorted by index.
    held: VecDeque<(LogIndex, Held)>,
    /// Durable, but the lease had run out. A renewal proves that no other leader came between.
    unleased: Vec<Held>,
    /// Until the next flush decides which way they go.
    new_answers: Vec<(LogIndex, HeldReply)>,
    /// Replies with a shortcut, until the leader has synced their entry. Sorted by index.
    unsynced: VecDeque<(LogIndex, HeldReply)>,
}

impl OutputGate {
    pub fn hold(&mut self, until: LogIndex, held: Held) {
        let until = if Bug::OpenOutputGate.is_planted() { LogIndex(0) } else { until };
        match held {
            Held::Reply(reply @ HeldReply { verdict: Verdict::Answered { .. }, .. }) => {
                self.new_answers.push((until, reply));
            }
            held => insert(&mut self.held, until, held),
        }
    }

    /// Asks for a shortcut for each new answer. Comes before [`Self::send_provisional`].
    pub fn take_shortcuts(&mut self, mut try_shortcut: impl FnMut(LogIndex, NodeId) -> bool) {
        for (until, reply) in self.new_answers.drain(..) {
            if try_shortcut(until, reply.to.gateway) {
                insert(&mut self.unsynced, until, reply);
            } else {
                insert(&mut self.held, until, Held::Reply(reply));
            }
        }
    }

    /// Of the replies with a shortcut that rest on entries up to `through`, sends those that have a
    /// `condition`. The others wait like any reply. Comes before [`Self::release`].
    pub fn send_provisional(
        &mut self,
        cx: &mut Context,
        through: LogIndex,
        leased: bool,
        condition: impl Fn(LogIndex, NodeId) -> Option<Condition>,
    ) {
        while let Some((index, held)) = self.unsynced.pop_front_if(|(index, _)| *index <= through) {
            let to = held.to;
            match condition(index, to.gateway).filter(|_| held.logged || leased) {
                Some(condition) => {
                    cx.counters.provisional_replies += 1;
                    let reply = held.into_reply(cx.now.instant);
                    cx.post(Address::Node(to.gateway), Letter::Provisional(condition, reply));
                    insert(&mut self.held, index, Held::Provisional(to));
                }
                None => insert(&mut self.held, index, Held::Reply(held)),
            }
        }
    }

    pub fn raise_epoch(&mut self, epoch: Epoch) {
        for (_, held) in &mut self.held {
            if let Held::Letter(_, letter) = held {
                letter.epoch = epoch;
            }
        }
    }

    pub fn release(&mut self, cx: &mut Context, committed: LogIndex, leased: bool) {
        if leased {
            self.unleased.drain(..).for_each(|held| held.send(cx));
        }
        while let Some((_, held)) = self.held.pop_front_if(|(index, _)| *index <= committed) {
            if held.needs_lease() && !leased {
                self.unleased.push(held);
            } else {
                held.send(cx);
            }
        }
    }

    pub fn close(
        mut self,
        cx: &mut Context,
        shard: ShardId,
        committed: LogIndex,
        leader: Option<NodeId>,
    ) {
        self.take_shortcuts(|_, _| false);
        self.send_provisional(cx, LogIndex(u64::MAX), false, |_, _| None);
        // Even if its entry is committed, the news of that will no longer go out.
        for (_, held) in &self.held {
            if let Held::Provisional(to) = held {
                cx.post_verdict(*to, Verdict::Unknown { shard });
            }
        }
        self.release(cx, committed, false);
        for held in self.unleased.into_iter().chain(self.held.into_iter().map(|(_, held)| held)) {
            match held {
                Held::Reply(HeldReply { to, logged: true, .. }) => {
                    cx.post_verdict(to, Verdict::Unknown { shard });
                }
                Held::Provisional(_) => {}
                Held::Reply(reply) => disown(cx, shard, leader, reply.to),
                Held::Forward(_, delivery) => disown(cx, shard, leader, delivery.reply_to),
                // If their cause commits after all, the next leader finds it in the rows.
                Held::Letter(..) | Held::Located(..) | Held::Effect(_) => {}
            }
        }
    }
}

fn insert<T>(queue: &mut VecDeque<(LogIndex, T)>, until: LogIndex, item: T) {
    // A write's place is at the back, and a search through a busy gate is slow.
    if queue.back().is_none_or(|(last, _)| *last <= until) {
        return queue.push_back((until, item));
    }
    queue.insert(queue.partition_point(|(index, _)| *index <= until), (until, item));
}

/// Tells a gateway that its copy changed nothing, and to look for the leader.
pub(super) fn disown(cx: &mut Context, shard: ShardId, leader: Option<NodeId>, to: ReplyTo) {
    cx.post_verdict(to, Verdict::NotLeader { shard, leader });
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::cluster::{ClusterMap, Topology};
    use crate::ids::{Incarnation, Term, Version};
    use crate::request::Answer;
    use crate::shard::EntryId;

    const SHARD: ShardId = ShardId(0);
    const ENTRY: LogIndex = LogIndex(7);
    const BEFORE: LogIndex = LogIndex(6);

    /// A gate that holds one answer, which rests on [`ENTRY`] and has a shortcut.
    fn gate_with_answer(logged: bool) -> (OutputGate, Context) {
        let map = Arc::new(ClusterMap::found(&Topology { sites: vec![], rtt_ms: vec![] }, 1));
        let classes = Arc::new(roost_sdk::App::new());
        let cx = Context::new(NodeId(0), Incarnation(1), Default::default(), map, classes);
        let answer = Answer { result: Ok(Default::default()), version: Version(1) };
        let verdict = Verdict::Answered { answer, recorded: logged, location: None };
        let (to, timing) = (ReplyTo { gateway: NodeId(1), copy: 0 }, Timing::default());
        let mut gate = OutputGate::default();
        gate.hold(ENTRY, Held::Reply(HeldReply { to, verdict, logged, timing, since: None }));
        gate.take_shortcuts(|_, _| true);
        (gate, cx)
    }

    fn condition(index: LogIndex, _: NodeId) -> Option<Condition> {
        let entry = EntryId { shard: SHARD, term: Term(1), index };
        Some(Condition { entry, leader: NodeId(0), voters: [0, 1, 2, 3, 4].map(NodeId) })
    }

    fn sent(cx: &mut Context) -> Vec<&'static str> {
        let kind = |(_, letter)| match letter {
            Letter::Provisional(..) => "provisional",
            Letter::Reply(Reply { verdict: Verdict::Answered { .. }, .. }) => "answer",
            Letter::Reply(Reply { verdict: Verdict::Unknown { .. }, .. }) => "unknown",
            other => panic!("{other:?}"),
        };
        cx.letters.drain(..).map(kind).collect()
    }

    #[test]
    fn a_provisional_reply_waits_for_the_leaders_sync_and_replaces_the_usual_one() {
        let (mut gate, mut cx) = gate_with_answer(true);
        gate.send_provisional(&mut cx, BEFORE, true, condition);
        assert!(sent(&mut cx).is_empty());
        gate.send_provisional(&mut cx, ENTRY, false, condition);
        gate.release(&mut cx, ENTRY, true);
        assert_eq!(sent(&mut cx), ["provisional"]);
    }

    #[test]
    fn an_answer_that_logged_nothing_leaves_neither_way_without_the_lease() {
        let (mut gate, mut cx) = gate_with_answer(false);
        gate.send_provisional(&mut cx, ENTRY, false, condition);
        gate.release(&mut cx, ENTRY, false);
        assert!(sent(&mut cx).is_empty());
        gate.release(&mut cx, ENTRY, true);
        assert_eq!(sent(&mut cx), ["answer"]);
    }

    #[test]
    fn an_answer_whose_shortcut_has_closed_waits_for_the_commit() {
        let (mut gate, mut cx) = gate_with_answer(true);
        gate.send_provisional(&mut cx, ENTRY, true, |_, _| None);
        gate.release(&mut cx, BEFORE, true);
        assert!(sent(&mut cx).is_empty());
        gate.release(&mut cx, ENTRY, true);
        assert_eq!(sent(&mut cx), ["answer"]);
    }

    #[test]
    fn a_leader_that_loses_its_place_leaves_no_gateway_waiting() {
        for (synced, committed, letters) in [
            (BEFORE, BEFORE, &["unknown"][..]),
            (BEFORE, ENTRY, &["answer"]),
            (ENTRY, BEFORE, &["provisional", "unknown"]),
            (ENTRY, ENTRY, &["provisional", "unknown"]),
        ] {
            let (mut gate, mut cx) = gate_with_answer(true);
            gate.send_provisional(&mut cx, synced, true, condition);
            gate.close(&mut cx, SHARD, committed, None);
            assert_eq!(sent(&mut cx), letters);
        }
    }
}
