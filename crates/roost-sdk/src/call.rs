//! Calls as values, checked by the compiler against the method that they name.

use std::marker::PhantomData;

use roost_api::json_text::Members;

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
