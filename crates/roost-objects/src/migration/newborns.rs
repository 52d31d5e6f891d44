//! New objects that wait to leave for their birth site.
//!
//! A handoff cannot be taken back, so one waits until its shard has answered. One that is too large
//! for a single record also waits until its node has room for another transfer. Requests wait
//! for it briefly, so that they are answered in its birth site, and after that it serves where it is.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use roost_types::collections::Map;
use roost_types::ids::{ChannelSeq, ObjectKey, ShardId, SiteId};
use roost_types::time::Instant;

use super::Migrations;
use crate::messages::ChannelRecord;
use crate::rows::{InheritedRows, NEWBORNS, decode};

/// Enough for a failover or two. Objects then stay where they are, until demand moves them.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);

/// More than the longest round trip and two commits, and less than a request may wait.
const REQUESTS_WAIT: Duration = Duration::from_millis(700);

/// Room for a transfer may come from another shard of the node, which does not wake this one.
const REVIEW_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Newborns {
    targets: Map<ObjectKey, BirthTarget>,
    lines: BTreeMap<ShardId, BirthLine>,
    review_at: Option<Instant>,
    /// While some that earlier leaders left may be missing from `targets`.
    unread: Option<InheritedRows>,
}

#[derive(Clone, Copy)]
struct BirthTarget {
    shard: ShardId,
    since: Instant,
    /// The site whose call sent it there. A new leader does not know.
    caller: Option<SiteId>,
}

#[derive(Default)]
struct BirthLine {
    /// Oldest first. Those that `targets` no longer sends here are skipped.
    objects: VecDeque<ObjectKey>,
    /// The last probe of the shard, and when it was made.
    probe: Option<(ChannelSeq, Instant)>,
}

/// What is to become of the first object of a line.
pub enum NewbornStep {
    Leave(ObjectKey),
    Stay(ObjectKey),
}

impl Newborns {
    pub fn wake_at(&self) -> Option<Instant> {
        self.unread.iter().filter_map(InheritedRows::wake_at).chain(self.review_at).min()
    }

    pub(super) fn caller(&self, key: &ObjectKey) -> Option<SiteId> {
        self.targets.get(key)?.caller
    }

    fn add(&mut self, key: ObjectKey, shard: ShardId, caller: Option<SiteId>, now: Instant) {
        self.targets.insert(key.clone(), BirthTarget { shard, since: now, caller });
        self.lines.entry(shard).or_default().objects.push_back(key);
        self.review_at = Some(now);
    }
}

impl Migrations<'_, '_> {
    pub(super) fn queue_newborn(
        &mut self,
        key: &ObjectKey,
        shard: ShardId,
        caller: Option<SiteId>,
    ) {
        self.state.newborns.add(key.clone(), shard, caller, self.txn.cx.now.instant);
        self.txn.put(&NEWBORNS, key.as_bytes().clone(), &shard);
        // Asked now, the shard tells its time no later than it answers the probe.
        self.shares_time_with(shard);
    }

    /// The object no longer waits, if it did.
    pub fn unqueue_newborn(&mut self, key: &ObjectKey) {
        let Newborns { targets, unread, .. } = &mut self.state.newborns;
        let has_row = || self.txn.read::<ShardId>(&NEWBORNS, key.as_bytes()).is_some();
        if targets.remove(key).is_some() || (unread.is_some() && has_row()) {
            self.txn.remove(&NEWBORNS, key.as_bytes().clone());
        }
    }

    /// Whether the object is about to leave, so that its requests should wait.
    pub fn holds_requests(&self, key: &ObjectKey) -> bool {
        let Newborns { targets, lines, .. } = &self.state.newborns;
        let Some(&BirthTarget { shard, since, .. }) = targets.get(key) else { return false };
        let probe = lines.get(&shard).and_then(|line| line.probe);
        let open_probe = probe.filter(|&(seq, _)| !self.channels.is_acknowledged(shard, seq));
        let since = open_probe.map_or(since, |(_, at)| at.min(since));
        self.txn.cx.now.instant - since < REQUESTS_WAIT
    }

    /// Goes on with those that an earlier leader left.
    pub fn inherit_newborns(&mut self) {
        self.state.newborns.unread = Some(InheritedRows::unread(b"", self.txn.cx.now.instant));
        self.read_inherited_newborns();
    }

    fn read_inherited_newborns(&mut self) {
        let (newborns, now) = (&mut self.state.newborns, self.txn.cx.now.instant);
        let Some(mut unread) = newborns.unread.take_if(|it| it.wake_at() <= Some(now)) else {
            return;
        };
        for (row, shard) in unread.next_page(&self.txn.space(&NEWBORNS), now) {
            let key = row.try_into().expect("a newborn's row is its object's key");
            // The walk also meets those of this term.
            if !newborns.targets.contains_key(&key) {
                newborns.add(key, decode(&shard), None, now);
            }
        }
        newborns.unread = unread.wake_at().map(|_| unread);
    }

    /// The shards that objects wait for. The caller takes the [steps](Self::next_newborn_step) of each.
    pub fn begin_newborn_review(&mut self) -> Option<Vec<ShardId>> {
        self.read_inherited_newborns();
        let newborns = &self.state.newborns;
        let has_work = newborns.review_at.is_some() || !newborns.lines.is_empty();
        has_work.then(|| newborns.lines.keys().copied().collect())
    }

    /// Says whether it is time to look at the requests that wait, even if no object has left.
    pub fn end_newborn_review(&mut self) -> bool {
        let (newborns, now) = (&mut self.state.newborns, self.txn.cx.now.instant);
        let is_due = newborns.review_at.take_if(|at| *at <= now).is_some();
        if !newborns.targets.is_empty() {
            newborns.review_at.get_or_insert(now + REVIEW_GAP);
        }
        is_due
    }

    /// The object stays first in its line until it is [unqueued](Self::unqueue_newborn).
    pub fn next_newborn_step(&mut self, shard: ShardId) -> Option<NewbornStep> {
        let Newborns { targets, lines, .. } = &mut self.state.newborns;
        let (line, now) = (lines.get_mut(&shard)?, self.txn.cx.now.instant);
        while line
            .objects
            .pop_front_if(|key| targets.get(key).is_none_or(|it| it.shard != shard))
            .is_some()
        {}
        let open_probe = line.probe.filter(|&(seq, _)| !self.channels.is_acknowledged(shard, seq));
        let Some(key) = line.objects.front().cloned() else {
            // The line of a silent shard is kept for its probe, so that it gets no more.
            if open_probe.is_none() {
                lines.remove(&shard);
            }
            return None;
        };
        if self.channels.has_just_answered(shard, now) {
            return Some(NewbornStep::Leave(key));
        }
        let Some((_, since)) = open_probe else {
            let probe = self.channels.send_record(self.txn, shard, &ChannelRecord::Probe);
            line.probe = Some((probe.seq, now));
            return None;
        };
        (now - since >= LONGEST_SILENCE).then_some(NewbornStep::Stay(key))
    }
}
