//! A reply or an effect's output on its way to a callback, which gets it just as it was made.
//!
//! JSON has one null for `None` and for `Some` of a null, and the work is done by now, so it is too
//! late to refuse either. Each such `Some` is therefore written as a tab before its null. To any other
//! reader, that is the same JSON as ever.

mod integer_keys;

use std::collections::BTreeMap;

use serde::de::value::{MapAccessDeserializer, SeqDeserializer};
use serde::de::{
    self, DeserializeOwned, DeserializeSeed, Deserializer, IntoDeserializer, MapAccess, Visitor,
};
use serde::{Deserialize, Serialize};
use serde_json::Error;
use serde_json::value::RawValue;

use self::integer_keys::IntegerKey;
use crate::lossless::RAW_JSON;
use crate::ordered::{SOME, marked};
use crate::shape::text;

/// The value as a callback must be sent it.
pub fn exact<T: Serialize + ?Sized>(value: &T) -> impl Serialize {
    marked(value)
}

/// Reads a callback's last argument.
pub fn read_outcome<'de, D, T>(arguments: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Serialize + DeserializeOwned,
{
    read(Box::<RawValue>::deserialize(arguments)?.get()).map_err(de::Error::custom)
}

pub(crate) fn read<T: Serialize + DeserializeOwned>(json: &str) -> Result<T, Error> {
    read_with_marks(json).or_else(|error| integer_keys::read(json).ok_or(error))
}

fn read_with_marks<T: Serialize + DeserializeOwned>(json: &str) -> Result<T, Error> {
    let count = |json: &str| json.matches(SOME).count();
    let (sent, plain) = (count(json), || serde_json::from_str(json));
    if sent == 0 {
        return plain();
    }
    // A type may put a `Some` back in its own way, as the usual patch does.
    let written = |value: &T| serde_json::to_string(&exact(value)).ok();
    let own = plain().ok().and_then(|value| written(&value));
    // Counting needs no places, which a set or an alias would change.
    if own.as_deref().map(count) == Some(sent) {
        return plain();
    }
    let rest = Text::whole(json).without(own.as_deref().map(Text::whole));
    let value = if rest.contains(SOME) { T::deserialize(Text::whole(&rest))? } else { plain()? };
    // It has fewer if it ignores a member, as when that is retired.
    let has_no_more = written(&value).is_some_and(|it| count(&it) <= sent);
    has_no_more.then_some(value).ok_or_else(|| de::Error::custom("it would read a null as `Some`"))
}

/// A part of the outcome, and how many `Some`s are marked before it.
#[derive(Clone, Copy)]
struct Text<'a> {
    json: &'a str,
    somes: usize,
    /// Whether a name that spells an integer is given as one, to a reader that would take anything.
    has_integer_keys: bool,
}

impl<'de> Text<'de> {
    fn whole(json: &'de str) -> Self {
        Self { json, somes: 0, has_integer_keys: false }
    }

    fn is_plain(self) -> bool {
        !self.has_integer_keys && !self.json.contains(SOME)
    }

    /// The text, less the marks that `other` has in the same places.
    fn without(self, other: Option<Text<'_>>) -> String {
        let Some(other) = other.filter(|_| self.json.contains(SOME)) else {
            let theirs = other.map_or(0, |it| it.somes);
            return SOME.repeat(self.somes.saturating_sub(theirs)) + self.json;
        };
        if let Some(members) = self.members() {
            let theirs: BTreeMap<_, _> =
                other.members().into_iter().flat_map(|it| it.rest).collect();
            text::object(members.rest.map(|(name, value)| {
                let rest = value.without(theirs.get(&name).copied());
                (name, rest)
            }))
        } else if let Some(items) = text::items(self.json) {
            let mut theirs = text::items(other.json).into_iter().flatten().map(|it| other.part(it));
            text::array(items.into_iter().map(|it| self.part(it).without(theirs.next())))
        } else {
            self.json.to_owned()
        }
    }

    fn part(self, json: &'de str) -> Self {
        let before = &self.json[..json.as_ptr().addr() - self.json.as_ptr().addr()];
        let somes = before.len() - before.trim_end_matches(SOME).len();
        Self { json, somes: if json == "null" { somes } else { 0 }, ..self }
    }

    fn plain(self) -> serde_json::Deserializer<serde_json::de::StrRead<'de>> {
        serde_json::Deserializer::from_str(self.json)
    }

    fn members(self) -> Option<Members<'de>> {
        let members = text::members(self.json)?.into_iter().map(|it| (it.0, self.part(it.1)));
        Some(Members { rest: Vec::from_iter(members).into_iter(), value: self })
    }
}

/// Each is left to `serde_json`, unless there is a mark inside the value.
macro_rules! plainly {
    ($($method:ident($($name:ident: $kind:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $kind,)* visitor: V) -> Result<V::Value, Error> {
            match self.is_plain() {
                false if self.json.starts_with(['{', '[']) => self.deserialize_any(visitor),
                _ => self.plain().$method($($name,)* visitor),
            }
        }
    )*};
}

type Name = &'static str;

