//! The shape of a type that has no JSON schema, found by asking it to deserialize itself.
//!
//! Each probe leads the type to one place inside it, and ends with an error that says what the
//! type asked for there. A type that reads whatever comes, such as an untagged or internally tagged
//! enum or a struct with a flattened member, does not say, and that part is [`Shape::Unknown`].

use std::any::type_name;
use std::fmt::Display;
use std::panic::catch_unwind;

use serde::de::value::{MapDeserializer, SeqDeserializer};
use serde::de::{DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error};
use serde::de::{IntoDeserializer, VariantAccess, Visitor};
use serde_json::{Value, json};

use super::{Grain, MAX_NESTING, Member, Shape};

pub(super) fn shape_of<T: DeserializeOwned>(grain: Grain) -> Shape {
    // A conversion of the type's own may panic at a value that the probe has made up.
    let ask = |path: &[Step]| {
        let asked = catch_unwind(|| T::deserialize(Probe::Along(path)).err());
        asked.ok().flatten().unwrap_or(Found::Nothing)
    };
    Search { grain, ask: &ask, path: Vec::new(), within: Vec::new() }.shape()
}

#[derive(Clone)]
enum Step {
    /// Into an option's value or a list's item.
    Inside,
    /// To the item of a tuple that follows these.
    After(Vec<Value>),
    /// To the value of a member, a variant or an entry of a map.
    Named(&'static str),
    Key,
    /// Offers this value, and goes no further.
    Offer(Value),
}

/// What a type asked for. What has several parts names the asker, to spot recursion.
#[derive(Debug, thiserror::Error)]
#[error("a probe has ended")]
enum Found {
    Nothing,
    Plain(Shape),
    Option,
    List,
    Tuple(&'static str, usize),
    Map,
    Struct(&'static str, &'static [&'static str]),
    Enum(&'static str, &'static [&'static str]),
    /// The complaint about an offered value.
    Objection(String),
}

impl Error for Found {
    fn custom<T: Display>(_: T) -> Self {
        Self::Nothing
    }
}

struct Search<'a> {
    grain: Grain,
    ask: &'a dyn Fn(&[Step]) -> Found,
    path: Vec<Step>,
    within: Vec<&'static str>,
}

impl Search<'_> {
    fn shape(&mut self) -> Shape {
        match (self.ask)(&self.path) {
            _ if self.path.len() >= MAX_NESTING => Shape::Unknown,
            Found::Nothing | Found::Objection(_) => Shape::Unknown,
            Found::Plain(shape) => shape,
            Found::Option => Shape::Option(self.shape_at(Step::Inside).into()),
            Found::List => Shape::List { item: self.shape_at(Step::Inside).into(), unique: None },
            Found::Map => self.map(),
            Found::Tuple(asker, _) | Found::Struct(asker, _) | Found::Enum(asker, _)
                if self.within.contains(&asker) =>
            {
                Shape::Recursive
            }
            Found::Tuple(asker, length) => self.tuple(asker, length),
            Found::Struct(asker, names) => {
                let members = self.parts(asker, names);
                self.struct_of(members)
            }
            Found::Enum(asker, names) => {
                let variants =
                    self.parts(asker, names).into_iter().map(|(name, data)| match data {
                        Shape::Word(_) => (name.clone(), Shape::Word(name)),
                        shape => {
                            let member = Member::new(true, shape);
                            (name.clone(), Shape::Struct([(name, member)].into()))
                        }
                    });
                Shape::Enum { variants: variants.collect(), flattened: false }
            }
        }
    }

    fn shape_at(&mut self, step: Step) -> Shape {
        self.path.push(step);
        let shape = self.shape();
        self.path.pop();
        shape
    }

    fn map(&mut self) -> Shape {
        let (key, in_detail) = (self.shape_at(Step::Key), self.grain == Grain::Detail);
        match key {
            Shape::Text | Shape::Number(_) => {}
            Shape::Enum { .. } | Shape::Bool if in_detail => {}
            _ => return Shape::Unknown,
        }
        Shape::Map {
            integer_keys: matches!(key, Shape::Number(_)),
            keys: (in_detail && key != Shape::Text).then(|| key.to_string()),
            value: self.shape_at(Step::After(vec![sample(&key)])).into(),
        }
    }

    fn tuple(&mut self, asker: &'static str, length: usize) -> Shape {
        self.within.push(asker);
        let mut items = Vec::new();
        // Each probe must pass all the earlier items, which in a grid takes minutes.
        if self.grain == Grain::Detail && asker.split('<').next().is_some_and(is_array_visitor) {
            items = vec![self.shape_at(Step::After(Vec::new())); length];
        }
        while items.len() < length {
            items.push(self.shape_at(Step::After(items.iter().map(sample).collect())));
        }
        self.within.pop();
        Shape::Tuple(items)
    }

    fn parts(&mut self, asker: &'static str, names: &[&'static str]) -> Vec<(String, Shape)> {
        self.within.push(asker);
        let parts = names.iter().map(|&name| (name.into(), self.shape_at(Step::Named(name))));
        let parts = parts.collect();
        self.within.pop();
        parts
    }

    /// A member is required if the type misses it when it is offered all the others.
    fn struct_of(&self, members: Vec<(String, Shape)>) -> Shape {
        let member = |(name, shape): &(String, Shape)| {
            let others = members.iter().filter(|(other, _)| other != name);
            let offer = others.map(|(other, shape)| (other.clone(), sample(shape))).collect();
            let found = (self.ask)(&[&self.path[..], &[Step::Offer(offer)]].concat());
            let missed = format!("missing field `{name}`");
            let required = matches!(found, Found::Objection(why) if why == missed);
            (name.clone(), Member::new(required, shape.clone()))
        };
        Shape::Struct(members.iter().map(member).collect())
    }
}

/// If serde renames it, arrays are probed item by item again.
fn is_array_visitor(name: &str) -> bool {
    name.starts_with("serde") && name.ends_with("::ArrayVisitor")
}

/// A value that a type of this shape most likely accepts.
fn sample(shape: &Shape) -> Value {
    match shape {
        Shape::Bool => json!(false),
        Shape::Number(_) => json!(1),
        Shape::Text => json!("1"),
        Shape::Word(word) => json!(word),
        Shape::List { .. } => json!([]),
        Shape::Map { .. } => json!({}),
        Shape::Tuple(items) => items.iter().map(sample).collect(),
        Shape::Struct(members) => {
            members.iter().map(|(name, it)| (name, sample(&it.shape))).collect()
        }
        Shape::Enum { variants, .. } => variants.values().next().map(sample).unwrap_or_default(),
        _ => Value::Null,
    }
}

enum Probe<'a> {
    /// Follows the steps, and reports what it is asked for after the last.
    Along(&'a [Step]),
    /// Stands before the place that is probed.
    Filler(Value),
}

impl<'de> Probe<'_> {
    fn answer<V: Visitor<'de>>(self, asked: Found, visitor: V) -> Result<V::Value, Found> {
        let objection = |error: serde_json::Error| Found::Objection(error.to_string());
        let (step, rest) = match self {
            Self::Along([]) => return Err(asked),
            Self::Along([step, rest @ ..]) => (step, Self::Along(rest)),
            Self::Filler(value) => {
                return match asked {
                    Found::Option => value.deserialize_option(visitor),
                    Found::Enum(_, names) => value.deserialize_enum("", names, visitor),
                    _ => value.deserialize_any(visitor),
                }
                .map_err(objection);
            }
        };
        let entry = |key, value| MapDeserializer::new([(key, value)].into_iter());
        match (step, asked) {
            (Step::Inside, Found::Option) => visitor.visit_some(rest),
            (Step::Inside, _) => visitor.visit_seq(SeqDeserializer::new([rest].into_iter())),
            (Step::Key, _) => visitor.visit_map(entry(rest, Self::Along(&[]))),
            (Step::After(key), Found::Map) => {
                visitor.visit_map(entry(Self::Filler(key[0].clone()), rest))
            }
            (Step::After(earlier), _) => {
                let items = earlier.iter().cloned().map(Self::Filler).chain([rest]);
                visitor.visit_seq(SeqDeserializer::new(items))
            }
            (Step::Named(name), Found::Enum(..)) => visitor.visit_enum(Variant(name, rest)),
            (Step::Named(name), _) => visitor.visit_map(entry(Self::Filler(json!(name)), rest)),
            (Step::Offer(value), _) => match value.clone().deserialize_any(visitor) {
                Ok(_) => Err(Found::Nothing),
                Err(error) => Err(objection(error)),
            },
        }
    }
}

macro_rules! answers {
    ($($method:ident($($name:tt: $kind:ty),*) => $found:expr,)*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* visitor: V) -> Result<V::Value, Found> {
            self.answer($found, visitor)
        }
    )*};
}

