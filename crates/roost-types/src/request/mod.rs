//! What a client asks of an object, and what comes back.

mod admin;
mod age;
mod encoding;
mod key_scope;
mod postponed;
mod route_call;

use std::borrow::Cow;
use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Call, Caller, Claims, DeployNumber, Failure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::admin::{
    FailedOrder, FileId, ObjectPage, PageNumber, ReplacementStep, ReplacementTerms, TimerChoice,
};
pub use self::age::{LONG_PAUSE, STAMP_LIFE, SendTime, TIME_TOLERANCE, is_fresh, is_long_pause};
pub use self::route_call::RouteCall;
use crate::ids::{
    ChannelSeq, Incarnation, MoveNumber, NodeId, ObjectKey, ShardId, SiteId, Version,
};
use crate::prefetch::prefetch;
use crate::rows::row_cost;
use crate::time::Timestamp;
use crate::trace::TraceId;

/// `encoding` says which of its parts are sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub object: ObjectKey,
    pub operation: Operation,
    pub caller: Caller,
    /// Only a user's write has them, from wire version 8 on. No other request's answer depends on them.
    pub claims: Option<Claims>,
    pub key: Option<IdempotencyKey>,
    /// Only a keyed call by a route's handler has it, from wire version 9 on.
    pub route: Option<Box<RouteCall>>,
    /// Where to put the object if this request creates it. The default is the caller's site.
    pub birth_site: Option<SiteId>,
    /// Boxed, since most requests have none.
    pub trace: Option<Box<TraceId>>,
    /// For its gateway, which takes a write without it as just sent.
    pub sent: Option<SendTime>,
    /// For its gateway too. A backup has the write after all that its client had been told by then.
    pub client_stamp: Option<Timestamp>,
    /// For its gateway too.
    pub rank: Rank,
}

/// The order in which a gateway serves calls when it cannot serve them all, from the last to the first.
/// It follows from the method's priority, and from whether the caller's work is under way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Rank {
    Low,
    #[default]
    New,
    UnderWay,
    High,
    HighUnderWay,
}

impl Rank {
    pub const ALL: [Self; 5] =
        [Self::Low, Self::New, Self::UnderWay, Self::High, Self::HighUnderWay];

    /// How long its calls may wait in a queue that stands. So the highest rank that is being refused
    /// sets the queue's length, and those above it pass.
    pub const fn allowed_wait(self) -> Duration {
        Duration::from_millis(match self {
            Self::Low => 10,
            Self::New => 20,
            Self::UnderWay => 40,
            Self::High => 200,
            Self::HighUnderWay => 400,
        })
    }
}

impl Request {
    /// With nothing that is optional.
    pub fn new(object: ObjectKey, operation: Operation, caller: Caller) -> Self {
        Self {
            object,
            operation,
            caller,
            claims: None,
            key: None,
            route: None,
            birth_site: None,
            trace: None,
            sent: None,
            client_stamp: None,
            rank: Rank::New,
        }
    }

    /// Asks for the parts that lie elsewhere in memory, which another thread has most likely written.
    #[inline]
    pub fn prefetch_parts(&self) {
        if let Some(Call { method, args }) = self.operation.call() {
            prefetch(method.as_bytes(), 1);
            prefetch(&args[..], 1);
        }
        self.key.iter().for_each(|key| prefetch(key.text.as_bytes(), 1));
    }

    /// The size of those of its parts that can be large.
    pub fn payload_bytes(&self) -> usize {
        self.operation.payload_bytes() + self.claims.as_ref().map_or(0, |it| it.json().len())
    }

    pub fn flow(&self) -> Flow {
        Flow(match &self.caller {
            Caller::User(name) => xxh3_64(name.as_bytes()),
            Caller::Server(name) => {
                let read = self.operation.call().filter(|_| !self.operation.writes());
                let seed = read.map_or(1, |call| xxh3_64(call.method.as_bytes()));
                xxh3_64_with_seed(key_scope::without_scope(name).as_bytes(), seed)
            }
            Caller::Object(_) | Caller::Itself => 0,
        })
    }
}

