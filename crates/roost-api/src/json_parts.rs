//! Takes JSON text apart one level at a time, so that what is not changed stays as it was written.

use std::fmt;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

/// An object's members, in their order. `None` if the text is no object.
pub fn members(json: &str) -> Option<Vec<(String, &str)>> {
    struct InOrder;

    impl<'de> Visitor<'de> for InOrder {
        type Value = Vec<(String, &'de str)>;

        fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self::Value, A::Error> {
            let mut members = Vec::new();
            while let Some((name, value)) = object.next_entry::<String, &RawValue>()? {
                members.push((name, value.get()));
            }
            Ok(members)
        }
    }

    let mut reader = json.starts_with('{').then(|| serde_json::Deserializer::from_str(json))?;
    reader.deserialize_map(InOrder).ok()
}

/// An array's items. `None` if the text is no array.
pub fn items(json: &str) -> Option<Vec<&str>> {
    let items: Vec<&RawValue> = json.starts_with('[').then(|| serde_json::from_str(json))?.ok()?;
    Some(items.into_iter().map(RawValue::get).collect())
}

pub fn object(members: impl IntoIterator<Item = (String, String)>) -> String {
    let member = |(name, value)| format!("{}:{value}", serde_json::Value::String(name));
    format!("{{{}}}", members.into_iter().map(member).collect::<Vec<_>>().join(","))
}

pub fn array(items: impl IntoIterator<Item = String>) -> String {
    format!("[{}]", Vec::from_iter(items).join(","))
}
