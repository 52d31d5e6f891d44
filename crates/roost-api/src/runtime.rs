//! The contract between classes and whatever hosts them: a node, the simulator or a test.
//!
//! A turn reads rows and returns what it would change. It touches nothing itself, so the host
//! makes a turn atomic by keeping all of its changes or none.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use crate::claims::Claims;
use crate::json_text::Members;
pub use crate::row_changes::{RowChanges, RowValue};

/// Timers that have set each other for now so many times have run away. That is ten seconds or more in
/// which their object has answered no call.
pub const LONGEST_CHAIN: u32 = 1_000_000;

/// The name of the server that a method sees behind a route's trusted call.
pub const TRUSTED_CALLER: &str = "edge";

/// Milliseconds since the Unix epoch.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    JsonSchema,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// The time from `earlier` to this, or zero if that is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl std::ops::Add<Duration> for Timestamp {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_millis().try_into().unwrap_or(u64::MAX)))
    }
}

/// How many attempts at one of a tenant's effects a node may run, and begin in a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EffectLimits {
    pub at_once: Option<std::num::NonZeroU32>,
    pub per_second: Option<std::num::NonZeroU32>,
}

/// A tenant's classes, with their types erased.
pub trait Classes: Send + Sync {
    fn class(&self, name: &str) -> Option<&ClassInfo>;

    /// Runs one turn. A panic in the handler is caught and returned as [`Failure::Panicked`].
    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure>;

    /// Whether the caller passes the checks that a turn begins with. Those who do may share the answer of
    /// a read. Classes that cannot tell leave it to the owner's turn.
    fn admits(&self, _object: (&str, &str), _call: &Call, _asker: (&Caller, &Claims)) -> bool {
        false
    }

    /// How long one attempt at the effect may take.
    fn effect_timeout(&self, _name: &str) -> Duration {
        crate::limits::DEFAULT_EFFECT_TIMEOUT
    }

    fn effect_limits(&self, _name: &str) -> EffectLimits {
        EffectLimits::default()
    }

    /// The longest `expire_after` that an earlier deploy has given the object since it was `written`.
    /// [`Duration::MAX`] is for ever.
    fn longest_span_since(&self, _class: &str, _id: &str, _written: Timestamp) -> Duration {
        Duration::ZERO
    }

    /// The latest deploy that the host has loaded. It never falls while the host runs.
    fn latest_deploy(&self) -> DeployNumber {
        DeployNumber::NONE
    }

    /// Rises whenever [`Self::release_of`] changes: with each deploy, and with each release that loads late.
    fn revision(&self) -> u64 {
        self.latest_deploy().0
    }

    /// The code that the latest deploy gives the object, unless that is compiled in. It may lack the class.
    fn release_of(&self, _tenant: &str, _class: &str, _id: &str) -> Option<Release> {
        None
    }
}

/// Orders a cluster's deploys. A rollback is a deploy too, so it has a higher number.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DeployNumber(pub u64);

impl DeployNumber {
    pub const NONE: Self = Self(0);
}

/// Deployed classes, which stay as they are whatever is deployed later.
#[derive(Clone)]
pub struct Release {
    /// The deploy that chose them.
    pub deploy: DeployNumber,
    pub classes: Arc<dyn Classes>,
}

#[derive(Clone, Debug)]
pub struct ClassInfo {
    pub name: &'static str,
    pub schema: u32,
    /// An object that no turn has written for this long is deleted.
    pub expire_after: Option<Duration>,
    pub methods: Vec<MethodInfo>,
}

impl ClassInfo {
    pub fn method(&self, name: &str) -> Option<&MethodInfo> {
        self.methods.iter().find(|method| method.name == name)
    }
}

#[derive(Clone, Debug)]
pub struct MethodInfo {
    pub name: &'static str,
    pub read_only: bool,
    pub access: Access,
    /// How long an idempotency key is remembered.
    pub key_lifetime: Duration,
    pub kind: MethodKind,
    pub priority: Priority,
}

