//! What a user's token says of them, and what a method or a route may require of that.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::{Map, Number, Value};

/// OAuth writes these as one string of words.
const LISTS_OF_WORDS: [&str; 2] = ["scope", "scp"];

/// The claims of a user's token, but for those that Roost has used up: `sub`, `aud`, `exp`, `nbf`, `iat`,
/// and its own `role` and `tenant`.
#[derive(Clone, Default)]
pub struct Claims(Option<Arc<Text>>);

/// Most calls only pass it on, so it is parsed when it is first read.
struct Text {
    json: String,
    members: OnceLock<Map<String, Value>>,
}

impl Claims {
    pub const fn none() -> &'static Self {
        static NONE: Claims = Claims(None);
        &NONE
    }

    pub fn get(&self, name: &str) -> Option<&Value> {
        self.members()?.get(name)
    }

    /// An object with all of them.
    pub fn to_value(&self) -> Value {
        self.members().cloned().unwrap_or_default().into()
    }

    /// The name of the first claim that is not as `required`. A claim must equal what is required of it,
    /// or be a list that has that. A required list or object asks for each of its parts.
    pub fn first_unmet<'a>(&self, required: &'a Map<String, Value>) -> Option<&'a str> {
        let is_met = |name: &str, wanted| match self.get(name) {
            Some(given) if LISTS_OF_WORDS.contains(&name) => has(&words(given), &words(wanted)),
            given => given.is_some_and(|given| has(given, wanted)),
        };
        required.iter().find(|(name, wanted)| !is_met(name, wanted)).map(|(name, _)| &**name)
    }

    /// Zero bytes if there are none.
    #[doc(hidden)]
    pub fn json(&self) -> &str {
        self.0.as_ref().map_or("", |it| &it.json)
    }

    #[doc(hidden)]
    pub fn of_json(json: String) -> Self {
        Self((!json.is_empty()).then(|| Text { json, members: OnceLock::new() }.into()))
    }

    fn members(&self) -> Option<&Map<String, Value>> {
        let Text { json, members } = self.0.as_deref()?;
        Some(members.get_or_init(|| serde_json::from_str(json).unwrap_or_default()))
    }
}

/// Text with no word stays as it is, since an empty list would ask for nothing.
fn words(value: &Value) -> Value {
    match value {
        Value::String(text) if !text.trim().is_empty() => text.split_whitespace().collect(),
        Value::Array(all) => (all.iter())
            .flat_map(|it| match words(it) {
                Value::Array(words) if it.is_string() => words,
                _ => vec![it.clone()],
            })
            .collect(),
        other => other.clone(),
    }
}

/// `2.0` is `2`, as far as a float holds each integer exactly.
fn is_same_number(one: &Number, other: &Number) -> bool {
    const EXACT_BELOW: f64 = (1_u64 << 53) as f64;
    let exact = |number: &Number| number.as_f64().filter(|it| it.abs() < EXACT_BELOW);
    one == other || exact(one).is_some_and(|it| Some(it) == exact(other))
}

fn has(given: &Value, wanted: &Value) -> bool {
    match (given, wanted) {
        (_, Value::Array(all)) => all.iter().all(|wanted| has(given, wanted)),
        (Value::Array(items), _) => items.iter().any(|item| !item.is_array() && has(item, wanted)),
        (_, Value::Object(all)) => {
            all.iter().all(|(name, wanted)| given.get(name).is_some_and(|it| has(it, wanted)))
        }
        (Value::Number(given), Value::Number(wanted)) => is_same_number(given, wanted),
        _ => given == wanted,
    }
}

/// Reads what a method or a route requires. One with an empty part is refused, since any value would meet that.
pub fn requirement(required: Value) -> Result<Map<String, Value>, &'static str> {
    fn asks_something(wanted: &Value) -> bool {
        match wanted {
            Value::Null => false,
            Value::Array(all) => !all.is_empty() && all.iter().all(asks_something),
            Value::Object(all) => !all.is_empty() && all.values().all(asks_something),
            _ => true,
        }
    }
    match (asks_something(&required), required) {
        (true, Value::Object(required)) => Ok(required),
        _ => {
            Err("`claims` gives a value for each name, and has no null and no empty list or object")
        }
    }
}

impl From<Map<String, Value>> for Claims {
    fn from(members: Map<String, Value>) -> Self {
        let json = (!members.is_empty()).then(|| Value::Object(members).to_string());
        Self::of_json(json.unwrap_or_default())
    }
}

impl PartialEq for Claims {
    fn eq(&self, other: &Self) -> bool {
        self.json() == other.json()
    }
}

impl Eq for Claims {}

impl Hash for Claims {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.json().hash(state);
    }
}

/// Shows no value, since those are personal and this may be logged.
impl fmt::Debug for Claims {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Claims({} bytes)", self.json().len())
    }
}

impl Serialize for Claims {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.json())
    }
}

impl<'de> Deserialize<'de> for Claims {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer).map(Self::of_json)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_claim_is_met_by_its_value_or_by_a_list_that_has_it_and_by_nothing_like_it() {
        let given = json!({
            "verified": true, "roles": ["gate", "bar"], "realm": {"roles": ["staff"]},
            "scope": "seats:read seats:hold", "title": "not staff", "asked": [["gate"]],
            "scp": ["read", "hold"], "level": 2.0, "id": 9007199254740993_u64,
        });
        let claims = Claims::from(given.as_object().unwrap().clone());
        let meets = |it: &Value| claims.first_unmet(&requirement(it.clone()).unwrap()).is_none();
        for met in [
            json!({"verified": true, "roles": "gate"}),
            json!({"roles": ["bar", "gate"]}),
            json!({"realm": {"roles": "staff"}}),
            json!({"scope": "seats:hold"}),
            json!({"scope": "seats:hold  seats:read", "scp": "hold read"}),
            json!({"scope": ["seats:read seats:hold"]}),
            json!({"level": 2}),
        ] {
            assert!(meets(&met), "{met}");
            assert!(Claims::none().first_unmet(met.as_object().unwrap()).is_some());
        }
        for unmet in [
            json!({"verified": "true"}),
            json!({"verified": true, "banned": false}),
            json!({"roles": ["gate", "office"]}),
            json!({"realm": "staff"}),
            json!({"scope": "seats"}),
            json!({"scope": "seats:read seats:sell"}),
            json!({"scope": " "}),
            json!({"level": 2.5}),
            json!({"id": 9007199254740992.0}),
            json!({"title": "staff"}),
            json!({"asked": "gate"}),
        ] {
            assert!(!meets(&unmet), "{unmet}");
        }
        for empty in [json!({}), json!({"roles": []}), json!({"a": {"b": null}}), json!("gate")] {
            assert!(requirement(empty).is_err());
        }
    }
}
