//! The shape of a type, from its JSON schema. Comments, titles and
//! the names of types are left out, so changing them changes no shape.

use std::any::type_name;
use std::cell::Cell;
use std::collections::BTreeMap;

use schemars::generate::SchemaSettings;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde_json::{Map, Value, json};

use super::{Grain, MAX_NESTING, Member, OTHER_MEMBERS, Shape};
use crate::opaque::OPAQUE;

/// The longest array that serde reads as a tuple.
const MAX_ARRAY_ITEMS: u64 = 32;

/// In detail, the keyword that marks any value. In a tagged variant, schemars shows that as no value.
const ANY: &str = "x-any";

/// In detail, the keyword that lists a member's aliases.
pub const ALIASES: &str = "x-aliases";

/// In detail, the keyword that lists the aliases of an enum's `#[serde(other)]` variant.
const ALIASES_OF_OTHER: &str = "x-aliases-of-other";

/// In detail, the keyword that says what the keys of each map in a member are.
const KEYS: &str = "x-keys";

/// In detail, the keyword that marks `Json`.
const EXACT: &str = "x-exact";

/// In detail, the keyword that marks a type with a flattened option which is never read as `None`.
const ALWAYS_SOME: &str = "x-always-some";

/// Details are not stored nested, so they go on past a manifest's depth, for this many parts.
const MAX_DEEP_PARTS: usize = 4096;

/// A JSON schema, with all that it refers to.
pub(super) struct TypeSchema {
    pub root: Value,
    definitions: Map<String, Value>,
    /// A TypeScript type reads its rows whatever its bounds.
    is_of_rust: bool,
}

/// As a manifest has it.
pub fn shape_of<T: JsonSchema>() -> Shape {
    TypeSchema::read_by::<T>(Grain::Manifest).shape(Grain::Manifest)
}

/// Whether the type has a flattened option that is never read as `None`.
pub fn reads_none_as_some(generate: impl FnOnce(&mut SchemaGenerator) -> Value) -> bool {
    TypeSchema::generated(SchemaSettings::default(), Grain::Detail, generate).reads_none_as_some()
}

pub fn shape_of_result(generate: impl FnOnce(&mut SchemaGenerator) -> Value) -> Shape {
    let settings = SchemaSettings::default().for_serialize();
    TypeSchema::generated(settings, Grain::Detail, generate).shape(Grain::Detail)
}

impl TypeSchema {
    pub fn read_by<T: JsonSchema>(grain: Grain) -> Self {
        Self::of::<T>(SchemaSettings::default(), grain)
    }

    pub fn written_by<T: JsonSchema>() -> Self {
        Self::of::<T>(SchemaSettings::default().for_serialize(), Grain::Detail)
    }

    /// For a schema that refers to no other.
    pub fn alone(root: Value) -> Self {
        Self { root, definitions: Map::new(), is_of_rust: false }
    }

    fn of<T: JsonSchema>(settings: SchemaSettings, grain: Grain) -> Self {
        Self::generated(settings, grain, |generator| {
            let mut root = generator.subschema_for::<T>();
            with_keys::<T>(&mut root);
            root.to_value()
        })
    }

    fn generated(
        settings: SchemaSettings,
        grain: Grain,
        generate: impl FnOnce(&mut SchemaGenerator) -> Value,
    ) -> Self {
        let mut generator = settings.into_generator();
        IS_IN_DETAIL.set(grain == Grain::Detail);
        let root = generate(&mut generator);
        IS_IN_DETAIL.set(false);
        Self { root, definitions: generator.definitions().clone(), is_of_rust: true }
    }

    pub fn shape(&self, grain: Grain) -> Shape {
        let deep_parts_left = if grain == Grain::Manifest { 0 } else { MAX_DEEP_PARTS };
        Reader { grain, whole: self, within: Vec::new(), depth: 0, deep_parts_left }
            .read(&self.root)
    }