/// Requests that get one share of a busy object's time: those of one user. A server speaks for many
/// users, so it has a flow for each method that it reads, and one for all its writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Flow(u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// A linearizable call of a read-only method.
    Read(Call),
    /// A call of a read-only method that a copy may answer, from `min_version` or later.
    SnapshotRead {
        call: Call,
        min_version: Version,
    },
    Write(Call),
    Delete,
    /// Answered once the object is where the placement wants it.
    Place(Placement),
    /// Answered with the JSON of an `Inspection`.
    Inspect,
    Import(Box<ObjectPage>, PageNumber, FileId),
    Failed(FailedOrder),
    /// From wire version 6 on.
    Replace(Box<ReplacementStep>),
    /// Runs nothing. Answered as the write of this call under the request's key was, or with
    /// `NoSuchMethod`, which no key keeps, if there was none. From wire version 7 on.
    Recall(Call),
    /// An admin's delete of what keeps an import from ending, which a shut tenant's owners take. Its
    /// key's record is that of a plain one. From wire version 8 on.
    DeleteForImport,
}

impl Operation {
    /// Whether running it twice could differ from running it once.
    pub fn writes(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Place(_) | Self::Import(..))
            || self.deletes()
            || matches!(self, Self::Failed(order) if order.writes())
            || matches!(self, Self::Replace(step) if !matches!(**step, ReplacementStep::Check(_)))
    }

    pub fn deletes(&self) -> bool {
        matches!(self, Self::Delete | Self::DeleteForImport)
    }

    /// The rows that it brings from a backup, if it is a page of one.
    pub fn backup_rows(&self) -> Option<&[(Bytes, Bytes)]> {
        match self {
            Self::Import(page, ..) => Some(&page.rows),
            Self::Replace(step) => match &**step {
                ReplacementStep::Stage(_, rows) => Some(rows),
                ReplacementStep::Check(_) | ReplacementStep::Commit(..) => None,
            },
            _ => None,
        }
    }

    pub fn payload_bytes(&self) -> usize {
        match self.backup_rows() {
            Some(rows) => rows.iter().map(|(row, value)| row_cost(row, Some(value))).sum(),
            None => self.named_call().map_or(0, |call| call.args.len()),
        }
    }

    /// The call that it runs or recalls.
    pub fn named_call(&self) -> Option<&Call> {
        if let Self::Recall(call) = self { Some(call) } else { self.call() }
    }

    /// The method that it runs, if any.
    pub fn call(&self) -> Option<&Call> {
        match self {
            Self::Read(call) | Self::SnapshotRead { call, .. } | Self::Write(call) => Some(call),
            _ => None,
        }
    }
}

/// A change to where an object may be. Whatever is `None` stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub site: Option<SiteId>,
    pub pin: Option<bool>,
    /// The only sites that may hold a copy. Empty lifts the confinement.
    pub confine: Option<Vec<SiteId>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    pub text: String,
    /// A higher number reuses the key for a new write, so a session needs only one record.
    pub sequence: u64,
}

impl IdempotencyKey {
    /// What tells it from other keys. The IETF's draft writes a key as a quoted string, and most
    /// clients write it bare, so `"k1"` and `k1` have one name. A key that is quoted twice keeps
    /// its quotes, since release 0.1.0 stored `k1` under the name `"k1"`.
    pub fn name(&self) -> Cow<'_, str> {
        name_of(&self.text)
    }

    /// As [`Self::name`], without the padding that HTTP/1.1 drops and other protocols keep.
    pub fn trimmed_name(&self) -> Cow<'_, str> {
        name_of(self.text.trim_matches([' ', '\t']))
    }
}

fn name_of(text: &str) -> Cow<'_, str> {
    unquoted(text).filter(|name| unquoted(name).is_none()).map_or(Cow::Borrowed(text), Cow::Owned)
}