/// Which calls a node serves first when it cannot serve them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Priority {
    Low,
    #[default]
    Normal,
    High,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MethodKind {
    Plain,
    /// It may broadcast, and stores nothing.
    Transient,
    /// To watch it is to listen to the events that are broadcast under its name.
    Topic,
    /// To watch it is to be present. It runs as a visitor joins, and `on_leave` once they have left.
    Join {
        on_leave: &'static str,
    },
    /// Roost's own, which keeps count of the visitors.
    Presence,
    /// Roost's own, which keeps the timers of scheduled methods.
    Schedule,
}

/// The least trusted caller that a method admits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Timers, messages and effect results only.
    Internal,
    Servers,
    Users,
    /// Those with no token too. Only a read-only method has it.
    Anyone,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Caller {
    /// The holder of a server token, by that token's subject. Empty where tokens are off.
    Server(String),
    User(String),
    Object(Address),
    /// One of the object's own timers or effects.
    Itself,
}

impl Caller {
    /// Stands for all who have no token, since no token's subject is empty. Together they get one user's
    /// share of a busy object. No handler sees it: they can only read.
    #[doc(hidden)]
    pub const VISITOR: Self = Self::User(String::new());

    #[doc(hidden)]
    pub fn is_visitor(&self) -> bool {
        matches!(self, Self::User(name) if name.is_empty())
    }
}

/// An object of the same tenant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    pub class: String,
    pub id: String,
}

/// One object's stored state, as of the start of a turn.
pub trait Rows: Send + Sync {
    fn get(&self, key: &[u8]) -> Option<Bytes>;

    /// A hint that the key may soon be read. It changes no result.
    #[doc(hidden)]
    fn prefetch(&self, _key: &[u8]) {}

    /// Says that the turn has read the time. One that is refused returns no changes to say so.
    #[doc(hidden)]
    fn note_time_read(&self) {}

    /// Whether [`Self::note_members_used`] is of any use.
    #[doc(hidden)]
    fn notes_members(&self) -> bool {
        false
    }

    /// Says that of what one `get` of this row gave, the turn has used only these members.
    #[doc(hidden)]
    fn note_members_used(&self, _key: &[u8], _members: &[&str]) {}

    /// Says that the turn fails since its migration did. One that is only too long fails as a missing method.
    #[doc(hidden)]
    fn note_unmigrated(&self) {}

    /// If the turn is to run the next step of a long migration, and not its call. It then ends as
    /// [`Ending::Postponed`] while there are more.
    #[doc(hidden)]
    fn paused_migration(&self) -> Option<&PausedMigration> {
        None
    }

    /// The first `limit` rows of the range, taken in `direction`.
    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)>;

    /// An ascending scan that may stop early, rather than pass a long run of removed rows.
    fn stride(&self, range: KeyRange<'_>, limit: usize) -> Stride {
        Stride::of(self.scan(range, Direction::Ascending, limit), limit)
    }

    fn tenant(&self) -> &str {
        "default"
    }

    /// Sets the object apart from those of its name in other tenants and clusters.
    fn nonce(&self) -> u64 {
        0
    }

    /// See `Turn::lives`.
    fn lives(&self) -> Vec<u64> {
        vec![0]
    }

    /// See `Turn::is_restored_since_0_4`.
    fn is_restored_since_0_4(&self) -> bool {
        false
    }

    /// Rises whenever the cluster may have lost acknowledged writes, whose versions then come again.
    fn recoveries(&self) -> u64 {
        0
    }

    /// See `Turn::is_put_back`.
    fn is_put_back(&self) -> bool {
        false
    }

    /// See `Turn::restored_from`.
    fn restored_from(&self) -> Option<u64> {
        None
    }

    /// The call of the timer with that name, even if it has failed and waits for its next try.
    #[doc(hidden)]
    fn timer(&self, _name: &str) -> Option<Call> {
        None
    }

    /// Until then, gateways may have visits that a delete or a put-back has made the object forget.
    #[doc(hidden)]
    fn lacks_visits_until(&self) -> Timestamp {
        Timestamp(0)
    }
}

