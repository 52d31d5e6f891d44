//! The replicated logs and leases of the shards that a node is a member of.
//!
//! An entry is committed once members in three of five sites have synced it, and from then on it is
//! in the log of every later leader. That holds through any loss or delay of messages, any crash,
//! and up to two members at once that return with an old or empty disk. A leader that
//! [holds its lease](Leader::holds_lease) has everything that is committed in its log.
//!
//! The protocol is Raft, with these additions:
//!
//! - A restarted member counts only once it is *confirmed* (`replica`).
//! - Members that stayed up can confirm one that stopped cleanly (`clean_stop`, `witness`).
//! - When too few are confirmed, all five *recover* in two rounds (`election`, `leadership`).
//! - Followers *promise* not to vote for a while, which makes the lease (`timing`, `leadership`).
//! - Entries go first to the fastest two followers (`fanout`, `replication`).
//! - Followers tell a nearby gateway what they have synced, which saves it a hop (`shortcut`).
//! - A shard picks its own leader (`handover`, `peers`, `siting`) and members (`repair`, `catch_up`, `removal`).
//! - A silent voter's sibling may *stand in* for it with only the log (`stand_in`, `tail`).

mod catch_up;
mod clean_stop;
mod election;
mod fanout;
mod follower;
mod handover;
mod health;
mod host;
mod leader;
mod leadership;
mod ledger;
mod log;
mod membership;
mod message;
mod outbox;
mod peers;
mod persist;
mod piece;
mod polls;
mod progress;
mod redundancy;
mod removal;
mod repair;
mod replica;
mod replication;
mod rest;
mod roster;
mod shortcut;
mod siting;
mod stand_in;
mod status;
mod tail;
#[cfg(test)]
mod tests;
mod timing;
mod witness;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use self::clean_stop::Stop;
use self::health::Health;
pub use self::health::Unhealthy;
use self::host::Host;
pub use self::leader::Leader;
pub use self::ledger::Holding;
use self::ledger::{Ledger, Logged, Record};
use self::log::{Base, Position};
use self::membership::Membership;
pub(crate) use self::membership::QUORUM;
pub use self::message::ShardMessage;
use self::message::{Body, Sender};
pub use self::persist::founding_preamble;
use self::replica::{Replica, Role};
use self::replication::Due;
pub use self::shortcut::{CommitNews, Condition, EntryId};
pub use self::status::{ShardRole, ShardStatus, Status};
use self::timing::{BEAT, BEATS_PER_ROLL_CALL, PromiseLength, SILENCE};
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId, ShardId, Term};
use crate::storage::{Damage, Disk, DiskEvent, Storage};
use crate::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShardEvent {
    /// This node leads, and has applied its term's first entry.
    Leading { shard: ShardId, term: Term },
    /// It no longer does. Entries of its term up to `committed` are known to be committed.
    SteppedDown { shard: ShardId, committed: LogIndex },
}

pub struct Shards {
    replicas: BTreeMap<ShardId, Replica>,
    host: Host,
    /// Shards with lower ids are never founded here: if this disk lacks one, it has lost it.
    known_shards: u32,
    /// A disk that was empty does not know its shards until their leaders have had time to call.
    knows_shards_at: Instant,
    beat_at: Instant,
    /// Heartbeats since the last roll call.
    beats: u32,
    /// The last pause of the monotonic clock that has been acted on.
    paused_at: Option<Instant>,
    health: Health,
    stop: Option<Stop>,
}

