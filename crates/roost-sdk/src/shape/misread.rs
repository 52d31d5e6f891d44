//! Tells whether a Rust type reads waiting work as another value than some build wrote.
//!
//! serde fills a struct from an array by position, reads any unknown word as `#[serde(other)]`, and
//! gives a `Value`, or an untagged enum's float or set, what it can only round or thin out. A type may
//! also convert an old form on purpose, so no other change counts.

use std::collections::BTreeMap;

use serde_json::Value;

use super::excerpt::around;
use super::ignored::Rewrite;
use super::variants::are_equal_numbers;
use super::{Author, Place, Shape, Views, text};

/// No variant has this name.
const NO_WORD: &str = r#""\u0000""#;

/// Each proof reads the whole value again, so only so many different words are tried.
const MAX_PROOFS: usize = 64;

impl Views {
    /// A quick test, which compares numbers only as a `Value` holds them.
    pub(super) fn surely_reads(&self, json: &[u8]) -> bool {
        self.may_misread && !self.may_round && self.keeps(json)
    }

    pub(super) fn misreads(&self, json: &[u8], author: Author) -> bool {
        let search = || {
            let (whole, rewrite) = (str::from_utf8(json).ok()?, self.rewrite?);
            let rewritten = &rewrite(whole)?;
            let mut search =
                Search { views: self, author, whole, rewrite, rewritten, tried: Vec::new() };
            let places = [self.shape(), &self.written].map(Place::at_root);
            Some(search.is_changed(&places, whole, rewritten))
        };
        self.may_misread && search() == Some(true)
    }
}

struct Search<'a> {
    views: &'a Views,
    author: Author,
    whole: &'a str,
    rewrite: Rewrite,
    rewritten: &'a str,
    /// The words that have proved to be aliases.
    tried: Vec<&'a str>,
}

impl<'a> Search<'a> {
    /// `given` is a slice of the whole text, and `kept` is what has become of it. The places are in what the
    /// type reads, and in what it writes.
    fn is_changed(&mut self, places: &[Place; 2], given: &'a str, kept: &str) -> bool {
        if given == kept {
            return false;
        }
        let [place, written] = places;
        // A visitor's own build may have read its unknown word, long number or repeat just so.
        let is_from_a_build = self.author == Author::Build;
        let is_untagged = is_from_a_build && self.views.may_confuse_variants;
        if let Some(given) = text::members(given) {
            let kept = BTreeMap::from_iter(text::members(kept).unwrap_or_default());
            let places = places.each_ref().map(Place::of_any_object);
            return given.into_iter().any(|(name, given)| {
                let places = places.each_ref().map(|it| it.member(&name));
                kept.get(&name).is_some_and(|it| self.is_changed(&places, given, it))
            });
        }
        if let Some(given) = text::items(given) {
            let Some(kept) = text::items(kept) else {
                return place.may_be(|it| matches!(it, Shape::Struct(_)))
                    && kept.starts_with('{')
                    && !self.converts_arrays(place, written);
            };
            if given.len() != kept.len() {
                return is_untagged
                    && place.may_be(|it| matches!(it, Shape::List { unique: Some(true), .. }));
            }
            // A hash set may have been written in another order.
            return sorted(&given) != sorted(&kept)
                && given.iter().zip(kept).enumerate().any(|(nth, (given, kept))| {
                    self.is_changed(&places.each_ref().map(|it| it.item_at(nth)), given, kept)
                });
        }
        if given.starts_with('"') {
            return is_from_a_build
                && place.may_be(|it| matches!(it, Shape::Word(_)))
                && self.is_unknown(given)
                && !self.views.read_schema.has_alias_of_other(given, kept);
        }
        let is_float =
            |it: &Shape| matches!(it, Shape::Number(it) if it == "double" || it == "float");
        let is_long = || {
            let held = serde_json::from_str::<Value>(given);
            held.is_ok_and(|it| !are_equal_numbers(given, &it.to_string()))
        };
        (is_untagged && place.may_be(is_float)
            || is_from_a_build && self.views.may_round && is_long())
            && [given, kept].iter().all(|it| it.parse::<f64>().is_ok())
            && !are_equal_numbers(given, kept)
    }

    /// An untagged enum that is only read is how a type takes an old form beside its new one.
    fn converts_arrays(&self, read: &Place, written: &Place) -> bool {
        let is_array = |it: &Shape| matches!(it, Shape::List { .. } | Shape::Tuple(_) | Shape::Any);
        read.may_be(is_array)
            && !(written.may_be(is_array) && self.views.written.has(&Shape::is_untagged))
    }

    /// Whether any other word would be read as the same.
    fn is_unknown(&mut self, word: &'a str) -> bool {
        if self.tried.len() >= MAX_PROOFS || self.tried.contains(&word) {
            return false;
        }
        self.tried.push(word);
        let spoilt = around(self.whole, word).join(NO_WORD);
        (self.rewrite)(&spoilt).is_some_and(|it| it == self.rewritten)
    }
}

fn sorted<'a>(items: &[&'a str]) -> Vec<&'a str> {
    let mut items = items.to_vec();
    items.sort_unstable();
    items
}
