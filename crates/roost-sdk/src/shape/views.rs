//! All that the running build can find out about one of its own types.

use serde::de::DeserializeOwned;

use super::{Grain, Shape, probe};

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
}

#[derive(Debug)]
pub struct Schemas {
    pub(super) read: Shape,
    pub(super) written: Shape,
}

impl Views {
    pub fn new(schemas: Option<Schemas>, probed: Shape) -> Self {
        let read = schemas.as_ref().map_or(&probed, |it| &it.read);
        // A manifest shows nothing of a probed map unless its keys are text or integers.
        let is_hidden = |shape: &Shape| match shape {
            Shape::Map { integer_keys: false, keys: Some(_), .. } => schemas.is_none(),
            shape => *shape == Shape::Unknown,
        };
        let may_be_strict = |it: &Shape| it.is_strict() || *it == Shape::Recursive;
        let is_misled_by_members = read.has(&Shape::is_strict)
            && read.has(&|shape| shape.is_untagged() && shape.has(&may_be_strict));
        Self { hides_members: read.has(&is_hidden), is_misled_by_members, schemas, probed }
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
