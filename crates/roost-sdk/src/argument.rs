//! Writes a value that other code will read, and fails the turn if that would misread it.

use std::error::Error;

use bytes::Bytes;
use roost_api::json_text::{Members, to_json};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::lossless;
use crate::ordered::Ordered;
use crate::shape::Views;
use crate::shape::describe::Described;
use crate::state::is_plain;

pub trait WithChecked {
    /// Adds a member whose value JSON might change.
    fn with_checked<T: Described + 'static>(self, name: &str, value: &T) -> Self;
}

impl WithChecked for Members {
    fn with_checked<T: Described + 'static>(self, name: &str, value: &T) -> Self {
        self.with_json(name, &to_argument(name, value))
    }
}

/// An argument of a timer, a message or an effect is stored too, and must be read as it was meant.
pub(crate) fn to_argument<T: Described + 'static>(name: &str, value: &T) -> Bytes {
    to_readable_json(name, value, (!is_plain::<T>()).then(Views::cached::<T>))
}

/// Panics unless the value reads back. Only with `views` are its untagged enums and
/// flattened options checked too.
pub(crate) fn to_readable_json<T: Serialize + DeserializeOwned>(
    name: &str,
    value: &T,
    views: Option<&Views>,
) -> Bytes {
    let encode = || -> Result<Bytes, Box<dyn Error>> {
        let options_of_null = lossless::check(value, 1)?;
        let json = to_json(&Ordered(value));
        let read_back: T = serde_json::from_slice(&json)?;
        lossless::check_read_back(&read_back, options_of_null)?;
        views.map_or(Ok(()), |it| it.check_read_back(name, (value, &json), &read_back))?;
        Ok(json)
    };
    let lost = |loss| panic!("`{name}` was given a value that could not be read back: {loss}");
    encode().unwrap_or_else(lost)
}
