//! Deliberate bugs, with which the simulator proves that its checks can fail.
//!
//! They exist only where debug assertions do. A Cargo feature would not keep them out of a release,
//! because a build of the whole workspace gives every crate the features that the simulator asks for.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Two members commit an entry.
    QuorumOfTwo,
    /// A member counts an entry as durable once it is logged.
    AckBeforeSync,
    /// A leader believes that it always holds the lease.
    UncheckedLease,
    /// A member votes while a lease that it granted may still run.
    VoteDuringLease,
    /// A member votes and acknowledges straight after a restart.
    UnconfirmedVote,
    /// A recovery is complete once its election is won.
    OneRoundRecovery,
    /// A recovery needs only a majority.
    MajorityRecovery,
    /// A member votes for a candidate whose log is behind its own.
    VoteForShorterLog,
    /// An owner replies before the write is committed.
    ReplyBeforeCommit,
    /// An owner applies a repeated request again.
    ForgottenKey,
}

#[cfg(debug_assertions)]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

/// Gives the bug to every node that this thread drives, in place of the last one.
#[cfg(debug_assertions)]
pub fn plant(bug: Option<Bug>) {
    PLANTED.set(bug);
}

impl Bug {
    #[cfg(debug_assertions)]
    pub(crate) fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }

    #[cfg(not(debug_assertions))]
    pub(crate) const fn is_planted(self) -> bool {
        false
    }
}