impl<'de> Deserializer<'de> for Text<'de> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.somes > 0 {
            self.deserialize_option(visitor)
        } else if let Some(members) = self.members() {
            visitor.visit_map(members)
        } else if let Some(items) = text::items(self.json) {
            SeqDeserializer::new(items.into_iter().map(|it| self.part(it))).deserialize_any(visitor)
        } else {
            self.plain().deserialize_any(visitor)
        }
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self {
            Self { json: "null", somes: 0, .. } => visitor.visit_none(),
            Self { somes, .. } => {
                visitor.visit_some(Self { somes: somes.saturating_sub(1), ..self })
            }
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: Name,
        visitor: V,
    ) -> Result<V::Value, Error> {
        match name {
            RAW_JSON => self.plain().deserialize_newtype_struct(name, visitor),
            _ => visitor.visit_newtype_struct(self),
        }
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: Name,
        variants: &'static [Name],
        visitor: V,
    ) -> Result<V::Value, Error> {
        match self.members() {
            Some(members) => visitor.visit_enum(MapAccessDeserializer::new(members)),
            None => self.plain().deserialize_enum(name, variants, visitor),
        }
    }

    plainly! {
        deserialize_bool() deserialize_char() deserialize_str() deserialize_string()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_f32() deserialize_f64() deserialize_bytes() deserialize_byte_buf()
        deserialize_unit() deserialize_unit_struct(name: Name) deserialize_seq() deserialize_map()
        deserialize_tuple(length: usize) deserialize_tuple_struct(name: Name, length: usize)
        deserialize_struct(name: Name, members: &'static [Name])
        deserialize_identifier() deserialize_ignored_any()
    }
}

impl<'de> IntoDeserializer<'de, Error> for Text<'de> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

struct Members<'a> {
    rest: std::vec::IntoIter<(String, Text<'a>)>,
    /// That of the last name.
    value: Text<'a>,
}

impl<'de> MapAccess<'de> for Members<'de> {
    type Error = Error;

    /// `serde_json` reads an integer from a key only inside an object, so the name is put in one.
    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        key: K,
    ) -> Result<Option<K::Value>, Error> {
        let Some((name, value)) = self.rest.next() else { return Ok(None) };
        self.value = value;
        if value.has_integer_keys
            && let Some(integer) = IntegerKey::of(&name)
        {
            return key.deserialize(integer).map(Some);
        }
        let object = text::object([(name, "0".into())]);
        serde_json::Deserializer::from_reader(object.as_bytes()).deserialize_map(OnlyKey(key))
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, value: V) -> Result<V::Value, Error> {
        value.deserialize(self.value)
    }
}

struct OnlyKey<K>(K);

impl<'de, K: DeserializeSeed<'de>> Visitor<'de> for OnlyKey<K> {
    type Value = Option<K::Value>;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("an object of one property")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Self::Value, A::Error> {
        let key = object.next_key_seed(self.0)?;
        object.next_value::<u8>().map(|_| key)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::{Json, Outcome};

    type Change = Option<Option<u8>>;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged {
        Set { to: Change, raw: Option<Value> },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Plain {
        Unit,
        Pair(Option<()>, u128),
        Named { to: Option<Option<Change>> },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Flat {
        #[serde(flatten)]
        rest: BTreeMap<String, Change>,
    }

    #[track_caller]
    fn assert_arrives<T: std::fmt::Debug + PartialEq + Serialize + DeserializeOwned>(value: T) {
        let value: Outcome<T> = Ok(value);
        let json = serde_json::to_string(&exact(&value)).unwrap();
        assert_eq!(read::<Outcome<T>>(&json).unwrap(), value, "{json}");
        assert_eq!(serde_json::from_str::<Value>(&json).unwrap(), json!(value), "to other readers");
    }

    #[test]
    fn every_some_of_a_null_arrives() {
        for change in [None, Some(None), Some(Some(1))] {
            assert_arrives(change);
            assert_arrives(BTreeMap::from([(7_u64, change), (8, Some(None))]));
            assert_arrives(vec![Tagged::Set { to: change, raw: Some(Value::Null) }]);
            assert_arrives(Flat { rest: [("a\tb".into(), change)].into() });
            let named = Plain::Named { to: Some(Some(change)) };
            assert_arrives([Plain::Unit, Plain::Pair(Some(()), 9), named]);
        }
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Patch {
        #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
        holder: Option<Option<String>>,
        earlier: Option<Value>,
    }

    fn present<'de, D: Deserializer<'de>>(text: D) -> Result<Option<Option<String>>, D::Error> {
        Option::deserialize(text).map(Some)
    }

    #[test]
    fn a_patch_arrives_beside_another_some_of_a_null() {
        let patch = |holder, earlier| Patch { holder, earlier };
        assert_arrives(patch(Some(None), None));
        assert_arrives([patch(None, Some(Value::Null)), patch(Some(None), Some(Value::Null))]);
    }

    #[test]
    fn a_patch_arrives_under_a_former_name() {
        #[derive(Debug, PartialEq, Serialize, Deserialize)]
        struct Renamed {
            #[serde(alias = "holder", deserialize_with = "present")]
            owner: Option<Option<String>>,
        }
        assert_eq!(read::<Renamed>("{\"holder\":\tnull}").unwrap(), Renamed { owner: Some(None) });
    }

    #[test]
    fn a_tab_in_a_clients_json_means_nothing() {
        let spaced: Json = serde_json::from_str("[\tnull, 0.12345678901234567890123]").unwrap();
        assert_arrives((spaced.clone(), None::<Json>));
        assert_arrives((spaced, Some(Json::default())));
    }
}
