//! What a manifest does not say of a build: the finer points of what it stores, and all that its
//! timers, messages, callbacks and effects carry while they wait.
//!
//! A higher schema starts the facts of a class's rows afresh. It leaves those of work as they are,
//! since no migration reaches that.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::facts::{Facts, Lack, Rule};
use super::restrictions::Restrictions;
use super::results::Results;
use super::returns::read_note;
use super::{Carried, KeyText, Manifest, Misfit, Shape, Views, digest, is_inside};

/// All that a cluster is told of a build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub manifest: Manifest,
    details: Details,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Details {
    /// By class, with the schema that they are of.
    rows: BTreeMap<String, (u32, Facts)>,
    /// By the path of the method or the effect.
    work: BTreeMap<String, Facts>,
    /// The paths of the arguments that may be or hold any JSON, which has no facts. From wire
    /// version 7 on.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    untyped_arguments: BTreeSet<String>,
    /// Those of rows. From wire version 7 on.
    #[serde(default, skip_serializing_if = "Restrictions::is_empty")]
    restrictions: Restrictions,
    /// From wire version 8 on.
    #[serde(default, skip_serializing_if = "Results::is_empty")]
    results: Results,
}

pub fn method_path(class: &str, method: &str) -> String {
    format!("{class}.{method}()")
}

pub fn effect_path(effect: &str) -> String {
    format!("effect({effect})")
}

impl Description {
    pub(crate) fn new(manifest: Manifest) -> Self {
        let rows = manifest.classes.iter();
        let rows = rows.map(|(name, it)| (name.clone(), (it.schema, Facts::default()))).collect();
        Self { manifest, details: Details { rows, ..Details::default() } }
    }

    pub(crate) fn add_field(&mut self, class: &str, field: &str, views: &Views, key: &[KeyText]) {
        let (schema, facts) =
            self.details.rows.get_mut(class).expect("the manifest has every class");
        let path = format!("{class}.{field}");
        facts.add(&path, views, *schema > 1, &mut self.details.restrictions);
        facts.add_key(&path, key);
        self.details.results.fields.insert(path);
    }

    pub(crate) fn add_result(&mut self, class: &str, method: &str, result: &Shape) {
        self.details.results.add(&method_path(class, method), result);
    }

    pub(crate) fn add_method(&mut self, class: &str, method: &str, arguments: &[Carried]) {
        let (path, mut facts) = (method_path(class, method), Facts::default());
        for it in arguments {
            facts.add(
                &format!("{path}.{}", it.name),
                &it.views,
                false,
                &mut Restrictions::default(),
            );
        }
        for it in arguments {
            let path = format!("{path}.{}", it.name);
            if !facts.describes(&path) || it.views.shape().has(&|it| *it == Shape::Any) {
                self.details.untyped_arguments.insert(path);
            }
        }
        self.details.work.insert(path, facts);
    }

    pub(crate) fn add_effect(&mut self, name: &str, effect: &Carried) {
        let (path, mut facts) = (effect_path(name), Facts::default());
        facts.add(&path, &effect.views, false, &mut Restrictions::default());
        self.details.work.insert(path, facts);
    }

    /// The same for builds that have the same manifest and facts.
    pub fn digest(&self) -> String {
        digest(&self.without_untyped_arguments().without_restrictions().without_results())
    }

    /// As 0.4.0 recorded it.
    pub fn without_results(mut self) -> Self {
        self.details.results = Results::default();
        self
    }

    /// Tells apart builds that have one [`Self::digest`].
    pub fn digest_of_results(&self) -> String {
        digest(&self.details.results)
    }

    /// To be recorded with those of a build that it replaces, which may be from before wire version 8.
    pub(super) fn add_results(&mut self, results: &Results) {
        self.details.results.extend(results);
    }

    pub(super) fn results(&self) -> &Results {
        &self.details.results
    }

    /// As 0.3.0 recorded it.
    pub fn without_restrictions(mut self) -> Self {
        self.details.restrictions = Restrictions::default();
        self
    }

