//! Finds a member that this build lacks, in a body or a result that an edge handler reads.
//!
//! Those are not stored, so their types need no schema. Each member with a lacking one's name counts,
//! unless the type proves that it reads it, by refusing the value once that member is spoilt.

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::shape::Gaps;

/// Each proof reads the whole value again. Past this, a member counts without one.
const MAX_BYTES_READ: usize = 4 << 20;

/// Returns the member's path.
pub fn find_in<'a, T: DeserializeOwned>(gaps: &'a Gaps, json: &[u8]) -> Option<&'a str> {
    if !gaps.lacks_any_input() {
        return None;
    }
    let Ok(value) = serde_json::from_slice::<Value>(json) else {
        return gaps.anywhere().find_anyhow(json);
    };
    let (is_readable, mut proofs) =
        (T::deserialize(&value).is_ok(), 0..=MAX_BYTES_READ / json.len());
    let mut is_read = |member: &Value| {
        is_readable && proofs.next().is_some() && T::deserialize(spoilt(&value, member)).is_err()
    };
    let mut open = vec![&value];
    while let Some(part) = open.pop() {
        open.extend(part.as_array().into_iter().flatten());
        for (name, member) in part.as_object().into_iter().flatten() {
            if let Some(path) = gaps.lacking_input(name, member).filter(|_| !is_read(member)) {
                return Some(path);
            }
            open.push(member);
        }
    }
    None
}

/// A copy of `value`, with something that no plain type takes in place of `member`.
fn spoilt(value: &Value, member: &Value) -> Value {
    match value {
        _ if std::ptr::eq(value, member) => json!([[["\0"]], 0]),
        Value::Array(items) => items.iter().map(|it| spoilt(it, member)).collect(),
        Value::Object(all) => all.iter().map(|(name, it)| (name, spoilt(it, member))).collect(),
        plain => plain.clone(),
    }
}
