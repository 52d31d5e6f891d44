//! Tells a repeat of a call from another call. A client may encode its arguments afresh for each
//! retry, so spacing, escapes and the order of members make no difference. Every digit does.
//!
//! Fingerprints are stored, and effects' keys are made from them, so that of a given call must never
//! change. The text is therefore walked here. What `serde_json` shows to a visitor depends on its
//! features, which any crate of an app can turn on.

use std::borrow::Cow;

use serde::Deserialize;
use smallvec::SmallVec;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::decimal::Decimal;
use crate::json_text::MAX_DEPTH;
use crate::runtime::Call;

pub fn fingerprint(call: &Call) -> u64 {
    digest(call, Numbers::Exact, Repeats::InAnyOrder)
}

/// The same, unless an object has a member twice. The last one counts, so their order does too.
pub fn fingerprint_with_repeats_in_order(call: &Call) -> u64 {
    digest(call, Numbers::Exact, Repeats::InOrder)
}

/// Whether any release may have stored this for the call.
pub fn is_fingerprint_of(stored: u64, call: &Call) -> bool {
    let is_earlier = |numbers| digest(call, numbers, Repeats::InAnyOrder) == stored;
    fingerprint_with_repeats_in_order(call) == stored
        || [Numbers::Exact, Numbers::Rounded, Numbers::AsMaps].into_iter().any(is_earlier)
}

fn digest(call: &Call, numbers: Numbers, repeats: Repeats) -> u64 {
    let by_meaning = str::from_utf8(&call.args).ok().and_then(|rest| {
        let mut digester = Digester { rest, numbers, repeats };
        let args = digester.value(MAX_DEPTH)?;
        digester.peek().is_none().then_some(args)
    });
    let args = by_meaning.unwrap_or_else(|| JsonHash(xxh3_64(&call.args)));
    JsonHash::of(JsonKind::Text, call.method.as_bytes()).then(args).0
}

#[derive(Clone, Copy, PartialEq)]
enum Numbers {
    Exact,
    /// As release 0.1.0 took them, with each fraction or long integer rounded to an `f64`.
    Rounded,
    /// As earlier releases took such numbers if an app had turned on `arbitrary_precision`.
    AsMaps,
}

#[derive(Clone, Copy, PartialEq)]
enum Repeats {
    InOrder,
    /// As releases up to 0.3.0 took members of one name.
    InAnyOrder,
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

/// Its methods give `None` for whatever a default build of `serde_json` cannot read.
struct Digester<'a> {
    rest: &'a str,
    numbers: Numbers,
    repeats: Repeats,
}

impl<'a> Digester<'a> {
    /// `room` is how many more levels the value may nest.
    fn value(&mut self, room: usize) -> Option<JsonHash> {
        match self.peek()? {
            b'{' => self.object(room.checked_sub(1)?),
            b'[' => self.array(room.checked_sub(1)?),
            b'"' => self.text(),
            b'n' => self.word("null").map(|()| JsonHash::of(JsonKind::Null, &[])),
            b'f' => self.word("false").map(|()| JsonHash::of(JsonKind::Bool, &[0])),
            b't' => self.word("true").map(|()| JsonHash::of(JsonKind::Bool, &[1])),
            _ => self.number(),
        }
    }

    fn object(&mut self, room: usize) -> Option<JsonHash> {
        let mut members = SmallVec::<[(u64, u64); 8]>::new();
        self.each_part(b'{', b'}', |json| {
            let name = json.text()?;
            json.skip(b':')?;
            members.push((name.0, name.then(json.value(room)?).0));
            Some(())
        })?;
        if self.repeats == Repeats::InOrder && members.len() > 1 {
            members.sort_by_key(|&(name, _)| name);
            for namesakes in members.chunk_by_mut(|one, next| one.0 == next.0) {
                for (nth, (_, member)) in (0..).zip(namesakes).skip(1) {
                    *member = JsonHash(*member).then(JsonHash(nth)).0;
                }
            }
        }
        let sum = members.iter().fold(0_u64, |sum, &(_, member)| sum.wrapping_add(member));
        Some(JsonHash::of(JsonKind::Object, &sum.to_le_bytes()))
    }

    fn array(&mut self, room: usize) -> Option<JsonHash> {
        let mut digest = JsonHash::of(JsonKind::Array, &[]);
        self.each_part(b'[', b']', |json| json.value(room).map(|item| digest = digest.then(item)))?;
        Some(digest)
    }

    fn each_part(
        &mut self,
        open: u8,
        close: u8,
        mut read: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        self.skip(open)?;
        if self.skip(close).is_some() {
            return Some(());
        }
        loop {
            read(self)?;
            if self.skip(b',').is_none() {
                return self.skip(close);
            }
        }
    }

    fn text(&mut self) -> Option<JsonHash> {
        #[derive(Deserialize)]
        struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

        if let Some(plain) = unescaped_start(self.rest) {
            self.take(plain.len() + 2);
            return Some(JsonHash::of(JsonKind::Text, plain.as_bytes()));
        }
        let mut texts = serde_json::Deserializer::from_str(self.rest).into_iter();
        let Text(text) = texts.next()?.ok()?;
        self.take(texts.byte_offset());
        Some(JsonHash::of(JsonKind::Text, text.as_bytes()))
    }

