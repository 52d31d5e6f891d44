//! A holder's end of its streams: which objects come from each shard, and when to renew.
//!
//! A stream whose proofs stop, or do not match, is mended by an *inventory* of what the holder has.
//! That one mechanism recovers from a lost batch, a lost distributor, a new leader and a leader's
//! restart. It is sent at once to a new leader that the node hears of, and a node whose proof is
//! late asks whether there is one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roost_types::Context;
use roost_types::cluster::Regions;
use roost_types::collections::Set;
use roost_types::ids::{ObjectKey, ShardId};
use roost_types::time::{Instant, backoff, earliest, pop_due};
use roost_types::wire::snapshot::{Stamp, VersionDigest};

use super::bundles::DISTRIBUTE_EVERY;
use crate::proof::StreamProof;

/// A proof is shortened by a tenth of its stamp's age, to allow for clock drift, so stamps are
/// renewed this often.
const RENEW_EVERY: Duration = Duration::from_secs(3);
/// A holder renews with every shard, about this many at a time.
const SHARDS_PER_PHASE: usize = 64;
/// A new class is asked of all leaders within this long.
const WIDEN_WITHIN: Duration = Duration::from_millis(300);

/// The least time between two renewals, and between two inventories.
const RENEWAL_GAP: Duration = Duration::from_millis(10);
const INVENTORY_GAP: Duration = Duration::from_millis(200);

/// Each renewal passes all members that do not rest, at both ends. So a stream that has more
/// than this waits longer for each one beyond, or its upkeep would make it late, and that call for more.
const SMALL_STREAM: usize = 512;
const SLACK_PER_MEMBER: Duration = Duration::from_micros(200);
const MOST_SLACK: Duration = Duration::from_millis(1500);

/// How late a proof may be. It doubles with each inventory that goes unanswered.
const PROOF_TIMEOUT: Duration = Duration::from_millis(300);
/// A proof that is this late makes the node ask who leads. A question costs less than an inventory.
const INQUIRE_AFTER: Duration = Duration::from_millis(20);
/// How long after the news of a leader its answer to an earlier inventory may come.
const ANSWER_MARGIN: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Inflows {
    by_shard: BTreeMap<ShardId, Inflow>,
    /// Exactly the `wake_at` of each.
    timers: BTreeSet<(Instant, ShardId)>,
    /// Exactly the `doubt_at` of each that has one.
    doubts: BTreeSet<(Instant, ShardId)>,
}

#[derive(Default)]
pub struct Inflow {
    /// With those that rest, exactly the subscriptions that name this shard as their stream.
    pub members: BTreeSet<ObjectKey>,
    /// Nothing visits these until they change. They are asked for by name, so a renewal that leaves them
    /// out is an amendment.
    pub resting: Set<ObjectKey>,
    /// Nor these, which come unasked.
    pub resting_shared: Set<ObjectKey>,
    /// Of all its copies that are whole and are getting the changes.
    pub digest: VersionDigest,
    pub proof: StreamProof,
    /// Those that were asked for by name, and have left since the last renewal.
    pub left: Vec<ObjectKey>,
    renew_at: Instant,
    renewed_at: Instant,
    is_urgent: bool,
    /// The leader has been sent an inventory since the last sign that it needs one.
    is_known: bool,
    inventory_at: Instant,
    /// When the leader was last told of a change in the members. Until it has heard, its digests
    /// are bound to differ.
    told_at: Instant,
    /// When a proof will be overdue.
    proof_by: Option<Instant>,
    /// When to ask who leads, if no proof has come.
    doubt_at: Option<Instant>,
    /// Inventories since the last good proof that were sent because none came.
    silences: u32,
}

/// The renewal that is due.
pub struct DueRenewal {
    pub shard: ShardId,
    pub is_inventory: bool,
    pub is_urgent: bool,
    /// Nothing has been proved for too long. The distributor may be at fault.
    pub is_overdue: bool,
}

impl Inflow {
    fn wake_at(&self) -> Instant {
        let overdue = self.proof_by.filter(|_| !self.is_empty());
        let stale = (!self.resting.is_empty()).then(|| self.proof.until());
        overdue.into_iter().chain(stale).fold(self.renew_at, Instant::min)
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }

    fn len(&self) -> usize {
        self.members.len() + self.resting.len() + self.resting_shared.len()
    }

    /// Of what leads to an inventory, which wakes every member.
    fn slack(&self) -> Duration {
        slack_for(self.len())
    }

