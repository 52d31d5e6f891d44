//! Finds where an object may keep a client's member that no row's type shows: in a field that this build
//! lacks, or in a row that takes members of any name.
//!
//! The record has no results, so it cannot say which of them would have had the member. Every one waits.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included};

use super::details::method_path;
use super::facts::Lack;
use super::{Description, Gaps, ShapeRecord, is_inside};
use crate::runtime::{Direction, Rows};

impl ShapeRecord {
    /// For once `gaps` has what the build's own methods lack.
    pub(super) fn add_unseen_stores(&self, build: &Description, gaps: &mut Gaps) {
        let has_narrower_method = !gaps.sent.is_empty();
        let dropped = self.dropped_arguments(build, gaps);
        dropped.iter().chain(&self.sent_to_other_methods(build)).for_each(|it| gaps.sent.add(it));
        for (class, ours) in &build.manifest.classes {
            let has_narrower_method =
                has_narrower_method || dropped.iter().any(|it| is_inside(&it.path, class));
            let recorded = self.classes.get(class).into_iter().flat_map(|it| it.fields.keys());
            for field in recorded.filter(|&it| !ours.fields.contains_key(it)) {
                // Most releases add a method and a field, so there the name must tie the two.
                let may_be_sent = has_narrower_method || gaps.sent.has(field);
                if may_be_sent && !self.retired.contains(&format!("{class}.{field}")) {
                    gaps.unseen_fields.entry(class.clone()).or_default().push(field.clone());
                }
            }
        }
    }

    /// Those of public methods. The newest build may lack them too, if it is a mended older one.
    fn dropped_arguments(&self, build: &Description, gaps: &Gaps) -> Vec<Lack> {
        let lacking = &(&self.argument_paths() - &build.argument_paths()) - &gaps.retired_arguments;
        let of_public_method = |path: String| {
            let (method, name) = path.rsplit_once("().")?;
            let (class, method) = method.rsplit_once('.')?;
            build.manifest.classes.get(class)?.methods.get(method)?;
            Some(Lack { name: name.into(), path, ..Lack::default() })
        };
        lacking.into_iter().filter_map(of_public_method).collect()
    }

    /// What the newest build's added methods take under a name that this build has nowhere.
    fn sent_to_other_methods(&self, build: &Description) -> Vec<Lack> {
        let mut added = Vec::new();
        for (class, ours) in &build.manifest.classes {
            let newest = self.classes.get(class).into_iter().flat_map(|it| it.methods.keys());
            let lacking = newest.filter(|&it| !ours.methods.contains_key(it));
            added.extend(lacking.map(|method| method_path(class, method)));
        }
        if added.is_empty() {
            return Vec::new();
        }
        let name_of = |path: &String| path.rsplit('.').next().unwrap_or_default().to_owned();
        let known = &build.member_paths() | &build.argument_paths();
        let known = BTreeSet::from_iter(known.iter().map(name_of));
        let paths = &(&self.paths() | &self.argument_paths()) - &self.retired;
        (paths.into_iter().filter(|path| added.iter().any(|method| is_inside(path, method))))
            .map(|path| Lack { name: name_of(&path), path, ..Lack::default() })
            .filter(|it| !known.contains(&it.name))
            .collect()
    }
}

impl Gaps {
    /// The path of such a field in which the object has a row. A watch thereby depends on those fields.
    pub(crate) fn unseen_field_in(&self, class: &str, rows: &dyn Rows) -> Option<String> {
        let has_rows = |field: &&String| {
            let [start, end] = [0, 1].map(|byte| [field.as_bytes(), &[byte]].concat());
            let range = (Included(&start[..]), Excluded(&end[..]));
            !rows.scan(range, Direction::Ascending, 1).is_empty()
        };
        let field = self.unseen_fields.get(class)?.iter().find(has_rows)?;
        Some(format!("{class}.{field}"))
    }
}
