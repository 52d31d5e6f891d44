//! Follows a JSON schema down through a value, to find the members that its type does not read.
//!
//! It is for values of which the cluster's record may not list every member: waiting work, and rows that a
//! type with no schema once wrote. It picks each variant as serde does.

use std::collections::BTreeSet;
use std::ptr;

use serde_json::{Map, Value};

use super::MAX_ALIKE;
use super::schema::{ALIASES, TypeSchema, items};
use crate::opaque::OPAQUE;

/// A member that the type would drop.
pub struct Stray {
    /// As `roost retire` names it, from the root of the value, and with a dot at its start.
    pub path: String,
    pub name: String,
    pub is_null: bool,
    /// Stands for the names of all the members of the object that holds it.
    pub form: String,
    /// Without it the value may mean something else: a default may be this member under a new name, or a
    /// strict variant may have been passed over because of it.
    pub may_mislead: bool,
    address: *const Value,
}

/// A member that the type writes and never reads is no stray.
pub fn strays(read: &TypeSchema, written: &TypeSchema, value: &Value) -> Vec<Stray> {
    let Findings { mut strays, may_mislead, .. } = Walk::over(read, value);
    if !strays.is_empty() {
        let written = BTreeSet::from_iter(Walk::over(written, value).named);
        strays.retain(|it| !written.contains(&it.address));
        strays.iter_mut().for_each(|it| it.may_mislead = may_mislead);
    }
    strays
}

struct Walk<'a> {
    whole: &'a TypeSchema,
    /// The definitions that have been entered, each with its path. A recursion goes on under that path.
    within: Vec<(&'a Value, String)>,
}

#[derive(Default)]
struct Findings {
    strays: Vec<Stray>,
    /// The members that the schema lists, at any depth.
    named: Vec<*const Value>,
    is_unreadable: bool,
    /// A strict struct has an unknown member.
    is_denied: bool,
    may_mislead: bool,
}

/// What the parts of a schema make of one object between them, as those of flattened structs do.
#[derive(Clone, Default)]
struct Reading<'v> {
    /// The object's path, if some part says that it is an object.
    path: Option<String>,
    is_strict: bool,
    takes_any: bool,
    names: BTreeSet<&'v str>,
}

impl Findings {
    fn add(&mut self, other: Self) {
        self.strays.extend(other.strays);
        self.named.extend(other.named);
        self.is_unreadable |= other.is_unreadable;
        self.is_denied |= other.is_denied;
        self.may_mislead |= other.may_mislead;
    }
}

impl<'a> Walk<'a> {
    fn over(whole: &'a TypeSchema, value: &Value) -> Findings {
        let mut found = Findings::default();
        Self { whole, within: Vec::new() }.value(&whole.root, value, "", &mut found);
        found
    }

    fn value(&mut self, schema: &'a Value, value: &Value, path: &str, found: &mut Findings) {
        let mut reading = Reading::default();
        self.part(schema, value, path, &mut reading, found);
        let mut form = None;
        for (name, member) in reading.unread(value) {
            let siblings =
                || super::returns::form(value.as_object().into_iter().flat_map(Map::keys));
            found.is_denied |= reading.is_strict;
            found.strays.push(Stray {
                path: format!("{}.{name}", reading.path.as_deref().unwrap_or(path)),
                name: name.clone(),
                is_null: member.is_null(),
                form: form.get_or_insert_with(siblings).clone(),
                may_mislead: false,
                address: member,
            });
        }
    }

