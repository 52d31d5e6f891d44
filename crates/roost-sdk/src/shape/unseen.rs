//! Holds up an answer that could lack a client's member, though no row's type shows that.
//!
//! Such a member can be in two places: a field that this build lacks, or JSON whose type lists no members.
//! An answer waits if its turn finds data there, and another build's answer may have had it. That is so if
//! this build lacks a name that a client can send, in an argument or in the method's result. For a field it
//! is also so if no type says either what was sent or what would be answered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use super::details::{DetailRecord, method_path};
use super::facts::Lack;
use super::{Description, Gaps, Names, Shape, ShapeRecord, is_inside};
use crate::runtime::{Direction, Rows};

/// What holds up the answers of one method.
#[derive(Debug, Default)]
pub(crate) struct Unseen {
    names: Names,
    /// Those of the class that this build lacks.
    fields: Vec<String>,
    /// For an edge handler that gets another build's answer: the members of that which this build lacks.
    pub in_result: Gaps,
}

impl Unseen {
    /// The path of a member that the value holds where its type takes any.
    pub fn find_in(&self, json: &[u8], shape: &Shape) -> Option<&str> {
        (!self.names.is_empty() && shape.has_catch_all())
            .then(|| self.names.find_untyped(json, shape))?
    }

    /// The path of a field in which the object has a row. A watch thereby depends on those fields.
    pub fn find_field(&self, class: &str, rows: &dyn Rows) -> Option<String> {
        let has_rows = |field: &&String| {
            let [start, end] = [0, 1].map(|byte| [field.as_bytes(), &[byte]].concat());
            let range = (Included(&start[..]), Excluded(&end[..]));
            !rows.scan(range, Direction::Ascending, 1).is_empty()
        };
        self.fields.iter().find(has_rows).map(|field| format!("{class}.{field}"))
    }
}

impl ShapeRecord {
    /// For once `gaps` has all else that the build lacks.
    pub(super) fn add_unseen(&self, build: &Description, gaps: &mut Gaps) {
        let sent_elsewhere = self.sent_to_added_methods(build);
        for class in build.manifest.classes.keys() {
            let methods = self.unseen_in(build, class, &sent_elsewhere, gaps);
            for unseen in methods.values() {
                let fields = unseen.fields.iter().map(|field| format!("{class}.{field}"));
                gaps.missing_work.extend(fields);
            }
            if !methods.is_empty() {
                gaps.unseen.insert(class.clone(), methods);
            }
        }
    }

    /// By method.
    fn unseen_in(
        &self,
        build: &Description,
        class: &str,
        sent_elsewhere: &[Lack],
        gaps: &mut Gaps,
    ) -> BTreeMap<String, Arc<Unseen>> {
        let ours = &build.manifest.classes[class];
        let recorded = self.classes.get(class).into_iter().flat_map(|it| it.fields.keys());
        let fields = Vec::from_iter(recorded.filter(|&field| {
            !ours.fields.contains_key(field) && !self.retired.contains(&format!("{class}.{field}"))
        }));
        let mut results = build.results().clone();
        self.details.iter().for_each(|it| results.extend(it.results()));
        let lacking_from = |method: &str| {
            let mut lacks = results.lacking_from(build.results(), method);
            lacks
                .retain(|it| !self.retired.contains(&it.path) && gaps.is_writable(class, &it.name));
            lacks
        };

        // A value may go from one class to another, so what any method lacks counts in every class. An
        // argument that the newest build has dropped too would then stop strangers, with nothing amiss.
        let carried = gaps.carried_lacks().filter(|it| gaps.is_writable(class, &it.name));
        let mut sent = Vec::from_iter(gaps.sent.lacks().chain(carried).cloned());
        sent.extend(self.dropped_arguments(build, class, gaps));
        let takes_unlisted = !fields.is_empty() && self.takes_unlisted(build, class);

        let paths = Vec::from_iter(build.work_paths().filter(|it| is_inside(it, class)));
        let (mut methods, mut shown) = (BTreeMap::new(), BTreeSet::new());
        for path in &paths {
            let method = &path[class.len() + 1..path.len() - "()".len()];
            let own = lacking_from(path);
            // An internal method may be the callback that answers for any other.
            let answered = match ours.methods.contains_key(method) {
                true => own.clone(),
                false => paths.iter().flat_map(|it| lacking_from(it)).collect(),
            };
            let may_show = |field: &&&String| {
                let is_listed = results.lists_all_of(path)
                    && results.fields.contains(&format!("{class}.{field}"));
                !sent.is_empty()
                    || !answered.is_empty()
                    || !is_listed && takes_unlisted
                    || sent_elsewhere.iter().any(|it| it.name == ***field)
            };
            let fields = Vec::from_iter(fields.iter().filter(may_show).map(|&it| it.clone()));
            let names = Names::of(sent.iter().chain(&answered).chain(sent_elsewhere));
            shown.extend(own.iter().map(|it| it.path.clone()));
            if !names.is_empty() || !fields.is_empty() {
                let unseen = Unseen { names, fields, in_result: Gaps::of_result(&own) };
                methods.insert(method.into(), Arc::new(unseen));
            }
        }
        if ours.fields.values().any(|it| it.value.has_catch_all()) {
            gaps.missing_work.extend(shown);
        }
        methods
    }

    /// Those of the class's public methods. The newest build may lack them too, if it is a mended older one.
    fn dropped_arguments(&self, build: &Description, class: &str, gaps: &Gaps) -> Vec<Lack> {
        let lacking = &(&self.argument_paths() - &build.argument_paths()) - &gaps.retired_arguments;
        let methods = build.manifest.classes[class].methods.keys();
        let inside = |method: String| {
            let paths = lacking.iter().filter(|it| is_inside(it, &method));
            Vec::from_iter(paths.map(|it| lack_at(it, &method)))
        };
        methods.flat_map(|it| inside(method_path(class, it))).collect()
    }

    /// Whether the class can be sent what this build's types do not list: any JSON, or the arguments of a
    /// method that it lacks.
    fn takes_unlisted(&self, build: &Description, class: &str) -> bool {
        let arguments = self.argument_paths();
        let work = self.details.iter().flat_map(DetailRecord::work);
        work.filter(|(method, _)| is_inside(method, class)).any(|(method, facts)| {
            let is_lacking = build.work_paths().all(|it| it != method);
            let own = Vec::from_iter(arguments.iter().filter(|it| is_inside(it, method)));
            is_lacking && !own.is_empty() || self.takes_any(&own, facts, build)
        })
    }

    /// What the newest build's added methods take under a name that this build has nowhere.
    fn sent_to_added_methods(&self, build: &Description) -> Vec<Lack> {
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

fn lack_at(path: &str, method: &str) -> Lack {
    Lack { path: path.into(), name: path[method.len() + 1..].into(), ..Lack::default() }
}
