//! All that the running build can find out about one of its own types.

use serde::de::DeserializeOwned;

use super::holders::{Holder, holders};
use super::{Grain, Ignored, Shape, probe};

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

    /// Whether the member to which these names lead may be in a part that hides its members.
    pub(crate) fn hides(&self, names: &[String]) -> bool {
        self.hides_members && self.hides_within(self.shape(), names)
    }

    fn hides_within(&self, shape: &Shape, names: &[String]) -> bool {
        let Some((name, rest)) = names.split_first() else { return false };
        match shape {
            _ if is_hidden(shape, self.schemas.is_some()) => true,
            Shape::Recursive => true,
            Shape::Struct(members) => {
                members.get(name).is_some_and(|it| self.hides_within(&it.shape, rest))
            }
            Shape::Map { value, .. } => self.hides_within(value, rest),
            _ => shape.parts().into_iter().any(|part| self.hides_within(part, names)),
        }
    }

    /// Whether the type writes the member and ignores it on purpose.
    pub(crate) fn only_writes(&self, member: &Ignored) -> bool {
        let has_it = |it: &&Holder| matches!(it.shape, Shape::Struct(all) if all.contains_key(member.name()));
        let count = |shape| holders(shape, &member.names).iter().filter(has_it).count();
        member.is_written
            || self.schemas.as_ref().is_some_and(|it| count(&it.written) > count(&it.read))
    }

    /// Whether the type reads a default, which may be this member under a new name.
    pub(crate) fn may_have_renamed(&self, member: &Ignored) -> bool {
        let is_filled = |holder: &Holder| match holder.shape {
            Shape::Struct(members) => members.keys().all(|name| member.siblings.contains(name)),
            _ => true,
        };
        member.is_beside_default || !holders(self.shape(), &member.names).iter().any(is_filled)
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
