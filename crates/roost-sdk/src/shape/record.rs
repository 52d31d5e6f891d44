//! All that the builds of one cluster have stored, and the rules by which another may join them.
//!
//! Within a schema the record only grows. So a build that it has taken in fits for as long as the
//! schema stands, and a node can restart with it without asking anyone.
//!
//! Every node works the record out from the same list of changes. Until it has details, each
//! operation must therefore give just what it gave before 0.2.0, whose changes are replayed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::compare::Differences;
use super::details::{DetailRecord, method_path};
use super::facts::Lack;
use super::gaps::NewerArguments;
use super::returns::{self, Returns};
use super::{ClassShape, Description, Fields, Gaps, Manifest, OTHER_MEMBERS, is_inside};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShapeRecord {
    /// Each at its highest schema, with the fields and members of every build of that schema and
    /// the methods of the newest.
    pub(super) classes: BTreeMap<String, ClassShape>,
    /// The classes of each build that has been taken in, by the digest of its manifest.
    builds: BTreeMap<String, BTreeSet<String>>,
    /// The classes, fields and members that builds may leave out. Their shapes stay, since their
    /// data does. Also the notes of those that are back in use: see [`Returns`].
    pub(super) retired: BTreeSet<String>,
    /// The arguments that waiting work may run without. `retired` cannot say that, since it keeps
    /// one that is in use again. An import retires each by a change of its own, unless a build here has had it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) retired_arguments: BTreeSet<String>,
    /// Those of the newest build.
    #[serde(default)]
    routes: BTreeSet<String>,
    /// From the first [`Description`] on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) details: Option<DetailRecord>,
    /// The places at which a build with no details hid its members, each with its class's schema.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) once_hidden: BTreeSet<(String, u32)>,
}

/// Why a build must not serve: a sentence for each place, which names it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Misfit(pub Vec<String>);

impl Misfit {
    pub(crate) fn of(problems: impl IntoIterator<Item = String>) -> Result<(), Self> {
        let problems = Vec::from_iter(problems);
        if problems.is_empty() { Ok(()) } else { Err(Self(problems)) }
    }
}

impl fmt::Display for Misfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this build does not fit the stored data: {}", self.0.join("; "))
    }
}

impl ShapeRecord {
    /// A record whose import adds these to what is retired, and does nothing else.
    pub(super) fn of_retired(retired: BTreeSet<String>) -> Self {
        Self { retired, ..Self::default() }
    }

    /// Whether the build has been taken in.
    pub fn has(&self, build: &Manifest) -> bool {
        self.builds.contains_key(&build.digest())
    }

    /// A class that some build has brought, unless it is retired.
    pub fn class(&self, name: &str) -> Option<&ClassShape> {
        self.classes.get(name).filter(|_| !self.retired.contains(name))
    }

    /// Even a retired one, whose objects stay.
    pub fn stored_class(&self, name: &str) -> Option<&ClassShape> {
        self.classes.get(name)
    }

    /// With the retired ones.
    pub fn classes(&self) -> &BTreeMap<String, ClassShape> {
        &self.classes
    }

    /// But for the retired ones.
    pub fn class_names(&self) -> impl Iterator<Item = &str> {
        self.classes.keys().filter(|it| !self.retired.contains(*it)).map(String::as_str)
    }

    /// With the retired ones, whose objects stay.
    pub fn all_class_names(&self) -> impl Iterator<Item = &String> {
        self.classes.keys()
    }

    /// Retired or not.
    pub fn has_class_besides(&self, name: &str) -> bool {
        self.classes.keys().any(|other| other != name)
    }

    /// Whether the newest build has an edge handler for such a request.
    pub fn has_route(&self, method: &http::Method, path: &str) -> bool {
        let matches = |pattern| {
            let mut router = matchit::Router::new();
            router.insert(pattern, ()).is_ok() && router.at(path).is_ok()
        };
        let serves = |ours| method == ours || (method == http::Method::HEAD && ours == "GET");
        let mut routes = self.routes.iter().filter_map(|route| route.split_once(' '));
        routes.any(|(ours, pattern)| serves(ours) && matches(pattern))
    }

