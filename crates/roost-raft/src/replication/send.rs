//! Sends each follower what it is due in one flush: entries, pieces of a copy, or a heartbeat.

use std::ops::BitOr;

use roost_types::Context;
use roost_types::ids::LogIndex;
use roost_types::time::Instant;
use roost_types::wire::raft::{APPEND_BYTES, AppendEntries, AppendKind, Rpc};

use super::fanout::{Racers, Recipients};
use super::followers::Followers;
use super::lease::Heartbeats;
use super::progress::FollowerProgress;
use super::roll_call::Asking;
use crate::catch_up::CopySender;
use crate::host::{Host, Observation, ReplicaOutput};
use crate::member::Member;
use crate::timing::{LAZY_DELAY, REPAIR_GRACE};

/// The node's timers that are due in this flush.
#[derive(Clone, Copy, Default)]
pub struct DueTimers {
    pub heartbeat: bool,
    /// The heartbeat goes to all followers.
    pub broadcast: bool,
    /// Followers that the commits did not need get what they lack.
    pub lazy: bool,
}

impl DueTimers {
    pub fn any(self) -> bool {
        self.heartbeat || self.lazy
    }
}

impl BitOr for DueTimers {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self {
            heartbeat: self.heartbeat || other.heartbeat,
            broadcast: self.broadcast || other.broadcast,
            lazy: self.lazy || other.lazy,
        }
    }
}

/// What a leader has decided for one flush.
pub struct AppendSender<'a> {
    pub member: &'a Member,
    pub now: Instant,
    pub due: DueTimers,
    /// Who gets new entries at once.
    pub eager: Recipients,
    /// So do these.
    pub racers: &'a Racers,
    pub heartbeats: Heartbeats,
    pub roll_call: Option<Asking>,
    /// These go in every [`AppendEntries`].
    pub floor: LogIndex,
    pub needed: Option<LogIndex>,
    pub serves: bool,
}

impl AppendSender<'_> {
    pub fn replicate(&self, cx: &mut Context, host: &mut Host<'_>, followers: &mut Followers) {
        let (now, state, log) = (self.now, &self.member.state, self.member.state.log());
        for follower in followers.iter_mut() {
            self.send_pieces(cx, host, follower);
            if follower.sent < log.base_index() && follower.takes_entries() {
                // It may have more than we know. If not, it rejects the append and gets a copy.
                follower.resume_after(now, log.base_index());
            }
            let is_racing = self.racers.contains(&follower.node);
            let is_eager = self.eager.includes(follower.node) || is_racing || !follower.confirmed;
            let backlog = log.bytes_between(follower.sent, log.last_index());
            if is_eager || self.due.lazy || backlog >= APPEND_BYTES {
                self.send_entries(host, follower);
            }
            // Links lose little, so a retry sends no entries. A follower that lacks some rejects it.
            if follower.take_retry(now) && !follower.is_silent(now) {
                let prev = log.position(follower.sent).expect("it is within the log");
                self.send(host, follower, AppendKind::Entries { prev, entries: Vec::new() });
            }

            let lacks_commit = |follower: &FollowerProgress| follower.told_commit < state.commit();
            let is_listening = !follower.is_silent(now) && follower.takes_entries();
            // While entries flow, the next one brings the commit index.
            let is_idle = now - follower.told_at >= LAZY_DELAY / 2;
            let is_called =
                self.roll_call.as_ref().is_some_and(|asking| asking.includes(now, follower));
            let is_heard_again = follower.told_unheard && follower.is_heard(now);
            if is_called || is_heard_again || self.heartbeats.include(cx, host.peers, follower) {
                self.send(host, follower, AppendKind::Heartbeat);
            } else if self.due.lazy && is_listening && is_idle && lacks_commit(follower) {
                self.send(host, follower, AppendKind::Commit);
            }
            let is_behind = lacks_commit(follower) || follower.sent < log.last_index();
            if is_listening && is_behind && host.view.lazy_at.is_none() {
                host.outbox.push(ReplicaOutput::LazyAt(now + LAZY_DELAY));
            }
        }
    }

    /// Sends as much of the log as the follower's window allows.
    fn send_entries(&self, host: &mut Host<'_>, follower: &mut FollowerProgress) {
        let log = self.member.state.log();
        while follower.sent < log.last_index() && follower.is_open(self.now, log) {
            let entries = log.entries_after(follower.sent, APPEND_BYTES);
            let prev = log.position(follower.sent).expect("sending resumes within the log");
            follower.on_sent(self.now, LogIndex(prev.index.0 + entries.len() as u64));
            self.send(host, follower, AppendKind::Entries { prev, entries });
        }
    }

    fn send_pieces(&self, cx: &mut Context, host: &mut Host<'_>, follower: &mut FollowerProgress) {
        let state = &self.member.state;
        follower.copy.take_if(|copy| copy.is_left_behind(state.log()));
        if follower.heard.quiet_for(self.now) >= REPAIR_GRACE {
            follower.copy.iter_mut().for_each(CopySender::pause);
        }
        while let Some(copy) = &mut follower.copy
            && let Some((pass, piece)) = copy.poll(cx)
        {
            self.send(host, follower, AppendKind::Copy(pass, Box::new(piece)));
        }
        let task = follower.copy.as_mut().and_then(|copy| copy.read_ahead(cx, state, host.storage));
        host.outbox.extend(task.map(ReplicaOutput::Read));
    }

    fn send(&self, host: &mut Host<'_>, follower: &mut FollowerProgress, kind: AppendKind) {
        let state = &self.member.state;
        (follower.told_commit, follower.told_at) = (state.commit(), self.now);
        follower.told_unheard = !follower.is_heard(self.now);
        if kind.is_question() {
            follower.asked_at = self.now;
            host.observe(self.now, follower.node, Observation::Asked);
        }
        let append = AppendEntries {
            promise: self.heartbeats.promise,
            commit: state.commit(),
            backed: state.commit(),
            floor: self.floor,
            needed: self.needed,
            serves: self.serves,
            hears: !follower.told_unheard,
            limps: host.peers.limps(follower.node),
            copies: follower.is_being_copied(),
            kind,
        };
        self.member.send(host, follower.node, Rpc::AppendEntries(append));
    }
}