    /// Whether an enum with that variant has the word as an alias of its `#[serde(other)]`. Both are JSON.
    pub fn has_alias_of_other(&self, word: &str, variant: &str) -> bool {
        let Ok(word) = serde_json::from_str(word) else { return false };
        self.definitions.values().any(|it| {
            items(&it[ALIASES_OF_OTHER]).contains(&word) && it.to_string().contains(variant)
        })
    }

    pub fn reads_none_as_some(&self) -> bool {
        fn is_marked(schema: &Value) -> bool {
            let mut parts =
                schema.as_object().into_iter().flat_map(Map::values).chain(items(schema));
            schema[ALWAYS_SOME] == true || parts.any(is_marked)
        }
        self.definitions.values().chain([&self.root]).any(is_marked)
    }

    /// With its name.
    pub fn definition(&self, reference: &str) -> Option<(&String, &Value)> {
        let name = reference.rsplit('/').next().unwrap_or_default();
        let name = percent_encoding::percent_decode_str(name).decode_utf8_lossy();
        self.definitions.get_key_value(&name.replace("~1", "/").replace("~0", "~"))
    }
}

thread_local! {
    /// A transform is told nothing of what its schema is for.
    static IS_IN_DETAIL: Cell<bool> = const { Cell::new(false) };
}

/// `#[data]` applies this to each enum. schemars shows a map's keys only if they are one plain list
/// of words, and a comment on any variant splits that list. Other schemas keep their comments.
pub fn list_words_together(schema: &mut Schema) {
    let Some(variants) = schema.get("oneOf").filter(|_| IS_IN_DETAIL.get()).map(items) else {
        return;
    };
    if variants.iter().all(|variant| variant["type"] == "string") {
        let words = variants.iter().flat_map(|it| items(&it["enum"]).iter().chain(it.get("const")));
        *schema = schemars::json_schema!({"type": "string", "enum": json!(Vec::from_iter(words))});
    }
}

/// `#[data]` applies this to a member for each of its aliases, which schemars leaves out.
pub fn with_alias(alias: &'static str) -> impl FnMut(&mut Schema) {
    listing_under(ALIASES, alias)
}

/// `#[data]` applies this to an enum for each alias of its `#[serde(other)]` variant.
pub fn with_alias_of_other(alias: &'static str) -> impl FnMut(&mut Schema) {
    listing_under(ALIASES_OF_OTHER, alias)
}

fn listing_under(keyword: &'static str, alias: &'static str) -> impl FnMut(&mut Schema) {
    move |schema| {
        if IS_IN_DETAIL.get() {
            let known = schema.get(keyword).map_or(&[][..], items);
            schema.insert(keyword.into(), [known, &[alias.into()]].concat().into());
        }
    }
}

/// `#[data]` applies this to a member of type `T`. schemars has one pattern for integer keys of any width,
/// so the widths are taken from the type's name. A key that wraps an integer shows none.
pub fn with_keys<T: ?Sized>(schema: &mut Schema) {
    let width = |arguments: &str| match arguments.split(',').next()?.split_at_checked(1)? {
        (sign @ ("u" | "i"), bits @ ("8" | "16" | "32" | "64" | "128" | "size")) => {
            Some(format!("{}int{}", sign.trim_matches('i'), bits.replace("size", "64")))
        }
        _ => None,
    };
    let widths = Vec::from_iter(type_name::<T>().split("Map<").skip(1).filter_map(width));
    if IS_IN_DETAIL.get() && !widths.is_empty() {
        schema.insert(KEYS.into(), json!(widths));
    }
}

/// `#[data]` applies this to each variant that holds one unnamed `T`.
pub fn mark_if_any<T: ?Sized>(schema: &mut Schema) {
    let is_any = [type_name::<Value>(), type_name::<Box<Value>>()].contains(&type_name::<T>());
    let members = schema.get("properties").and_then(Value::as_object);
    let shows_only_its_tag =
        members.is_some_and(|it| it.values().all(|it| it["const"].is_string()));
    if IS_IN_DETAIL.get() && is_any && shows_only_its_tag {
        schema.insert(ANY.into(), true.into());
    }
}

