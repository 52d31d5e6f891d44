//! Any JSON value, kept as its caller wrote it.

use std::borrow::Cow;
use std::collections::BTreeMap;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::decimal::Decimal;
use crate::lossless;
use crate::ordered::Ordered;

/// A JSON value that a class stores without looking inside. Unlike a [`Value`] it keeps every
/// digit of a long number, and the order of members. The default is null.
///
/// serde cannot read it inside a flattened struct, or an untagged or internally tagged enum.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Json(Box<RawValue>);

impl From<Value> for Json {
    fn from(value: Value) -> Self {
        Self(serde_json::value::to_raw_value(&Ordered(value)).expect("a value has a JSON form"))
    }
}

/// Ignores spacing, the order of members, and how a string or a number is spelt.
impl PartialEq for Json {
    fn eq(&self, other: &Self) -> bool {
        self.0.get() == other.0.get()
            || Meaning::of(&self.0).is_some_and(|ours| Some(ours) == Meaning::of(&other.0))
    }
}

/// A [`Value`] would round long numbers, and so take two of them for one.
#[derive(PartialEq)]
enum Meaning<'a> {
    Object(BTreeMap<String, Self>),
    Array(Vec<Self>),
    Text(String),
    Number(Decimal),
    Word(&'a str),
}

impl<'a> Meaning<'a> {
    fn of(json: &'a RawValue) -> Option<Self> {
        let text = json.get();
        Some(match text.as_bytes().first()? {
            b'{' => {
                let members: BTreeMap<String, &RawValue> = serde_json::from_str(text).ok()?;
                let members = members.into_iter().map(|(name, it)| Some((name, Self::of(it)?)));
                Self::Object(members.collect::<Option<_>>()?)
            }
            b'[' => {
                let items: Vec<&RawValue> = serde_json::from_str(text).ok()?;
                Self::Array(items.into_iter().map(Self::of).collect::<Option<_>>()?)
            }
            b'"' => Self::Text(serde_json::from_str(text).ok()?),
            b'-' | b'0'..=b'9' => Self::Number(Decimal::of(text)?),
            _ => Self::Word(text),
        })
    }
}

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut raw = Box::<RawValue>::deserialize(deserializer)?;
        // Raw text skips the checks of nesting, escapes and numbers, which would fail those who
        // read it later.
        let value: Value = serde_json::from_str(raw.get()).map_err(D::Error::custom)?;
        lossless::check(&value, 0).map_err(D::Error::custom)?;
        // A line break would end an event of a watch. In JSON it can only be spacing.
        if raw.get().contains(['\n', '\r']) {
            let line = raw.get().replace(['\n', '\r'], "");
            raw = RawValue::from_string(line).map_err(D::Error::custom)?;
        }
        Ok(Self(raw))
    }
}

impl JsonSchema for Json {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Json".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        crate::shape::schema_of_exact_json()
    }
}
