//! Reads rows and arguments, which are JSON.

use roost_sdk::Failure;
use serde_json::{Map, Value};
use wasmtime::Result;

use super::check::{Checker, Seen, Source};
use super::{Bounds, Data, Name, Type};

impl Type {
    pub fn check_value(&'static self, value: Value, bounds: Bounds) -> Result<Data> {
        Checker::new(Json, bounds).check(self, value)
    }

    /// Reads what some build has written.
    pub fn parse(&'static self, json: &[u8]) -> Result<Data> {
        self.check_value(serde_json::from_slice(json)?, Bounds::Ignored)
    }

    /// As for a Rust method, an unknown argument is an error, and an unknown member inside one is not.
    pub fn check_arguments(
        &'static self,
        given: Map<String, Value>,
        bounds: Bounds,
    ) -> Result<Data, Failure> {
        let is_declared = |name: &String| self.members().iter().any(|it| it.name.text == *name);
        if let Some(name) = given.keys().find(|name| !is_declared(name)) {
            return Err(Failure::BadArguments(format!("unknown argument `{name}`")));
        }
        let checked = self.check_value(given.into(), bounds);
        checked.map_err(|error| Failure::BadArguments(error.to_string()))
    }
}

struct Json;

impl Source for Json {
    type Value = Value;
    type Object = Map<String, Value>;

    /// A member that was left out is written as null too.
    const OPTIONAL_NULL: Data = Data::Absent;

    fn open(&mut self, value: Value) -> Result<Seen<Self>> {
        Ok(match value {
            Value::Null => Seen::Null,
            Value::Bool(truth) => Seen::Bool(truth),
            Value::Number(number) => match number.as_i128() {
                Some(integer) => Seen::Int(integer),
                None => Seen::number(number.as_f64().unwrap_or(f64::NAN)),
            },
            Value::String(text) => Seen::Text(text),
            Value::Array(items) => Seen::Array(items),
            Value::Object(members) => Seen::Object(members),
        })
    }

    fn member(&mut self, object: &mut Self::Object, name: &Name) -> Result<Seen<Self>> {
        object.get_mut(&name.text).map_or(Ok(Seen::Missing), |value| self.open(value.take()))
    }

    fn json_form(&mut self, object: Self::Object) -> Result<Seen<Self>> {
        Ok(Seen::Object(object))
    }

    fn entries(&mut self, object: Self::Object, _: &Type) -> Result<Vec<(String, Value)>> {
        Ok(object.into_iter().collect())
    }
}
