//! Finds the members of a value that a type ignores, where no record of shapes can say.
//!
//! A member is ignored if the type does not write it again, and if changing it changes nothing. The
//! second test clears one that is read under an alias or converted. Every member is judged, and
//! one that there is no time left to test counts as ignored.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::panic::catch_unwind;

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::suspects::{Comparison, Step, Suspect};
use super::{Views, text};
use crate::marked::{Marked, Marks};

/// Each test reads the whole value again. A value gets this many, or more if they stay within
/// `TEST_BYTES`. Only a large collection whose items all have an alias that no shape shows needs more.
const MIN_TESTS: usize = 256;
const TEST_BYTES: usize = 16 << 20;

/// No type takes this for what it had before.
const OTHER_VALUE: &str = r#"[[["\u0000"]]]"#;

/// Reads JSON as some type and writes it again, with marks. `None` if it cannot be read.
pub type Rewrite<'a> = &'a dyn Fn(&str) -> Option<Rewritten>;

pub enum Rewritten {
    Same,
    As(String),
}

impl Rewritten {
    /// `value` is what a type has read from `json`.
    pub fn of(value: &impl Serialize, json: &str) -> Option<Self> {
        if serde_json::to_string(value).ok()? == json {
            return Some(Self::Same);
        }
        serde_json::to_string(&Marked(value, Marks::Members)).ok().map(Self::As)
    }
}

pub fn rewrite<T: Serialize + DeserializeOwned>(json: &str) -> Option<Rewritten> {
    let rewrite = || Rewritten::of(&serde_json::from_str::<T>(json).ok()?, json);
    // A conversion of the type's own may panic at a value that has been changed.
    catch_unwind(rewrite).ok().flatten()
}

pub struct RoundTrip<'a> {
    json: &'a str,
    rewrite: Rewrite<'a>,
    kept: Value,
    meaning: OnceCell<Value>,
    comparison: Comparison,
    tests_left: Cell<usize>,
    /// The outcome of each test so far, by the steps to what it changed.
    unread: RefCell<BTreeMap<(Reach, Vec<Step>), bool>>,
    is_misled: OnceCell<bool>,
}

/// Which members a test changes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    One,
    /// Also the same member of every other item and entry.
    All,
}

impl<'a> RoundTrip<'a> {
    /// `None` if the value comes back as it was, or cannot be read.
    pub fn of(json: &'a [u8], views: &Views, rewrite: Rewrite<'a>) -> Option<Self> {
        let json = str::from_utf8(json).ok().filter(|json| json.contains('{'))?;
        let Rewritten::As(kept) = rewrite(json)? else { return None };
        let (given, kept) = (parse(json)?, parse(&kept)?);
        let comparison = Comparison::of(&given, &kept, views.shape());
        let tests_left = Cell::new(MIN_TESTS.max(TEST_BYTES / json.len()));
        let (meaning, unread, is_misled) = Default::default();
        Some(Self { json, rewrite, kept, meaning, comparison, tests_left, unread, is_misled })
    }

    /// The first ignored member that `counts`. No other is tested.
    pub fn find(&self, counts: impl Fn(&Suspect) -> bool) -> Option<&Suspect> {
        self.comparison.suspects.iter().find(|it| counts(it) && self.ignores(&it.steps))
    }

    /// Whether the value may be read as something other than itself without the member: a default
    /// may be that member under a new name, or a strict variant may have been passed over for one.
    pub fn may_misread(&self, member: &Suspect, views: &Views) -> bool {
        self.comparison.has_default
            || !views.is_filled_beside(member)
            || *self.is_misled.get_or_init(|| self.has_misleading_member())
    }

    /// What is inside a member that is never read does not count by itself. That one is either a
    /// suspect too, or written for output only.
    fn ignores(&self, steps: &[Step]) -> bool {
        let outer = (1..steps.len()).map(|end| &steps[..end]);
        let outer = outer.filter(|it| matches!(it.last(), Some(Step::Member(_))));
        let is_inside_unread =
            |reach| outer.clone().any(|it| self.is_unread(it, reach) == Some(true));
        !is_inside_unread(Reach::All)
            && self.is_unread(steps, Reach::One) != Some(false)
            && !is_inside_unread(Reach::One)
    }