/// `None` unless all of `text` is one quoted string, with only `\"` and `\\` for escapes.
fn unquoted(text: &str) -> Option<String> {
    let mut characters = text.strip_prefix('"')?.strip_suffix('"')?.chars();
    let mut content = String::with_capacity(text.len());
    while let Some(character) = characters.next() {
        content.push(match character {
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            '"' => return None,
            plain => plain,
        });
    }
    Some(content)
}

/// What an object said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// JSON on success.
    pub result: Result<Bytes, Failure>,
    pub version: Version,
}

impl Answer {
    /// Tells apart what two builds answer at one version.
    pub fn digest(&self) -> u64 {
        match &self.result {
            Ok(json) => roost_api::unordered::digest(json),
            Err(failure) => xxh3_64_with_seed(&crate::codec::encode(failure), 1),
        }
    }
}

/// Why a request got no answer from its object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Problem {
    Overloaded,
    /// No owner answered in time.
    Unavailable,
    /// The idempotency key was first used with another method or other arguments.
    KeyReused,
    /// The key has moved on to a higher sequence number, and this write's answer is forgotten.
    KeySuperseded,
    /// The owner's build of the app lacks the class or the method, or the object's schema.
    OldBuild,
    /// The key was used in a trusted call under wire version 4, which does not say for whom.
    KeyAmbiguous,
    /// This try did nothing, since its client's stamp is too far from this time. Only a gateway says
    /// so, and only to its client.
    StaleStamp(Timestamp),
    /// The write would add data, and its shard's disks are nearly full.
    DiskFull,
    /// The call has crashed a node, or an operator has blocked it. From wire version 6 on.
    Blocked,
    /// The call began, and the callback that was to answer it has been dropped. From wire version 6 on.
    CallbackDropped,
    /// The object has been past its deadline for some time. From wire version 8 on.
    Closing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// No try of the request was applied, and none ever will be.
    NotApplied,
    Unknown,
}

/// What a gateway answers its client.
#[derive(Clone, Debug)]
pub struct Response {
    pub answer: Result<Answer, (Problem, Outcome)>,
    /// The answer is a failure, but an earlier run of the call was postponed, and its changes stand.
    pub failed_after_changes: bool,
    pub owner: Option<SiteId>,
    /// Only an owner's answer to a snapshot read says this.
    pub read_by: Option<ProcessId>,
    pub timing: Timing,
}

impl Response {
    /// For a request that got no answer from its object.
    pub fn failed(problem: Problem, outcome: Outcome) -> Self {
        Self {
            answer: Err((problem, outcome)),
            failed_after_changes: false,
            owner: None,
            read_by: None,
            timing: Timing::default(),
        }
    }
}

/// Where a request's time went at the node that answered it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    pub queue: Duration,
    pub turn: Duration,
    pub commit: Duration,
    /// For another object or an effect. The gateway learns it from the verdicts.
    #[serde(skip)]
    pub wait: Duration,
}

/// One try of a request, on its way from a gateway to the owner.
///
/// A shard that the object has left may pass it on. It is still one try, with one [`Reply`] at
/// most.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub request: Request,
    pub reply_to: ReplyTo,
    /// On every write. Without an idempotency key it is the same on each try. With one, its
    /// stamp is its [`SendTime`], and its nonce is the gateway's own time. Wire version 5 sends 0 for
    /// that, and ignores it.
    pub attempt: Option<AttemptId>,
    /// An earlier try may still run. So even a refusal is recorded, and this one does not count as
    /// demand.
    pub has_open_try: bool,
    /// From the [`Location`] that the try was sent to.
    pub via: Option<Via>,
    /// How often shards have passed it on.
    pub forwards: u8,
    /// A node on its way saw that the object's shard in the gateway's site could commit, so the
    /// object may be sent there unasked. That node, a member, found no stamp far from its own time.
    pub site_commits: bool,
    /// It went to the registrar by a troubled link, so that is further away than the map says.
    pub is_delayed: bool,
}