    /// Whether the build's details have been taken in.
    pub fn has_details_of(&self, build: &Description) -> bool {
        self.details.as_ref().is_some_and(|details| details.has(build))
    }

    /// Takes in a build to which a node is changing, or says why not and stays as it was. All that
    /// the build has is in use again, even if it was retired.
    pub fn deploy(&mut self, build: &Description) -> Result<(), Misfit> {
        let (mut next, is_new) = (self.clone(), !self.has_details_of(build));
        next.start_details();
        next.admit(&build.manifest)?;
        let details = next.details.get_or_insert_default();
        let problems = if is_new { details.objections_to(build, &next.retired) } else { vec![] };
        if !problems.is_empty() {
            return Err(Misfit(problems));
        }
        details.add(build);
        next.put_back_in_use(build, is_new);
        *self = next;
        Ok(())
    }

    /// Whether the build's restrictions have been taken in, if it has any.
    pub fn has_restrictions_of(&self, build: &Description) -> bool {
        self.details.as_ref().is_some_and(|details| details.has_restrictions_of(build))
    }

    /// Whether the names in the build's results have been taken in.
    pub fn has_results_of(&self, build: &Description) -> bool {
        self.details.as_ref().is_some_and(|details| details.results().includes(build.results()))
    }

    /// Has `build` bring the results of a build that it replaces, if those were never taken in.
    pub fn bring_results(&self, build: &mut Description, replaced: &Description) {
        let mut results = replaced.results().clone();
        let known = self.details.as_ref().map(DetailRecord::results);
        results.retain(|it| {
            !self.retired.contains(it) && known.is_none_or(|known| !known.members.contains_key(it))
        });
        build.add_results(&results);
    }

    /// Fails if the build would lose what its migration cannot reach, stops writing a member, or takes
    /// other values of a JSON type. This is no part of [`Self::deploy`], which must still take in what
    /// earlier releases of Roost have admitted.
    pub fn check_proposed(&self, build: &Description) -> Result<(), Misfit> {
        let details = self.details.iter();
        Misfit::of(details.flat_map(|it| it.objections_to_proposed(build, &self.retired)))
    }

    /// Fails if the builds here would lose an export's members or keys. As with
    /// [`Self::check_proposed`], [`Self::import`] must still take that in.
    pub fn check_proposed_import(&self, exported: &Self) -> Result<(), Misfit> {
        let both = exported.details.iter().zip(&self.details);
        let retired = &self.retired | &exported.retired;
        Misfit::of(both.flat_map(|(theirs, ours)| theirs.lost_in(ours, &retired)))
    }

    /// For the record of an export. If 0.3.0 took the build in, it is now known by its keys too.
    pub fn recognize(&mut self, build: &Description) {
        self.details.iter_mut().for_each(|details| details.recognize(build));
    }

    /// Takes in the details of a build that was admitted by its manifest alone. It is serving, so
    /// it is too late to refuse it, but later builds are held to it. What it has is in use, though
    /// it may be retired: manifests alone never bring a part back.
    pub fn add_running(&mut self, build: &Description) {
        self.start_details().add(build);
        self.put_back_in_use(build, false);
    }

    fn start_details(&mut self) -> &mut DetailRecord {
        self.details.get_or_insert_with(|| DetailRecord::new(!self.builds.is_empty()))
    }

    /// Whether some build may have left work that no details describe.
    fn has_undescribed_builds(&self) -> bool {
        self.details.as_ref().map_or(!self.builds.is_empty(), |details| details.began_late)
    }

