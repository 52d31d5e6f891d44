//! Getting a leader's entries and commits to its followers, and filling the gaps that they report.

use super::catch_up::Transfer;
use super::fanout::{self, Audience};
use super::host::Host;
use super::leadership::{Leadership, needs_renewal};
use super::ledger::{Holding, Ledger};
use super::log::Payload;
use super::message::{Body, Lead, Note, Sender, Task};
use super::progress::Progress;
use super::replica::{Replica, Role};
use super::timing::PromiseLength;
use super::timing::{LAZY_DELAY, REPAIR_GRACE};
use crate::context::Context;
use crate::ids::LogIndex;
use crate::time::Instant;

/// An append ends with the entry that reaches this size. A backlog this large is never held back.
pub const APPEND_BYTES: u64 = 128 << 10;

/// A leader keeps this part of [a backlog](crate::copier::Limits::backlog_bytes) of applied log for
/// a follower that has long been silent. Beyond it that needs a copy.
const KEPT_SHARE: usize = 8;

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
    promise: PromiseLength,
    floor: LogIndex,
    needed: Option<LogIndex>,
    serves: bool,
}

impl Courier<'_> {
    pub fn send(&self, host: &mut Host, follower: &mut Progress, task: Task) {
        let Self { ledger, promise, floor, needed, serves, .. } = *self;
        follower.told = (ledger.commit(), self.now);
        let (commit, hears) = (ledger.commit(), !follower.is_silent(self.now));
        let (backed, copies) = (ledger.backed(), follower.transfer.is_some());
        let limps = host.peers.limps(follower.node);
        if task.is_question() {
            host.peers.on_question(self.now, follower.node);
        }
        let body = Body::Lead(Lead {
            promise,
            limps,
            commit,
            backed,
            floor,
            needed,
            serves,
            hears,
            copies,
            task,
        });
        host.outbox.send(follower.node, Note { shard: ledger.shard, term: ledger.term(), body });
    }

    /// Sends as much of the log as the follower's window allows. No append begins after `limit`.
    fn send_entries(&self, host: &mut Host, follower: &mut Progress, limit: LogIndex) {
        let log = self.ledger.log();
        while follower.sent < limit && follower.is_open(self.now, log) {
            let entries = log.entries_after(follower.sent, APPEND_BYTES);
            let prev = log.position(follower.sent).expect("sending resumes within the log");
            follower.on_sent(self.now, LogIndex(prev.index.0 + entries.len() as u64));
            self.send(host, follower, Task::Append { prev, entries });
        }
    }

    fn send_base(&self, host: &mut Host, follower: &mut Progress) {
        if std::mem::take(&mut follower.needs_base) {
            follower.resume_after(self.now, self.ledger.backed());
            self.send(host, follower, Task::StandIn(self.ledger.backed_base()));
        }
    }

    fn send_pieces(&self, cx: &mut Context, host: &mut Host, follower: &mut Progress) {
        follower.transfer.take_if(|transfer| transfer.is_left_behind(self.ledger.log()));
        if self.now - follower.heard >= REPAIR_GRACE {
            follower.transfer.iter_mut().for_each(Transfer::rest);
        }
        while let Some(transfer) = &mut follower.transfer
            && let Some((pass, piece)) = transfer.poll(cx, self.ledger, &host.storage)
        {
            self.send(host, follower, Task::Copy(pass, Box::new(piece)));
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
            leadership.renewals.demand.on_request(cx.now.instant);
            let payload = Payload::Writes(writes);
            for follower in &mut leadership.followers {
                let bytes = payload.bytes() as usize;
                follower.on_written(cx.now.instant, cx.pacer.limits, self.ledger.log(), bytes);
            }
            self.append(cx, host, payload);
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

    /// Decides whether the batch's writers must wait for a follower.
    pub fn review_backpressure(&mut self, cx: &mut Context) {
        let Role::Leading(leadership) = &mut self.role else { return };
        let (now, limits, log) = (cx.now.instant, cx.pacer.limits, self.ledger.log());
        let holds = leadership.followers.iter().filter_map(|it| it.hold(now, limits, log));
        let (headroom, until) = holds.fold((limits.debt_bytes(), None), |least, hold| {
            (least.0.min(hold.0), least.1.max(hold.1))
        });
        leadership.headroom_bytes = headroom as u64;
        let was_free = std::mem::replace(&mut leadership.slowed_until, until).is_none();
        cx.counters.writers_slowed += u64::from(was_free && until.is_some());
    }

    pub fn on_gap(
        &mut self,
        cx: &mut Context,
        host: &Host,
        from: Sender,
        prev: LogIndex,
        hint: LogIndex,
        sent: Instant,
    ) {
        let Role::Leading(leadership) = &mut self.role else { return };
        let Some(follower) = leadership.follower_mut(from.node) else { return };
        let is_stale = follower.has_resumed_since(sent) || prev <= follower.matched;
        if is_stale || !follower.takes_entries() {
            return;
        }
        let base = self.ledger.log().base_index();
        if prev <= base && (follower.is_wanted_as_stand_in || follower.holding == Holding::LogOnly)
        {
            follower.needs_base = true;
        } else if prev <= base {
            follower.transfer = Some(Transfer::new(cx, &self.ledger, &host.storage, None));
        } else {
            follower.resume_after(cx.now.instant, hint.clamp(base, LogIndex(prev.0 - 1)));
        }
    }
}

impl Leadership {
    fn replicate(&mut self, cx: &mut Context, host: &mut Host, ledger: &mut Ledger, due: Due) {
        let now = cx.now.instant;
        let (floor, needed) = self.trim(cx, ledger);
        let eager = self.entry_audience(cx, &host.peers, ledger);
        let is_renewal = self.renewals.due_at.take_if(|at| *at <= now).is_some();
        if due.beat || is_renewal {
            self.review_promises(cx, host, ledger.log());
        }
        let promise = self.renewals.length();
        let renewers = match due {
            Due { roll_call: true, .. } => Audience::Everyone,
            Due { beat: true, .. } => self.beat_audience(cx, &host.peers, ledger.log()),
            _ => Audience::Nobody,
        };
        let courier =
            Courier { ledger, now, promise, floor, needed, serves: self.can_commit(now, ledger) };
        let log = ledger.log();
        let is_log_only = |it: &Progress| it.holding == Holding::LogOnly;
        let has_stand_in = self.followers.iter().any(is_log_only);
        let stand_in_limit = has_stand_in.then(|| self.stand_in_limit(cx, ledger));
        for follower in &mut self.followers {
            courier.send_base(host, follower);
            courier.send_pieces(cx, host, follower);
            if follower.sent < log.base_index() && follower.takes_entries() {
                // It may have more than we know. If not, it reports a gap and gets a copy.
                follower.resume_after(now, log.base_index());
            }
            let is_eager = eager.includes(follower) || !follower.confirmed;
            let backlog = log.bytes_between(follower.sent, log.last_index());
            if is_eager || due.lazy || backlog >= APPEND_BYTES {
                let limit = stand_in_limit.filter(|_| is_log_only(follower));
                courier.send_entries(host, follower, limit.unwrap_or(log.last_index()));
            }
            courier.retry_if_due(host, follower);

            let lacks_news = |follower: &Progress| follower.told.0 < ledger.commit();
            let is_listening = !follower.is_silent(now) && follower.takes_entries();
            // While entries flow, the next one brings the news.
            let is_idle = now - follower.told.1 >= LAZY_DELAY / 2;
            let is_overdue = due.beat && fanout::is_overdue(cx, follower);
            let is_renewed = is_renewal && needs_renewal(cx, &host.peers, follower);
            if renewers.includes(follower) || is_overdue || is_renewed {
                courier.send(host, follower, Task::Heartbeat);
            } else if due.lazy && is_listening && is_idle && lacks_news(follower) {
                courier.send(host, follower, Task::Notice);
            }
            if is_listening && (lacks_news(follower) || follower.sent < log.last_index()) {
                host.lazy_at.get_or_insert(now + LAZY_DELAY);
            }
        }
        self.flush_shortcuts(cx, host, ledger, eager);
    }

    /// Frees the log that no follower needs. Returns how far all of them have it, and from where
    /// it is kept, also by them.
    fn trim(&self, cx: &Context, ledger: &mut Ledger) -> (LogIndex, Option<LogIndex>) {
        let followers = self.followers.iter();
        let floor = followers.clone().map(|it| it.matched).fold(ledger.durable(), LogIndex::min);
        // Until it serves, the owner has had no chance to say what it needs.
        let kept = if self.is_serving { self.kept_after } else { Some(ledger.log().base_index()) };
        let needs = followers.filter_map(|it| it.needs_log_after(cx.now.instant));
        let needed = needs.chain(kept).min();
        ledger.trim(floor, needed, cx.pacer.limits.backlog_bytes, KEPT_SHARE);
        (floor, needed)
    }
}
