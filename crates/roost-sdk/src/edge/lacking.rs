//! Finds a member that this build lacks, in a body or a result that an edge handler reads.
//!
//! Those are not stored, so their types need no schema. Each member with a lacking one's name counts,
//! unless the type proves that it reads it, by refusing the value once that member is spoilt. A type
//! that is declared at run time has a schema, which says so with no need for a proof.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::shape::{Declared, Gaps, Names, Place, Shape};

/// Each proof reads the whole value again. Past this, a member counts without one.
const MAX_BYTES_READ: usize = 4 << 20;

#[derive(Default)]
pub struct Sighting<'a> {
    /// The path of a member that the type would drop.
    pub dropped: Option<&'a str>,
    /// The same, of a stored one that a client could write back.
    pub dropped_writable: Option<&'a str>,
    pub kept: Kept,
}

/// The names of the lacking members that a type lets through to the handler.
#[derive(Default)]
pub struct Kept {
    /// The type has a member of that name.
    pub listed: BTreeSet<String>,
    /// It takes members of any name there.
    pub untyped: BTreeSet<String>,
}

/// In a value that is read as the `declared` type, or else as `T`.
pub fn search<'a, T: DeserializeOwned>(
    gaps: &'a Gaps,
    json: &[u8],
    declared: Option<&'static dyn Declared>,
) -> Sighting<'a> {
    let Some(declared) = declared else { return find_in::<T>(gaps, json) };
    // Working the shape out takes longer than this first look.
    let by_name = find_in::<Value>(gaps, json);
    let Some(Ok(value)) = by_name.dropped.map(|_| serde_json::from_slice(json)) else {
        return by_name;
    };
    let mut seen = Sighting::default();
    seen.add(gaps, &value, &Place::at_root(&declared.shape()));
    seen
}

impl<'a> Sighting<'a> {
    fn note_dropped(&mut self, gaps: &Gaps, path: &'a str) {
        self.dropped.get_or_insert(path);
        self.dropped_writable =
            self.dropped_writable.or(gaps.is_writable_path(path).then_some(path));
    }

    fn add(&mut self, gaps: &'a Gaps, value: &Value, place: &Place) {
        match value {
            Value::Array(items) => {
                let place = place.item();
                items.iter().for_each(|item| self.add(gaps, item, &place));
            }
            Value::Object(members) => {
                let place = place.of_members(members);
                for (name, member) in members {
                    match gaps.lacking_input(name, member) {
                        Some(path) if !place.surely_reads(name) => self.note_dropped(gaps, path),
                        Some(_) if place.lists_its_members() => {
                            self.kept.listed.insert(name.clone());
                        }
                        Some(_) => {
                            self.kept.untyped.insert(name.clone());
                        }
                        None => {}
                    }
                    self.add(gaps, member, &place.member(name));
                }
            }
            _ => {}
        }
    }
}

/// In a body that the handler may read in any way. Returns the member's path.
pub fn find_in_untyped<'a>(names: &'a Names, body: &[u8]) -> Option<&'a str> {
    let parsed = || names.has_maps().then(|| serde_json::from_slice(body).ok())?;
    names.find(body, &Shape::Unknown).or_else(|| find_map_entry(names, &parsed()?))
}

/// The path of a flattened map of which the value may have an entry, at any depth.
fn find_map_entry<'a>(names: &'a Names, value: &Value) -> Option<&'a str> {
    match value {
        Value::Array(items) => items.iter().find_map(|item| find_map_entry(names, item)),
        Value::Object(members) => members.iter().find_map(|(name, member)| {
            names.map_with(name, members).or_else(|| find_map_entry(names, member))
        }),
        _ => None,
    }
}

/// Whether `given` has a member of that name, at any depth, where `sent` has none.
pub fn was_trimmed(name: &str, given: &Value, sent: &Value) -> bool {
    match given {
        Value::Array(items) => {
            items.iter().enumerate().any(|(nth, it)| was_trimmed(name, it, &sent[nth]))
        }
        Value::Object(members) => {
            members.contains_key(name) && sent.get(name).is_none()
                || members.iter().any(|(key, it)| was_trimmed(name, it, &sent[key]))
        }
        _ => false,
    }
}

fn find_in<'a, T: DeserializeOwned>(gaps: &'a Gaps, json: &[u8]) -> Sighting<'a> {
    let mut seen = Sighting::default();
    if !gaps.lacks_any_input() {
        return seen;
    }
    let Ok(value) = serde_json::from_slice::<Value>(json) else {
        let dropped = gaps.anywhere().find_anyhow(json);
        return Sighting { dropped, dropped_writable: dropped, ..seen };
    };
    let (is_readable, mut proofs) =
        (T::deserialize(&value).is_ok(), 0..=MAX_BYTES_READ / json.len());
    let mut is_read = |member: &Value| {
        is_readable && proofs.next().is_some() && T::deserialize(spoilt(&value, member)).is_err()
    };
    let mut open = vec![&value];
    while let Some(part) = open.pop() {
        open.extend(part.as_array().into_iter().flatten());
        let Value::Object(members) = part else { continue };
        for (name, member) in members {
            let lacking =
                gaps.lacking_input(name, member).or(gaps.anywhere().map_with(name, members));
            let is_news = |path: &&str| seen.dropped.is_none() || gaps.is_writable_path(path);
            if let Some(path) = lacking.filter(|it| is_news(it) && !is_read(member)) {
                seen.note_dropped(gaps, path);
            }
            if seen.dropped_writable.is_some() {
                return seen;
            }
            open.push(member);
        }
    }
    seen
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
