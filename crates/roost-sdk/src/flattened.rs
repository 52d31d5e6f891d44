//! Reads a flattened option as `None` if none of its struct's members is there.
//!
//! serde alone reads it as `Some` whenever the struct requires no member, so a stored `None` would change.

use std::fmt;

use serde::de::{DeserializeSeed, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

/// `#[data]` applies this to each `#[serde(flatten)] Option`.
pub fn read_flattened_option<'de, D, T>(members: D) -> Result<Option<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Serialize,
{
    // A value that is written with no member may well be what was stored.
    let may_be_stored = |value: &T| serde_json::to_string(value).is_ok_and(|json| json == "{}");
    let read = Option::<Read<T>>::deserialize(members)?;
    Ok(read.filter(|it| !it.is_absent || may_be_stored(&it.value)).map(|it| it.value))
}

struct Read<T> {
    value: T,
    /// It is a struct, and was given no member.
    is_absent: bool,
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Read<T> {
    fn deserialize<D: Deserializer<'de>>(inner: D) -> Result<Self, D::Error> {
        let mut is_absent = false;
        let value = T::deserialize(Watched { inner, is_absent: &mut is_absent })?;
        Ok(Self { value, is_absent })
    }
}

/// A deserializer, a struct's visitor, or the members that it visits.
struct Watched<'a, T> {
    inner: T,
    is_absent: &'a mut bool,
}

type Name = &'static str;

macro_rules! passed_on {
    ($($method:ident($($name:ident: $kind:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* visitor: V) -> Result<V::Value, D::Error> {
            self.inner.$method($($name,)* visitor)
        }
    )*};
}

impl<'de, D: Deserializer<'de>> Deserializer<'de> for Watched<'_, D> {
    type Error = D::Error;

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: Name,
        members: &'static [Name],
        visitor: V,
    ) -> Result<V::Value, D::Error> {
        let Self { inner, is_absent } = self;
        *is_absent = true;
        inner.deserialize_struct(name, members, Watched { inner: visitor, is_absent })
    }

    passed_on! {
        deserialize_any() deserialize_map() deserialize_option() deserialize_unit()
        deserialize_ignored_any() deserialize_unit_struct(name: Name)
        deserialize_newtype_struct(name: Name) deserialize_enum(name: Name, variants: &'static [Name])
    }

    // None of these can be flattened.
    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf
        seq tuple tuple_struct identifier
    }
}

impl<'de, V: Visitor<'de>> Visitor<'de> for Watched<'_, V> {
    type Value = V::Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.inner.expecting(f)
    }

    fn visit_map<A: MapAccess<'de>>(self, inner: A) -> Result<V::Value, A::Error> {
        self.inner.visit_map(Watched { inner, is_absent: self.is_absent })
    }
}

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Watched<'_, A> {
    type Error = A::Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, A::Error> {
        self.inner.next_key_seed(seed).inspect(|key| *self.is_absent &= key.is_none())
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.inner.next_value_seed(seed)
    }
}
