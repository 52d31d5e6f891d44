//! What the members of shards say to each other. Any of it may be lost, repeated or reordered.

mod entry;
mod membership;
mod piece;
mod promise;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::entry::{LogBase, LogEntry, LogPosition, Payload};
pub use self::membership::{Incarnations, Membership, QUORUM};
pub use self::piece::{CopyCursor, Piece, RowKey};
pub use self::promise::{LeaseGrant, PromiseLength};
use crate::cluster::MEMBERS;
use crate::ids::{Incarnation, LogIndex, NodeId, ShardId, Term};
use crate::time::{ClockReport, Instant};
use crate::wire::{Pass, Priority};

/// An append ends with the entry that reaches this size. A backlog this large is never held back.
pub const APPEND_BYTES: u64 = 128 << 10;

/// No larger entry is logged. It travels whole, and the rest of its frame is for those before it.
pub const MAX_ENTRY_BYTES: u64 = crate::codec::MAX_FRAME_BYTES as u64 - (1 << 20);

/// How long news of a commit waits for a packet to ride on. It is what a lost report costs.
const NEWS_DELAY: Duration = Duration::from_millis(2);

/// All that one node has to tell another at one priority, about every shard that they share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardMessage {
    pub from: SendStamp,
    /// The `from` of the last message that the sender got from the receiver.
    pub echo: Option<SendStamp>,
    pub clock: ClockReport,
    /// Asks for a message in return, to learn whether the receiver could be a member.
    pub ping: bool,
    pub messages: Vec<RaftMessage>,
}

impl ShardMessage {
    /// Whether it will be answered, so that the link's acknowledgement needs no packet of its own.
    pub fn is_question(&self) -> bool {
        self.messages
            .iter()
            .any(|message| matches!(&message.body, Rpc::AppendEntries(append) if append.kind.is_question()))
    }

    /// The size of the entries or rows that it carries.
    pub fn load_bytes(&self) -> usize {
        self.messages.iter().map(|message| message.body.load_bytes() as usize).sum()
    }

    /// If it answers a pre-vote, which is done at once: when that was sent, by the `receiver`'s clock.
    pub fn polled_at(&self, receiver: Incarnation) -> Option<Instant> {
        let is_prompt = |reply: &VoteReply| reply.round == VoteRound::PreVote && !reply.is_deferred;
        let answers =
            |message: &RaftMessage| matches!(&message.body, Rpc::VoteReply(it) if is_prompt(it));
        let echo = self.echo.filter(|echo| echo.incarnation == receiver)?;
        self.messages.iter().any(answers).then_some(echo.at)
    }

    pub fn priority(&self) -> Priority {
        self.messages.first().map_or(Priority::Lease, |message| message.body.priority())
    }
}

/// A moment on the clock of one incarnation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SendStamp {
    pub incarnation: Incarnation,
    pub at: Instant,
}

/// What a [`ShardMessage`] says of its sender.
#[derive(Clone, Copy)]
pub struct SenderInfo {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// On the sender's clock.
    pub sent: Instant,
    /// A moment on our own clock, before the message was sent.
    pub sent_after: Option<Instant>,
    /// When the node had the message, which may be long before a runner has it.
    pub arrived: Instant,
}

/// One shard's part of a [`ShardMessage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub shard: ShardId,
    /// The sender's.
    pub term: Term,
    pub body: Rpc,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Rpc {
    AppendEntries(AppendEntries),
    AppendReply(AppendReply),
    AppendReject(AppendReject),
    /// Asks a follower to tell the gateway once it has synced the entry.
    Report {
        index: LogIndex,
        gateway: NodeId,
    },
    /// Tells a leader that the message's term has replaced its own.
    Outdated,
    /// The leader of `term` has stepped down, and will never use its lease again.
    Release {
        term: Term,
        successor: Option<NodeId>,
    },
    RequestVote(RequestVote),
    VoteReply(VoteReply),
    /// From a node that hears no leader and cannot stand: is it still a member?
    AskMembers,
    /// Tells a node with no leader who the members are as of this committed entry.
    Members(LogBase),
    /// Only a [stand-in](Holding::LogOnly) sends it, and it is ignored.
    LogTail(LogTail),
    Stop(StopMessage),
    /// Tells a drained follower which members hold a current copy.
    CurrentCopies(Vec<NodeId>),
    /// Follows each [`AppendReply`] of a member whose disk is nearly full.
    ShortOfRoom,
    /// Asks a follower to tell the gateway that it is present. From wire version 6 on.
    ReportPresence {
        gateway: NodeId,
    },
    /// Follows [`Self::ShortOfRoom`] once more entries, or more of a learner's copy, could fill the disk.
    /// From wire version 6 on.
    OutOfRoom,
    /// Tells a leader that does not serve that three voters have run since the sender saw the shard
    /// serve. From wire version 7 on.
    NothingLost,
    /// One [`Self::Report`] for each gateway. From wire version 8 on.
    Reports {
        index: LogIndex,
        gateways: Vec<NodeId>,
    },
    /// One [`Self::ReportPresence`] for each gateway. From wire version 8 on.
    ReportPresences {
        gateways: Vec<NodeId>,
    },
}

