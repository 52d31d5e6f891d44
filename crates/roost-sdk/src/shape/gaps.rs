//! What one build lacks of all that its cluster's builds have.
//!
//! serde passes over a member that a type lacks, so whatever the build then writes is without it.
//! Nothing can put it back, since a value has no identity once it is read. So work that meets such a
//! member waits for a build that has it. The search errs only towards waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use serde::de::IgnoredAny;
use serde_json::{Map, Value};

use super::details::method_path;
use super::facts::Lack;
use super::place::{Place, without};
use super::returns::Returns;
use super::write_back::ClientArguments;
use super::{OTHER_MEMBERS, Shape, Stray, Unseen, Views, is_inside, text};
use crate::runtime::{Call, Failure};

/// Bounds what [`Gaps::missing`] says of members that only a row has shown.
const MAX_UNRECORDED: usize = 16;

/// The default is that of a build which lacks nothing.
#[derive(Debug, Default)]
pub struct Gaps {
    /// Whether nodes may still run Roost's last release, or go back to it.
    pub is_upgrading: bool,
    pub(super) missing: Vec<String>,
    pub(super) missing_work: BTreeSet<String>,
    pub(super) retired: BTreeSet<String>,
    /// The paths of those that this build lacks.
    pub(super) retired_arguments: BTreeSet<String>,
    pub(crate) returns: Returns,
    /// The paths of the members that are in use, and that this build lacks.
    lacking: BTreeSet<String>,
    /// Those of a lower schema than the newest. The record no longer has their members.
    pub(super) outdated_classes: BTreeSet<String>,
    /// Those whose schema has risen, so that rows may hold members which no record shows any more.
    pub(super) migrated_classes: BTreeSet<String>,
    /// By class, the fields whose type has hidden its members in another build.
    pub(super) once_hidden: BTreeMap<String, BTreeSet<String>>,
    /// The paths at which some build has hidden its members, in rows or in work.
    pub(super) hidden: BTreeSet<String>,
    /// The methods and effects for which a build with no details may have left work, and to which no
    /// build with details gives more than this one.
    pub(super) inherited_work: BTreeSet<String>,
    pub(super) client_arguments: ClientArguments,
    /// By class.
    stored: BTreeMap<String, Names>,
    /// Those of them that a client could write back.
    writable: BTreeMap<String, Names>,
    retired_stored: BTreeMap<String, Names>,
    /// Those that clients can send to another build, arguments included.
    pub(super) sent: Names,
    /// By class and method.
    pub(super) unseen: BTreeMap<String, BTreeMap<String, Arc<Unseen>>>,
    /// Those of any row, argument or effect, since values go from each of them to the others.
    anywhere: Names,
    /// The arguments that this build's methods lack, which an edge handler may take from a body.
    arguments: Names,
    /// By the path of a method: its arguments that this build lacks, and the members of the others.
    carried: BTreeMap<String, Names>,
    /// By the path of each method whose arguments are not the newest build's.
    newer_arguments: BTreeMap<String, NewerArguments>,
    /// The paths of members and fields for which turns have waited, though the record need not show them.
    unrecorded: Mutex<BTreeSet<String>>,
}

#[derive(Debug)]
pub(super) struct NewerArguments {
    pub names: BTreeSet<String>,
    /// Those of `names` that this build's method lacks.
    pub added: BTreeSet<String>,
    pub may_have_other_types: bool,
}

impl Gaps {
    /// See [`Turn::is_upgraded_to`](crate::Turn::is_upgraded_to).
    pub(crate) fn is_upgraded_to(&self, major: u16, minor: u16) -> bool {
        let own = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR")]
            .map(|it| it.parse::<u16>().expect("Cargo has checked the version"));
        [major, minor] < own || [major, minor] == own && !self.is_upgrading
    }

    /// What other builds can run and this one cannot, such as `class hall` or `schema 2 of cart`.
    pub fn missing(&self) -> Vec<String> {
        let mut unrecorded =
            Vec::from_iter(self.unrecorded().iter().map(|it| format!("property {it}")));
        unrecorded.retain(|it| !self.missing.contains(it));
        [&self.missing[..], &unrecorded].concat()
    }

    /// Those, and the path of all else for which work or an answer may wait.
    pub fn missing_with_work(&self) -> Vec<String> {
        self.missing().into_iter().chain(self.missing_work.iter().cloned()).collect()
    }

    /// The paths of those that are members, for which writes may wait.
    pub fn missing_members(&self) -> Vec<String> {
        self.missing().iter().filter_map(|it| Some(it.strip_prefix("property ")?.into())).collect()
    }

