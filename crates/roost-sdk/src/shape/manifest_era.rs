//! Makes up for what a record of manifests alone leaves out.
//!
//! Releases before 0.2.0 kept such a record, and their changes are still replayed. It never ends a
//! retirement, forgets that a type once hid its members, and retires only what a manifest shows. The
//! cluster's list of changes still tells the first two.

use std::collections::{BTreeMap, BTreeSet};

use super::compare::Differences;
use super::record::places;
use super::returns::read_note;
use super::{ClassShape, Manifest, Shape, ShapeRecord, is_inside};

impl ShapeRecord {
    /// Takes into account a build that was once admitted by its manifest. Its members are in use,
    /// but for those that were retired since. The result is for judging, and is never the cluster's.
    pub fn recall(&mut self, build: &Manifest, retired_since: &BTreeSet<&str>) {
        for (name, class) in &build.classes {
            let Some(recorded) = self.classes.get(name) else { continue };
            // The variants of an enum share their paths, so a build may have a member and lack it too.
            let lacking =
                Differences::of(name, &mut recorded.fields.clone(), &class.fields).lacking;
            for (field, shape) in &class.fields {
                let root = format!("{name}.{field}");
                for (part, path) in shape.value.places(&root) {
                    if path != root
                        && !retired_since.contains(&path[..])
                        && !lacking.contains(&path)
                    {
                        self.retired.remove(&path);
                    }
                    if *part == Shape::Unknown {
                        self.once_hidden.insert((path, class.schema));
                    }
                }
            }
        }
    }

    /// Takes into account the classes of an earlier build or an import. An unknown member beside a
    /// variant may be an entry of a map that 0.3.0 did not record, unless a lower schema had it by
    /// name. As with [`Self::recall`], the result is for judging.
    pub fn retire_migrated_members(&mut self, earlier: &BTreeMap<String, ClassShape>) {
        let has_risen = |(name, was): &(&String, &ClassShape)| {
            self.classes.get(*name).is_some_and(|is| was.schema < is.schema)
        };
        let had = earlier.iter().filter(has_risen).flat_map(|(name, it)| places(name, &it.fields));
        let had = BTreeSet::from_iter(had.filter(|it| self.is_within(it, Shape::may_hide_a_map)));
        if !had.is_empty() {
            self.retired.extend(&had - &self.paths());
        }
    }

    /// Guards a member again. A class or a field stays retired, since no write erases its rows.
    pub fn cancel_retirement_of_member(&mut self, path: &str) {
        let is_field = path.rsplit_once('.').is_some_and(|it| self.classes.contains_key(it.0));
        if !is_field && !self.classes.contains_key(path) && read_note(path).is_none() {
            self.retired.remove(path);
        }
    }

    /// The paths in a result of [`Self::retirement_of_unseen`]. An export's record has none.
    pub fn bare_retirements(&self) -> impl Iterator<Item = &str> {
        self.retired.iter().filter(|_| self.classes.is_empty()).map(String::as_str)
    }

    /// What to import in order to retire a member that [`Self::retire`] does not know, if rows or
    /// work that no details describe could hold it.
    pub fn retirement_of_unseen(&self, path: &str) -> Option<Self> {
        let may_be_of_a_map =
            self.is_within(path, Shape::may_hide_a_map) && !self.paths().contains(path);
        (may_be_of_a_map || self.may_be_unseen(path))
            .then(|| Self::of_retired([path.into()].into()))
    }

    pub(super) fn may_be_unseen(&self, path: &str) -> bool {
        let is_work = |work: &str| {
            let is_method = |class: &String| is_inside(work, class) && work.ends_with('(');
            work.starts_with("effect(") || self.classes.keys().any(is_method)
        };
        let is_in_work =
            self.details.is_none() && path.split_once(").").is_some_and(|it| is_work(it.0));
        let is_hidden = self.once_hidden.iter().any(|(hidden, _)| is_inside(path, hidden));
        // A variant of an untagged enum may have held members of any name.
        is_in_work || is_hidden || self.is_within(path, Shape::is_untagged)
    }

    fn is_within(&self, path: &str, is_such: fn(&Shape) -> bool) -> bool {
        self.classes.iter().any(|(name, class)| {
            let fields = class.fields.iter();
            let mut places =
                fields.flat_map(|(field, it)| it.value.places(&format!("{name}.{field}")));
            places.any(|(shape, outer)| is_such(shape) && is_inside(path, &outer))
        })
    }

    /// Whether a build has written the member since then. Only [`Self::retire`] undoes that.
    pub fn has_noted_return_of(&self, path: &str) -> bool {
        self.retired.iter().filter_map(|it| read_note(it)).any(|(of, _)| of == path)
    }

    /// The class and the name of each field in which the build shows what one of those hid.
    pub(super) fn fields_once_hidden_in<'a>(&self, build: &'a Manifest) -> Vec<(&'a str, String)> {
        let mut fields = Vec::new();
        for (name, class) in build.classes.iter().filter(|_| !self.once_hidden.is_empty()) {
            for (field, shape) in &class.fields {
                let places = shape.value.places(&format!("{name}.{field}"));
                let hidden = Vec::from_iter(places.iter().filter(|it| *it.0 == Shape::Unknown));
                let is_revealed = |(_, path): &(_, String)| {
                    self.once_hidden.contains(&(path.clone(), class.schema))
                        && hidden.iter().all(|it| it.1 != *path)
                };
                if places.iter().any(is_revealed) {
                    fields.push((&name[..], field.clone()));
                }
            }
        }
        fields
    }
}