/// What a long migration keeps between two of its steps. Dropping it gives the migration up.
#[derive(Default)]
pub struct PausedMigration(Mutex<Option<Box<dyn Any + Send>>>);

impl PausedMigration {
    /// `None` before its first step.
    pub fn take<T: Any>(&self) -> Option<T> {
        Some(*self.0.lock().unwrap_or_else(PoisonError::into_inner).take()?.downcast().ok()?)
    }

    pub fn keep(&self, state: impl Any + Send) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(Box::new(state));
    }
}

/// The start of a range of rows.
#[derive(Default)]
pub struct Stride {
    pub rows: Vec<(Bytes, Bytes)>,
    /// The key after which to go on, unless the range is known to have no more.
    pub more_after: Option<Bytes>,
}

impl Stride {
    pub fn of(rows: Vec<(Bytes, Bytes)>, limit: usize) -> Self {
        let last = rows.last().filter(|_| rows.len() == limit);
        Self { more_after: last.map(|(key, _)| key.clone()), rows }
    }
}

pub type KeyRange<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Ascending,
    Descending,
}

/// A method's name and its arguments as JSON.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Call {
    pub method: String,
    pub args: Bytes,
}

pub struct Invocation<'a> {
    pub class: &'a str,
    pub id: &'a str,
    pub call: &'a Call,
    pub caller: &'a Caller,
    /// A user's, if they have come with the call. A gateway checks those of a read, and sends none.
    pub claims: Option<&'a Claims>,
    /// Never earlier than the object's last write. Read-only methods do not see it.
    pub time: Timestamp,
    /// Of `rows`. Read-only methods do not see it, so a watch need not run at each one.
    pub version: u64,
    /// The schema that `rows` follow, or `None` for an empty object. Older rows are migrated
    /// first, so even a read-only method may return changes. Newer rows fail the turn.
    pub schema: Option<u32>,
    pub rows: Arc<dyn Rows>,
}

#[derive(Debug)]
pub struct Completion {
    /// JSON.
    pub result: Bytes,
    pub changes: Changes,
    pub ending: Ending,
}

/// What the caller of a turn that succeeded is to hear.
#[derive(Debug, PartialEq, Eq)]
pub enum Ending {
    /// The completion's `result`.
    Result,
    /// The same, from a transient method, so it need not be recorded under a key.
    Transient,
    /// The same, and the caller's gateway is to get the method's events for a while.
    Listening,
    /// Nothing yet: the call is to run again.
    Postponed,
    /// What the callback of [`Changes::answered_by`] says.
    Later,
    /// A callback's refusal, which keeps its changes.
    Refusal(Box<Failure>),
    /// Why a callback would misread the result. It is looked for only in the turn of a message.
    UnfitAsReply(Box<Failure>),
}

/// One of a turn's messages or effects, by its place among those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartedWork {
    Message(u32),
    Effect(u32),
}

impl Completion {
    /// Fails the turn if a callback awaits its result, and would misread it.
    pub fn checked(self, is_awaited: bool) -> Result<Self, Failure> {
        match self.ending {
            Ending::UnfitAsReply(why) if is_awaited => Err(*why),
            _ => Ok(self),
        }
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// Drops all rows and timers before the other changes take effect.
    pub delete: bool,
    pub rows: RowChanges,
    /// By name. `None` cancels the timer.
    pub timers: BTreeMap<String, Option<Timer>>,
    pub messages: Vec<Message>,
    pub effects: Vec<Effect>,
    /// They are not stored, and by themselves raise no version. A `Vec` would be larger, and every
    /// turn moves this several times.
    pub events: Box<[Event]>,
    /// The work whose callback answers the turn's caller.
    pub answered_by: Option<StartedWork>,
    /// The method itself stored nothing, so the turn is no write as far as expiry goes.
    pub only_migrates: bool,
    /// Its timer is a schedule's, and its message a scheduled call. It too is no write as far as expiry goes.
    pub is_of_schedule: bool,
    /// The method asked for the time, so what it stores may be wrong if that was late.
    pub reads_time: bool,
}

impl Changes {
    #[inline]
    pub fn is_empty(&self) -> bool {
        !self.stores() && self.events.is_empty()
    }

