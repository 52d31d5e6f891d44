//! Carries the members that a build does not know from a stored value into its rewrite.
//!
//! It works on three texts: the *stored* one, the *known* one that this build would write for it
//! unchanged, and the *new* one. A member that is stored and not known stays for as long as the
//! object around it does. Keeping it never changes what this build reads.

use std::collections::BTreeSet;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::pairing::pair;
use super::place::Place;
use super::{ShapeOf, decode, text};
use crate::shape::Shape;

/// What to store in place of `new`, if that would lose anything.
pub fn keep_unknown<V: Serialize + DeserializeOwned>(
    stored: &[u8],
    new: &[u8],
    shape: ShapeOf,
) -> Option<String> {
    if text::have_same_names(stored, new) {
        return None;
    }
    let known = serde_json::to_string(&decode::<V>(stored, shape).ok()?).ok()?;
    let (stored, new) = (str::from_utf8(stored).ok()?, str::from_utf8(new).ok()?);
    if stored == known {
        return None;
    }
    let merge = |copies, wanted: &dyn Fn(&str) -> bool| {
        let mut merge = Merge { copies, wanted, kept: BTreeSet::new() };
        merge.value(&Place::of([shape()]), stored, &known, new).map(|merged| (merged, merge.kept))
    };
    // A type may read a member that it does not write: an alias, or one that it has converted.
    // serde refuses to read such a member twice, and passes over an unknown one however often.
    let is_ignored = |twice: &str| decode::<V>(twice.as_bytes(), shape).is_ok();
    let (twice, mut names) = merge(2, &|_| true)?;
    if !is_ignored(&twice) {
        names.retain(|name| merge(2, &|it| it == name).is_some_and(|(it, _)| is_ignored(&it)));
    }
    merge(1, &|name| names.contains(name)).map(|(merged, _)| merged)
}

struct Merge<'a> {
    /// How often to write each member that is kept.
    copies: usize,
    wanted: &'a dyn Fn(&str) -> bool,
    kept: BTreeSet<String>,
}

impl Merge<'_> {
    /// `None` if there is nothing to add to `new`.
    fn value(&mut self, place: &Place, stored: &str, known: &str, new: &str) -> Option<String> {
        match new.as_bytes().first() {
            _ if stored == known => None,
            Some(b'{') => self.object(place, stored, known, new),
            Some(b'[') => self.array(place, stored, known, new),
            _ => None,
        }
    }

    fn object(&mut self, place: &Place, stored: &str, known: &str, new: &str) -> Option<String> {
        let (mut stored, known) = (text::members_by_name(stored)?, text::members_by_name(known)?);
        let (mut merged, mut has_grown) = (Vec::new(), false);
        for (name, new) in text::members(new)? {
            let earlier = stored.remove(&name).zip(known.get(&name).copied());
            if earlier.is_some_and(|(_, known)| known != new) && place.is_tag(&name) {
                // Another variant, to which the members of the stored one do not belong.
                return None;
            }
            let grown = earlier
                .and_then(|(stored, known)| self.value(&place.member(&name), stored, known, new));
            has_grown |= grown.is_some();
            merged.push((name, grown.unwrap_or_else(|| new.into())));
        }
        for (name, value) in stored {
            if !known.contains_key(&name) && (self.wanted)(&name) {
                merged.extend(vec![(name.clone(), value.to_owned()); self.copies]);
                self.kept.insert(name);
                has_grown = true;
            }
        }
        has_grown.then(|| text::object(merged))
    }

    fn array(&mut self, place: &Place, stored: &str, known: &str, new: &str) -> Option<String> {
        let (stored, known, new) = (text::items(stored)?, text::items(known)?, text::items(new)?);
        // A set may have come back in another order.
        let is_in_order = stored.len() == known.len() && stored.iter().zip(&known).all(agree);
        let origins = match is_in_order {
            true => (0..known.len()).map(Some).collect(),
            false => pair(&stored, &known),
        };
        let item = place.item();
        let grow = |(new, partner): (&&str, Option<usize>)| {
            self.value(&item, stored[origins[partner?]?], known[partner?], new)
        };
        let grown: Vec<_> = new.iter().zip(pair(&known, &new)).map(grow).collect();
        let has_grown = grown.iter().any(Option::is_some);
        let items = grown.into_iter().zip(new).map(|(grown, new)| grown.unwrap_or(new.into()));
        has_grown.then(|| text::array(items))
    }
}

/// Whether two values are the same, but for members that only one of them has.
fn agree((one, other): (&&str, &&str)) -> bool {
    if let (Some(one), Some(other)) = (text::members_by_name(one), text::members_by_name(other)) {
        return one.iter().filter_map(|(name, it)| Some((it, other.get(name)?))).all(agree);
    }
    // Arrays inside may be sets too, so they decide nothing.
    one == other || one.starts_with('[')
}

/// The text without the member that a type with `deny_unknown_fields` has objected to, if it has.
pub fn without_denied(json: &[u8], error: &serde_json::Error, shape: &Shape) -> Option<String> {
    let error = error.to_string();
    let (name, _) = error.strip_prefix("unknown field `")?.split_once('`')?;
    let json = str::from_utf8(json).ok()?;
    Some(without(json, &Place::of([shape]), name)).filter(|rest| rest.len() < json.len())
}

/// Drops the member from each object that is a struct without it.
fn without(json: &str, place: &Place, denied: &str) -> String {
    if let Some(items) = text::items(json) {
        return text::array(items.into_iter().map(|item| without(item, &place.item(), denied)));
    }
    let Some(members) = text::members(json) else { return json.into() };
    let rest = members.into_iter().filter(|(name, _)| !(name == denied && place.lacks(name)));
    text::object(rest.map(|(name, value)| {
        let value = without(value, &place.member(&name), denied);
        (name, value)
    }))
}
