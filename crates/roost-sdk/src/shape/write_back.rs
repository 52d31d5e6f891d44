//! Tells which stored members a client could write back.
//!
//! A client that has read a value without one of its members later sends it as null, or not at all. No
//! write shows that, so the read must wait. Other reads go on, or a rollback would be an outage.

use std::collections::{BTreeMap, BTreeSet};

use super::details::method_path;
use super::facts::Facts;
use super::{Description, OTHER_MEMBERS, ShapeRecord, is_inside};

/// What clients can send to the methods of all of a cluster's builds.
#[derive(Debug, Default)]
pub(super) struct ClientArguments {
    /// Of the arguments, and of their members at any depth. A value may go from one class to another.
    names: BTreeSet<String>,
    /// Those with an argument that may hold members of any name.
    open_classes: BTreeSet<String>,
    /// The paths of the methods.
    methods: BTreeSet<String>,
}

impl ClientArguments {
    pub fn may_hold(&self, class: &str, member: &str) -> bool {
        self.names.contains(member) || self.open_classes.contains(class)
    }

    pub fn has_method(&self, path: &str) -> bool {
        self.methods.contains(path)
    }

    fn add_method(&mut self, arguments: &[&String], facts: &Facts) {
        let names = arguments.iter().filter_map(|path| Some(path.rsplit_once("().")?.1));
        self.names.extend(names.chain(facts.names()).map(String::from));
        // The facts of a map beside a variant say only that it hides members.
        self.names.extend(facts.hidden().next().map(|_| OTHER_MEMBERS.into()));
    }
}

impl ShapeRecord {
    /// Whether one of a method's arguments may hold members of any name.
    pub(super) fn takes_any(
        &self,
        arguments: &[&String],
        facts: &Facts,
        build: &Description,
    ) -> bool {
        let is_untyped =
            |path: &&String| self.details.iter().any(|it| it.is_untyped(path, facts, build));
        facts.hidden().next().is_some() || arguments.iter().any(is_untyped)
    }

    /// The record lists only the newest build's public methods. So a method counts as internal only if
    /// both that build and this one leave it out.
    pub(super) fn client_arguments(&self, build: &Description) -> ClientArguments {
        let (mut found, arguments) = (ClientArguments::default(), self.argument_paths());
        let public = [&self.classes, &build.manifest.classes].into_iter().flatten();
        let public = BTreeSet::from_iter(
            public.flat_map(|(class, it)| it.methods.keys().map(|name| method_path(class, name))),
        );
        let ours = BTreeSet::from_iter(build.work_paths());
        let work = BTreeMap::from_iter(self.details.iter().flat_map(|it| it.work()));
        for (class, shape) in &build.manifest.classes {
            // Once a method is retired, nothing says what other builds let it take.
            if shape.methods.keys().any(|name| !work.contains_key(&method_path(class, name))) {
                found.open_classes.insert(class.clone());
            }
        }
        for (method, facts) in work {
            let Some((class, _)) = method.strip_suffix("()").and_then(|it| it.rsplit_once('.'))
            else {
                continue;
            };
            if public.contains(method) || !ours.contains(method) {
                let own = Vec::from_iter(arguments.iter().filter(|it| is_inside(it, method)));
                found.add_method(&own, facts);
                found.open_classes.extend(self.takes_any(&own, facts, build).then(|| class.into()));
                found.methods.insert(method.clone());
            }
        }
        found
    }
}