impl Delivery {
    /// The only try of its request, before anything is known of its way.
    pub fn first(request: Request, reply_to: ReplyTo) -> Self {
        Self {
            request,
            reply_to,
            attempt: None,
            has_open_try: false,
            via: None,
            forwards: 0,
            site_commits: false,
            is_delayed: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyTo {
    pub gateway: NodeId,
    /// The gateway's name for the try. It must not repeat across the gateway's restarts.
    pub try_id: u64,
}

/// A request's tries are numbered within it by this many low bits of their ids.
pub const TRY_BITS: u32 = 6;

/// Lets an owner apply a write once, however many tries arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// The gateway's time, in its [`Era`](crate::time::Era). It decides only when the id may be forgotten.
    pub stamp: Timestamp,
    /// Counts up from a random start in each incarnation of a gateway.
    pub nonce: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    pub try_id: u64,
    pub verdict: Verdict,
    pub timing: Timing,
}

/// What became of one try.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    Answered {
        answer: Answer,
        /// The answer is committed against the key or attempt id, so it holds for every try.
        /// If not, this try changed nothing, but another still may.
        recorded: bool,
        /// `None` if the object does not exist.
        location: Option<Location>,
    },
    /// This try was not applied. The object is, or was, there; with `None`, ask its registrar.
    Elsewhere(Option<Location>),
    /// This try was not applied, since the node does not lead the shard. It names who might.
    NotLeader { shard: ShardId, leader: Option<NodeId> },
    /// This try was not applied, since its stamp is too far from the shard's time to tell it
    /// from a repeat. If no other try can have run, stamp it anew with that time.
    BadStamp { shard_time: Timestamp },
    /// This try was not applied.
    Declined(Problem),
    /// This try was not applied, since its flow wants more than its share of the object's time.
    OverShare,
    /// The leader lost its place before this try's turn was committed, and it may yet be. Or the
    /// turn changed something, and postponed the call or left it to a callback that has yet to run.
    Unknown { shard: ShardId },
    /// Takes the place of `Answered` for a snapshot read, from wire version 6 on.
    ReadBy { answer: Answer, location: Option<Location>, process: ProcessId },
    /// A recorded `Answered` that has waited for a callback. From wire version 6 on, as is the next.
    AnsweredAfter { answer: Answer, location: Option<Location>, wait: Duration },
    /// The turn postponed the call: `Unknown` if it changed something, and otherwise `Declined`.
    Postponed { shard: ShardId, has_changed: bool },
}

impl Verdict {
    /// The verdict as it would be if it told of no wait, and how long this try waited if the call has to.
    pub fn split_wait(self) -> (Self, Option<Duration>) {
        match self {
            Self::AnsweredAfter { answer, location, wait } => {
                (Self::Answered { answer, recorded: true, location }, Some(wait))
            }
            Self::Postponed { shard, has_changed: true } => {
                (Self::Unknown { shard }, Some(Duration::ZERO))
            }
            Self::Postponed { .. } => (Self::Declined(Problem::Unavailable), Some(Duration::ZERO)),
            other => (other, None),
        }
    }

    /// The verdict as it would be if it named no process, and the process.
    pub fn split_process(self) -> (Self, Option<ProcessId>) {
        let Self::ReadBy { answer, location, process } = self else { return (self, None) };
        (Self::Answered { answer, recorded: false, location }, Some(process))
    }
}

/// Names one run of a node, and any deploy that it answered with. Two answers under one name are
/// from the same code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId {
    run: u64,
    pub deploy: DeployNumber,
}

impl ProcessId {
    pub fn new(incarnation: Incarnation, deploy: DeployNumber) -> Self {
        Self { run: incarnation.0 as u64, deploy }
    }
}

/// Where an object is or was: a hint, never authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    pub shard: ShardId,
    pub move_number: MoveNumber,
    /// Set while the object may still be on its way there.
    pub via: Option<Via>,
}

/// The channel record that carries an object. A request that outruns it waits for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Via {
    pub from: ShardId,
    pub seq: ChannelSeq,
}
