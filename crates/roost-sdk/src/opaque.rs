//! Stores a type that has no JSON schema.

use std::borrow::Cow;
use std::ops::{Deref, DerefMut};

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Serialize};

/// The keyword that marks its schema.
pub const OPAQUE: &str = "x-opaque";

/// A value whose type has serde's traits but no JSON schema, such as one from another crate. It is
/// stored just as `T` is.
///
/// **Roost checks nothing inside it.** No build is refused for a change to `T`, and a build that lacks
/// one of its members drops that member when it writes the value again.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Opaque<T>(pub T);

impl<T> JsonSchema for Opaque<T> {
    fn schema_name() -> Cow<'static, str> {
        "Opaque".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({(OPAQUE): true})
    }
}

impl<T> From<T> for Opaque<T> {
    fn from(value: T) -> Self {
        Self(value)
    }
}

impl<T> Deref for Opaque<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Opaque<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}