    /// Whether the newest build might read arguments that this one cannot. To refuse them would be
    /// final, and kept under the call's key, though the caller is not at fault.
    pub fn may_be_for_newer_build(&self, class: &str, call: &Call) -> bool {
        let Some(newer) = self.newer_arguments.get(&method_path(class, &call.method)) else {
            return false;
        };
        let given = match call.args.trim_ascii() {
            [] => Ok(BTreeMap::new()),
            json => serde_json::from_slice::<BTreeMap<String, IgnoredAny>>(json),
        };
        given.is_ok_and(|given| {
            given.keys().all(|name| newer.names.contains(name))
                && (newer.may_have_other_types || given.keys().any(|it| newer.added.contains(it)))
        })
    }

    /// What work fails with when it meets the member. It is then kept as `unsupported`.
    pub(crate) fn failure_at(path: &str) -> Failure {
        Failure::BadArguments(format!("this build lacks the property `{path}`"))
    }

    /// Whether the newest build takes any input that this one may not.
    pub(crate) fn is_behind(&self) -> bool {
        !self.newer_arguments.is_empty() || !self.anywhere.is_empty()
    }

    pub(crate) fn lacks_any_input(&self) -> bool {
        !self.anywhere.is_empty() || !self.arguments.is_empty()
    }

    /// The path of a member or an argument of that name which this build lacks, if the value counts.
    pub(crate) fn lacking_input(&self, name: &str, value: &Value) -> Option<&str> {
        let lacks =
            [&self.anywhere, &self.arguments].into_iter().filter_map(|it| it.by_name.get(name));
        lacks.filter(|it| it.null_counts || !value.is_null()).map(|it| &it.path[..]).next()
    }

    pub(crate) fn anywhere(&self) -> &Names {
        &self.anywhere
    }

    pub(crate) fn carried_by(&self, class: &str, method: &str) -> Option<&Names> {
        (!self.carried.is_empty()).then(|| self.carried.get(&method_path(class, method)))?
    }

    pub(crate) fn stored_in(&self, class: &str) -> Option<&Names> {
        self.stored.get(class)
    }

    #[inline]
    pub(crate) fn unseen_by(&self, class: &str, method: &str) -> Option<&Arc<Unseen>> {
        self.unseen.get(class)?.get(method)
    }

    /// Those of a build that lacks only these members of a result, all of which a client can send.
    pub(super) fn of_result(lacks: &[Lack]) -> Self {
        Self { arguments: Names::of(lacks), sent: Names::of(lacks), ..Self::default() }
    }

    /// Those of any method's arguments, or of a callback's outcome.
    pub(super) fn carried_lacks(&self) -> impl Iterator<Item = &Lack> {
        self.carried.values().flat_map(Names::lacks)
    }

    pub(crate) fn writable_in(&self, class: &str) -> Option<&Names> {
        self.writable.get(class)
    }

    /// Whether a client could write a member of that name back to the class's rows.
    pub(crate) fn is_writable(&self, class: &str, name: &str) -> bool {
        self.client_arguments.may_hold(class, name)
    }

    /// Whether a member that this build lacks has the name of one that a client could write back.
    pub(crate) fn is_writable_path(&self, path: &str) -> bool {
        let mut names = self.writable.values().chain([&self.sent]).flat_map(|it| it.by_name.keys());
        names.any(|name| path.strip_suffix(name).is_some_and(|it| it.ends_with('.')))
    }

    pub(crate) fn is_outdated(&self, class: &str) -> bool {
        self.outdated_classes.contains(class)
    }

    pub(crate) fn was_hidden(&self, class: &str, field: &str) -> bool {
        self.once_hidden.get(class).is_some_and(|fields| fields.contains(field))
    }

    pub(super) fn is_retired(&self, path: &str, way_or_form: &str) -> bool {
        self.retired.contains(path) && !self.returns.is_back(path, way_or_form)
    }

    /// The path by which to retire the member, or `None` if it may be dropped already. `within` is
    /// the path of the field, argument or effect that has it.
    pub(crate) fn path_to_retire(&self, within: &str, member: &Stray) -> Option<String> {
        let path = format!("{within}{}", member.path);
        let map = [&path[..path.len() - member.name.len()], OTHER_MEMBERS].concat();
        let is_retired = [&path, &map].iter().any(|it| self.is_retired(it, &member.form));
        (self.lacking.contains(&path) || !is_retired).then_some(path)
    }

    /// The path of a member that the type has, and would ignore in this value. One that the build lacks
    /// elsewhere has rules of its own. `within` is as above.
    #[inline]
    pub(crate) fn ignored_member(
        &self,
        within: impl Fn() -> String,
        views: &Views,
        json: &[u8],
    ) -> Option<String> {
        let is_excused = |name: &str| {
            let mut gone = self.retired.iter().chain(&self.lacking);
            gone.any(|it| {
                it.strip_suffix(name).is_some_and(|it| it.ends_with('.'))
                    && is_inside(it, &within())
            })
        };
        let has_migrated = || self.migrated_classes.iter().any(|it| is_inside(&within(), it));
        views.ignored_in(json, is_excused, has_migrated).map(|path| within() + &path)
    }

