//! Tells a repeat of a call from another call. A client may encode its arguments afresh for each
//! retry, so spacing, escapes and the order of members make no difference.

use std::fmt;

use roost_sdk::runtime::Call;
use serde::de::{Deserialize, Deserializer, MapAccess, SeqAccess, Visitor};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(super) fn fingerprint(call: &Call) -> u64 {
    let args = serde_json::from_slice(&call.args).unwrap_or_else(|_| Digest(xxh3_64(&call.args)));
    Digest::of(Kind::Text, call.method.as_bytes()).then(args).0
}

/// The hash of a JSON value, taken as it is parsed so that a keyed write allocates no tree.
#[derive(Clone, Copy)]
struct Digest(u64);

enum Kind {
    Null,
    Bool,
    Integer,
    Float,
    Text,
    Array,
    Object,
}

impl Digest {
    fn of(kind: Kind, bytes: &[u8]) -> Self {
        Self(xxh3_64_with_seed(bytes, kind as u64))
    }

    fn then(self, next: Self) -> Self {
        Self(xxh3_64(&(u128::from(self.0) << 64 | u128::from(next.0)).to_le_bytes()))
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Digester)
    }
}

struct Digester;

impl<'de> Visitor<'de> for Digester {
    type Value = Digest;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any JSON value")
    }

    fn visit_unit<E>(self) -> Result<Digest, E> {
        Ok(Digest::of(Kind::Null, &[]))
    }

    fn visit_bool<E>(self, value: bool) -> Result<Digest, E> {
        Ok(Digest::of(Kind::Bool, &[value.into()]))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Digest, E> {
        Ok(Digest::of(Kind::Integer, &i128::from(value).to_le_bytes()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Digest, E> {
        Ok(Digest::of(Kind::Integer, &i128::from(value).to_le_bytes()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Digest, E> {
        Ok(Digest::of(Kind::Float, &value.to_le_bytes()))
    }

    fn visit_str<E>(self, value: &str) -> Result<Digest, E> {
        Ok(Digest::of(Kind::Text, value.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Digest, A::Error> {
        let mut digest = Digest::of(Kind::Array, &[]);
        while let Some(element) = elements.next_element()? {
            digest = digest.then(element);
        }
        Ok(digest)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Digest, A::Error> {
        let mut sum = 0_u64;
        while let Some((name, value)) = members.next_entry::<Digest, _>()? {
            sum = sum.wrapping_add(name.then(value).0);
        }
        Ok(Digest::of(Kind::Object, &sum.to_le_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn of(method: &str, args: &'static str) -> u64 {
        fingerprint(&Call { method: method.into(), args: args.into() })
    }

    #[test]
    fn spelling_makes_no_difference() {
        let terse = of("put", r#"{"a":[1.5,null],"b":{"c":"é","d":true}}"#);
        assert_eq!(terse, of("put", r#"{ "b": {"d": true, "c": "\u00e9"}, "a": [1.50, null] }"#));
    }

    #[test]
    fn another_method_or_value_does() {
        let values = r#"null false 0 1 -1 1.5 "1" "" [] {} [[]] [1,2] [2,1] [[1],2] [[1,2]]
            18446744073709551615 {"a":1,"b":2} {"a":2,"b":1} {"a":"b"} {"b":"a"} {"a":null} { ["#;
        let calls = values.split_whitespace().flat_map(|args| [of("put", args), of("get", args)]);
        let calls: Vec<_> = calls.collect();
        assert_eq!(BTreeSet::from_iter(&calls).len(), calls.len());
    }
}
