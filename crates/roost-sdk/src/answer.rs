//! Lets a callback answer the call whose turn asked for it.

use std::convert::Infallible;

use serde::Serialize;

use crate::class::{EncodedResult, encode_reply, encode_result, refused};
use crate::runtime::Ending;
use crate::{Caller, Failure, Refusal};

/// What a method returns if a callback may answer for it, and what that callback returns.
///
/// [`Turn::ask`](crate::Turn::ask) and [`Turn::run_then`](crate::Turn::run_then) give one for such a
/// callback. Return it: the turn commits, and the caller waits for the callback's answer. That may
/// be another `ask`.
#[must_use = "return it, so that the caller gets it"]
pub struct Answer<T, E = Infallible>(Option<Result<T, E>>);

impl<T, E> Answer<T, E> {
    pub fn ok(result: T) -> Self {
        Self(Some(Ok(result)))
    }

    /// In a callback it keeps the turn's changes, which should take back those of the call. In any
    /// other method it undoes the turn, as `Err` does.
    pub fn refuse(refusal: E) -> Self {
        Self(Some(Err(refusal)))
    }
}

impl Refusal for Infallible {
    const CODES: &'static [&'static str] = &[];

    fn code(&self) -> &'static str {
        match *self {}
    }
}

/// What a turn gets for starting work with a callback: an [`Answer`] if that gives one, or nothing.
pub trait Started {
    const IS_ANSWER: bool;

    fn started() -> Self;
}

impl Started for () {
    const IS_ANSWER: bool = false;

    fn started() {}
}

impl<T, E> Started for Answer<T, E> {
    const IS_ANSWER: bool = true;

    fn started() -> Self {
        Self(None)
    }
}

/// A macro sees only names, so this tells [`Answer`] from a tenant's own type of that name.
pub trait NamedAnswer {
    /// What the caller gets.
    type Value;
    type Started: Started;
    const CODES: &'static [&'static str];

    fn encode(self, caller: &Caller, is_callback: bool) -> Result<EncodedResult, Failure>;
}

impl<T: Serialize> NamedAnswer for T {
    type Value = T;
    type Started = ();
    const CODES: &'static [&'static str] = &[];

    fn encode(self, caller: &Caller, _: bool) -> Result<EncodedResult, Failure> {
        encode_result(caller, &self)
    }
}

impl<T: Serialize, E: Refusal> NamedAnswer for Answer<T, E> {
    type Value = T;
    type Started = Self;
    const CODES: &'static [&'static str] = E::CODES;

    fn encode(self, caller: &Caller, is_callback: bool) -> Result<EncodedResult, Failure> {
        match self.0.map(|answer| answer.map_err(refused)) {
            None => Ok(EncodedResult::later()),
            Some(answer) if is_callback => EncodedResult::of_callback(answer),
            Some(answer) => encode_result(caller, &answer?),
        }
    }
}

impl EncodedResult {
    /// A callback will answer.
    pub fn later() -> Self {
        Self::without_result(Ending::Later)
    }

    /// A client or an object may be waiting, so a result is written in the form that suits both.
    pub fn of_callback(answer: Result<impl Serialize, Failure>) -> Result<Self, Failure> {
        match answer {
            Ok(result) => encode_reply(&result).map_err(Failure::Panicked),
            Err(refusal) => {
                Ok(Self::without_result(Ending::Refusal(refusal.within_limits().into())))
            }
        }
    }
}
