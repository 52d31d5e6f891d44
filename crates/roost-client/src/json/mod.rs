//! Reads replies, which may nest deeper than `serde_json` reads by default.

mod exact;

use serde::de::DeserializeOwned;

use self::exact::Rounded;
use crate::Error;

/// A node takes values of 127 levels, which a result and its reply then wrap in more. This many
/// still fit a thread's stack.
const MAX_DEPTH: usize = 256;

pub(crate) fn read<R: DeserializeOwned>(json: &[u8]) -> Result<R, Error> {
    let rounded = Rounded::of(json);
    let attempt = |is_deep| {
        let mut reader = serde_json::Deserializer::from_slice(json);
        if is_deep {
            reader.disable_recursion_limit();
        }
        R::deserialize(rounded.guard(&mut reader)).and_then(|value| reader.end().map(|()| value))
    };
    let read = attempt(false).or_else(|error| {
        if error.is_syntax() && depth_of(json) <= MAX_DEPTH { attempt(true) } else { Err(error) }
    });
    read.map_err(Error::bad_reply)
}

fn depth_of(json: &[u8]) -> usize {
    let (mut depth, mut deepest) = (0_usize, 0);
    for byte in outside_strings(json).flatten() {
        match byte {
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        deepest = deepest.max(depth);
    }
    deepest
}

fn outside_strings(json: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut is_escaped = false;
    let parts = json.split(move |&byte| {
        let is_quote = byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_quote
    });
    parts.step_by(2)
}