    /// Tells apart builds that have one [`Self::digest`].
    pub fn digest_of_restrictions(&self) -> String {
        digest(&self.details.restrictions)
    }

    /// A record of 0.3.0 has no place for those.
    fn without_untyped_arguments(&self) -> Self {
        let mut build = self.clone();
        build.details.untyped_arguments.clear();
        build
    }

    /// The build as 0.3.0 describes it, and so as a record of that release knows it.
    pub fn without_keys(&self) -> Self {
        let mut build = self.clone();
        build.details.rows.values_mut().for_each(|(_, facts)| *facts = facts.without_keys());
        build
    }

    /// Fails if `next` may not follow this build for the sake of its tables' keys. A record shows that too,
    /// but not of a build that 0.3.0 took in.
    pub fn check_keys_of(&self, next: &Self) -> Result<(), Misfit> {
        let (keys, retired) = (self.details.of_keys(), BTreeSet::new());
        let mut problems = keys.objections_to(&next.details, &retired);
        problems.extend(keys.objections_to_rise(&next.details, &retired));
        Misfit::of(problems)
    }

    /// The path of each method and effect.
    pub(super) fn work_paths(&self) -> impl Iterator<Item = &String> {
        self.details.work.keys()
    }

    pub(super) fn argument_paths(&self) -> BTreeSet<String> {
        let mut paths = self.details.argument_paths();
        paths.extend(super::arguments::paths_in(&self.manifest.classes));
        paths
    }

    pub(super) fn member_paths(&self) -> BTreeSet<String> {
        self.details.member_paths()
    }

    pub(super) fn hidden_paths(&self) -> impl Iterator<Item = &String> {
        self.details.all_facts().flat_map(Facts::hidden)
    }

    /// The path of each member, with the way to it.
    pub(super) fn member_ways(&self) -> impl Iterator<Item = (String, &String)> {
        self.details.all_facts().flat_map(Facts::ways)
    }
}

impl Details {
    fn of_keys(&self) -> Self {
        let rows = self.rows.iter();
        let rows = rows.map(|(class, (schema, it))| (class.clone(), (*schema, it.of_keys())));
        Self { rows: rows.collect(), ..Self::default() }
    }

    fn all_facts(&self) -> impl Iterator<Item = &Facts> {
        self.rows.values().map(|(_, facts)| facts).chain(self.work.values())
    }

    fn member_paths(&self) -> BTreeSet<String> {
        self.all_facts().flat_map(Facts::members).map(|(path, ..)| path).collect()
    }

    fn argument_paths(&self) -> BTreeSet<String> {
        let mut paths = self.untyped_arguments.clone();
        for (method, facts) in self.work.iter().filter(|(path, _)| path.ends_with("()")) {
            let names = facts.paths().filter_map(|it| it.strip_prefix(method)?.split('.').nth(1));
            paths.extend(names.map(|name| format!("{method}.{name}")));
        }
        paths
    }

    /// The classes that both have at one schema, with the facts of each side.
    fn shared_rows<'a, 'b>(
        &'a self,
        other: &'b Self,
    ) -> impl Iterator<Item = (&'b str, &'a Facts, &'b Facts)> {
        other.rows.iter().filter_map(|(class, (schema, theirs))| {
            let (_, ours) = self.rows.get(class).filter(|(ours, _)| ours == schema)?;
            Some((&class[..], ours, theirs))
        })
    }