    fn number(&mut self) -> Option<JsonHash> {
        let is_in_number = |it: &u8| matches!(it, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
        let written = self.take(self.rest.bytes().take_while(is_in_number).count());
        if let Some(integer) = as_integer(written) {
            return Some(JsonHash::of(JsonKind::Integer, &integer.to_le_bytes()));
        }
        if self.numbers == Numbers::AsMaps {
            return Some(as_map(written));
        }
        let rounded: f64 = serde_json::from_str(written).ok()?;
        if self.numbers == Numbers::Exact
            && let Some(Decimal { negative, digits, exponent }) = Decimal::of(written)
        {
            let scale = JsonHash(exponent as u64).then(JsonHash(negative.into()));
            Some(JsonHash::of(JsonKind::Decimal, digits.as_bytes()).then(scale))
        } else {
            Some(JsonHash::of(JsonKind::Float, &rounded.to_le_bytes()))
        }
    }

    /// Passes any spacing, and shows the byte after it.
    #[inline]
    fn peek(&mut self) -> Option<u8> {
        loop {
            match self.rest.bytes().next()? {
                b' ' | b'\n' | b'\r' | b'\t' => _ = self.take(1),
                byte => return Some(byte),
            }
        }
    }

    #[inline]
    fn skip(&mut self, sign: u8) -> Option<()> {
        (self.peek()? == sign).then(|| _ = self.take(1))
    }

    fn word(&mut self, word: &str) -> Option<()> {
        self.rest = self.rest.strip_prefix(word)?;
        Some(())
    }

    fn take(&mut self, bytes: usize) -> &'a str {
        let (taken, rest) = self.rest.split_at(bytes);
        self.rest = rest;
        taken
    }
}

/// The content of the string with which `json` begins, unless it has an escape or is malformed.
fn unescaped_start(json: &str) -> Option<&str> {
    let rest = json.strip_prefix('"')?;
    let end = rest.bytes().position(|byte| matches!(byte, b'"' | b'\\' | ..b' '))?;
    (rest.as_bytes()[end] == b'"').then(|| &rest[..end])
}

/// That feature shows a number as a map of one member, and gives its exponent a small `e` and a sign.
fn as_map(written: &str) -> JsonHash {
    let digits = match written.split_once(['e', 'E']) {
        Some((base, power)) if power.starts_with(['+', '-']) => format!("{base}e{power}"),
        Some((base, power)) => format!("{base}e+{power}"),
        None => written.to_owned(),
    };
    let text = |text: &str| JsonHash::of(JsonKind::Text, text.as_bytes());
    let member = text("$serde_json::private::Number").then(text(&digits));
    JsonHash::of(JsonKind::Object, &member.0.to_le_bytes())
}

/// Only one that JSON allows, and that fits in 64 bits. `-0` counts as a fraction.
fn as_integer(written: &str) -> Option<i128> {
    match written.as_bytes() {
        [b'0'] | [b'1'..=b'9', ..] => written.parse::<u64>().ok().map(i128::from),
        [b'-', b'1'..=b'9', ..] => written.parse::<i64>().ok().map(i128::from),
        _ => None,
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
    fn the_fingerprints_that_release_0_2_0_stored_can_still_be_taken() {
        let nested = |depth| &*("[ ".repeat(depth) + "0.5" + &"]".repeat(depth)).leak();
        let stored = [
            (r#"{"value":19.5}"#, 0xcd06613e0dc2c48e),
            (
                "[-0, 1E2, 1e-99999999999999999999, -9223372036854775809, 18446744073709551616]",
                0x375639b3e958784c,
            ),
            ("[-9223372036854775808, 18446744073709551615]", 0x56a4a6c45b8ee497),
            ("[1e999]", 0x89375f605ecce508),
            (r#"{"$serde_json::private::Number":"19.5"}"#, 0xc1a323f4c6f4c0ca),
            (r#"{"1\"2":[true,"4\\\u00e9",false],"-":null}"#, 0xf39d7c771105dceb),
            (r#"["\ud800"]"#, 0x31fd33c0e2da7f45),
            ("[1,]", 0x999b32581a331abf),
            (nested(127), 0x0c6e3312d3bbb941),
            (nested(128), 0x5bae94fc48d03629),
        ];
        for (args, fingerprint) in stored {
            assert_eq!(of("put", args), fingerprint, "{args}");
        }
    }

    #[test]
    fn the_fingerprints_that_release_0_1_0_stored_can_still_be_taken() {
        let (whole, long) = (r#"{"a":[1,-2,"x",null,true]}"#, r#"{"a":100000000000000000001}"#);
        assert_eq!(of("put", whole), 0x3a8402e823d27342);
        assert!(is_fingerprint_of(0xed034b6aa6ab49e8, &call("put", long)));
        assert!(!is_fingerprint_of(of("put", r#"{"a":1e20}"#), &call("put", long)));
    }

    #[test]
    fn so_can_those_that_release_0_2_0_stored_with_arbitrary_precision() {
        let stored = [
            (r#"{"value":19.5}"#, 0xa5d8a56a18ed5f66),
            ("[-0, 7, 1E2, 1.50e-3, 2e+4, 1e999]", 0x688dfb41decaebdf),
            ("[18446744073709551616, -9223372036854775809]", 0x7cb8efd8fb32f358),
        ];
        for (args, fingerprint) in stored {
            assert!(is_fingerprint_of(fingerprint, &call("put", args)), "{args}");
            assert!(!is_fingerprint_of(fingerprint, &call("put", r#"{"value":19.6}"#)));
        }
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
