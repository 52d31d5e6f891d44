//! What a check found.

use std::fmt;

use serde::Serialize;

use crate::{Class, Operation};

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub objects: usize,
    pub operations: usize,
    /// Acknowledged writes after which their object was never asked again. Had one been lost,
    /// nothing would show it, so end a run with an owner read of each object.
    pub unconfirmed_writes: usize,
    pub violations: Vec<Violation>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    /// An acknowledged write stays.
    Durable,
    /// Answers fit one order of turns, which agrees with real time.
    Linearizable,
    /// A write applies once, and its retries get the first answer.
    OnceOnly,
    /// A write that was reported as not applied never shows.
    NotApplied,
    /// A snapshot read lags by a bounded time.
    Fresh,
    /// A session never goes backwards.
    SessionOrder,
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub class: Class,
    pub id: String,
    pub detail: String,
    /// The operations that cannot all be right.
    pub witnesses: Vec<Operation>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{:?} broken by {}/{}: {}",
            self.promise,
            self.class.name(),
            self.id,
            self.detail
        )?;
        self.witnesses.iter().try_for_each(|operation| write!(f, "\n    {operation:?}"))
    }
}

/// A violation that has yet to be told its object.
pub(crate) struct Breach {
    pub promise: Promise,
    detail: String,
    witnesses: Vec<Operation>,
}

impl Breach {
    pub fn new(promise: Promise, detail: impl Into<String>, witnesses: &[&Operation]) -> Self {
        let witnesses = witnesses.iter().copied().cloned().collect();
        Self { promise, detail: detail.into(), witnesses }
    }

    pub fn in_object(self, class: Class, id: &str) -> Violation {
        let Self { promise, detail, witnesses } = self;
        Violation { promise, class, id: id.to_owned(), detail, witnesses }
    }
}