    /// The same for methods and effects.
    fn shared_work<'a, 'b>(
        &'a self,
        other: &'b Self,
    ) -> impl Iterator<Item = (&'b str, &'a Facts, &'b Facts)> {
        let both =
            |(path, theirs): (&'b String, _)| Some((&path[..], self.work.get(path)?, theirs));
        other.work.iter().filter_map(both)
    }

    fn objections_to(&self, built: &Self, retired: &BTreeSet<String>) -> Vec<String> {
        let mut problems = Vec::new();
        let mut add = |objections: BTreeSet<String>, advice: String| {
            if !objections.is_empty() {
                problems.extend(objections.into_iter().chain([advice]));
            }
        };
        for (class, recorded, built) in self.shared_rows(built) {
            let advice = format!("to change what `{class}` stores, raise its `schema` and migrate");
            add(recorded.objections_to(built, Rule::ReadsAll, retired), advice);
        }
        for (path, recorded, built) in self.shared_work(built) {
            let advice = format!(
                "work for `{path}` may be waiting, and no migration reaches it: go on reading the \
                 old form, as with `#[serde(alias)]`, or run `roost retire '{path}'` once none is left"
            );
            add(recorded.objections_to(built, Rule::MisreadsNone, retired), advice);
        }
        problems
    }

    fn objections_to_rise(&self, built: &Self, retired: &BTreeSet<String>) -> Vec<String> {
        let risen = built.rows.iter().filter_map(|(class, (schema, facts))| {
            let (_, recorded) = self.rows.get(class).filter(|(stored, _)| stored < schema)?;
            let (was, is) = (&self.restrictions, &built.restrictions);
            let endangered = was.rows_endangered_by_new_order(is, [recorded, facts], retired);
            Some(recorded.objections_to_rise(facts, retired).into_iter().chain(endangered))
        });
        risen.flatten().collect()
    }

    /// Whatever the schema, since a migration need not touch every row.
    fn members_dropped_by(
        &self,
        built: &Self,
        is_complete: bool,
        retired: &BTreeSet<String>,
    ) -> Vec<String> {
        let dropped = self.rows.values().flat_map(|(_, facts)| {
            self.restrictions.members_dropped_by(&built.restrictions, facts, is_complete, retired)
        });
        dropped.collect()
    }

    fn values_changed_by(&self, built: &Self) -> Vec<String> {
        let changed = self.shared_rows(built).flat_map(|(_, ours, theirs)| {
            self.restrictions.values_changed_by(&built.restrictions, [ours, theirs])
        });
        changed.collect()
    }

    fn entries_confused_by(&self, built: &Self, is_complete: bool) -> Vec<String> {
        let confused = self.shared_rows(built).flat_map(|(_, ours, _)| {
            self.restrictions.entries_confused_by(&built.restrictions, ours, is_complete)
        });
        confused.collect()
    }

    /// Where both have a place, the restrictions of `other` stand.
    fn extend(&mut self, other: &Self) {
        for (class, (schema, facts)) in &other.rows {
            let recorded = self.rows.entry(class.clone()).or_default();
            if recorded.0 < *schema {
                self.restrictions.replace_in(&recorded.1, &Restrictions::default());
                *recorded = (*schema, Facts::default());
            }
            if recorded.0 == *schema {
                recorded.1.extend(facts);
                self.restrictions.replace_in(facts, &other.restrictions);
            }
        }
        self.restrictions.take_hazards_of(&other.restrictions);
        for (path, facts) in &other.work {
            self.work.entry(path.clone()).or_default().extend(facts);
        }
        self.results.extend(&other.results);
        self.untyped_arguments.extend(other.untyped_arguments.iter().cloned());
    }
}

/// The details of all the builds of one cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetailRecord {
    /// The digests of their descriptions.
    builds: BTreeSet<String>,
    all: Details,
    /// For each method and effect, a digest of its facts in the newest build that has it.
    newest: BTreeMap<String, String>,
    /// The methods and routes that were retired, and have not been deployed since.
    pub(super) forgotten: BTreeSet<String>,
    /// Earlier builds, here or where an import came from, gave only their manifests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) began_late: bool,
    /// A digest of each build's restrictions, if it has any and they have been taken in.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    known_restrictions: BTreeSet<String>,
}

impl DetailRecord {
    pub fn new(began_late: bool) -> Self {
        Self { began_late, ..Self::default() }
    }

    /// Whether no recorded build gives the method or the effect a member that this one does not.
    pub fn has_only(&self, work: &str, build: &Description) -> bool {
        match self.all.work.get(work) {
            Some(recorded) => {
                build.details.work.get(work).is_some_and(|it| it.ways().eq(recorded.ways()))
            }
            // It has either been retired, or is about to be recorded.
            None => !self.has(build),
        }
    }

