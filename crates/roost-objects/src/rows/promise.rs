//! A *promise* says whom a callback is to answer. It is a row of the object, named by the lineage
//! that the callback will have, so no message or effect carries anything for it.

use std::time::Duration;

use bytes::Bytes;
use roost_api::runtime::{Callback, Failure};
use roost_types::ids::ObjectKey;
use roost_types::request::AttemptId;
use serde::{Deserialize, Serialize};

use super::layout::{PROMISE, row};
use super::lineage::{Lineage, LineageStep};

/// No JSON begins with it.
const PLACEHOLDER_MARK: u8 = 0;

#[derive(Serialize, Deserialize)]
pub enum AnswerPromise {
    /// A client, under the idempotency key of this name.
    Key { name: Vec<u8>, lifetime: Duration },
    /// A client that sent no key.
    Attempt(Option<AttemptId>),
    /// The sender of a message, which had this lineage.
    Reply { to: ObjectKey, callback: Callback, lineage: Lineage },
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
