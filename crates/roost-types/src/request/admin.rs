//! What an operator's request carries to an object.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::ids::Version;
use crate::time::Timestamp;

/// Some of an object's rows. Those that start with `DATA_PREFIX` are the tenant's; the rest are
/// its timers, idempotency records, effects and unsent messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectPage<T = Bytes> {
    pub version: Version,
    /// `None` if the object is empty.
    pub schema: Option<u32>,
    /// The object's time, and the last number that it gave to a task, effect or message.
    pub time: Timestamp,
    pub serial: u64,
    pub first: bool,
    pub last: bool,
    pub rows: Vec<(T, T)>,
}

impl<T> ObjectPage<T> {
    /// The same page with each key and value in another form.
    pub fn recoded<U, E>(&self, recode: impl Fn(&T) -> Result<U, E>) -> Result<ObjectPage<U>, E> {
        let &Self { version, schema, time, serial, first, last, .. } = self;
        let rows = self.rows.iter().map(|(key, value)| Ok((recode(key)?, recode(value)?)));
        let rows = rows.collect::<Result<_, E>>()?;
        Ok(ObjectPage { version, schema, time, serial, first, last, rows })
    }
}

/// A page's place among those that one run of an import sends to its object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageNumber {
    /// Random.
    pub run: u64,
    pub index: u64,
}

impl PageNumber {
    #[must_use]
    pub fn next(self) -> Self {
        Self { index: self.index.saturating_add(1), ..self }
    }
}

/// Each names a piece of work by its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailedOrder {
    /// Answered with the JSON of a `FailedPage`. Ids start at 1.
    List { after: u64 },
    /// Answered with the JSON of a `FailedReport` that has the arguments.
    Show(u64),
    /// Tries it now. An exhausted effect gets all its attempts again.
    Retry(u64),
    /// Ends it. Its callback, if it has one, hears that it failed.
    Discard(u64),
    /// Like `Retry`, but a send that has been refused since it was listed counts as ended. It needs wire 7.
    RetryUnlessRefused(u64),
}

impl FailedOrder {
    pub fn writes(self) -> bool {
        matches!(self, Self::Retry(_) | Self::Discard(_) | Self::RetryUnlessRefused(_))
    }
}

/// Names an export, and so is the same in every import of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId(pub u64);

/// A step in giving a live object the data that it had in a backup. Each may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplacementStep {
    /// Changes nothing, and is refused if a commit on these terms would be.
    Check(ReplacementTerms),
    /// Stores rows beside the object's own. A run's pages count from 0.
    Stage(PageNumber, Vec<(Bytes, Bytes)>),
    /// Makes the staged rows the object's data. Its number follows that of the last page.
    Commit(PageNumber, ReplacementTerms),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplacementTerms {
    /// The object's schema and version in the backup.
    pub schema: u32,
    pub version: Version,
    /// Whether the object may have data now.
    pub may_overwrite: bool,
    /// The version that the object must have now.
    pub if_version: Option<Version>,
    pub timers: TimerChoice,
}

/// Which timers an object has once its data is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimerChoice {
    /// Those of the backup, and no others.
    Then,
    /// Those that it has now.
    Now,
    /// Nobody has chosen, so those that it has now must be the backup's, which have this digest.
    Same(u64),
}