/// `#[data]` applies this to a type for each flattened member, whose type is `T`.
pub fn mark_if_always_some<T: JsonSchema>(schema: &mut Schema) {
    if !IS_IN_DETAIL.get() {
        return;
    }
    // This is made without details, so a type that contains itself does not come back here.
    let shape = shape_of::<T>();
    IS_IN_DETAIL.set(true);
    let is_always_some = match &shape {
        Shape::Option(inner) => needs_no_member(inner),
        // A schema does not tell these from their options.
        Shape::Any | Shape::Null => type_name::<T>().contains("core::option::Option<"),
        _ => false,
    };
    if is_always_some {
        schema.insert(ALWAYS_SOME.into(), true.into());
    }
}

/// Whether the type can be flattened into an object that has nothing for it.
fn needs_no_member(shape: &Shape) -> bool {
    match shape {
        Shape::Struct(members) => members.values().all(|it| !it.required),
        Shape::Enum { variants, .. } => {
            shape.is_untagged()
                && variants.values().any(|it| *it != Shape::Null && needs_no_member(it))
        }
        Shape::Map { .. } | Shape::Any | Shape::Null | Shape::Option(_) => true,
        _ => false,
    }
}

pub fn schema_of_exact_json() -> Schema {
    if IS_IN_DETAIL.get() { schemars::json_schema!({EXACT: true}) } else { true.into() }
}

fn add_hidden_map(shape: &mut Shape, entry: &Shape) {
    match shape {
        Shape::Struct(members) => {
            let map = Member { is_hidden_map: true, ..Member::new(false, entry.clone()) };
            members.entry(OTHER_MEMBERS.into()).or_insert(map);
        }
        Shape::Enum { variants, .. } => {
            variants.values_mut().for_each(|it| add_hidden_map(it, entry))
        }
        _ => {}
    }
}

/// Those of each map that is reached without passing a member, which tells of its own.
fn integer_keys_in(shape: &mut Shape) -> Vec<&mut Option<String>> {
    match shape {
        Shape::Map { integer_keys, keys, value } => {
            integer_keys.then_some(keys).into_iter().chain(integer_keys_in(value)).collect()
        }
        Shape::Option(inner) | Shape::List { item: inner, .. } => integer_keys_in(inner),
        Shape::Tuple(items) => items.iter_mut().flat_map(integer_keys_in).collect(),
        _ => Vec::new(),
    }
}

struct Reader<'a> {
    grain: Grain,
    whole: &'a TypeSchema,
    /// The definitions that are being read, outermost first.
    within: Vec<&'a String>,
    /// Counts references too, so it runs about twice as fast as the nesting of types.
    depth: usize,
    deep_parts_left: usize,
}

