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
/// No build is refused for a change to `T`. A turn that meets a member which `T` would drop waits, until
/// a build has that member or it is retired. A null does not count, and a flattened `Opaque` is not guarded.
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
