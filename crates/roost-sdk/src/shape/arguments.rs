//! The methods, effects and whole arguments that waiting work may name, and that a build may lack.

use std::collections::{BTreeMap, BTreeSet};

use super::details::{DetailRecord, method_path};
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
    /// Lets work run without what has just been [retired](Self::retire), if that is a whole argument.
    /// No node may run 0.3.0 any more, since that would not end this when the argument came back.
    pub fn let_work_drop(&mut self, path: &str) {
        if self.argument_paths().contains(path) {
            self.retired_arguments.insert(path.into());
        }
    }

    /// The whole arguments that are retired here, and that none of the builds has.
    pub fn arguments_retired_beside<'a>(
        &self,
        builds: impl IntoIterator<Item = &'a Description>,
    ) -> BTreeSet<String> {
        let without = |retired, build: &Description| &retired - &build.argument_paths();
        builds.into_iter().fold(self.retired_arguments.clone(), without)
    }

    /// Whether work may have this whole argument, and may not run without it.
    pub fn requires_argument(&self, path: &str) -> bool {
        !self.retired_arguments.contains(path) && self.argument_paths().contains(path)
    }

    pub(super) fn argument_paths(&self) -> BTreeSet<String> {
        let described = self.details.iter().flat_map(DetailRecord::argument_paths);
        described.chain(paths_in(&self.classes)).collect()
    }

    pub(super) fn compare_work(&self, build: &Description, gaps: &mut Gaps) {
        let Some(details) = &self.details else { return };
        let ours = BTreeSet::from_iter(build.work_paths());
        let (retired, in_use): (BTreeSet<_>, _) = (&self.argument_paths()
            - &build.argument_paths())
            .into_iter()
            .partition(|it| self.retired_arguments.contains(it));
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