    pub fn has(&self, build: &Description) -> bool {
        self.builds.contains(&build.digest())
    }

    pub fn has_restrictions_of(&self, build: &Description) -> bool {
        build.details.restrictions.is_empty()
            || self.known_restrictions.contains(&build.digest_of_restrictions())
    }

    /// Whether the path is inside a part of which some build has not shown the members.
    pub fn hides(&self, path: &str) -> bool {
        self.hidden().any(|hidden| is_inside(path, hidden))
    }

    /// The paths of those parts.
    pub fn hidden(&self) -> impl Iterator<Item = &String> {
        self.all.all_facts().flat_map(Facts::hidden)
    }

    pub fn objections_to(&self, build: &Description, retired: &BTreeSet<String>) -> Vec<String> {
        self.all.objections_to(&build.details, retired)
    }

    /// Those for which no earlier release of Roost refused a build.
    pub fn objections_to_proposed(
        &self,
        build: &Description,
        retired: &BTreeSet<String>,
    ) -> Vec<String> {
        let mut problems = self.all.objections_to_rise(&build.details, retired);
        problems.extend(self.all.members_dropped_by(&build.details, true, retired));
        problems.extend(self.all.values_changed_by(&build.details));
        problems.extend(self.all.entries_confused_by(&build.details, true));
        let (recorded, built) = (&self.all.restrictions, &build.details.restrictions);
        problems.extend(recorded.rows_endangered_by(built, retired));
        problems
    }

    /// A sentence for each member or key that the builds of `later` would lose.
    pub fn lost_in(&self, later: &Self, retired: &BTreeSet<String>) -> Vec<String> {
        // If the same builds wrote this record, it may be one that 0.3.0 kept of them.
        let has_other_builds = !later.builds.is_subset(&self.builds);
        let mut problems = self.all.objections_to_rise(&later.all, retired);
        problems.extend(self.all.members_dropped_by(&later.all, has_other_builds, retired));
        problems.extend(self.all.entries_confused_by(&later.all, false));
        problems.extend(self.all.restrictions.rows_endangered_by(&later.all.restrictions, retired));
        problems
    }

    pub fn recognize(&mut self, build: &Description) {
        if self.has(&build.without_keys()) {
            self.builds.insert(build.digest());
        }
    }

    pub fn add(&mut self, build: &Description) {
        let is_new = self.builds.insert(build.digest());
        self.all.extend(&build.details);
        if !self.has_restrictions_of(build) {
            self.known_restrictions.insert(build.digest_of_restrictions());
        }
        for (path, facts) in &build.details.work {
            if is_new || !self.newest.contains_key(path) {
                self.newest.insert(path.clone(), digest(facts));
            }
        }
    }

    /// Its methods stay too, since its timers call them.
    pub fn keep_only_class(&mut self, class: &str) {
        self.all.rows.retain(|name, _| name == class);
        self.all.work.retain(|path, _| is_inside(path, class));
        self.all.untyped_arguments.retain(|path| is_inside(path, class));
        self.all.results.retain(|path| is_inside(path, class));
    }

    /// Returns what is wrong with this cluster's builds following those of the export.
    pub fn import(&mut self, exported: &Self, retired: &BTreeSet<String>) -> Vec<String> {
        // A build that ran there has already been compared with all that the export holds.
        let is_news = !self.builds.is_subset(&exported.builds);
        let problems =
            if is_news { exported.all.objections_to(&self.all, retired) } else { vec![] };
        let mut theirs = exported.all.clone();
        for (_, ours, _) in self.all.shared_rows(&exported.all) {
            theirs.restrictions.replace_in(ours, &self.all.restrictions);
        }
        theirs.restrictions.take_hazards_of(&self.all.restrictions);
        self.all.extend(&theirs);
        problems
    }

