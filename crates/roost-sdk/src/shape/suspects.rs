//! Compares a value with what a type has made of it, to find the members that it may have ignored.
//!
//! A set may change its order, so the items of arrays are compared by kind, not by position. Two
//! objects are of one kind if they agree in all that came through unchanged, such as their tags.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use serde_json::{Map, Value};

use super::Shape;
use super::place::{Place, as_word};
use crate::marked::{IS_MAP, SKIPPED};

/// From a value to one of its parts.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    Member(Rc<str>),
    Entry(Rc<str>),
    Item(usize),
}

/// A member that the type did not write again. It may still have read it, as under an alias.
pub struct Suspect {
    /// The last is to the member itself.
    pub(super) steps: Vec<Step>,
    pub name: Rc<str>,
    pub is_null: bool,
    /// The names of all the members of the object that holds it.
    pub siblings: Rc<[String]>,
}

#[derive(Default)]
pub struct Comparison {
    /// Each comes before those that are inside it.
    pub suspects: Vec<Suspect>,
    /// Some member is new after the round trip, and so was read as its default.
    pub has_default: bool,
}

type Object = Map<String, Value>;

/// A part of the value as it was given.
struct Given<'a, T> {
    part: &'a T,
    steps: Vec<Step>,
    place: Place<'a>,
}

impl Comparison {
    /// `kept` has the marks of [`Marks::Members`](crate::marked::Marks::Members).
    pub fn of(given: &Value, kept: &Value, shape: &Shape) -> Self {
        let mut found = Self::default();
        let whole = Given { part: given, steps: Vec::new(), place: Place::at_root(shape) };
        found.compare(vec![whole], vec![kept]);
        found
    }

    fn compare(&mut self, given: Vec<Given<Value>>, kept: Vec<&Value>) {
        let (mut given_objects, mut kept_objects) = (Vec::new(), Vec::new());
        given.into_iter().for_each(|it| it.add_objects_to(&mut given_objects));
        if given_objects.is_empty() {
            return;
        }
        kept.into_iter().for_each(|it| add_objects(it, &mut kept_objects));

        let steady = steady_names(given_objects.iter().map(|it| it.part), &kept_objects);
        let mut kinds = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for object in given_objects {
            kinds.entry(kind(object.part, &steady)).or_default().0.push(object);
        }
        for object in kept_objects {
            kinds.entry(kind(object, &steady)).or_default().1.push(object);
        }
        kinds.into_values().for_each(|(given, kept)| self.compare_kind(&given, &kept));
    }

    fn compare_kind(&mut self, given: &[Given<Object>], kept: &[&Object]) {
        let is_map = !kept.is_empty() && kept.iter().all(|it| it.contains_key(IS_MAP));
        let siblings = Vec::from_iter(
            given.iter().map(|it| LazyCell::new(|| Rc::from_iter(it.part.keys().cloned()))),
        );
        let mut by_name = BTreeMap::<&str, (Vec<_>, Vec<_>)>::new();
        for (nth, holder) in given.iter().enumerate() {
            for (name, value) in holder.part {
                by_name.entry(name).or_default().0.push((nth, value));
            }
        }
        for (name, value) in kept.iter().copied().flatten().filter(|it| it.0 != IS_MAP) {
            by_name.entry(name).or_default().1.push(value);
        }

        for (name, (members, mut written)) in by_name {
            // The type has the member here, whatever became of its value.
            let is_in_all = written.len() == kept.len() && kept.len() >= given.len();
            written.retain(|&value| value != SKIPPED);
            self.has_default |= written.len() > members.len();
            let mut unmatched = BTreeMap::<String, usize>::new();
            written.iter().for_each(|it| *unmatched.entry(outline(it)).or_default() += 1);

            let mut inner = Vec::new();
            for (nth, value) in members {
                let (holder, name) = (&given[nth], Rc::<str>::from(name));
                let step = if is_map { Step::Entry } else { Step::Member }(Rc::clone(&name));
                let steps = || [&holder.steps[..], std::slice::from_ref(&step)].concat();
                if value.is_object() || value.is_array() {
                    let place = holder.place.member(&name);
                    inner.push(Given { part: value, steps: steps(), place });
                }
                if is_in_all || holder.place.surely_reads(&name) {
                    continue;
                }
                match unmatched.get_mut(&outline(value)) {
                    Some(left @ 1..) => *left -= 1,
                    _ => {
                        let (is_null, siblings) = (value.is_null(), Rc::clone(&siblings[nth]));
                        self.suspects.push(Suspect { steps: steps(), name, is_null, siblings });
                    }
                }
            }
            self.compare(inner, written);
        }
    }
}

impl<'a> Given<'a, Value> {
    /// Itself, or all that it has in arrays.
    fn add_objects_to(self, objects: &mut Vec<Given<'a, Object>>) {
        match self.part {
            Value::Object(part) => {
                let place = self.place.of_object(|name| part.get(name).map(as_word));
                objects.push(Given { part, steps: self.steps, place });
            }
            Value::Array(items) => {
                let items =
                    items.iter().enumerate().filter(|it| it.1.is_object() || it.1.is_array());
                for (nth, part) in items {
                    let steps = [&self.steps[..], &[Step::Item(nth)]].concat();
                    Given { part, steps, place: self.place.item() }.add_objects_to(objects);
                }
            }
            _ => {}
        }
    }
}

fn add_objects<'a>(value: &'a Value, objects: &mut Vec<&'a Object>) {
    match value {
        Value::Object(object) => objects.push(object),
        Value::Array(items) => items.iter().for_each(|item| add_objects(item, objects)),
        _ => {}
    }
}

/// The names that have the same values on both sides.
fn steady_names<'a>(
    given: impl Iterator<Item = &'a Object>,
    kept: &[&'a Object],
) -> BTreeSet<&'a str> {
    let mut balances = BTreeMap::<_, isize>::new();
    for (object, change) in given.map(|it| (it, 1)).chain(kept.iter().map(|&it| (it, -1))) {
        for (name, value) in object {
            *balances.entry((&name[..], outline(value))).or_default() += change;
        }
    }
    let mut names = BTreeSet::from_iter(balances.keys().map(|it| it.0));
    for ((name, _), _) in balances.into_iter().filter(|it| it.1 != 0) {
        names.remove(name);
    }
    names
}

fn kind<'a>(object: &'a Object, steady: &BTreeSet<&str>) -> BTreeMap<&'a str, String> {
    let members = object.iter().filter(|(name, _)| steady.contains(&name[..]));
    members.map(|(name, value)| (&name[..], outline(value))).collect()
}

/// A value without what is inside it.
fn outline(value: &Value) -> String {
    match value {
        Value::Object(_) => "{".into(),
        Value::Array(items) if !items.is_empty() => "[".into(),
        plain => plain.to_string(),
    }
}
