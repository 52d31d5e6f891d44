//! How a [stand-in](super::stand_in) gives its log to a candidate.
//!
//! A stand-in cannot lead, and refuses its vote to a shorter log. So it sends such a candidate the
//! entries that it lacks, and the candidate polls again.
//!
//! Taking them is as safe as taking a late append from the leader that made the last of them. That
//! leader's term is no earlier than the candidate's last entry's, so it had whatever of the
//! candidate's log was committed by then.

use serde::{Deserialize, Serialize};

use super::host::Host;
use super::ledger::Holding;
use super::log::{Entry, Position};
use super::message::Body;
use super::replica::Replica;
use super::replication::APPEND_BYTES;
use crate::bugs::Bug;
use crate::context::Context;
use crate::ids::{LogIndex, NodeId};

/// Part of a stand-in's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tail {
    prev: Position,
    pub entries: Vec<Entry>,
    /// Where the whole of that log ends.
    last: Position,
}

impl Replica {
    pub fn offer_tail(&self, host: &mut Host, candidate: NodeId, theirs: Position) {
        let log = self.ledger.log();
        let is_of_use = (log.base_index() <= theirs.index) && theirs < log.last();
        let has_leader = self.is_following();
        if self.ledger.holding() != Holding::LogOnly || !is_of_use || has_leader {
            return;
        }
        let mut after = if log.contains(theirs) { theirs.index } else { log.base_index() };
        while after < log.last_index() && !Bug::WithheldTail.is_planted() {
            let prev = log.position(after).expect("it is within the log");
            let entries = log.entries_after(after, APPEND_BYTES);
            after = LogIndex(after.0 + entries.len() as u64);
            self.send(host, candidate, Body::Tail(Tail { prev, entries, last: log.last() }));
        }
    }

    pub fn on_tail(&mut self, cx: &Context, host: &mut Host, Tail { prev, entries, last }: Tail) {
        let log = self.ledger.log();
        if !self.is_polling() || last <= log.last() || !log.contains(prev) {
            return;
        }
        let agreed = log.agrees_through(prev.index, &entries);
        let is_new = agreed.0 < prev.index.0 + entries.len() as u64;
        if !is_new || agreed < self.ledger.commit() {
            return;
        }
        if agreed < log.last_index() {
            // This term's leader may have been told of the entries that go, and would never ask again.
            self.enter_term(cx, host, self.ledger.term().next());
        }
        self.ledger.merge(&mut host.storage, prev.index, entries);
        if self.ledger.log().last() == last {
            self.timeout = cx.now.instant;
        }
    }
}
