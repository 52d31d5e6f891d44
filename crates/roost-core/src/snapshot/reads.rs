//! Snapshot reads that wait for their turn, or for a copy to reach the version that they need.
//!
//! A read that is ahead of a far copy waits for it. Were it forwarded, the owner's answer would put
//! its session ahead of the copy again, and a busy object would never be read locally.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use super::source::PUSH_EVERY;
use crate::collections::Map;
use crate::context::Context;
use crate::ids::{ObjectKey, SiteId, Version};
use crate::io::{ClientId, Watch};
use crate::time::{Instant, pop_due};

/// Beyond this a node is overloaded by reads, and sheds them.
const MAX_READS: usize = 8192;

/// An owner this near answers sooner than its next push would.
const NEAR_OWNER: Duration = Duration::from_millis(15);

/// Allows for the way through the relay.
const RELAY_DELAY: Duration = Duration::from_millis(25);

pub struct Read {
    pub client: ClientId,
    pub question: Watch,
    pub min_version: Version,
    pub arrived: Instant,
}

#[derive(Default)]
pub struct Reads {
    ready: VecDeque<Read>,
    held: Map<ObjectKey, Vec<Read>>,
    held_count: usize,
    /// At least one for each object in `held`, and no later than its first read may wait.
    deadlines: BTreeSet<(Instant, ObjectKey)>,
}

impl Reads {
    pub fn is_full(&self) -> bool {
        self.ready.len() + self.held_count >= MAX_READS
    }

    pub fn push(&mut self, read: Read) {
        self.ready.push_back(read);
    }

    pub fn pop(&mut self) -> Option<Read> {
        self.ready.pop_front()
    }

    /// Keeps a read until its copy next changes. Hands it back if it should go to the owner.
    pub fn hold(&mut self, cx: &Context, read: Read, owner: SiteId) -> Option<Read> {
        let is_known = cx.map.has_site(owner);
        let round_trip = if is_known { cx.map.rtt(cx.site(), owner) } else { Duration::ZERO };
        // News of the version has already made the journey that the push makes.
        let deadline = read.arrived + PUSH_EVERY + RELAY_DELAY;
        if round_trip <= NEAR_OWNER || deadline <= cx.now.instant {
            return Some(read);
        }
        let object = &read.question.object;
        let held = self.held.entry(object.clone()).or_default();
        if held.is_empty() {
            self.deadlines.insert((deadline, object.clone()));
        }
        held.push(read);
        self.held_count += 1;
        None
    }

    pub fn release(&mut self, object: &ObjectKey) {
        let held = self.held.remove(object).unwrap_or_default();
        self.held_count -= held.len();
        held.into_iter().rev().for_each(|read| self.ready.push_front(read));
    }

    pub fn release_overdue(&mut self, now: Instant) {
        while let Some(object) = pop_due(&mut self.deadlines, now) {
            self.release(&object);
        }
    }

    pub fn wake_at(&self) -> Option<Instant> {
        let next = self.ready.front().map(|read| read.arrived);
        next.or(self.deadlines.first().map(|&(at, _)| at))
    }
}
