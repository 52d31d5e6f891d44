//! Tells a repeat of a call from another call. A client may encode its arguments afresh for each
//! retry, so spacing, escapes and the order of members make no difference. Every digit does.
//!
//! Fingerprints are stored, so that of a given call must never change.

use std::fmt;

use roost_sdk::decimal::Decimal;
use roost_sdk::runtime::Call;
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub fn fingerprint(call: &Call) -> u64 {
    digest(call, Some(Numbers(&call.args)))
}

/// As release 0.1.0 took it, with each fraction or long integer rounded to an `f64`. For a call
/// with such a number it is never [`fingerprint`], so it matches only that release's records.
pub fn rounded_fingerprint(call: &Call) -> u64 {
    digest(call, None)
}

fn digest(call: &Call, numbers: Option<Numbers<'_>>) -> u64 {
    let mut json = serde_json::Deserializer::from_slice(&call.args);
    let args = Digester { numbers, integers_since: 0 }.deserialize(&mut json);
    let args = args.and_then(|args| json.end().map(|()| args));
    let args = args.unwrap_or_else(|_| JsonHash(xxh3_64(&call.args)));
    JsonHash::of(JsonKind::Text, call.method.as_bytes()).then(args).0
}

/// The numbers of a JSON text as they are written, which a serde visitor is never shown.
struct Numbers<'a>(&'a [u8]);

impl<'a> Iterator for Numbers<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let (mut is_in_string, mut is_escaped) = (false, false);
        let start = self.0.iter().position(|&byte| {
            is_in_string ^= byte == b'"' && !is_escaped;
            is_escaped = byte == b'\\' && !is_escaped;
            !is_in_string && matches!(byte, b'-' | b'0'..=b'9')
        })?;
        let is_in_number = |byte: &&u8| byte.is_ascii_digit() || b"-+.eE".contains(byte);
        let length = self.0[start..].iter().take_while(is_in_number).count();
        let (number, rest) = self.0[start..].split_at(length);
        self.0 = rest;
        str::from_utf8(number).ok()
    }
}

/// The hash of a JSON value, taken as it is parsed so that a keyed write allocates no tree.
#[derive(Clone, Copy)]
struct JsonHash(u64);

enum JsonKind {
    Null,
    Bool,
    Integer,
    Float,
    Text,
    Array,
    Object,
    Decimal,
}

impl JsonHash {
    fn of(kind: JsonKind, bytes: &[u8]) -> Self {
        Self(xxh3_64_with_seed(bytes, kind as u64))
    }

    fn then(self, next: Self) -> Self {
        Self(xxh3_64(&(u128::from(self.0) << 64 | u128::from(next.0)).to_le_bytes()))
    }
}

struct Digester<'a> {
    /// Read only as far as the last number that did not fit an integer. `None` rounds those.
    numbers: Option<Numbers<'a>>,
    /// How many `numbers` lags behind the parser.
    integers_since: usize,
}

impl Digester<'_> {
    fn integer(&mut self, value: i128) -> JsonHash {
        self.integers_since += 1;
        JsonHash::of(JsonKind::Integer, &value.to_le_bytes())
    }

    fn decimal(&mut self) -> Option<JsonHash> {
        let written = self.numbers.as_mut()?.nth(std::mem::take(&mut self.integers_since))?;
        let Decimal { negative, digits, exponent } = Decimal::of(written)?;
        let scale = JsonHash(exponent as u64).then(JsonHash(negative.into()));
        Some(JsonHash::of(JsonKind::Decimal, digits.as_bytes()).then(scale))
    }
}

impl<'de> DeserializeSeed<'de> for &mut Digester<'_> {
    type Value = JsonHash;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<JsonHash, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Digester<'_> {
    type Value = JsonHash;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("any JSON value")
    }

    fn visit_unit<E>(self) -> Result<JsonHash, E> {
        Ok(JsonHash::of(JsonKind::Null, &[]))
    }

    fn visit_bool<E>(self, value: bool) -> Result<JsonHash, E> {
        Ok(JsonHash::of(JsonKind::Bool, &[value.into()]))
    }

    fn visit_i64<E>(self, value: i64) -> Result<JsonHash, E> {
        Ok(self.integer(value.into()))
    }

    fn visit_u64<E>(self, value: u64) -> Result<JsonHash, E> {
        Ok(self.integer(value.into()))
    }

    fn visit_f64<E>(self, value: f64) -> Result<JsonHash, E> {
        Ok(self.decimal().unwrap_or_else(|| JsonHash::of(JsonKind::Float, &value.to_le_bytes())))
    }

    fn visit_str<E>(self, value: &str) -> Result<JsonHash, E> {
        Ok(JsonHash::of(JsonKind::Text, value.as_bytes()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<JsonHash, A::Error> {
        let mut digest = JsonHash::of(JsonKind::Array, &[]);
        while let Some(element) = elements.next_element_seed(&mut *self)? {
            digest = digest.then(element);
        }
        Ok(digest)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<JsonHash, A::Error> {
        let mut sum = 0_u64;
        while let Some(name) = members.next_key_seed(&mut *self)? {
            sum = sum.wrapping_add(name.then(members.next_value_seed(&mut *self)?).0);
        }
        Ok(JsonHash::of(JsonKind::Object, &sum.to_le_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn call(method: &str, args: &'static str) -> Call {
        Call { method: method.into(), args: args.into() }
    }

    fn of(method: &str, args: &'static str) -> u64 {
        fingerprint(&call(method, args))
    }

    #[test]
    fn a_number_is_found_past_strings_and_words_that_resemble_one() {
        let json = br#"{"1\"2":[true,-3,"4\\",5.0e+6,false],"-":7}"#;
        assert_eq!(Vec::from_iter(Numbers(json)), ["-3", "5.0e+6", "7"]);
    }

    #[test]
    fn the_fingerprints_that_release_0_1_0_stored_can_still_be_taken() {
        let (whole, long) = (r#"{"a":[1,-2,"x",null,true]}"#, r#"{"a":100000000000000000001}"#);
        assert_eq!(of("put", whole), 0x3a8402e823d27342);
        assert_eq!(rounded_fingerprint(&call("put", long)), 0xed034b6aa6ab49e8);
        assert_ne!(rounded_fingerprint(&call("put", long)), of("put", r#"{"a":1e20}"#));
    }

    #[test]
    fn spelling_makes_no_difference() {
        let terse = of("put", r#"{"a":[1.5,null],"b":{"c":"é","d":true}}"#);
        assert_eq!(terse, of("put", r#"{ "b": {"d": true, "c": "\u00e9"}, "a": [1.50, null] }"#));
    }

    #[test]
    fn another_method_or_value_does() {
        let values = r#"null false 0 1 -1 1.5 "1" "" [] {} [[]] [1,2] [2,1] [[1],2] [[1,2]]
            18446744073709551615 {"a":1,"b":2} {"a":2,"b":1} {"a":"b"} {"b":"a"} {"a":null} { [
            -1.5 15.0 0.1 0.10000000000000000001 [7,100000000000000000001] [7,100000000000000000002]"#;
        let calls = values.split_whitespace().flat_map(|args| [of("put", args), of("get", args)]);
        let calls: Vec<_> = calls.collect();
        assert_eq!(BTreeSet::from_iter(&calls).len(), calls.len());
    }
}
