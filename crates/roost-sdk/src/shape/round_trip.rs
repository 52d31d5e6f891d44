//! Finds the members of a value that a type ignores, where no record of shapes can say.
//!
//! A member is ignored if it is gone once the value has been read and written again, and if
//! changing it changes nothing. The second test clears one that is read under an alias or converted.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::text;

/// Each test reads the whole value again. Only a large collection whose items all lose a member
/// that is read, as in a conversion, needs more. The rest then count as read too.
const MAX_TESTS: usize = 256;

/// How many items of a collection speak for the rest on whether a member that they write is read.
const MAX_ALIKE_TESTS: usize = 8;

/// No type takes this for what it had before.
const OTHER_VALUE: &str = r#"[[["\u0000"]]]"#;

/// Reads JSON as some type and writes it again. `None` if it cannot be read.
pub type Rewrite = fn(&str) -> Option<String>;

pub fn rewrite<T: Serialize + DeserializeOwned>(json: &str) -> Option<String> {
    // A conversion of the type's own may panic at a value that has been changed.
    let rewrite = || serde_json::to_string(&serde_json::from_str::<T>(json).ok()?).ok();
    catch_unwind(rewrite).ok().flatten()
}

pub struct Ignored {
    /// Those that lead to it, and last its own.
    pub names: Vec<String>,
    pub is_null: bool,
    /// The type writes it again, though not from what it read, as with `skip_deserializing`.
    pub is_written: bool,
    /// The names of all the members of the object that holds it.
    pub(super) siblings: Vec<String>,
    /// Some member of the value is new after the round trip, and so was read as its default.
    pub(super) is_beside_default: bool,
}

impl Ignored {
    pub fn name(&self) -> &str {
        self.names.last().expect("a member has a name")
    }

    /// As `roost retire` names it, given the path of the whole value.
    pub fn path_in(&self, value: &str) -> String {
        format!("{value}.{}", self.names.join("."))
    }
}

/// The names that lead to a member. Items of arrays share theirs, since a set may change its order.
type Path<'a> = Vec<&'a str>;

/// One of the members that a path leads to.
struct Found<'a> {
    value: &'a Value,
    holder: &'a Map<String, Value>,
}

/// Outermost first. A value that cannot be read has none.
pub fn ignored_members(json: &[u8], rewrite: Rewrite) -> Vec<Ignored> {
    search(json, rewrite).unwrap_or_default()
}

fn search(json: &[u8], rewrite: Rewrite) -> Option<Vec<Ignored>> {
    let json = str::from_utf8(json).ok().filter(|json| json.contains('{'))?;
    let rewritten = rewrite(json).filter(|rewritten| rewritten != json)?;
    let (before, after) = (parse(json)?, parse(&rewritten)?);
    let (mut given, mut kept) = (BTreeMap::new(), BTreeMap::new());
    collect(&before, &mut Vec::new(), &mut given);
    collect(&after, &mut Vec::new(), &mut kept);

    let (mut ignored, mut tests) = (Vec::<(&[&str], &Found, bool)>::new(), 0..MAX_TESTS);
    let meaning = LazyCell::new(|| sorted(after.clone()));
    let changes_nothing = |path: &[&str], nth: usize| {
        let changed = rewrite(&with_other_value(json, path, &mut Some(nth)));
        changed.and_then(|it| parse(&it)).is_some_and(|it| sorted(it) == *meaning)
    };
    for (path, found) in &given {
        let left = kept.get(path).map_or(&[][..], Vec::as_slice);
        let is_inside_last = ignored.last().is_some_and(|(outer, ..)| path.starts_with(outer));
        if left.len() >= found.len() || is_inside_last {
            continue;
        }
        let mut suspects = suspects(found, left).into_iter().take_while(|_| tests.next().is_some());
        let Some(nth) = suspects.find(|&nth| changes_nothing(path, nth)) else { continue };
        // It may be gone only because it is inside a member that is written and never read.
        let is_unread = |outer: &&[&str]| {
            let count = given[*outer].len();
            kept.get(*outer).is_some_and(|it| it.len() == count)
                && (0..count.min(MAX_ALIKE_TESTS)).all(|nth| changes_nothing(outer, nth))
        };
        ignored.push(match (1..path.len()).map(|end| &path[..end]).find(is_unread) {
            Some(outer) => (outer, &given[outer][0], true),
            None => (path, &found[nth], false),
        });
    }
    let is_beside_default =
        kept.iter().any(|(path, kept)| given.get(path).is_none_or(|it| it.len() < kept.len()));
    let describe = |(path, found, is_written): (&[&str], &Found, bool)| Ignored {
        names: path.iter().map(|&name| name.into()).collect(),
        is_null: found.value.is_null(),
        is_written,
        siblings: found.holder.keys().cloned().collect(),
        is_beside_default,
    };
    Some(ignored.into_iter().map(describe).collect())
}

