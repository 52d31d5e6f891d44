//! Snapshot reads that wait in the core: for a copy to reach the version that they need, or for their
//! region's holder.
//!
//! A read that is ahead of a copy waits for it only if the update should come before the owner's
//! answer could.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use roost_api::runtime::Claims;
use roost_types::Context;
use roost_types::collections::Map;
use roost_types::ids::{NodeId, ObjectKey, ShardId, SiteId, Version};
use roost_types::time::{Instant, pop_due};
use roost_types::wire::Address;
use roost_types::wire::snapshot::{RegionalRead, SnapshotMessage};

use crate::io::{ClientId, Watch};
use crate::outbox::Outbox;

/// How long after an owner's answer its prompt push may come, by way of a distributor and a holder.
pub const PROMPT_DELAY: Duration = Duration::from_millis(30);

/// No read waits longer for a copy, so a gateway can tell when its holder has failed it.
pub const LONGEST_WAIT: Duration = Duration::from_millis(100);
/// How much longer than that and the round trip it gives a holder.
const HOLDER_SLACK: Duration = Duration::from_millis(20);
/// A client's read that has waited this long for its turn is refused, as it would be by an owner.
pub const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Reader {
    Client(ClientId),
    /// Another node of the region, and its name for the read.
    Gateway(NodeId, u64),
}

pub struct Read {
    pub reader: Reader,
    pub question: Watch,
    /// A user's. Another gateway sends none, so only a method that requires none is answered for it.
    pub claims: Option<Claims>,
    pub min_version: Version,
    /// Its gateway has just dealt with the object's owner, whose prompt push is on its way.
    pub follows_owner: bool,
    /// Set once it has been ahead of a copy: until when it waits for that.
    pub wait_until: Option<Instant>,
    /// Set once a follower of its shard has been asked.
    pub asked_follower: Option<(ShardId, NodeId)>,
    /// When the node had it. It must be answered within 5 s of that.
    pub asked: Instant,
    /// At the core. Its other deadlines count from then.
    pub arrived: Instant,
}

impl Read {
    pub fn new(
        now: Instant,
        reader: Reader,
        question: Watch,
        min_version: Version,
        follows_owner: bool,
    ) -> Self {
        let (wait_until, asked_follower, arrived) = (None, None, now);
        let claims = None;
        Self {
            reader,
            question,
            claims,
            min_version,
            follows_owner,
            wait_until,
            asked_follower,
            asked: now,
            arrived,
        }
    }

    /// When it is refused, if its turn has not begun.
    pub fn late_at(&self) -> Instant {
        let longest = match self.reader {
            Reader::Client(_) => LONGEST_WAIT_FOR_TURN,
            // Its gateway has gone to the owner by then.
            Reader::Gateway(..) => LONGEST_WAIT + HOLDER_SLACK,
        };
        self.arrived + longest
    }
}

#[derive(Default)]
pub struct Reads {
    /// Until the next flush.
    pub ready: VecDeque<Read>,
    held: Map<ObjectKey, Vec<Read>>,
    /// At least one for each held read.
    deadlines: BTreeSet<(Instant, ObjectKey)>,
    /// Those that are at a holder, by id, each with its place in `ask_deadlines`.
    asked: Map<u64, (Instant, Read)>,
    ask_deadlines: BTreeSet<(Instant, u64)>,
}

impl Reads {
    /// Keeps a read until its copy next changes. Hands it back if it should go to the owner.
    ///
    /// No read waits for a stream's beat, since the batch on its way may be older than its version.
    pub fn hold(
        &mut self,
        cx: &Context,
        mut read: Read,
        owner: SiteId,
        push_interval: Option<Duration>,
    ) -> Option<Read> {
        let now = cx.now.instant;
        let until = *read.wait_until.get_or_insert_with(|| {
            let is_known = cx.map.has_site(owner);
            let round_trip = if is_known { cx.map.rtt(cx.site(), owner) } else { Duration::ZERO };
            let is_quicker = |&wait: &Duration| wait < round_trip && wait <= LONGEST_WAIT;
            // The client has heard of the version, so the update is due no later than a push is.
            let waits = push_interval.map(|interval| interval + PROMPT_DELAY).into_iter();
            let waits = waits.chain(read.follows_owner.then_some(PROMPT_DELAY));
            now + waits.filter(is_quicker).max().unwrap_or_default()
        });
        if until <= now {
            return Some(read);
        }
        self.deadlines.insert((until, read.question.object.clone()));
        self.held.entry(read.question.object.clone()).or_default().push(read);
        None
    }

    pub fn release(&mut self, object: &ObjectKey) {
        self.ready.extend(self.held.remove(object).unwrap_or_default());
    }

    pub fn release_overdue(&mut self, now: Instant) {
        while let Some(object) = pop_due(&mut self.deadlines, now) {
            self.release(&object);
        }
    }

    pub fn ask_holder(&mut self, cx: &mut Context, out: &mut Outbox, holder: NodeId, read: Read) {
        // Random, so that an answer to an earlier start of this node fits no read.
        let id = cx.random.u64(..);
        let Read { question, min_version, follows_owner, .. } = &read;
        let Watch { object, call, caller } = question.clone();
        let (min_version, follows_owner) = (*min_version, *follows_owner);
        let ask =
            RegionalRead { gateway: cx.me, id, object, call, caller, min_version, follows_owner };
        out.post_snapshot(cx, Address::Node(holder), SnapshotMessage::Read(Box::new(ask)));
        let round_trip = cx.map.rtt(cx.site(), cx.map.node(holder).site);
        let deadline = cx.now.instant + round_trip + LONGEST_WAIT + HOLDER_SLACK;
        self.ask_deadlines.insert((deadline, id));
        self.asked.insert(id, (deadline, read));
    }

    /// The read that a holder has answered, unless it was given up.
    pub fn take_asked(&mut self, id: u64) -> Option<Read> {
        let (deadline, read) = self.asked.remove(&id)?;
        self.ask_deadlines.remove(&(deadline, id));
        Some(read)
    }

    pub fn take_unanswered(&mut self, now: Instant) -> Option<Read> {
        pop_due(&mut self.ask_deadlines, now).and_then(|id| self.take_asked(id))
    }

    pub fn validate(&self) {
        let asked = self.asked.iter().map(|(&id, &(deadline, _))| (deadline, id));
        assert_eq!(self.ask_deadlines, asked.collect());
        for read in self.held.values().flatten() {
            let deadline = read.wait_until.map(|at| (at, read.question.object.clone()));
            assert!(deadline.is_some_and(|it| self.deadlines.contains(&it)), "it is held for ever");
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let ready = (!self.ready.is_empty()).then(Instant::default);
        let held = self.deadlines.first().map(|&(at, _)| at);
        [ready, held, self.ask_deadlines.first().map(|&(at, _)| at)].into_iter().flatten().min()
    }
}
