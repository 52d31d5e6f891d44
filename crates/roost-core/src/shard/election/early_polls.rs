//! Polling while the promises run out, so that the vote can begin the moment that they have.
//!
//! Members that miss their leader all poll a little before their promises end. Each keeps the polls
//! that it has to refuse for its promise's sake, and forgets them if the leader speaks again. When
//! its promise ends it backs only the best candidate, itself included. So they settle on one without
//! taking turns, which would cost a wait for every dead member that is ahead in the succession.

use std::cmp::Reverse;
use std::time::Duration;

use crate::context::Context;
use crate::shard::host::Host;
use crate::shard::message::{Ballot, Body, Canvass, Round, Sender};
use crate::shard::replica::{Replica, Role};
use crate::time::Instant;

/// How long before its promise ends a member polls. Longer than a poll takes between near members.
pub const POLL_AHEAD: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct EarlyPolls {
    /// When the promise ends, if a poll waits for that: this member's own, or one of `kept`.
    pub due: Option<Instant>,
    /// At most one from each candidate.
    kept: Vec<(Sender, Canvass)>,
}

impl EarlyPolls {
    pub fn keep(&mut self, candidate: Sender, poll: Canvass, until: Instant) {
        self.kept.retain(|(other, _)| other.node != candidate.node);
        self.kept.push((candidate, poll));
        self.due = Some(until);
    }

    pub fn forget(&mut self) {
        self.due = None;
        self.kept.clear();
    }
}

impl Replica {
    /// Backs the best of the candidates, once the promise has ended.
    pub fn settle_early_polls(&mut self, cx: &mut Context, host: &mut Host) {
        let now = cx.now.instant;
        if self.early_polls.due.take_if(|due| *due <= now).is_none() {
            return;
        }
        let kept = std::mem::take(&mut self.early_polls.kept);
        if self.is_bound(cx, host) {
            return;
        }
        let order = self.succession(cx);
        let place = |node| Reverse(order.iter().take_while(|&&it| it != node).count());
        let merit =
            |(from, poll): &(Sender, Canvass)| (poll.confirmed, poll.last, place(from.node));
        let own =
            self.is_polling().then(|| (self.confirmed, self.ledger.log().last(), place(cx.me)));
        let best = kept.into_iter().max_by_key(merit).filter(|best| Some(merit(best)) > own);
        match best {
            Some((from, poll)) if self.weigh_poll(cx, host, from.node, &poll) => {
                // The candidate's own promise may end that much later.
                self.timeout = self.timeout.max(now + POLL_AHEAD + self.exchange_time(cx));
                self.role = Role::Waiting { heir: None };
                let ballot = Ballot {
                    round: Round::Poll,
                    candidate: from.incarnation,
                    granted: true,
                    is_deferred: true,
                    standing: self.standing(),
                };
                let note = self.note(Body::Ballot(ballot));
                host.outbox.send_once_synced(self.term_record, from.node, note);
            }
            _ => self.count_ballots(cx, host),
        }
    }
}