impl Reader<'_> {
    /// A schema is all of its keywords at once, which is how flattened members come to be in it.
    fn read(&mut self, schema: &Value) -> Shape {
        if self.grain == Grain::Exactness && schema[EXACT] == true {
            return Shape::Narrowed { wide: Shape::Any.into(), values: "exact JSON".into() };
        }
        let is_deep = self.depth >= 2 * MAX_NESTING;
        if is_deep && self.deep_parts_left == 0 {
            return Shape::Unknown;
        }
        self.deep_parts_left -= usize::from(is_deep);
        self.depth += 1;
        let mut parts = Vec::from_iter(self.read_type(schema));
        parts.extend(schema["$ref"].as_str().map(|reference| self.follow(reference)));
        parts.extend(schema["oneOf"].as_array().map(|variants| self.read_tagged(variants)));
        parts.extend(schema["anyOf"].as_array().map(|choices| self.read_untagged(choices)));
        parts.extend(items(&schema["allOf"]).iter().map(|part| self.read(part)));
        parts.extend((schema[OPAQUE] == true).then_some(Shape::Unknown));
        let grain = self.grain;
        let mut shape = parts.into_iter().reduce(|a, b| join(a, b, grain)).unwrap_or(Shape::Any);
        // A flattened map beside an enum gets only what the variant leaves.
        let entry = schema.get("unevaluatedProperties").or(schema.get(ANY));
        if let Some(entry) = entry.filter(|&it| it != false && grain != Grain::Manifest) {
            add_hidden_map(&mut shape, &self.read(entry));
        }
        self.depth -= 1;
        if let Some(widths) = schema[KEYS].as_array()
            && let maps = integer_keys_in(&mut shape)
            && maps.len() == widths.len()
        {
            maps.into_iter()
                .zip(widths)
                .for_each(|(keys, it)| *keys = it.as_str().map(String::from));
        }
        shape
    }

    fn follow(&mut self, reference: &str) -> Shape {
        let Some((name, definition)) = self.whole.definition(reference) else {
            return Shape::Unknown;
        };
        if self.within.contains(&name) {
            return Shape::Recursive;
        }
        self.within.push(name);
        let shape = self.read(definition);
        self.within.pop();
        shape
    }

    fn read_type(&mut self, schema: &Value) -> Option<Shape> {
        let kinds: Vec<_> = match &schema["type"] {
            Value::String(kind) => vec![kind.as_str()],
            kinds => items(kinds).iter().filter_map(Value::as_str).collect(),
        };
        let mut shape = match kinds.iter().find(|&&kind| kind != "null") {
            None => return (!kinds.is_empty()).then_some(Shape::Null),
            Some(&"boolean") => Shape::Bool,
            Some(&"string") => read_text(schema),
            Some(&"array") => self.read_array(schema),
            Some(&"object") => self.read_object(schema),
            Some(number) => Shape::Number(match schema["format"].as_str().unwrap_or(number) {
                machine_word @ ("int" | "uint") => format!("{machine_word}64"),
                format => format.into(),
            }),
        };
        if let Some(values) = self.narrowing_of(schema, &shape) {
            shape = Shape::Narrowed { wide: shape.into(), values };
        }
        Some(if kinds.contains(&"null") { Shape::Option(shape.into()) } else { shape })
    }

    /// Only the limits that standard types show. Others come from attributes that serde does not enforce.
    fn narrowing_of(&self, schema: &Value, wide: &Shape) -> Option<String> {
        match wide {
            _ if self.grain == Grain::Manifest || !self.whole.is_of_rust => None,
            Shape::Number(_) if schema["minimum"] == 1 || schema["not"]["const"] == 0 => {
                Some("a number other than 0".into())
            }
            Shape::Text if schema["minLength"] == 1 && schema["maxLength"] == 1 => {
                Some("one character".into())
            }
            Shape::Text => schema["format"].as_str().map(|it| format!("text of the format `{it}`")),
            _ => None,
        }
    }

    fn read_array(&mut self, schema: &Value) -> Shape {
        if let Some(items) = schema["prefixItems"].as_array() {
            return Shape::Tuple(items.iter().map(|item| self.read(item)).collect());
        }
        let item = self.read(&schema["items"]);
        match length_as_tuple(schema) {
            Some(length) => Shape::Tuple(vec![item; length]),
            _ => Shape::List { item: item.into(), unique: Some(schema["uniqueItems"] == true) },
        }
    }

    fn read_object(&mut self, schema: &Value) -> Shape {
        let in_detail = self.grain != Grain::Manifest;
        let pattern = schema["patternProperties"].as_object().and_then(|it| it.iter().next());
        let entry = entry_of(schema);
        let properties = schema["properties"].as_object();
        if let (None, Some(value)) = (properties, entry) {
            let value = self.read(value).into();
            return Shape::Map { integer_keys: pattern.is_some(), keys: None, value };
        }
        let is_strict = is_strict(schema);
        let members = properties.into_iter().flatten().map(|(name, member)| {
            let required = items(&schema["required"]).iter().any(|it| it == name);
            let has_default = in_detail && !member["default"].is_null();
            let (shape, is_in_strict) = (self.read(member), in_detail && is_strict);
            let aliases = items(&member[ALIASES]).iter().filter_map(Value::as_str);
            let aliases = aliases.map(String::from).collect();
            let plain = Member::new(required, shape);
            (name.clone(), Member { has_default, is_in_strict, aliases, ..plain })
        });
        let mut members: BTreeMap<_, _> = members.collect();
        if let Some(value) = entry.filter(|_| in_detail) {
            members.insert(OTHER_MEMBERS.into(), Member::new(false, self.read(value)));
        }
        Shape::Struct(members)
    }

    fn read_tagged(&mut self, schemas: &[Value]) -> Shape {
        let mut variants = BTreeMap::new();
        for (position, schema) in schemas.iter().enumerate() {
            match self.read(schema) {
                // Variants with neither data nor a comment are listed together.
                Shape::Enum { variants: words, .. } if schema["enum"].is_array() => {
                    variants.extend(words);
                }
                variant => {
                    let name = variant_name(&variant).unwrap_or_else(|| position.to_string());
                    variants.insert(name, variant);
                }
            }
        }
        Shape::Enum { variants, flattened: false }
    }

    fn read_untagged(&mut self, schemas: &[Value]) -> Shape {
        let mut choices: Vec<_> = schemas.iter().map(|choice| self.read(choice)).collect();
        let is_optional = choices.pop_if(|last| *last == Shape::Null).is_some();
        let shape = if choices.len() == 1 {
            choices.remove(0)
        } else {
            let variants = (0..).map(|position: u32| position.to_string()).zip(choices).collect();
            Shape::Enum { variants, flattened: false }
        };
        if is_optional { Shape::Option(shape.into()) } else { shape }
    }
}