impl Rpc {
    /// The size of the entries or rows that it carries.
    pub fn load_bytes(&self) -> u64 {
        match self {
            Self::AppendEntries(AppendEntries {
                kind: AppendKind::Entries { entries, .. },
                ..
            })
            | Self::LogTail(LogTail { entries, .. }) => entries.iter().map(LogEntry::bytes).sum(),
            Self::AppendEntries(AppendEntries { kind: AppendKind::Copy(_, piece), .. }) => {
                piece.entries.iter().map(LogEntry::bytes).sum::<u64>() + piece.rows.len() as u64
            }
            _ => 0,
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::AppendEntries(AppendEntries { kind: AppendKind::Entries { .. }, .. })
            | Self::Report { .. }
            | Self::Reports { .. }
            | Self::LogTail(_) => Priority::Request,
            Self::AppendEntries(AppendEntries { kind: AppendKind::Copy(..), .. }) => Priority::Bulk,
            _ => Priority::Lease,
        }
    }
}

/// From a leader to a follower. Whatever its kind, it asks for a new promise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendEntries {
    pub promise: PromiseLength,
    pub commit: LogIndex,
    /// The commit again. A follower of release 0.4.0 drops no log after it.
    pub backed: LogIndex,
    /// Every member has the log through here, so nobody need keep it in memory.
    pub floor: LogIndex,
    /// A member that is catching up needs the log after here, from whoever leads next too.
    pub needed: Option<LogIndex>,
    /// Whether the leader holds its lease, and can commit.
    pub serves: bool,
    /// Whether the leader has lately heard this follower, which cannot tell by itself.
    pub hears: bool,
    /// Whether the leader finds that this follower's node limps.
    pub limps: bool,
    /// Whether the follower is being sent a copy. Only release 0.4.0 reads it.
    pub copies: bool,
    pub kind: AppendKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AppendKind {
    /// Acknowledged at once.
    Heartbeat,
    /// Only brings the new commit index, and is not acknowledged.
    Commit,
    /// Acknowledged once synced. With no entries it asks whether the earlier ones arrived.
    Entries {
        prev: LogPosition,
        entries: Vec<LogEntry>,
    },
    Copy(Pass, Box<Piece>),
    /// Only a [stand-in](Holding::LogOnly) is sent it, and it is ignored.
    StandIn(LogBase),
}

impl AppendKind {
    /// Whether it is answered without delay.
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Heartbeat | Self::Entries { .. })
    }
}

/// A follower's whole state, so only the latest matters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendReply {
    /// What it promised in answer to the leader's latest message.
    pub grant: LeaseGrant,
    pub confirmed: bool,
    pub draining: bool,
    pub limping: bool,
    pub has: FollowerHas,
    /// It has dropped a piece of this pass, and is ready for that to come again.
    pub missed: Option<Pass>,
}

/// Refuses the append that was sent at `sent`, because the log lacks its `prev`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AppendReject {
    pub prev: LogIndex,
    /// The logs may agree through here.
    pub hint: LogIndex,
    pub sent: Instant,
}

/// What a member has of the shard's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holding {
    /// Nothing, and no idea of what it had: the member is new, or its disk was lost.
    #[default]
    Blank,
    /// Part of a copy. Its log holds only entries that were committed without it.
    Partial,
    Whole,
    /// Nothing, since it was removed. It too votes as if its log ended at the base, which is
    /// after its removal, and so it vetoes any recovery of the membership that it left.
    Tombstone,
    /// The log, but at most part of the rows. Releases before 0.3.0 made such *stand-ins*, and this
    /// one empties its own as it starts.
    LogOnly,
}

