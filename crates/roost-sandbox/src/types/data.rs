//! A checked value, on its way to JSON or into the sandbox.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::ser::{Serialize, SerializeStruct, Serializer};
use wasmtime::Result;

use super::{Bounds, Name, Type};

#[derive(Debug)]
pub enum Data {
    /// An optional value that is left out: null in JSON, and undefined in JavaScript.
    Absent,
    /// The same, where to leave it out may mean a default. So an object has it, as undefined.
    Cleared,
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    Text(String),
    Array(Vec<Self>),
    Map(Vec<(String, Self)>),
    Object(Vec<(&'static Name, Self)>),
    /// The body of an HTTP message. No declared type has these.
    Bytes(Bytes),
}

impl Data {
    /// Something that the host tells the SDK.
    pub fn of(value: serde_json::Value) -> Result<Self> {
        Type::ANY.check_value(value, Bounds::Ignored)
    }

    /// Something that the SDK tells the host.
    pub fn read_as<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(serde_json::from_value(serde_json::to_value(self)?)?)
    }

    pub fn to_json(&self) -> Bytes {
        roost_sdk::guest::to_json(self)
    }
}

/// Writes what a Rust type of the same shape would.
impl Serialize for Data {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Absent | Self::Cleared => serializer.serialize_none(),
            Self::Null => serializer.serialize_unit(),
            Self::Bool(truth) => serializer.serialize_bool(*truth),
            Self::Int(number) => serializer.serialize_i64(*number),
            Self::Float(number) => serializer.serialize_f64(*number),
            Self::Text(text) => serializer.serialize_str(text),
            Self::Bytes(bytes) => serializer.serialize_bytes(bytes),
            Self::Array(items) => serializer.collect_seq(items),
            Self::Map(entries) => serializer.collect_map(entries.iter().map(|(key, it)| (key, it))),
            Self::Object(members) => {
                let mut object = serializer.serialize_struct("Object", members.len())?;
                for (name, value) in members {
                    object.serialize_field(&name.text, value)?;
                }
                object.end()
            }
        }
    }
}