impl Shards {
    pub fn open(cx: &mut Context, disk: Disk) -> Result<Self, Damage> {
        let now = cx.now.instant;
        let (mut storage, replay) = Storage::open(cx, disk)?;
        let restored = persist::restore(&mut storage, replay)?;
        let mut shards = Self {
            replicas: BTreeMap::new(),
            host: Host::new(cx.me, storage, now),
            known_shards: restored.known_shards.unwrap_or(0),
            knows_shards_at: if restored.known_shards.is_some() { now } else { now + SILENCE },
            beat_at: now,
            beats: 0,
            paused_at: None,
            health: Health::default(),
            stop: None,
        };
        for (shard, ledger) in restored.ledgers {
            if !cx.map.has_shard(shard) {
                return Err(Damage(format!("it holds shard {shard}, which the cluster lacks")));
            }
            shards.replicas.insert(shard, Replica::new(cx, &shards.host, ledger));
        }
        shards.join_as_founder(cx, restored.known_shards.is_some());
        Ok(shards)
    }

    pub fn on_message(&mut self, cx: &mut Context, from: NodeId, message: ShardMessage) {
        if let Some(stop) = self.stop.as_mut().filter(|stop| stop.is_silent()) {
            return message.notes.into_iter().for_each(|note| stop.on_note(cx, from, note));
        }
        if self.health.fault.is_some() || from == cx.me || !roster::is_present(&cx.map, from) {
            return;
        }
        let sender = Sender {
            node: from,
            incarnation: message.from.incarnation,
            sent: message.from.at,
            sent_after: message.echo.filter(|it| it.incarnation == cx.incarnation).map(|it| it.at),
        };
        if let Some(echoed) = sender.sent_after {
            cx.clock.hear(from, message.clock, echoed);
            cx.now = cx.clock.now();
        }
        self.heed_pause(cx);
        let host = &mut self.host;
        host.peers.on_message(cx.now.instant, sender);
        if message.ping {
            host.outbox.answer_ping(from);
        }
        for note in message.notes {
            let shard = note.shard;
            let takes_us_for_member = matches!(note.body, Body::Lead(_) | Body::Canvass(_));
            if takes_us_for_member && shard.0 < self.known_shards {
                let blank = || Replica::new(cx, host, Ledger::blank(shard));
                self.replicas.entry(shard).or_insert_with(blank);
            }
            if let Some(replica) = self.replicas.get_mut(&shard) {
                replica.on_note(cx, host, sender, note);
            }
        }
    }

    pub fn on_disk(&mut self, cx: &mut Context, event: DiskEvent) {
        self.host.storage.on_disk(cx, event);
        self.replicas.values_mut().for_each(|replica| replica.on_synced(cx, &mut self.host));
    }

    /// `cx.map` has changed.
    pub fn on_map(&mut self, cx: &mut Context) {
        self.join_as_founder(cx, true);
    }

    /// Hands over every shard that this node leads, and from now on avoids leading any.
    pub fn drain(&mut self, cx: &Context) {
        self.host.draining = true;
        self.beat_at = cx.now.instant;
        self.replicas.values_mut().for_each(Replica::owe_ack);
    }

    /// Lets the node lead again.
    pub fn undrain(&mut self) {
        self.host.draining = false;
        self.replicas.values_mut().for_each(Replica::owe_ack);
    }

    /// For the simulator: leaders ask for promises of about this length, whatever their demand.
    pub fn force_promises(&mut self, length: Option<Duration>) {
        self.host.forced_promise = length.map(PromiseLength::of);
    }

    /// Acts on timeouts. Called on every flush, so it is cheap when none is due.
    pub fn tick(&mut self, cx: &mut Context) {
        self.heed_pause(cx);
        if self.health.has_just_failed(cx, &self.host.storage) {
            self.stand_aside(cx, "the node has failed");
        }
        self.advance_stop(cx);
        if self.health.fault.is_none() {
            self.replicas.values_mut().for_each(|replica| replica.tick(cx, &mut self.host));
        }
    }

    fn stand_aside(&mut self, cx: &Context, why: &str) {
        for replica in self.replicas.values_mut() {
            replica.step_down(cx, &mut self.host, None, why);
            replica.role = Role::Waiting { heir: None };
        }
    }

