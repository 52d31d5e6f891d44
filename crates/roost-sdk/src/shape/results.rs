//! The names in each method's result, by which a build tells that another's answer would have had more.
//!
//! They are no part of a build's digest, and are recorded only from wire version 8 on.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::facts::Lack;
use super::{OTHER_MEMBERS, Shape, is_inside, is_long_array};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Results {
    /// Each one's name by its path, as in `hall.get().tickets.note`. That goes by way of any variant's name.
    /// [`OTHER_MEMBERS`] stands for all of a method's that no type lists.
    pub members: BTreeMap<String, String>,
    /// The paths of the same builds' fields. Any other is of a build whose results are unknown.
    pub fields: BTreeSet<String>,
}

impl Results {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty() && self.fields.is_empty()
    }

    pub fn add(&mut self, method: &str, result: &Shape) {
        self.add_at(method, result);
        if result.has_catch_all() {
            self.members.insert(format!("{method}.{OTHER_MEMBERS}"), OTHER_MEMBERS.into());
        }
    }

    fn add_at(&mut self, path: &str, shape: &Shape) {
        for name in shape.members().into_iter().flat_map(BTreeMap::keys) {
            self.members.insert(format!("{path}.{name}"), name.clone());
        }
        let parts = match shape {
            Shape::Enum { variants, .. } => {
                variants.iter().map(|(name, it)| (it, format!("{path}.{name}"))).collect()
            }
            Shape::Tuple(items) if is_long_array(items) => vec![(&items[0], path.into())],
            _ => shape.parts_at(path),
        };
        parts.into_iter().for_each(|(part, path)| self.add_at(&path, part));
    }

    pub fn extend(&mut self, other: &Self) {
        self.members.extend(other.members.clone());
        self.fields.extend(other.fields.iter().cloned());
    }

    pub fn retain(&mut self, is_kept: impl Fn(&String) -> bool) {
        self.members.retain(|path, _| is_kept(path));
        self.fields.retain(&is_kept);
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.members.keys().all(|it| self.members.contains_key(it))
            && self.fields.is_superset(&other.fields)
    }

    pub fn lists_all_of(&self, method: &str) -> bool {
        !self.members.contains_key(&format!("{method}.{OTHER_MEMBERS}"))
    }

    /// The members of the method's result that `other` lacks.
    pub fn lacking_from(&self, other: &Self, method: &str) -> Vec<Lack> {
        let inside = self.members.range(format!("{method}.")..);
        let inside = inside.take_while(|(path, _)| is_inside(path, method));
        let lacking =
            inside.filter(|it| it.1 != OTHER_MEMBERS && !other.members.contains_key(it.0));
        // No fact says whether a null is the same as none there.
        let lack = |(path, name): (&String, &String)| Lack {
            path: path.clone(),
            name: name.clone(),
            null_counts: true,
            ..Lack::default()
        };
        lacking.map(lack).collect()
    }
}