    /// A method or a route that a later build merely dropped stays out, or that build would seem to
    /// lack it for ever after a rollback. Of a build that `is_new`, that is not known.
    fn put_back_in_use(&mut self, build: &Description, is_new: bool) {
        let mut paths = build.member_paths();
        paths.extend(build.hidden_paths().map(|path| format!("{path}.{OTHER_MEMBERS}")));
        paths.extend(build.results().members.keys().cloned());
        for (name, class) in &build.manifest.classes {
            paths.insert(name.clone());
            paths.extend(places(name, &class.fields));
        }
        // The variants of an enum share their paths, so a build may have a member and lack it too.
        for (_, lack) in self.members_lacking_from(build) {
            paths.remove(&lack.path);
        }
        self.retired.retain(|path| !paths.contains(path));
        let shared = build.member_ways().filter(|(path, _)| self.retired.contains(path));
        let notes = Vec::from_iter(shared.map(|(path, way)| returns::note(&path, way)));
        self.retired.extend(notes);
        self.retired_arguments = &self.retired_arguments - &build.argument_paths();

        let details = self.details.get_or_insert_default();
        let mut is_back = |path: &str| details.forgotten.remove(path) || is_new;
        self.routes.extend(build.manifest.routes.iter().filter(|it| is_back(it)).cloned());
        for (name, recorded) in &mut self.classes {
            let methods = build.manifest.classes.get(name).into_iter().flat_map(|it| &it.methods);
            for (method, arguments) in methods.filter(|it| is_back(&method_path(name, it.0))) {
                recorded.methods.entry(method.clone()).or_insert_with(|| arguments.clone());
            }
        }
    }

    /// Takes a build in by its manifest alone, or says why not and stays as it was.
    pub fn admit(&mut self, build: &Manifest) -> Result<(), Misfit> {
        let (mut next, is_new) = (self.clone(), !self.has(build));
        let names: BTreeSet<_> = build.classes.keys().cloned().collect();
        let mut problems = Vec::new();
        // To lack only what came after an earlier build is to roll back to it.
        if !self.builds.values().any(|earlier| *earlier == names) {
            problems.extend(self.classes_lacking_from(build).map(|name| {
                format!(
                    "it lacks the class `{name}`. Is it the right binary? To drop the class, run \
                     `roost retire {name}` first"
                )
            }));
        }
        for (name, class) in &build.classes {
            let recorded = next.classes.entry(name.clone()).or_insert_with(|| class.clone());
            problems.extend(fold(name, recorded, class, &mut next.retired));
            recorded.methods.clone_from(&class.methods);
            next.retired.remove(name);
        }
        if !problems.is_empty() {
            return Err(Misfit(problems));
        }
        if is_new {
            next.builds.insert(build.digest(), names);
            next.routes.clone_from(&build.routes);
            *self = next;
        }
        Ok(())
    }

    /// For the record of an export from which only objects of this class are taken.
    pub fn keep_only_class(&mut self, class: &str) {
        self.classes.retain(|name, _| name == class);
        self.retired.retain(|path| is_inside(path, class));
        self.once_hidden.retain(|(path, _)| is_inside(path, class));
        self.details.iter_mut().for_each(|details| details.keep_only_class(class));
    }

    /// Takes in the record of an export, if this record's builds could have followed its builds.
    pub fn import(&mut self, exported: &Self) -> Result<(), Misfit> {
        let (mut next, mut problems) = (self.clone(), Vec::new());
        next.retired.extend(exported.retired.iter().filter(|path| path.contains('.')).cloned());
        for (name, class) in &exported.classes {
            let mut merged = class.clone();
            if let Some(ours) = self.classes.get(name) {
                problems.extend(fold(name, &mut merged, ours, &mut next.retired));
                merged.methods.clone_from(&ours.methods);
            } else {
                // No build here has the class, so none need have it. One that brings it is checked.
                next.retired.insert(name.clone());
            }
            next.classes.insert(name.clone(), merged);
        }
        if let Some(details) = &mut next.details {
            details.began_late |= exported.has_undescribed_builds();
            next.once_hidden.extend(exported.once_hidden.iter().cloned());
            if let Some(theirs) = &exported.details {
                problems.extend(details.import(theirs, &next.retired));
            }
            // What was retired there may be in use here.
            let ours = self.paths();
            next.retired.retain(|path| self.retired.contains(path) || !ours.contains(path));
        }
        if !problems.is_empty() {
            return Err(Misfit(problems));
        }
        *self = next;
        Ok(())
    }

    /// The path of each field and member that some build has shown.
    pub(super) fn paths(&self) -> BTreeSet<String> {
        let mut paths = self.details.as_ref().map(DetailRecord::member_paths).unwrap_or_default();
        paths.extend(self.classes.iter().flat_map(|(name, it)| places(name, &it.fields)));
        paths
    }

