//! A *promise* says whom a callback is to answer. It is a row of the object, named by the lineage
//! that the callback will have, so no message or effect carries anything for it.
//!
//! A timer that is put back rings again under its lineage, so two callbacks that are both to come may have
//! the same one. Each then has a row, and knows its own by a mark.

use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Call, Callback, Failure};
use roost_types::ids::ObjectKey;
use roost_types::request::AttemptId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::layout::{PROMISE, row};
use super::lineage::{Lineage, LineageStep};

/// No JSON begins with it.
const PLACEHOLDER_MARK: u8 = 0;

#[derive(Serialize, Deserialize)]
pub enum AnswerPromise {
    /// A client, under the idempotency key of this name.
    Key { name: Vec<u8>, lifetime: Duration },
    /// A client that sent no key. With no attempt either, perhaps nobody.
    Attempt(Option<AttemptId>),
    /// The sender of a message, which had this lineage.
    Reply { to: ObjectKey, callback: Callback, lineage: Lineage },
}

/// The tail of a promise's row.
#[derive(Default, Serialize, Deserialize)]
pub struct PromiseNotes {
    /// Of the callback that is to answer, unless a client waits for it.
    pub answerer: Option<CallbackMark>,
    /// The sender and the call, if that was a `send` or a timer. Nobody would hear of its refusal.
    pub unheard: Option<(ObjectKey, Call)>,
}

/// A digest of a callback's method, and of its arguments up to its outcome.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CallbackMark {
    bytes: usize,
    digest: u64,
}

impl CallbackMark {
    pub fn of(callback: &Callback) -> Self {
        let call = callback.call(Ok(b"0"));
        let bytes = call.args.len() - br#"{"Ok":0}}"#.len();
        Self { bytes, digest: Self::digest(&call, bytes) }
    }

    pub fn is_of(self, call: &Call) -> bool {
        self.bytes <= call.args.len() && self.digest == Self::digest(call, self.bytes)
    }

    fn digest(call: &Call, bytes: usize) -> u64 {
        xxh3_64_with_seed(&call.args[..bytes], xxh3_64(call.method.as_bytes()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PromiseId([u8; 16]);

impl PromiseId {
    pub fn of_callback(lineage: Lineage) -> Self {
        Self(lineage.name())
    }

    pub fn after_message(lineage: Lineage) -> Self {
        Self::of_callback(lineage.then(LineageStep::Reply))
    }

    pub fn after_effect(lineage: Lineage) -> Self {
        Self::of_callback(Lineage::after_effect(&lineage.to_string()))
    }

    pub fn row(self) -> Bytes {
        row(&[PROMISE, &self.0])
    }

    /// What is recorded as the call's result until the promise is kept. It never leaves the shard as
    /// an answer.
    pub fn placeholder(self) -> Bytes {
        row(&[&[PLACEHOLDER_MARK], &self.0])
    }

    #[inline]
    pub fn of_placeholder(result: &Result<Bytes, Failure>) -> Option<Self> {
        result.as_ref().ok()?.strip_prefix(&[PLACEHOLDER_MARK])?.try_into().ok().map(Self)
    }
}
