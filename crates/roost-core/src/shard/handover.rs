//! Passing the lead to a member that is better placed or does not limp, with a pause of a few round trips.
//!
//! The leader stops taking turns and waits until everything is committed and its heir has it all.
//! Only then does it step down, so no request's outcome is left in doubt, and a handover that
//! stalls before that point costs neither the term nor the lease.

use std::time::Duration;

use super::host::Host;
use super::message::Round;
use super::replica::{Replica, Role};
use super::roster;
use crate::context::Context;
use crate::ids::{NodeId, Term};
use crate::time::Instant;

/// How long an heir must have been fit. It doubles with each handover that follows another.
const FIRST_WAIT: Duration = Duration::from_millis(400);
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// A flight from slow links or a limp waits this part as long, and only since the last handover.
const FLIGHT_HASTE: u32 = 16;

/// After this long, earlier handovers are not held against the next.
const MEMORY: Duration = Duration::from_secs(60);

pub struct Handover {
    heir: NodeId,
    pub deadline: Instant,
}

/// Keeps a member that comes and goes from stalling the shard each time.
#[derive(Default)]
pub struct Backoff {
    last_tried: Instant,
    tries: u32,
}

impl Backoff {
    fn recent_tries(&self, now: Instant) -> u32 {
        if now - self.last_tried < MEMORY { self.tries } else { 0 }
    }

    fn wait(&self, now: Instant) -> Duration {
        FIRST_WAIT.saturating_mul(2u32.saturating_pow(self.recent_tries(now))).min(LONGEST_WAIT)
    }

    fn allows(&self, now: Instant, fit_since: Instant) -> bool {
        now - fit_since.max(self.last_tried) >= self.wait(now)
    }

    /// Requests are late meanwhile, so this only keeps two members that disagree from taking turns.
    fn allows_flight(&self, now: Instant) -> bool {
        self.tries == 0 || now - self.last_tried >= self.wait(now) / FLIGHT_HASTE
    }

    /// Each try takes the next heir, in case the last is behind a slow link.
    fn next_of<'a>(&self, now: Instant, heirs: impl Iterator<Item = &'a NodeId>) -> Option<NodeId> {
        let heirs: Vec<_> = heirs.collect();
        let position = (self.recent_tries(now) as usize).checked_rem(heirs.len())?;
        Some(*heirs[position])
    }

    fn on_try(&mut self, now: Instant) {
        *self = Self { last_tried: now, tries: self.recent_tries(now) + 1 };
    }
}

impl Replica {
    /// Begins a handover if this node must go or limps, if slow links make another member the better
    /// leader, or else if a fit one is ahead in the succession.
    pub fn review_lead(&mut self, cx: &Context, host: &Host) {
        let (now, order) = (cx.now.instant, self.succession(cx));
        let deadline = now + self.exchange_time(cx) * 2;
        let Role::Leading(leadership) = &mut self.role else { return };
        let log = self.ledger.log();
        for follower in &mut leadership.followers {
            let is_able = !follower.draining && follower.is_fit(now, log);
            follower.able_since = is_able.then(|| follower.able_since.unwrap_or(now));
            follower.fit_since = follower.able_since.filter(|_| !follower.limping);
        }

        if !leadership.is_serving || leadership.handover.is_some() || !self.ledger.is_settled() {
            return;
        }

        let backoff = &self.handover_backoff;
        let fit = |&node: &NodeId| Some((node, leadership.follower(node)?.fit_since?));
        let next_fit = || backoff.next_of(now, order.iter().filter(|node| fit(node).is_some()));
        let heir = if host.draining || !order.contains(&cx.me) {
            let able = order
                .iter()
                .filter(|&&it| leadership.follower(it).is_some_and(|it| it.able_since.is_some()));
            next_fit().or_else(|| backoff.next_of(now, able))
        } else if host.peers.say_it_limps() {
            next_fit().filter(|_| backoff.allows_flight(now))
        } else if let Some(refuge) = leadership.refuge(cx, &order) {
            fit(&refuge).filter(|_| backoff.allows_flight(now)).map(|(heir, _)| heir)
        } else {
            let best = order.iter().take_while(|&&node| node != cx.me).find_map(fit);
            best.filter(|&(_, fit_since)| backoff.allows(now, fit_since)).map(|(heir, _)| heir)
        };
        if let Some(heir) = heir {
            self.handover_backoff.on_try(now);
            leadership.handover = Some(Handover { heir, deadline });
        }
    }

    pub fn finish_handover(&mut self, cx: &Context, host: &mut Host) {
        let Role::Leading(leadership) = &mut self.role else { return };
        let Some(Handover { heir, deadline }) = leadership.handover else { return };
        let last = self.ledger.log().last_index();
        let is_ready = leadership
            .follower(heir)
            .is_some_and(|heir| heir.matched == last && heir.confirmed && !heir.draining);
        if is_ready && self.ledger.commit() == last {
            self.step_down(cx, host, Some(heir), "handing over");
        } else if cx.now.instant >= deadline {
            leadership.handover = None;
        }
    }

    pub fn on_release(
        &mut self,
        cx: &mut Context,
        host: &mut Host,
        leader: NodeId,
        term: Term,
        successor: Option<NodeId>,
    ) {
        self.learn_of_release(term);
        let has_moved_on = term < self.ledger.term() && self.leader(cx.me).is_some();
        if has_moved_on || term < self.released {
            return;
        }
        let heir = successor.filter(|&heir| roster::is_present(&cx.map, heir));
        let can_take_over = self.confirmed && self.can_stand(cx) && !host.draining;
        if heir == Some(cx.me) && can_take_over && term == self.ledger.term() {
            self.campaign(cx, host, Round::Vote);
        } else {
            self.await_heir(cx, term, heir.filter(|&heir| heir != cx.me), Some(leader));
        }
    }

    /// The leader of `term` has gone, so there is no promise to wait out: only the heir's turn.
    pub fn await_heir(
        &mut self,
        cx: &Context,
        term: Term,
        heir: Option<NodeId>,
        former_leader: Option<NodeId>,
    ) {
        self.learn_of_release(term);
        self.role = Role::Waiting { heir };
        self.await_turn(cx, cx.now.instant + self.exchange_time(cx), former_leader);
    }
}