pub(super) fn length_as_tuple(schema: &Value) -> Option<usize> {
    let fixed =
        schema["maxItems"].as_u64().filter(|&it| it <= MAX_ARRAY_ITEMS && schema["minItems"] == it);
    schema["prefixItems"].as_array().map(Vec::len).or(fixed.map(|it| it as usize))
}

/// The schema of a map's values.
pub(super) fn entry_of(schema: &Value) -> Option<&Value> {
    let by_pattern = schema["patternProperties"].as_object().and_then(|it| it.values().next());
    by_pattern.or(schema.get("additionalProperties").filter(|&it| it != false))
}

pub(super) fn is_strict(schema: &Value) -> bool {
    schema["additionalProperties"] == false || schema["unevaluatedProperties"] == false
}

pub(super) fn items(list: &Value) -> &[Value] {
    list.as_array().map_or(&[], Vec::as_slice)
}

fn read_text(schema: &Value) -> Shape {
    let word = |word: &str| Shape::Word(word.into());
    let Some(words) = schema["enum"].as_array() else {
        return schema["const"].as_str().map_or(Shape::Text, word);
    };
    let variants = words.iter().filter_map(Value::as_str).map(|it| (it.into(), word(it)));
    Shape::Enum { variants: variants.collect(), flattened: false }
}

/// The variant itself if it is a word, the word in its tag, or the member that holds its data.
fn variant_name(variant: &Shape) -> Option<String> {
    let word =
        |shape: &Shape| if let Shape::Word(word) = shape { Some(word.clone()) } else { None };
    let Shape::Struct(members) = variant else { return word(variant) };
    let tag = members.values().find_map(|member| word(&member.shape));
    tag.or_else(|| members.keys().next().cloned())
}

/// The shape of one JSON object that holds both.
fn join(one: Shape, other: Shape, grain: Grain) -> Shape {
    match (one, other) {
        (Shape::Any, shape) | (shape, Shape::Any) => shape,
        (Shape::Struct(mut members), Shape::Struct(more)) => {
            members.extend(more);
            Shape::Struct(members)
        }
        (Shape::Enum { variants, .. }, rest) | (rest, Shape::Enum { variants, .. }) => {
            let variants =
                variants.into_iter().map(|(name, it)| (name, join(it, rest.clone(), grain)));
            Shape::Enum { variants: variants.collect(), flattened: true }
        }
        (Shape::Struct(none), shape) | (shape, Shape::Struct(none)) if none.is_empty() => shape,
        (mut members @ Shape::Struct(_), rest) | (rest, mut members @ Shape::Struct(_)) => {
            if let (Shape::Map { value, .. }, Grain::Detail | Grain::Exactness) = (rest, grain) {
                add_hidden_map(&mut members, &value);
            }
            members
        }
        _ => Shape::Unknown,
    }
}