    /// Leases may have run out while the monotonic clock stood still, so new ones are asked for.
    fn heed_pause(&mut self, cx: &Context) {
        if self.paused_at != cx.clock.paused_at() {
            self.paused_at = cx.clock.paused_at();
            self.beat_at = cx.now.instant + Duration::from_micros(1);
            self.replicas.values_mut().for_each(Replica::forfeit_lease);
        }
    }

    /// Decides which leaders the [flush](Self::flush) that must follow passes over.
    pub fn plan_flush(&mut self, cx: &Context) {
        let (now, host) = (cx.now.instant, &self.host);
        let is_due = self.beat_at <= now || host.lazy_at.is_some_and(|at| at <= now);
        for replica in self.replicas.values_mut() {
            if let Role::Leading(leadership) = &mut replica.role {
                leadership.plan_flush(now, is_due);
            }
        }
    }

    /// Seals the open entries, sends them, and starts the group commit. Nothing else
    /// seals, so all writes to a shard between two flushes are in one atomic entry.
    pub fn flush(&mut self, cx: &mut Context) {
        let (now, host) = (cx.now.instant, &mut self.host);
        let lazy = host.lazy_at.take_if(|at| *at <= now).is_some();
        let beat = self.beat_at <= now;
        if beat {
            (self.beat_at, self.beats) = (now + BEAT, (self.beats + 1) % BEATS_PER_ROLL_CALL);
        }
        let due = Due { beat, roll_call: beat && self.beats == 0, lazy };
        self.replicas.values_mut().for_each(|replica| replica.flush(cx, host, due));
        host.outbox.flush(cx, &host.peers, host.storage.synced());
        if host.storage.wants_checkpoint(now) {
            let ledgers = self.replicas.values().map(|replica| &replica.ledger);
            host.storage.checkpoint(cx, persist::preamble(self.known_shards, ledgers));
            self.carry_receipts_over();
        }
        self.host.storage.flush(cx);
        if beat {
            self.sample_health(cx);
        }
    }

    pub fn wake_at(&self) -> Instant {
        if !self.host.outbox.is_empty() {
            return Instant::default();
        }
        let replicas = self.replicas.values().filter(|_| self.health.fault.is_none());
        let storage = &self.host.storage;
        let timers = [self.host.lazy_at, storage.sync_due_at(), storage.checkpoint_due_at()];
        let stop = self.stop.as_ref().and_then(Stop::wake_at);
        let timers = timers.into_iter().flatten().chain(stop).fold(self.beat_at, Instant::min);
        replicas.map(Replica::wake_at).fold(timers, Instant::min)
    }

    pub fn poll_event(&mut self) -> Option<ShardEvent> {
        self.host.events.pop_front()
    }