    /// `None` if no test is left, or none can tell.
    fn is_unread(&self, steps: &[Step], reach: Reach) -> Option<bool> {
        let test = (reach, reach.pattern(steps));
        if let Some(&known) = self.unread.borrow().get(&test) {
            return Some(known);
        }
        let changed = self.with_edit(steps, reach, Some(OTHER_VALUE))?;
        let meaning = self.meaning.get_or_init(|| sorted(self.kept.clone()));
        let is_same = |value: Value| sorted(value) == *meaning;
        let is_unread = changed.map(is_same);
        // A default such as the time of day differs whatever is changed, so it proves nothing.
        if is_unread == Some(false) && !self.rewritten(self.json).is_some_and(is_same) {
            self.tests_left.set(0);
            return None;
        }
        let is_unread = is_unread == Some(true);
        self.unread.borrow_mut().insert(test, is_unread);
        Some(is_unread)
    }

    /// Whether the type keeps more of the value once some member is taken out.
    fn has_misleading_member(&self) -> bool {
        let keeps_more = |other: Value| !names_in(&other).is_subset(&names_in(&self.kept));
        let members = self.comparison.suspects.iter().map(|it| Reach::All.pattern(&it.steps));
        BTreeSet::from_iter(members).iter().any(|steps| {
            self.with_edit(steps, Reach::All, None).is_none_or(|it| it.is_some_and(keeps_more))
        })
    }

    /// What the type makes of the edited value, if it can read it and any test is left.
    fn with_edit(&self, steps: &[Step], reach: Reach, to: Option<&str>) -> Option<Option<Value>> {
        self.tests_left.set(self.tests_left.get().checked_sub(1)?);
        Some(self.rewritten(&edited(self.json, steps, reach, to)?))
    }

    fn rewritten(&self, json: &str) -> Option<Value> {
        match (self.rewrite)(json)? {
            Rewritten::Same => parse(json),
            Rewritten::As(other) => parse(&other),
        }
    }
}

impl Reach {
    /// The same for all steps that lead this test to the same members.
    fn pattern(self, steps: &[Step]) -> Vec<Step> {
        let general = |step: &Step| match (self, step) {
            (Self::All, Step::Item(_)) => Step::Item(0),
            (Self::All, Step::Entry(_)) => Step::Entry("".into()),
            _ => step.clone(),
        };
        steps.iter().map(general).collect()
    }
}

fn parse(json: &str) -> Option<Value> {
    serde_json::from_str(json).ok()
}

/// Replaces or removes what the steps lead to. Works on the text, since a [`Value`] would round long
/// numbers.
fn edited(json: &str, steps: &[Step], reach: Reach, to: Option<&str>) -> Option<String> {
    let Some((step, rest)) = steps.split_first() else { return to.map(String::from) };
    let follow = |part: &str, is_on_the_way| match is_on_the_way {
        true => edited(part, rest, reach, to),
        false => Some(part.into()),
    };
    let is_any = reach == Reach::All && !matches!(step, Step::Member(_));
    let changed = match step {
        Step::Item(nth) => text::items(json).map(|items| {
            let items = items.into_iter().enumerate();
            text::array(items.filter_map(|(at, item)| follow(item, is_any || at == *nth)))
        }),
        Step::Member(next) | Step::Entry(next) => text::members(json).map(|members| {
            text::object(members.into_iter().filter_map(|(name, value)| {
                let value = follow(value, is_any || name == **next)?;
                Some((name, value))
            }))
        }),
    };
    Some(changed.unwrap_or_else(|| json.into()))
}

fn names_in(value: &Value) -> BTreeSet<&String> {
    match value {
        Value::Array(items) => items.iter().flat_map(names_in).collect(),
        Value::Object(members) => {
            members.keys().chain(members.values().flat_map(names_in)).collect()
        }
        _ => BTreeSet::new(),
    }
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
