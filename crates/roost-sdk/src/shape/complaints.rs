//! Reads JSON as some type, and lists what serde objected to on the way, even where the type hid that.
//!
//! A flattened option or an untagged enum drops the errors inside it. But they are of the reader's error
//! type, so a reader of our own sees each being made.

use std::cell::RefCell;
use std::fmt::Display;

use serde::de::value::{MapAccessDeserializer, MapDeserializer, SeqDeserializer};
use serde::de::{self, Deserialize, Deserializer, IntoDeserializer, Visitor};
use serde_json::Value;

use super::text;
use crate::lossless::RAW_JSON;

/// `serde_json` takes no text apart that has the real name inside it.
const FOR_RAW_JSON: &str = "$roost::raw";

#[derive(Default)]
pub(super) struct Complaints {
    pub missing_members: usize,
    pub repeated_members: usize,
    /// Of any kind but a missing member.
    pub faults: usize,
}

thread_local! {
    /// serde makes an error with no word of its reader.
    static MADE: RefCell<Complaints> = RefCell::default();
}

pub(super) fn complaints_of<T: Deserialize<'static>>(json: &str) -> Complaints {
    MADE.take();
    let _ = T::deserialize(Text(json.replace(RAW_JSON, FOR_RAW_JSON)));
    MADE.take()
}

#[derive(Debug, thiserror::Error)]
#[error("the value cannot be read")]
struct Complaint;

impl de::Error for Complaint {
    fn custom<T: Display>(_: T) -> Self {
        MADE.with_borrow_mut(|it| it.faults += 1);
        Self
    }

    fn missing_field(_: &'static str) -> Self {
        MADE.with_borrow_mut(|it| it.missing_members += 1);
        Self
    }

    fn duplicate_field(_: &'static str) -> Self {
        MADE.with_borrow_mut(|it| it.repeated_members += 1);
        Self::custom("")
    }
}

/// Unlike a `Value`, it can have a member twice.
struct Text(String);

impl Text {
    fn of_string(text: &str) -> Self {
        Self(Value::from(if text == FOR_RAW_JSON { RAW_JSON } else { text }).to_string())
    }

    fn entries(&self) -> Option<std::vec::IntoIter<(Self, Self)>> {
        let members = text::members(&self.0)?.into_iter();
        let entry = |(name, value): (String, &str)| (Self::of_string(&name), Self(value.into()));
        Some(Vec::from_iter(members.map(entry)).into_iter())
    }
}

impl IntoDeserializer<'_, Complaint> for Text {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

/// A map's key has its number in quotes.
macro_rules! integers {
    ($($method:ident)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Complaint> {
            Self(self.0.trim_matches('"').into()).deserialize_any(visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for Text {
    type Error = Complaint;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Complaint> {
        if let Some(entries) = self.entries() {
            return visitor.visit_map(MapDeserializer::new(entries));
        }
        if let Some(items) = text::items(&self.0) {
            let items = items.into_iter().map(|it| Self(it.into()));
            return visitor.visit_seq(SeqDeserializer::new(items));
        }
        let plain: Value = serde_json::from_str(&self.0).map_err(|_| Complaint)?;
        plain.deserialize_any(visitor).map_err(|_| Complaint)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Complaint> {
        if self.0 == "null" { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Complaint> {
        match name {
            RAW_JSON => visitor.visit_map(MapDeserializer::new([(RAW_JSON, self.0)].into_iter())),
            _ => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &'static str,
        _: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Complaint> {
        let Some(entries) = self.entries() else {
            let word: String = serde_json::from_str(&self.0).map_err(|_| Complaint)?;
            return visitor.visit_enum(word.into_deserializer());
        };
        visitor.visit_enum(MapAccessDeserializer::new(MapDeserializer::new(entries)))
    }

    integers!(deserialize_u8 deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128
        deserialize_i8 deserialize_i16 deserialize_i32 deserialize_i64 deserialize_i128);

    serde::forward_to_deserialize_any! {
        bool f32 f64 char str string bytes byte_buf unit unit_struct seq tuple tuple_struct map struct
        identifier ignored_any
    }
}