    /// Lets builds leave out a class, a field or a member, named as in `hall.tickets.scanned`,
    /// `hall.put().ticket.scanned` or `effect(charge).tip`. Or forgets a method, an effect or a route,
    /// named as in `hall.scan()`, `effect(charge)` and `GET /sales/{sale}`. Returns whether the
    /// record has such a thing.
    pub fn retire(&mut self, path: &str) -> bool {
        let is_in_manifests = self.retire_from_manifests(path);
        let Some(details) = &mut self.details else { return is_in_manifests };
        if is_in_manifests && !self.retired.contains(path) {
            details.forgotten.insert(path.into());
        }
        details.retire(path, &mut self.retired) || is_in_manifests
    }

    fn retire_from_manifests(&mut self, path: &str) -> bool {
        if self.routes.remove(path) {
            return true;
        }
        if let Some((class, method)) = path.strip_suffix("()").and_then(|it| it.rsplit_once('.')) {
            return self
                .classes
                .get_mut(class)
                .is_some_and(|class| class.methods.remove(method).is_some());
        }
        let has_it = |(name, class): (&String, &ClassShape)| {
            name == path || places(name, &class.fields).iter().any(|place| place == path)
        };
        let exists = self.classes.iter().any(has_it);
        self.retired.extend(exists.then(|| path.to_owned()));
        exists
    }

    /// What the build lacks of all that is in use.
    pub fn gaps_of(&self, build: &Description) -> Gaps {
        let mut gaps = Gaps::default();
        gaps.retired.clone_from(&self.retired);
        gaps.returns = Returns::new(&self.retired);
        gaps.hidden.extend(self.details.iter().flat_map(DetailRecord::hidden).cloned());
        gaps.client_arguments = self.client_arguments(build);
        let mut members = self.members_lacking_from(build);
        let maps = self.details.iter().flat_map(|it| it.hidden_maps_lacking_from(build));
        members.extend(maps.map(|lack| (None, lack)));
        for (class, lack) in &members {
            gaps.add_member(*class, lack);
        }
        members.retain(|(_, lack)| !gaps.is_retired(&lack.path, &lack.way));

        let revealed = self.details.iter().flat_map(|it| it.fields_revealed_by(build));
        for (class, field) in revealed.chain(self.fields_once_hidden_in(&build.manifest)) {
            gaps.once_hidden.entry(class.into()).or_default().insert(field);
        }

        if self.has_undescribed_builds() {
            let is_settled =
                |path: &&String| self.details.as_ref().is_none_or(|it| it.has_only(path, build));
            // Nothing says which of that work hid its members, but a class whose rows did may have some.
            let had_schemas = |path: &&String| {
                let class = path.split('.').next().unwrap_or_default();
                self.once_hidden.iter().all(|(hidden, _)| !is_inside(hidden, class))
            };
            let work = build.work_paths().filter(is_settled).filter(had_schemas);
            gaps.inherited_work.extend(work.cloned());
        }

        self.compare_work(build, &mut gaps);
        let classes = self.classes_lacking_from(&build.manifest);
        gaps.missing.extend(classes.map(|name| format!("class {name}")));
        for (name, ours) in &build.manifest.classes {
            if let Some(newest) = self.class(name) {
                self.compare_methods(build, (name, ours), newest, &mut gaps);
            }
            gaps.migrated_classes.extend((ours.schema > 1).then(|| name.clone()));
        }
        let members = BTreeSet::from_iter(members.iter().map(|(_, lack)| &lack.path));
        gaps.missing.extend(members.into_iter().map(|path| format!("property {path}")));
        let routes = self.routes.difference(&build.manifest.routes);
        gaps.missing.extend(routes.map(|it| format!("route {it}")));
        self.add_unseen(build, &mut gaps);
        gaps
    }

