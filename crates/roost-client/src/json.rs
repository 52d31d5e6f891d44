//! Reads replies, which may nest deeper than `serde_json` reads by default.

use serde::de::DeserializeOwned;

use crate::Error;

/// A node takes values of 127 levels, which a result and its reply then wrap in more. This many
/// still fit a thread's stack.
const MAX_DEPTH: usize = 256;

pub(crate) fn read<R: DeserializeOwned>(json: &[u8]) -> Result<R, Error> {
    let read = serde_json::from_slice(json).or_else(|error| {
        if !error.is_syntax() || depth_of(json) > MAX_DEPTH {
            return Err(error);
        }
        let mut reader = serde_json::Deserializer::from_slice(json);
        reader.disable_recursion_limit();
        R::deserialize(&mut reader).and_then(|value| reader.end().map(|()| value))
    });
    read.map_err(Error::bad_reply)
}

fn depth_of(json: &[u8]) -> usize {
    let (mut depth, mut deepest, mut is_in_string) = (0_usize, 0, false);
    let mut bytes = json.iter();
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b'[' | b'{' if !is_in_string => depth += 1,
            b']' | b'}' if !is_in_string => depth = depth.saturating_sub(1),
            _ => {}
        }
        deepest = deepest.max(depth);
    }
    deepest
}
