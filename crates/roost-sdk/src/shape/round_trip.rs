//! Finds the members of a value that a type ignores, where no record of shapes can say.
//!
//! A member is ignored if it is gone once the value has been read and written again, and if
//! changing it changes nothing. The second test clears one that is read under an alias or converted.

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::text;

/// Each test reads the whole value again. Only a map that is converted to something else has more
/// members to test than this.
const MAX_TESTS: usize = 256;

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
    /// The names that lead to it, with dots between them, and its own.
    pub path: String,
    pub name: String,
    pub is_null: bool,
}

/// The names that lead to a member. Items of arrays share theirs, since a set may change its order.
type Path<'a> = Vec<&'a str>;

#[derive(Default)]
struct Tally {
    count: usize,
    has_value: bool,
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
    tally(&before, &mut Vec::new(), &mut given);
    tally(&after, &mut Vec::new(), &mut kept);
    given.retain(|path, given| kept.get(path).is_none_or(|kept| kept.count < given.count));

    let (mut ignored, mut tests) = (Vec::<(&Path, &Tally)>::new(), 0..MAX_TESTS);
    let meaning = sorted(after.clone());
    for (path, given) in &given {
        if ignored.last().is_some_and(|(outer, _)| path.starts_with(outer)) {
            continue;
        }
        // If some items have kept it, then changing it in all of them would prove nothing.
        let is_ignored = kept.contains_key(path)
            || tests.next().is_some() && {
                let changed = rewrite(&with_other_value(json, path));
                changed.and_then(|it| parse(&it)).is_some_and(|it| sorted(it) == meaning)
            };
        ignored.extend(is_ignored.then_some((path, given)));
    }
    let describe = |(path, given): (&Path, &Tally)| {
        let name = (*path.last()?).into();
        Some(Ignored { path: path.join("."), name, is_null: !given.has_value })
    };
    ignored.into_iter().map(describe).collect()
}

fn parse(json: &str) -> Option<Value> {
    serde_json::from_str(json).ok()
}

fn tally<'a>(value: &'a Value, path: &mut Path<'a>, found: &mut BTreeMap<Path<'a>, Tally>) {
    match value {
        Value::Array(items) => items.iter().for_each(|item| tally(item, path, found)),
        Value::Object(members) => {
            for (name, member) in members {
                path.push(name);
                let so_far = found.entry(path.clone()).or_default();
                so_far.count += 1;
                so_far.has_value |= !member.is_null();
                tally(member, path, found);
                path.pop();
            }
        }
        _ => {}
    }
}

/// Works on the text, since a [`Value`] would round long numbers.
fn with_other_value(json: &str, path: &[&str]) -> String {
    let Some((next, rest)) = path.split_first() else { return OTHER_VALUE.into() };
    if let Some(items) = text::items(json) {
        return text::array(items.into_iter().map(|item| with_other_value(item, path)));
    }
    let Some(members) = text::members(json) else { return json.into() };
    text::object(members.into_iter().map(|(name, value)| {
        let value = if name == *next { with_other_value(value, rest) } else { value.into() };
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