/// What a follower has of the shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FollowerHas {
    /// The leader's log, synced through here.
    Log(LogIndex),
    Part(Box<CopyCursor>),
    /// Both, as a stand-in has. It counts as `Part`.
    LogAndPart(LogIndex, Box<CopyCursor>),
    Nothing,
}

impl FollowerHas {
    pub fn holding(&self) -> Holding {
        match self {
            Self::Log(_) => Holding::Whole,
            Self::Part(_) => Holding::Partial,
            Self::LogAndPart(..) => Holding::LogOnly,
            Self::Nothing => Holding::Blank,
        }
    }

    pub fn cursor(&self) -> Option<&CopyCursor> {
        if let Self::Part(cursor) | Self::LogAndPart(_, cursor) = self {
            Some(cursor)
        } else {
            None
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestVote {
    pub round: VoteRound,
    pub last: LogPosition,
    pub confirmed: bool,
    /// It knows that its latest membership is committed.
    pub is_settled: bool,
    /// No leader of this term or an earlier one has a lease.
    pub released: Term,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoteRound {
    /// Would you vote for me? It changes nothing, so a member that is cut off disturbs nobody.
    PreVote,
    Vote,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VoteReply {
    pub round: VoteRound,
    /// A candidate that came back with an old disk may stand again in the same term.
    pub candidate: Incarnation,
    pub granted: bool,
    /// It was given when the voter's promise ended, and follows a refusal of the same pre-vote.
    pub is_deferred: bool,
    pub trust: Trust,
}

/// How far a member's vote can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    Confirmed,
    /// Its disk may be old.
    Unconfirmed,
    /// It has lost or dropped its log since it was last confirmed.
    Blank,
}

/// Part of a stand-in's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogTail {
    pub prev: LogPosition,
    pub entries: Vec<LogEntry>,
    /// Where the whole of that log ends.
    pub last: LogPosition,
}

/// An attester's random name for one stop. Only the disk that was stopped can hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopReceipt(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StopMessage {
    Stopping {
        voters: Vec<NodeId>,
    },
    /// The receipt is for the stop of this incarnation.
    Attested(Incarnation, StopReceipt),
    Resuming(StopReceipt),
    Vouched(Incarnation),
    /// Asks whether those who vouch may have been declared lost.
    Seconding {
        voters: Vec<NodeId>,
    },
    /// At most one of them has, as far as the sender knows. For this incarnation.
    Seconded(Incarnation),
    /// The sender still takes part, but is about to fall silent.
    Leaving,
    /// The sender will begin no change of voters that needs this incarnation, and knows of none
    /// that is open. The membership that it has is committed at this index.
    Noted(Incarnation, LogIndex),
}

/// Names one entry of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryId {
    pub shard: ShardId,
    pub term: Term,
    pub index: LogIndex,
}

/// What a provisional reply waits for: a quorum of `voters` that have synced `entry`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Condition {
    pub entry: EntryId,
    /// It made the entry, is confirmed, and has synced it. No entry has index 0, which asks for none.
    pub leader: NodeId,
    /// In five sites. The leader needs no other quorum than one of these.
    pub voters: [NodeId; MEMBERS],
}

/// A message of the term's leader found a member confirmed, and still in that term.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TermPresence {
    pub shard: ShardId,
    pub term: Term,
    /// The stamp of that message. It serves only to order the leader's messages.
    pub asked_at: Instant,
}

/// From a member to a gateway. It holds for every earlier entry or message of the term too.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CommitNews {
    /// The member was confirmed, and still in the entry's term, when it had synced the entry.
    Synced { entry: EntryId, member: NodeId },
    /// From the leader. Unless it `is_awaited`, the gateway has most likely heard enough already.
    Committed { entry: EntryId, is_awaited: bool },
    /// From a follower. From wire version 6 on.
    Present { presence: TermPresence, member: NodeId },
    /// From the leader, as [`Self::Committed`] is. From wire version 6 on.
    QuorumPresent { presence: TermPresence, is_awaited: bool },
}

impl CommitNews {
    /// Whether a gateway is known to have no other way to its answer.
    pub fn is_awaited(self) -> bool {
        matches!(
            self,
            Self::Committed { is_awaited: true, .. } | Self::QuorumPresent { is_awaited: true, .. }
        )
    }

    /// How long it may wait for a packet to ride on.
    pub fn max_delay(self) -> Duration {
        match self {
            Self::Committed { is_awaited: false, .. }
            | Self::QuorumPresent { is_awaited: false, .. } => NEWS_DELAY,
            _ => Duration::ZERO,
        }
    }
}
