//! Takes JSON text apart one level at a time, so that what is not changed stays as it was written.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// An object's members, in their order. `None` if the text is no object.
pub fn members(json: &str) -> Option<Vec<(String, &str)>> {
    struct InOrder;

    impl<'de> Visitor<'de> for InOrder {
        type Value = Vec<(String, &'de str)>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self::Value, A::Error> {
            let mut members = Vec::new();
            while let Some((name, value)) = object.next_entry::<String, &RawValue>()? {
                members.push((name, value.get()));
            }
            Ok(members)
        }
    }

    let mut reader = json.starts_with('{').then(|| serde_json::Deserializer::from_str(json))?;
    reader.deserialize_map(InOrder).ok()
}

pub fn members_by_name(json: &str) -> Option<BTreeMap<String, &str>> {
    members(json).map(BTreeMap::from_iter)
}

/// An array's items. `None` if the text is no array.
pub fn items(json: &str) -> Option<Vec<&str>> {
    let items: Vec<&RawValue> = json.starts_with('[').then(|| serde_json::from_str(json))?.ok()?;
    Some(items.into_iter().map(RawValue::get).collect())
}

pub fn object(members: impl IntoIterator<Item = (String, String)>) -> String {
    let member = |(name, value)| format!("{}:{value}", serde_json::Value::String(name));
    format!("{{{}}}", members.into_iter().map(member).collect::<Vec<_>>().join(","))
}

pub fn array(items: impl IntoIterator<Item = String>) -> String {
    format!("[{}]", Vec::from_iter(items).join(","))
}

/// Whether two compact texts have the same members in the same places, whatever their values.
pub fn have_same_names(one: &[u8], other: &[u8]) -> bool {
    differ_only_in_numbers(one, other) || names(one).eq(names(other))
}

/// Most rewrites only count something, and this is far quicker than finding the names.
fn differ_only_in_numbers(mut one: &[u8], mut other: &[u8]) -> bool {
    let digits = |text: &[u8]| text.iter().take_while(|byte| byte.is_ascii_digit()).count();
    loop {
        let words = one.as_chunks::<8>().0.iter().zip(other.as_chunks::<8>().0);
        let mut same = 8 * words.take_while(|(one, other)| one == other).count();
        same += one[same..].iter().zip(&other[same..]).take_while(|(a, b)| a == b).count();
        if same == one.len() && same == other.len() {
            return true;
        }
        // The number must be a whole member's value, since a name may have digits too.
        let start = one[..same].iter().rposition(|byte| !byte.is_ascii_digit());
        let is_value = matches!(one[..start.map_or(0, |at| at + 1)], [.., before, b'"', b':'] if before != b'\\');
        let (ours, theirs) = (digits(&one[same..]), digits(&other[same..]));
        (one, other) = (&one[same + ours..], &other[same + theirs..]);
        if !is_value || ours + theirs == 0 || one.first() != other.first() {
            return false;
        }
    }
}

/// The names of all members, in order, each with how many objects it is in.
fn names(json: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    let (mut at, mut depth) = (0, 0);
    std::iter::from_fn(move || {
        loop {
            at += 1;
            match json.get(at - 1)? {
                b'{' => depth += 1,
                b'}' => depth -= 1,
                b'"' => {
                    let start = at;
                    while *json.get(at)? != b'"' {
                        at += if json[at] == b'\\' { 2 } else { 1 };
                    }
                    at += 1;
                    if json.get(at) == Some(&b':') {
                        return Some((depth, &json[start..at - 1]));
                    }
                }
                _ => {}
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_told_from_values() {
        let same = |one: &str, other: &str| have_same_names(one.as_bytes(), other.as_bytes());
        assert!(same(r#"{"held":9,"sold":100,"at":null}"#, r#"{"held":10,"sold":10,"at":7}"#));
        assert!(same(r#"{"a":"x\":{"}"#, r#"{"a":"y"}"#));
        assert!(!same(r#"{"line1":1}"#, r#"{"line2":1}"#));
        assert!(!same(r#"{"a":1,"b":2}"#, r#"{"a":1}"#));
        assert!(!same(r#"{"a":{"b":1}}"#, r#"{"a":{},"b":1}"#));
    }
}
