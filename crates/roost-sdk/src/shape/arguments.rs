//! The methods, effects and whole arguments that waiting work may name, and that a build may lack.

use std::collections::{BTreeMap, BTreeSet};

use super::details::method_path;
use super::{ClassShape, Description, Gaps, ShapeRecord, is_inside};

/// The path of each argument of the methods that a client can call.
pub(super) fn paths_in(classes: &BTreeMap<String, ClassShape>) -> Vec<String> {
    let mut paths = Vec::new();
    for (class, shape) in classes {
        for (method, names) in &shape.methods {
            paths.extend(names.iter().map(|name| format!("{}.{name}", method_path(class, method))));
        }
    }
    paths
}

impl ShapeRecord {
    /// Ends the retirement of each argument of a build that has just been [deployed](Self::deploy). That
    /// leaves this out, since it must give what it gives on a node of 0.3.0.
    pub fn put_arguments_back_in_use(&mut self, build: &Description) {
        self.retired = &self.retired - &build.argument_paths();
    }

    pub(super) fn compare_work(&self, build: &Description, gaps: &mut Gaps) {
        let Some(details) = &self.details else { return };
        let ours = BTreeSet::from_iter(build.work_paths());
        let mut arguments = details.argument_paths();
        arguments.extend(paths_in(&self.classes));
        let (retired, in_use): (BTreeSet<_>, _) = (&arguments - &build.argument_paths())
            .into_iter()
            .partition(|it| self.retired.contains(it));
        gaps.retired_arguments = retired;

        // What is inside a class or a method that the build lacks needs no mention of its own.
        let has_its_class =
            |path: &str| build.manifest.classes.keys().any(|it| is_inside(path, it));
        let work = details.work_paths().filter(|it| !ours.contains(it));
        let work = work.filter(|it| !it.ends_with("()") || has_its_class(it)).cloned();
        let arguments = in_use.into_iter().filter(|path| ours.iter().any(|it| is_inside(path, it)));
        gaps.missing_work = work.chain(arguments).collect();
    }
}
