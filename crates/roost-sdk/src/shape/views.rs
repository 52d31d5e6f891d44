//! All that the running build can find out about one of its own types.

use serde::de::DeserializeOwned;

use super::holders::{Holder, holders};
use super::suspects::{Step, Suspect};
use super::{Grain, Shape, member_named, probe};

/// No one source shows everything. A schema sees into tagged and flattened types, and a probe sees
/// aliases, the keys of maps and what `deserialize_with` asks for.
#[derive(Debug)]
pub struct Views {
    pub(super) schemas: Option<Schemas>,
    pub(super) probed: Shape,
    /// Some part of the type does not say what members it has, so no record can.
    pub(crate) hides_members: bool,
    /// An untagged enum has a strict variant, which an unknown member turns into another variant.
    pub(crate) is_misled_by_members: bool,
    /// It may have an untagged enum, which reads a value as the first variant that will take it.
    pub(crate) may_confuse_variants: bool,
}

#[derive(Debug)]
pub struct Schemas {
    pub(super) read: Shape,
    pub(super) written: Shape,
}

impl Views {
    pub fn new(schemas: Option<Schemas>, probed: Shape) -> Self {
        let read = schemas.as_ref().map_or(&probed, |it| &it.read);
        let hides_members = read.has(&|shape| is_hidden(shape, schemas.is_some()));
        let may_be_strict = |it: &Shape| it.is_strict() || *it == Shape::Recursive;
        let is_misled_by_members = read.has(&Shape::is_strict)
            && read.has(&|shape| shape.is_untagged() && shape.has(&may_be_strict));
        let may_confuse_variants = hides_members || read.has(&Shape::is_untagged);
        Self { schemas, probed, hides_members, is_misled_by_members, may_confuse_variants }
    }

    /// Whether the member may be in a part that hides its members.
    pub(crate) fn hides(&self, member: &Suspect) -> bool {
        let is_unknown = |holder: &Holder| *holder.shape == Shape::Unknown;
        self.hides_members
            && (self.hides_within(self.shape(), &member.steps)
                || holders(self.shape(), &member.steps).iter().any(is_unknown))
    }

    fn hides_within(&self, shape: &Shape, steps: &[Step]) -> bool {
        let Some((step, rest)) = steps.split_first() else { return false };
        let in_any_part = |steps| shape.parts().into_iter().any(|it| self.hides_within(it, steps));
        match (shape, step) {
            _ if is_hidden(shape, self.schemas.is_some()) => true,
            (Shape::Recursive, _) => self
                .shape()
                .has(&|it| *it != Shape::Unknown && is_hidden(it, self.schemas.is_some())),
            (Shape::Struct(members), Step::Member(name) | Step::Entry(name)) => {
                member_named(members, name).is_some_and(|it| self.hides_within(&it.1.shape, rest))
            }
            (Shape::Option(_) | Shape::Enum { .. }, _) => in_any_part(steps),
            _ => in_any_part(rest),
        }
    }

    /// Whether a schema shows that the type writes the member and ignores it on purpose.
    pub(crate) fn only_writes(&self, member: &Suspect) -> bool {
        let has_it = |it: &&Holder| matches!(it.shape, Shape::Struct(all) if all.contains_key(&*member.name));
        let count = |shape| holders(shape, &member.steps).iter().filter(has_it).count();
        self.schemas.as_ref().is_some_and(|it| count(&it.written) > count(&it.read))
    }

    /// Whether the object that holds the member has all that the type reads there.
    pub(super) fn is_filled_beside(&self, member: &Suspect) -> bool {
        let is_filled = |holder: &Holder| match holder.shape {
            Shape::Struct(members) => members.keys().all(|name| member.siblings.contains(name)),
            _ => true,
        };
        holders(self.shape(), &member.steps).iter().any(is_filled)
    }

    /// Each path that the member may have, given that of the whole value.
    pub(crate) fn paths_of(&self, member: &Suspect, within: &str) -> Vec<String> {
        let holders = holders(self.shape(), &member.steps);
        holders.iter().map(|holder| format!("{within}{}", holder.path)).collect()
    }

    /// For generic code, which cannot ask whether a type has a schema.
    pub(crate) fn by_probing<T: DeserializeOwned>() -> Self {
        Self::new(None, probe::shape_of::<T>(Grain::Detail))
    }

    /// What the type reads.
    pub(crate) fn shape(&self) -> &Shape {
        self.schemas.as_ref().map_or(&self.probed, |it| &it.read)
    }
}

fn is_hidden(shape: &Shape, has_schema: bool) -> bool {
    match shape {
        // A manifest shows nothing of a probed map unless its keys are text or integers.
        Shape::Map { integer_keys: false, keys: Some(_), .. } => !has_schema,
        shape => *shape == Shape::Unknown,
    }
}
