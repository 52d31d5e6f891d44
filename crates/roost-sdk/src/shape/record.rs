//! All that the builds of one cluster have stored, and the rules by which another may join them.
//!
//! Within a schema the record only grows. So a build that it has taken in fits for as long as the
//! schema stands, and a node can restart or roll back to it without asking anyone.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::compare::Differences;
use super::{ClassShape, Fields, Manifest, Shape};
use crate::runtime::Call;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShapeRecord {
    /// Each at its highest schema, with the fields and members of every build of that schema and
    /// the methods of the newest.
    classes: BTreeMap<String, ClassShape>,
    /// The classes of each build that has been taken in, by the digest of its manifest.
    builds: BTreeMap<String, BTreeSet<String>>,
    /// The classes, fields and members that builds may leave out. Their shapes stay, since their
    /// data does.
    retired: BTreeSet<String>,
    /// Those of the newest build.
    #[serde(default)]
    routes: BTreeSet<String>,
}

/// For each class, the names of the members that other builds store in it and one build lacks.
#[derive(Debug, Default)]
pub struct UnknownMembers(pub(crate) BTreeMap<String, BTreeSet<String>>);

/// Why a build must not serve: a sentence for each place, which names it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct Misfit(pub Vec<String>);

impl fmt::Display for Misfit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "this build does not fit the stored data: {}", self.0.join("; "))
    }
}

impl ShapeRecord {
    /// Whether the build has been taken in.
    pub fn has(&self, build: &Manifest) -> bool {
        self.builds.contains_key(&build.digest())
    }

    /// A class that some build has brought, unless it is retired.
    pub fn class(&self, name: &str) -> Option<&ClassShape> {
        self.classes.get(name).filter(|_| !self.retired.contains(name))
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

    /// Whether the newest build has every argument of the call, and `build` does not.
    pub fn has_arguments_beyond(&self, build: &Manifest, class: &str, call: &Call) -> bool {
        let given: BTreeMap<String, IgnoredAny> =
            serde_json::from_slice(&call.args).unwrap_or_default();
        let has_all = |class: Option<&ClassShape>| {
            let arguments = class.and_then(|class| class.methods.get(&call.method));
            arguments.is_some_and(|known| given.keys().all(|name| known.contains(name)))
        };
        !has_all(build.classes.get(class)) && has_all(self.class(class))
    }

    /// Takes a build in, or says why not and stays as it was.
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
        if !problems.is_empty() {
            return Err(Misfit(problems));
        }
        *self = next;
        Ok(())
    }

    /// Lets builds leave out a class, a field or a member, named as in `hall.tickets.scanned`,
    /// or forgets a method or a route, named as in `hall.scan()` and `GET /sales/{sale}`. Returns
    /// whether the record has such a thing.
    pub fn retire(&mut self, path: &str) -> bool {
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

    /// What other builds can run and this one cannot, such as `class hall` or `schema 2 of cart`.
    pub fn missing_from(&self, build: &Manifest) -> Vec<String> {
        let classes = self.classes_lacking_from(build).map(|name| format!("class {name}"));
        let mut missing: Vec<_> = classes.collect();
        for (name, ours) in &build.classes {
            let Some(ClassShape { schema, methods, .. }) = self.class(name) else { continue };
            missing.extend((ours.schema < *schema).then(|| format!("schema {schema} of {name}")));
            let methods = methods.keys().filter(|&method| !ours.methods.contains_key(method));
            missing.extend(methods.map(|method| format!("method {method} of {name}")));
            missing.extend(self.members_lacking_from(name, ours).map(|it| format!("member {it}")));
        }
        missing.extend(self.routes.difference(&build.routes).map(|it| format!("route {it}")));
        missing
    }

    /// Retired members are not among them, since no build need keep those.
    pub fn unknown_to(&self, build: &Manifest) -> UnknownMembers {
        let last_name = |path: String| path.rsplit('.').next().map(String::from);
        let classes = build.classes.iter().filter_map(|(name, ours)| {
            let names = self.members_lacking_from(name, ours).filter_map(last_name);
            Some((name.clone(), BTreeSet::from_iter(names))).filter(|(_, it)| !it.is_empty())
        });
        UnknownMembers(classes.collect())
    }

    /// Their paths. A field that a build lacks does not count, since it cannot reach its rows.
    fn members_lacking_from(&self, name: &str, ours: &ClassShape) -> impl Iterator<Item = String> {
        let recorded = self.class(name).filter(|it| it.schema == ours.schema);
        let mut shared = recorded.map(|it| it.fields.clone()).unwrap_or_default();
        shared.retain(|field, _| ours.fields.contains_key(field));
        let lacking = Differences::of(name, &mut shared, &ours.fields).lacking;
        lacking.into_iter().filter(|path| !self.retired.contains(path))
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

    let Differences { mut conflicts, added, mut lacking } =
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
fn places(class: &str, fields: &Fields) -> Vec<String> {
    let mut open: Vec<_> =
        fields.iter().map(|(name, field)| (format!("{class}.{name}"), &field.value)).collect();
    let mut places = Vec::new();
    while let Some((path, shape)) = open.pop() {
        let below = |name: &dyn fmt::Display| format!("{path}.{name}");
        match shape {
            Shape::Struct(members) => {
                open.extend(members.iter().map(|(name, it)| (below(name), &it.shape)));
            }
            Shape::Tuple(items) => {
                open.extend(items.iter().enumerate().map(|(position, it)| (below(&position), it)));
            }
            _ => open.extend(shape.parts().into_iter().map(|part| (path.clone(), part))),
        }
        places.push(path);
    }
    places
}
