//! Whoever waits for a callback to answer them.

use std::marker::PhantomData;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::de::DeserializeOwned;

use crate::Outcome;
use crate::runtime::{Address, Callback, Message};

pub type AnswerSlot = Arc<OnceLock<Outcome<Bytes>>>;

/// It travels with the message or the effect whose callback is to answer.
pub enum Asker {
    Nobody,
    Client(AnswerSlot),
    /// A `send` or a timer, which is kept if it is refused.
    Unheard {
        from: Address,
        message: Message,
    },
    /// The sender of a message, with whoever waits for its callback in turn.
    Object {
        from: Address,
        to: Address,
        callback: Callback,
        asker: Box<Asker>,
    },
}

/// A call that a callback may have yet to answer.
pub struct StartedCall<R> {
    pub(super) slot: AnswerSlot,
    pub(super) result: PhantomData<fn() -> R>,
}

impl<R: DeserializeOwned> StartedCall<R> {
    /// `None` while the caller would still be waiting.
    pub fn answer(&self) -> Option<Outcome<R>> {
        let read = |json: Bytes| {
            serde_json::from_slice(&json).expect("the result reads back as its own type")
        };
        Some(self.slot.get()?.clone().map(read))
    }
}
