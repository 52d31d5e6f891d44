//! Finds a number that a client has sent, and that a type for any JSON would hold as another.
//!
//! A type that asks for a float gets the nearest, and [`Json`](crate::Json) keeps every digit.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::value::RawValue;

use super::{Place, Shape, Views, text};
use crate::decimal::Decimal;

/// A double holds any number that is written in so many characters, with no exponent.
const SURELY_HELD: usize = 15;
/// No library needs more to write a double.
const MAX_DIGITS: usize = 17;
/// To find an object's tag takes another reading of it, so that is done only this far down.
const MAX_TAG_DEPTH: usize = 16;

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

/// A double's own text is not, in whichever way a library has written it.
fn is_long(number: &str) -> bool {
    if number.len() <= SURELY_HELD && !number.contains(['e', 'E'])
        || number.parse::<i64>().is_ok()
        || number.parse::<u64>().is_ok()
    {
        return false;
    }
    number.parse().is_ok_and(|double: f64| {
        double.is_finite() && !Decimal::of(number).is_some_and(|it| is_spelling_of(&it, double))
    })
}

/// Whether it is the double's shortest text, or is right to its last digit. Libraries round a tie either way.
fn is_spelling_of(number: &Decimal, double: f64) -> bool {
    let count = number.digits.len();
    let is_right_to_its_last_digit = || {
        let finer = format!("{:.count$e}", double.abs());
        let (digits, exponent) = finer.split_once('e')?;
        let (finer, given) =
            (digits.replace('.', "").parse::<u64>().ok()?, number.digits.parse::<u64>().ok()?);
        let is_aligned = exponent.parse::<i64>().ok()? - count as i64 + 1 == number.exponent;
        Some(double != 0.0 && is_aligned && finer.abs_diff(10 * given) <= 5)
    };
    Decimal::of(&format!("{double:e}")).as_ref() == Some(number)
        || count <= MAX_DIGITS && is_right_to_its_last_digit() == Some(true)
}

/// It reads the text a bounded number of times, however deep that is.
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
                if sign == b'{' && open.len() < MAX_TAG_DEPTH && place.is_ambiguous() {
                    place = variants_for(rest, &place).unwrap_or(place);
                }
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

/// Those that could read the object with which `json` begins. `None` if none shows that it could.
fn variants_for<'a>(json: &str, place: &Place<'a>) -> Option<Place<'a>> {
    let object = serde_json::Deserializer::from_str(json).into_iter::<&RawValue>().next()?.ok()?;
    Some(place.of_texts(&text::members(object.get())?)).filter(|it| it.may_be(|_| true))
}
