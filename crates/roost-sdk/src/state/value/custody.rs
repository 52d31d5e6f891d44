//! Tells whether a turn of a build that lacks some stored members has left each with its owner.
//!
//! Values have no identity once they are read, so this goes by the JSON objects that the turn read
//! and those that it stored or sent. An object that is written over its old self is taken to be an
//! edit, and one that is unchanged is itself. Any other that looks like one with unknown members may
//! be that one moved, copied or edited, or may be new. Only a build that knows them can tell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use serde_json::{Map, Value};

use super::place::Place;
use crate::runtime::{Changes, Direction, KeyRange, Rows};
use crate::shape::Fields;

/// An object's rows, and those of them that a turn has read.
pub struct WatchedRows {
    rows: Arc<dyn Rows>,
    read: Mutex<BTreeMap<Bytes, Bytes>>,
}

impl WatchedRows {
    pub fn new(rows: Arc<dyn Rows>) -> Self {
        Self { rows, read: Mutex::default() }
    }

    fn note(&self, rows: impl IntoIterator<Item = (Bytes, Bytes)>) {
        self.read.lock().expect("nothing panics under the lock").extend(rows);
    }

    /// Whether `changes` certainly drop and misplace none of the `unknown` members.
    pub fn are_safe_from(
        &self,
        changes: &Changes,
        fields: &Fields,
        unknown: &BTreeSet<String>,
    ) -> bool {
        let mut before = Census { fields, unknown, objects: Vec::new() };
        for (key, json) in self.read.lock().expect("nothing panics under the lock").iter() {
            before.add_row(key, json);
        }
        let mut after = Census { fields, unknown, objects: Vec::new() };
        after.add_changes(changes);
        Comparison::new(&before.objects, &after.objects).is_certain()
    }
}

impl Rows for WatchedRows {
    fn get(&self, key: &[u8]) -> Option<Bytes> {
        let value = self.rows.get(key)?;
        self.note([(Bytes::copy_from_slice(key), value.clone())]);
        Some(value)
    }

    fn scan(&self, range: KeyRange<'_>, direction: Direction, limit: usize) -> Vec<(Bytes, Bytes)> {
        let rows = self.rows.scan(range, direction, limit);
        self.note(rows.iter().cloned());
        rows
    }
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Location {
    /// Empty for what is sent.
    row: Bytes,
    /// Names and positions in tuples. An item of a list is `None`, since its position may change.
    path: Vec<Option<String>>,
}

impl Location {
    fn below(&self, step: Option<String>) -> Self {
        Self { row: self.row.clone(), path: [&self.path[..], &[step]].concat() }
    }
}

/// A JSON object, at any depth.
struct Object {
    location: Location,
    /// Of the members that the build knows.
    names: BTreeSet<String>,
    /// The text of those members, with nothing unknown inside them.
    known: String,
    /// The text of the others, unless they are all null, which is how a missing one reads.
    unknown: Option<String>,
}

struct Census<'a> {
    fields: &'a Fields,
    unknown: &'a BTreeSet<String>,
    objects: Vec<Object>,
}

impl Census<'_> {
    fn add_row(&mut self, key: &Bytes, json: &[u8]) {
        let name = key.split(|&byte| byte == 0).next().and_then(|it| str::from_utf8(it).ok());
        let place = Place::of(name.and_then(|name| Some(&self.fields.get(name)?.value)));
        let location = Location { row: key.clone(), path: Vec::new() };
        self.add(&location, &place, &mut parse(json));
    }

    fn add_changes(&mut self, changes: &Changes) {
        for (key, json) in &changes.rows {
            json.iter().for_each(|json| self.add_row(key, json));
        }
        let Changes { timers, messages, effects, .. } = changes;
        let calls = timers.values().flatten().map(|it| &it.call);
        let calls = calls.chain(messages.iter().map(|it| &it.call));
        let callbacks = messages.iter().map(|it| &it.reply);
        let callbacks = callbacks.chain(effects.iter().map(|it| &it.then)).flatten();
        let arguments = calls.map(|it| &it.args).chain(callbacks.map(|it| &it.context));
        // The object around a call's arguments is no value of the tenant's.
        let values = arguments.flat_map(|json| match parse(json) {
            Value::Object(arguments) => arguments.into_values().collect(),
            other => vec![other],
        });
        for mut value in values.chain(effects.iter().map(|it| parse(&it.args))) {
            self.add(&Location::default(), &Place::of(None), &mut value);
        }
    }

    /// Takes the unknown members out of `value` as it goes.
    fn add(&mut self, location: &Location, place: &Place, value: &mut Value) {
        match value {
            Value::Array(items) => {
                for (position, item) in items.iter_mut().enumerate() {
                    let step = place.is_tuple().then(|| position.to_string());
                    self.add(&location.below(step), &place.item(), item);
                }
            }
            Value::Object(members) => {
                let names = self.unknown.iter().filter(|name| place.lacks(name));
                let unknown = names.filter_map(|name| members.remove_entry(name));
                let unknown: Map<_, _> = unknown.filter(|(_, value)| !value.is_null()).collect();
                for (name, member) in members.iter_mut() {
                    self.add(&location.below(Some(name.clone())), &place.member(name), member);
                }
                self.objects.push(Object {
                    location: location.clone(),
                    names: members.keys().cloned().collect(),
                    known: value.to_string(),
                    unknown: (!unknown.is_empty()).then(|| Value::Object(unknown).to_string()),
                });
            }
            _ => {}
        }
    }
}