    /// Renews as soon as it may.
    pub fn hurry(&mut self, now: Instant) {
        self.is_urgent = true;
        let gap = RENEWAL_GAP + slack_for(self.members.len());
        self.renew_at = self.renew_at.min(now.max(self.renewed_at + gap));
    }

    /// A leader that does not answer is asked less and less often, whoever is waiting.
    pub fn hurry_unless_silent(&mut self, now: Instant) {
        if self.silences == 0 {
            self.hurry(now);
        }
    }

    pub fn send_inventory(&mut self, now: Instant) {
        (self.is_known, self.is_urgent) = (false, true);
        let gap = INVENTORY_GAP + self.slack();
        self.renew_at = self.renew_at.min(now.max(self.inventory_at + gap));
    }

    /// No proof will come unasked. But an unanswered inventory may have reached that leader, and a
    /// second would have a large copy mended twice.
    fn on_new_leader(&mut self, now: Instant, round_trip: Duration) {
        let overdue = match std::mem::take(&mut self.silences) {
            0 => now,
            _ => now.max(self.inventory_at + round_trip) + ANSWER_MARGIN,
        };
        self.proof_by = earliest(self.proof_by, overdue.max(self.inventory_at + self.slack()));
    }

    pub fn on_proved(&mut self, now: Instant, next_in: Duration) {
        let due = now + next_in + DISTRIBUTE_EVERY + self.slack();
        (self.proof_by, self.doubt_at) = (Some(due + PROOF_TIMEOUT), Some(due + INQUIRE_AFTER));
        self.silences = 0;
    }

    pub fn on_mismatch(&mut self, now: Instant, stamp: Stamp) {
        if stamp.at >= self.told_at && !self.is_urgent {
            self.send_inventory(now);
        }
    }

    /// A stream that gets its first member has no proof on its way yet.
    pub fn admit(&mut self, now: Instant, object: ObjectKey) {
        if self.is_empty() {
            self.proof_by = Some(now + RENEW_EVERY / 2);
        }
        self.members.insert(object);
    }
}

impl Inflows {
    pub fn get(&self, shard: ShardId) -> Option<&Inflow> {
        self.by_shard.get(&shard)
    }

    /// Replaces one copy's part of the stream's digest. Returns the proof that goes by that digest.
    pub fn recount(
        &mut self,
        shard: ShardId,
        old: VersionDigest,
        new: VersionDigest,
    ) -> &StreamProof {
        let inflow = self.by_shard.get_mut(&shard).expect("a stream with members does not end");
        inflow.digest = inflow.digest.without(old).with(new);
        &inflow.proof
    }

    /// Changes the shard's stream. One that is new renews at once.
    pub fn update<T>(&mut self, shard: ShardId, change: impl FnOnce(&mut Inflow) -> T) -> T {
        let inflow = self.by_shard.entry(shard).or_default();
        self.timers.remove(&(inflow.wake_at(), shard));
        inflow.doubt_at.inspect(|&at| _ = self.doubts.remove(&(at, shard)));
        let result = change(inflow);
        self.timers.insert((inflow.wake_at(), shard));
        inflow.doubt_at = inflow.doubt_at.filter(|_| !inflow.is_empty());
        self.doubts.extend(inflow.doubt_at.map(|at| (at, shard)));
        result
    }

    pub fn on_new_leader(&mut self, cx: &Context, shard: ShardId) {
        if self.get(shard).is_some_and(|inflow| !inflow.is_empty()) {
            let round_trip = cx.map.rtt(cx.site(), cx.map.shard_site(shard));
            self.update(shard, |inflow| inflow.on_new_leader(cx.now.instant, round_trip));
        }
    }

    /// A stream whose proof has just become late.
    pub fn pop_doubted(&mut self, now: Instant) -> Option<(ShardId, &Inflow)> {
        let shard = pop_due(&mut self.doubts, now)?;
        let inflow = self.by_shard.get_mut(&shard).expect("a stream that ends has no members");
        inflow.doubt_at = None;
        Some((shard, inflow))
    }

    pub fn doubt_at(&self) -> Option<Instant> {
        self.doubts.first().map(|&(at, _)| at)
    }

