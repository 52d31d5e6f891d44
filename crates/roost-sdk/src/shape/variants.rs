//! Finds what a value would lose because an untagged enum reads it as an earlier variant.
//!
//! What was read back is written again, and the two texts are compared wherever such an enum reads
//! them. Elsewhere a type may convert what it reads as it likes.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{ALWAYS_SOME, Shape, Views, member_named, text};
use crate::decimal::Decimal;
use crate::ordered::comparable;

impl Views {
    /// Says what `value`, which was written as `json`, has lost in `read_back`. `name` is for the error.
    pub(crate) fn check_read_back(
        &self,
        name: &str,
        (value, json): (&(impl Serialize + ?Sized), &[u8]),
        read_back: &(impl Serialize + ?Sized),
    ) -> Result<(), String> {
        if self.option_trial.as_ref().is_some_and(|it| it.fails_with(json)) {
            return Err(format!("`{name}` {ALWAYS_SOME}"));
        }
        if let Some(path) = self.ignored_as_written(json) {
            return Err(format!("`{name}{path}` would be lost"));
        }
        if !self.may_confuse_variants {
            return Ok(());
        }
        if let Some(lost) = self.strays_in(json).iter().flatten().find(|it| !it.is_null) {
            return Err(format!("`{name}{}` would be lost", lost.path));
        }
        let given = serde_json::to_string(&comparable(value)).map_err(|it| it.to_string())?;
        let kept = serde_json::to_string(&comparable(read_back)).map_err(|it| it.to_string())?;
        match Readers::of(self.shape(), vec![self.shape()], false).find_change(&given, &kept) {
            Some(path) => Err(format!("an untagged enum would change `{name}{path}`")),
            None => Ok(()),
        }
    }
}

/// The shapes that may read one part of a value, with options and enums opened.
struct Readers<'a> {
    root: &'a Shape,
    shapes: Vec<&'a Shape>,
    is_in_untagged: bool,
}

impl<'a> Readers<'a> {
    fn of(root: &'a Shape, mut closed: Vec<&'a Shape>, mut is_in_untagged: bool) -> Self {
        let (mut shapes, mut has_recurred) = (Vec::<&Shape>::new(), false);
        while let Some(shape) = closed.pop() {
            is_in_untagged |= shape.is_untagged();
            match shape {
                Shape::Option(_) | Shape::Enum { .. } => closed.extend(shape.parts()),
                Shape::Recursive if std::mem::replace(&mut has_recurred, true) => {}
                // It does not say which of the shapes around it is meant.
                Shape::Recursive => {
                    let all = root.places("").into_iter().map(|(it, _)| it);
                    closed.extend(all.filter(|it| it.has(&|part| *part == Shape::Recursive)));
                }
                _ if shapes.iter().any(|&it| std::ptr::eq(it, shape)) => {}
                _ => shapes.push(shape),
            }
        }
        Self { root, shapes, is_in_untagged }
    }

    fn within(&self, part: impl Fn(&'a Shape) -> Option<&'a Shape>) -> Self {
        let parts = self.shapes.iter().filter_map(|&shape| match shape {
            Shape::Any | Shape::Unknown => Some(shape),
            _ => part(shape),
        });
        Self::of(self.root, parts.collect(), self.is_in_untagged)
    }

    /// The path of the first change. A member that is not read, or not written again, is no change:
    /// it is either a stray or only for output.
    fn find_change(&self, given: &str, kept: &str) -> Option<String> {
        if given == kept || self.shapes.is_empty() {
            return None;
        }
        if let Some((given, kept)) = text::members(given).zip(text::members(kept)) {
            let kept = BTreeMap::from_iter(kept);
            return given.into_iter().find_map(|(name, given)| {
                let readers = self.within(|shape| match shape {
                    Shape::Struct(members) => Some(&member_named(members, &name)?.1.shape),
                    Shape::Map { value, .. } => Some(value),
                    _ => None,
                });
                Some(format!(".{name}{}", readers.find_change(given, kept.get(&name)?)?))
            });
        }
        if let Some((given, kept)) = text::items(given).zip(text::items(kept))
            && given.len() == kept.len()
        {
            return given.into_iter().zip(kept).enumerate().find_map(|(nth, (given, kept))| {
                let readers = self.within(|shape| match shape {
                    Shape::List { item, .. } => Some(item),
                    Shape::Tuple(items) => items.get(nth),
                    _ => None,
                });
                readers.find_change(given, kept)
            });
        }
        (self.is_in_untagged && !are_equal_numbers(given, kept)).then(String::new)
    }
}

pub(super) fn are_equal_numbers(one: &str, other: &str) -> bool {
    let number = |json: &str| {
        json.starts_with(|first| matches!(first, '-' | '0'..='9')).then(|| Decimal::of(json))?
    };
    number(one).is_some_and(|one| Some(one) == number(other))
}
