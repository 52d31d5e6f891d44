//! A type as JSON Schema, from which `roost-sdk` takes its stored shape and its OpenAPI. It has the
//! form that `#[data]` gives the same type in Rust, so a class can change its language.

use roost_sdk::guest::{Declared, writes_back};
use serde_json::{Map, Value, json};

use super::{Member, Type, with_integer};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Read,
    Written,
}

impl Declared for Type {
    fn read_schema(&self) -> Value {
        self.schema(Side::Read)
    }

    fn written_schema(&self) -> Value {
        self.schema(Side::Written)
    }

    fn keeps(&'static self, json: &str) -> bool {
        self.parse(json.as_bytes()).is_ok_and(|it| writes_back(&it, json))
    }
}

impl Type {
    fn schema(&self, side: Side) -> Value {
        let mut schema = match self {
            Self::Boolean => json!({"type": "boolean"}),
            Self::Int { min, max, width } => {
                let (least, most) = width.range();
                let sign = if least == 0 { "u" } else { "" };
                let format = format!("{sign}int{}", with_integer!(width, It => It::BITS));
                let (min, max) = (min.unwrap_or(least), max.unwrap_or(most));
                json!({"type": "integer", "format": format, "minimum": min, "maximum": max})
            }
            Self::Number { min, max } => {
                json!({"type": "number", "format": "double", "minimum": min, "maximum": max})
            }
            Self::String { min, max } => {
                json!({"type": "string", "minLength": min, "maxLength": max})
            }
            Self::Enum { words } => json!({"type": "string", "enum": words}),
            Self::Json => json!({}),
            Self::Optional { value } => nullable(value.schema(side)),
            Self::WithDefault { value, fallback } => {
                let mut schema = value.schema(side);
                schema["default"] = fallback.clone();
                schema
            }
            Self::Array { item, min, max } => {
                json!({"type": "array", "items": item.schema(side), "minItems": min, "maxItems": max})
            }
            Self::Tuple { items } => {
                let (count, items) =
                    (items.len(), Vec::from_iter(items.iter().map(|it| it.schema(side))));
                json!({"type": "array", "prefixItems": items, "minItems": count, "maxItems": count})
            }
            Self::Record { value } => {
                json!({"type": "object", "additionalProperties": value.schema(side)})
            }
            Self::Object { members } => object(None, members, side),
            Self::Union { tag, variants } => {
                let variants = variants
                    .iter()
                    .map(|it| object(Some((&tag.text, &it.name)), &it.members, side));
                json!({"oneOf": Vec::from_iter(variants)})
            }
        };
        schema.as_object_mut().expect("each arm makes an object").retain(|_, it| !it.is_null());
        schema
    }
}

fn nullable(mut schema: Value) -> Value {
    if schema["oneOf"].is_array() {
        return json!({"anyOf": [schema, {"type": "null"}]});
    }
    // Any other schema allows null already.
    if schema["type"].is_string() {
        schema["type"] = json!([schema["type"], "null"]);
        if let Some(Value::Array(words)) = schema.get_mut("enum") {
            words.push(Value::Null);
        }
    }
    schema
}

fn object(tag: Option<(&String, &String)>, members: &[Member], side: Side) -> Value {
    let (mut properties, mut required) = (Map::new(), Vec::new());
    if let Some((tag, word)) = tag {
        properties.insert(tag.clone(), json!({"type": "string", "const": word}));
        required.push(tag);
    }
    for Member { name, value } in members {
        properties.insert(name.text.clone(), value.schema(side));
        // Every member is written, an absent one as null.
        required.extend((side == Side::Written || value.is_required()).then_some(&name.text));
    }
    json!({"type": "object", "properties": properties, "required": required})
}