    fn compare_methods(
        &self,
        build: &Description,
        (class, ours): (&String, &ClassShape),
        newest: &ClassShape,
        gaps: &mut Gaps,
    ) {
        if ours.schema < newest.schema {
            gaps.missing.push(format!("schema {} of {class}", newest.schema));
            gaps.outdated_classes.insert(class.clone());
        }
        let is_behind = ours.schema < newest.schema || gaps.lacks_members_of(class);
        for (method, names) in &newest.methods {
            let Some(our_names) = ours.methods.get(method) else {
                gaps.missing.push(format!("method {method} of {class}"));
                gaps.missing_work.remove(&method_path(class, method));
                continue;
            };
            let path = method_path(class, method);
            let has_changed = self.details.as_ref().is_some_and(|it| it.has_changed(&path, build));
            let mut names = names.clone();
            names.retain(|name| !gaps.retired_arguments.contains(&format!("{path}.{name}")));
            let newer = NewerArguments {
                added: &names - our_names,
                names,
                may_have_other_types: is_behind || has_changed,
            };
            gaps.add_arguments(path, newer);
        }
    }

    /// Retired or not, and each with its class if it is stored. A field that a build lacks does not
    /// count, since it cannot reach its rows.
    fn members_lacking_from<'a>(&self, build: &'a Description) -> Vec<(Option<&'a str>, Lack)> {
        let mut lacks = self.details.as_ref().map_or(vec![], |it| it.members_lacking_from(build));
        let in_details = BTreeSet::from_iter(lacks.iter().map(|(_, lack)| lack.path.clone()));
        for (class, ours) in &build.manifest.classes {
            let recorded = self.classes.get(class).filter(|it| it.schema == ours.schema);
            let mut shared = recorded.map(|it| it.fields.clone()).unwrap_or_default();
            let members = Differences::of(class, &mut shared, &ours.fields).lacking_members;
            for (path, name) in members.into_iter().filter(|it| !in_details.contains(&it.0)) {
                lacks
                    .push((Some(class), Lack { path, name, null_counts: true, ..Lack::default() }));
            }
        }
        lacks
    }

    fn classes_lacking_from(&self, build: &Manifest) -> impl Iterator<Item = &String> {
        let is_lacking = |&name: &&String| !build.classes.contains_key(name);
        self.classes.keys().filter(is_lacking).filter(|&name| !self.retired.contains(name))
    }
}

/// Brings a build's class into its record, and returns what is wrong with that.
fn fold(
    name: &str,
    recorded: &mut ClassShape,
    built: &ClassShape,
    retired: &mut BTreeSet<String>,
) -> Vec<String> {
    let (stored, schema) = (recorded.schema, built.schema);
    if schema < stored {
        return vec![format!(
            "`{name}` has schema {schema}, and objects may have migrated to {stored}. A schema \
             never goes back: keep schema {stored}, or migrate back as schema {}",
            stored + 1
        )];
    }
    // Not even a migration can mend this, since it could not find the old rows.
    let moved = built.fields.iter().filter_map(|(field, new)| {
        let (was, is) = (&recorded.fields.get(field)?.layout, &new.layout);
        (was != is).then(|| {
            format!(
                "`{name}.{field}` is stored as {was}, and is now {is}: keep it, add a field of \
                 another name, and migrate the rows"
            )
        })
    });
    let mut problems: Vec<_> = moved.collect();
    if schema > stored {
        // The migration may leave a dropped field's rows, which a later build could misread.
        let earlier = std::mem::replace(recorded, built.clone()).fields.into_iter();
        for (field, shape) in earlier.filter(|(field, _)| !built.fields.contains_key(field)) {
            retired.insert(format!("{name}.{field}"));
            recorded.fields.insert(field, shape);
        }
        return problems;
    }

    let Differences { mut conflicts, added, mut lacking, .. } =
        Differences::of(name, &mut recorded.fields, &built.fields);
    lacking.retain(|path| !retired.contains(path));
    if !lacking.is_empty() && !added.is_empty() {
        conflicts.push(format!(
            "`{}` is gone and `{}` is new, which would start empty. If that is no renaming, keep \
             the old one or `roost retire` it",
            lacking.join("`, `"),
            added.join("`, `"),
        ));
    }
    if !conflicts.is_empty() {
        conflicts.push(format!("to change what `{name}` stores, raise its `schema` and migrate"));
    }
    problems.extend(conflicts);
    problems
}

/// The path of every field and member.
pub(super) fn places(class: &str, fields: &Fields) -> Vec<String> {
    let places = fields.iter().flat_map(|(name, it)| it.value.places(&format!("{class}.{name}")));
    places.map(|(_, path)| path).collect()
}