    /// Whether waiting work may run without a member that nobody has retired.
    pub(super) fn may_drop(&self, work: &str, path: &str, member: &Stray) -> bool {
        // A release before 0.2.0 asked for no retiring, and would have run the work without the member.
        let was_dropped_earlier =
            self.inherited_work.contains(work) && !self.anywhere.has(&member.name);
        let was_hidden = self.hidden.iter().any(|hidden| is_inside(path, hidden));
        match member.is_null {
            true => was_dropped_earlier || !was_hidden && !self.anywhere.null_counts(&member.name),
            false => was_dropped_earlier && !was_hidden && !member.may_mislead,
        }
    }

    /// Waiting work without the arguments that its method lacks, if they are null or retired. `None` if it
    /// has no such argument.
    pub(crate) fn without_spent_arguments(
        &self,
        class: &str,
        call: &Call,
        is_declared: impl Fn(&str) -> bool,
    ) -> Option<Call> {
        let method = method_path(class, &call.method);
        let is_retired = |name| self.retired_arguments.contains(&format!("{method}.{name}"));
        let given = text::members(str::from_utf8(&call.args).ok()?)?;
        let (spent, rest): (Vec<_>, Vec<_>) = (given.iter()).partition(|(name, value)| {
            !is_declared(name) && (*value == "null" || is_retired(name))
        });
        let args = text::object(rest.into_iter().map(|(name, it)| (name.clone(), (*it).into())));
        (!spent.is_empty()).then(|| Call { method: call.method.clone(), args: args.into() })
    }

    /// The retired members of the class's rows.
    pub(crate) fn retired_in(&self, class: &str) -> Option<&Names> {
        self.retired_stored.get(class)
    }

    pub(crate) fn note_unrecorded(&self, path: &str) {
        let mut unrecorded = self.unrecorded();
        if unrecorded.len() < MAX_UNRECORDED {
            unrecorded.insert(path.into());
        }
    }

    pub(super) fn lacks_members_of(&self, class: &str) -> bool {
        self.stored.contains_key(class)
    }

    /// `class` is the one that stores it, if any does.
    pub(super) fn add_member(&mut self, class: Option<&str>, lack: &Lack) {
        if self.is_retired(&lack.path, &lack.way) {
            let lack = Lack { null_counts: true, beside: None, ..lack.clone() };
            class.inspect(|&class| self.retired_stored.entry(class.into()).or_default().add(&lack));
            return;
        }
        self.lacking.insert(lack.path.clone());
        self.anywhere.add(lack);
        if let Some((method, _)) = lack.path.split_once("().").filter(|_| class.is_none()) {
            let method = format!("{method}()");
            if self.client_arguments.has_method(&method) {
                self.sent.add(lack);
            }
            self.carried.entry(method).or_default().add(lack);
        }
        let Some(class) = class else { return };
        self.stored.entry(class.into()).or_default().add(lack);
        if self.is_writable(class, &lack.name) {
            self.writable.entry(class.into()).or_default().add(lack);
        }
    }

    pub(super) fn add_arguments(&mut self, method: String, newer: NewerArguments) {
        for name in &newer.added {
            let path = format!("{method}.{name}");
            let lack = Lack { path, name: name.clone(), ..Lack::default() };
            self.arguments.add(&lack);
            self.sent.add(&lack);
            self.carried.entry(method.clone()).or_default().add(&lack);
        }
        if newer.may_have_other_types || !newer.added.is_empty() {
            self.newer_arguments.insert(method, newer);
        }
    }

    fn unrecorded(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.unrecorded.lock().expect("nothing panics under the lock")
    }
}

/// Members that a build lacks, by name.
#[derive(Debug, Default)]
pub(crate) struct Names {
    by_name: BTreeMap<String, Lack>,
    /// The paths of flattened maps, by the members beside them.
    maps: BTreeMap<BTreeSet<String>, String>,
}