fn number(format: &str) -> Found {
    Found::Plain(Shape::Number(format.into()))
}

type Names = &'static [&'static str];

impl<'de> Deserializer<'de> for Probe<'_> {
    type Error = Found;

    answers! {
        deserialize_any() => Found::Nothing,
        deserialize_ignored_any() => Found::Nothing,
        deserialize_identifier() => Found::Nothing,
        deserialize_bytes() => Found::Nothing,
        deserialize_byte_buf() => Found::Nothing,
        deserialize_bool() => Found::Plain(Shape::Bool),
        deserialize_u8() => number("uint8"),
        deserialize_u16() => number("uint16"),
        deserialize_u32() => number("uint32"),
        deserialize_u64() => number("uint64"),
        deserialize_u128() => number("uint128"),
        deserialize_i8() => number("int8"),
        deserialize_i16() => number("int16"),
        deserialize_i32() => number("int32"),
        deserialize_i64() => number("int64"),
        deserialize_i128() => number("int128"),
        deserialize_f32() => number("float"),
        deserialize_f64() => number("double"),
        deserialize_char() => Found::Plain(Shape::Text),
        deserialize_str() => Found::Plain(Shape::Text),
        deserialize_string() => Found::Plain(Shape::Text),
        deserialize_unit() => Found::Plain(Shape::Null),
        deserialize_unit_struct(_: &'static str) => Found::Plain(Shape::Null),
        deserialize_option() => Found::Option,
        deserialize_seq() => Found::List,
        deserialize_map() => Found::Map,
        deserialize_tuple(length: usize) => Found::Tuple(type_name::<V>(), length),
        deserialize_tuple_struct(_: &'static str, length: usize) => Found::Tuple(type_name::<V>(), length),
        deserialize_struct(_: &'static str, names: Names) => Found::Struct(type_name::<V>(), names),
        deserialize_enum(_: &'static str, names: Names) => Found::Enum(type_name::<V>(), names),
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &'static str,
        visitor: V,
    ) -> Result<V::Value, Found> {
        visitor.visit_newtype_struct(self)
    }
}

impl<'de> IntoDeserializer<'de, Found> for Probe<'_> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Variant<'a>(&'static str, Probe<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Found;
    type Variant = Probe<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(
        self,
        name: S,
    ) -> Result<(S::Value, Probe<'a>), Found> {
        Ok((name.deserialize(self.0.into_deserializer())?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Probe<'_> {
    type Error = Found;

    fn unit_variant(self) -> Result<(), Found> {
        Err(Found::Plain(Shape::Word(String::new())))
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, data: S) -> Result<S::Value, Found> {
        data.deserialize(self)
    }

    answers! {
        tuple_variant(length: usize) => Found::Tuple(type_name::<V>(), length),
        struct_variant(names: Names) => Found::Struct(type_name::<V>(), names),
    }
}