/// The positions in `given` that are worth a test, nulls last. Items may be of different variants,
/// of which only some read the member.
fn suspects(given: &[Found], kept: &[Found]) -> Vec<usize> {
    let mut unexplained = BTreeMap::<String, isize>::new();
    for (found, change) in given.iter().map(|it| (it, 1)).chain(kept.iter().map(|it| (it, -1))) {
        *unexplained.entry(found.value.to_string()).or_default() += change;
    }
    // If no item has kept the member, then one speaks for all that have the same members.
    let mut kinds = BTreeSet::new();
    let is_suspect = |&nth: &usize| match (&given[nth], kept) {
        (Found { value, holder }, []) => {
            kinds.insert((value.is_null(), Vec::from_iter(holder.keys())))
        }
        (Found { value, .. }, _) => unexplained[&value.to_string()] > 0,
    };
    let mut suspects = Vec::from_iter((0..given.len()).filter(is_suspect));
    suspects.sort_by_key(|&nth| given[nth].value.is_null());
    suspects
}

fn parse(json: &str) -> Option<Value> {
    serde_json::from_str(json).ok()
}

fn collect<'a>(
    value: &'a Value,
    path: &mut Path<'a>,
    all: &mut BTreeMap<Path<'a>, Vec<Found<'a>>>,
) {
    match value {
        Value::Array(items) => items.iter().for_each(|item| collect(item, path, all)),
        Value::Object(holder) => {
            for (name, value) in holder {
                path.push(name);
                all.entry(path.clone()).or_default().push(Found { value, holder });
                collect(value, path, all);
                path.pop();
            }
        }
        _ => {}
    }
}

/// Changes one of the members at the path, counting `to_pass` down to it. Works on the text, since a
/// [`Value`] would round long numbers.
fn with_other_value(json: &str, path: &[&str], to_pass: &mut Option<usize>) -> String {
    let Some(left) = *to_pass else { return json.into() };
    let Some((next, rest)) = path.split_first() else {
        *to_pass = left.checked_sub(1);
        return if left == 0 { OTHER_VALUE } else { json }.into();
    };
    if let Some(items) = text::items(json) {
        return text::array(items.into_iter().map(|item| with_other_value(item, path, to_pass)));
    }
    let Some(members) = text::members(json) else { return json.into() };
    text::object(members.into_iter().map(|(name, value)| {
        let value =
            if name == *next { with_other_value(value, rest, to_pass) } else { value.into() };
        (name, value)
    }))
}

/// The same for any order of each array and each object.
fn sorted(value: Value) -> Value {
    match value {
        Value::Array(items) => {
            let mut items = Vec::from_iter(items.into_iter().map(sorted));
            items.sort_by_cached_key(Value::to_string);
            items.into()
        }
        Value::Object(members) => {
            let members = members.into_iter().map(|(name, member)| (name, sorted(member)));
            BTreeMap::from_iter(members).into_iter().collect()
        }
        plain => plain,
    }
}