impl Names {
    pub(super) fn of<'a>(lacks: impl IntoIterator<Item = &'a Lack>) -> Self {
        let mut names = Self::default();
        lacks.into_iter().for_each(|it| names.add(it));
        names
    }

    pub(super) fn lacks(&self) -> impl Iterator<Item = &Lack> {
        self.by_name.values()
    }

    pub fn is_empty(&self) -> bool {
        self.by_name.is_empty()
    }

    pub fn has(&self, name: &str) -> bool {
        self.by_name.contains_key(name)
    }

    pub fn has_maps(&self) -> bool {
        !self.maps.is_empty()
    }

    pub fn path_of(&self, name: &str) -> Option<&str> {
        self.by_name.get(name).map(|lack| &lack.path[..])
    }

    pub fn null_counts(&self, name: &str) -> bool {
        self.by_name.get(name).is_some_and(|lack| lack.null_counts)
    }

    pub(super) fn add(&mut self, lack: &Lack) {
        let known = self.by_name.entry(lack.name.clone()).or_insert_with(|| lack.clone());
        known.null_counts |= lack.null_counts;
        if let Some(beside) = &lack.beside {
            self.maps.entry(beside.clone()).or_insert_with(|| lack.path.clone());
        }
    }

    /// The path of a flattened map of which the member may be an entry, in an object of unknown type.
    pub fn map_with(&self, name: &str, object: &Map<String, Value>) -> Option<&str> {
        self.find_map(name, |beside| {
            !beside.contains(name) && beside.iter().any(|it| object.contains_key(it))
        })
    }

    fn find_map(&self, name: &str, is_beside: impl Fn(&BTreeSet<String>) -> bool) -> Option<&str> {
        let found = self.maps.iter().find(|(beside, _)| !self.has(name) && is_beside(beside));
        found.map(|(_, path)| &path[..])
    }

    /// The path of one that the value holds at any depth, other than where `shape` surely reads it.
    pub fn find(&self, json: &[u8], shape: &Shape) -> Option<&str> {
        if self.is_empty() || !json.contains(&b'{') {
            return None;
        }
        match serde_json::from_slice(json) {
            Ok(value) => self.find_at(&value, &Place::at_root(shape)),
            // serde can skip what it cannot parse, such as very deep nesting.
            Err(_) => self.find_anyhow(json),
        }
    }

    /// The same, but any mention counts if even a null would make the type read another variant.
    pub fn find_read_by(&self, json: &[u8], views: &Views) -> Option<&str> {
        let named = views.is_misled_by_members.then(|| self.find_anyhow(json)).flatten();
        named.or_else(|| self.find(json, views.shape()))
    }

    /// The text without each that `shape` surely lacks.
    pub fn removed_from(&self, json: &[u8], shape: &Shape) -> Option<String> {
        let json = str::from_utf8(json).ok()?.to_owned();
        Some(
            self.by_name
                .keys()
                .fold(json, |json, name| without(&json, &Place::at_root(shape), name)),
        )
    }

    /// The path of one whose name is in the text at all, whatever as.
    pub fn find_anyhow(&self, json: &[u8]) -> Option<&str> {
        let text = String::from_utf8_lossy(json);
        let is_in_text = |lack: &&Lack| text.contains(&Value::from(&lack.name[..]).to_string());
        self.by_name.values().find(is_in_text).map(|lack| &lack.path[..])
    }

    /// The path of one that the value holds where `shape` takes members of any name.
    pub fn find_untyped(&self, json: &[u8], shape: &Shape) -> Option<&str> {
        if self.is_empty() || !json.contains(&b'{') {
            return None;
        }
        match serde_json::from_slice(json) {
            Ok(value) => self.find_untyped_at(&value, &Place::at_root(shape)),
            Err(_) => self.find_anyhow(json),
        }
    }

    fn find_untyped_at(&self, value: &Value, place: &Place) -> Option<&str> {
        match value {
            Value::Array(items) => {
                let place = place.item();
                items.iter().find_map(|item| self.find_untyped_at(item, &place))
            }
            Value::Object(members) => {
                let place = place.of_members(members);
                members.iter().find_map(|(name, value)| {
                    let counts = !value.is_null() || self.null_counts(name);
                    (self.path_of(name).filter(|_| counts && !place.lists_its_members()))
                        .or_else(|| self.find_untyped_at(value, &place.member(name)))
                })
            }
            _ => None,
        }
    }

    fn find_at(&self, value: &Value, place: &Place) -> Option<&str> {
        match value {
            Value::Array(items) => {
                let place = place.item();
                items.iter().find_map(|item| self.find_at(item, &place))
            }
            Value::Object(members) => {
                let place = place.of_members(members);
                members.iter().find_map(|(name, value)| {
                    let lack =
                        self.by_name.get(name).filter(|it| it.null_counts || !value.is_null());
                    match lack {
                        Some(lack) if !place.surely_reads(name) => Some(&lack.path[..]),
                        _ => (self.find_map(name, |beside| place.may_list_only(beside, name)))
                            .or_else(|| self.find_at(value, &place.member(name))),
                    }
                })
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_release_waits_for_the_upgrade_to_be_finished() {
        let minor: u16 = env!("CARGO_PKG_VERSION_MINOR").parse().unwrap();
        for is_upgrading in [true, false] {
            let gaps = Gaps { is_upgrading, ..Gaps::default() };
            let answers = [minor - 1, minor, minor + 1].map(|it| gaps.is_upgraded_to(0, it));
            assert_eq!(answers, [true, !is_upgrading, false]);
        }
    }
}
