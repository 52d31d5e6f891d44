//! What a stored Rust type never writes, which values of its JSON type it cannot read, which names its
//! flattened maps do not take, and which [hazards](Hazard) it has.
//!
//! Unlike facts, these are no part of a build's digest, since 0.3.0 knows the same build without them.
//! A cluster records them from wire version 7 on, for each place as the last build that has it says.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::facts::{Facts, without_positions};
use super::hazards::Hazard;
use super::is_inside;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions(BTreeSet<Restriction>);

/// `path` and `way` name a place as [`Facts`] do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Restriction {
    path: String,
    way: String,
    kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// The struct reads this member and never writes it, as with `skip_serializing`.
    NeverWrites(String),
    /// The values that it takes, in words.
    Only(String),
    /// A flattened map takes every member but these.
    MapBeside(BTreeSet<String>),
    /// This and the next stand until a build says the opposite, even past a higher schema.
    Has(Hazard),
    Avoids(Hazard),
}

impl Restriction {
    fn is_about(&self, facts: &Facts) -> bool {
        match &self.kind {
            Kind::NeverWrites(name) => facts.has_member(&self.path, &self.way, name),
            Kind::Only(_) => facts.has_place(&self.path, &self.way),
            Kind::MapBeside(_) => facts.may_have_map(&self.path, &self.way),
            Kind::Has(_) | Kind::Avoids(_) => false,
        }
    }

    fn opposite(&self) -> Option<Self> {
        let kind = match self.kind {
            Kind::Has(hazard) => Kind::Avoids(hazard),
            Kind::Avoids(hazard) => Kind::Has(hazard),
            _ => return None,
        };
        Some(Self { kind, ..self.clone() })
    }
}

impl Restrictions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, path: &str, way: &str, kind: Kind) {
        self.0.insert(Restriction { path: path.into(), way: way.into(), kind });
    }

    /// Lets `built` stand for all the places that `facts` have.
    pub fn replace_in(&mut self, facts: &Facts, built: &Self) {
        self.0.retain(|it| !it.is_about(facts));
        self.0.extend(built.0.iter().filter(|it| it.is_about(facts)).cloned());
    }

    /// Lets `built` stand for each hazard of which it says anything.
    pub fn take_hazards_of(&mut self, built: &Self) {
        for (it, opposite) in built.0.iter().filter_map(|it| Some((it, it.opposite()?))) {
            self.0.remove(&opposite);
            self.0.insert(it.clone());
        }
    }

    /// A sentence for each hazard that `built` has where rows were stored without it.
    pub fn rows_endangered_by(&self, built: &Self, retired: &BTreeSet<String>) -> BTreeSet<String> {
        let is_gained = |it: &&Restriction| {
            !retired.contains(&it.path) && it.opposite().is_some_and(|it| self.0.contains(&it))
        };
        let objection = |it: &Restriction| match it.kind {
            Kind::Has(hazard) => hazard.objection_at(&it.path),
            _ => None,
        };
        built.0.iter().filter(is_gained).filter_map(objection).collect()
    }

    /// The same for a higher schema, which may put an untagged enum's variants in another order. If one of
    /// them avoided a hazard, only a variant that has kept its position and its members may have it.
    pub fn rows_endangered_by_new_order(
        &self,
        built: &Self,
        both @ [_, built_facts]: [&Facts; 2],
        retired: &BTreeSet<String>,
    ) -> BTreeSet<String> {
        let objection = |it: &Restriction| {
            let Restriction { path, way, kind: Kind::Has(hazard) } = it else { return None };
            let was_avoided_beside_it = self.0.iter().any(|other| {
                (&other.path, &other.kind) == (path, &Kind::Avoids(*hazard))
                    && other.way != *way
                    && without_positions(&other.way) == without_positions(way)
            });
            let is_unchanged = || {
                let [was, is] = both.map(|facts| facts.members_of_variants_to(path, way));
                was == is && (!is.is_empty() || self.0.contains(it))
            };
            let is_here = built_facts.paths().any(|it| it == path || is_inside(path, it));
            (was_avoided_beside_it && is_here && !retired.contains(path) && !is_unchanged())
                .then(|| hazard.objection_at(path))?
        };
        built.0.iter().filter_map(objection).collect()
    }

    /// A sentence for each member that rows with these facts may hold, and that `built` would drop.
    ///
    /// A record that is not `complete` may be of a build that never wrote the member. Only one that
    /// was always written counts there.
    pub fn members_dropped_by(
        &self,
        built: &Self,
        recorded: &Facts,
        is_complete: bool,
        retired: &BTreeSet<String>,
    ) -> BTreeSet<String> {
        let new = built.0.difference(&self.0).filter(|it| it.is_about(recorded));
        let dropped = new.filter_map(|Restriction { path, way, kind }| match kind {
            Kind::NeverWrites(name) if is_complete || !recorded.may_omit(path, way, name) => {
                Some(format!("{path}.{name}"))
            }
            _ => None,
        });
        let objection = |path| {
            format!(
                "it never writes `{path}`, which rows may hold and a rewrite would drop: write it, or \
                 run `roost retire {path}` first"
            )
        };
        dropped.filter(|path| !retired.contains(path)).map(objection).collect()
    }

    /// A sentence for each place that both have, and at which `built` takes other values.
    pub fn values_changed_by(&self, built: &Self, both: [&Facts; 2]) -> BTreeSet<String> {
        let changed = self.0.symmetric_difference(&built.0);
        let shared = changed.filter(|it| both.iter().all(|facts| it.is_about(facts)));
        let objection = |it: &Restriction| {
            let Restriction { path, kind: Kind::Only(values), .. } = it else { return None };
            let (was, is) = match self.0.contains(it) {
                true => (&values[..], "another type"),
                false => ("another type", &values[..]),
            };
            Some(format!(
                "`{path}` is stored as {was}, and is now {is}: raise the class's `schema` and migrate"
            ))
        };
        shared.filter_map(objection).collect()
    }

    /// A sentence for each name that is a member on one side, and an entry of a flattened map on the other.
    ///
    /// A record that is not `complete` may not show that it has a map.
    pub fn entries_confused_by(
        &self,
        built: &Self,
        recorded: &Facts,
        is_complete: bool,
    ) -> BTreeSet<String> {
        let mut objections = BTreeSet::new();
        for (place @ (path, way), is) in built.maps() {
            let confused = match self.maps().find(|it| it.0 == place) {
                _ if !recorded.has_place(path, way) => continue,
                Some((_, was)) => was ^ is,
                None if !is_complete || recorded.may_have_map(path, way) => continue,
                None => &recorded.members_at(path, way) - is,
            };
            objections.extend(confused.iter().map(|name| {
                format!(
                    "one build has `{path}.{name}`, and another would take it for an entry of the \
                     flattened map beside it: raise the class's `schema`"
                )
            }));
        }
        objections
    }

    /// The place of each flattened map, with the members beside it.
    fn maps(&self) -> impl Iterator<Item = ((&String, &String), &BTreeSet<String>)> {
        self.0.iter().filter_map(|it| match &it.kind {
            Kind::MapBeside(members) => Some(((&it.path, &it.way), members)),
            _ => None,
        })
    }
}
