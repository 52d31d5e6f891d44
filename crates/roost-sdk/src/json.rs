//! Any JSON value, kept as its caller wrote it.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

/// A JSON value that a class stores without looking inside. Unlike a [`Value`] it keeps every
/// digit of a long number, and the order of members. The default is null.
///
/// serde cannot read it inside a flattened struct, or an untagged or internally tagged enum.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Json(Box<RawValue>);

impl Json {
    fn parse(&self) -> serde_json::Result<Value> {
        serde_json::from_str(self.0.get())
    }
}

impl From<Value> for Json {
    fn from(value: Value) -> Self {
        Self(serde_json::value::to_raw_value(&value).expect("a value has a JSON form"))
    }
}

/// Ignores spacing and the order of members. Numbers beyond 64 bits are compared as floats.
impl PartialEq for Json {
    fn eq(&self, other: &Self) -> bool {
        self.0.get() == other.0.get()
            || matches!((self.parse(), other.parse()), (Ok(ours), Ok(theirs)) if ours == theirs)
    }
}

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut raw = Box::<RawValue>::deserialize(deserializer)?;
        // Raw text skips the checks of nesting and escapes, which would fail those who read it
        // later.
        serde_json::from_str::<Value>(raw.get()).map_err(D::Error::custom)?;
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
        true.into()
    }
}
