//! What is recorded of a call that has been postponed with changes, from wire version 7 on.
//!
//! Any later try may be the one that fails, through any gateway, so the record must tell it of those
//! changes. Both marks take the place of a result, and no JSON begins with either.

use bytes::Bytes;
use roost_api::runtime::Failure;

use super::Answer;
use crate::codec;
use crate::ids::Version;

const UNFINISHED: &[u8] = &[1];
const FAILED_AFTER_CHANGES: u8 = 2;

impl Answer {
    /// It never leaves the shard as an answer: the next try runs the call.
    pub fn unfinished(version: Version) -> Self {
        Self { result: Ok(Bytes::from_static(UNFINISHED)), version }
    }

    pub fn is_unfinished(&self) -> bool {
        self.result.as_deref() == Ok(UNFINISHED)
    }

    pub fn failed_after_changes(failure: &Failure, version: Version) -> Self {
        Self { result: Ok(codec::encode(&(FAILED_AFTER_CHANGES, failure))), version }
    }

    /// The answer as a client gets it, and whether it is a failure after changes.
    pub fn split_changes(self) -> (Self, bool) {
        let encoded =
            self.result.as_ref().ok().and_then(|it| it.strip_prefix(&[FAILED_AFTER_CHANGES]));
        match encoded.and_then(|it| codec::decode(it).ok()) {
            Some(failure) => (Self { result: Err(failure), ..self }, true),
            None => (self, false),
        }
    }
}