    /// Returns whether there is such a thing. A stored member is retired from the arguments and
    /// effects of the same struct too, since a value goes from one to the other.
    pub fn retire(&mut self, path: &str, retired: &mut BTreeSet<String>) -> bool {
        if self.all.work.remove(path).is_some() {
            self.newest.remove(path);
            self.all.untyped_arguments.retain(|it| !is_inside(it, path));
            self.all.results.retain(|it| !is_inside(it, path));
            return true;
        }
        let stored = self.all.rows.values().flat_map(|(_, facts)| facts.members());
        let stored = Vec::from_iter(stored.filter(|(other, ..)| other == path));
        let carried = self.all.work.values().flat_map(Facts::members);
        let alike = carried.filter(|it| stored.iter().any(|of| (of.1, &of.2) == (it.1, &it.2)));
        let mut paths = Vec::from_iter(alike.map(|(path, ..)| path));
        // Work, and rows that a type with hidden members wrote, can hold members of no record.
        let hidden = self.all.rows.values().flat_map(|(_, facts)| facts.hidden());
        let exists = !stored.is_empty()
            || retired.contains(path)
            || self.all.work.keys().chain(hidden).any(|it| is_inside(path, it));
        paths.extend(exists.then(|| path.to_owned()));
        // No build with that member is awaited, so what the others cannot read is simply wrong.
        self.newest.retain(|work, _| !paths.iter().any(|path| is_inside(path, work)));
        retired.retain(|it| read_note(it).is_none_or(|(of, _)| !paths.iter().any(|it| it == of)));
        retired.extend(paths);
        exists
    }

    /// Whether the newest build's method takes other arguments than this build's.
    pub fn has_changed(&self, method: &str, build: &Description) -> bool {
        let both = self.newest.get(method).zip(build.details.work.get(method));
        both.is_some_and(|(newest, ours)| *newest != digest(ours))
    }

    /// Each with its class, if it is stored.
    pub fn members_lacking_from<'a>(&self, build: &'a Description) -> Vec<(Option<&'a str>, Lack)> {
        let rows = self.all.shared_rows(&build.details).map(|(class, a, b)| (Some(class), a, b));
        let work = self.all.shared_work(&build.details).map(|(_, a, b)| (None, a, b));
        let mut lacks = Vec::new();
        for (class, recorded, built) in rows.chain(work) {
            lacks.extend(recorded.members_lacking_from(built).map(|lack| (class, lack)));
        }
        lacks
    }

    /// Those of arguments and effects. Rows are guarded by [`Self::fields_revealed_by`].
    pub fn hidden_maps_lacking_from(&self, build: &Description) -> Vec<Lack> {
        let work = self.all.shared_work(&build.details);
        work.flat_map(|(_, recorded, built)| recorded.hidden_maps_lacking_from(built)).collect()
    }

    /// The class and the name of each field in which the build shows what an earlier one hid.
    pub fn fields_revealed_by<'a>(&self, build: &'a Description) -> Vec<(&'a str, String)> {
        let mut fields = Vec::new();
        for (class, recorded, built) in self.all.shared_rows(&build.details) {
            let names =
                recorded.revealed_by(built).filter_map(|it| it[class.len()..].split('.').nth(1));
            fields.extend(names.map(|field| (class, field.into())));
        }
        fields
    }

    /// The path of each method and effect.
    pub fn work_paths(&self) -> impl Iterator<Item = &String> {
        self.all.work.keys()
    }

    /// The same, each with the facts of its arguments.
    pub fn work(&self) -> impl Iterator<Item = (&String, &Facts)> {
        self.all.work.iter()
    }

    pub fn argument_paths(&self) -> BTreeSet<String> {
        self.all.argument_paths()
    }

    /// Whether the argument may be or hold any JSON. 0.4.0 recorded only the first, so the build is asked too.
    pub fn is_untyped(&self, argument: &str, facts: &Facts, build: &Description) -> bool {
        let listed = [&self.all, &build.details].map(|it| it.untyped_arguments.contains(argument));
        listed.contains(&true) || !facts.describes(argument)
    }

    pub(super) fn results(&self) -> &Results {
        &self.all.results
    }

    pub fn member_paths(&self) -> BTreeSet<String> {
        self.all.member_paths()
    }
}