    /// Renews with every shard soon, to ask for a new class.
    pub fn widen(&mut self, cx: &Context, regions: &Regions) {
        for shard in cx.map.shard_ids() {
            let at = cx.now.instant + phase_of(WIDEN_WITHIN, cx, regions, shard);
            if !cx.map.is_live(shard) {
                self.update(shard, |it| it.renew_at = Instant(u64::MAX));
                continue;
            }
            let is_new = !self.by_shard.contains_key(&shard);
            self.update(shard, |it| it.renew_at = if is_new { at } else { it.renew_at.min(at) });
        }
    }

    pub fn covers_the_map(&self, cx: &Context) -> bool {
        self.by_shard.len() == cx.map.shards.len()
    }

    /// The caller sends the renewal, and then calls [`Self::on_renewed`].
    pub fn pop_due(&mut self, now: Instant) -> Option<DueRenewal> {
        let shard = pop_due(&mut self.timers, now)?;
        let inflow = &self.by_shard[&shard];
        let is_overdue = !inflow.is_empty() && inflow.proof_by.is_some_and(|at| at <= now);
        let (is_inventory, is_urgent) =
            (is_overdue || !inflow.is_known, is_overdue || inflow.is_urgent);
        Some(DueRenewal { shard, is_inventory, is_urgent, is_overdue })
    }

    /// The stream ends here unless it `has_classes` or members.
    pub fn on_renewed(
        &mut self,
        cx: &Context,
        due: &DueRenewal,
        regions: &Regions,
        has_classes: bool,
    ) {
        let (now, shard) = (cx.now.instant, due.shard);
        if !has_classes && self.by_shard[&shard].is_empty() {
            let ended = self.by_shard.remove(&shard).expect("it was due");
            self.timers.remove(&(ended.wake_at(), shard));
            return;
        }
        self.update(shard, |inflow| {
            (inflow.renew_at, inflow.renewed_at) = (next_renewal(cx, regions, shard), now);
            (inflow.is_known, inflow.is_urgent) = (true, false);
            if due.is_urgent {
                inflow.told_at = now;
            }
            if due.is_inventory {
                let timeout = backoff(PROOF_TIMEOUT, inflow.silences, RENEW_EVERY) + inflow.slack();
                let round_trip = cx.map.rtt(cx.site(), cx.map.shard_site(shard));
                inflow.silences += u32::from(due.is_overdue);
                (inflow.inventory_at, inflow.proof_by) = (now, Some(now + round_trip + timeout));
            }
        });
    }

    /// Returns how many members there are.
    pub fn validate(&self) -> usize {
        let timers = self.by_shard.iter().map(|(&shard, inflow)| (inflow.wake_at(), shard));
        assert_eq!(self.timers, timers.collect());
        let doubts = self.by_shard.iter().filter_map(|(&shard, it)| Some((it.doubt_at?, shard)));
        assert_eq!(self.doubts, doubts.collect());
        self.by_shard.values().map(Inflow::len).sum()
    }

    pub fn resting(&self) -> usize {
        self.by_shard.values().map(|inflow| inflow.len() - inflow.members.len()).sum()
    }

    pub fn wake_at(&self) -> Option<Instant> {
        self.timers.first().map(|&(at, _)| at)
    }
}

fn slack_for(members: usize) -> Duration {
    (SLACK_PER_MEMBER * members.saturating_sub(SMALL_STREAM) as u32).min(MOST_SLACK)
}

/// The shard's place in a period. The shards of one phase have one distributor, and so one packet.
fn phase_of(period: Duration, cx: &Context, regions: &Regions, shard: ShardId) -> Duration {
    let distributors = regions.holding_sites(&cx.map, cx.site()).len().max(1);
    let phases = cx.map.shards.len().div_ceil(SHARDS_PER_PHASE).next_multiple_of(distributors);
    period * (u32::from(cx.map.shard_site(shard).0) % phases as u32) / phases as u32
}

/// It goes by the time of day, so that a region's renewals with one leader share a packet. A wrong
/// clock only costs that packet.
fn next_renewal(cx: &Context, regions: &Regions, shard: ShardId) -> Instant {
    let period_ms = RENEW_EVERY.as_millis() as u64;
    let offset_ms = phase_of(RENEW_EVERY, cx, regions, shard).as_millis() as u64;
    let wait =
        Duration::from_millis(period_ms - (cx.now.wall.0 % period_ms + offset_ms) % period_ms);
    // A clock that runs a little fast wakes just before the moment, which must not count twice.
    cx.now.instant + if wait < INVENTORY_GAP { wait + RENEW_EVERY } else { wait }
}
