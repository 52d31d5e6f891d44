//! Calls as values, checked by the compiler against the method that they name.

use std::cell::RefCell;
use std::io;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::Serialize;

use crate::Failure;
use crate::runtime::{self, Callback};

/// A call of a method of `C` that returns `R`. [`Class::CALL`](crate::Class::CALL) builds it.
#[must_use = "a call does nothing until it is sent or scheduled"]
pub struct Call<C, R> {
    pub(crate) untyped: runtime::Call,
    types: PhantomData<fn() -> (C, R)>,
}

impl<C, R> Call<C, R> {
    #[doc(hidden)]
    pub fn new(method: &str, arguments: Members) -> Self {
        let untyped = runtime::Call { method: method.into(), args: arguments.close() };
        Self { untyped, types: PhantomData }
    }
}

impl<C, R> From<Call<C, R>> for runtime::Call {
    fn from(call: Call<C, R>) -> Self {
        call.untyped
    }
}

/// A message's reply or an effect's result.
pub type Outcome<T> = Result<T, Failure>;

/// A call of a method of `C` that still lacks its last argument, `outcome: Outcome<T>`. `A` is the
/// [`Answer`](crate::Answer) that the method returns, if it does.
#[must_use = "a callback does nothing until it is given to a message or an effect"]
pub struct Then<C, T, A = ()> {
    pub(crate) callback: Callback,
    types: PhantomData<fn(A) -> (C, T)>,
}

impl<C, T, A> Then<C, T, A> {
    #[doc(hidden)]
    pub fn new(method: &str, arguments: Members) -> Self {
        let callback = Callback { method: method.into(), context: arguments.close() };
        Self { callback, types: PhantomData }
    }
}

/// The members of a JSON object that is being written.
#[derive(Default)]
pub struct Members(Vec<u8>);

impl Members {
    /// Continues an object that `close` returned.
    pub(crate) fn reopen(object: &[u8]) -> Self {
        let inside = object.strip_prefix(b"{").and_then(|rest| rest.strip_suffix(b"}"));
        Self(inside.unwrap_or_default().to_vec())
    }

    pub fn with(self, name: &str, value: &(impl Serialize + ?Sized)) -> Self {
        self.with_json(name, &to_json(value))
    }

    pub(crate) fn with_json(mut self, name: &str, json: &[u8]) -> Self {
        if !self.0.is_empty() {
            self.0.push(b',');
        }
        for part in [&to_json(name), &b":"[..], json] {
            self.0.extend_from_slice(part);
        }
        self
    }

    pub(crate) fn close(self) -> Bytes {
        [b"{", &self.0[..], b"}"].concat().into()
    }
}

pub fn to_json(value: &(impl Serialize + ?Sized)) -> Bytes {
    lasting(|json| serde_json::to_writer(json, value).expect("the value has no JSON form"))
}

/// Stops as soon as the text is longer than `limit` bytes, so a longer one is not whole.
pub(crate) fn to_json_within(value: &(impl Serialize + ?Sized), limit: usize) -> Bytes {
    struct Bounded<'a>(&'a mut Vec<u8>, usize);

    impl io::Write for Bounded<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.write_all(bytes).map(|()| bytes.len())
        }

        #[inline]
        fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
            self.0.extend_from_slice(bytes);
            if self.0.len() > self.1 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    lasting(|json| {
        let written = serde_json::to_writer(Bounded(json, limit), value);
        if json.len() <= limit {
            written.expect("the value has no JSON form");
        }
    })
}

/// What `write` appends, sized exactly because the host may keep it for long. Small texts are
/// written in a buffer that is used again, so that each takes one allocation.
pub(crate) fn lasting(write: impl FnOnce(&mut Vec<u8>)) -> Bytes {
    with_scratch(|scratch| {
        write(scratch);
        match scratch.capacity() > MAX_SCRATCH_BYTES {
            true => std::mem::take(scratch).into_boxed_slice().into(),
            false => Bytes::copy_from_slice(scratch),
        }
    })
}

const MAX_SCRATCH_BYTES: usize = 16 << 10;

/// Lends an empty buffer, which most often needs no allocation.
pub(crate) fn with_scratch<R>(work: impl FnOnce(&mut Vec<u8>) -> R) -> R {
    thread_local!(static SCRATCH: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });

    SCRATCH.with(|scratch| match scratch.try_borrow_mut() {
        Ok(mut scratch) => {
            scratch.clear();
            work(&mut scratch)
        }
        // A type of the tenant's may build a call while it is being written.
        Err(_) => work(&mut Vec::new()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_stops_at_its_limit() {
        let numbers = vec![1; 1_000_000];
        assert_eq!(to_json_within(&numbers, 100).len(), 101);
        assert_eq!(to_json_within(&numbers[..2], 5), "[1,1]");
    }
}
