//! Holds whatever would leave an object until every write that it may have seen is durable.
//!
//! An answer that committed nothing itself also waits for the lease, checked after its turn. If
//! the leader loses its place, each held request is told exactly what is known of it.

use std::collections::VecDeque;

use super::backup::Epoch;
use super::letters::ShardLetter;
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ObjectKey, ShardId};
use crate::io::{Address, EffectRun, Letter, Output};
use crate::request::{Delivery, Location, Reply, ReplyTo, Timing, Verdict};
use crate::time::Instant;

pub(super) enum Held {
    Reply(HeldReply),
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
            Self::Reply(HeldReply { to, verdict, mut timing, since, .. }) => {
                timing.commit = since.map(|since| cx.now.instant - since).unwrap_or_default();
                cx.post(
                    Address::Node(to.gateway),
                    Letter::Reply(Reply { copy: to.copy, verdict, timing }),
                );
            }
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
}

impl OutputGate {
    pub fn hold(&mut self, until: LogIndex, held: Held) {
        let until = if Bug::OpenOutputGate.is_planted() { LogIndex(0) } else { until };
        // A write's place is at the back, and a search through a busy gate is slow.
        if self.held.back().is_none_or(|(last, _)| *last <= until) {
            return self.held.push_back((until, held));
        }
        let position = self.held.partition_point(|(index, _)| *index <= until);
        self.held.insert(position, (until, held));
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
        self.release(cx, committed, false);
        for held in self.unleased.into_iter().chain(self.held.into_iter().map(|(_, held)| held)) {
            match held {
                Held::Reply(HeldReply { to, logged: true, .. }) => {
                    cx.post_verdict(to, Verdict::Unknown { shard });
                }
                Held::Reply(reply) => disown(cx, shard, leader, reply.to),
                Held::Forward(_, delivery) => disown(cx, shard, leader, delivery.reply_to),
                // If their cause commits after all, the next leader finds it in the rows.
                Held::Letter(..) | Held::Located(..) | Held::Effect(_) => {}
            }
        }
    }
}

/// Tells a gateway that its copy changed nothing, and to look for the leader.
pub(super) fn disown(cx: &mut Context, shard: ShardId, leader: Option<NodeId>, to: ReplyTo) {
    cx.post_verdict(to, Verdict::NotLeader { shard, leader });
}
