//! Finds a number that a client has sent, and that a type for any JSON would hold as another.
//!
//! A type that asks for a float gets the nearest, and [`Json`](crate::Json) keeps every digit.

use std::collections::BTreeSet;

use serde::Deserialize;

use super::{Place, Shape, Views};
use crate::decimal::Decimal;

/// A double holds any number that is written in so many characters, with no exponent.
const SURELY_HELD: usize = 15;

impl Views {
    /// Says what is wrong with the value.
    pub(crate) fn find_rounded(&self, json: &[u8]) -> Option<String> {
        let shape = self.with_loose_numbers.as_ref().filter(|_| may_have_long_number(json))?;
        let json = str::from_utf8(json).ok()?;
        // A type that reads raw text has the same schema as one that rounds.
        let rewritten = self.rewrite.and_then(|rewrite| rewrite(json)).unwrap_or_default();
        let kept = BTreeSet::from_iter(rewritten.split(|it| !is_in_number(it)));
        let number = find_number(json, shape, |number, place| {
            place.may_be(|it| *it == Shape::Any)
                && !place.may_be(|it| matches!(it, Shape::Number(_)))
                && is_long(number)
                && !kept.contains(number)
        })?;
        Some(format!("{number:.40} would be rounded: send it as a string"))
    }
}

/// It looks inside strings too.
pub(crate) fn may_have_long_number(json: &[u8]) -> bool {
    json.split(|&it| !is_in_number(it.into())).any(|it| str::from_utf8(it).is_ok_and(is_long))
}

fn is_in_number(character: char) -> bool {
    matches!(character, '0'..='9' | '-' | '+' | '.' | 'e' | 'E')
}

/// Some libraries write every double with 17 digits, and those lose nothing.
fn is_long(number: &str) -> bool {
    if number.len() <= SURELY_HELD && !number.contains(['e', 'E'])
        || number.parse::<i64>().is_ok()
        || number.parse::<u64>().is_ok()
    {
        return false;
    }
    number.parse().is_ok_and(|double: f64| {
        let forms = [format!("{double:e}"), format!("{double:.16e}")];
        double.is_finite() && forms.iter().all(|it| Decimal::of(it) != Decimal::of(number))
    })
}

/// It reads the text once, however deep that is.
fn find_number<'a>(
    json: &'a str,
    shape: &Shape,
    is_wanted: impl Fn(&str, &Place) -> bool,
) -> Option<&'a str> {
    #[derive(Deserialize)]
    struct Text<'a>(#[serde(borrow)] std::borrow::Cow<'a, str>);

    // Each array or object that is open, with the position in an array.
    let mut open = Vec::<(Place, Option<usize>)>::new();
    let (mut rest, mut place) = (json, Place::at_root(shape));
    loop {
        let mut length = rest.chars().next()?.len_utf8();
        match rest.as_bytes()[0] {
            sign @ (b'[' | b'{') => {
                let first = place.item_at(0);
                open.push((std::mem::replace(&mut place, first), (sign == b'[').then_some(0)));
            }
            b']' | b'}' => _ = open.pop(),
            b',' => {
                if let (array, Some(position)) = open.last_mut()? {
                    *position += 1;
                    place = array.item_at(*position);
                }
            }
            b'"' => {
                let mut texts = serde_json::Deserializer::from_str(rest).into_iter();
                let Text(text) = texts.next()?.ok()?;
                length = texts.byte_offset();
                if rest[length..].trim_start().starts_with(':') {
                    place = open.last()?.0.member(&text);
                }
            }
            b'-' | b'0'..=b'9' => {
                length = rest.find(|it| !is_in_number(it)).unwrap_or(rest.len());
                if is_wanted(&rest[..length], &place) {
                    return Some(&rest[..length]);
                }
            }
            _ => {}
        }
        rest = &rest[length..];
    }
}