    fn part<'v>(
        &mut self,
        schema: &'a Value,
        value: &'v Value,
        path: &str,
        reading: &mut Reading<'v>,
        found: &mut Findings,
    ) {
        found.is_unreadable |= !is_of_its_kind(schema, value);
        reading.takes_any |= schema[OPAQUE] == true;
        match value {
            Value::Array(values) => self.array(schema, values, path, found),
            Value::Object(members) if allows(schema, "object") => {
                self.object(schema, members, path, reading, found)
            }
            _ => {}
        }
        if let Some((_, definition)) =
            schema["$ref"].as_str().and_then(|it| self.whole.definition(it))
        {
            let outer = self.within.iter().find(|(it, _)| ptr::eq(*it, definition));
            let path = outer.map_or(path, |(_, path)| path).to_owned();
            self.within.push((definition, path.clone()));
            self.part(definition, value, &path, reading, found);
            self.within.pop();
        }
        for part in items(&schema["allOf"]) {
            self.part(part, value, path, reading, found);
        }
        if let Some(variants) = schema["oneOf"].as_array() {
            match variants.iter().find(|it| has_its_tag(it, value)) {
                Some(variant) => self.part(variant, value, path, reading, found),
                None => (found.is_unreadable, reading.takes_any) = (true, true),
            }
        }
        if let Some(variants) = schema["anyOf"].as_array() {
            self.untagged(variants, value, path, reading, found);
        }
        // Beside an enum, a flattened map gets only what the variant leaves.
        if let Some(entry) = schema.get("unevaluatedProperties").filter(|&it| it != false) {
            reading.takes_any = true;
            for (name, member) in value.as_object().into_iter().flatten() {
                if !reading.names.contains(&name[..]) {
                    self.value(entry, member, &format!("{path}.*"), found);
                }
            }
        }
    }

    /// Takes the first variant that reads the value. If none does, as when the value of an option has a
    /// conversion that its schema does not show, it takes the first of the right kind.
    fn untagged<'v>(
        &mut self,
        variants: &'a [Value],
        value: &'v Value,
        path: &str,
        reading: &mut Reading<'v>,
        found: &mut Findings,
    ) {
        let mut chosen = None;
        for variant in variants.iter().filter(|it| is_of_its_kind(it, value)) {
            let (mut with_it, mut trial) = (reading.clone(), Findings::default());
            self.part(variant, value, path, &mut with_it, &mut trial);
            trial.is_denied |=
                with_it.is_strict && !reading.is_strict && with_it.unread(value).next().is_some();
            found.may_mislead |= trial.is_denied && !trial.is_unreadable;
            let reads_it = !trial.is_unreadable && !trial.is_denied;
            if reads_it
                || chosen.as_ref().is_none_or(|(_, first): &(_, Findings)| {
                    first.is_unreadable && !trial.is_unreadable
                })
            {
                chosen = Some((with_it, trial));
            }
            if reads_it {
                break;
            }
        }
        found.is_unreadable |= chosen.is_none();
        if let Some((with_it, trial)) = chosen {
            *reading = with_it;
            found.add(trial);
        }
    }

    fn array(&mut self, schema: &'a Value, values: &[Value], path: &str, found: &mut Findings) {
        let (listed, length) =
            (items(&schema["prefixItems"]), super::schema::length_as_tuple(schema));
        found.is_unreadable |= length.is_some_and(|it| it != values.len());
        let are_alike = length > Some(MAX_ALIKE) && listed.iter().all(|it| *it == listed[0]);
        for (nth, value) in values.iter().enumerate() {
            let item = listed.get(nth).unwrap_or(&schema["items"]);
            match length {
                Some(_) => self.value(
                    item,
                    value,
                    &format!("{path}.{}", if are_alike { 0 } else { nth }),
                    found,
                ),
                None => self.value(item, value, path, found),
            }
        }
    }

    fn object<'v>(
        &mut self,
        schema: &'a Value,
        members: &'v Map<String, Value>,
        path: &str,
        reading: &mut Reading<'v>,
        found: &mut Findings,
    ) {
        reading.path.get_or_insert_with(|| path.into());
        reading.is_strict |= super::schema::is_strict(schema);
        for (name, listed) in schema["properties"].as_object().into_iter().flatten() {
            let aliases = items(&listed[ALIASES]).iter().filter_map(Value::as_str);
            let Some((given, member)) =
                [&name[..]].into_iter().chain(aliases).find_map(|it| members.get_key_value(it))
            else {
                found.may_mislead = true;
                found.is_unreadable |= items(&schema["required"]).iter().any(|it| it == name);
                continue;
            };
            reading.names.insert(given);
            found.named.push(member);
            self.value(listed, member, &format!("{path}.{name}"), found);
        }
        if let Some(entry) = super::schema::entry_of(schema) {
            reading.takes_any = true;
            let path =
                format!("{path}{}", if schema["properties"].is_object() { ".*" } else { "" });
            for (_, value) in members.iter().filter(|(key, _)| !reading.names.contains(&key[..])) {
                self.value(entry, value, &path, found);
            }
        }
    }
}

