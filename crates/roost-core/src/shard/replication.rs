//! Getting a leader's entries and commits to its followers, and filling the gaps that they report.

use super::fanout::{self, Audience};
use super::host::Host;
use super::leadership::Leadership;
use super::ledger::Ledger;
use super::log::Payload;
use super::message::{Body, Lead, Note, Sender, Task};
use super::progress::Progress;
use super::replica::{Replica, Role};
use super::timing::LAZY_DELAY;
use crate::context::Context;
use crate::ids::LogIndex;
use crate::time::Instant;

/// An append ends with the entry that reaches this size. A backlog this large is never held back.
const APPEND_BYTES: u64 = 128 << 10;

/// How much applied log a leader keeps for a long silent follower. Beyond it that needs a copy.
const KEPT_BYTES: u64 = 8 << 20;

/// The same for one that is catching up. It needs all that was written during its copy, and takes
/// that only when the copy has ended.
const KEPT_BYTES_TO_CATCH_UP: u64 = 64 << 20;

/// The node's timers that are due in this flush.
#[derive(Clone, Copy)]
pub struct Due {
    pub beat: bool,
    pub roll_call: bool,
    pub lazy: bool,
}

/// Sends a leader's tasks, each with the same news of the log.
pub struct Courier<'a> {
    pub ledger: &'a Ledger,
    pub now: Instant,
    floor: LogIndex,
    leased: bool,
}

impl Courier<'_> {
    pub fn send(&self, host: &mut Host, follower: &mut Progress, task: Task) {
        let Self { ledger, floor, leased, .. } = *self;
        follower.told = (ledger.commit(), self.now);
        let body = Body::Lead(Lead { commit: ledger.commit(), floor, leased, task });
        host.outbox.send(follower.node, Note { shard: ledger.shard, term: ledger.term(), body });
    }

    /// Sends as much of the log as the follower's window allows.
    fn send_entries(&self, host: &mut Host, follower: &mut Progress) {
        let log = self.ledger.log();
        while follower.sent < log.last_index() && follower.is_open(self.now, log) {
            let entries = log.entries_after(follower.sent, APPEND_BYTES);
            let prev = log.position(follower.sent).expect("sending resumes within the log");
            follower.on_sent(self.now, LogIndex(prev.index.0 + entries.len() as u64));
            self.send(host, follower, Task::Append { prev, entries });
        }
    }

    /// Links lose little, so rather than send entries again, this asks for a gap to be reported.
    fn retry_if_due(&self, host: &mut Host, follower: &mut Progress) {
        if follower.retry_at().is_none_or(|at| self.now < at) {
            return;
        }
        follower.on_retry(self.now);
        if !follower.is_silent(self.now) {
            let prev = self.ledger.log().position(follower.sent).expect("it is within the log");
            self.send(host, follower, Task::Append { prev, entries: Vec::new() });
        }
    }
}

impl Replica {
    /// Ends a leader's batch.
    pub fn flush_entries(&mut self, cx: &mut Context, host: &mut Host, mut due: Due) {
        let Role::Leading(leadership) = &mut self.role else { return };
        let needs_review = std::mem::take(&mut leadership.needs_review) || due.beat;
        due.roll_call |= std::mem::take(&mut leadership.needs_roll_call);
        if leadership.open_bytes.take().is_some() {
            let writes = host.storage.seal(self.ledger.shard).unwrap_or_default();
            cx.counters.entries += 1;
            self.append(cx, host, Payload::Writes(writes));
        }
        if needs_review {
            self.review_members(cx, host);
            self.review_lead(cx, host);
        }
        if let Role::Leading(leadership) = &mut self.role {
            leadership.replicate(cx, host, &mut self.ledger, due);
        }
        self.finish_handover(cx, host);
    }

    pub fn on_gap(
        &mut self,
        cx: &Context,
        from: Sender,
        prev: LogIndex,
        hint: LogIndex,
        sent: Instant,
    ) {
        let Role::Leading(leadership) = &mut self.role else { return };
        let Some(follower) = leadership.follower_mut(from.node) else { return };
        let is_stale = follower.has_resumed_since(sent) || prev <= follower.matched;
        if is_stale || follower.transfer.is_some() {
            return;
        }
        let base = self.ledger.log().base_index();
        if prev <= base {
            follower.needs_copy(cx.now.instant);
        } else {
            follower.resume_after(cx.now.instant, hint.clamp(base, LogIndex(prev.0 - 1)));
        }
    }
}

impl Leadership {
    fn replicate(&mut self, cx: &mut Context, host: &mut Host, ledger: &mut Ledger, due: Due) {
        let now = cx.now.instant;
        let floor = self.trim(now, ledger);
        let eager = self.entry_audience(cx, &host.peers, ledger);
        let renewers = match due {
            Due { roll_call: true, .. } => Audience::Everyone,
            Due { beat: true, .. } => self.beat_audience(cx, &host.peers, ledger.log()),
            _ => Audience::Nobody,
        };
        let courier = Courier { ledger, now, floor, leased: self.holds_lease(now) };
        let log = ledger.log();
        for follower in &mut self.followers {
            if follower.sent < log.base_index() && follower.transfer.is_none() {
                // It may have more than we know. If not, it reports a gap and gets a copy.
                follower.resume_after(now, log.base_index());
            }
            let is_eager = eager.includes(follower) || !follower.confirmed;
            let backlog = log.bytes_between(follower.sent, log.last_index());
            if is_eager || due.lazy || backlog >= APPEND_BYTES {
                courier.send_entries(host, follower);
            }
            courier.retry_if_due(host, follower);
            courier.send_chunk(host, follower);

            let lacks_news = |follower: &Progress| follower.told.0 < ledger.commit();
            let is_listening = !follower.is_silent(now) && follower.transfer.is_none();
            // While entries flow, the next one brings the news.
            let is_idle = now - follower.told.1 >= LAZY_DELAY / 2;
            if renewers.includes(follower) || (due.beat && fanout::is_overdue(cx, follower)) {
                courier.send(host, follower, Task::Heartbeat);
            } else if due.lazy && is_listening && is_idle && lacks_news(follower) {
                courier.send(host, follower, Task::Notice);
            }
            if is_listening && (lacks_news(follower) || follower.sent < log.last_index()) {
                host.lazy_at.get_or_insert(now + LAZY_DELAY);
            }
        }
    }

    /// Frees the log that no follower needs, and returns how far all of them have it.
    fn trim(&self, now: Instant, ledger: &mut Ledger) -> LogIndex {
        let matched = self.followers.iter().map(|follower| follower.matched);
        let floor = matched.fold(ledger.durable(), LogIndex::min);
        let is_needed = self.followers.iter().any(|it| it.is_catching_up(now, ledger.log()));
        ledger.trim(floor, if is_needed { KEPT_BYTES_TO_CATCH_UP } else { KEPT_BYTES });
        floor
    }
}
