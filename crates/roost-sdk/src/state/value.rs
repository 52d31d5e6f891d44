//! A row's value as JSON. It is stored as it was written, and what is written can be read back.

use std::any::type_name;
use std::fmt;
use std::io::Write;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::lossless;
use crate::shape::{Shape, without_denied};

/// Appends the value to `json`, or says why it could not be read back. Returns what was read back,
/// unless the value is [plain](is_plain).
pub fn encode<V: Serialize + DeserializeOwned>(
    value: &V,
    json: &mut Vec<u8>,
) -> Result<Option<V>, String> {
    if type_name::<V>() == type_name::<String>() && write_unescaped(value, json) {
        return Ok(None);
    }
    let options_of_null = lossless::check(value, 0).map_err(|loss| loss.to_string())?;
    serde_json::to_writer(&mut *json, value).map_err(|error| error.to_string())?;
    if is_plain::<V>() {
        return Ok(None);
    }
    let read_back: V = parse(json).map_err(|error| error.to_string())?;
    lossless::check_read_back(&read_back, options_of_null).map_err(|loss| loss.to_string())?;
    Ok(Some(read_back))
}

/// Appends a string unless it needs escaping, which `serde_json` would check a byte at a time.
fn write_unescaped(text: &impl Serialize, json: &mut Vec<u8>) -> bool {
    struct Verbatim<'a, T>(&'a T);

    impl<T: Serialize> fmt::Display for Verbatim<'_, T> {
        fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            self.0.serialize(f)
        }
    }

    let start = json.len();
    json.push(b'"');
    write!(json, "{}", Verbatim(text)).expect("a string can be written to memory");
    // With no early exit, the loop is vectorised.
    let is_special = |&byte: &u8| u8::from(byte < b' ' || byte == b'"' || byte == b'\\');
    let is_clean = json[start + 1..].iter().map(is_special).fold(0, u8::max) == 0;
    match is_clean {
        true => json.push(b'"'),
        false => json.truncate(start),
    }
    is_clean
}

/// The commonest values have no members, and always read back. They go by name, since `V` need not
/// be `'static`, and the compiler makes the comparison.
pub fn is_plain<V>() -> bool {
    let is = |name| type_name::<V>() == name;
    is(type_name::<String>()) || is(type_name::<()>()) || is(type_name::<u64>())
}

/// Passes over members that the type does not know, even if it has `deny_unknown_fields`.
pub fn decode<V: DeserializeOwned>(json: &[u8], shape: &Shape) -> serde_json::Result<V> {
    parse(json).or_else(|error| match without_denied(json, &error, shape) {
        Some(rest) => decode(rest.as_bytes(), shape),
        None => Err(error),
    })
}

/// Checking the whole text as UTF-8 is quicker than having each string in it checked.
pub fn parse<V: DeserializeOwned>(json: &[u8]) -> serde_json::Result<V> {
    serde_json::from_str(str::from_utf8(json).map_err(serde::de::Error::custom)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_string_is_written_as_serde_json_writes_it() {
        for letter in ('\0'..='\u{ff}').chain(['\u{2028}', '\u{1f3ab}']) {
            let (text, mut json) = (format!("{:.<40}{letter}", ""), Vec::new());
            encode(&text, &mut json).unwrap();
            assert_eq!(json, serde_json::to_vec(&text).unwrap());
        }
    }
}
