//! Passing the lead to a member that is better placed or does not limp, with a pause of a few round trips.
//!
//! The leader stops taking turns and waits until everything is committed and its successor has it all.
//! Only then does it step down, so no request's outcome is left in doubt, and a handover that
//! stalls before that point costs neither the term nor the lease.

use std::time::Duration;

use roost_types::Context;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::time::{Instant, backoff};
use roost_types::wire::raft::QUORUM;

use super::rest::Rest;
use super::siting::Siting;
use crate::host::Host;
use crate::log::PersistentState;
use crate::member::Member;
use crate::replication::Followers;
use crate::roster;
use crate::timing::SILENCE;

/// How long a successor must have been eligible. It doubles with each handover that follows another.
const FIRST_WAIT: Duration = Duration::from_millis(400);
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// A handover because of slow links or a limp waits this part as long, counted from the last one.
const URGENT_SPEEDUP: u32 = 16;

/// After this long, earlier handovers are not held against the next.
const MEMORY: Duration = Duration::from_secs(60);

/// A copy may lack the entries that a continuous backup has yet to ship, if they are too many. So the
/// lead returns to it only once they are shipped, or after this long.
const LONGEST_WAIT_FOR_BACKUP: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub struct Handover {
    successor: NodeId,
    pub deadline: Instant,
}

/// Keeps a member that comes and goes from stalling the shard each time.
#[derive(Default)]
pub struct HandoverBackoff {
    last_tried: Instant,
    tries: u32,
    /// Unlike the tries, it counts what other members have done too.
    pub rest: Rest,
}

impl HandoverBackoff {
    fn recent_tries(&self, now: Instant) -> u32 {
        if now - self.last_tried < MEMORY { self.tries } else { 0 }
    }

    fn wait(&self, now: Instant) -> Duration {
        backoff(FIRST_WAIT, self.recent_tries(now), LONGEST_WAIT)
    }

    fn allows(&self, now: Instant, eligible_since: Instant) -> bool {
        now - eligible_since.max(self.last_tried) >= self.wait(now)
    }

    /// Requests are late until the handover, so the wait is short. It only keeps two members that
    /// disagree from passing the lead back and forth.
    fn allows_urgent(&self, now: Instant) -> bool {
        self.tries == 0 || now - self.last_tried >= self.wait(now) / URGENT_SPEEDUP
    }

    /// Each try takes the next successor, in case the last is behind a slow link.
    fn next_of<'a>(
        &self,
        now: Instant,
        successors: impl Iterator<Item = &'a NodeId>,
    ) -> Option<NodeId> {
        let successors: Vec<_> = successors.collect();
        let position = (self.recent_tries(now) as usize).checked_rem(successors.len())?;
        Some(*successors[position])
    }

    fn on_try(&mut self, now: Instant) {
        (self.last_tried, self.tries) = (now, self.recent_tries(now) + 1);
    }
}

impl Handover {
    /// Begins one if this node must go, limps or has no room on its disk, if it is full or slow links make another member the
    /// better leader, or else if an eligible member is ahead of it in the succession and has room.
    pub fn begin(
        cx: &Context,
        host: &Host<'_>,
        member: &Member,
        followers: &Followers,
        siting: &mut Siting,
        backoff: &mut HandoverBackoff,
        backed_up_through: Option<LogIndex>,
    ) -> Option<Self> {
        let (now, mut order) = (cx.now.instant, member.succession(cx));
        if let Some(fit) = member.fit_leaders(cx).filter(|fit| !fit.is_empty()) {
            order.retain(|node| fit.contains(node));
        }
        let eligible_since = |node| followers.get(node)?.eligible_since;
        let is_eligible = |&node: &NodeId| eligible_since(node).is_some();
        let has_room = |&node: &NodeId| cx.spreading.has_room(member.state.shard, node);
        let should_take = |&node: &NodeId| cx.spreading.should_take(member.state.shard, node);
        let next_eligible = || backoff.next_of(now, order.iter().filter(|node| is_eligible(node)));
        let successor = if host.view.draining || !order.contains(&cx.me) {
            let is_able =
                |&&node: &&NodeId| followers.get(node).is_some_and(|it| it.able_since.is_some());
            next_eligible().or_else(|| backoff.next_of(now, order.iter().filter(is_able)))
        } else if host.is_poor_leader() || host.is_out_of_room() {
            let is_near = |&node: &NodeId| {
                roster::site(&cx.map, node).is_some_and(|site| cx.map.is_nearby(cx.site(), site))
            };
            let near =
                backoff.next_of(now, order.iter().filter(|it| is_eligible(it) && is_near(it)));
            near.or_else(next_eligible).filter(|_| backoff.allows_urgent(now))
        } else if let Some(&taker) = order.iter().find(|it| should_take(it) && is_eligible(it)) {
            backoff.allows_urgent(now).then_some(taker)
        } else if let Some(best) = siting.best_placed(
            cx,
            member.state.shard,
            order.iter().filter(|&it| *it == cx.me || is_eligible(it)),
        ) {
            let is_time = backoff.rest.is_over(cx) && backoff.allows_urgent(now);
            Some(best).filter(|best| is_eligible(best) && has_room(best) && is_time)
        } else {
            let mut ahead = order.iter().take_while(|&&node| node != cx.me);
            let has_room = ahead.clone().all(has_room);
            let (first, since) = ahead.find_map(|&node| Some((node, eligible_since(node)?)))?;
            let copied = followers.get(first)?.copied.zip(backed_up_through);
            let leaves_gap = copied.is_some_and(|((index, at), backed_up)| {
                backed_up < index && now - at < LONGEST_WAIT_FOR_BACKUP
            });
            let is_time = backoff.rest.is_over(cx) && backoff.allows(now, since);
            (has_room && !leaves_gap && is_time).then_some(first)
        }?;
        backoff.on_try(now);
        // The log takes a commit to drain, which on slow disks is far longer than a round trip.
        let ranked = followers.ranked(cx, host.peers, member.state.log());
        let commit_time = ranked.get(QUORUM - 2).map_or(Duration::ZERO, |it| it.0.min(SILENCE));
        Some(Self { successor, deadline: now + member.exchange_time(cx).max(commit_time) * 2 })
    }

    /// The successor, once it has the whole log and all of that is committed.
    pub fn ready(self, state: &PersistentState, followers: &Followers) -> Option<NodeId> {
        let (last, it) = (state.log().last_index(), followers.get(self.successor)?);
        (state.commit() == last && it.matched == last && it.confirmed && !it.draining)
            .then_some(it.node)
    }
}
