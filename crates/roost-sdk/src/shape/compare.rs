//! Compares what is recorded of a class with what a build stores, at one schema.
//!
//! Builds of one schema run side by side and replace each other in either order, so each must read
//! all that the others write. They may differ only in fields, and in members that are not required.

use std::collections::BTreeMap;

use super::{Fields, Member, Shape, is_long_array};

/// Places are named by their path, such as `hall.tickets.scanned`.
#[derive(Default)]
pub struct Differences {
    /// A sentence for each place that one side would misread.
    pub conflicts: Vec<String>,
    /// What only the build has.
    pub added: Vec<String>,
    /// What only the record has.
    pub lacking: Vec<String>,
    /// The name of each member among those, by its path. A name may have a dot in it.
    /// The first item of a long array stands for the rest, as in the details.
    pub lacking_members: BTreeMap<String, String>,
}

impl Differences {
    /// Also adds to `recorded` what only `built` has.
    pub fn of(class: &str, recorded: &mut Fields, built: &Fields) -> Self {
        let mut found = Self::default();
        let lacking = recorded.keys().filter(|&name| !built.contains_key(name));
        found.lacking.extend(lacking.map(|name| format!("{class}.{name}")));
        for (name, field) in built {
            let path = format!("{class}.{name}");
            match recorded.get_mut(name) {
                Some(stored) => found.compare(&path, &mut stored.value, &field.value),
                None => {
                    recorded.insert(name.clone(), field.clone());
                    found.added.push(path);
                }
            }
        }
        found
    }

    fn compare(&mut self, path: &str, recorded: &mut Shape, built: &Shape) {
        match (recorded, built) {
            (_, Shape::Unknown) => {}
            (recorded @ Shape::Unknown, _) => *recorded = built.clone(),
            (Shape::Option(stored), Shape::Option(new)) => self.compare(path, stored, new),
            (Shape::List { item: stored, unique: was }, Shape::List { item: new, unique: is })
                if was.zip(*is).is_none_or(|(was, is)| was == is) =>
            {
                self.compare(path, stored, new);
            }
            (
                Shape::Map { integer_keys: had, value: stored, .. },
                Shape::Map { integer_keys: has, value: new, .. },
            ) if had == has => self.compare(path, stored, new),
            (Shape::Tuple(stored), Shape::Tuple(new)) if stored.len() == new.len() => {
                let is_array = is_long_array(stored) && is_long_array(new);
                for (position, (stored, new)) in stored.iter_mut().zip(new).enumerate() {
                    let earlier = (is_array && position > 0).then(|| self.lacking_members.clone());
                    self.compare(&format!("{path}.{position}"), stored, new);
                    if let Some(earlier) = earlier {
                        self.lacking_members = earlier;
                    }
                }
            }
            (Shape::Enum { variants: stored, .. }, Shape::Enum { variants: new, .. })
                if stored.keys().eq(new.keys()) =>
            {
                for (stored, new) in stored.values_mut().zip(new.values()) {
                    self.compare(path, stored, new);
                }
            }
            (Shape::Struct(stored), Shape::Struct(new)) => {
                for (name, member) in stored.iter().filter(|(name, _)| !new.contains_key(*name)) {
                    self.on_lacking(path, name, member);
                }
                for (name, member) in new {
                    let path = format!("{path}.{name}");
                    if member.required && !stored.get(name).is_some_and(|it| it.required) {
                        self.conflicts.push(format!(
                            "`{path}` is required, and stored values may lack it: make it an \
                             `Option`, or give it `#[serde(default)]` (in TypeScript, `t.optional` \
                             or `t.withDefault`)"
                        ));
                    }
                    if let Some(stored) = stored.get_mut(name) {
                        self.compare(&path, &mut stored.shape, &member.shape);
                    } else {
                        stored.insert(name.clone(), member.clone());
                        self.added.push(path);
                    }
                }
            }
            (stored, new) if stored == new => {}
            (stored, new) => {
                self.conflicts.push(format!("`{path}` is stored as {stored}, and is now {new}"));
            }
        }
    }

    fn on_lacking(&mut self, parent: &str, name: &str, member: &Member) {
        let path = format!("{parent}.{name}");
        if member.required {
            self.conflicts.push(format!("`{path}` is gone, and earlier builds require it"));
        } else {
            self.lacking_members.insert(path.clone(), name.into());
            self.lacking.push(path);
        }
    }
}
