//! Reads a map with integer keys inside a tagged enum or a flattened member.
//!
//! serde copies such a value before it knows the type, and a key that it has copied as text is never
//! again read as a number. So an outcome that cannot be read is tried once more with numbers for keys.

use serde::Serialize;
use serde::de::{DeserializeOwned, Deserializer, Visitor};
use serde_json::{Error, Number, Value};

use super::{Text, exact};
use crate::ordered::SOME;

/// `None` unless the value would be written just as it came.
pub(super) fn read<T: Serialize + DeserializeOwned>(json: &str) -> Option<T> {
    let value = T::deserialize(Text { has_integer_keys: true, ..Text::whole(json) }).ok()?;
    let meaning = |json: &str| Some((json.parse::<Value>().ok()?, json.matches(SOME).count()));
    let written = serde_json::to_string(&exact(&value)).ok()?;
    (meaning(&written)? == meaning(json)?).then_some(value)
}

pub(super) struct IntegerKey(Number);

impl IntegerKey {
    pub(super) fn of(name: &str) -> Option<Self> {
        name.parse::<Number>().ok().filter(|it| !it.is_f64() && it.to_string() == name).map(Self)
    }
}

impl<'de> Deserializer<'de> for IntegerKey {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.0.deserialize_any(visitor)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_string(visitor)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.0.to_string())
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    serde::forward_to_deserialize_any! {
        bool char u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 bytes byte_buf option unit
        unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