impl Reading<'_> {
    fn unread<'v>(&self, value: &'v Value) -> impl Iterator<Item = (&'v String, &'v Value)> {
        let members = value.as_object().filter(|_| self.path.is_some() && !self.takes_any);
        members.into_iter().flatten().filter(|(name, _)| !self.names.contains(&name[..]))
    }
}

fn allows(schema: &Value, kind: &str) -> bool {
    schema["type"] == kind || items(&schema["type"]).iter().any(|it| it == kind)
}

/// It does not look inside the value.
fn is_of_its_kind(schema: &Value, value: &Value) -> bool {
    let is_allowed = match value {
        Value::Null => allows(schema, "null"),
        Value::Bool(_) => allows(schema, "boolean"),
        Value::Number(number) => {
            let [size, least, most] =
                [value, &schema["minimum"], &schema["maximum"]].map(Value::as_f64);
            let is_in_range = least <= size && size <= most.or(size);
            allows(schema, "number") || allows(schema, "integer") && !number.is_f64() && is_in_range
        }
        Value::String(_) => allows(schema, "string"),
        Value::Array(_) => allows(schema, "array"),
        Value::Object(_) => allows(schema, "object"),
    };
    (is_allowed || schema.get("type").is_none())
        && schema.get("const").is_none_or(|it| it == value)
        && schema["enum"].as_array().is_none_or(|words| words.contains(value))
}

/// A variant is a word, has a word in its tag, or is named by the member that holds its data.
fn has_its_tag(variant: &Value, value: &Value) -> bool {
    let members = variant["properties"].as_object().into_iter().flatten();
    let mut tags = members.filter_map(|(name, it)| Some((name, it.get("const")?))).peekable();
    let mut required = items(&variant["required"]).iter().filter_map(Value::as_str);
    is_of_its_kind(variant, value)
        && match tags.peek() {
            Some(_) => tags.all(|(name, word)| value[name] == *word),
            None => required.all(|name| value.get(name).is_some()),
        }
}

#[cfg(test)]
#[expect(dead_code, reason = "only the types' schemas are used")]
mod tests {
    use std::collections::BTreeMap;

    use schemars::JsonSchema;
    use serde_json::json;

    use super::*;
    use crate::Opaque;
    use crate::shape::Grain;

    fn paths<T: JsonSchema>(value: Value) -> Vec<String> {
        let (read, written) =
            (TypeSchema::read_by::<T>(Grain::Detail), TypeSchema::written_by::<T>());
        strays(&read, &written, &value).into_iter().map(|it| it.path).collect()
    }

    #[derive(JsonSchema)]
    struct Seat {
        row: u8,
    }

    #[derive(JsonSchema)]
    enum Stage {
        Free,
        Held(Seat),
    }

    #[derive(JsonSchema)]
    #[serde(tag = "way")]
    enum Payment {
        Card(Seat),
        Cash,
    }

    #[test]
    fn flattened_parts_share_their_object() {
        #[derive(JsonSchema)]
        struct Both {
            #[serde(flatten)]
            stage: Stage,
            #[serde(flatten)]
            payment: Option<Payment>,
        }

        #[derive(JsonSchema)]
        struct Open {
            #[serde(flatten)]
            payment: Payment,
            #[serde(flatten)]
            rest: BTreeMap<String, u8>,
        }

        let both = json!({"Held": {"row": 1, "a": 1}, "way": "Card", "row": 2, "b": 1});
        assert_eq!(paths::<Both>(both), [".Held.a", ".b"]);
        assert_eq!(paths::<Both>(json!({"Held": {"row": 1}, "row": 2})), [".row"]);
        assert_eq!(paths::<Open>(json!({"way": "Cash", "tip": 1})), [""; 0]);
    }

    #[test]
    fn an_untagged_enum_is_its_first_variant_that_can_hold_the_value() {
        #[derive(JsonSchema)]
        #[serde(untagged)]
        enum Place {
            Near(Seat),
            Far { row: u32, gate: Opaque<Seat> },
        }

        let place = |row: u32| json!([{"row": row, "gate": {"any": 1}}]);
        assert_eq!(paths::<Vec<Place>>(place(1)), [".gate"]);
        assert_eq!(paths::<Vec<Place>>(place(300)), [""; 0]);
    }
}
