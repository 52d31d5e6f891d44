//! What the members of shards say to each other. Any of it may be lost, repeated or reordered.

use serde::{Deserialize, Serialize};

use super::clean_stop::StopMessage;
use super::ledger::Holding;
use super::log::{Base, Entry, Position};
use super::piece::{Cursor, Piece};
use super::tail::Tail;
use super::timing::{Grant, PromiseLength};
use crate::copier::Pass;
use crate::ids::{Incarnation, LogIndex, NodeId, ShardId, Term};
use crate::io::Priority;
use crate::time::{ClockReport, Instant};

/// All that one node has to tell another at one priority, about every shard that they share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardMessage {
    pub(super) from: Stamp,
    /// The `from` of the last message that the sender got from the receiver.
    pub(super) echo: Option<Stamp>,
    pub(super) clock: ClockReport,
    /// Asks for a message in return, to learn whether the receiver could be a member.
    pub(super) ping: bool,
    pub(super) notes: Vec<Note>,
}

impl ShardMessage {
    /// Whether it may go round a slow link. Elections may not, so that whoever wins one can reach
    /// its quorum directly, and copies are too large to pass through a third site.
    pub fn may_detour(&self) -> bool {
        let elects = |note: &Note| matches!(note.body, Body::Canvass(_) | Body::Ballot(_));
        self.priority() != Priority::Bulk && !self.notes.iter().any(elects)
    }

    /// Whether it will be answered, so that the link's acknowledgement needs no packet of its own.
    pub fn is_question(&self) -> bool {
        self.notes
            .iter()
            .any(|note| matches!(&note.body, Body::Lead(lead) if lead.task.is_question()))
    }

    /// The size of the entries or rows that it carries.
    pub fn load_bytes(&self) -> usize {
        self.notes.iter().map(|note| note.body.load_bytes() as usize).sum()
    }

    /// If it answers a poll, which is done at once: when that was sent, by the `receiver`'s clock.
    pub fn polled_at(&self, receiver: Incarnation) -> Option<Instant> {
        let is_prompt = |ballot: &Ballot| ballot.round == Round::Poll && !ballot.is_deferred;
        let answers = |note: &Note| matches!(&note.body, Body::Ballot(it) if is_prompt(it));
        let echo = self.echo.filter(|echo| echo.incarnation == receiver)?;
        self.notes.iter().any(answers).then_some(echo.at)
    }

    pub fn priority(&self) -> Priority {
        self.notes.first().map_or(Priority::Lease, |note| note.body.priority())
    }
}

/// A moment on the clock of one incarnation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    pub incarnation: Incarnation,
    pub at: Instant,
}

/// What a message says of itself, for each of its notes.
#[derive(Clone, Copy)]
pub struct Sender {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// On the sender's clock.
    pub sent: Instant,
    /// A moment on our own clock, before the message was sent.
    pub sent_after: Option<Instant>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Note {
    pub shard: ShardId,
    /// The sender's.
    pub term: Term,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Lead(Lead),
    Ack(Ack),
    /// Refuses the append that was sent at `sent`, because the log lacks its `prev`. The logs may
    /// agree through `hint`.
    Gap {
        prev: LogIndex,
        hint: LogIndex,
        sent: Instant,
    },
    /// Asks a follower to tell the gateway once it has synced the entry.
    Report {
        index: LogIndex,
        gateway: NodeId,
    },
    /// Tells a leader that the note's term has replaced its own.
    Outdated,
    /// The leader of `term` has stepped down, and will never use its lease again.
    Release {
        term: Term,
        successor: Option<NodeId>,
    },
    Canvass(Canvass),
    Ballot(Ballot),
    /// From a node that hears no leader and cannot stand: is it still a member?
    Enquiry,
    /// Tells a node with no leader who the members are as of this committed entry.
    Members(Base),
    Tail(Tail),
    Stop(StopMessage),
}

impl Body {
    /// The size of the entries or rows that it carries.
    pub fn load_bytes(&self) -> u64 {
        match self {
            Self::Lead(Lead { task: Task::Append { entries, .. }, .. })
            | Self::Tail(Tail { entries, .. }) => entries.iter().map(Entry::bytes).sum(),
            Self::Lead(Lead { task: Task::Copy(_, piece), .. }) => {
                piece.entries.iter().map(Entry::bytes).sum::<u64>() + piece.rows.len() as u64
            }
            _ => 0,
        }
    }

    pub fn priority(&self) -> Priority {
        match self {
            Self::Lead(Lead { task: Task::Append { .. }, .. })
            | Self::Report { .. }
            | Self::Tail(_) => Priority::Request,
            Self::Lead(Lead { task: Task::Copy(..), .. }) => Priority::Bulk,
            _ => Priority::Lease,
        }
    }
}

/// From a leader to a follower. Whatever its task, it asks for a new promise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lead {
    pub promise: PromiseLength,
    pub commit: LogIndex,
    /// Three whole members have synced the log through here.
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
    /// Whether the follower is being sent a copy. A stand-in then applies entries only as pieces
    /// bring them, or its rows would be newer than their pages.
    pub copies: bool,
    pub task: Task,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Acknowledged at once.
    Heartbeat,
    /// Only brings the new commit index, and is not acknowledged.
    Notice,
    /// Acknowledged once synced. With no entries it asks whether the earlier ones arrived.
    Append {
        prev: Position,
        entries: Vec<Entry>,
    },
    Copy(Pass, Box<Piece>),
    /// Has a member that lacks this backed entry, or the rows, take the log from there.
    StandIn(Base),
}

impl Task {
    /// Whether it is answered without delay.
    pub fn is_question(&self) -> bool {
        matches!(self, Self::Heartbeat | Self::Append { .. })
    }
}

/// A follower's whole state, so only the latest matters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ack {
    /// What it promised in answer to the leader's latest message.
    pub grant: Grant,
    pub confirmed: bool,
    pub draining: bool,
    pub limping: bool,
    pub has: Has,
    /// It has dropped a piece of this pass, and is ready for that to come again.
    pub missed: Option<Pass>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Has {
    /// The leader's log, synced through here.
    Log(LogIndex),
    Part(Box<Cursor>),
    /// Both, as a stand-in has.
    LogAndPart(LogIndex, Box<Cursor>),
    Nothing,
}

impl Has {
    pub fn holding(&self) -> Holding {
        match self {
            Self::Log(_) => Holding::Whole,
            Self::Part(_) => Holding::Partial,
            Self::LogAndPart(..) => Holding::LogOnly,
            Self::Nothing => Holding::Blank,
        }
    }

    pub fn cursor(&self) -> Option<&Cursor> {
        if let Self::Part(cursor) | Self::LogAndPart(_, cursor) = self {
            Some(cursor)
        } else {
            None
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Canvass {
    pub round: Round,
    pub last: Position,
    pub confirmed: bool,
    /// It knows that its latest membership is committed.
    pub is_settled: bool,
    /// No leader of this term or an earlier one has a lease.
    pub released: Term,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Round {
    /// Would you vote for me? It changes nothing, so a member that is cut off disturbs nobody.
    Poll,
    Vote,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ballot {
    pub round: Round,
    /// A candidate that came back with an old disk may stand again in the same term.
    pub candidate: Incarnation,
    pub granted: bool,
    /// It was given when the voter's promise ended, and follows a refusal of the same poll.
    pub is_deferred: bool,
    pub standing: Standing,
}

/// How far a member's word can be trusted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Confirmed,
    /// Its disk may be old.
    Unconfirmed,
    /// Its disk is known to be lost.
    Blank,
}