fn parse(json: &[u8]) -> Value {
    serde_json::from_slice(json).unwrap_or_default()
}

struct Comparison<'a> {
    after: &'a [Object],
    /// What was read, by where it was.
    before_at: BTreeMap<&'a Location, &'a Object>,
    /// For each known text that was read, the unknown members that came with it.
    unknown_of: BTreeMap<&'a str, BTreeSet<&'a Option<String>>>,
    /// How many objects that are alike in every way were read, and how many written.
    counts: BTreeMap<Identity<'a>, [usize; 2]>,
    /// What was read with unknown members, by the names of its known ones.
    bearers: BTreeMap<&'a BTreeSet<String>, Vec<&'a Object>>,
}

type Identity<'a> = (&'a Location, &'a str, &'a Option<String>);

impl Object {
    fn identity(&self) -> Identity<'_> {
        (&self.location, &self.known, &self.unknown)
    }
}

impl<'a> Comparison<'a> {
    fn new(before: &'a [Object], after: &'a [Object]) -> Self {
        let (before_at, unknown_of, counts, bearers) = Default::default();
        let mut it = Self { after, before_at, unknown_of, counts, bearers };
        for object in before {
            if !object.location.path.contains(&None) {
                it.before_at.insert(&object.location, object);
            }
            it.unknown_of.entry(&object.known).or_default().insert(&object.unknown);
            it.counts.entry(object.identity()).or_default()[0] += 1;
            if object.unknown.is_some() {
                it.bearers.entry(&object.names).or_default().push(object);
            }
        }
        after.iter().for_each(|object| it.counts.entry(object.identity()).or_default()[1] += 1);
        it
    }

    fn is_certain(&self) -> bool {
        self.after.iter().all(|object| self.has_its_own_members(object))
    }

    fn has_its_own_members(&self, object: &Object) -> bool {
        let mut bearers = self.bearers_like(object).peekable();
        if bearers.peek().is_none() {
            return true;
        }
        if let Some(unknown) = self.unknown_of.get(&object.known[..]) {
            // Objects that differ only in unknown members may stay as they are, but all together.
            let has_stayed = |it| self.is_untouched((&object.location, &object.known, it));
            return unknown.iter().all(|&it| *it == object.unknown)
                || has_stayed(&object.unknown) && unknown.iter().copied().all(has_stayed);
        }
        if let Some(replaced) = self.before_at.get(&object.location) {
            return replaced.unknown == object.unknown;
        }
        // An addition to a collection, from which nothing with unknown members has gone.
        let is_beside = |it: &Object| it.location.row == object.location.row;
        object.unknown.is_none()
            && bearers.all(|it| is_beside(it) && self.is_untouched(it.identity()))
    }

    fn is_untouched(&self, identity: Identity) -> bool {
        self.counts.get(&identity).is_none_or(|[read, written]| read == written)
    }

    /// Those that may be of the object's type. A type may leave out members when it is written.
    fn bearers_like(&self, object: &Object) -> impl Iterator<Item = &'a Object> {
        let is_alike = |names: &BTreeSet<String>| {
            *names == object.names
                || !names.is_disjoint(&object.names)
                    && (names.is_subset(&object.names) || names.is_superset(&object.names))
        };
        self.bearers.iter().filter(move |(names, _)| is_alike(names)).flat_map(|it| it.1).copied()
    }
}
