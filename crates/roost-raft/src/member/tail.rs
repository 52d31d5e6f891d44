//! How a stand-in gives its log to a candidate.
//!
//! A stand-in cannot lead, and refuses its vote to a shorter log. So it sends such a candidate the
//! entries that it lacks, and the candidate tries again.
//!
//! Taking them is as safe as taking a late append from the leader that made the last of them. That
//! leader's term is no earlier than the candidate's last entry's, so it had whatever of the
//! candidate's log was committed by then.

use roost_types::bugs::Bug;
use roost_types::ids::{LogIndex, NodeId};
use roost_types::wire::raft::{APPEND_BYTES, Holding, LogPosition, LogTail, Rpc};

use super::Member;
use crate::host::Host;

impl Member {
    /// Called only while it follows no leader.
    pub fn offer_tail(&self, host: &mut Host<'_>, candidate: NodeId, theirs: LogPosition) {
        let log = self.state.log();
        let is_of_use = (log.base_index() <= theirs.index) && theirs < log.last();
        if self.state.holding() != Holding::LogOnly || !is_of_use {
            return;
        }
        let mut after = if log.contains(theirs) { theirs.index } else { log.base_index() };
        while after < log.last_index() && !Bug::WithheldTail.is_planted() {
            let prev = log.position(after).expect("it is within the log");
            let entries = log.entries_after(after, APPEND_BYTES);
            after = LogIndex(after.0 + entries.len() as u64);
            self.send(host, candidate, Rpc::LogTail(LogTail { prev, entries, last: log.last() }));
        }
    }

    /// How far the log agrees with the tail, if this member should take it.
    pub fn agreement_with(&self, LogTail { prev, entries, last }: &LogTail) -> Option<LogIndex> {
        let log = self.state.log();
        if *last <= log.last() || !log.contains(*prev) {
            return None;
        }
        let agreed = log.agrees_through(prev.index, entries);
        let is_new = agreed.0 < prev.index.0 + entries.len() as u64;
        (is_new && agreed >= self.state.commit()).then_some(agreed)
    }
}
