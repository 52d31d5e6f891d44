//! Whether a request may repeat one that has written. Its errors cannot then say `not_applied`.

use http::Method;

#[doc(hidden)]
#[derive(Clone, Copy)]
pub enum EarlierSends {
    WroteNothing,
    /// Its handler may make a key from the path or the body.
    MayShareAKey,
    MayHaveWritten,
}

impl EarlierSends {
    /// With no key, each send of a call is a write of its own.
    pub fn of_call(method: &Method, is_keyed: bool) -> Self {
        match !method.is_safe() && is_keyed {
            true => Self::MayHaveWritten,
            false => Self::WroteNothing,
        }
    }

    pub fn of_route(method: &Method, is_keyed: bool) -> Self {
        match Self::of_call(method, is_keyed) {
            _ if method.is_safe() => Self::WroteNothing,
            Self::WroteNothing if !method.is_idempotent() => Self::MayShareAKey,
            _ => Self::MayHaveWritten,
        }
    }

    /// A retryable error of a `POST` with no key speaks for that send alone, since that is how a
    /// client learns that it may send it again. A final one would have it order in another way.
    pub fn may_have_written(self, is_error_retryable: bool) -> bool {
        match self {
            Self::WroteNothing => false,
            Self::MayShareAKey => !is_error_retryable,
            Self::MayHaveWritten => true,
        }
    }
}