    /// Whether they raise the version of an object that has data.
    #[inline]
    pub fn stores(&self) -> bool {
        let Self {
            delete,
            rows,
            timers,
            messages,
            effects,
            events: _,
            answered_by: _,
            only_migrates: _,
            is_of_schedule: _,
            reads_time: _,
        } = self;
        let edits = *delete || !rows.is_empty() || !timers.is_empty();
        edits || !messages.is_empty() || !effects.is_empty()
    }

    /// When the timer `name` is to make `call` again, if that is all that changes.
    pub fn only_repeats(&self, name: &str, call: &Call) -> Option<Timestamp> {
        let Self { delete, rows, timers, messages, effects, .. } = self;
        let is_idle = !delete && rows.is_empty() && messages.is_empty() && effects.is_empty();
        let next = timers.get(name)?.as_ref()?;
        (is_idle && timers.len() == 1 && next.call == *call).then_some(next.at)
    }

    /// Whether they set a row or a timer, which makes an empty object exist.
    pub fn fills(&self) -> bool {
        self.rows.sets_any() || self.timers.values().any(Option::is_some)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// The name of a method.
    pub topic: String,
    pub json: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timer {
    pub at: Timestamp,
    pub call: Call,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub to: Address,
    pub call: Call,
    pub reply: Option<Callback>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    pub name: String,
    /// JSON.
    pub args: Bytes,
    /// After this many failures the effect is marked failed and `then` hears of it.
    pub max_attempts: u32,
    pub then: Option<Callback>,
}

/// The method that receives a message's reply or an effect's result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Callback {
    pub method: String,
    /// The method's other arguments, as a JSON object.
    pub context: Bytes,
}

impl Callback {
    /// The call that delivers `outcome`, which is JSON on success.
    pub fn call(&self, outcome: Result<&[u8], &Failure>) -> Call {
        let outcome = match outcome {
            Ok(json) => Members::default().with_json("Ok", json),
            Err(failure) => Members::default().with("Err", failure),
        };
        let args = Members::reopen(&self.context).with_json("outcome", &outcome.close());
        Call { method: self.method.clone(), args: args.close() }
    }
}

/// A value that a build has left in an object.
pub enum StoredJson {
    Row {
        class: String,
        schema: u32,
        key: Bytes,
        json: Bytes,
    },
    /// A timer, a message or a callback, for an object of that class.
    Call {
        class: String,
        call: Call,
    },
    Effect(Effect),
}

/// Why a turn changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Failure {
    #[error("{detail}")]
    Refused { code: String, detail: String },
    #[error("no such class or method")]
    NoSuchMethod,
    #[error("{0}")]
    BadArguments(String),
    #[error("{0}")]
    Forbidden(String),
    /// The turn passed one of the [`limits`](crate::limits).
    #[error("{0}")]
    TooLarge(String),
    #[error("{0}")]
    Panicked(String),
}

impl Failure {
    pub fn refused(code: &str, detail: impl Into<String>) -> Self {
        Self::Refused { code: code.to_owned(), detail: detail.into() }
    }

    /// What a callback hears of an effect that has used up its attempts.
    pub fn effect_failed(last_error: impl Into<String>) -> Self {
        Self::refused("effect_failed", last_error)
    }

    /// What an object hears if the callback that was to answer it has been dropped.
    pub fn callback_dropped() -> Self {
        let detail = "the call began, and the callback that was to end it has been dropped";
        Self::refused("callback_dropped", detail)
    }

    /// The code of a refusal.
    pub fn refusal(&self) -> Option<&str> {
        match self {
            Self::Refused { code, .. } => Some(code),
            _ => None,
        }
    }
}

impl Rows for BTreeMap<Bytes, Bytes> {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        BTreeMap::get(self, key).cloned()
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.range::<[u8], _>(range).map(|(key, value)| (key.clone(), value.clone()));
        match direction {
            Direction::Ascending => rows.take(limit).collect(),
            Direction::Descending => rows.rev().take(limit).collect(),
        }
    }
}