    /// `Some` from [`ShardEvent::Leading`] until [`ShardEvent::SteppedDown`].
    pub fn leader(&mut self, shard: ShardId) -> Option<Leader<'_>> {
        let Replica { ledger, role, confirmed, .. } = self.replicas.get_mut(&shard)?;
        let Role::Leading(leadership) = role else { return None };
        leadership.is_serving.then_some(Leader {
            ledger,
            leadership,
            storage: &mut self.host.storage,
            peers: &self.host.peers,
            is_confirmed: *confirmed,
        })
    }

    /// Whether [`Self::leader`] would be `Some`.
    pub fn leads(&self, shard: ShardId) -> bool {
        self.replicas.get(&shard).and_then(Replica::leadership).is_some_and(|it| it.is_serving)
    }

    /// As [`Leader::holds_lease`].
    pub fn holds_lease(&self, shard: ShardId, now: Instant) -> bool {
        let leadership = self.replicas.get(&shard).and_then(Replica::leadership);
        leadership.is_some_and(|leadership| leadership.holds_lease(now))
    }

    /// If this node holds the lease: the latest moment at which its committed rows were sure to have
    /// every write that had been answered. It is `now` unless an entry with a shortcut is in flight.
    pub fn current_at(&self, shard: ShardId, now: Instant) -> Option<Instant> {
        let replica = self.replicas.get(&shard)?;
        let leadership = replica.leadership().filter(|it| it.holds_lease(now))?;
        let at = leadership.ahead_of_gateways_at(now, replica.ledger.commit());
        Some(if Bug::UndatedProof.is_planted() { now } else { at })
    }

    /// Who leads, or is being handed the lead, as far as this node knows as a member. It may be
    /// this node, a few milliseconds before it [`leads`](Self::leads).
    pub fn leader_hint(&self, shard: ShardId) -> Option<NodeId> {
        self.replicas.get(&shard)?.leader(self.host.me)
    }

    /// The shards in which this node is a confirmed member with whole, if lagging, state.
    pub fn readable(&self) -> impl Iterator<Item = ShardId> {
        let readable = self.replicas.values().filter(|replica| replica.is_readable());
        readable.map(|replica| replica.ledger.shard)
    }

    /// The entry as of which the committed rows stand, if the shard is readable here.
    pub fn applied(&self, shard: ShardId) -> Option<LogIndex> {
        let replica = self.replicas.get(&shard).filter(|replica| replica.is_readable())?;
        Some(replica.ledger.commit())
    }

    /// The term in which the [applied](Self::applied) entry was made.
    pub fn applied_term(&self, shard: ShardId) -> Option<Term> {
        let position = self.replicas.get(&shard)?.ledger.log().position(self.applied(shard)?)?;
        Some(position.term)
    }

    pub fn storage(&self) -> &Storage {
        &self.host.storage
    }

    pub fn storage_mut(&mut self) -> &mut Storage {
        &mut self.host.storage
    }

    /// Whether every shard that is anchored here can commit.
    pub fn anchored_serve(&self, cx: &Context) -> bool {
        let mut anchored = cx.map.shard_ids().filter(|&shard| cx.map.shard(shard).anchor == cx.me);
        anchored.all(|shard| self.is_served(shard, cx.now.instant))
    }

    /// Whether this node is a member of the shard, and its leader, here or elsewhere, can commit.
    pub fn is_served(&self, shard: ShardId, now: Instant) -> bool {
        self.replicas.get(&shard).is_some_and(|replica| replica.is_served(now))
    }

    /// Whether the node leads no shard, and is not about to.
    pub fn leads_nothing(&self) -> bool {
        self.members().all(|replica| replica.leader(self.host.me) != Some(self.host.me))
    }

    pub fn status(&self, cx: &Context) -> Status {
        Status {
            fault: self.health.fault.map(|fault| fault.to_string()),
            draining: self.host.draining,
            limping: self.limps(),
            shards: self.members().map(|replica| replica.status(cx, &self.host)).collect(),
        }
    }

    fn members(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.values().filter(|replica| replica.is_member())
    }

    /// Takes up the shards that are new to this disk and name this node as a founder. A founder
    /// starts with an empty log, and the shard comes to life by an ordinary recovery.
    fn join_as_founder(&mut self, cx: &Context, may_found: bool) {
        let storage = &mut self.host.storage;
        let mut ledgers = Vec::new();
        for shard in cx.map.shard_ids().skip(self.known_shards as usize) {
            let founders = &cx.map.shard(shard).founders;
            if founders.contains(&cx.me) && !self.replicas.contains_key(&shard) {
                let ledger = ledgers.push_mut(Ledger::blank(shard));
                let membership = Arc::new(Membership::of(founders));
                let base = Base { position: Position::default(), membership };
                let holding = if may_found { Holding::Whole } else { Holding::Blank };
                ledger.record(storage, Record::Reset { base, holding });
            }
        }
        if (self.known_shards as usize) < cx.map.shards.len() {
            self.known_shards = cx.map.shards.len() as u32;
            storage.log(&Logged::<Record>::KnownShards(self.known_shards));
        }
        for ledger in ledgers {
            self.replicas.insert(ledger.shard, Replica::new(cx, &self.host, ledger));
        }
    }
}
