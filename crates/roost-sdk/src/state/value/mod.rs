//! A row's value as JSON. What is written can be read back, and a rewrite keeps the members that
//! another build stored and this one does not know.

mod custody;
mod pairing;
mod place;
mod text;
mod unknown;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::custody::WatchedRows;
pub use self::unknown::keep_unknown;
use crate::lossless;
use crate::shape::Shape;

/// Gives the shape of the value. It is called only for a row of another build.
pub type ShapeOf<'a> = &'a dyn Fn() -> &'static Shape;

/// Appends the value to `json`, or says why it could not be read back.
pub fn encode<V: Serialize + DeserializeOwned>(
    value: &V,
    json: &mut Vec<u8>,
) -> Result<(), String> {
    let options_of_null = lossless::check(value, 0).map_err(|loss| loss.to_string())?;
    serde_json::to_writer(&mut *json, value).map_err(|error| error.to_string())?;
    let read_back: V = parse(json).map_err(|error| error.to_string())?;
    if options_of_null > 0 && lossless::check(&read_back, 0).ok() != Some(options_of_null) {
        return Err("`Some` of a null would read as `None`".into());
    }
    Ok(())
}

/// Passes over members that the type does not know, even if it has `deny_unknown_fields`.
pub fn decode<V: DeserializeOwned>(json: &[u8], shape: ShapeOf) -> serde_json::Result<V> {
    parse(json).or_else(|error| match unknown::without_denied(json, &error, shape()) {
        Some(rest) => decode(rest.as_bytes(), shape),
        None => Err(error),
    })
}

/// Checking the whole text as UTF-8 is quicker than having each string in it checked.
fn parse<V: DeserializeOwned>(json: &[u8]) -> serde_json::Result<V> {
    serde_json::from_str(str::from_utf8(json).map_err(serde::de::Error::custom)?)
}
