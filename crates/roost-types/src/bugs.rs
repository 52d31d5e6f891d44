//! Deliberate bugs, with which the simulator proves that its checks can fail.
//!
//! They exist only where debug assertions do. A Cargo feature would not do: building the whole
//! workspace would switch it on for the server too.
//!
//! Each is off by default, since it breaks a promise and gains nothing. Only the story that expects
//! a check to catch it turns it on. See `journal/simulator.md`.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Members acknowledge entries before they are synced.
    ReplyBeforeSync,
    QuorumOfTwo,
    /// A leader answers reads without looking at its lease.
    UncheckedLease,
    /// A member votes while a lease that it granted may still run.
    VoteDuringLease,
    /// A member lets a short promise replace a long one that it has given.
    ShortenedPromise,
    UnconfirmedVote,
    /// Recovery ends with its election, without waiting for all five to sync its entry.
    OneRoundRecovery,
    /// A reply leaves before the writes that its turn saw are committed.
    OpenOutputGate,
    /// A runner takes a parcel with several acks, and goes by an earlier parcel's time of the last flush.
    StaleFlushTime,
    /// A runner keeps its leases when the wall clock shows that the machine was paused.
    RunnerMissesPause,
    /// The node believes a lease that a runner reported before such a pause.
    LeaseFromBeforePause,
    /// A checkpoint leaves out the replicas that are lent to runners.
    CheckpointWithoutRunners,
    /// A runner seals an entry without its owners' record of the attempts in it.
    SealBeforeOwners,
    /// The node waits for ever for a runner that is held up.
    UnrecalledLeader,
    /// An owner applies every try of a request that a gateway sent twice.
    ForgottenAttempts,
    /// An owner applies every retry under an idempotency key.
    ForgottenKeys,
    /// A hot object goes on reading a row as it was before a write.
    StaleRepeatedRead,
    /// A hot object goes on reading its committed rows as they were before an entry.
    StaleViewBeneath,
    /// A run's later calls are kept whatever became of the earlier ones.
    UncheckedLaterCall,
    /// Two tries of one write join the same run.
    RepeatWithinRun,
    /// A scan lacks what the earlier calls of its run have written.
    ScanMissesRun,
    /// A run's rows are saved without its header.
    UnsavedHeader,
    /// A copy answers snapshot reads however old its proof is.
    UncheckedFreshness,
    /// Client threads are given a copy's new proof apart from its rows, and keep the old ones.
    ProofApartFromRows,
    /// A client thread trusts proofs without looking for a pause of its machine.
    UncheckedPauseOfReader,
    /// A holder takes a stream's proof for its copies, though it has missed a batch.
    UncheckedDigest,
    /// A copy that a late batch has made takes the proof that its stream already had.
    ProofFromBeforeJoining,
    /// A copy that has dropped out of its stream's digest goes on taking the stream's proofs.
    ProofAfterLeaving,
    /// A shard that a hint leads to in vain takes the id for unborn, without asking its registrar.
    TrustedHint,
    /// A request that was lost with its holder counts as not applied.
    ForgottenRelay,
    /// A shard acts on a message from after a cut without making the cut.
    UnheededEpoch,
    /// A shard acts on a message without rising to its stamp.
    UnheededStamp,
    /// A gateway sends a write on without rising above its client's stamp.
    UnheededClientStamp,
    /// Nodes tell each other no stamps, apart from those in shards' messages.
    UnstampedPeers,
    /// An export leaves out the messages that are in a channel.
    ForgottenMailInTransit,
    /// An effect's key is made from its object's version, as if a request had recorded it.
    ForgottenLineage,
    /// A restored tenant's effects run before `roost resume`.
    EffectsBeforeResume,
    /// A restored tenant serves clients before its app has reconciled.
    OpenBeforeReconciled,
    /// A follower reports an entry to a gateway before it is synced.
    ReportBeforeSync,
    UnconfirmedReport,
    /// A gateway answers once two members have synced the entry.
    TwoReports,
    /// A gateway counts what members say of an index, whatever their term.
    ReportsOfAnyTerm,
    /// A gateway lets a read pass on what members said before it was made.
    EarlierPresence,
    /// A gateway or a leader lets a read pass before the entry that it has seen is committed.
    UncommittedRead,
    /// A leader proves its committed rows fresh, though a gateway may know of later ones.
    UndatedProof,
    /// An attester of a clean stop vouches for every incarnation that shows its receipt.
    VouchTwice,
    /// An attester vouches though its log shows that another incarnation came first.
    VouchDespiteLog,
    OneVoucher,
    /// An emptied disk passes for an intact one once it has been sent part of a copy.
    ForgottenEmptyDisk,
    /// A fence excuses its node from the recovery of a membership that had passed by then.
    IgnoredLandmark,
    /// A watch is not run again when a row that it read is removed.
    UnwatchedRemoval,
    /// Nor when a row gains a member that it has looked for.
    UnwatchedNewMember,
    /// A leader goes on proving a resting copy though its object has changed.
    UnwokenCopy,
    /// A node sends what a late keeper has read from a shard that it no longer leads.
    BatchOfLostLead,
    /// A leader runs objects with an earlier deploy than its shard has used.
    UnheededDeploy,
    /// A shard hands an object over without saying which deploy it has used.
    UntoldDeploy,
    /// An answer from a new deploy leaves before its shard has committed that deploy's number.
    UncommittedDeploy,
    /// A node answers from its copies though it has heard of a deploy that it lacks.
    OutdatedCopyCode,
    /// The members of a wide shard go by each other's time.
    WideFellows,
    /// One of them serves though its time is foreign to most.
    ForeignWideLeader,
    /// Wall clocks say how long an outage was in which every machine rebooted.
    UnmeasuredOutage,
    /// A node takes the time of an operator's order, whatever its wall clocks show.
    UncheckedTimeOrder,
    /// A deadline erases an object that awaits an effect's result.
    ErasedWhileOwed,
    /// An object keeps no record of its asks.
    ForgottenAsks,
    /// Nor does it mark its mail, so its rows are as release 0.4.0 left them.
    AsksOf0_4,
    /// An import keeps cancelled timers, so its rows are as release 0.3.0 left them.
    TimersOf0_3,
    /// An answer leaves an unsure record of its ask behind, as in an upgrade from release 0.4.0.
    KeptAsks,
    /// A deadline passes the timers that a late turn has set.
    ForgottenSteps,
    /// An object serves calls and new messages while its deadline waits.
    OpenWhileClosing,
    /// A start with no reboot keeps its streak, whatever its disk holds.
    UncheckedMark,
}

#[cfg(debug_assertions)]
thread_local! {
    static PLANTED: std::cell::Cell<Option<Bug>> = const { std::cell::Cell::new(None) };
}

impl Bug {
    /// Gives the bug to every node that this thread drives from now on.
    #[cfg(debug_assertions)]
    pub fn plant(self) {
        PLANTED.set(Some(self));
    }

    #[cfg(debug_assertions)]
    pub fn uproot() {
        PLANTED.set(None);
    }

    #[cfg(debug_assertions)]
    pub fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }

    #[cfg(not(debug_assertions))]
    pub const fn is_planted(self) -> bool {
        false
    }
}
